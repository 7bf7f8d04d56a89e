"""In the extension, a refused commit must not be stored, stay visible or be reported as saved."""

import sqlite3
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.javascript import BETTER_SQLITE3_DIRECTORY, needs_better_sqlite3
from support.node_limits import make_series
from support.processes import repeat_for

SCHEMA = "CREATE TABLE notes(body); CREATE TABLE events(id);"


def replace_writer(deployment: Deployment) -> None:
    deployment.run_sql("acme", "INSERT INTO events VALUES (1)")


def make_better_sqlite3_command(deployment: Deployment, program: str) -> list[str | Path]:
    return ["node", "-e", """
        process.env.SQLITE_USE_URI = "1";
        const [packagePath, extensionPath, commandPath] = process.argv.slice(1);
        const Database = require(packagePath);
        new Database(":memory:").loadExtension(extensionPath).close();""" + program,
            BETTER_SQLITE3_DIRECTORY, deployment.extension, deployment.executable]


@run_in_host_process
def test_rolled_back_write_is_merged(deployment: Deployment) -> None:
    connection = open_database("acme")
    connection.executescript(f"CREATE TABLE jobs AS VALUES (1), (2), (3); {SCHEMA}")
    cursor = connection.execute("SELECT * FROM jobs")
    connection.execute("BEGIN")
    connection.execute("INSERT INTO events VALUES (1)")
    deployment.run_command("snapshot", "acme", "nightly")  # Replaces the writer; changes no page.
    assert try_statements(connection, "COMMIT") != []
    # After an automatic rollback, the INSERT would commit by itself.
    if connection.in_transaction:
        try_statements(connection, "INSERT INTO notes VALUES ('rolled-back')")
    connection.rollback()
    is_saved = try_statements(connection, "INSERT INTO notes VALUES ('committed')") == []
    cursor.close()
    assert deployment.run_sql("acme", "SELECT body FROM notes") == ("committed" if is_saved else "")


