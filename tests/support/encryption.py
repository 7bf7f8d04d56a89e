"""An embedded store with a master key, and the search for plaintext in files."""

import contextlib
import hashlib
import os
from pathlib import Path
from typing import Iterable

from support.cluster import Cluster
from support.programs import Programs

MASTER_KEY = "0123456789abcdef" * 4
OTHER_MASTER_KEY = "fedcba9876543210" * 4
MARKER = hashlib.sha256(b"marker").digest()[:12]
# Plain pages are compressed, and compression can hide a marker. So its frames count as markers.
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
MIN_ZSTD_FRAME_COUNT = 2  # Ciphertext has those four bytes by chance.


def make_marker_script(row_count: int) -> str:
    return f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body BLOB);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {row_count})
        INSERT INTO notes SELECT id, CAST(x'{MARKER.hex()}' || randomblob(300) AS BLOB) FROM ids;"""


def find_markers(paths: Iterable[Path]) -> list[Path]:
    def has_marker(data: bytes) -> bool:
        return MARKER in data or data.count(ZSTD_MAGIC) >= MIN_ZSTD_FRAME_COUNT

    # The compressed objects under usage/ hold only names and counts.
    return [path for path in paths
            if path.is_file() and "/usage/" not in str(path) and has_marker(path.read_bytes())]


def list_open_files(process_id: int, directory: Path) -> list[Path]:
    """Returns the descriptors of the process's unlinked files in `directory`."""
    paths = []
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            target = os.readlink(path)
            if target.startswith(str(directory)) and target.endswith("(deleted)"):
                paths.append(path)
    return paths


class EncryptedStore:
    """Keeps the store, its backup, the caches and the temporary files in `directory`."""

    def __init__(self, build_directory: Path, directory: Path) -> None:
        self.build_directory = build_directory
        self.directory = directory
        self.backup_url = f"file://{directory}/backup"
        self.temporary_directory = directory / "temporary"
        self.temporary_directory.mkdir()
        self.clusters: list[Cluster] = []

    def close(self) -> None:
        for cluster in self.clusters:
            cluster.kill_nodes()

    def make_environment(self, master_key: str = MASTER_KEY, **variables: str) -> dict[str, str]:
        return {"COLDPAGE_STORE": f"file://{self.directory}/store",
                "COLDPAGE_MASTER_KEY": master_key, "TMPDIR": str(self.temporary_directory),
                **variables}

    def make_programs(self, master_key: str = MASTER_KEY, **variables: str) -> Programs:
        return Programs(self.build_directory, self.make_environment(master_key, **variables))

    def make_cluster(self, master_key: str = MASTER_KEY, **variables: str) -> Cluster:
        self.clusters.append(Cluster(
            self.build_directory, self.make_environment(master_key, **variables), self.directory))
        return self.clusters[-1]

    def find_file(self, store_name: str, pattern: str, is_directory: bool = False) -> Path:
        """Returns the largest match of `pattern` in the directory `store_name`."""
        return max((path for path in (self.directory / store_name).rglob(pattern)
                    if path.is_dir() == is_directory), key=lambda path: path.stat().st_size)

    def read_database_files(self) -> dict[Path, bytes]:
        """Returns the objects and keys of the database acme."""
        return {path: path.read_bytes() for path in (self.directory / "store").rglob("*")
                if path.is_file() and "-acme" in str(path)}
