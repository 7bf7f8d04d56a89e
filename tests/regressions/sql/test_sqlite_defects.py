"""Known defects of SQLite must not reach the store."""

import json
import sys
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import HranaError, make_execute_request
from support.programs import Programs

UPSERT_SQL = """INSERT INTO t VALUES (2, zeroblob({0})), (4, zeroblob({0}))
    ON CONFLICT(code) DO UPDATE SET body = NULL"""
# Prints SQLite's version, and the rows of the last argument.
LOCAL_FILE_PROGRAM = """
import json, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
rows = [connection.execute(sql).fetchall() for sql in sys.argv[2:]][-1]
print(json.dumps([sqlite3.sqlite_version, rows]))"""


@pytest.mark.parametrize("row_bytes", [1, 3000])  # The rows share a leaf, or have one each.
def test_upsert_with_deleting_trigger_is_refused(build_directory: Path, cluster: Cluster,
                                                 row_bytes: int) -> None:
    programs = Programs(build_directory, cluster.environment)
    programs.create_database("tenant", f"""CREATE TABLE t(code UNIQUE, body);
        CREATE TRIGGER delete_row BEFORE UPDATE ON t BEGIN DELETE FROM t WHERE code = old.code; END;
        INSERT INTO t SELECT value, zeroblob({row_bytes}) FROM json_each('[1, 2, 3]')""")
    sql = UPSERT_SQL.format(row_bytes)
    assert "out of order" in programs.run_command("sql", "tenant", sql, exit_code=1).stderr
    client = cluster.start_node().connect("tenant")
    with pytest.raises(HranaError, match='table "t" would have rowids out of order'):
        client.execute(sql)
    assert client.execute("SELECT code FROM t") == [(1,), (2,), (3,)]
    programs.run_python(f"""
        import contextlib
        with contextlib.suppress(sqlite3.OperationalError):
            connect("tenant").execute({sql!r})""")
    assert client.execute("PRAGMA integrity_check") == [("ok",)]


@pytest.mark.parametrize("statements, query, expected_rows", [
    (["CREATE TABLE t(code UNIQUE, body)", "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)",
      "CREATE TRIGGER delete_row BEFORE UPDATE ON t BEGIN DELETE FROM t WHERE code = old.code; END",
      "BEGIN", UPSERT_SQL.format(1)], "SELECT rowid FROM t NOT INDEXED", [(1,), (4,), (3,)]),
    (["CREATE TABLE tags(name)", "INSERT INTO tags VALUES ('urgent')",
      "CREATE VIEW lists AS SELECT json_group_array(name) AS list FROM tags"],
     """SELECT json_type(json_array((SELECT json_group_array(name) FROM tags)), '$[0]'),
          json_type(json_array(json((SELECT json_group_array(name) FROM tags))), '$[0]'),
          json_type(json_array(list), '$[0]') FROM lists""", [("text", "array", "text")]),
], ids=["table_after_upsert", "json_of_subquery"])
def test_result_equals_that_of_local_file(
        build_directory: Path, cluster: Cluster, tmp_path: Path, statements: list[str], query: str,
        expected_rows: list[tuple[object, ...]]) -> None:
    node = cluster.start_node()
    node.create_database("tenant")
    assert node.run_sql("tenant", *statements, query) == expected_rows
    programs = Programs(build_directory,
                        {"LD_LIBRARY_PATH": str(build_directory / "lib" / "coldpage")})
    version, rows = json.loads(programs.run_process(
        [sys.executable, "-c", LOCAL_FILE_PROGRAM, tmp_path / "local.db", *statements,
         query]).stdout)
    assert node.run_sql("tenant", "SELECT sqlite_version()") == [(version,)]
    assert list(map(tuple, rows)) == expected_rows


def test_stale_statement_undoes_no_write(cluster: Cluster) -> None:
    """Beside an open cursor, an outdated statement leaves its savepoint to the next failure."""
    client = cluster.start_node().create_items_database("tenant")
    client.execute_script("""CREATE TABLE t(a UNIQUE); INSERT INTO t VALUES (1);
        CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
        INSERT INTO boxes VALUES (1, 1, 2)""")
    # A failed write to an R-tree can leave a blob open, which is the only cursor on a node.
    client.send_pipeline([make_execute_request(sql) for sql in (
        "CREATE TABLE x(a)", "INSERT INTO boxes VALUES (1, 1, 2)", "CREATE TABLE x(a)", "BEGIN",
        "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3), (1)", "COMMIT")])
    assert client.execute("SELECT a FROM t") == [(1,), (2,)]
