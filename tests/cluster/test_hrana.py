"""Hrana's requests, values and errors on one node."""

import json
import math
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster, Node
from support.hrana import (HranaClient, Json, SqlValue, decode_rows, encode_value, expect_error,
                           make_execute_request, make_statement, send_request)
from support.sockets import encode_request, start_request


@pytest.mark.parametrize("value", [None, -2**63, 2**63 - 1, 0.1, 1e300, "", 'é"\\\n\x00\x1f😀', b"",
                                   b"\x00", b"\xff\xfe", bytes(range(256))])
def test_value_survives_a_round_trip(client: HranaClient, value: SqlValue) -> None:
    assert client.execute("SELECT ?", [value]) == [(value,)]


def test_values_without_a_json_form(client: HranaClient) -> None:
    assert client.execute("SELECT 1e999") == [(math.inf,)]
    with expect_error("UNSUPPORTED"):
        client.execute("SELECT CAST(x'61ff' AS TEXT)")


def test_result_describes_columns_and_changes(client: HranaClient) -> None:
    result = client.send(make_execute_request(
        "INSERT INTO items(name) VALUES ('a'), ('b')"))["result"]
    assert (result["affected_row_count"], result["last_insert_rowid"]) == (2, "3")
    select = make_execute_request("SELECT *, 1 AS one FROM items")
    assert client.send(select)["result"]["cols"] == [
        {"name": "id", "decltype": "INTEGER"}, {"name": "name", "decltype": "TEXT"},
        {"name": "one", "decltype": None}]
    client.execute("ALTER TABLE items ADD COLUMN price REAL")
    assert client.send(select)["result"]["cols"][2] == {"name": "price", "decltype": "REAL"}


def test_arguments_must_match_parameters(client: HranaClient) -> None:
    named_args = [{"name": name, "value": encode_value(value)}
                  for name, value in (("b", 2), (":a", 1), ("c", 3))]
    response = client.send(
        {"type": "execute", "stmt": {"sql": "SELECT :a, @b, $c", "named_args": named_args}})
    assert decode_rows(response["result"]) == [(1, 2, 3)]
    for argument_count in (0, 2):
        with expect_error("ARGS_INVALID"):
            client.execute("SELECT ?", [1] * argument_count)


@pytest.mark.parametrize("sql, code", [
    ("SELEC 1", "SQLITE_ERROR"), ("INSERT INTO items VALUES (1, 'x')", "SQLITE_CONSTRAINT"),
    ("SELECT 1; SELECT 2", "SQL_MANY_STATEMENTS"), ("-- comment", "SQL_NO_STATEMENT")])
def test_statement_error_codes(client: HranaClient, sql: str, code: str) -> None:
    with expect_error(code):
        client.execute(sql)


def test_batch_follows_conditions(client: HranaClient) -> None:
    steps: list[Json] = [
        {"stmt": make_statement("BEGIN")},
        {"stmt": make_statement("INSERT INTO items VALUES (2, 'second')")},
        {"stmt": make_statement("INSERT INTO items VALUES (1, 'duplicate')")},
        {"stmt": make_statement("COMMIT"), "condition": {"type": "ok", "step": 2}},
        {"stmt": make_statement("ROLLBACK"), "condition": {"type": "and", "conds": [
            {"type": "error", "step": 2}, {"type": "not", "cond": {"type": "is_autocommit"}}]}}]
    result = client.send({"type": "batch", "batch": {"steps": steps}})["result"]
    assert [step is not None for step in result["step_results"]] == [True, True, False, False, True]
    assert [error and error["code"] for error in result["step_errors"]] == [
        None, None, "SQLITE_CONSTRAINT", None, None]
    assert client.execute("SELECT count(*) FROM items") == [(1,)]


def test_stored_sql_belongs_to_its_stream(client: HranaClient) -> None:
    execute_stored: Json = {"type": "execute", "stmt": {"sql_id": 7}}
    client.send({"type": "store_sql", "sql_id": 7, "sql": "SELECT 42"}, keeps_open=True)
    results = client.send_pipeline(
        [execute_stored, {"type": "close_sql", "sql_id": 7}, execute_stored])
    assert decode_rows(results[0]["response"]["result"]) == [(42,)]
    assert results[2]["error"]["code"] == "INVALID_ARGUMENT"


