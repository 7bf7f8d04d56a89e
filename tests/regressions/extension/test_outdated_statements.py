"""In the extension, SQLite's cached state must cause no outdated answer and no lost write."""

import textwrap
from typing import Callable

import pytest

from support.deployment import Deployment

HostRunner = Callable[[str], None]
ATTACH_SQL = "ATTACH 'file:acme?vfs=coldpage' AS tenant"


@pytest.fixture(params=["system", "bundled"])
def run_host(deployment: Deployment, request: pytest.FixtureRequest) -> HostRunner:
    """Returns a function that runs a program with that SQLite. The program sets `connection`."""
    deployment.create_database("acme", """
        CREATE TABLE notes(id UNIQUE); INSERT INTO notes VALUES (1), (2); CREATE TABLE old(id);
        CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x)""")
    if request.param == "bundled":
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    prologue = textwrap.dedent(f"""
        import subprocess
        def run_command(*arguments):
            subprocess.check_call(["{deployment.executable}", *arguments])
        def try_sql(sql):
            try:
                return connection.execute(sql).fetchall()
            except sqlite3.Error as error:
                return error.sqlite_errorname
        """)

    def run_program(program: str) -> None:
        deployment.run_python(prologue + textwrap.dedent(program))

    return run_program


@pytest.mark.parametrize("first_sql", ["", "PRAGMA synchronous=OFF"])
def test_schema_pragma_reads_version_of_open(run_host: HostRunner, first_sql: str) -> None:
    run_host(f"""
        connection = connect("acme")
        run_command("sql", "acme", "CREATE TABLE added(id UNIQUE)")
        try_sql("{first_sql}")
        assert len(try_sql("PRAGMA index_list(added)")) == 1""")


def test_first_statement_is_rejected_by_schema_of_open(run_host: HostRunner) -> None:
    run_host("""
        connection = connect("acme")
        run_command("sql", "acme", "ALTER TABLE notes ADD author")
        assert try_sql("INSERT INTO notes VALUES (3, 'ann')") == []""")


@pytest.mark.parametrize("pragma", ["user_version", "index_list(added)"])
@pytest.mark.parametrize("first_sql", ["", "BEGIN"])
def test_stale_pragma_after_rtree_error(run_host: HostRunner, pragma: str, first_sql: str) -> None:
    run_host(f"""
        connection = connect("acme")
        try_sql("PRAGMA {pragma}")  # Python caches the statement.
        assert try_sql("INSERT INTO boxes VALUES (1, 0, 1), (1, 0, 1)") == "SQLITE_CONSTRAINT"
        run_command("sql", "acme", "PRAGMA user_version=5; CREATE TABLE added(id UNIQUE)")
        try_sql("{first_sql}")
        rows = try_sql("PRAGMA {pragma}")
        if "{first_sql}" and rows == "SQLITE_IOERR_READ":
            connection.rollback()
            rows = try_sql("PRAGMA {pragma}")
        assert rows == connect("acme").execute("PRAGMA {pragma}").fetchall(), rows""")


@pytest.mark.parametrize("run_host, cursor_table, writer", [
    ("system", "notes", "connection"), ("system", "ids", "connect('acme')"),
    ("bundled", "ids", "connect('acme')")], indirect=["run_host"])
def test_stale_statement_keeps_write_transaction(run_host: HostRunner, cursor_table: str,
                                                 writer: str) -> None:
    run_host(f"""
        connection = connect("acme")
        try_sql("CREATE TEMP TABLE ids AS VALUES (1), (2)")
        stale_sql = "INSERT INTO old(rowid) VALUES (1), (2)"
        try_sql(stale_sql)
        {writer}.execute("CREATE TRIGGER log AFTER INSERT ON old BEGIN DELETE FROM missing; END")
        cursor = connection.execute("SELECT * FROM {cursor_table}")
        assert [try_sql(stale_sql) for _ in range(2)] == ["SQLITE_ERROR"] * 2
        for sql in ("BEGIN", "INSERT INTO notes VALUES (3)", "INSERT INTO notes VALUES (4), (1)",
                    "COMMIT"):
            try_sql(sql)
        assert len(cursor.fetchall()) >= 2
        assert connect("acme").execute("SELECT max(id) FROM notes").fetchall() == [(3,)]""")


@pytest.mark.parametrize("main_uri", ["file::memory:", "file:other?vfs=coldpage"])
def test_deleted_attachment_reports_cached_schema(run_host: HostRunner, main_uri: str) -> None:
    run_host(f"""
        connection = sqlite3.connect("{main_uri}", uri=True, isolation_level=None)
        connection.executescript("CREATE TABLE entries AS SELECT 7; {ATTACH_SQL}")
        run_command("sql", "acme", "CREATE TABLE added AS SELECT 8; DELETE FROM notes")
        run_command("delete", "acme")
        for number in range(3):
            assert try_sql("SELECT * FROM tenant.added") == "SQLITE_CANTOPEN"
            assert try_sql(f"SELECT *, {{number}} FROM entries") == [(7, number)]
            assert try_sql("SELECT * FROM notes") == "SQLITE_CANTOPEN"
        run_command("undelete", "acme")
        assert try_sql("SELECT * FROM notes") == []
        assert try_sql("SELECT * FROM tenant.added") == [(8,)]""")


