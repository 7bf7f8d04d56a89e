"""Answers that depend on a connection's history, or on a limitation of SQLite."""

import sqlite3
import uuid
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Node
from support.hrana import HranaClient, expect_error, make_execute_request, send_request
from support.streams import CLOSE_REQUEST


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


def test_deleted_orphan_offsets_new_orphan_as_in_local_file(client: HranaClient,
                                                            tmp_path: Path) -> None:
    script = """
        CREATE TABLE users(id INTEGER PRIMARY KEY);
        CREATE TABLE notes(user_id REFERENCES users DEFERRABLE INITIALLY DEFERRED);
        PRAGMA foreign_keys = OFF; INSERT INTO notes VALUES (98); PRAGMA foreign_keys = ON;
        BEGIN; INSERT INTO notes VALUES (99); DELETE FROM notes WHERE user_id = 98; COMMIT"""
    client.execute_script(script)
    with closing(sqlite3.connect(tmp_path / "local.db")) as connection:
        connection.executescript(script)
        sql = "SELECT * FROM notes"
        assert client.execute(sql) == connection.execute(sql).fetchall() == [(99,)]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="SQLite has no counter of key lookups")
def test_rows_read_includes_key_lookups(client: HranaClient) -> None:
    client.execute_script("CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    request = make_execute_request("SELECT * FROM t a, t b WHERE a.id = 1 AND b.id = 2")
    assert client.send(request)["result"]["rows_read"] == 2


def test_forced_import_expires_held_stream(node: Node, client: HranaClient) -> None:
    """Its connection would report another schema_version than the stored one."""
    file_path = f"{client.database_name}/file"
    file_bytes = send_request("GET", f"{node.url}/admin/databases/{file_path}").body
    client.execute("CREATE TEMP TABLE state AS SELECT * FROM items", keeps_open=True)
    node.call_admin("PUT", f"{file_path}?force=true", file_bytes)
    with expect_error("STREAM_EXPIRED"):
        client.execute("PRAGMA schema_version")


@pytest.mark.parametrize("mode", ["wal", "memory", "off"])
def test_stateless_baton_has_journal_mode(node: Node, client: HranaClient, mode: str) -> None:
    """Unlike the baton of a held stream, it is valid more than once, and does not expire."""
    stream = node.open_stream(client.database_name)
    assert stream.run_sql(f"PRAGMA journal_mode = {mode}") == [(mode,)]
    baton = stream.baton
    for sql in ("PRAGMA journal_mode", "SELECT * FROM pragma_journal_mode"):
        assert client.execute(sql) == [("delete",)]
        stream.baton = baton
        assert stream.run_sql(sql) == [(mode,)]
    assert stream.run_sql("PRAGMA journal_mode = DELETE") == [("delete",)]
    assert stream.run_sql("PRAGMA journal_mode") == [("delete",)]


@pytest.mark.parametrize("sql", ["PRAGMA defer_foreign_keys = ON",
                                 "EXPLAIN PRAGMA main.defer_foreign_keys(1)",
                                 "BEGIN; PRAGMA defer_foreign_keys = ON"])
def test_new_stream_defers_no_foreign_keys(client: HranaClient, sql: str) -> None:
    client.execute_script(sql)
    assert client.execute("PRAGMA defer_foreign_keys") == [(0,)]


@pytest.mark.parametrize("begin_sql", [
    "BEGIN", "SAVEPOINT first", "BEGIN; SELECT 1", "PRAGMA defer_foreign_keys = ON; BEGIN",
    "BEGIN; SAVEPOINT first; ROLLBACK TO first; RELEASE first",
    pytest.param("CREATE TEMP TABLE scratch(x); BEGIN; INSERT INTO scratch VALUES (1)",
                 marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                         reason="only a rollback ends a snapshot"))])
def test_describe_of_connected_virtual_table_takes_no_snapshot(node: Node, client: HranaClient,
                                                               begin_sql: str) -> None:
    name, write_sql = client.database_name, "INSERT INTO search VALUES ('tea')"
    stream, other_stream = node.open_stream(name), node.open_stream(name)
    stream.run_sql("CREATE VIRTUAL TABLE search USING fts5(label)", write_sql)
    other_stream.run_sql("PRAGMA recursive_triggers = ON")  # It keeps the pooled connection.
    stream.run_sql(*begin_sql.split("; "))
    for sql in ("SELECT * FROM items", write_sql):
        stream.run_sql({"type": "describe", "sql": sql})
    other_stream.run_sql("DELETE FROM items", CLOSE_REQUEST)
    assert stream.send_sql(write_sql, "COMMIT", CLOSE_REQUEST).error_code is None


