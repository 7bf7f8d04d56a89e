"""The extension's own statements must not break a host whose callbacks run SQL or take locks."""

import pytest

from support.deployment import Deployment

SCHEMA = "CREATE TABLE t AS SELECT 7.0 AS a; CREATE INDEX i ON t(round(a)); CREATE TABLE log(x)"
LOOKUP_SQL = "SELECT a FROM t WHERE round(a) = 7"
PRELUDE = """
        import ctypes
        library = ctypes.CDLL("libsqlite3.so.0")
        handle, statement, active_calls = ctypes.c_void_p(), ctypes.c_void_p(), []
        def open_database(uri):
            assert library.sqlite3_open_v2(uri, ctypes.byref(handle), 0x46, None) == 0
        def run_sql(sql):
            return library.sqlite3_exec(handle, sql.encode(), None, None, None)
        @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_uint, *[ctypes.c_void_p] * 3)
        def handle_profile_event(*_):
            if not active_calls:
                active_calls.append(1)
                run_callback_sql()
                active_calls.pop()
            return 0
        def enable_profiling():
            library.sqlite3_trace_v2(handle, 2, handle_profile_event, None)"""


@pytest.fixture(autouse=True, params=["system", "bundled"])
def select_host_sqlite(deployment: Deployment, request: pytest.FixtureRequest) -> None:
    deployment.import_database("acme", SCHEMA)
    if request.param == "bundled":
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)


def test_cached_lookup_calls_no_authorizer(deployment: Deployment) -> None:
    """Python's authorizer takes the GIL, which deadlocks with a second thread of the connection."""
    assert deployment.run_python(f"""
        connection, calls = connect("acme"), []
        connection.set_authorizer(lambda *arguments: calls.append(arguments) or sqlite3.SQLITE_OK)
        for _ in range(3):
            calls.clear()
            connection.execute("{LOOKUP_SQL}").fetchall()
        print(calls)""").stdout == "[]\n"


@pytest.mark.parametrize("callback_sql", ["SELECT count(*) FROM log", "INSERT INTO log VALUES (1)"],
                         ids=["select", "insert"])
@pytest.mark.parametrize("write_sql", ["BEGIN; {}; COMMIT", "{}"], ids=["explicit", "autocommit"])
@pytest.mark.parametrize("is_prepared", [True, False], ids=["prepared", "exec"])
@pytest.mark.parametrize("is_attached", [True, False], ids=["attached", "main"])
def test_profile_callback_runs_sql(deployment: Deployment, is_attached: bool, is_prepared: bool,
                                   write_sql: str, callback_sql: str) -> None:
    result_code = run_profiled_write(deployment, is_attached, is_prepared, write_sql, callback_sql)
    assert result_code == 0
    assert deployment.run_sql("acme", "SELECT count(*) FROM t; PRAGMA integrity_check") == "2\nok"


@pytest.mark.parametrize("has_own_clock", [False, True], ids=["unix_clock", "own_clock"])
def test_profile_callback_fails_write_beside_vfs_clock(deployment: Deployment,
                                                       has_own_clock: bool) -> None:
    assert deployment.run_python(PRELUDE + f"""
        class Vfs(ctypes.Structure):
            _fields_ = [("integers", ctypes.c_int * 3), ("pNext", ctypes.c_void_p),
                        ("zName", ctypes.c_char_p), ("pointers", ctypes.c_void_p * 13),
                        ("xCurrentTimeInt64", ctypes.c_void_p), ("hooks", ctypes.c_void_p * 3)]
        @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.POINTER(ctypes.c_int64))
        def get_current_time(_, julian_milliseconds):
            julian_milliseconds[0] = 212_000_000_000_000
            return 0
        library.sqlite3_vfs_find.restype = ctypes.POINTER(Vfs)
        vfs = Vfs.from_buffer_copy(library.sqlite3_vfs_find(b"unix").contents)
        vfs.zName = b"custom"
        if {has_own_clock}:
            vfs.xCurrentTimeInt64 = ctypes.cast(get_current_time, ctypes.c_void_p)
        assert library.sqlite3_vfs_register(ctypes.byref(vfs), 0) == 0
        open_database(b"file:{deployment.work_directory}/main.db?vfs=custom")
        assert run_sql("ATTACH 'file:acme?vfs=coldpage' AS acme") == 0
        def run_callback_sql():
            run_sql("INSERT INTO log VALUES (1)")
        enable_profiling()
        print(run_sql("INSERT INTO t VALUES (1)"))""").stdout == "0\n"


def run_profiled_write(deployment: Deployment, is_attached: bool, is_prepared: bool,
                       write_sql: str, callback_sql: str) -> int:
    """Returns the result code of the write, after which the connection must be usable."""
    return int(deployment.run_python(PRELUDE + f"""
        open_database(b":memory:" if {is_attached} else b"file:acme?vfs=coldpage")
        if {is_attached}:
            assert run_sql("ATTACH 'file:acme?vfs=coldpage' AS acme") == 0
        library.sqlite3_prepare_v2(handle, b"{callback_sql}", -1, ctypes.byref(statement), None)
        def run_callback_sql():
            if {is_prepared}:
                library.sqlite3_step(statement)
                library.sqlite3_reset(statement)
            else:
                run_sql("{callback_sql}")
        enable_profiling()
        assert [run_sql("{LOOKUP_SQL}") for _ in range(3)] == [0, 0, 0]
        print(run_sql("{write_sql.format('INSERT INTO t VALUES (1)')}"))
        library.sqlite3_trace_v2(handle, 0, None, None)
        assert run_sql("INSERT INTO log VALUES (2)") == 0""").stdout)
