"""Beside a node, the extension reserves a database before a commit whose refusal comes too late."""

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.processes import wait_until

SCHEMA = "CREATE TABLE notes AS SELECT 'old' AS body; CREATE TABLE events(id)"
NODE_WRITE_SQL = "INSERT INTO events VALUES (1)"
POLL_SQL = "DELETE FROM notes WHERE 0 RETURNING body"


def share_database(deployment: Deployment) -> tuple[Node, sqlite3.Connection]:
    """The node has never used the database."""
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    return node, open_database("acme")


def read_manifest(deployment: Deployment) -> dict[str, bytes]:
    return deployment.rig.read_objects("acme/manifest")


@pytest.mark.load
@run_in_host_process
def test_node_waits_for_ignored_commit(deployment: Deployment) -> None:
    node, connection = share_database(deployment)
    cursor = connection.execute("INSERT INTO notes VALUES ('new'), ('new') RETURNING body")
    with ThreadPoolExecutor() as executor:
        node_write = executor.submit(node.run_sql, "acme", NODE_WRITE_SQL)
        time.sleep(0.3)
        cursor.close()
        node_write.result()
    assert deployment.run_sql("acme", "SELECT min(body) FROM notes, events") == "new"


@run_in_host_process
def test_reservation_of_open_cursor_expires(deployment: Deployment) -> None:
    node, connection = share_database(deployment)
    cursor = connection.execute("INSERT INTO notes VALUES (1), (2) RETURNING body")
    node.run_sql("acme", NODE_WRITE_SQL)
    with pytest.raises(sqlite3.OperationalError):
        cursor.fetchall()


@run_in_host_process
def test_statements_without_changes_starve_no_node(deployment: Deployment) -> None:
    node, connection = share_database(deployment)
    with ThreadPoolExecutor() as executor:
        node_write = executor.submit(lambda: [node.run_sql("acme", NODE_WRITE_SQL)
                                              for _ in range(3)])
        while not node_write.done():
            connection.execute(POLL_SQL).fetchall()
            time.sleep(0.02)
        node_write.result()
    assert deployment.run_sql("acme", "SELECT count(*) FROM events") == "3"


@run_in_host_process
def test_store_without_node_writes_no_reservation(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    connection = open_database("acme")
    manifest = read_manifest(deployment)
    cursor = connection.execute("INSERT INTO notes VALUES (1), (2) RETURNING body")
    assert manifest and read_manifest(deployment) == manifest
    cursor.close()
    assert read_manifest(deployment) != manifest


def start_poller(deployment: Deployment) -> Callable[[], None]:
    """Returns a function that makes another process of this machine reserve the database."""
    process = deployment.start_python(f"""
        connection = connect("acme")
        print("ready")
        for _ in sys.stdin:
            print(connection.execute("{POLL_SQL}").fetchall())""")

    def poll() -> None:
        print(file=process.stdin, flush=True)
        assert process.stdout and process.stdout.readline() == "[]\n"

    return poll


@pytest.mark.parametrize("is_poller_owner", [False, True])
@pytest.mark.parametrize("statements", [
    ["BEGIN", NODE_WRITE_SQL, "COMMIT"], [f"{NODE_WRITE_SQL} RETURNING id"]],
    ids=["transaction", "returning"])
@run_in_host_process
def test_statement_without_changes_fails_no_local_writer(
        deployment: Deployment, statements: list[str], is_poller_owner: bool) -> None:
    _, connection = share_database(deployment)
    poll = start_poller(deployment)
    if is_poller_owner:
        poll()
        wait_until(lambda: try_statements(connection, "BEGIN IMMEDIATE", "ROLLBACK") == [])
    cursor = connection.execute("SELECT * FROM sqlite_schema")
    poll()
    assert not isinstance(try_statements(connection, *statements), str)
    cursor.close()
    assert deployment.run_sql("acme", "SELECT count(*) FROM events") == "1"


@run_in_host_process
def test_flush_of_previous_owner_fails_no_reservation(deployment: Deployment) -> None:
    _, connection = share_database(deployment)
    # The owner's flush uploads objects, while its commits only write the manifest.
    deployment.rig.add_fault("delay", method="PUT", key="*/objects/*", delay_ms=1000)
    deployment.start_python("""
        connection = connect("acme")
        for _ in range(5):
            connection.execute("INSERT INTO notes VALUES (randomblob(30000))")
        print("ready")
        input()""")
    manifest = read_manifest(deployment)
    cursor = connection.execute("SELECT * FROM sqlite_schema")  # It keeps the earlier manifest.
    wait_until(lambda: read_manifest(deployment) != manifest)
    assert try_statements(connection, f"{NODE_WRITE_SQL} RETURNING id") == [(1,)]
    cursor.close()
    assert deployment.run_sql("acme", "SELECT count(*) FROM events") == "1"


@pytest.mark.load
@pytest.mark.parametrize("uses_node", [False, True], ids=["command", "node"])
def test_consecutive_reservations_starve_no_writer(deployment: Deployment, uses_node: bool) -> None:
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    deployment.rig.add_fault("delay", method="GET", key="*/manifest", delay_ms=3)
    process = deployment.start_python("""
        import select, time
        connection, row_count = connect("acme"), 0
        print("ready")
        while not select.select([sys.stdin], [], [], 0)[0]:
            cursor = connection.execute("INSERT INTO notes VALUES (1), (2) RETURNING body")
            time.sleep(0.3)
            row_count += len(cursor.fetchall())
        print(row_count)""")
    for _ in range(3):
        time.sleep(0.4)
        (node if uses_node else deployment).run_sql("acme", NODE_WRITE_SQL)
    row_count = process.communicate("\n")[0].strip()
    assert deployment.run_sql("acme", "SELECT count(*) - 1 FROM notes") == row_count


def test_node_transaction_beside_a_busy_program(deployment: Deployment) -> None:
    """The node cannot repeat an interactive transaction, so it takes over at its start."""
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    process = deployment.start_python("""
        connection = connect("acme")
        connection.execute("INSERT INTO notes VALUES (1)")
        print("ready")
        input()
        print("writing", flush=True)
        connection.execute("INSERT INTO notes VALUES (2)")""")
    stream = node.open_stream("acme")
    assert stream.send_sql("BEGIN IMMEDIATE", NODE_WRITE_SQL).error_code is None
    print(file=process.stdin, flush=True)
    assert process.stdout and process.stdout.readline() == "writing\n"
    time.sleep(0.3)
    assert stream.send_sql("COMMIT").error_code is None
    assert process.wait() == 0
    assert node.run_sql("acme", "SELECT count(*) FROM notes, events") == [(3,)]