def test_describe_runs_nothing(client: HranaClient) -> None:
    result = client.send({"type": "describe", "sql": "DELETE FROM items WHERE id IN (?, :b)"})
    assert result["result"] == {"params": [{"name": None}, {"name": ":b"}], "cols": [],
                                "is_explain": False, "is_readonly": False}
    assert client.execute("SELECT count(*) FROM items") == [(1,)]


def test_cursor_returns_entries(node: Node, client: HranaClient) -> None:
    steps = [{"stmt": make_statement(sql)} for sql in ("SELECT name FROM items", "SELEC")]
    response = send_request("POST", f"{node.url}/db/{client.database_name}/v3/cursor",
                            json.dumps({"baton": None, "batch": {"steps": steps}}).encode())
    head, *entries = map(json.loads, response.body.splitlines())
    assert [entry["type"] for entry in entries] == ["step_begin", "row", "step_end", "step_error"]
    assert entries[1]["row"] == [encode_value("first")]
    client.baton = head["baton"]
    assert client.send({"type": "get_autocommit"})["is_autocommit"]


def test_transaction_is_isolated_and_its_baton_is_valid_once(node: Node,
                                                             client: HranaClient) -> None:
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    used_baton = client.baton
    client.execute("INSERT INTO items VALUES (2, 'second')", keeps_open=True)
    other_client = node.connect(client.database_name)
    assert other_client.execute("SELECT count(*) FROM items") == [(1,)]
    other_client.baton = used_baton
    with expect_error("STREAM_EXPIRED"):
        other_client.execute("COMMIT")
    client.execute("COMMIT")
    assert other_client.execute("SELECT count(*) FROM items") == [(2,)]


def test_read_only_transaction_refuses_writes(client: HranaClient) -> None:
    client.execute("BEGIN TRANSACTION READONLY", keeps_open=True)
    with expect_error("SQLITE_READONLY"):
        client.execute("DELETE FROM items", keeps_open=True)
    client.execute("COMMIT", keeps_open=True)
    assert client.execute("DELETE FROM items RETURNING id") == [(1,)]


def test_concurrent_read_modify_write_transactions_all_commit(node: Node,
                                                              client: HranaClient) -> None:
    statements = ["BEGIN", "SELECT max(id) FROM items", "INSERT INTO items(name) VALUES ('x')",
                  "COMMIT"]

    def run_transaction(index: int) -> None:
        writer = node.connect(client.database_name)
        if index % 2 == 0:
            writer.execute_script(";".join(statements))
            return
        results = writer.send_pipeline([make_execute_request(sql) for sql in statements])
        assert [result["type"] for result in results] == ["ok"] * 4, results

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(run_transaction, range(128)))
    assert client.execute("SELECT count(*) FROM items") == [(129,)]


def test_server_timing_counts_store_requests(cluster: Cluster,
                                             delayed_store_environment: dict[str, str]) -> None:
    cluster.environment |= delayed_store_environment
    node = cluster.start_node()
    client = node.create_items_database("tenant")
    assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
    client.execute("SELECT * FROM items")
    assert "rounds;desc=1," in client.last_headers["Server-Timing"]
    client.execute("UPDATE items SET name = 'changed'")
    client.execute("SELECT * FROM items")
    assert client.last_headers["Server-Timing"].endswith(
        "rounds;desc=0, requests;desc=0, bytes;desc=0")


def test_paths(node: Node) -> None:
    assert send_request("GET", f"{node.url}/db/name/v3").status == 200
    assert send_request("GET", f"{node.url}/db/name/v3-protobuf").status == 404
    response = send_request("POST", f"{node.url}/db/v2/pipeline", b"{}")
    assert (response.status, b"trailing slash" in response.body) == (404, True)
    with expect_error("NO_SUCH_DATABASE"):
        node.connect("missing").execute("SELECT 1")
    with expect_error("INVALID_ARGUMENT"):
        node.connect("%2e%2e").execute("SELECT 1")


def test_target_in_absolute_form(node: Node) -> None:
    with start_request(node, encode_request("GET", f"{node.url}/health")) as connection:
        assert connection.recv(12) == b"HTTP/1.1 200"
