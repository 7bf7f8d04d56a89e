"""The checks of a connection's cached state cover backups and repairs, and refuse no valid one."""

import ctypes
import json
import sqlite3

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements


def test_malformed_schema_blocks_repair(deployment: Deployment) -> None:
    deployment.create_database("tenant", """
        PRAGMA page_size=8192; CREATE TABLE notes AS SELECT 1; CREATE VIEW v AS SELECT 1;
        PRAGMA writable_schema=ON;
        UPDATE sqlite_schema SET sql = 'CREATE VIEW v AS SELEC' WHERE name = 'v'""")
    deployment.run_sql(
        "tenant", "PRAGMA writable_schema=ON; DELETE FROM sqlite_schema WHERE name = 'v'")
    assert deployment.run_sql("tenant", "SELECT * FROM notes") == "1"


@run_in_host_process
def test_moved_schema_page_keeps_cookie(deployment: Deployment) -> None:
    tables = "".join(f"CREATE TABLE t{index}(value DEFAULT 1);" for index in range(200))
    deployment.import_database(
        "tenant", f"PRAGMA auto_vacuum=FULL; CREATE TABLE files AS SELECT zeroblob(2e6); {tables}")
    editor, writer = open_database("tenant"), open_database("tenant")
    editor.execute("INSERT INTO t0 DEFAULT VALUES")
    writer.execute("DELETE FROM files")  # Auto-vacuum moves pages of sqlite_schema.
    editor.executescript("""PRAGMA writable_schema=ON;
        UPDATE sqlite_schema SET sql = 'CREATE TABLE t5(value DEFAULT 2)' WHERE name = 't5'""")
    assert writer.execute("INSERT INTO t5 DEFAULT VALUES RETURNING value").fetchall() == [(2,)]


@pytest.mark.parametrize("earlier_backup_count", [0, 1])
@run_in_host_process
def test_stale_backup_after_rtree_error(deployment: Deployment, earlier_backup_count: int) -> None:
    deployment.create_database("tenant", """
        CREATE TABLE notes(body); CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x)""")
    connection, copy = open_database("tenant"), sqlite3.connect(":memory:")
    try_statements(connection, "INSERT INTO boxes VALUES (1, 0, 1), (1, 0, 1)")
    for _ in range(earlier_backup_count):
        connection.backup(copy)
    deployment.run_sql("tenant", "INSERT INTO notes VALUES (1)")
    try:
        connection.backup(copy)
    except sqlite3.OperationalError:
        connection.executescript("BEGIN; ROLLBACK")
        connection.backup(copy)
    assert copy.execute("SELECT * FROM notes").fetchall() == [(1,)]


@run_in_host_process
def test_backup_into_connection_after_begin(deployment: Deployment) -> None:
    destination = open_database("tenant")  # Its last page count is zero.
    deployment.create_database("tenant", "CREATE TABLE notes AS SELECT 1")
    source = sqlite3.connect(deployment.create_file("source.db", "CREATE TABLE notes AS SELECT 2"))
    destination.execute("BEGIN")
    source.backup(destination)
    destination.execute("COMMIT")
    assert deployment.run_sql("tenant", "SELECT * FROM notes") == "2"


@pytest.mark.parametrize("journal_mode, is_unlinked", [
    ("DELETE", False), ("WAL", False), ("DELETE", True)])
@run_in_host_process
def test_import_of_open_file_differs(deployment: Deployment, journal_mode: str,
                                     is_unlinked: bool) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE notes(body); CREATE TABLE tags(name); PRAGMA journal_mode={journal_mode}""")
    expected_bytes = bytearray(path.read_bytes())
    expected_bytes[18:20] = b"\1\1"
    library = ctypes.CDLL(f"{deployment.extension}.so")
    with path.open("rb") as source:
        if is_unlinked:
            path.unlink()
        source_path = f"/dev/fd/{source.fileno()}" if is_unlinked else str(path)
        assert library.coldpage_import(None, source_path.encode(), b"tenant", 0) == 0
    export_path = deployment.work_directory / "export.db"
    deployment.run_command("export", "tenant", export_path)
    assert export_path.read_bytes() == expected_bytes


@run_in_host_process
def test_page_count_reads_whole_database(deployment: Deployment) -> None:
    deployment.import_database("tenant", "CREATE TABLE files AS SELECT randomblob(20000000)")
    connection = open_database("tenant", "&hydration=off")
    connection.execute('PRAGMA "main".page_count').fetchall()
    statistics = json.loads(connection.execute("SELECT coldpage_stats()").fetchone()[0])
    assert statistics["received_bytes"] < 5_000_000