@pytest.mark.parametrize("first_statements, expected_error_code", [
    (["BEGIN"], "SQLITE_CONSTRAINT"), (["BEGIN TRANSACTION READONLY"], "SQLITE_READONLY"),
    (["PRAGMA defer_foreign_keys = ON", "BEGIN"], None),
    (["BEGIN", "PRAGMA foreign_keys = OFF"], None)])
def test_describe_of_virtual_table_keeps_transaction_state(
        node: Node, client: HranaClient, first_statements: list[str],
        expected_error_code: str | None) -> None:
    name = client.database_name
    stream, other_stream = node.open_stream(name), node.open_stream(name)
    other_stream.run_sql("CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
                         "CREATE TABLE notes(item_id REFERENCES items)",
                         "PRAGMA recursive_triggers = ON")
    stream.run_sql("SELECT * FROM items", *first_statements,
                   {"type": "describe", "sql": "SELECT * FROM boxes"})
    assert stream.send_sql("INSERT INTO notes VALUES (99)").error_code == expected_error_code
    assert stream.run_sql("ROLLBACK", "SELECT * FROM notes", CLOSE_REQUEST) == []
    other_stream.run_sql(CLOSE_REQUEST)


def test_described_pragma_does_not_affect_later_stream(node: Node, client: HranaClient) -> None:
    name, write_sql = client.database_name, "INSERT INTO search VALUES ('tea')"
    stream, other_stream = node.open_stream(name), node.open_stream(name)
    other_stream.run_sql("CREATE VIRTUAL TABLE search USING fts5(label)",
                         "PRAGMA recursive_triggers = ON")  # It keeps the pooled connection.
    node.open_stream(name).run_sql(
        {"type": "describe", "sql": "PRAGMA defer_foreign_keys = ON"}, CLOSE_REQUEST)
    stream.run_sql("BEGIN", {"type": "describe", "sql": "SELECT * FROM search"})
    other_stream.run_sql(write_sql, CLOSE_REQUEST)
    assert stream.send_sql(write_sql, "COMMIT", CLOSE_REQUEST).error_code is None


def test_describe_of_virtual_table_keeps_savepoints(node: Node, client: HranaClient) -> None:
    name = client.database_name
    stream, other_stream = node.open_stream(name), node.open_stream(name)
    other_stream.run_sql("CREATE VIRTUAL TABLE search USING fts5(label)",
                         "PRAGMA recursive_triggers = ON")  # It keeps the pooled connection.
    stream.run_sql("SAVEPOINT earlier", "COMMIT", "SAVEPOINT first -- comment",
                   'SAVEPOINT "second;" /* comment', "SAVEPOINT third", "RELEASE third")
    assert stream.send_sql("RELEASE unknown").error_code == "SQLITE_ERROR"
    stream.run_sql({"type": "describe", "sql": "SELECT * FROM search"})
    other_stream.run_sql("INSERT INTO search VALUES ('other')", CLOSE_REQUEST)
    for savepoint_name in ("earlier", "third"):
        assert stream.send_sql(f"RELEASE {savepoint_name}").error_code == "SQLITE_ERROR"
    stream.run_sql("INSERT INTO search VALUES ('undone')", 'ROLLBACK TO "second;"',
                   "INSERT INTO search VALUES ('saved')", "RELEASE first", CLOSE_REQUEST)
    assert client.execute("SELECT * FROM search") == [("other",), ("saved",)]


def test_describe_of_virtual_table_keeps_temporary_rows(node: Node, client: HranaClient) -> None:
    name = client.database_name
    stream, other_stream = node.open_stream(name), node.open_stream(name)
    other_stream.run_sql("CREATE VIRTUAL TABLE search USING fts5(label)",
                         "PRAGMA recursive_triggers = ON")  # It keeps the pooled connection.
    stream.run_sql("CREATE TEMP TABLE scratch(x)", "BEGIN", "INSERT INTO scratch VALUES (1)",
                   {"type": "describe", "sql": "SELECT * FROM search"})
    assert stream.run_sql("SELECT * FROM scratch", CLOSE_REQUEST) == [(1,)]
    other_stream.run_sql(CLOSE_REQUEST)


@pytest.mark.parametrize("first_sql", ["PRAGMA recursive_triggers = ON", pytest.param(
    "SELECT * FROM notes", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="a stream does not keep an outdated schema"))])
