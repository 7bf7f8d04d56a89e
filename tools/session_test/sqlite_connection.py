"""SQLite's C API through ctypes. Python's sqlite3 module is bound to the system's library."""

import ctypes
import functools
import os
import re
from contextlib import contextmanager
from ctypes import byref, c_char_p, c_double, c_int, c_int64, c_void_p
from pathlib import Path
from typing import Iterator

from session_test.events import Outcome, Statement
from support.hrana import Json, Row, SqlValue

SQLITE_ROW = 100
SQLITE_DONE = 101
SQLITE_INTEGER, SQLITE_FLOAT, SQLITE_TEXT, SQLITE_BLOB, SQLITE_NULL = range(1, 6)
SQLITE_TRANSIENT = c_void_p(-1)
SQLITE_TXN_READ = 1
SQLITE_INSERT = 18
SQLITE_DBCONFIG_ENABLE_FKEY = 1002
SQLITE_DBSTATUS_DEFERRED_FKS = 10
ERROR_NAMES = {1: "ERROR", 4: "ABORT", 5: "BUSY", 6: "LOCKED", 8: "READONLY", 11: "CORRUPT",
               17: "SCHEMA", 18: "TOOBIG", 19: "CONSTRAINT", 20: "MISMATCH"}
RESULT_TYPES = {"errmsg": c_char_p, "column_name": c_char_p, "column_decltype": c_char_p,
                "bind_parameter_name": c_char_p, "column_blob": c_void_p, "next_stmt": c_void_p,
                "column_double": c_double, "column_int64": c_int64, "last_insert_rowid": c_int64}
DML_PATTERN = re.compile("INSERT|REPLACE|UPDATE|DELETE|WITH")


class SqlError(Exception):
    """`message` is None if only the code is specified."""

    def __init__(self, code: str, message: str | None = None) -> None:
        super().__init__(f"{code}: {message}")
        self.outcome: Outcome = {"error": code} | ({"message": message} if message else {})


@functools.cache
def load_library(path: Path) -> ctypes.CDLL:
    # Without RTLD_DEEPBIND, its internal calls could bind to a SQLite that is already loaded.
    library = ctypes.CDLL(str(path), os.RTLD_DEEPBIND)
    for name, result_type in RESULT_TYPES.items():
        getattr(library, f"sqlite3_{name}").restype = result_type
    return library


def decode_text(text: bytes | None) -> str | None:
    return None if text is None else text.decode()