def test_deleted_attachment_reports_cached_schema_beside_cursor(run_host: HostRunner) -> None:
    run_host(f"""
        connection = connect("other")
        connection.executescript("CREATE TABLE entries AS VALUES (1), (2); {ATTACH_SQL}")
        run_command("sql", "acme", "CREATE TABLE added(id)")
        run_command("delete", "acme")
        cursor = connection.execute("SELECT * FROM entries")
        assert try_sql("SELECT * FROM tenant.added") == 'SQLITE_CANTOPEN'""")


@pytest.mark.parametrize("main_uri", ["file::memory:", "file:other?vfs=coldpage"])
@pytest.mark.parametrize("first_sql", ["", "BEGIN"])
def test_deleted_attachment_keeps_main_usable_beside_cursor(run_host: HostRunner, main_uri: str,
                                                            first_sql: str) -> None:
    run_host(f"""
        connection = sqlite3.connect("{main_uri}", uri=True, isolation_level=None)
        connection.executescript("CREATE TABLE entries AS VALUES (1), (2), (3); {ATTACH_SQL}")
        run_command("sql", "acme", "CREATE TABLE added AS SELECT 8; PRAGMA user_version=5")
        run_command("delete", "acme")
        try_sql("{first_sql}")
        cursor = connection.execute("SELECT * FROM entries")
        for number in range(3):
            assert try_sql("SELECT * FROM tenant.added") == "SQLITE_CANTOPEN"
            assert try_sql(f"SELECT count(*), {{number}} FROM entries") == [(3, number)]
            assert try_sql("PRAGMA tenant.user_version") == "SQLITE_CANTOPEN"
        run_command("undelete", "acme")
        assert try_sql("PRAGMA tenant.user_version") == [(5,)]
        assert try_sql("SELECT * FROM tenant.added") == [(8,)]
        assert cursor.fetchall() == [(1,), (2,), (3,)]""")


def test_deleted_attachment_reports_cached_schema_beside_two_cursors(run_host: HostRunner) -> None:
    run_host(f"""
        connection = connect("other")
        connection.executescript("CREATE TABLE entries AS VALUES (1), (2); {ATTACH_SQL}")
        run_command("sql", "acme", "CREATE TABLE added(id)")
        run_command("delete", "acme")
        cursors = [connection.execute("SELECT * FROM entries") for _ in range(2)]
        assert try_sql("SELECT * FROM tenant.added") == 'SQLITE_CANTOPEN'""")


def test_deleted_attachment_blocks_main_beside_blob(run_host: HostRunner) -> None:
    run_host(f"""
        connection = connect("other")
        connection.executescript("CREATE TABLE entries AS SELECT 'x' AS body; {ATTACH_SQL}")
        blob = connection.blobopen("entries", "body", 1, readonly=True)
        connection.execute("PRAGMA writable_schema=RESET")
        run_command("delete", "acme")
        assert try_sql("SELECT count(*) FROM main.entries") == [(1,)]""")


def test_deleted_attachment_blocks_main_after_schema_rollback(run_host: HostRunner) -> None:
    run_host(f"""
        connection = connect("other")
        connection.executescript("CREATE TABLE entries AS SELECT 7; {ATTACH_SQL}")
        connection.executescript("BEGIN; CREATE TABLE main.added(id); ROLLBACK")
        run_command("delete", "acme")
        assert try_sql("SELECT * FROM main.entries") == [(7,)]""")


@pytest.mark.parametrize("main_uri", ["file::memory:", "file:other?vfs=coldpage"])
@pytest.mark.parametrize("reset_sql", ["BEGIN; CREATE TABLE main.added(id); ROLLBACK",
                                       "BEGIN; DROP TABLE notes; ROLLBACK", "VACUUM"])
def test_schema_reset_hides_no_error_of_deleted_attachment(run_host: HostRunner, main_uri: str,
                                                           reset_sql: str) -> None:
    run_host(f"""
        connection = sqlite3.connect("{main_uri}", uri=True, isolation_level=None)
        connection.executescript("CREATE TABLE entries AS SELECT 7; {ATTACH_SQL}")
        queries = ["SELECT * FROM entries", "SELECT * FROM notes", "SELECT * FROM tenant.added"]
        assert list(map(try_sql, queries)) == [[(7,)], [(1,), (2,)], "SQLITE_ERROR"]
        connection.executescript("{reset_sql}")
        run_command("sql", "acme", "CREATE TABLE added AS SELECT 8; DELETE FROM notes")
        run_command("delete", "acme")
        for _ in range(2):
            results = list(map(try_sql, queries))
            assert results == [[(7,)], "SQLITE_CANTOPEN", "SQLITE_CANTOPEN"], results
        run_command("undelete", "acme")
        assert list(map(try_sql, queries)) == [[(7,)], [], [(8,)]]""")


