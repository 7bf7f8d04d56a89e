"""Decrypts objects by docs/internals/storage-format.md, so that no node takes part."""

import functools
import hashlib
import hmac
import os

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from support.hrana import send_request

ENCRYPTED_PREFIX = b"CPMF" + (1001).to_bytes(4, "little")
BLOCK_HEADER_BYTES = 28
STORED_BLOCK_BYTES = 4140
CHECKSUM_BYTES = BRANCH_ID_BYTES = 8
KEY_ID_BYTES = 4
KEY_BYTES = 32
SALT_BYTES = 16


def derive_key(key: bytes, context: bytes) -> bytes:
    return hmac.digest(key, context, hashlib.sha256)


def decrypt_value(key: bytes, context: str, value: bytes) -> bytes:
    cipher = AESGCM(derive_key(key, value[:SALT_BYTES] + context.encode()))
    return cipher.decrypt(bytes(12), value[SALT_BYTES:], None)


@functools.cache
def read_branch_key(branch_url: str) -> bytes:
    payload = send_request("GET", branch_url).body[CHECKSUM_BYTES:]
    return decrypt_value(bytes.fromhex(os.environ["COLDPAGE_MASTER_KEY"]), "coldpage branch key",
                         payload[1 + payload[0] + BRANCH_ID_BYTES:])


@functools.cache
def read_data_key(store_url: str, branch_url: str, database_prefix: str, key_id: bytes) -> bytes:
    stored = send_request("GET", f"{store_url}/keys/{database_prefix}").body
    ring = decrypt_value(read_branch_key(branch_url),
                         f"key ring {database_prefix.partition('-')[2]}",
                         stored[CHECKSUM_BYTES + BRANCH_ID_BYTES:])
    return ring[ring.index(key_id) + KEY_ID_BYTES:][:KEY_BYTES]


def read_plaintext(store_url: str, branch_url: str, object_key: str) -> bytes:
    """`object_key` is relative to `store_url`. Only an encrypted object needs `branch_url`."""
    stored = send_request("GET", f"{store_url}/{object_key}").body
    if not stored.startswith(ENCRYPTED_PREFIX):
        return stored
    key = read_data_key(store_url, branch_url, object_key.partition("/")[0],
                        stored[len(ENCRYPTED_PREFIX):][:KEY_ID_BYTES])
    cipher = AESGCM(derive_key(key, stored[:BLOCK_HEADER_BYTES] + object_key.encode()))
    offsets = range(0, len(stored), STORED_BLOCK_BYTES)
    return b"".join(
        cipher.decrypt((2 * index + (offset == offsets[-1])).to_bytes(12, "little"),
                       stored[offset + BLOCK_HEADER_BYTES:offset + STORED_BLOCK_BYTES], None)
        for index, offset in enumerate(offsets))
