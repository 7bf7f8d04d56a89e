"""Runs the body of a test in a forked process that has loaded the extension.

The extension keeps its stores and threads until its process exits, so pytest must not load it.
"""

import functools
import multiprocessing
import os
import signal
import sqlite3
import sys
import traceback
from contextlib import closing, suppress
from typing import Any, Callable

from support.deployment import Deployment
from support.hrana import Row

HOST_TIMEOUT_SECONDS = 300.0
OTHER_EXCEPTION_EXIT_CODE = 2


def open_database(name: str, parameters: str = "", **options: Any) -> sqlite3.Connection:
    """Opens a database in autocommit mode. `parameters` starts with "&"."""
    return sqlite3.Connection(f"file:{name}?vfs=coldpage{parameters}", uri=True,
                              isolation_level=None, **options)


def try_statements(connection: sqlite3.Connection, *statements: str) -> list[Row] | str:
    """Returns the rows of the last statement, or the name of the first error."""
    try:
        return [connection.execute(sql).fetchall() for sql in statements][-1]
    except sqlite3.Error as error:
        return error.sqlite_errorname


def load_extension(deployment: Deployment) -> None:
    os.environ.clear()
    os.environ.update(deployment.environment)
    with closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(str(deployment.extension))


def run_in_host_process(test: Callable[..., None]) -> Callable[..., None]:
    """Decorates a test that has the fixture `deployment`. A crash counts as a failed assertion."""

    @functools.wraps(test)
    def run_test(deployment: Deployment, **fixtures: Any) -> None:
        traceback_path = deployment.work_directory / "traceback.log"
        traceback_path.touch()

        def run_host() -> None:
            os.setpgid(0, 0)
            try:
                load_extension(deployment)
                test(deployment=deployment, **fixtures)
            except BaseException as error:
                traceback_path.write_text(f"{error}\n{traceback.format_exc()}")
                sys.exit(1 if isinstance(error, AssertionError) else OTHER_EXCEPTION_EXIT_CODE)

        host = multiprocessing.get_context("fork").Process(target=run_host)
        host.start()
        assert host.pid is not None
        try:
            host.join(HOST_TIMEOUT_SECONDS)
            exit_code = host.exitcode
        finally:
            with suppress(ProcessLookupError):  # The group has the processes that `test` started.
                os.killpg(host.pid, signal.SIGKILL)
            host.join()
        if exit_code != 0:
            is_assertion = exit_code not in (None, OTHER_EXCEPTION_EXIT_CODE)
            raise (AssertionError if is_assertion else RuntimeError)(
                f"exit_code={exit_code}: {traceback_path.read_text()}")

    return run_test