@needs_better_sqlite3
def test_refused_backup_reports_success(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    deployment.create_file("source.db", f"CREATE TABLE notes AS {make_series(1000)} "
                                        "SELECT randomblob(1000) AS body FROM series")
    outcome, errors = deployment.start_process(make_better_sqlite3_command(deployment, """
        let callCount = 0;
        function progress() {
          if (callCount++ === 0) {
            child_process.execFileSync(commandPath, ["sql", "acme", "INSERT INTO notes SELECT 1"]);
          }
        }
        new Database("source.db").backup("file:acme?vfs=coldpage", { progress })
          .then(() => console.log("resolved"), () => console.log("rejected"));
        """)).communicate(timeout=60)
    row_count = int(deployment.run_sql("acme", "SELECT count(*) FROM notes"))
    assert outcome == "rejected\n" or row_count >= 1000, errors


@run_in_host_process
def test_retry_after_failed_release(deployment: Deployment) -> None:
    connection = open_database("acme")
    connection.executescript(f"{SCHEMA} CREATE TEMP TABLE pending(body)")
    statements = ["SAVEPOINT change", "INSERT INTO temp.pending VALUES ('retried')",
                  "INSERT INTO notes VALUES ('retried')"]
    assert try_statements(connection, *statements) == []
    replace_writer(deployment)
    if error_name := try_statements(connection, "RELEASE change"):
        if error_name != "SQLITE_IOERR_LOCK":  # That code means "already rolled back".
            connection.rollback()
        assert try_statements(connection, *statements, "RELEASE change") == []
    connection.execute("INSERT INTO notes VALUES ('later')")
    connection.close()
    assert deployment.run_sql("acme", "SELECT body FROM notes").split() == ["retried", "later"]


@pytest.mark.parametrize("source", ["temporary_table", "wal_file"])
@run_in_host_process
def test_replaced_commit_partly_applied(deployment: Deployment, source: str) -> None:
    deployment.create_database("acme", SCHEMA)
    if source == "temporary_table":
        connection = open_database("empty")
        connection.executescript(
            "CREATE TEMP TABLE outbox(id); ATTACH 'file:acme?vfs=coldpage' AS tenant")
    else:
        connection = open_database("acme")
        connection.execute("ATTACH ? AS local", [str(deployment.work_directory / "local.db")])
        connection.executescript("PRAGMA local.journal_mode=WAL; CREATE TABLE local.outbox(id)")
    connection.execute("INSERT INTO outbox VALUES (1), (2), (3)")
    statements = ["BEGIN", "INSERT INTO notes SELECT id FROM outbox", "DELETE FROM outbox"]
    assert try_statements(connection, *statements) == []
    replace_writer(deployment)
    if try_statements(connection, "COMMIT"):
        connection.rollback()
        try_statements(connection, *statements, "COMMIT")
        connection.rollback()
    [(outbox_count,)] = connection.execute("SELECT count(*) FROM outbox")
    assert outbox_count + int(deployment.run_sql("acme", "SELECT count(*) FROM notes")) == 3


@needs_better_sqlite3
@pytest.mark.slow
def test_returning_hides_failed_commit(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    deployment.rig.set_profile("reference")
    host = deployment.start_process(make_better_sqlite3_command(deployment, """
        const database = new Database("file:acme?vfs=coldpage");
        database.pragma("journal_mode = WAL");
        const insertNote = database.prepare("INSERT INTO notes VALUES (?) RETURNING body");
        for (let index = 0; index < 40; ++index) {
          try {
            console.log(insertNote.all(`note-${index}`)[0].body);
          } catch (error) {
            if (!error.code.startsWith("SQLITE_")) throw error;
          }
        }"""), stderr=None)
    for _ in repeat_for(50, 0.2):
        if host.poll() is not None:
            break
        node.send_sql("acme", "INSERT INTO events VALUES (1)")
    returned_bodies = set(host.communicate(timeout=60)[0].split())
    assert host.returncode == 0 and returned_bodies
    assert returned_bodies <= set(deployment.run_sql("acme", "SELECT body FROM notes").split())


def test_saved_commit_reported_unsaved(deployment: Deployment) -> None:
    """The journal exceeds 2 MiB, so it is a file, and its truncation fails."""
    deployment.create_database("acme", f"CREATE TABLE accounts AS {make_series(3000)} "
                                       "SELECT 100 AS balance, randomblob(1000) FROM series")
    error_name = deployment.run_process([
        "strace", "-qq", "-e", "trace=ftruncate", "-e", "inject=ftruncate:error=EIO",
        *deployment.make_python_command("""
            connection = connect("acme")
            connection.execute("PRAGMA journal_mode=TRUNCATE")
            try:
                connection.execute("UPDATE accounts SET balance = balance + 1")
            except sqlite3.OperationalError as error:
                print(error.sqlite_errorname)""")]).stdout.strip()
    expected = {"": ["101"], "SQLITE_IOERR_FSYNC": ["100", "101"]}.get(error_name, ["100"])
    assert deployment.run_sql("acme", "SELECT max(balance) FROM accounts") in expected


@run_in_host_process
def test_zeros_after_refused_commit(deployment: Deployment) -> None:
    connection = open_database("acme")
    connection.executescript(f"PRAGMA auto_vacuum=FULL; {SCHEMA}")
    expected_rows = [(bytes([65 + index]) * 4500,) for index in range(10)]
    connection.executemany("INSERT INTO notes VALUES (?)", expected_rows)
    connection.execute("SAVEPOINT change")
    connection.execute("DELETE FROM notes WHERE rowid <= 5")
    replace_writer(deployment)
    with pytest.raises(sqlite3.OperationalError):
        connection.execute("RELEASE change")
    outcome = try_statements(connection, "ROLLBACK TO change", "SELECT body FROM notes")
    assert outcome != "SQLITE_CORRUPT"
    assert isinstance(outcome, str) or outcome == expected_rows


@run_in_host_process
def test_refused_header_stays_visible(deployment: Deployment) -> None:
    connection = open_database("acme")
    connection.executescript(f"{SCHEMA} INSERT INTO notes VALUES (1), (2), (3)")
    cursor = connection.execute("SELECT body FROM notes")
    for sql in ("BEGIN", "CREATE TEMP TABLE scratch(id)", "PRAGMA user_version=5"):
        connection.execute(sql)
    replace_writer(deployment)
    try_statements(connection, "COMMIT")
    connection.rollback()
    assert try_statements(connection, "PRAGMA user_version") != [(5,)]
    cursor.close()


@needs_better_sqlite3
@pytest.mark.parametrize("option, call, error_code", [
    ("--writes=blocked", "get()", "SQLITE_IOERR_WRITE"),
    ("--writes=blocked", "all()[0]", "SQLITE_IOERR_WRITE"),
    ("--max-size=64KiB", "get()", "SQLITE_IOERR_WRITE"),
    ("--max-size=64KiB", "all()[0]", "SQLITE_FULL")])
def test_returning_reports_tenant_limit(deployment: Deployment, option: str, call: str,
                                        error_code: str) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.run_command("configure", "acme", option)
    lines = deployment.run_process(make_better_sqlite3_command(deployment, """
        const database = new Database("file:acme?vfs=coldpage");
        const insert = database.prepare("INSERT INTO notes VALUES (zeroblob(9000)) RETURNING 1");
        for (let index = 0; index < 12; ++index) {
          try {
            console.log(insert.pluck().CALL);
          } catch (error) {
            console.log(error.code);
          }
        }""".replace("CALL", call))).stdout.split()
    row_count = int(deployment.run_sql("acme", "SELECT count(*) FROM notes"))
    assert row_count < 12 and lines == ["1"] * row_count + [error_code] * (12 - row_count)


@pytest.mark.parametrize("max_page_count", [5, 1000])
@run_in_host_process
def test_returning_keeps_max_page_count(deployment: Deployment, max_page_count: int) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.run_command("configure", "acme", "--max-size=64KiB")
    connection = open_database("acme")
    connection.execute(f"PRAGMA max_page_count={max_page_count}").fetchall()
    for size in (10, 30_000, 90_000):
        result = try_statements(connection,
                                f"INSERT INTO notes VALUES (zeroblob({size})) RETURNING 1")
        assert result == ([(1,)] if size < 4096 * min(max_page_count, 16) else "SQLITE_FULL")
        assert try_statements(connection, "PRAGMA max_page_count") == [(max_page_count,)]


@pytest.mark.parametrize("blob_bytes", [1, 20_000_000])
@run_in_host_process
def test_refused_commit_of_two_tables_saves_earlier_wal_file(deployment: Deployment,
                                                             blob_bytes: int) -> None:
    deployment.create_database("acme", SCHEMA)
    path = deployment.create_file("local.db", "PRAGMA journal_mode=WAL; CREATE TABLE sent(id)")
    connection = sqlite3.connect(f"file:{path}", uri=True, isolation_level=None)
    assert try_statements(connection, "ATTACH 'file:acme?vfs=coldpage' AS tenant", "BEGIN",
                          f"INSERT INTO notes VALUES (zeroblob({blob_bytes}))",
                          "INSERT INTO events VALUES (1)", "INSERT INTO sent VALUES (1)") == []
    replace_writer(deployment)
    assert try_statements(connection, "COMMIT") == "SQLITE_IOERR_WRITE"
    assert try_statements(connection, "SELECT count(*) FROM sent") == [(0,)]


@run_in_host_process
def test_attachment_keeps_disabled_cache_spill(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    assert try_statements(sqlite3.connect("file::memory:", uri=True), "PRAGMA cache_spill=OFF",
                          "ATTACH 'file:acme?vfs=coldpage' AS tenant", "SELECT * FROM notes",
                          "PRAGMA cache_spill") == [(0,)]


@run_in_host_process
def test_write_block_has_extended_result_code(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE notes AS SELECT 'old' AS body; CREATE VIRTUAL TABLE texts5 USING fts5(body);
        CREATE VIRTUAL TABLE texts4 USING fts4(body); CREATE VIRTUAL TABLE boxes USING rtree(i,a,b)
        """)
    deployment.run_command("configure", "acme", "--writes=blocked")
    connection = open_database("acme")
    for target in ("texts5 VALUES ('a')", "texts4 VALUES ('a')", "boxes VALUES (1, 0, 1)"):
        assert try_statements(connection, f"INSERT INTO {target}") == "SQLITE_IOERR_WRITE"
    assert try_statements(connection, "DELETE FROM notes RETURNING 1") == "SQLITE_IOERR_WRITE"


@needs_better_sqlite3
def test_page_count_reads_database_in_static_host(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(20000000)")
    assert int(deployment.run_process(make_better_sqlite3_command(deployment, """
        const database = new Database("file:acme?vfs=coldpage&hydration=off");
        database.pragma('"main".page_count');
        console.log(database.prepare("SELECT coldpage_stats() ->> 'received_bytes'").pluck().get());
        """)).stdout) < 5_000_000


@needs_better_sqlite3
def test_reused_page_count_reads_database_in_static_host(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(20000000)")
    assert int(deployment.run_process(make_better_sqlite3_command(deployment, """
        const database = new Database("file:acme?vfs=coldpage&hydration=off");
        const getStats = database.prepare("SELECT coldpage_stats() ->> 'received_bytes'").pluck();
        const getPageCount = database.prepare('PRAGMA "main".page_count');
        for (let index = 0; index < 2; ++index) getPageCount.get();
        console.log(getStats.get());
        """)).stdout) < 5_000_000


@needs_better_sqlite3
def test_serialize_after_page_count_reports_failed_read(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(20000000)")
    deployment.rig.add_fault("error", status=403, method="GET", key="*/objects/*")
    assert deployment.run_process(make_better_sqlite3_command(deployment, """
        const database = new Database("file:acme?vfs=coldpage&hydration=off");
        database.pragma('"main".page_count');
        assert.throws(() => database.serialize());
        console.log("failed");""")).stdout == "failed\n"


def test_shell_import_in_transaction_reports_refused_commit(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    path = deployment.write_files("input", {"notes.csv": "a\nb\n"}) / "notes.csv"
    deployment.rig.add_fault("error", status=403, method="PUT", key="*/manifest")
    script = f".load {deployment.extension}\n.open file:acme?vfs=coldpage\n"
    script += f"BEGIN;\n.import --csv {path} notes\nCOMMIT;\n"
    assert deployment.run_process(["sqlite3", "-bail"], script, exit_code=None).returncode != 0
