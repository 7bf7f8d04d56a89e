"""The extension refuses a write whose commit could fail without an error, or after a local one."""

import sqlite3

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.javascript import BETTER_SQLITE3_DIRECTORY, needs_better_sqlite3

SCHEMA = "CREATE TABLE notes AS SELECT 'old' AS body"
COUNT_SQL = "SELECT count(*) FROM notes"
INSERT_SQL = "INSERT INTO notes VALUES (1), (2) RETURNING body"
LOCAL_SCHEMA = "PRAGMA journal_mode=WAL; CREATE TABLE sent(id)"
LOCAL_INSERT_SQL = "INSERT INTO sent VALUES (1)"
ATTACH_SQL = "ATTACH 'file:acme?vfs=coldpage' AS tenant"
REFUSAL = "SQLITE_IOERR_WRITE"


def get_last_error(connection: sqlite3.Connection) -> str:
    return str(connection.execute("SELECT coldpage_last_error()").fetchone()[0])


def open_local_file(deployment: Deployment) -> sqlite3.Connection:
    deployment.create_database("acme", SCHEMA)
    path = deployment.create_file("local.db", LOCAL_SCHEMA)
    connection = sqlite3.connect(f"file:{path}", uri=True, isolation_level=None)
    connection.execute(ATTACH_SQL)
    return connection


def count_rows(connection: sqlite3.Connection) -> tuple[int, int]:
    """Returns the rows that the local file and the Coldpage database have gained."""
    [counts] = connection.execute("SELECT (SELECT count(*) FROM sent), count(*) - 1 FROM notes")
    return counts[0], counts[1]


