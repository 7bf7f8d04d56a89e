"""The manual attributes these behaviors to SQLite. Each test runs the same steps on a local file
and on Coldpage, and expects the same result."""

import textwrap

import pytest

from support.deployment import Deployment
from support.node_limits import make_series

pytestmark = pytest.mark.parametrize("is_local", [True, False], ids=["local", "coldpage"])

COLDPAGE_URI = "file:acme?vfs=coldpage&hydration=off&prefetch=off"
NOTES_SCHEMA = "CREATE TABLE notes(body UNIQUE); INSERT INTO notes VALUES ('a'), ('b');"
NOTES_SQL = "SELECT group_concat(body, '') FROM notes"
SEARCH_SCHEMA = f"""{NOTES_SCHEMA}
    CREATE VIRTUAL TABLE search USING fts5(body); CREATE VIEW matches AS SELECT * FROM search;"""

# set_fault takes "read", "write", "delay" (1 s for each read) or None.
LOCAL_FAULT_SOURCE = """
import ctypes, errno, time
library, libc = ctypes.CDLL("libsqlite3.so.0"), ctypes.CDLL(None, use_errno=True)
library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
vfs, SET_SYSTEM_CALL_INDEX = library.sqlite3_vfs_find(b"unix"), 18
set_system_call = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 3)(vfs[SET_SYSTEM_CALL_INDEX])
SystemCall = ctypes.CFUNCTYPE(ctypes.c_ssize_t, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t,
                              ctypes.c_int64, use_errno=True)
active_fault = None
def set_fault(fault):
    global active_fault
    active_fault = fault
def replace_system_call(operation):
    original_call = SystemCall((f"p{operation}64", libc))
    def handle_call(descriptor, *arguments):
        if os.readlink(f"/proc/self/fd/{descriptor}").endswith("/acme.db"):
            if active_fault == operation:
                ctypes.set_errno(errno.EACCES)
                return -1
            if active_fault == "delay":
                time.sleep(1)
        return original_call(descriptor, *arguments)
    replacement = SystemCall(handle_call)
    for suffix in ("", "64"):
        set_system_call(vfs, f"p{operation}{suffix}".encode(), replacement)
    return replacement
replacements = [replace_system_call("read"), replace_system_call("write")]
"""
STORE_FAULT_SOURCE = """
import json, urllib.request
RULES = {"read": {"action": "error", "method": "GET", "status": 403},
         "write": {"action": "error", "method": "PUT", "status": 403, "key": "*/manifest"},
         "delay": {"action": "delay", "method": "GET", "delay_ms": 1000}}
def set_fault(fault):
    body = fault and json.dumps(RULES[fault]).encode()
    request = urllib.request.Request(FAULT_URL, body, method="POST" if fault else "DELETE")
    urllib.request.urlopen(request).close()
"""
CONNECTION_SOURCE = """
def open_uri(uri=URI):
    return sqlite3.connect(uri, uri=True, isolation_level=None, timeout=0)
def try_sql(sql):
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname
connection = open_uri()
"""


def create_database(deployment: Deployment, is_local: bool, script: str) -> str:
    """Returns the URI."""
    if is_local:
        return f"file:{deployment.create_file('acme.db', script)}"
    deployment.import_database("acme", script)
    return COLDPAGE_URI


def run_program(deployment: Deployment, is_local: bool, script: str, program: str,
                uses_bundled_sqlite: bool = False) -> str:
    uri = create_database(deployment, is_local, script)
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    return deployment.run_python(
        f"URI, FAULT_URL = {uri!r}, '{deployment.rig.url}/_rig/faults'"
        + (LOCAL_FAULT_SOURCE if is_local else STORE_FAULT_SOURCE) + CONNECTION_SOURCE
        + textwrap.dedent(program) + "\nsys.stdout.flush(); os._exit(0)").stdout.strip()


def test_failed_release_leaves_autocommit_off(deployment: Deployment, is_local: bool) -> None:
    assert run_program(deployment, is_local, NOTES_SCHEMA, """
        connection.executescript("SAVEPOINT move; INSERT INTO notes VALUES ('c')")
        set_fault("write")
        print(try_sql("RELEASE move"), connection.in_transaction)""") == "SQLITE_IOERR_WRITE True"


@pytest.mark.parametrize("cached_sql, change_sql", [
    ("CREATE TABLE added(id)", "SELECT 1"),
    ("INSERT INTO old(rowid) VALUES (1), (2)",
     "CREATE TRIGGER log AFTER INSERT ON old BEGIN DELETE FROM missing; END")],
    ids=["create", "insert"])
def test_stale_statement_undoes_earlier_write(deployment: Deployment, is_local: bool,
                                              cached_sql: str, change_sql: str) -> None:
    assert run_program(deployment, is_local, f"{NOTES_SCHEMA} CREATE TABLE old(id)", f"""
        connection.execute("{cached_sql}")
        connection.execute("{change_sql}").fetchall()
        cursor = connection.execute("SELECT * FROM notes")
        print([try_sql(sql) for sql in ("{cached_sql}", "BEGIN", "INSERT INTO notes VALUES ('c')",
                                        "INSERT INTO notes VALUES ('d'), ('a')", "COMMIT")])
        cursor.close()
        print(try_sql("{NOTES_SQL}"))""", uses_bundled_sqlite=True) == (
        "['SQLITE_ERROR', [], [], 'SQLITE_CONSTRAINT_UNIQUE', []]\n[('ab',)]")


