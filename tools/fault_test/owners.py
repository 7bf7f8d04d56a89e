"""Reads each tenant's owner from the store, so that no node takes part."""

import re
from concurrent.futures import ThreadPoolExecutor

from fault_test.decryption import read_plaintext
from fault_test.storage import list_objects
from fault_test.testbed import BUCKET, STORE_PREFIX

# The field `owner` of manifest.proto: its tag and length, an 8-byte id, and the node id.
OWNER_PATTERN = re.compile(rb"\x2a.\x09.{8}\x12(.)(node-\d+)", re.DOTALL)


def list_manifest_urls(rig_url: str) -> dict[str, str]:
    return {name: f"{rig_url}/{BUCKET}/{key}"
            for name, key, _ in list_objects(rig_url) if key.endswith("/manifest")}


class OwnerReader:
    def __init__(self, rig_url: str) -> None:
        self.store_url = f"{rig_url}/{BUCKET}/{STORE_PREFIX}"
        self.manifest_keys = {name: url.removeprefix(f"{self.store_url}/")
                              for name, url in list_manifest_urls(rig_url).items()}
        self.branch_url = next((f"{rig_url}/{BUCKET}/{key}" for _, key, _ in list_objects(rig_url)
                                if "/keys/branch/" in key), "")

    def read_owner(self, manifest_key: str) -> str | None:
        match = OWNER_PATTERN.search(read_plaintext(self.store_url, self.branch_url, manifest_key))
        return match[2][:match[1][0]].decode() if match else None

    def read_owners(self) -> dict[str, str]:
        """Returns the node id of each tenant that a node owns, with concurrent requests."""
        with ThreadPoolExecutor(len(self.manifest_keys)) as executor:
            node_ids = executor.map(self.read_owner, self.manifest_keys.values())
            return {tenant: node_id for tenant, node_id in zip(self.manifest_keys, node_ids)
                    if node_id}