@needs_better_sqlite3
def test_better_sqlite3_refuses_only_get_outside_transaction(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.environment["SQLITE_USE_URI"] = "1"
    result = deployment.run_process(["node", "-e", f"""
        const Database = require("{BETTER_SQLITE3_DIRECTORY}");
        new Database(":memory:").loadExtension("{deployment.extension}");
        const database = new Database("file:acme?vfs=coldpage");
        const insert = database.prepare("{INSERT_SQL}").pluck();
        for (let index = 0; index < 2; ++index) {{
          assert.throws(() => insert.get(), {{code: "{REFUSAL}"}});
          assert.equal(insert.run().changes, 2);
          assert.deepEqual(insert.all(), [1, 2]);
          assert.deepEqual([...insert.iterate()], [1, 2]);
          assert.equal(database.transaction(() => insert.get())(), 1);
          assert.equal(database.prepare("PRAGMA journal_mode=WAL").pluck().get(), "wal");
        }}"""])
    assert "call all()" in result.stderr
    assert deployment.run_sql("acme", COUNT_SQL) == "17"


@run_in_host_process
def test_blob_write_needs_transaction(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    connection = open_database("acme")
    with pytest.raises(sqlite3.OperationalError):
        connection.blobopen("notes", "body", 1)
    assert all(text in get_last_error(connection) for text in ("readonly=True", "execute BEGIN"))
    connection.execute("BEGIN")
    with connection.blobopen("notes", "body", 1) as blob:
        blob.write(b"new")
    connection.execute("COMMIT")
    with connection.blobopen("notes", "body", 1, readonly=True) as blob:
        assert blob.read() == b"new"


@run_in_host_process
def test_unread_rows_refuse_later_returning(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    connection = open_database("acme")
    for _ in range(2):  # Django's sequence. Python's fetchone() also steps past a single row.
        cursor = connection.execute("INSERT INTO notes VALUES (1) RETURNING body")
        assert cursor.fetchone() == (1,)
        cursor.close()
        assert try_statements(connection, INSERT_SQL) == [(1,), (2,)]
    connection.execute(INSERT_SQL).close()
    assert try_statements(connection, INSERT_SQL) == REFUSAL
    assert "only a new connection" in get_last_error(connection)
    assert try_statements(open_database("acme"), "DELETE FROM notes WHERE 0 RETURNING body") == []
    assert try_statements(connection, "BEGIN", INSERT_SQL, "COMMIT") == []
    assert try_statements(connection, "INSERT INTO notes VALUES (3)") == []
    assert deployment.run_sql("acme", COUNT_SQL) == "12"


@run_in_host_process
def test_first_unread_returning_hides_failed_commit(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    connection = open_database("acme")
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*/manifest"):
        try:
            connection.execute(INSERT_SQL).close()
        except sqlite3.OperationalError:
            return
    assert deployment.run_sql("acme", COUNT_SQL) == "3"


@pytest.mark.parametrize("is_local_first", [True, False], ids=["local_first", "local_last"])
@pytest.mark.parametrize("begin_sql, end_sql", [
    ("BEGIN", "COMMIT"), ("BEGIN IMMEDIATE", "COMMIT"), ("BEGIN EXCLUSIVE", "COMMIT"),
    ("SAVEPOINT move", "RELEASE move")], ids=["deferred", "immediate", "exclusive", "savepoint"])
@run_in_host_process
def test_store_error_saves_no_earlier_wal_file(deployment: Deployment, begin_sql: str, end_sql: str,
                                               is_local_first: bool) -> None:
    connection = open_local_file(deployment)
    writes = [LOCAL_INSERT_SQL, INSERT_SQL][::1 if is_local_first else -1]
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*/manifest"):
        assert try_statements(connection, begin_sql, *writes, end_sql) == REFUSAL
    connection.rollback()
    assert count_rows(connection) == (0, 0)
    assert "open the Coldpage database as main" in get_last_error(connection)


@run_in_host_process
def test_earlier_wal_file_allows_separate_writes(deployment: Deployment) -> None:
    connection = open_local_file(deployment)
    for begin_sql in ("BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"):
        assert try_statements(connection, begin_sql, LOCAL_INSERT_SQL, COUNT_SQL, "COMMIT") == []
    assert try_statements(connection, "BEGIN", "INSERT INTO notes SELECT id FROM sent",
                          "COMMIT") == []
    assert count_rows(connection) == (3, 3)


@pytest.mark.parametrize("is_main", [True, False], ids=["main", "attached_first"])
@run_in_host_process
def test_later_wal_file_follows_commit(deployment: Deployment, is_main: bool) -> None:
    deployment.create_database("acme", SCHEMA)
    connection = open_database("acme") if is_main else sqlite3.connect(
        "file::memory:", uri=True, isolation_level=None)
    if not is_main:
        connection.execute(ATTACH_SQL)
    connection.execute("ATTACH ? AS local", [str(deployment.create_file("local.db", LOCAL_SCHEMA))])
    statements = ["BEGIN IMMEDIATE", LOCAL_INSERT_SQL, INSERT_SQL, "COMMIT"]
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*/manifest"):
        assert try_statements(connection, *statements) != []
    assert count_rows(connection) == (0, 0)
    assert try_statements(connection, *statements) == []
    assert count_rows(connection) == (1, 2)


@run_in_host_process
def test_local_write_after_spill_saves_earlier_wal_file(deployment: Deployment) -> None:
    connection = open_local_file(deployment)
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*/manifest"):
        assert try_statements(connection, "PRAGMA tenant.cache_spill=10", "BEGIN",
                              "INSERT INTO notes VALUES (zeroblob(200000))", LOCAL_INSERT_SQL,
                              "COMMIT") != []
    assert count_rows(connection) == (0, 0)


@pytest.mark.parametrize("refused_sql, advice, advised_statements", [
    ("ANALYZE", "ANALYZE SCHEMA_NAME", ["ANALYZE main", "ANALYZE tenant"]),
    ("REINDEX", "REINDEX SCHEMA_NAME.TABLE_NAME", ["REINDEX main.sent", "REINDEX tenant.notes"])])
@run_in_host_process
def test_maintenance_beside_local_main_needs_schema_name(
        deployment: Deployment, refused_sql: str, advice: str,
        advised_statements: list[str]) -> None:
    connection = open_local_file(deployment)
    connection.execute("CREATE INDEX main.sent_id ON sent(id)")
    connection.execute("CREATE INDEX tenant.notes_body ON notes(body)")
    assert try_statements(connection, refused_sql) == REFUSAL
    assert advice in get_last_error(connection)
    assert try_statements(connection, *advised_statements) == []


@run_in_host_process
def test_write_with_count_changes_needs_transaction(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    connection = sqlite3.connect("file:acme?vfs=coldpage", uri=True, isolation_level=None)
    connection.execute("PRAGMA count_changes = ON")
    for sql in ("DELETE FROM notes", "INSERT INTO notes VALUES (1)", "UPDATE notes SET body = 2"):
        assert try_statements(connection, sql) == REFUSAL
        assert "count_changes" in get_last_error(connection)
        assert not try_statements(connection, "BEGIN", sql, "COMMIT")
    assert not try_statements(connection, "PRAGMA count_changes = OFF",
                              "INSERT INTO notes VALUES (3)")
    assert connection.execute("SELECT * FROM notes").fetchall() == [(2,), (3,)]
