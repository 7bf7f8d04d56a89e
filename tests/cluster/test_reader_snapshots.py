"""Readers of older versions end only if those versions take too much memory."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, expect_error

UPDATE_ALL = "UPDATE notes SET revision = revision + 1"
SELECT_REVISION = "SELECT revision FROM notes WHERE id = 1"


@pytest.fixture
def small_node(cluster: Cluster) -> Node:
    """UPDATE_ALL changes 5 MB of pages, which fit in the log. Older versions may take 32 MiB."""
    node = cluster.start_node("--memory-limit", "256MiB", "--transaction-idle-timeout", "2m")
    node.create_items_database("tenant").execute_script(
        "CREATE TABLE notes(id INTEGER PRIMARY KEY, revision, body);"
        "WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 1200) "
        f"INSERT INTO notes SELECT n, 999, zeroblob(3500) FROM s; {UPDATE_ALL}")
    return node


def begin_reader(node: Node) -> HranaClient:
    reader = node.connect("tenant")
    for sql in ("BEGIN TRANSACTION READONLY", SELECT_REVISION):
        reader.execute(sql, keeps_open=True)
    return reader


def test_readers_of_similar_versions_continue(small_node: Node) -> None:
    readers = []
    for _ in range(40):
        readers.append(begin_reader(small_node))
        small_node.connect("tenant").execute(f"{UPDATE_ALL} WHERE id = 1")
    for index, reader in enumerate(readers):
        assert reader.execute(SELECT_REVISION) == [(1000 + index,)]


def test_running_query_on_oldest_version_is_refused(small_node: Node) -> None:
    with ThreadPoolExecutor() as executor:
        query = executor.submit(
            small_node.connect("tenant").execute,
            f"WITH s(n) AS ({SELECT_REVISION} UNION ALL SELECT n FROM s) SELECT count(*) FROM s")
        for _ in range(100):
            if query.done():
                break
            small_node.connect("tenant").execute(UPDATE_ALL)
            begin_reader(small_node)
        with expect_error("OVERLOADED"):
            query.result()