def test_serialize_includes_uncommitted_changes(run_host: HostRunner) -> None:
    run_host("""
        connection, copy = connect("acme"), sqlite3.connect(":memory:")
        connection.executescript('''
            CREATE TABLE files AS WITH RECURSIVE series(n) AS (
                SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 300)
            SELECT 0 AS revision, zeroblob(3000) FROM series; PRAGMA cache_size=20; BEGIN''')
        for revision in (1, 2):
            try_sql("UPDATE files SET revision = revision + 1")
            copy.deserialize(connection.serialize())
            assert copy.execute("SELECT DISTINCT revision FROM files").fetchall() == [(revision,)]
        """)


def test_failed_lock_fixes_page_size(run_host: HostRunner) -> None:
    run_host("""
        run_command("create", "empty")
        connection = connect("empty")
        try_sql("SELECT * FROM sqlite_schema")
        run_command("delete", "empty")
        assert try_sql("SELECT * FROM migrations") == "SQLITE_CANTOPEN"
        run_command("undelete", "empty")
        connection.executescript("PRAGMA page_size=16384; PRAGMA auto_vacuum=2; CREATE TABLE t(x)")
        assert try_sql("SELECT * FROM t") == []
        connection = connect("empty")
        assert try_sql("SELECT * FROM pragma_page_size, pragma_auto_vacuum") == [(16384, 2)]""")


@pytest.mark.parametrize("script", [
    "PRAGMA page_size=65536; PRAGMA page_size=1000", "PRAGMA auto_vacuum=FULL",
    "PRAGMA auto_vacuum=1; PRAGMA page_size=512", "PRAGMA page_size=512; PRAGMA auto_vacuum=NONE",
    "BEGIN; PRAGMA page_size=8192; PRAGMA auto_vacuum=incremental; CREATE TABLE u(x); COMMIT",
    "PRAGMA page_size=1024; SAVEPOINT s; CREATE TABLE u(x); ROLLBACK; PRAGMA page_size=2048"])
def test_layout_after_failed_lock_matches_local_file(run_host: HostRunner, script: str) -> None:
    run_host(f"""
        run_command("create", "empty")
        connection = connect("empty")
        try_sql("SELECT * FROM sqlite_schema")
        run_command("delete", "empty")
        assert try_sql("SELECT * FROM migrations") == "SQLITE_CANTOPEN"
        run_command("undelete", "empty")
        results = []
        for connection in connection, sqlite3.connect(os.environ["TMPDIR"] + "/local.db"):
            connection.executescript("{script}")
            connection.executescript("CREATE TABLE t AS SELECT zeroblob(90000)")
            results.append(try_sql("SELECT * FROM pragma_page_size, pragma_auto_vacuum"))
        assert results[0] == results[1], results
        run_command("verify", "empty")""")


def test_python_hides_refused_commit(run_host: HostRunner) -> None:
    run_host("""
        connection = connect("acme")
        try_sql("INSERT INTO old VALUES ('old')")
        handle = connection.execute("UPDATE old SET id = 1 RETURNING id")
        run_command("sql", "acme", "DELETE FROM notes")
        handle.close()
        assert try_sql("SELECT * FROM old") == "SQLITE_IOERR_LOCK"
        assert "previous statement" in get_last_error()
        assert try_sql("SELECT * FROM old") == [("old",)]""")


@pytest.mark.parametrize("pragma", ["user_version", "user_version=3"])
def test_attachment_deleted_twice_keeps_main_usable(run_host: HostRunner, pragma: str) -> None:
    run_host(f"""
        connection = connect("other")
        connection.executescript("CREATE TABLE entries AS SELECT 7; {ATTACH_SQL}")
        run_command("delete", "acme")
        assert try_sql("SELECT * FROM missing") == "SQLITE_CANTOPEN"
        run_command("undelete", "acme")
        connection.execute("PRAGMA tenant.{pragma}").fetchall()
        run_command("delete", "acme")
        assert try_sql("SELECT * FROM entries") == [(7,)]
        assert try_sql("SELECT * FROM notes") == "SQLITE_CANTOPEN"
        run_command("undelete", "acme")
        run_command("sql", "acme", "CREATE TABLE added AS SELECT 8")
        assert try_sql("SELECT * FROM added") == [(8,)]""")


def test_blocked_incremental_vacuum_succeeds(run_host: HostRunner) -> None:
    run_host("""
        connection = connect("other")
        connection.executescript(
            "PRAGMA auto_vacuum=2; CREATE TABLE files AS SELECT zeroblob(99999); DELETE FROM files")
        run_command("configure", "other", "--writes", "blocked")
        for sql in ("PRAGMA incremental_vacuum(1)", "; /**/ pragma main.incremental_vacuum"):
            try:
                connection.execute(sql)
                assert False, sql
            except sqlite3.Error as error:
                assert error.sqlite_errorname == "SQLITE_IOERR_WRITE", error
            assert try_sql("SELECT * FROM files") == []""")
