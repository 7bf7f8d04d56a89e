"""A tenant's SQL stays inside its database and its stream, and within the node's limits."""

import json
import re
import socket
import subprocess
import urllib.parse
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.expensive_sql import COUNTER
from support.hrana import HranaClient, HranaError, expect_error, make_execute_request, send_request
from support.processes import wait_until

ENDLESS_QUERY = f"{COUNTER} SELECT count(*) FROM counter"


@pytest.mark.parametrize("sql", [
    "ATTACH '{path}' AS other", "ATTACH 'file:other?vfs=coldpage' AS other",
    "ATTACH '' AS other", "VACUUM INTO '{path}'", "SELECT load_extension('{path}')",
    "SELECT fts3_tokenizer('simple')", "PRAGMA writable_schema = ON", "PRAGMA schema_version = 9",
    "PRAGMA temp_store_directory = '{path}'", "PRAGMA HARD_HEAP_LIMIT = 1",
    "SELECT * FROM pragma_soft_heap_limit"])
def test_statement_is_denied(client: HranaClient, tmp_path: Path, sql: str) -> None:
    with expect_error("SQLITE_AUTH"):
        client.execute(sql.format(path=tmp_path / "target"))
    assert not (tmp_path / "target").exists()


@pytest.mark.parametrize("call", ["fts3_tokenizer(x)", "fts3_tokenizer(x, x)", "load_extension(x)"])
def test_denied_function_does_not_run_from_a_schema(client: HranaClient, call: str) -> None:
    client.execute("CREATE TEMP TABLE t(x)", keeps_open=True)
    with expect_error("SQLITE_AUTH"):
        client.execute(f"ALTER TABLE t ADD COLUMN y CHECK ({call})", keeps_open=True)
        client.execute("INSERT INTO t(x) VALUES (?)", ["absent"])


def test_only_reviewed_virtual_table_modules_exist(client: HranaClient) -> None:
    """Another build of SQLite can add modules, such as sqlite_dbpage or sqlite_memstat."""
    rows = client.execute("SELECT name FROM pragma_module_list "
                          "WHERE name NOT LIKE 'pragma%' AND name NOT LIKE 'json%'")
    assert {name for name, in rows} == {"dbstat", "fts3", "fts3tokenize", "fts4", "fts4aux", "fts5",
                                        "fts5vocab", "geopoly", "rtree", "rtree_i32"}


def test_ordinary_statements_work(client: HranaClient) -> None:
    client.execute_script(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA busy_timeout = 5000;"
        "PRAGMA foreign_keys = ON; PRAGMA user_version = 7; VACUUM; ANALYZE;"
        "CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('two words')")
    assert client.execute("PRAGMA user_version") == [(7,)]
    assert client.execute("SELECT rowid FROM search('words')") == [(1,)]
    assert client.execute("SELECT name FROM pragma_table_info('items')") == [("id",), ("name",)]
    assert client.execute("PRAGMA integrity_check") == [("ok",)]


@pytest.mark.parametrize("change, probe", [
    ("CREATE TEMP TABLE t(x)", "SELECT count(*) FROM temp.sqlite_schema"),
    ("CREATE VIEW temp.v AS SELECT 1", "SELECT count(*) FROM temp.sqlite_schema"),
    ("CREATE TEMP TRIGGER r AFTER INSERT ON main.items BEGIN SELECT 1; END",
     "SELECT count(*) FROM temp.sqlite_schema"),
    ("CREATE VIRTUAL TABLE temp.v USING fts5(x)", "SELECT count(*) FROM temp.sqlite_schema"),
    ("ANALYZE temp", "SELECT count(*) FROM temp.sqlite_schema"),
    ("PRAGMA temp.user_version = 7", "PRAGMA temp.user_version"),
    ("PRAGMA TEMP.application_id = 7", "PRAGMA temp.application_id"),
    ("EXPLAIN PRAGMA query_only = ON", "PRAGMA query_only"),
    ("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys"),
    ("PRAGMA journal_mode = WAL", "PRAGMA journal_mode"),
    ("INSERT INTO items VALUES (5, 'x')", "SELECT last_insert_rowid(), changes(), total_changes()"),
    ("BEGIN; DELETE FROM items", "SELECT count(*) FROM items")])
def test_stream_leaves_no_state(client: HranaClient, change: str, probe: str) -> None:
    initial_rows = client.execute(probe)
    client.send({"type": "sequence", "sql": change}, keeps_open=True)
    assert client.execute(probe) != initial_rows
    assert client.execute(probe) == initial_rows


def test_statements_of_earlier_streams_are_not_visible(client: HranaClient) -> None:
    with expect_error("SQLITE_ERROR"):
        client.execute("SELECT sql FROM sqlite_stmt")


def test_result_size_is_limited(client: HranaClient) -> None:
    with expect_error("LIMIT_EXCEEDED"):
        client.execute(f"{COUNTER} SELECT zeroblob(1000000) FROM counter")


def test_write_with_too_large_result_is_rolled_back(client: HranaClient) -> None:
    with expect_error("LIMIT_EXCEEDED"):
        client.execute("INSERT INTO items(name) VALUES ('a'), ('b') RETURNING zeroblob(40000000)")
    assert client.execute("SELECT count(*) FROM items") == [(1,)]


def test_memory_and_temporary_files_are_limited(cluster: Cluster) -> None:
    node = cluster.start_node("--memory-limit", "256MiB", "--temporary-limit", "8MiB")
    client = node.create_items_database("tenant")
    fill = f"CREATE TEMP TABLE t AS {COUNTER} SELECT zeroblob(100000) FROM counter"
    with expect_error("LIMIT_EXCEEDED"):
        client.execute("SELECT length(randomblob(40000000))")
    with expect_error("LIMIT_EXCEEDED"):
        client.execute_script(fill)
    assert client.execute("SELECT count(*) FROM items") == [(1,)]


