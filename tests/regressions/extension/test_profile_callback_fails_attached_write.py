"""A profile callback that runs SQL must not fail a write that succeeds with release 68d8f78."""

import pytest

from support.deployment import Deployment

INSERT_SQL = "INSERT INTO t VALUES ('a')"
pytestmark = [
    pytest.mark.parametrize("uses_bundled_sqlite", [True, False], ids=["bundled", "system"]),
    pytest.mark.parametrize("trace_mask", [2, 0], ids=["profile", "control"])]


def test_local_profile_log_allows_autocommit_write(
        deployment: Deployment, uses_bundled_sqlite: bool, trace_mask: int) -> None:
    deployment.import_database("acme", "CREATE TABLE t(a); CREATE INDEX i ON t(a)")
    main_path = deployment.create_file("main.db", "CREATE TABLE local_log(x)")
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    result_code = int(deployment.run_python(f"""
        import ctypes
        library, handle, active_calls = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p(), []
        def run_sql(sql):
            return library.sqlite3_exec(handle, sql.encode(), None, None, None)
        @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_uint, *[ctypes.c_void_p] * 3)
        def handle_profile_event(*_):
            if not active_calls:
                active_calls.append(1)
                run_sql("INSERT INTO local_log VALUES (1)")
                active_calls.pop()
            return 0
        library.sqlite3_open_v2(b"{main_path}", ctypes.byref(handle), 0x46, None)
        assert run_sql("ATTACH 'file:acme?vfs=coldpage' AS acme") == 0
        library.sqlite3_trace_v2(handle, {trace_mask}, handle_profile_event, None)
        print(run_sql("{INSERT_SQL}"))""").stdout)
    assert (result_code, deployment.run_sql("acme", "SELECT count(*) FROM t")) == (0, "1")
