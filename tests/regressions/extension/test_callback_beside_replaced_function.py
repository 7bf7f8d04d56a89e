"""A commit that calls a replaced function must not let a trace or profile callback re-enter it."""

import pytest

from support.deployment import Deployment

SCHEMA = "CREATE TABLE t(a); CREATE INDEX i ON t(lower(a)); CREATE TABLE log(x)"
WRITE_SQL = "BEGIN IMMEDIATE; INSERT INTO t VALUES ('a'); COMMIT"

pytestmark = pytest.mark.parametrize("function_name", ["lower", "other"],
                                     ids=["replaced", "control"])


@pytest.fixture(autouse=True, params=["system", "bundled"])
def select_host_sqlite(deployment: Deployment, request: pytest.FixtureRequest) -> None:
    deployment.import_database("acme", SCHEMA)
    if request.param == "bundled":
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)


def test_failed_attached_commit_saves_nothing(deployment: Deployment, function_name: str) -> None:
    completed = deployment.run_python(f"""
        import ctypes
        from ctypes import CFUNCTYPE, POINTER, c_int, c_uint, c_void_p
        library, handle, active_calls = ctypes.CDLL("libsqlite3.so.0"), c_void_p(), []
        def run_sql(sql):
            return library.sqlite3_exec(handle, sql.encode(), None, None, None)
        @CFUNCTYPE(None, c_void_p, c_int, POINTER(c_void_p))
        def copy_argument(context, _, arguments):
            library.sqlite3_result_value(c_void_p(context), c_void_p(arguments[0]))
        @CFUNCTYPE(c_int, c_uint, c_void_p, c_void_p, c_void_p)
        def handle_profile_event(*_):
            if not active_calls:
                active_calls.append(1)
                run_sql("SELECT count(*) FROM log")
                active_calls.pop()
            return 0
        library.sqlite3_open_v2(b":memory:", ctypes.byref(handle), 0x46, None)
        library.sqlite3_create_function(
            handle, b"{function_name}", 1, 0x801, None, copy_argument, None, None)
        assert run_sql("ATTACH 'file:acme?vfs=coldpage' AS acme") == 0
        library.sqlite3_trace_v2(handle, 2, handle_profile_event, None)
        print(run_sql("{WRITE_SQL}"), flush=True)""", exit_code=None)
    row_count = int(deployment.run_sql("acme", "SELECT count(*) FROM t"))
    assert (completed.returncode, row_count) == (0, int(completed.stdout == "0\n")), (
        f"{completed.returncode=} {completed.stdout=} {row_count=}")


def test_trace_callback_allows_main_commit(deployment: Deployment, function_name: str) -> None:
    output = deployment.run_python(f"""
        connection, active_calls = connect("acme"), []
        connection.create_function("{function_name}", 1, str.lower, deterministic=True)
        connection.execute("CREATE TEMP TABLE statements(sql)")
        def record_statement(sql):
            if not active_calls:
                active_calls.append(1)
                connection.execute("INSERT INTO statements VALUES (?)", [sql])
                active_calls.pop()
        connection.set_trace_callback(record_statement)
        try:
            connection.executescript("{WRITE_SQL}")
        except sqlite3.Error as error:
            print(error.sqlite_errorname, get_last_error())""").stdout
    row_count = int(deployment.run_sql("acme", "SELECT count(*) FROM t"))
    assert (output, row_count) == ("", 1), f"{output=} {row_count=}"
