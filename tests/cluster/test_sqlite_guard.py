"""No statement overflows a node's stack, or continues after its timeout or its client."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import pytest

from support.cluster import Cluster, Node
from support.expensive_sql import (
    COUNTER, CTE_CHAIN, DEEP_STATEMENTS, SLOW_LIKE, STACK_ERROR_PATTERN,
    UNINTERRUPTIBLE_STATEMENTS, VIEW_CHAIN_SCHEMA, repeat_template)
from support.hrana import HranaClient, HranaError, make_execute_request, send_request
from support.node_limits import count_running_requests, send_statement, start_statement
from support.processes import wait_until
from support.programs import Programs, create_sqlite_file

pytestmark = pytest.mark.after_cold_scans


@pytest.mark.parametrize("schema, sql", DEEP_STATEMENTS.values(), ids=DEEP_STATEMENTS)
def test_deep_statement_is_refused(client: HranaClient, schema: str, sql: str) -> None:
    client.execute_script(f"BEGIN; {schema} COMMIT")
    for _ in range(2):
        with pytest.raises(HranaError, match=STACK_ERROR_PATTERN):
            client.execute_script(f"BEGIN; {sql}")
    assert client.execute("UPDATE items SET id = 2 RETURNING name") == [("first",)]


def test_nesting_within_sqlite_limits_works(client: HranaClient) -> None:
    client.execute_script("BEGIN; CREATE TABLE t0(x);" + repeat_template(
        "CREATE TABLE t{index}(x); CREATE TRIGGER r{index} AFTER INSERT ON t{index} "
        "BEGIN INSERT INTO t{previous} VALUES (new.x + 1); END;", 900) + "COMMIT")
    client.execute("INSERT INTO t900 VALUES (0" + "+1" * 900 + ")")
    assert client.execute("SELECT x FROM t0") == [(1800,)]
    assert client.execute("SELECT ? LIKE ?", ["a" * 25_000, "%a" * 25_000]) == [(1,)]


def test_imported_deep_schema_crashes_no_node(node: Node, tmp_path: Path) -> None:
    path = create_sqlite_file(tmp_path / "deep.db", f"BEGIN; {VIEW_CHAIN_SCHEMA} COMMIT")
    node.call_admin("PUT", "deep/file", path.read_bytes())
    # On a cold database, the planner's own connection compiles the statement first.
    assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
    with pytest.raises(HranaError, match=STACK_ERROR_PATTERN):
        node.connect("deep").execute("SELECT x FROM v300")
    assert node.connect("deep").execute("SELECT count(*) FROM base") == [(0,)]


@pytest.mark.parametrize("schema, sql", DEEP_STATEMENTS.values(), ids=DEEP_STATEMENTS)
def test_command_refuses_deep_statement(programs: Programs, tmp_path: Path, schema: str,
                                        sql: str) -> None:
    path = create_sqlite_file(tmp_path / "deep.db", f"BEGIN; CREATE TABLE u(x); {schema} COMMIT")
    options = ["--keep-full-text", "search"] if "VIRTUAL TABLE search" in schema else []
    programs.run_command("import", path, "tenant", *options)
    completed = programs.run_command("sql", "tenant", "-", input_text=f"BEGIN; {sql}", exit_code=1)
    assert re.search(STACK_ERROR_PATTERN, completed.stderr)
    if schema:  # The other statements exceed the size of a command-line argument.
        completed = programs.run_command("explain", "tenant", sql, exit_code=1)
        assert re.search(STACK_ERROR_PATTERN, completed.stderr)


def test_abandoned_connection_releases_its_resources(cluster: Cluster) -> None:
    node = cluster.start_node("--memory-limit", "512MiB")
    client = node.create_items_database("tenant")
    statements = [
        "BEGIN", "DELETE FROM items",
        f"CREATE TEMP TABLE t AS {COUNTER} SELECT zeroblob(100000) FROM counter LIMIT 200",
        CTE_CHAIN, "COMMIT"]
    for _ in range(8):  # Together, these connections would exceed the node's memory limit.
        results = client.send_pipeline([make_execute_request(sql) for sql in statements],
                                       keeps_open=True)
        assert "nested too deeply" in results[3]["error"]["message"]
        assert [result["type"] for result in results] == ["ok"] * 3 + ["error"] * 2
        with pytest.raises(HranaError, match="STREAM_EXPIRED"):
            client.execute("SELECT 1")
    descriptor_paths = Path(f"/proc/{node.process.pid}/fd").iterdir()
    assert [path for path in descriptor_paths if "/temporary/" in os.path.realpath(path)] == []
    assert client.execute("UPDATE items SET id = 2 RETURNING name") == [("first",)]


@pytest.mark.parametrize("schema, sql", UNINTERRUPTIBLE_STATEMENTS.values(),
                         ids=UNINTERRUPTIBLE_STATEMENTS)
def test_disconnect_stops_statement(node: Node, client: HranaClient, schema: str, sql: str) -> None:
    client.execute_script(f"BEGIN; {schema} COMMIT")
    start_statement(node, node, client.database_name, sql).close()
    wait_until(lambda: count_running_requests(node) == 0)
    assert client.execute("UPDATE items SET id = 2 RETURNING name") == [("first",)]
    assert client.execute("PRAGMA integrity_check") == [("ok",)]


def test_disconnect_stops_forwarded_statement(cluster: Cluster) -> None:
    nodes = cluster.start_nodes(2)
    nodes[0].create_database("tenant")
    placement_node = cluster.find_placement_node("tenant", nodes[0])
    nodes.remove(placement_node)
    start_statement(nodes[0], placement_node, "tenant", f"SELECT {SLOW_LIKE}").close()
    wait_until(lambda: count_running_requests(placement_node) == 0)


def test_timeout_stops_statement_and_rolls_back(cluster: Cluster) -> None:
    client = cluster.start_node("--query-timeout", "2s").create_items_database("tenant")
    client.send({"type": "sequence", "sql": "BEGIN; DELETE FROM items"}, keeps_open=True)
    with pytest.raises(HranaError, match="LIMIT_EXCEEDED: the request ran for more than 2000 ms"):
        client.execute(f"SELECT {SLOW_LIKE}", keeps_open=True)
    assert client.baton is None
    assert client.execute("UPDATE items SET id = 2 RETURNING name") == [("first",)]


def test_statement_stops_while_it_waits_for_writer_lock(cluster: Cluster) -> None:
    node = cluster.start_node("--query-timeout", "5s")
    holder = node.create_items_database("tenant")
    holder.execute("BEGIN IMMEDIATE", keeps_open=True)

    def hold_lock_until(is_satisfied: Callable[[], bool]) -> None:
        # The lock of an idle transaction would pass to the waiter, whose own timeout is 20 s.
        wait_until(lambda: holder.execute("SELECT 1", keeps_open=True) == [(1,)]
                   and is_satisfied(), 15)

    connection = send_statement(node, "tenant", "DELETE FROM items")
    hold_lock_until(lambda: count_running_requests(node) == 1)
    connection.close()
    hold_lock_until(lambda: count_running_requests(node) == 0)
    with ThreadPoolExecutor() as executor:
        rows = executor.submit(node.connect("tenant").execute, "DELETE FROM items")
        hold_lock_until(rows.done)
    with pytest.raises(HranaError, match="LIMIT_EXCEEDED: the request ran for more than 5000 ms"):
        rows.result()
    holder.execute("COMMIT")
    assert holder.execute("SELECT name FROM items") == [("first",)]


@pytest.mark.parametrize("definition", ["fts4(body, tokenize=unicode61 'separators={}')",
                                        "fts5(body, tokenize='unicode61 separators {}')"])
def test_disconnect_stops_planning_with_large_tokenizer(node: Node, client: HranaClient,
                                                        definition: str) -> None:
    separators = "".join(map(chr, range(0xf0010, 0xf0010 + 15_000)))
    client.execute_script(
        f"CREATE VIRTUAL TABLE search USING {definition.format(separators)};"
        f"{COUNTER} INSERT INTO search SELECT hex(randomblob(100)) FROM counter LIMIT 8000")
    assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
    start_statement(node, node, client.database_name,
                    f"{COUNTER} SELECT count(*) FROM counter CROSS JOIN search "
                    "WHERE search MATCH 'a' || n || '*'").close()
    wait_until(lambda: count_running_requests(node) == 0, 15)


def test_timeout_stops_lookups_of_named_parameters(cluster: Cluster) -> None:
    client = cluster.start_node("--query-timeout", "2s").create_items_database("tenant")
    sql = "SELECT 1 IN (" + repeat_template(":p{index}, ", 15_000) + "?250000)"
    arguments = [{"name": "p15000", "value": {"type": "null"}}] * 50_000
    for request in ({"type": "describe", "sql": sql},
                    {"type": "execute", "stmt": {"sql": sql, "named_args": arguments}}):
        with pytest.raises(HranaError, match="LIMIT_EXCEEDED: the request ran for more than"):
            client.send(request)


def test_shutdown_stops_statement(cluster: Cluster) -> None:
    node = cluster.start_node("--drain-time", "0s", "--drain-timeout", "100ms")
    node.create_database("tenant")
    connection = start_statement(node, node, "tenant", f"SELECT {SLOW_LIKE}")
    assert node.terminate() == 0
    connection.close()


def test_like_uses_an_index(client: HranaClient) -> None:
    client.execute("CREATE INDEX by_name ON items(name COLLATE NOCASE)")
    plan = client.execute("EXPLAIN QUERY PLAN SELECT id FROM items WHERE name LIKE 'fi%'")
    assert plan[0][3] == "SEARCH items USING COVERING INDEX by_name (name>? AND name<?)"
