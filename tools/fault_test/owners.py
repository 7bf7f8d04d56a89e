"""Reads each tenant's owner from the store, so that no node takes part."""

import re
from concurrent.futures import ThreadPoolExecutor

from fault_test.storage import list_objects
from fault_test.testbed import BUCKET
from support.hrana import send_request

# The field `owner` of manifest.proto: its tag and length, an 8-byte id, and the node id.
OWNER_PATTERN = re.compile(rb"\x2a.\x09.{8}\x12(.)(node-\d+)", re.DOTALL)


def list_manifest_urls(rig_url: str) -> dict[str, str]:
    return {name: f"{rig_url}/{BUCKET}/{key}"
            for name, key, _ in list_objects(rig_url) if key.endswith("/manifest")}


def read_owner(manifest_url: str) -> str | None:
    match = OWNER_PATTERN.search(send_request("GET", manifest_url).body)
    return match[2][:match[1][0]].decode() if match else None


def read_owners(manifest_urls: dict[str, str]) -> dict[str, str]:
    """Returns the node id of each tenant that a node owns, in one round of requests."""
    with ThreadPoolExecutor(len(manifest_urls)) as executor:
        node_ids = executor.map(read_owner, manifest_urls.values())
        return {tenant: node_id for tenant, node_id in zip(manifest_urls, node_ids) if node_id}
