"""Refused commits that a reservation does not prevent, or that it causes."""

import itertools
import sqlite3
import time

import pytest

from support.deployment import Deployment
from support.host_process import run_in_host_process, try_statements
from support.http_mock import MockRequest, MockResponse, forward_request

SCHEMA = "CREATE TABLE notes(body); CREATE TABLE events(id);"
COMPETING_SQL = "INSERT INTO events VALUES (1)"


@pytest.mark.parametrize("cause, blob_bytes", [
    ("takeover", 1), ("takeover", 40_000_000), ("size_limit", 1), ("size_limit", 100_000)],
    ids=["no_spill", "spill", "below_limit", "above_limit"])
@run_in_host_process
def test_large_refused_commit_saves_earlier_wal_file(deployment: Deployment, cause: str,
                                                     blob_bytes: int) -> None:
    deployment.create_database("acme", SCHEMA)
    if cause == "size_limit":
        deployment.run_command("configure", "acme", "--max-size=64KiB")
    path = deployment.create_file("local.db", "PRAGMA journal_mode=WAL; CREATE TABLE sent(id)")
    connection = sqlite3.connect(f"file:{path}", uri=True, isolation_level=None)
    for sql in ("ATTACH 'file:acme?vfs=coldpage' AS tenant", "BEGIN", "INSERT INTO sent VALUES (1)",
                f"INSERT INTO notes VALUES (zeroblob({blob_bytes}))"):
        connection.execute(sql)
    if cause == "takeover":
        deployment.run_sql("acme", COMPETING_SQL)
    try_statements(connection, "COMMIT")
    connection.rollback()
    [(local_count,)] = connection.execute("SELECT count(*) FROM sent")
    assert local_count == int(deployment.run_sql("acme", "SELECT count(*) FROM notes"))


@pytest.mark.parametrize("delayed_write_number", [1, 2], ids=["reservation", "commit"])
def test_expired_reservation_saves_earlier_wal_file(deployment: Deployment,
                                                    delayed_write_number: int) -> None:
    """One manifest write of the extension reaches the store only after a node's commit."""
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    path = deployment.create_file("local.db", "PRAGMA journal_mode=WAL; CREATE TABLE sent(id)")
    write_numbers = itertools.count(1)

    def run_gateway(request: MockRequest) -> MockResponse:
        if (request.method == "PUT" and request.target.endswith("/manifest")
                and next(write_numbers) == delayed_write_number):
            node.run_sql("acme", COMPETING_SQL)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    local_count = int(deployment.run_python(f"""
        connection = sqlite3.connect("file:{path}", uri=True, isolation_level=None)
        connection.executescript("ATTACH 'file:acme?vfs=coldpage' AS tenant; BEGIN;"
                                 "INSERT INTO sent VALUES (1); INSERT INTO notes VALUES (1)")
        try:
            connection.commit()
        except sqlite3.OperationalError:
            connection.rollback()
        print(*connection.execute("SELECT count(*) FROM sent").fetchone())""").stdout)
    assert node.run_sql("acme", "SELECT count(*) FROM notes") == [(local_count,)]


@pytest.mark.parametrize("template", ["BEGIN;\n{}\nCOMMIT;\n", "{}\n"],
                         ids=["transaction", "autocommit"])
def test_shell_import_hides_takeover(deployment: Deployment, template: str) -> None:
    """The first rows exceed the pipe's capacity, so the shell writes before the takeover."""
    deployment.create_database("acme", SCHEMA)
    producer = f"seq 50000; {deployment.executable} sql acme '{COMPETING_SQL}' >/dev/null"
    script = f".load {deployment.extension}\n.open file:acme?vfs=coldpage\n"
    script += template.format(f'.import --csv "|{producer}" notes')
    result = deployment.run_process(["sqlite3", "-bail"], script, exit_code=None)
    expected_count = 50_000 if result.returncode == 0 else 0
    assert int(deployment.run_sql("acme", "SELECT count(*) FROM notes")) == expected_count


@pytest.mark.slow
@pytest.mark.parametrize("pause_seconds", [2, 0], ids=["pause", "no_pause"])
def test_consecutive_reservations_starve_takeover(deployment: Deployment,
                                                  pause_seconds: float) -> None:
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    deployment.start_python(f"""
        import contextlib, time
        connection = connect("acme")
        connection.create_function("sleep", 1, time.sleep)
        connection.execute("INSERT INTO notes VALUES (1) RETURNING 1").fetchall()
        print("ready")
        while True:
            with contextlib.suppress(sqlite3.OperationalError):
                connection.execute("INSERT INTO notes VALUES (sleep(1.3)) RETURNING 1").fetchall()
            time.sleep({pause_seconds})""")
    for _ in range(3):
        time.sleep(0.3)
        assert node.send_sql("acme", COMPETING_SQL).error is None
