"""Defects of SQLite that reach users of the extension, where a VFS gets no call."""

import textwrap

import pytest

from support.deployment import Deployment
from support.expensive_sql import COUNTER

NOTES_SCHEMA = "CREATE TABLE notes(body UNIQUE); INSERT INTO notes VALUES ('a')"
PRELUDE = """
import json, threading, time, urllib.request
connection = connect("acme", "&hydration=off&prefetch=off", timeout=0)
def try_sql(sql):
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname
def add_fault(**rule):
    urllib.request.urlopen(FAULT_URL, json.dumps(rule).encode()).close()
def clear_faults():
    urllib.request.urlopen(urllib.request.Request(FAULT_URL, method="DELETE")).close()
"""


def run_program(deployment: Deployment, schema: str, program: str) -> str:
    deployment.import_database("acme", schema)
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    return deployment.run_python(
        f"FAULT_URL = '{deployment.rig.url}/_rig/faults'{PRELUDE}{textwrap.dedent(program)}\n"
        "sys.stdout.flush(); os._exit(0)").stdout.strip()


@pytest.mark.parametrize("stop_query", ["""connection.set_authorizer(lambda action, name, *_: (
            sqlite3.SQLITE_DENY if name == "sqlite_stat1" else sqlite3.SQLITE_OK))""", ""],
                         ids=["denied", "allowed"])
@pytest.mark.parametrize("first_sql", ["SELECT 1", "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE",
                                       "SELECT * FROM boxes"])
def test_rtree_write_after_denied_statistics_is_refused(deployment: Deployment, first_sql: str,
                                                        stop_query: str) -> None:
    output = run_program(deployment, """
        CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
        CREATE VIRTUAL TABLE sites USING rtree(id, low, high, +name);
        INSERT INTO sites VALUES (1, 1, 2, 'a'); ANALYZE""", f"""
        try_sql("SELECT * FROM sqlite_schema")
        try_sql("{first_sql}")
        {stop_query}
        result = try_sql("INSERT INTO sites(id, low, high) VALUES (2, 1, 2)")
        print(result or (try_sql("COMMIT") if connection.in_transaction else []))""")
    assert (output, deployment.run_sql("acme", "SELECT count(*) FROM sites")) == (
        ("SQLITE_IOERR_WRITE", "1") if stop_query else ("[]", "2"))


@pytest.mark.parametrize("is_denied", [False, True], ids=["allowed", "denied"])
def test_first_rtree_is_checked_in_its_transaction(deployment: Deployment, is_denied: bool) -> None:
    assert run_program(deployment, "CREATE TABLE t AS SELECT 1; ANALYZE", f"""
        try_sql("BEGIN")
        connection.set_authorizer(lambda action, name, *_: (
            sqlite3.SQLITE_DENY if name == "sqlite_stat1" and {is_denied} else sqlite3.SQLITE_OK))
        try_sql("CREATE VIRTUAL TABLE [a'b" + '"] USING rtree(id, low, high, +name)')
        try_sql("INSERT INTO [a'b" + '"](id, low, high) VALUES (2, 1, 2)')
        print(try_sql("COMMIT") == [])""") == str(not is_denied)


def test_failed_statement_keeps_earlier_write(deployment: Deployment) -> None:
    run_program(deployment, NOTES_SCHEMA, """
        try_sql("CREATE TABLE added(id)")
        cursor = connection.execute("SELECT * FROM notes UNION ALL SELECT * FROM notes")
        for sql in ("CREATE TABLE added(id)", "BEGIN", "INSERT INTO notes VALUES ('b')",
                    "INSERT INTO notes VALUES ('c'), ('a')", "COMMIT"):
            try_sql(sql)""")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "2"


def test_read_after_rtree_error_is_current(deployment: Deployment) -> None:
    assert run_program(deployment, f"{NOTES_SCHEMA}, ('b')", """
        try_sql("CREATE VIRTUAL TABLE temp.boxes USING rtree(id, low, high)")
        try_sql("INSERT INTO boxes SELECT 1, 0, 1 FROM notes")
        connect("acme").execute("DELETE FROM notes")
        print(try_sql("SELECT * FROM notes"))""") == "[]"


