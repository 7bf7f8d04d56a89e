"""A profile callback must not run inside xLock of a database that is attached to a local one."""

import json

import pytest

from support.deployment import Deployment


pytestmark = [
    pytest.mark.parametrize("uses_bundled_sqlite", [True, False], ids=["bundled", "system"]),
    pytest.mark.parametrize("callback_sql", ["SELECT * FROM log", "INSERT INTO log VALUES (1)"],
                            ids=["select", "insert"])]


def run_blocked_write(deployment: Deployment, main_uri: str, callback_sql: str,
                      uses_bundled_sqlite: bool) -> set[int]:
    """Checks that exactly the successful writes are saved, and returns all result codes."""
    deployment.import_database("acme", "CREATE TABLE t(a); CREATE TABLE log(x)")
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    result_code, callback_codes = json.loads(deployment.run_python(f"""
        import ctypes, threading
        library, handle = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
        active_calls, callback_codes = [], []
        def run_sql(sql):
            return library.sqlite3_exec(handle, sql.encode(), None, None, None)
        @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_uint, *[ctypes.c_void_p] * 3)
        def handle_profile_event(*_):
            if not active_calls:
                active_calls.append(1)
                callback_codes.append(run_sql("{callback_sql}"))
                active_calls.pop()
            return 0
        library.sqlite3_open_v2(b"{main_uri}", ctypes.byref(handle), 0x46, None)
        assert run_sql("PRAGMA busy_timeout=20000; ATTACH 'file:acme?vfs=coldpage' AS acme") == 0
        library.sqlite3_trace_v2(handle, 2, handle_profile_event, None)
        lock_holder = connect("acme", check_same_thread=False)
        lock_holder.execute("BEGIN IMMEDIATE")
        threading.Timer(0.3, lock_holder.rollback).start()
        print([run_sql("INSERT INTO t VALUES (1)"), callback_codes])""").stdout)
    assert int(deployment.run_sql("acme", "SELECT count(*) FROM t")) == int(result_code == 0)
    row_count = int(deployment.run_sql("acme", "SELECT count(*) FROM log"))
    assert row_count == (callback_codes.count(0) if "INSERT" in callback_sql else 0)
    return {result_code, *callback_codes}


def test_local_main_calls_no_callback_in_lock(deployment: Deployment, callback_sql: str,
                                              uses_bundled_sqlite: bool) -> None:
    assert run_blocked_write(deployment, ":memory:", callback_sql, uses_bundled_sqlite) == {0}


def test_coldpage_main_calls_no_callback_in_lock(deployment: Deployment, callback_sql: str,
                                                 uses_bundled_sqlite: bool) -> None:
    main_uri = "file:other?vfs=coldpage"
    assert run_blocked_write(deployment, main_uri, callback_sql, uses_bundled_sqlite) == {0}
