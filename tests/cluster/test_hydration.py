"""A node hydrates a database at its first statement, unless --no-hydration is given."""

from pathlib import Path

import pytest

from support.cluster import Cluster
from support.expensive_sql import COUNTER
from support.hrana import send_request
from support.programs import create_sqlite_file

ROW_COUNT = 3_000
STATEMENT_COUNT = 50


@pytest.fixture
def store_environment(delayed_store_environment: dict[str, str]) -> dict[str, str]:
    return delayed_store_environment


@pytest.mark.parametrize("hydrates", [True, False])
def test_later_statements_have_no_misses(cluster: Cluster, tmp_path: Path, hydrates: bool) -> None:
    node = cluster.start_node(*([] if hydrates else ["--no-hydration"]))
    path = create_sqlite_file(
        tmp_path / "source.db",
        "CREATE TABLE items(id INTEGER PRIMARY KEY, body BLOB); "
        f"{COUNTER} INSERT INTO items SELECT n, randomblob(1000) FROM counter LIMIT {ROW_COUNT}")
    node.call_admin("PUT", "tenant/file", path.read_bytes())
    assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200

    first_miss_count = node.read_metric("coldpage_cache_misses_total")
    for row_id in range(1, ROW_COUNT, ROW_COUNT // STATEMENT_COUNT):
        assert node.connect("tenant").execute(
            "SELECT id, length(body) FROM items WHERE id = ?", [row_id]) == [(row_id, 1000)]
    miss_count = node.read_metric("coldpage_cache_misses_total") - first_miss_count
    assert (miss_count < STATEMENT_COUNT) == hydrates
    assert (node.read_metric("coldpage_hydrated_bytes_total") > 0) == hydrates