def test_default_temporary_limit_allows_vacuum_of_10_gib(cluster: Cluster) -> None:
    """The database and the limit are both scaled down by 1,024."""
    help_text = subprocess.check_output([cluster.executable, "serve", "--help"], text=True)
    match = re.search(r"(?s)--temporary-limit.*?Default:\s+(\d+)GiB", help_text)
    assert match
    node = cluster.start_node("--temporary-limit", f"{match[1]}MiB")
    node.create_database("tenant", "CREATE TABLE t(body)")
    client = node.connect("tenant")
    insert_10_mib = f"INSERT INTO t {COUNTER} SELECT zeroblob(4000) FROM counter LIMIT 2560"
    client.execute(insert_10_mib)
    client.execute("VACUUM")
    client.execute(insert_10_mib)
    with pytest.raises(HranaError, match="LIMIT_EXCEEDED.*--temporary-limit"):
        client.execute("VACUUM")
    assert client.execute("SELECT count(*) FROM t") == [(5120,)]


@pytest.mark.parametrize("pragmas", [
    "PRAGMA cache_size = -200000; PRAGMA temp.cache_size = -200000",
    "PRAGMA main.cache_size = 100000; PRAGMA temp_store = MEMORY; PRAGMA cache_spill = OFF"])
def test_tuning_pragmas_fail_no_large_statement(cluster: Cluster, pragmas: str) -> None:
    client = cluster.start_node("--memory-limit", "256MiB").create_items_database("tenant")
    # 40 MB, while the stream may use 32 MiB.
    client.execute_script(
        f"{pragmas}; CREATE TABLE t AS {COUNTER} SELECT zeroblob(800) AS body FROM counter "
        "LIMIT 50000; CREATE TEMP TABLE u AS SELECT * FROM t ORDER BY body; VACUUM")
    assert client.execute("SELECT count(*) FROM t") == [(50_000,)]


def test_timeout_ends_the_pipeline(cluster: Cluster) -> None:
    client = cluster.start_node("--query-timeout", "2s").create_items_database("tenant")
    statements = ["BEGIN", "DELETE FROM items", ENDLESS_QUERY, "COMMIT"]
    requests = [make_execute_request(sql) for sql in statements]
    results = client.send_pipeline(requests, keeps_open=True)
    assert [result["error"]["code"] for result in results[2:]] == ["LIMIT_EXCEEDED"] * 2
    assert client.send({"type": "get_autocommit"})["is_autocommit"]
    with expect_error("LIMIT_EXCEEDED"):
        client.send_pipeline(requests[:3], keeps_open=True)
    assert client.execute("SELECT count(*) FROM items") == [(1,)]


@pytest.mark.parametrize("idle_timeout", ["100ms", "1h"])
def test_abandoned_transaction_gives_way_to_a_writer(cluster: Cluster, idle_timeout: str) -> None:
    node = cluster.start_node("--transaction-idle-timeout", idle_timeout)
    client = node.create_items_database("tenant")
    client.send({"type": "sequence", "sql": "BEGIN; DELETE FROM items"}, keeps_open=True)
    assert node.connect("tenant").execute("UPDATE items SET id = 2 RETURNING name") == [("first",)]
    with expect_error("STREAM_EXPIRED"):
        client.execute("COMMIT")


def test_endless_queries_starve_nobody_and_end_with_their_clients(cluster: Cluster) -> None:
    entry_node, _ = cluster.start_nodes(2, "--threads", "1")
    client = entry_node.create_items_database("tenant")
    placement_node = cluster.find_placement_node("tenant", entry_node)
    forwarding_node = next(node for node in cluster.nodes if node is not placement_node)
    address = urllib.parse.urlsplit(forwarding_node.url)
    body = json.dumps({"requests": [make_execute_request(ENDLESS_QUERY)]})
    connections = [socket.create_connection((address.hostname, address.port or 0))
                   for _ in range(8)]
    for connection in connections:
        connection.sendall(f"POST /db/tenant/v2/pipeline HTTP/1.1\r\n"
                           f"Content-Length: {len(body)}\r\n\r\n{body}".encode())

    def count_running_requests() -> float:
        return sum(node.read_metric("coldpage_running_requests") for node in cluster.nodes)

    wait_until(lambda: count_running_requests() == len(connections))
    assert client.execute("SELECT name FROM items") == [("first",)]
    for connection in connections:
        connection.close()
    wait_until(lambda: count_running_requests() == 0)


@pytest.mark.parametrize("body, status", [(b"", 400), (b"[" * 100_000, 400), (b" " * 2**26, 413)],
                         ids=["empty", "nested", "large"])
def test_bad_body_is_refused(node: Node, body: bytes, status: int) -> None:
    assert send_request("POST", f"{node.url}/db/name/v2/pipeline", body).status == status


def test_open_transactions_are_limited(cluster: Cluster) -> None:
    node = cluster.start_node("--transaction-idle-timeout", "1h")
    client = node.create_items_database("tenant")
    url = f"{node.url}/db/{client.database_name}/v2/pipeline"
    body = json.dumps({"requests": [make_execute_request("BEGIN")]}).encode()
    responses = [send_request("POST", url, body) for _ in range(513)]
    assert [response.status for response in responses] == [200] * 512 + [503]
    assert responses[-1].headers["Retry-After"] == "1"
    assert client.execute("SELECT 1") == [(1,)]
