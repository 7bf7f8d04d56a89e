"""A stream behaves as a new SQLite connection, although nodes reuse connections and statements."""

import json

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, Row, expect_error, make_execute_request, send_request

RTREE_SCHEMA = """
    CREATE VIRTUAL TABLE spans USING rtree(id, low, high);
    CREATE TRIGGER add_span AFTER INSERT ON items BEGIN
        INSERT INTO spans VALUES (new.id, 0, 1);
    END"""
ROLLBACK_CONFLICT_SQL = "INSERT OR ROLLBACK INTO items VALUES (1, 'duplicate')"


def execute_each(client: HranaClient, *statements: str) -> list[Row]:
    """Sends one request for each statement on an open stream, and returns the last one's rows."""
    return [client.execute(sql, keeps_open=True) for sql in statements][-1]


def get_result_codes(client: HranaClient, *statements: str) -> list[str]:
    """Sends `statements` in one request, and leaves the stream open."""
    results = client.send_pipeline([make_execute_request(sql) for sql in statements], True)
    return [result.get("error", {"code": "OK"})["code"] for result in results]


def test_changes_follows_statements_of_trigger(client: HranaClient) -> None:
    client.execute_script("""
        CREATE TABLE log(count);
        CREATE TRIGGER log_counts BEFORE INSERT ON items BEGIN
            INSERT INTO log VALUES (changes());
            DELETE FROM log WHERE count < 0;
            INSERT INTO log VALUES (changes());
        END""")
    assert execute_each(client, "INSERT INTO log VALUES (7), (8), (9)",
                        "INSERT INTO items(name) VALUES ('a')",
                        "SELECT count FROM log WHERE rowid > 3") == [(3,), (0,)]


def test_changes_counts_update_of_internal_table(client: HranaClient) -> None:
    assert execute_each(client, "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT)",
                        "UPDATE items SET name = 'a'", "UPDATE sqlite_sequence SET seq = 5",
                        "SELECT changes(), total_changes()") == [(0, 1)]


def test_only_dml_has_affected_row_count(client: HranaClient) -> None:
    for sql, expected_count in [
            ("CREATE VIRTUAL TABLE notes USING fts5(body)", 0), ("BEGIN", 0),
            ("; /* a */ REPLACE INTO notes VALUES ('a'), ('b')", 2), ("SAVEPOINT s", 0),
            ("WITH s(n) AS (VALUES (1)) INSERT INTO notes SELECT n FROM s", 1),
            ("WITH s(n) AS (VALUES (1)) SELECT n FROM s", 0), ("EXPLAIN DELETE FROM items", 0),
            ("COMMIT", 0), ("DROP TABLE notes", 0)]:
        result = client.send(make_execute_request(sql), keeps_open=True)["result"]
        assert result["affected_row_count"] == expected_count, sql


@pytest.mark.parametrize("is_own_change", [False, True])
def test_cached_statement_reads_changes_after_schema_change(node: Node, client: HranaClient,
                                                            is_own_change: bool) -> None:
    copy_sql = "INSERT INTO items(name) VALUES (changes()) RETURNING name"
    execute_each(client, "PRAGMA cache_size = 50", copy_sql)
    if is_own_change:
        execute_each(client, "BEGIN", "CREATE TABLE t(x)")
    else:
        node.connect(client.database_name).execute("CREATE TABLE t(x)")
    assert execute_each(client, "UPDATE items SET name = 'a'", copy_sql) == [("2",)]


def test_cached_query_without_table_sees_schema_change(node: Node, client: HranaClient) -> None:
    select_sql = "SELECT count(*) FROM json_each"
    assert execute_each(client, "PRAGMA cache_size = 50", select_sql) == [(0,)]
    node.connect(client.database_name).execute("CREATE TABLE json_each AS SELECT 1")
    assert client.execute(select_sql) == [(1,)]


def test_statement_after_begin_sees_new_column(node: Node, client: HranaClient) -> None:
    execute_each(client, "SELECT * FROM items", "BEGIN")
    node.connect(client.database_name).execute("ALTER TABLE items ADD price")
    assert execute_each(client, "INSERT INTO items VALUES (2, 'a', 5) RETURNING price") == [(5,)]


def test_describe_starts_no_read_transaction(node: Node, client: HranaClient) -> None:
    execute_each(client, "BEGIN")
    client.send({"type": "describe", "sql": "SELECT name FROM items"}, keeps_open=True)
    node.connect(client.database_name).execute("UPDATE items SET name = 'new'")
    assert client.execute("SELECT name FROM items") == [("new",)]


def test_describe_takes_no_writer_lock(node: Node, client: HranaClient) -> None:
    writer = node.connect(client.database_name)
    execute_each(writer, "PRAGMA cache_size = 50", "CREATE VIRTUAL TABLE r USING rtree(id, a, b)")
    client.execute("DELETE FROM items")
    execute_each(writer, "BEGIN IMMEDIATE")
    client.send({"type": "describe", "sql": "DELETE FROM r"})
    assert get_result_codes(writer, "COMMIT") == ["OK"]


def test_cached_query_does_not_outlive_rolled_back_table(client: HranaClient) -> None:
    client.protocol_version = 2
    insert_sql = "INSERT INTO t VALUES (1)"
    execute_each(client, "BEGIN", "CREATE TEMP TABLE t(x)", insert_sql)
    assert get_result_codes(client, ROLLBACK_CONFLICT_SQL, insert_sql) == [
        "SQLITE_CONSTRAINT", "SQLITE_ERROR"]


