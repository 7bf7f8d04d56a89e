"""Recording clients that use the store directly: the CLI and the loadable extension."""

import json
import re
import sqlite3
import subprocess
import time
from contextlib import closing
from pathlib import Path
from typing import Sequence

from fault_test.record import Operation, RequestError
from fault_test.schema import Statement

COMMAND_TIMEOUT_SECONDS = 120.0
UNKNOWN_OUTCOME_EXIT_CODE = 5
PARTIALLY_SAVED_EXIT_CODE = 6
CONTROL_STATEMENTS = ("begin", "begin_immediate", "commit", "rollback")


def find_error_code(message: str, default_code: str) -> str:
    match = re.search(r"\b([A-Z][A-Z_]{3,}): ", message)
    return match.group(1) if match else default_code


class CliClient:
    """Runs one `coldpage` process for each call, so every read is cold. Thread-safe."""

    def __init__(self, build_directory: Path, *sql_options: str, store_url: str = "") -> None:
        self.executable = build_directory / "bin" / "coldpage"
        self.sql_options = sql_options
        self.store_options = ["--store", store_url] if store_url else []

    def run_process(self, *arguments: str | Path) -> "subprocess.CompletedProcess[str]":
        """Raises RequestError only if the process returns no exit code."""
        try:
            completed = subprocess.run([self.executable, *self.store_options, *arguments],
                                       capture_output=True, text=True,
                                       timeout=COMMAND_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            raise RequestError("NO_REPLY", str(error), is_unknown=True) from error
        if completed.returncode < 0:
            raise RequestError("CRASH", f"signal {-completed.returncode}: {completed.stderr}",
                               is_unknown=True)
        return completed

    def run_command(self, *arguments: str | Path) -> str:
        completed = self.run_process(*arguments)
        if (exit_code := completed.returncode) != 0:
            message = (completed.stdout[-200:] + completed.stderr.strip().rpartition("\n")[2])
            raise RequestError(find_error_code(message, f"EXIT_{exit_code}"), message,
                               exit_code == UNKNOWN_OUTCOME_EXIT_CODE)
        return completed.stdout

    def execute(self, operation: Operation, statements: Sequence[Statement], is_last: bool) -> None:
        assert is_last, "a process runs a whole transaction"
        names = [statement.name for statement in statements]
        operation.requests.append(("cli", time.time(), names))
        script = ";".join(map(Statement.render_sql, statements))
        rows = json.loads(self.run_command("sql", operation.tenant, script, "--json",
                                           *self.sql_options))
        query_names = [name for name in names if name not in CONTROL_STATEMENTS]
        for name, row in zip(query_names, rows, strict=True):
            operation.replies.append((name, time.time(), list(row.values())))

    def abort(self, operation: Operation) -> None:
        """The process has already exited."""


class ExtensionClient:
    """Keeps one connection for each tenant, and reopens it after an error. For one thread."""

    def __init__(self, build_directory: Path, lease_node_id: str | None) -> None:
        with closing(sqlite3.connect(":memory:")) as loader:
            loader.enable_load_extension(True)
            loader.load_extension(str(build_directory / "lib" / "libcoldpage"))
        self.uri_parameters = f"&lease=on&node_id={lease_node_id}" if lease_node_id else ""
        self.connections: dict[str, sqlite3.Connection] = {}

    def execute(self, operation: Operation, statements: Sequence[Statement], is_last: bool) -> None:
        operation.requests.append(("extension", time.time(), [item.name for item in statements]))
        try:
            if operation.tenant not in self.connections:
                self.connections[operation.tenant] = sqlite3.connect(
                    f"file:{operation.tenant}?vfs=coldpage&mode=rw{self.uri_parameters}",
                    uri=True, isolation_level=None)
            connection = self.connections[operation.tenant]
            for statement in statements:
                rows = connection.execute(statement.get_sql(), statement.arguments)
                values = [value for row in rows for value in row]
                operation.replies.append((statement.name, time.time(), values))
        except sqlite3.Error as error:
            with closing(sqlite3.connect(":memory:")) as connection:
                cause = connection.execute("SELECT coldpage_last_error()").fetchone()[0]
            name = error.sqlite_errorname
            message = f"{name}, {cause}" if name.startswith("SQLITE_IOERR") else str(error)
            raise RequestError(find_error_code(message, name), message,
                               name == "SQLITE_IOERR_FSYNC") from error

    def abort(self, operation: Operation) -> None:
        if connection := self.connections.pop(operation.tenant, None):
            connection.close()