@pytest.mark.parametrize("uses_bundled_sqlite", [True, False], ids=["bundled", "system"])
def test_rtree_error_in_other_file_keeps_read_transaction(deployment: Deployment, is_local: bool,
                                                          uses_bundled_sqlite: bool) -> None:
    assert run_program(deployment, is_local, f"PRAGMA journal_mode=WAL; {NOTES_SCHEMA}", f"""
        try_sql("CREATE VIRTUAL TABLE temp.shapes USING rtree(id, min_x, max_x)")
        try_sql("INSERT INTO shapes SELECT 1, 0, 1 FROM notes")
        open_uri().execute("DELETE FROM notes")
        print(try_sql("{NOTES_SQL}"))
        connection.executescript("BEGIN; ROLLBACK")
        print(try_sql("{NOTES_SQL}"))""", uses_bundled_sqlite) == "[('ab',)]\n[(None,)]"


def test_read_error_of_renamed_rtree_reports_corruption(deployment: Deployment,
                                                        is_local: bool) -> None:
    assert run_program(deployment, is_local, f"""
        CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x);
        {make_series(50000)} INSERT INTO boxes SELECT n, n, n + 1 FROM series""", """
        connection.executescript(
            "BEGIN; ALTER TABLE boxes RENAME TO areas; SELECT * FROM areas WHERE id = 1")
        set_fault("read")
        print(try_sql("SELECT sum(min_x) FROM areas"))
        set_fault(None)
        print(try_sql("SELECT count(*) FROM boxes"))
        """, uses_bundled_sqlite=True) == "SQLITE_CORRUPT_VTAB\n[(50000,)]"


@pytest.mark.parametrize("fault, column_count", [("read", 0), (None, 1)])
def test_table_list_ignores_read_error(deployment: Deployment, is_local: bool, fault: str | None,
                                       column_count: int) -> None:
    # The rank setting has overflow pages, which no earlier statement reads.
    assert run_program(deployment, is_local, f"""
        CREATE TABLE padding AS {make_series(8000)} SELECT randomblob(3000) FROM series;
        {SEARCH_SCHEMA} INSERT INTO search(search, rank)
        VALUES ('rank', 'bm25(1.0' || printf('%900000s', '') || ')')""", f"""
        connection.executescript("BEGIN; SELECT * FROM notes")
        set_fault({fault!r})
        print(try_sql("SELECT ncol FROM pragma_table_list WHERE name = 'matches'"))
        """) == f"[({column_count},)]"


def test_repeated_table_list_keeps_failed_count(deployment: Deployment, is_local: bool) -> None:
    assert run_program(deployment, is_local, SEARCH_SCHEMA, """
        try_sql("SELECT * FROM notes")
        cursor = connection.execute("VALUES (1), (2), (3)")
        set_fault("read")
        print(try_sql("PRAGMA table_list").startswith("SQLITE_IOERR"))
        set_fault(None)
        cursor.close()
        connection.executescript("BEGIN; SELECT * FROM notes")
        print([row[3] for row in try_sql("PRAGMA table_list") if row[1] == "matches"])
        """) == "True\n[0]"


def test_interrupt_waits_for_read(deployment: Deployment, is_local: bool) -> None:
    assert run_program(deployment, is_local, NOTES_SCHEMA, """
        import threading, time
        try_sql("SELECT * FROM notes")
        set_fault("delay")
        start_time = time.monotonic()
        threading.Timer(0.1, connection.interrupt).start()
        try_sql("SELECT * FROM notes")
        print(time.monotonic() - start_time >= 0.9)""") == "True"


def test_exclusive_mode_keeps_writer_lock(deployment: Deployment, is_local: bool) -> None:
    assert run_program(deployment, is_local, NOTES_SCHEMA, """
        holder = open_uri("file::memory:")
        holder.executescript(
            f"ATTACH '{URI}' AS tenant; BEGIN IMMEDIATE; PRAGMA locking_mode=EXCLUSIVE; ROLLBACK")
        print(try_sql("DELETE FROM notes"))
        holder.close()
        print(try_sql("DELETE FROM notes"))""") == "SQLITE_BUSY\n[]"


def test_serialize_ignores_read_error_only_on_local_file(deployment: Deployment,
                                                         is_local: bool) -> None:
    """Coldpage differs here, as long as SQLite has unwind tables."""
    assert run_program(deployment, is_local, "CREATE TABLE t AS SELECT randomblob(5000000)", """
        connection.executescript("BEGIN; PRAGMA user_version")
        set_fault("read")
        try:
            print("zeros" if connection.serialize().endswith(bytes(4096)) else "whole")
        except sqlite3.OperationalError:
            print("error")""") == ("zeros" if is_local else "error")
