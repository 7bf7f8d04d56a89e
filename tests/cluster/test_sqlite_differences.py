"""Answers that depend on a connection's history, or on a limitation of SQLite."""

import pytest

from support.cluster import Node
from support.hrana import HranaClient, expect_error, make_execute_request, send_request


def test_new_stream_uses_current_statistics(node: Node, client: HranaClient) -> None:
    client.execute_script(
        "CREATE TABLE t(a, b); CREATE INDEX by_a ON t(a); CREATE INDEX by_b ON t(b); ANALYZE;"
        "WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 500) "
        "INSERT INTO t SELECT n, 1 FROM s")
    plan_sql = "EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 1 AND b = 1"
    reader = node.connect(client.database_name)
    reader.execute("BEGIN TRANSACTION READONLY", keeps_open=True)
    assert "by_b" in str(reader.execute(plan_sql, keeps_open=True))
    client.execute("ANALYZE")
    reader.execute("COMMIT")
    assert "by_a" in str(client.execute(plan_sql))


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="SQLite only counts violations")
def test_deleted_orphan_offsets_no_new_orphan(client: HranaClient) -> None:
    client.execute_script(
        "CREATE TABLE notes(item_id REFERENCES items DEFERRABLE INITIALLY DEFERRED);"
        "PRAGMA foreign_keys = OFF; INSERT INTO notes VALUES (98)")
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute_script(
            "BEGIN; INSERT INTO notes VALUES (99); DELETE FROM notes WHERE item_id = 98; COMMIT")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="SQLite has no counter of key lookups")
def test_rows_read_includes_key_lookups(client: HranaClient) -> None:
    client.execute_script("CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    request = make_execute_request("SELECT * FROM t a, t b WHERE a.id = 1 AND b.id = 2")
    assert client.send(request)["result"]["rows_read"] == 2


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the offset of the cookie makes SQLite reload its schema")
def test_held_stream_reads_stored_schema_version(node: Node, client: HranaClient) -> None:
    file_path = f"{client.database_name}/file"
    file_bytes = send_request("GET", f"{node.url}/admin/databases/{file_path}").body
    client.execute("CREATE TEMP TABLE state AS SELECT * FROM items", keeps_open=True)
    node.call_admin("PUT", f"{file_path}?force=true", file_bytes)
    expected = node.connect(client.database_name).execute("PRAGMA schema_version")
    assert client.execute("PRAGMA schema_version") == expected


@pytest.mark.parametrize("sql", ["PRAGMA defer_foreign_keys = ON",
                                 "EXPLAIN PRAGMA main.defer_foreign_keys(1)",
                                 "BEGIN; PRAGMA defer_foreign_keys = ON"])
def test_new_stream_defers_no_foreign_keys(client: HranaClient, sql: str) -> None:
    client.execute_script(sql)
    assert client.execute("PRAGMA defer_foreign_keys") == [(0,)]
