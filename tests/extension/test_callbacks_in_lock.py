"""No trace or profile callback runs inside xLock, whatever the VFS of the main database."""

import pytest

from support.deployment import Deployment

# "clock" is a copy of the default VFS with its own xCurrentTimeInt64.
PROGRAM = """
import ctypes
library, handle, traced_sql = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p(), set()
library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
library.sqlite3_sql.restype = ctypes.c_char_p
NAME_INDEX, TIME_INDEX, VFS_WORD_COUNT, TRACE_MASK = 3, 17, 21, 7
@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.POINTER(ctypes.c_int64))
def get_time(_, time):
    time[0] = 1
    return 0
vfs = (ctypes.c_void_p * VFS_WORD_COUNT)(*library.sqlite3_vfs_find(None)[:VFS_WORD_COUNT])
name = ctypes.create_string_buffer(b"clock")
vfs[NAME_INDEX], vfs[TIME_INDEX] = ctypes.addressof(name), ctypes.cast(get_time, ctypes.c_void_p)
library.sqlite3_vfs_register(vfs, 0)
@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_uint, *[ctypes.c_void_p] * 3)
def handle_event(_mask, _context, statement, _detail):
    traced_sql.add(library.sqlite3_sql(ctypes.c_void_p(statement)))
    return 0
def run_sql(sql):
    return library.sqlite3_exec(handle, sql, None, None, None)
assert library.sqlite3_open_v2(MAIN_URI, ctypes.byref(handle), 0x46, None) == 0
assert run_sql(b"PRAGMA busy_timeout=50; ATTACH 'file:acme?vfs=coldpage' AS acme") == 0
library.sqlite3_trace_v2(handle, TRACE_MASK, handle_event, None)
lock_holder = connect("acme")
lock_holder.execute("BEGIN IMMEDIATE")
WRITE_SQL = b"PRAGMA acme.user_version=1"
assert run_sql(WRITE_SQL) == sqlite3.SQLITE_BUSY
lock_holder.rollback()
assert run_sql(WRITE_SQL) == 0
assert traced_sql - {None} == {WRITE_SQL}, traced_sql  # SQLite's schema queries have no text.
"""


@pytest.mark.parametrize("uses_bundled_sqlite", [True, False], ids=["bundled", "system"])
@pytest.mark.parametrize("main_uri", [":memory:", "file:main?vfs=coldpage", "file:/main?vfs=memdb",
                                      "file::memory:?vfs=unix-excl", "file::memory:?vfs=clock"])
def test_lock_calls_no_callback(deployment: Deployment, main_uri: str,
                                uses_bundled_sqlite: bool) -> None:
    deployment.create_database("acme")
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.run_python(f"MAIN_URI = b{main_uri!r}{PROGRAM}")
    assert deployment.run_sql("acme", "PRAGMA user_version") == "1"
