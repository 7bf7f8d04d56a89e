"""Reads and replaces the preload files and hydration copies, which no answer may depend on."""

import contextlib
import random
from pathlib import Path

from fault_test.faults import DAMAGE_INTERVAL_BYTES
from fault_test.owners import list_manifest_urls
from fault_test.testbed import Testbed
from support.hrana import send_request

DEFECTS = ["none", "stale", "damaged", "missing", "swapped"]


def apply_defect(defect: str, old_content: bytes, other_content: bytes, content: bytes,
                 generator: random.Random) -> bytes:
    """`other_content` is another tenant's. An empty result stands for a missing file or object."""
    if defect != "damaged":
        return {"none": content, "stale": old_content, "missing": b"",
                "swapped": other_content}[defect]
    damaged = bytearray(content)
    for offset in range(0, len(damaged), DAMAGE_INTERVAL_BYTES):
        damaged[generator.randrange(offset, min(offset + DAMAGE_INTERVAL_BYTES, len(damaged)))] ^= 1
    return bytes(damaged)


def read_file(path: Path) -> bytes:
    """A node can unlink `path` at any time."""
    with contextlib.suppress(FileNotFoundError, IsADirectoryError):
        return path.read_bytes()
    return b""


def find_files_with_markers(directory: Path, markers: list[bytes]) -> list[Path]:
    contents = ((path, read_file(path)) for path in directory.rglob("*"))
    return [path for path, content in contents if any(item in content for item in markers)]


class DerivedData:
    def __init__(self, testbed: Testbed) -> None:
        self.nodes = testbed.nodes
        self.prefix_urls = {tenant: url.removesuffix("/manifest")
                            for tenant, url in list_manifest_urls(testbed.rig.url).items()}

    def list_preload_files(self, tenant: str) -> list[Path]:
        """A file's name and the tenant's key prefix start with the same 16-bit hash."""
        name_hash = self.prefix_urls[tenant].rpartition("/")[2].partition("-")[0]
        return [path for node in self.nodes
                for path in node.cache_directory.glob(f"{name_hash}*preload.coldpage-cache")
                if tenant.encode() in read_file(path)]

    def read_preload_file(self, tenant: str) -> bytes:
        return next(map(read_file, self.list_preload_files(tenant)), b"")

    def write_preload_files(self, tenant: str, content: bytes) -> None:
        for path in self.list_preload_files(tenant):
            if content:
                path.write_bytes(content)
            else:
                path.unlink(missing_ok=True)

    def get_copy_url(self, tenant: str) -> str:
        return f"{self.prefix_urls[tenant]}/sections/frames"

    def read_copy(self, tenant: str) -> bytes:
        response = send_request("GET", self.get_copy_url(tenant))
        return response.body if response.status == 200 else b""

    def write_copy(self, tenant: str, content: bytes) -> None:
        response = send_request("PUT" if content else "DELETE", self.get_copy_url(tenant), content)
        if response.status not in (200, 204):
            raise RuntimeError(f"cannot replace the copy of {tenant}: {response.body!r}")