def test_failed_release_restores_autocommit(deployment: Deployment) -> None:
    assert run_program(deployment, NOTES_SCHEMA, """
        connection.executescript("SAVEPOINT removal; DELETE FROM notes")
        add_fault(action="error", status=403, method="PUT", key="*/manifest")
        try_sql("RELEASE removal")
        print(connection.in_transaction)""") == "False"


def test_table_list_reports_read_error(deployment: Deployment) -> None:
    assert run_program(deployment, f"""{NOTES_SCHEMA}; CREATE VIRTUAL TABLE search USING fts5(body);
        CREATE VIEW matches AS SELECT * FROM search;
        CREATE TABLE padding AS SELECT randomblob(24000000);
        INSERT INTO search(search, rank) VALUES ('rank', printf('bm25(1.0%900000s)', ''))""", """
        connection.executescript("BEGIN; SELECT * FROM notes")
        add_fault(action="error", status=403, method="GET")
        print(try_sql("SELECT ncol FROM pragma_table_list WHERE name = 'matches'"))""") != "[(0,)]"


LARGE_NOTES_SCHEMA = f"""{NOTES_SCHEMA}; CREATE TABLE files AS {COUNTER}
    SELECT randomblob(3000) AS body FROM counter LIMIT 3000"""


@pytest.mark.parametrize("first_sql", ["SELECT 1", "DELETE FROM notes; BEGIN"],
                         ids=["manifest", "page"])
@pytest.mark.parametrize("sql", ["SELECT max(body) FROM files", "UPDATE files SET body = 1"],
                         ids=["read", "write"])
def test_interrupt_ends_stalled_read(deployment: Deployment, first_sql: str, sql: str) -> None:
    assert run_program(deployment, LARGE_NOTES_SCHEMA, f"""
        connection.executescript("{first_sql}; SELECT * FROM notes")
        add_fault(action="blackhole", method="GET")
        start_time = time.monotonic()
        threading.Timer(0.5, connection.interrupt).start()
        try:
            connection.execute("{sql}").fetchall()
        except sqlite3.Error as error:
            print(error.sqlite_errorname, time.monotonic() - start_time < 20)
        clear_faults()
        try_sql("ROLLBACK")
        print(try_sql("SELECT length(body) FROM files WHERE rowid = 1"))
        """) == "SQLITE_INTERRUPT True\n[(3000,)]"


def test_interrupt_during_short_read_keeps_transaction(deployment: Deployment) -> None:
    assert run_program(deployment, LARGE_NOTES_SCHEMA, """
        connection.executescript("BEGIN; DELETE FROM notes")
        connection.create_function("interrupt", 0, connection.interrupt)
        try_sql("SELECT interrupt(), body FROM files WHERE rowid > 2000")
        print(try_sql("COMMIT"))""") == "[]"
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "0"


def test_earlier_interrupt_ends_no_backup(deployment: Deployment) -> None:
    assert run_program(deployment, NOTES_SCHEMA, """
        try_sql("SELECT * FROM notes")
        add_fault(action="delay", delay_ms=1500, method="GET")
        connection.interrupt()
        connection.backup(sqlite3.connect(":memory:"))
        print("copied")""") == "copied"


def test_rollback_in_exclusive_mode_releases_writer_lock(deployment: Deployment) -> None:
    assert run_program(deployment, NOTES_SCHEMA, """
        holder = sqlite3.connect("file::memory:", uri=True)
        holder.executescript("ATTACH 'file:acme?vfs=coldpage' AS tenant; BEGIN IMMEDIATE;"
                             "PRAGMA locking_mode=EXCLUSIVE; ROLLBACK")
        print(try_sql("DELETE FROM notes"))""") == "[]"
