"""A connection must not act on the page count, schema or virtual table state of another version."""

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.hrana import Row
from support.streams import Reply, Stream

FIRST_MIGRATION = ["CREATE TABLE notes(body)", "INSERT INTO notes VALUES (1), (2)"]
FAILED_MIGRATION = ["SAVEPOINT m", FIRST_MIGRATION[0], "ROLLBACK TO m", "RELEASE m"]


def send_during_transaction(lock_holder: Stream, stream: Stream, *statements: str) -> Reply:
    """Commits `lock_holder` while `statements` wait for its writer lock."""
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(stream.send_sql, *statements)
        time.sleep(0.5)
        lock_holder.run_sql("COMMIT")
    return reply.result()


def test_savepoint_rollback_erases_database(deployment: Deployment) -> None:
    deployment.create_database("acme", ";".join(FIRST_MIGRATION))
    deployment.start_node().run_sql("acme", "SAVEPOINT m", "PRAGMA user_version = 2",
                                    "ROLLBACK TO m", "RELEASE m")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "2"


def test_savepoint_rollback_after_empty_read(deployment: Deployment) -> None:
    node = deployment.start_node()
    deployment.create_database("acme")
    lock_holder = node.open_stream("acme")
    lock_holder.run_sql("BEGIN IMMEDIATE", *FIRST_MIGRATION)
    send_during_transaction(lock_holder, node.open_stream("acme"),
                            "SELECT count(*) FROM sqlite_schema", *FAILED_MIGRATION)
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "2"


@run_in_host_process
def test_savepoint_rollback_after_empty_read_in_extension(deployment: Deployment) -> None:
    deployment.create_database("acme")
    connection = open_database("acme")
    connection.execute("SELECT count(*) FROM sqlite_schema").fetchall()
    deployment.run_sql("acme", ";".join(FIRST_MIGRATION))
    for sql in FAILED_MIGRATION:
        try_statements(connection, sql)
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "2"


def test_node_keeps_schema_after_reset(deployment: Deployment) -> None:
    """After the reset, two new tables bring the schema cookie back to its earlier value."""
    deployment.create_database("acme")
    node = deployment.start_node()
    for sql in ("CREATE TABLE notes(body)", "CREATE TABLE contacts(name)",
                "CREATE TABLE events(id)", "SELECT count(*) FROM notes"):
        node.run_sql("acme", sql)
    deployment.run_shell("\n".join([
        ".open file:acme?vfs=coldpage", ".timeout 10000", ".dbconfig reset_database on", "VACUUM;",
        ".dbconfig reset_database off", "CREATE TABLE contacts(name); CREATE TABLE notes(body);",
        "INSERT INTO contacts VALUES ('a contact'); INSERT INTO notes VALUES ('a note');"]))
    assert node.run_sql("acme", "SELECT body FROM notes") == [("a note",)]
    node.run_sql("acme", "DELETE FROM notes")
    assert deployment.run_sql("acme", "SELECT name FROM contacts") == "a contact"


def test_command_lowers_schema_cookie(deployment: Deployment) -> None:
    node = deployment.start_node()
    deployment.create_database("acme", """
        CREATE TABLE notes(body); CREATE TABLE drafts(body);
        INSERT INTO notes VALUES ('a'); INSERT INTO drafts VALUES ('b')""")
    node.run_sql("acme", "SELECT * FROM notes")
    deployment.run_sql("acme", """
        ALTER TABLE notes RENAME TO swapped; ALTER TABLE drafts RENAME TO notes;
        ALTER TABLE swapped RENAME TO drafts""")
    deployment.try_command("sql", "acme", "PRAGMA schema_version = 2")
    node.run_sql("acme", "DELETE FROM drafts")
    assert deployment.run_sql("acme", "SELECT * FROM notes") == "b"


@pytest.mark.parametrize("old_table", ["notes", "archive"])
@run_in_host_process
def test_stale_schema_after_recreation(deployment: Deployment, old_table: str) -> None:
    """Python caches the statement, which was prepared on the empty database."""
    create_sql = "CREATE TABLE IF NOT EXISTS notes(body)"
    connection = open_database("acme")
    connection.execute(create_sql)
    connection.executescript("INSERT INTO notes VALUES (1)" if old_table == "notes"
                             else "DROP TABLE notes; CREATE TABLE archive(body)")
    deployment.run_command("delete", "acme")
    deployment.run_command("create", "acme")
    if old_table == "notes":
        assert try_statements(connection, create_sql) == []
    else:
        assert try_statements(connection, "BEGIN", create_sql, "INSERT INTO archive VALUES (1)",
                              "COMMIT") != []


