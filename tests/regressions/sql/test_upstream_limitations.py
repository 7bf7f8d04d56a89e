"""Limitations of SQLite, its shell and sqlite-vec that users of a node see."""

import subprocess

import pytest

from support.deployment import Deployment
from support.javascript import find_vector_extension, needs_npm_packages


def test_new_stream_uses_statistics_of_other_process(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE t(a, b); CREATE INDEX by_a ON t(a); CREATE INDEX by_b ON t(b); ANALYZE;
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 500)
        INSERT INTO t SELECT n, 1 FROM s""")
    plan_sql = "EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 1 AND b = 1"
    node = deployment.start_node()
    node.run_sql("acme", plan_sql)
    deployment.run_sql("acme", "ANALYZE")
    assert "by_a" in str(node.run_sql("acme", plan_sql))


@pytest.mark.parametrize("schema", [
    'CREATE TABLE "a\r\nb"(x)',
    "CREATE TABLE t(x); CREATE TRIGGER r DELETE ON t BEGIN SELECT RAISE(FAIL, 'a\r\nb'); END"],
    ids=["name", "raise_message"])
def test_shell_drops_carriage_return_as_for_local_dump(deployment: Deployment, schema: str) -> None:
    path = deployment.import_database("acme", schema)
    node_dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    local_dump = subprocess.check_output(["sqlite3", path, ".dump"]).decode()
    assert "a\r\nb" in node_dump and "a\r\nb" in local_dump
    query = "SELECT hex(sql) FROM sqlite_schema;"
    node_output, local_output = (deployment.run_process(["sqlite3"], dump + query).stdout
                                 for dump in (node_dump, local_dump))
    assert node_output == local_output
    assert b"a\nb".hex().upper() in node_output


@needs_npm_packages
def test_renamed_vector_table_stays_usable(deployment: Deployment) -> None:
    node = deployment.start_node("--load-extension", find_vector_extension())
    node.create_database("acme", "CREATE VIRTUAL TABLE drafts USING vec0(embedding float[2]);"
                                 "INSERT INTO drafts(rowid, embedding) VALUES (1, '[3, 4]')")
    error = node.send_sql("acme", "ALTER TABLE drafts RENAME TO vectors").error
    sql = f"SELECT rowid FROM {'drafts' if error else 'vectors'}"
    assert not node.send_sql("acme", sql).error


@needs_npm_packages
def test_command_renames_only_tables_that_stay_usable(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_SQLITE_EXTENSIONS"] = str(find_vector_extension())
    deployment.create_database("acme", """
        CREATE VIRTUAL TABLE "It's" USING vec0(embedding float[2]);
        CREATE VIRTUAL TABLE notes USING fts5(body); ALTER TABLE notes RENAME TO terms_source;
        CREATE VIRTUAL TABLE terms USING fts5vocab(terms_source, row);
        ALTER TABLE terms RENAME TO words""")
    completed = deployment.run_command("sql", "acme", "ALTER TABLE [it's] RENAME TO v", exit_code=1)
    assert "copy the rows" in completed.stderr


def test_new_stream_uses_statistics_of_active_host(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE t(a, b); CREATE INDEX by_a ON t(a); CREATE INDEX by_b ON t(b); ANALYZE""")
    host = deployment.start_python("""
        connection = connect("acme")
        connection.execute("WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 500) "
                           "INSERT INTO t SELECT n, 1 FROM s")
        print("ready", flush=True)
        input()
        connection.execute("ANALYZE")""")
    plan_sql = "EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 1 AND b = 1"
    node = deployment.start_node()
    assert "by_b" in str(node.run_sql("acme", plan_sql))
    host.communicate("\n")
    assert "by_a" in str(node.run_sql("acme", plan_sql))
