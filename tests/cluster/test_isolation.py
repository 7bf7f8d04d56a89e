"""The heavy requests of one tenant leave the caches and the memory of a node to the others."""

import sqlite3
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.expensive_sql import COUNTER
from support.hrana import expect_error, send_request
from support.processes import poll_until, wait_until

pytestmark = pytest.mark.after_cold_scans

SCAN = "SELECT count(*) FROM items WHERE instr(body, x'00') >= 0"
ROW_BYTES = 1000


def import_items(node: Node, path: Path, row_count: int) -> None:
    """Creates the database `path.stem`, with rows that do not compress."""
    connection = sqlite3.connect(path)
    connection.executescript(
        "CREATE TABLE items(id INTEGER PRIMARY KEY, body BLOB); "
        f"{COUNTER} INSERT INTO items SELECT n, randomblob({ROW_BYTES}) FROM counter "
        f"LIMIT {row_count}")
    connection.close()
    node.call_admin("PUT", f"{path.stem}/file", path.read_bytes())
    path.unlink()


def test_repeated_scans_evict_nothing_of_another_tenant(cluster: Cluster, tmp_path: Path) -> None:
    memory_cache_bytes = 64 * 2**20
    node = cluster.start_node("--memory-limit", str(4 * memory_cache_bytes), "--no-learning")
    import_items(node, tmp_path / "small.db", 5_000)
    large_row_count = 3 * memory_cache_bytes // 2 // ROW_BYTES
    import_items(node, tmp_path / "large.db", large_row_count)

    def cache_small_database() -> bool:
        assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
        assert node.connect("small").execute(SCAN) == [(5_000,)]
        return poll_until(
            lambda: node.read_metric("coldpage_cache_disk_bytes") >= 5_000 * ROW_BYTES, 10)

    wait_until(cache_small_database)  # A busy node omits writes to its disk cache.
    for _ in range(3):
        assert node.connect("large").execute(SCAN) == [(large_row_count,)]
    assert node.read_metric("coldpage_cache_memory_bytes") <= memory_cache_bytes

    miss_count = node.read_metric("coldpage_cache_misses_total")
    assert node.connect("small").execute(SCAN) == [(5_000,)]
    assert node.read_metric("coldpage_cache_misses_total") == miss_count


def test_tenant_that_exhausts_its_memory_leaves_a_share_to_another(cluster: Cluster) -> None:
    node = cluster.start_node("--memory-limit", "256MiB", "--transaction-idle-timeout", "1h")
    node.create_items_database("heavy")
    other_client = node.create_items_database("other")
    fill = (f"BEGIN; CREATE TEMP TABLE t AS {COUNTER} SELECT zeroblob(100000) FROM counter "
            "LIMIT 20; SELECT length(randomblob(4000000))")
    with expect_error("OVERLOADED"):
        for _ in range(27):  # Each stream keeps 2 MB, of a share of 48 MiB.
            node.connect("heavy").send({"type": "sequence", "sql": fill}, keeps_open=True)
    assert other_client.execute("SELECT zeroblob(5000000)") == [(bytes(5_000_000),)]