@pytest.mark.parametrize("statements", [
    pytest.param(["ATTACH 'file:missing?vfs=coldpage&mode=rw' AS missing",
                  "PRAGMA tenant.user_version"], id="failed_attach"),
    pytest.param(["BEGIN", "CREATE TABLE main.scratch(x)", "ROLLBACK", "BEGIN IMMEDIATE", "COMMIT"],
                 id="rollback")])
@run_in_host_process
def test_attached_stale_forever(deployment: Deployment, statements: list[str]) -> None:
    """`statements` discard the connection's schemas, and then use the attached database."""
    deployment.create_database("acme", "CREATE TABLE notes(id); INSERT INTO notes VALUES (1)")
    connection = sqlite3.connect(":memory:", uri=True, isolation_level=None)
    connection.executescript("CREATE TABLE jobs AS VALUES (1), (2), (3);"
                             "ATTACH 'file:acme?vfs=coldpage' AS tenant")
    cursor = connection.execute("SELECT * FROM jobs")
    for sql in statements:
        try_statements(connection, sql)
    cursor.close()
    for row_count in (2, 3, 4):
        deployment.run_sql("acme", "INSERT INTO notes VALUES (1)")
        assert try_statements(connection, "SELECT count(*) FROM tenant.notes") == [(row_count,)]


@pytest.mark.parametrize("migration_sql, later_sql, expected_rows", [
    pytest.param("ALTER TABLE tags ADD COLUMN color", "INSERT INTO tags VALUES (1, 'work', 'red')",
                 [], id="add_column"),
    pytest.param("ALTER TABLE tags DROP COLUMN name", "INSERT INTO tags VALUES (1)", [],
                 id="drop_column"),
    pytest.param("CREATE UNIQUE INDEX tags_name ON tags(name)",
                 "INSERT INTO tags(name) VALUES ('work') ON CONFLICT (name) DO NOTHING", [],
                 id="upsert"),
    pytest.param("CREATE UNIQUE INDEX tags_name ON tags(name)", "PRAGMA index_info(tags_name)",
                 [(0, 1, "name")], id="pragma")])
def test_stale_schema_after_lock_wait(deployment: Deployment, migration_sql: str, later_sql: str,
                                      expected_rows: list[Row]) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE tags(id INTEGER PRIMARY KEY, name)")
    migration, stream = node.open_stream("acme"), node.open_stream("acme")
    migration.run_sql("BEGIN IMMEDIATE", migration_sql)
    node.run_sql("acme", "SELECT * FROM tags")  # Leaves a pooled connection with the old schema.
    send_during_transaction(migration, stream, "BEGIN IMMEDIATE").get_rows()
    reply = stream.send_sql(later_sql)
    assert (reply.error or reply.get_rows()) == expected_rows


@pytest.mark.parametrize("state", ["rank", "structure"])
def test_pooled_fts5_state(deployment: Deployment, state: str) -> None:
    search_sql = "SELECT rowid FROM search('tea') ORDER BY rank"
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE VIRTUAL TABLE search USING fts5(title, body);
        INSERT INTO search
        VALUES ('tea', 'a b c'), ('x', 'tea tea tea'), ('y', 'z'), ('y', 'z'), ('y', 'z')""")
    if state == "rank":
        expected_rows = node.run_sql("acme", search_sql)
        node.connect("acme").execute_script(f"""
            BEGIN; INSERT INTO search(search, rank) VALUES ('rank', 'bm25(100.0, 0.1)');
            {search_sql}; ROLLBACK""")
        assert node.run_sql("acme", search_sql) == expected_rows
    else:
        # The streams overlap, so that they use two connections. The reader's is pooled last.
        reader = node.open_stream("acme")
        reader.run_sql("BEGIN TRANSACTION READONLY", search_sql)
        node.run_sql("acme", "INSERT INTO search VALUES ('new', 'row')")
        reader.run_sql("COMMIT")
        stream = node.open_stream("acme")
        stream.run_sql("BEGIN IMMEDIATE")
        assert stream.run_sql("PRAGMA integrity_check") == [("ok",)]


@pytest.mark.parametrize("sqlite_library", ["system", "bundled"])
def test_stale_read_after_rtree_error(deployment: Deployment, sqlite_library: str) -> None:
    if sqlite_library == "bundled":
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    assert deployment.run_python(f"""
        import contextlib, subprocess
        connection = connect("acme")
        connection.executescript('''
            PRAGMA journal_mode=WAL; CREATE TABLE notes(body);
            CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x);
            INSERT INTO boxes VALUES (1, 0, 1)''')
        with contextlib.suppress(sqlite3.IntegrityError):
            connection.execute("INSERT INTO boxes VALUES (2, 0, 1), (1, 0, 1)")
        subprocess.check_call(
            ["{deployment.executable}", "sql", "acme", "INSERT INTO notes VALUES (1)"])
        for _ in range(2):
            print(connection.execute("SELECT count(*) FROM notes").fetchall()[0][0])
        """).stdout.split() == ["1", "1"]
