"""What an open stream holds on a node, and how tenants share the limits on that."""

import contextlib

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, HranaError, expect_error, make_execute_request

MAX_DATABASE_STREAM_COUNT = 512
MAX_NODE_STREAM_COUNT = 4096
SELECT_COUNTERS = "SELECT last_insert_rowid(), changes(), total_changes()"


def open_streams(node: Node, database_name: str, sql: str, count: int) -> list[HranaClient]:
    clients = [node.connect(database_name) for _ in range(count)]
    for client in clients:
        client.execute(sql, keeps_open=True)
    return clients


def test_idle_streams_hold_nothing(cluster: Cluster) -> None:
    node = cluster.start_node()
    node.create_items_database("tenant")
    clients = open_streams(node, "tenant", "SELECT 1", MAX_DATABASE_STREAM_COUNT + 1)
    assert node.read_metric("coldpage_open_streams") == 0
    assert clients[0].execute("SELECT name FROM items") == [("first",)]


def test_idle_stream_keeps_its_state_after_its_node_is_killed(cluster: Cluster) -> None:
    nodes = cluster.start_nodes(2)
    client = nodes[0].create_items_database("tenant")
    client.execute("PRAGMA foreign_keys = OFF", keeps_open=True)
    client.execute("INSERT INTO items VALUES (-8, 'a')", keeps_open=True)
    client.execute("UPDATE items SET name = 'b'", keeps_open=True)
    nodes[1].connect("tenant").execute("INSERT INTO items VALUES (9, 'other')")
    assert client.execute(SELECT_COUNTERS, keeps_open=True) == [(-8, 2, 3)]
    client.execute("CREATE TABLE t(x)", keeps_open=True)
    assert client.execute(SELECT_COUNTERS, keeps_open=True) == [(-8, 2, 3)]
    client.execute("DELETE FROM t", keeps_open=True)

    placement_node = cluster.find_placement_node("tenant", nodes[0])
    placement_node.kill()
    client.node_url = next(node.url for node in nodes if node is not placement_node)
    assert client.execute(SELECT_COUNTERS, keeps_open=True) == [(-8, 0, 3)]
    assert client.execute("PRAGMA foreign_keys") == [(0,)]


@pytest.mark.parametrize("schema_name", ["main", "temp"])
@pytest.mark.parametrize("object_type", ["TABLE", "VIEW"])
def test_drop_keeps_change_count(client: HranaClient, object_type: str, schema_name: str) -> None:
    client.execute(f"CREATE {object_type} {schema_name}.t AS SELECT 1", keeps_open=True)
    client.execute("INSERT INTO items VALUES (7, 'a'), (8, 'b')", keeps_open=True)
    client.execute(f"DROP {object_type} t", keeps_open=True)
    assert client.execute(SELECT_COUNTERS) == [(8, 2, 2)]


def test_changed_stateless_baton_is_refused(client: HranaClient) -> None:
    client.execute("INSERT INTO items VALUES (12345, 'a')", keeps_open=True)
    assert client.baton is not None
    client.baton = client.baton.replace(":12345.", ":12346.")
    with expect_error("STREAM_EXPIRED"):
        client.execute(SELECT_COUNTERS)


def test_data_version_shows_commit_of_another_stream(node: Node, client: HranaClient) -> None:
    initial_rows = client.execute("PRAGMA data_version", keeps_open=True)
    node.connect(client.database_name).execute("DELETE FROM items")
    assert client.execute("PRAGMA data_version") != initial_rows


def test_oldest_stream_without_transaction_is_evicted(node: Node, client: HranaClient) -> None:
    clients = open_streams(node, client.database_name, "PRAGMA cache_size = 77",
                           MAX_DATABASE_STREAM_COUNT + 1)
    with expect_error("STREAM_EXPIRED"):
        clients[0].execute("PRAGMA cache_size")
    assert clients[-1].execute("PRAGMA cache_size") == [(77,)]


