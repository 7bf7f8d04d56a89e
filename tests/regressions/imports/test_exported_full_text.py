"""An export optimizes the FTS5 indexes that SQLite before 3.44 would corrupt."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment

# A repeated rowid gives the entries of a merge by SQLite 3.44 or later.
TABLE_SQL = """CREATE VIRTUAL TABLE {0} USING fts5(body, content = '');
    INSERT INTO {0}(rowid, body) VALUES (1, replace(hex(zeroblob(20000)), '0', 'red '));
    INSERT INTO {0}(rowid, body) VALUES (1, 'red');"""


@pytest.mark.parametrize("auto_vacuum", ["NONE", "FULL"])
@pytest.mark.parametrize("method", ["command", "node", "library"])
def test_export_optimizes_fts5(deployment: Deployment, method: str, auto_vacuum: str) -> None:
    deployment.import_database("acme", f"PRAGMA auto_vacuum = {auto_vacuum}; CREATE TABLE t(a)")
    deployment.run_sql("acme", TABLE_SQL.format("f") + TABLE_SQL.format("g"))
    path = deployment.work_directory / "exported.db"
    if method == "command":
        assert deployment.run_command("export", "acme", path).stderr == ""
    elif method == "node":
        node = deployment.start_node()
        path.write_bytes(node.send_request("GET", "/admin/databases/acme/file").body)
    else:
        deployment.run_python(f"""
            import ctypes
            library = ctypes.CDLL("{deployment.extension}.so")
            assert library.coldpage_export(None, b"acme", b"{path}", 0) == 0""")
    with closing(sqlite3.connect(path)) as exported:
        for table in "fg":
            assert exported.execute(f"""SELECT rowid, (SELECT count(DISTINCT segid)
                FROM {table}_idx) FROM {table}('red')""").fetchall() == [(1, 1)]
        assert exported.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_repeated_export_recognizes_optimized_file(deployment: Deployment) -> None:
    deployment.create_database("acme", TABLE_SQL.format("f"))
    arguments = ("export", "--all", deployment.work_directory / "exported")
    for _ in range(2):
        assert "FTS5" not in deployment.run_command(*arguments).stderr
    deployment.run_sql("acme", "INSERT INTO f(rowid, body) VALUES (2, 'blue')")
    assert "differs from the database" in deployment.run_command(*arguments, exit_code=1).stderr


@pytest.mark.parametrize("sql", [
    "UPDATE f_config SET v = 99 WHERE k = 'version'", "DELETE FROM f_data WHERE id > 10",
    "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE x' WHERE name = 'f_idx'"])
def test_export_keeps_unreadable_fts5(deployment: Deployment, sql: str) -> None:
    source_path = deployment.import_database("acme", TABLE_SQL.format("f") + sql)
    deployment.run_command("fork", "acme", "copy")
    path = deployment.work_directory / "exported.db"
    assert "warning" in deployment.run_command("export", "copy", path).stderr
    assert path.read_bytes() == source_path.read_bytes()


def test_export_keeps_fts5_of_unchanged_import(deployment: Deployment) -> None:
    source_path = deployment.import_database("acme", TABLE_SQL.format("f"))
    path = deployment.work_directory / "exported.db"
    assert 'FTS5 table "f"' in deployment.run_command("export", "acme", path).stderr
    assert path.read_bytes() == source_path.read_bytes()
