"""Concurrent cold scans share the memory cache, so their frames are read before eviction."""

import contextlib
import sqlite3
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.node_limits import make_series, run_concurrently
from support.programs import Programs, create_sqlite_file

TENANT_COUNT = 24
ROW_COUNT = 48_000
VALUE_BYTES = 1000


@pytest.fixture
def programs(build_directory: Path, store_environment: dict[str, str]) -> Programs:
    return Programs(build_directory, store_environment)


def fork_template(programs: Programs, path: Path, tenant_count: int) -> None:
    programs.run_command("import", path, "template")
    run_concurrently(lambda index: programs.run_command("fork", "template", f"tenant{index}"),
                     tenant_count)


def test_concurrent_scans_fetch_each_frame_about_once(
        cluster: Cluster, programs: Programs, tmp_path: Path) -> None:
    path = create_sqlite_file(
        tmp_path / "template.db",
        f"CREATE TABLE t (v); INSERT INTO t SELECT randomblob({VALUE_BYTES}) "
        f"FROM ({make_series(ROW_COUNT)} SELECT 1 FROM series)")
    fork_template(programs, path, TENANT_COUNT)
    node = cluster.start_node("--memory-limit", "256MiB", "--no-index-preload")

    def scan_table(database_name: str) -> None:
        rows = node.connect(database_name).execute("SELECT sum(length(v)) FROM t")
        assert rows == [(ROW_COUNT * VALUE_BYTES,)]

    scan_table("template")
    frame_count = node.read_metric("coldpage_cache_misses_total")
    run_concurrently(lambda index: scan_table(f"tenant{index}"), TENANT_COUNT)
    miss_count = node.read_metric("coldpage_cache_misses_total") - frame_count
    assert miss_count < 2 * TENANT_COUNT * frame_count


@pytest.mark.parametrize("tenant_count, row_count, max_key", [(1, 160_000, 500), (16, 30_000, 100)])
def test_index_ranges_fetch_their_tables_a_few_times_at_most(
        cluster: Cluster, programs: Programs, tmp_path: Path, tenant_count: int, row_count: int,
        max_key: int) -> None:
    """The ranges read rows in random order, and more of them than the memory cache holds."""
    path = create_sqlite_file(
        tmp_path / "template.db",
        f"CREATE TABLE t (k, v); INSERT INTO t SELECT abs(random()) % 1000, "
        f"randomblob({VALUE_BYTES}) FROM ({make_series(row_count)} SELECT 1 FROM series); "
        "CREATE INDEX t_k ON t (k)")
    sql = f"SELECT sum(length(v)) FROM t WHERE k BETWEEN 1 AND {max_key}"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        expected_rows = connection.execute(sql).fetchall()
    fork_template(programs, path, tenant_count)
    node = cluster.start_node("--memory-limit", "256MiB", "--no-index-preload")

    results = run_concurrently(lambda index: node.connect(f"tenant{index}").execute(sql),
                               tenant_count)
    assert results == [expected_rows] * tenant_count
    received_bytes = node.read_metric("coldpage_store_received_bytes_total")
    assert received_bytes < 4 * tenant_count * row_count * VALUE_BYTES