def test_transactions_of_other_tenants_do_not_refuse_begin(cluster: Cluster) -> None:
    node = cluster.start_node("--transaction-idle-timeout", "1h")
    client = node.create_items_database("tenant")
    client.execute("BEGIN", keeps_open=True)
    for index in range(MAX_NODE_STREAM_COUNT // MAX_DATABASE_STREAM_COUNT):
        node.create_database(f"full-{index}")
        open_streams(node, f"full-{index}", "BEGIN", MAX_DATABASE_STREAM_COUNT - (index == 0))
    with expect_error("OVERLOADED"):
        open_streams(node, "full-1", "BEGIN", 1)
    clients = [client, *open_streams(node, "tenant", "BEGIN", 20)]
    assert node.read_metric("coldpage_open_streams") == MAX_NODE_STREAM_COUNT
    for client in clients:
        client.execute("COMMIT")


def test_stored_sql_counts_against_memory_limit(cluster: Cluster) -> None:
    node = cluster.start_node("--memory-limit", "256MiB")
    node.create_database("tenant")
    store_request = {"type": "store_sql", "sql_id": 1, "sql": "SELECT 1 --".ljust(2**20, "x")}
    execute_request = {"type": "execute", "stmt": {"sql_id": 1}}
    with pytest.raises(HranaError, match="memory"):
        node.connect("tenant").send_pipeline([store_request] + [execute_request] * 60)
    clients = [node.connect("tenant") for _ in range(64)]
    with expect_error("OVERLOADED"):
        for client in clients:
            client.send(store_request, keeps_open=True)
    assert node.create_items_database("other").execute("SELECT id FROM items") == [(1,)]
    for client in clients:
        client.send_pipeline([])
    clients[0].send(store_request, keeps_open=True)


def test_streams_of_many_tenants_leave_memory_for_requests(cluster: Cluster) -> None:
    node = cluster.start_node("--memory-limit", "256MiB", "--transaction-idle-timeout", "1h")
    client = node.create_items_database("tenant")
    client.execute("BEGIN", keeps_open=True)
    store_request = {"type": "store_sql", "sql_id": 1, "sql": "SELECT 1 --".ljust(2**18, "x")}
    for index in range(16):
        node.create_database(f"full-{index}")
        with contextlib.suppress(HranaError):
            for _ in range(20):
                node.connect(f"full-{index}").send(store_request, keeps_open=True)
    assert client.execute("SELECT length(randomblob(4000000))") == [(4000000,)]


def test_transaction_that_the_node_rolled_back_ends_its_stream(client: HranaClient) -> None:
    client.send({"type": "sequence", "sql": "BEGIN; DELETE FROM items"}, keeps_open=True)
    with pytest.raises(HranaError) as raised:
        client.execute("INSERT INTO items(name) VALUES ('a'), ('b') RETURNING zeroblob(40000000)",
                       keeps_open=True)
    assert (raised.value.status, raised.value.code) == (413, "LIMIT_EXCEEDED")
    assert client.execute("SELECT name FROM items") == [("first",)]


def test_failed_transaction_after_saved_commit_cannot_be_continued(client: HranaClient) -> None:
    results = client.send_pipeline([make_execute_request(sql) for sql in (
        "UPDATE items SET name = 'saved'", "BEGIN",
        "INSERT INTO items(name) VALUES ('a'), ('b') RETURNING zeroblob(40000000)")],
        keeps_open=True)
    assert [result["type"] for result in results] == ["ok", "ok", "error"]
    with expect_error("STREAM_EXPIRED"):
        client.execute("DELETE FROM items")
    assert client.execute("SELECT name FROM items") == [("saved",)]


@pytest.mark.parametrize("begin_sql, is_read_only", [
    ("\ufeffBEGIN TRANSACTION READONLY", True), ("begin /* a */ transaction ReadOnly", True),
    ("BEGIN /* readonly */", False), ("BEGIN TRANSACTION readonly_2", False)])
def test_sqlite_decides_whether_transaction_is_read_only(client: HranaClient, begin_sql: str,
                                                         is_read_only: bool) -> None:
    [result] = client.send_pipeline([{"type": "sequence", "sql": f"{begin_sql};DELETE FROM items"}])
    assert result.get("error", {}).get("code") == ("SQLITE_READONLY" if is_read_only else None)
