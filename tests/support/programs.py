"""Runs the `coldpage` executable, and programs that load the extension, on one store."""

import json
import os
import re
import sqlite3
import subprocess
import sys
import textwrap
from contextlib import closing
from pathlib import Path
from typing import Any, Mapping, Sequence

COMMAND_TIMEOUT_SECONDS = 120.0
ADMIN_ACTION_PATTERN = re.compile(r'^\{"time":.*"message":"admin action".*\n', re.MULTILINE)

PYTHON_PROLOGUE = """
import os, sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
loader.close()
def connect(name, parameters="", **options):
    uri = f"file:{name}?vfs=coldpage{parameters}"
    return sqlite3.connect(uri, uri=True, isolation_level=None, **options)
def get_last_error():
    return sqlite3.connect(":memory:").execute("SELECT coldpage_last_error()").fetchone()[0]
"""

Completed = subprocess.CompletedProcess[str]


def create_sqlite_file(path: Path, script: str) -> Path:
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)
    return path


def check_admin_record(record: dict[str, Any], arguments: Sequence[str | Path],
                       exit_code: int) -> None:
    """Asserts that `record` has no other text than `arguments`, and no URL that can be secret."""
    expected_arguments = [
        "(redacted URL)"
        if re.search("(?s)://|:.*@", text) and not re.fullmatch(r"(?a)(--store=)?[\w/:.-]+", text)
        else text for text in (os.fsencode(item).decode(errors="replace") for item in arguments)]
    assert re.fullmatch(r"[\d:.TZ-]+", record.pop("time"))
    assert record == {"level": "info", "message": "admin action", "arguments": expected_arguments,
                      "exit_code": exit_code, "user_id": os.getuid()}


class Programs:
    """Each method asserts the exit code of its process, unless `exit_code` is None."""

    def __init__(self, build_directory: Path, store_environment: Mapping[str, str]) -> None:
        self.executable = build_directory / "bin" / "coldpage"
        self.extension = build_directory / "lib" / "libcoldpage"
        self.environment = {**os.environ, **store_environment}

    def run_process(self, arguments: Sequence[str | Path], input_text: str = "",
                    exit_code: int | None = 0) -> Completed:
        completed = subprocess.run(arguments, env=self.environment, input=input_text, text=True,
                                   capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)
        assert exit_code in (None, completed.returncode), completed.stderr
        return completed

    def run_command(self, *arguments: str | Path, input_text: str = "",
                    exit_code: int | None = 0) -> Completed:
        """The admin action's record is checked, and removed from the result's `stderr`: it repeats
        `arguments`, and so would satisfy assertions about warnings and errors."""
        completed = self.run_process([self.executable, *arguments], input_text, exit_code)
        if match := ADMIN_ACTION_PATTERN.search(completed.stderr):
            check_admin_record(json.loads(match[0]), arguments, completed.returncode)
            completed.stderr = completed.stderr.replace(match[0], "", 1)
        return completed

    def try_command(self, *arguments: str | Path, input_text: str = "") -> Completed:
        return self.run_command(*arguments, input_text=input_text, exit_code=None)

    def create_database(self, database_name: str, script: str = "") -> None:
        self.run_command("create", database_name)
        if script:
            self.run_command("sql", database_name, "-", input_text=script)

    def query_json(self, *arguments: str | Path) -> Any:
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def run_sql(self, database_name: str, sql: str) -> str:
        return self.run_command("sql", database_name, sql).stdout.strip()

    def run_shell(self, script: str, exit_code: int = 0) -> Completed:
        """Runs `script` in the sqlite3 shell, after loading the extension."""
        return self.run_process(["sqlite3"], f".load '{self.extension}'\n{script}", exit_code)

    def make_python_command(self, program: str) -> list[str | Path]:
        return [sys.executable, "-c", PYTHON_PROLOGUE + textwrap.dedent(program), self.extension]

    def run_python(self, program: str, exit_code: int | None = 0) -> Completed:
        """Runs `program` in a new process, after PYTHON_PROLOGUE."""
        return self.run_process(self.make_python_command(program), exit_code=exit_code)
