"""Concurrent cold scans share the memory cache, so their frames are read before eviction."""

from pathlib import Path

from support.cluster import Cluster
from support.node_limits import make_series, run_concurrently
from support.programs import Programs, create_sqlite_file

TENANT_COUNT = 24
ROW_COUNT = 48_000
VALUE_BYTES = 1000


def test_concurrent_scans_fetch_each_frame_about_once(
        cluster: Cluster, build_directory: Path, store_environment: dict[str, str],
        tmp_path: Path) -> None:
    programs = Programs(build_directory, store_environment)
    path = create_sqlite_file(
        tmp_path / "template.db",
        f"CREATE TABLE t (v); INSERT INTO t SELECT randomblob({VALUE_BYTES}) "
        f"FROM ({make_series(ROW_COUNT)} SELECT 1 FROM series)")
    programs.run_command("import", path, "template")
    run_concurrently(lambda index: programs.run_command("fork", "template", f"tenant{index}"),
                     TENANT_COUNT)
    node = cluster.start_node("--memory-limit", "256MiB")

    def scan_table(database_name: str) -> None:
        rows = node.connect(database_name).execute("SELECT sum(length(v)) FROM t")
        assert rows == [(ROW_COUNT * VALUE_BYTES,)]

    scan_table("template")
    frame_count = node.read_metric("coldpage_cache_misses_total")
    run_concurrently(lambda index: scan_table(f"tenant{index}"), TENANT_COUNT)
    miss_count = node.read_metric("coldpage_cache_misses_total") - frame_count
    assert miss_count < 2 * TENANT_COUNT * frame_count