class SqliteConnection:
    def __init__(self, library_path: Path, database_path: Path) -> None:
        self.library = load_library(library_path)
        self.handle = c_void_p()
        self.check_result(self.library.sqlite3_open(bytes(database_path), byref(self.handle)))
        self.query_rows("PRAGMA synchronous = OFF")

    def close(self) -> None:
        self.check_result(self.library.sqlite3_close(self.handle))

    def check_result(self, result_code: int) -> None:
        if result_code not in (0, SQLITE_DONE):
            raise SqlError(f"SQLITE_{ERROR_NAMES.get(result_code, result_code)}",
                           self.library.sqlite3_errmsg(self.handle).decode())

    def is_autocommit(self) -> bool:
        return bool(self.library.sqlite3_get_autocommit(self.handle))

    def is_in_read_transaction(self) -> bool:
        return bool(self.library.sqlite3_txn_state(self.handle, b"main") == SQLITE_TXN_READ)

    def configure_foreign_keys(self, is_enabled: bool | None = None) -> bool:
        """Sets enforcement unless `is_enabled` is None, also in a transaction, and returns it."""
        value = c_int()
        self.library.sqlite3_db_config(self.handle, SQLITE_DBCONFIG_ENABLE_FKEY,
                                       -1 if is_enabled is None else int(is_enabled), byref(value))
        return bool(value)

    def has_deferred_violations(self) -> bool:
        value = c_int()
        self.library.sqlite3_db_status(self.handle, SQLITE_DBSTATUS_DEFERRED_FKS, byref(value),
                                       byref(c_int()), 0)
        return bool(value)

    @contextmanager
    def refuse_commit(self) -> Iterator[None]:
        """Turns a commit in the block into a rollback and SQLITE_CONSTRAINT."""
        is_refused = False

        def record_refusal(_: object) -> int:
            nonlocal is_refused
            is_refused = True
            return 1

        hook = ctypes.CFUNCTYPE(c_int, c_void_p)(record_refusal)
        self.library.sqlite3_commit_hook(self.handle, hook, None)
        try:
            yield
        except SqlError:
            if not is_refused:
                raise
            if not self.is_autocommit():  # As after a RELEASE.
                self.query_rows("ROLLBACK")
            raise SqlError("SQLITE_CONSTRAINT") from None
        finally:
            self.library.sqlite3_commit_hook(self.handle, None, None)

    @contextmanager
    def prepare_statement(self, sql: str) -> Iterator[c_void_p]:
        handle = c_void_p()
        self.check_result(
            self.library.sqlite3_prepare_v2(self.handle, sql.encode(), -1, byref(handle), None))
        try:
            yield handle
        finally:
            self.library.sqlite3_finalize(handle)

    def list_insert_targets(self, sql: str) -> dict[str, bool]:
        """Maps each table's name to whether a trigger inserts into it."""
        names: dict[str, bool] = {}

        def record_action(_: object, action: int, table_name: bytes, _column_name: object,
                          _schema_name: object, trigger_name: bytes | None) -> int:
            if action == SQLITE_INSERT:
                name = table_name.decode()
                names[name] = names.get(name, False) or trigger_name is not None
            return 0

        authorizer = ctypes.CFUNCTYPE(c_int, c_void_p, c_int, *[c_char_p] * 4)(record_action)
        self.library.sqlite3_set_authorizer(self.handle, authorizer, None)
        try:
            with self.prepare_statement(sql):
                return names
        finally:
            self.library.sqlite3_set_authorizer(self.handle, None, None)

    def bind_value(self, handle: c_void_p, number: int, value: SqlValue) -> None:
        if isinstance(value, int):
            self.library.sqlite3_bind_int64(handle, number, c_int64(value))
        elif isinstance(value, float):
            self.library.sqlite3_bind_double(handle, number, c_double(value))
        elif isinstance(value, str):
            text = value.encode()
            self.library.sqlite3_bind_text(handle, number, text, len(text), SQLITE_TRANSIENT)
        elif isinstance(value, bytes):
            self.library.sqlite3_bind_blob(handle, number, value, len(value), SQLITE_TRANSIENT)

    def read_value(self, handle: c_void_p, index: int) -> SqlValue:
        value_type = self.library.sqlite3_column_type(handle, index)
        if value_type == SQLITE_INTEGER:
            return int(self.library.sqlite3_column_int64(handle, index))
        if value_type == SQLITE_FLOAT:
            return float(self.library.sqlite3_column_double(handle, index))
        if value_type == SQLITE_NULL:
            return None
        data = ctypes.string_at(self.library.sqlite3_column_blob(handle, index),
                                self.library.sqlite3_column_bytes(handle, index))
        return data.decode() if value_type == SQLITE_TEXT else data

    def list_columns(self, handle: c_void_p) -> list[Json]:
        return [{"name": decode_text(self.library.sqlite3_column_name(handle, index)),
                 "decltype": decode_text(self.library.sqlite3_column_decltype(handle, index))}
                for index in range(self.library.sqlite3_column_count(handle))]

    def execute_statement(self, statement: Statement) -> Outcome:
        """Raises SqlError, or UnicodeDecodeError for a text value that is not UTF-8."""
        with self.prepare_statement(statement.sql) as handle:
            for number, value in enumerate(statement.arguments, 1):
                self.bind_value(handle, number, value)
            rows = []
            while (result_code := self.library.sqlite3_step(handle)) == SQLITE_ROW:
                if statement.returns_rows:
                    indexes = range(self.library.sqlite3_column_count(handle))
                    rows.append(tuple(self.read_value(handle, index) for index in indexes))
            self.check_result(result_code)
            outcome: Outcome = {"cols": self.list_columns(handle), "rows": rows}
            if not DML_PATTERN.match(statement.sql):  # Hrana does not define its last_insert_rowid.
                return outcome | {"affected_row_count": 0}
            return outcome | {
                "affected_row_count": self.library.sqlite3_changes(self.handle),
                "last_insert_rowid": str(self.library.sqlite3_last_insert_rowid(self.handle))}

    def query_rows(self, sql: str, *arguments: SqlValue) -> list[Row]:
        return list(self.execute_statement(Statement(sql, arguments))["rows"])

    def describe_statement(self, sql: str) -> Outcome:
        with self.prepare_statement(sql) as handle:
            names = [decode_text(self.library.sqlite3_bind_parameter_name(handle, index + 1))
                     for index in range(self.library.sqlite3_bind_parameter_count(handle))]
            return {"params": [{"name": name} for name in names], "cols": self.list_columns(handle),
                    "is_explain": bool(self.library.sqlite3_stmt_isexplain(handle)),
                    "is_readonly": bool(self.library.sqlite3_stmt_readonly(handle))}