def test_schema_before_first_read_matches_sqlite(node: Node, client: HranaClient, tmp_path: Path,
                                                 first_sql: str) -> None:
    stream = node.open_stream(client.database_name)
    with (closing(sqlite3.connect(tmp_path / "local.db")) as connection,
          closing(sqlite3.connect(tmp_path / "local.db")) as other_connection):
        for executor in (client, other_connection):
            executor.execute("CREATE TABLE notes(body)")
        for sql in (first_sql, "BEGIN"):
            connection.execute(sql).fetchall()
            stream.run_sql(sql)
        for executor in (client, other_connection):
            executor.execute("ALTER TABLE notes ADD COLUMN author")
        write_sql, expected_error_code = "INSERT INTO notes VALUES (1, 2)", None
        try:
            connection.execute(write_sql)
        except sqlite3.OperationalError as error:
            expected_error_code = error.sqlite_errorname
    assert stream.send_sql(write_sql, CLOSE_REQUEST).error_code == expected_error_code


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a stream does not keep an outdated schema")
def test_describe_before_first_read_keeps_schema(node: Node, client: HranaClient) -> None:
    client.execute("CREATE TABLE notes(body)")
    stream = node.open_stream(client.database_name)
    stream.run_each("SELECT * FROM notes", "BEGIN")
    client.execute("ALTER TABLE notes ADD COLUMN author")
    reply = stream.send_sql({"type": "describe", "sql": "SELECT * FROM notes"}, CLOSE_REQUEST)
    columns = reply.body["results"][0]["response"]["result"]["cols"]
    assert [column["name"] for column in columns] == ["body"]


@pytest.mark.parametrize("mode", ["WAL", "MEMORY", "OFF", "TRUNCATE"])
@pytest.mark.parametrize("first_sql", [
    "BEGIN IMMEDIATE", "BEGIN; CREATE TABLE notes(body)",
    "PRAGMA journal_mode = MEMORY; BEGIN IMMEDIATE",
    "PRAGMA journal_mode = PERSIST; CREATE TABLE notes(body); BEGIN; INSERT INTO notes VALUES (1)",
    "PRAGMA journal_mode = PERSIST; CREATE TABLE notes(body)"])
def test_journal_mode_after_change_matches_sqlite(node: Node, tmp_path: Path, first_sql: str,
                                                  mode: str) -> None:
    name = f"empty-{uuid.uuid4().hex}"
    node.create_database(name)
    stream = node.open_stream(name)
    with closing(sqlite3.connect(tmp_path / "local.db", isolation_level=None)) as connection:
        for sql in (*first_sql.split("; "), f"PRAGMA journal_mode = {mode}", "SAVEPOINT last",
                    "COMMIT", "PRAGMA journal_mode"):
            assert stream.run_sql(sql) == connection.execute(sql).fetchall(), sql
    stream.run_sql(CLOSE_REQUEST)


@pytest.mark.parametrize("first_sql", ["PRAGMA full_column_names = ON",
                                       "CREATE TABLE pragma_journal_mode(value)"])
def test_ignored_journal_mode_has_one_column(node: Node, client: HranaClient,
                                             first_sql: str) -> None:
    stream = node.open_stream(client.database_name)
    reply = stream.send_sql("BEGIN", first_sql, "CREATE TABLE added(value)",
                            "PRAGMA journal_mode = TRUNCATE")
    stream.run_sql(CLOSE_REQUEST)
    assert reply.error is None
    assert reply.get_rows() == [("delete",)]
    assert reply.body["results"][-1]["response"]["result"]["cols"][0]["name"] == "journal_mode"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the whole pragma is ignored")
def test_ignored_journal_mode_reaches_temporary_schema(node: Node, client: HranaClient) -> None:
    stream = node.open_stream(client.database_name)
    rows = stream.run_sql("CREATE TEMP TABLE state(value)", "BEGIN", "CREATE TABLE added(value)",
                          "PRAGMA journal_mode = TRUNCATE", "PRAGMA temp.journal_mode")
    stream.run_sql(CLOSE_REQUEST)
    assert rows == [("truncate",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the VFS only emulates WAL mode")
def test_change_to_wal_mode_fails_in_transaction(node: Node, client: HranaClient) -> None:
    stream = node.open_stream(client.database_name)
    reply = stream.send_sql("BEGIN", "PRAGMA journal_mode = WAL", CLOSE_REQUEST)
    assert reply.error_code == "SQLITE_ERROR"
