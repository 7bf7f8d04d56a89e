"""With lease=on, a read takes the database over. That must not replace a local transaction."""

import signal
import threading
import time

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request

SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES (0)"
READER_PROGRAM = """
        import time
        connection = connect("acme", "&mode=ro&lease=on")
        connection.execute("SELECT * FROM notes").fetchall()
        print("ready")
        time.sleep(2)"""


def test_local_reader_replaces_no_writer(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    writer = deployment.start_python("""
        connection = connect("acme", timeout=30)
        connection.executescript("BEGIN IMMEDIATE; UPDATE notes SET body = 1")
        print("ready")
        input()
        connection.execute("COMMIT")""")
    deployment.run_python(READER_PROGRAM)
    writer.communicate("\n")
    assert writer.returncode == 0


@pytest.mark.parametrize("begin_sql, is_slow", [
    ("BEGIN", False), ("BEGIN IMMEDIATE", False), ("BEGIN IMMEDIATE", True),
], ids=["deferred", "immediate", "slow_takeover"])
def test_local_writer_waits_for_read_takeover(deployment: Deployment, begin_sql: str,
                                              is_slow: bool) -> None:
    deployment.import_database("acme", SCHEMA)
    awaits_takeover = threading.Event()

    def delay_takeover(request: MockRequest) -> MockResponse:
        if (awaits_takeover.is_set() and request.method == "PUT"
                and "acme/manifest" in request.target):
            awaits_takeover.clear()
            print(file=writer.stdin, flush=True)
            time.sleep(1.5 if is_slow else 0.1)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(delay_takeover).url
    writer = deployment.start_python(f"""
        connect("other").execute("CREATE TABLE calibrates_clock(id)")
        connection = connect("acme", timeout=30)
        connection.execute("SELECT * FROM notes").fetchall()
        print("ready")
        input()
        connection.executescript("{begin_sql}; UPDATE notes SET body = 1")
        input()
        connection.execute("COMMIT")""")
    awaits_takeover.set()
    deployment.run_python(READER_PROGRAM)
    assert not awaits_takeover.is_set()
    writer.communicate("\n")
    assert writer.returncode == 0


@pytest.mark.slow
def test_paused_reader_delays_every_write(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    is_paused = threading.Event()

    def pause_reader(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and "acme/manifest" in request.target and not is_paused.is_set():
            reader.send_signal(signal.SIGSTOP)
            is_paused.set()
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(pause_reader).url
    reader = deployment.start_python("""
        print("ready")
        input()""" + READER_PROGRAM)
    print(file=reader.stdin, flush=True)
    assert is_paused.wait(30)
    time.sleep(12)  # The reader's lease expires.
    min_seconds = deployment.run_python("""
        import timeit
        connection = connect("acme", timeout=0)
        print(min(timeit.repeat(lambda: connection.execute("INSERT INTO notes VALUES (1)"),
                                number=1, repeat=6)))""").stdout
    assert float(min_seconds) < 0.9


def block_manifest_writes(deployment: Deployment) -> tuple[threading.Event, threading.Event]:
    """Returns an event that the first manifest write of acme sets, and one that resumes all."""
    is_blocked, is_resumed = threading.Event(), threading.Event()

    def block_write(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and "acme/manifest" in request.target:
            is_blocked.set()
            is_resumed.wait(30)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(block_write).url
    return is_blocked, is_resumed


@pytest.mark.parametrize("begin_sql", ["BEGIN IMMEDIATE", "BEGIN; SELECT * FROM notes"],
                         ids=["immediate", "after_read"])
@pytest.mark.parametrize("busy_seconds", [0, 1.5])
def test_read_takeover_obeys_busy_timeout(deployment: Deployment, busy_seconds: float,
                                          begin_sql: str) -> None:
    deployment.import_database("acme", SCHEMA)
    is_blocked, is_resumed = block_manifest_writes(deployment)
    writer = deployment.start_python(f"""
        import time
        connect("other").execute("CREATE TABLE calibrates_clock(id)")
        connection = connect("acme", timeout={busy_seconds})
        connection.execute("SELECT * FROM notes").fetchall()
        print("ready")
        input()
        start_time = time.monotonic()
        try:
            connection.executescript("{begin_sql}; UPDATE notes SET body = 1")
            print("SQLITE_OK", time.monotonic() - start_time)
        except sqlite3.Error as error:
            print(error.sqlite_errorname, time.monotonic() - start_time)
        connection.rollback()
        connection.executescript("PRAGMA busy_timeout=30000; UPDATE notes SET body = 2")""")
    deployment.start_python(READER_PROGRAM + "; input()")
    assert is_blocked.wait(30) and writer.stdout
    print(file=writer.stdin, flush=True)
    result_name, wait_seconds = writer.stdout.readline().split()
    is_resumed.set()
    assert result_name == "SQLITE_BUSY"
    assert busy_seconds <= float(wait_seconds) < max(2 * busy_seconds, 1)
    assert writer.wait(60) == 0


def test_own_read_takeover_needs_no_busy_timeout(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    is_blocked, is_resumed = block_manifest_writes(deployment)
    writer = deployment.start_python("""
        connection = connect("acme", "&lease=on", timeout=0)
        connection.execute("SELECT * FROM notes").fetchall()
        print("ready")
        input()
        connection.execute("UPDATE notes SET body = 1")""")
    assert is_blocked.wait(30)
    print(file=writer.stdin, flush=True)
    time.sleep(0.3)
    is_resumed.set()
    assert writer.wait(60) == 0
    assert deployment.run_sql("acme", "SELECT body FROM notes") == "1"


@pytest.mark.slow
def test_stalled_read_takeover_replaces_no_writer(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    is_blocked, is_resumed = block_manifest_writes(deployment)
    deployment.start_python(READER_PROGRAM + "; input()")
    assert is_blocked.wait(30)
    writer = deployment.start_python("""
        connection = connect("acme", timeout=60)
        connection.executescript("BEGIN IMMEDIATE; UPDATE notes SET body = 1")
        print("ready")
        input()
        connection.execute("COMMIT")""")
    is_resumed.set()
    time.sleep(1)
    writer.communicate("\n")
    assert writer.returncode == 0


def test_read_takeover_calls_busy_handler(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    is_blocked, is_resumed = block_manifest_writes(deployment)
    writer = deployment.start_python("""
        import ctypes, time
        connect("other").execute("CREATE TABLE calibrates_clock(id)")
        library, handle = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
        library.sqlite3_open_v2(b"file:acme?vfs=coldpage", ctypes.byref(handle), 0x46, None)
        @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int)
        def handle_busy(_, retry_count):
            if retry_count == 0:
                print("busy")
            time.sleep(0.01)
            return 1
        library.sqlite3_busy_handler(handle, handle_busy, None)
        library.sqlite3_exec(handle, b"BEGIN; SELECT * FROM notes", None, None, None)
        print("ready")
        input()
        print(library.sqlite3_exec(handle, b"UPDATE notes SET body = 1; END", None, None, None))""")
    deployment.start_python(READER_PROGRAM + "; input()")
    assert is_blocked.wait(30) and writer.stdout
    print(file=writer.stdin, flush=True)
    first_line = writer.stdout.readline()
    is_resumed.set()
    assert [first_line, writer.stdout.readline()] == ["busy\n", "0\n"]