def test_data_version_table_shows_commit_of_another_stream(node: Node,
                                                           client: HranaClient) -> None:
    select_sql = "SELECT data_version FROM pragma_data_version"
    initial_rows = execute_each(client, select_sql)
    assert execute_each(client, "UPDATE items SET name = 'own'", select_sql) == initial_rows
    node.connect(client.database_name).execute("DELETE FROM items")
    assert client.execute(select_sql) != initial_rows


def test_new_stream_has_no_temporary_database(client: HranaClient) -> None:
    client.execute("SELECT * FROM temp.sqlite_schema")
    assert client.execute("SELECT name FROM pragma_database_list") == [("main",)]


@pytest.mark.parametrize("first_sql", ["SELECT 1", "PRAGMA cache_size = 50"])
def test_read_after_failed_rtree_write_is_current(node: Node, client: HranaClient,
                                                  first_sql: str) -> None:
    client.execute_script(RTREE_SCHEMA)
    writer = node.connect(client.database_name)
    execute_each(writer, "PRAGMA cache_size = 50")
    assert get_result_codes(client, first_sql, "INSERT INTO items VALUES (2, 'a'), (1, 'b')") == [
        "OK", "SQLITE_CONSTRAINT"]
    execute_each(writer, "UPDATE items SET name = 'new'")
    assert client.execute("SELECT name FROM items") == [("new",)]


def test_write_after_failed_release_is_not_acknowledged(cluster: Cluster) -> None:
    if not cluster.environment["COLDPAGE_STORE"].startswith("s3://tests/"):
        pytest.skip("needs the fault injection of coldpage-store")
    client = cluster.start_node().create_items_database("failed-release")
    fault = {"action": "error", "method": "PUT", "key": "*-failed-release/manifest",
             "status": 403, "count": 1}
    faults_url = cluster.environment["AWS_ENDPOINT_URL"] + "/_rig/faults"
    assert send_request("POST", faults_url, json.dumps(fault).encode()).status == 200
    with expect_error("PERMISSION_DENIED"):
        get_result_codes(client, "SAVEPOINT s", "DELETE FROM items", "RELEASE s",
                         "INSERT INTO items VALUES (2, 'a')")
    assert client.execute("SELECT name FROM items") == [("first",)]


@pytest.mark.parametrize("end_statements", [["ROLLBACK"], ["COMMIT"], ["BEGIN", "COMMIT"]])
def test_hrana_2_refuses_writes_after_automatic_rollback(node: Node, client: HranaClient,
                                                         end_statements: list[str]) -> None:
    client.protocol_version = 2
    assert get_result_codes(client, "BEGIN", ROLLBACK_CONFLICT_SQL, "DELETE FROM items") == [
        "OK", "SQLITE_CONSTRAINT", "TRANSACTION_CLOSED"]
    node.connect(client.database_name).execute("INSERT INTO items VALUES (2, 'other')")
    assert get_result_codes(client, "SELECT 1", "DELETE FROM items") == ["OK", "TRANSACTION_CLOSED"]
    get_result_codes(client, *end_statements)
    client.execute("INSERT INTO items VALUES (3, 'later')")
    assert client.execute("SELECT id FROM items") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("protocol_version, first_sql", [(2, "SELECT 1"), (3, "BEGIN")])
def test_write_is_saved_if_client_knows_autocommit_state(client: HranaClient,
                                                         protocol_version: int,
                                                         first_sql: str) -> None:
    client.protocol_version = protocol_version
    assert get_result_codes(client, first_sql, ROLLBACK_CONFLICT_SQL) == ["OK", "SQLITE_CONSTRAINT"]
    client.execute("DELETE FROM items")
    assert client.execute("SELECT id FROM items") == []


def test_write_that_returns_invalid_utf8_is_rolled_back(client: HranaClient) -> None:
    with expect_error("UNSUPPORTED"):
        client.execute("UPDATE items SET name = CAST(x'e9' AS TEXT) RETURNING name")
    assert client.execute("SELECT name FROM items") == [("first",)]


@pytest.mark.parametrize("analyze_sql", ["ANALYZE", "PRAGMA optimize = 0x10002"])
def test_new_stream_uses_current_statistics(client: HranaClient, analyze_sql: str) -> None:
    insert_sql = ("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
                  "INSERT INTO pairs SELECT {} FROM n")
    plan_sql = "EXPLAIN QUERY PLAN SELECT * FROM pairs WHERE a = 1 AND b = 1"
    client.execute_script(f"""
        CREATE TABLE pairs(a, b); CREATE INDEX by_a ON pairs(a); CREATE INDEX by_b ON pairs(b);
        {insert_sql.format(100, "i, 1")}; ANALYZE""")
    writer = HranaClient(client.node_url, client.database_name, client.token)
    execute_each(writer, "BEGIN", insert_sql.format(5000, "1, i"))
    assert "by_a" in str(client.execute(plan_sql))
    execute_each(writer, analyze_sql, "COMMIT")
    assert "by_b" in str(client.execute(plan_sql))


@pytest.mark.parametrize("sql", ["PRAGMA integrity_check", "SELECT * FROM PRAGMA_QUICK_CHECK"])
def test_integrity_check_sees_fts5_writes_of_other_streams(node: Node, client: HranaClient,
                                                           sql: str) -> None:
    client.execute_script("CREATE VIRTUAL TABLE t USING fts5(body); INSERT INTO t VALUES ('a')")
    writer = node.connect(client.database_name)
    writer.execute("CREATE TEMP TABLE state(x)", keeps_open=True)  # It keeps its own connection.
    assert client.execute("SELECT count(*) FROM t('a')") == [(1,)]
    writer.execute_script("INSERT INTO t VALUES ('b'); INSERT INTO t(t) VALUES ('optimize')")
    assert client.execute(sql) == [("ok",)]
