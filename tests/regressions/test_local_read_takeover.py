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
