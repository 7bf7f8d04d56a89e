"""SIGTERM must fail no request, and a running node must stay a member."""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.node_limits import make_series
from support.processes import ServerProcess, measure_seconds, repeat_for, wait_until
from support.programs import Programs
from support.sockets import encode_request, start_request
from support.streams import CLOSE_REQUEST, Stream, encode_pipeline, make_sequence_request

WRITE_SQL = "INSERT INTO items VALUES (1)"


@pytest.fixture
def nodes(deployment: Deployment) -> list[Node]:
    deployment.rig.set_profile("reference")
    return deployment.start_nodes(3)


@pytest.fixture
def database_name(nodes: list[Node]) -> str:
    """A database of nodes[0]."""
    name = nodes[0].find_placed_name()
    nodes[0].create_database(name, "CREATE TABLE items(value); CREATE TABLE events(value)")
    return name


@pytest.mark.load
def test_sigterm_fails_deferred_transaction(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    time.sleep(3)
    owner.create_database(name, "CREATE TABLE items(value)")

    def run_transaction() -> str | None:
        stream = entry_node.open_stream(name)
        error_code = stream.run_each("BEGIN", "SELECT * FROM items")
        time.sleep(0.4)
        return error_code or stream.run_each(WRITE_SQL, "COMMIT")

    assert run_transaction() is None
    first_stream = entry_node.open_stream(name)
    assert first_stream.run_each("BEGIN", "SELECT * FROM items", WRITE_SQL) is None
    owner.process.terminate()
    time.sleep(0.2)
    with ThreadPoolExecutor() as executor:
        second_error_code = executor.submit(run_transaction)
        time.sleep(0.2)
        assert [first_stream.run_each("COMMIT"), second_error_code.result()] == [None, None]


def test_write_waits_for_queue_of_draining_owner(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")

    def run_slow_read(index: int) -> None:
        stream = entry_node.open_stream(name)
        stream.send_sql("BEGIN", f"SELECT value AS alias_{index} FROM items")
        time.sleep(0.9)
        stream.send_sql("COMMIT")

    with ThreadPoolExecutor(9) as executor:
        executor.map(run_slow_read, range(9))
        time.sleep(0.3)
        owner.process.terminate()
        time.sleep(0.3)
        start_time = time.monotonic()
        assert entry_node.send_sql(name, WRITE_SQL).error_code is None
        assert time.monotonic() - start_time < 6


def measure_write_during_drain(deployment: Deployment, *first_statements: str) -> float:
    """Returns the seconds of a write that follows 10 queued transactions, which must all commit."""
    owner, entry_node, _ = deployment.start_nodes(3, "--transaction-lease-time", "3s")
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")

    def run_transaction(_: int) -> str | None:
        stream = entry_node.open_stream(name)
        error_code = stream.run_each(*first_statements, "BEGIN", "SELECT * FROM items")
        time.sleep(0.8)
        return error_code or stream.run_each(WRITE_SQL, "COMMIT")

    with ThreadPoolExecutor(10) as executor:
        error_codes = executor.map(run_transaction, range(10))
        time.sleep(0.5)
        owner.process.terminate()
        wait_until(lambda: not owner.is_healthy())
        start_time = time.monotonic()
        entry_node.run_sql(name, WRITE_SQL)
        write_seconds = time.monotonic() - start_time
        assert list(error_codes) == [None] * 10
    assert entry_node.run_sql(name, "SELECT count(*) FROM items") == [(11,)]
    return write_seconds


@pytest.mark.slow
def test_queued_transactions_move_to_successor(deployment: Deployment) -> None:
    assert measure_write_during_drain(deployment) < 6


@pytest.mark.slow
def test_write_waits_for_queued_streams_with_settings(deployment: Deployment) -> None:
    assert measure_write_during_drain(deployment, "PRAGMA recursive_triggers = ON") < 6


@pytest.mark.slow
def test_write_waits_for_pooled_streams_with_settings(deployment: Deployment) -> None:
    """Three streams that cannot move keep beginning transactions for 10 s of the drain."""
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    streams = [entry_node.open_stream(name) for _ in range(3)]
    for stream in streams:
        stream.run_sql("PRAGMA recursive_triggers = ON")

    def run_transactions(stream: Stream) -> str | None:
        for _ in repeat_for(11):
            error_code = stream.run_each("BEGIN IMMEDIATE")
            time.sleep(0.2)
            if error_code := error_code or stream.run_each(WRITE_SQL, "COMMIT"):
                return error_code
        return stream.send_sql(CLOSE_REQUEST).error_code

    with ThreadPoolExecutor(len(streams)) as executor:
        error_codes = executor.map(run_transactions, streams)
        time.sleep(1)
        owner.process.terminate()
        wait_until(lambda: not owner.is_healthy())
        write_seconds = measure_seconds(entry_node.run_sql, name, WRITE_SQL)
        assert list(error_codes) == [None] * len(streams)
    assert write_seconds < 6


def commit_queue_during_drain(owner: Node, entry_node: Node) -> None:
    """Sends SIGTERM to `owner` while six deferred transactions are queued, which must commit."""
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")

    def run_transaction(_: int) -> str | None:
        stream = entry_node.open_stream(name)
        error_code = stream.run_each("BEGIN", "SELECT * FROM items")
        time.sleep(0.5)
        return error_code or stream.run_each(WRITE_SQL, "COMMIT")

    with ThreadPoolExecutor(6) as executor:
        error_codes = executor.map(run_transaction, range(6))
        time.sleep(0.7)
        owner.process.terminate()
        assert list(error_codes) == [None] * 6


@pytest.mark.slow
def test_drain_ends_before_rerouted_transaction(deployment: Deployment) -> None:
    owner, _ = deployment.start_nodes(2, "--transaction-lease-time", "3s")
    commit_queue_during_drain(owner, owner)


@pytest.mark.slow
def test_port_closes_during_rerouted_statement(deployment: Deployment) -> None:
    """The statement starts after --drain-time, and runs for longer than that, until cancelled."""
    owner, successor = deployment.start_nodes(
        2, "--transaction-lease-time", "10s", "--drain-time", "5s", "--drain-timeout", "60s")
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    first_stream, queued_stream = owner.open_stream(name), owner.open_stream(name)
    assert first_stream.run_each("BEGIN", "SELECT * FROM items") is None
    wait_until(lambda: owner.read_metric("coldpage_running_requests") == 0)
    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(queued_stream.run_each, "BEGIN", "SELECT * FROM items")
        wait_until(lambda: outcome.done() or owner.read_metric("coldpage_running_requests") == 1)
        owner.process.terminate()
        time.sleep(0.5)
        assert first_stream.run_each(WRITE_SQL, "COMMIT") is None
        assert outcome.result() is None
        for _ in repeat_for(7, 0.1):
            assert queued_stream.run_each("SELECT 1") is None
        outcome = executor.submit(queued_stream.run_each,
                                  f"{make_series(10**12)} SELECT count(*) FROM series")
        time.sleep(7)
        try:
            assert owner.send_request("GET", "/health").status == 503
        finally:
            wait_until(lambda: outcome.done() or successor.cancel_queries())
        assert outcome.result() == "CANCELLED"


@pytest.mark.slow
def test_queue_moves_to_previous_release(deployment: Deployment,
                                         previous_release: Programs) -> None:
    entry_node = deployment.start_node(executable=previous_release.executable)
    owner = deployment.start_node("--transaction-lease-time", "3s")
    time.sleep(2)  # The nodes identify each other's builds.
    commit_queue_during_drain(owner, entry_node)


@pytest.mark.slow
def test_first_read_follows_write_that_waited_for_release(deployment: Deployment) -> None:
    """The write waits for longer than its lease in the successor's transaction queue."""
    owner, entry_node = deployment.start_nodes(2, "--transaction-lease-time", "2s")
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    deployment.rig.set_profile("reference")
    first_stream = entry_node.open_stream(name)
    first_stream.run_sql("BEGIN IMMEDIATE")
    owner.process.terminate()
    time.sleep(0.3)
    with ThreadPoolExecutor() as executor:
        deferred_error_code = executor.submit(entry_node.open_stream(name).run_each, "BEGIN",
                                              "SELECT * FROM items", WRITE_SQL, "COMMIT")
        write_reply = executor.submit(entry_node.send_sql, name, WRITE_SQL)
        for _ in repeat_for(2.5, 0.1):
            first_stream.run_sql(WRITE_SQL)
        first_stream.run_sql("COMMIT")
    assert [write_reply.result().error_code, deferred_error_code.result()] == [None, None]


@pytest.mark.slow
@pytest.mark.parametrize("has_waiting_writer", [False, True])
def test_reader_expires_transaction_of_draining_owner(deployment: Deployment,
                                                      has_waiting_writer: bool) -> None:
    """Only a waiting writer may reduce the idle timeout of a write transaction to 2 s."""
    owner, entry_node = deployment.start_nodes(2, "--transaction-idle-timeout", "60s",
                                               "--drain-timeout", "60s")
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    idle_stream = entry_node.open_stream(name)
    idle_stream.run_sql("BEGIN", "INSERT INTO items VALUES ('idle')")
    owner.process.terminate()
    wait_until(lambda: entry_node.get_member_ids() == {entry_node.node_id})
    with ThreadPoolExecutor() as executor:
        read_error_code = executor.submit(entry_node.open_stream(name).run_each, "BEGIN",
                                          "SELECT * FROM items", "COMMIT")
        time.sleep(3)
        if has_waiting_writer:
            entry_node.run_sql(name, "INSERT INTO items VALUES ('waiting')")
        assert idle_stream.run_each("COMMIT") == ("STREAM_EXPIRED" if has_waiting_writer else None)
    assert read_error_code.result() is None
    expected_value = "waiting" if has_waiting_writer else "idle"
    assert entry_node.run_sql(name, "SELECT * FROM items") == [(expected_value,)]


@pytest.mark.slow
def test_deferred_writer_waits_for_idle_transaction_in_drain(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    entry_node.open_stream(name).run_sql("BEGIN", "INSERT INTO items VALUES ('idle')")
    owner.process.terminate()
    wait_until(lambda: entry_node.get_member_ids() == {entry_node.node_id})
    start_time = time.monotonic()
    assert entry_node.open_stream(name).run_each(
        "BEGIN", "SELECT * FROM items", "INSERT INTO items VALUES ('deferred')", "COMMIT") is None
    assert time.monotonic() - start_time < 6
    assert entry_node.run_sql(name, "SELECT * FROM items") == [("deferred",)]


@pytest.mark.load
def test_sigterm_fails_admin_requests(deployment: Deployment, nodes: list[Node]) -> None:
    path = deployment.create_file("acme.db", "CREATE TABLE notes AS SELECT randomblob(100000)")
    request = encode_request("PUT", "/admin/databases/uploaded/file", path.read_bytes())
    with start_request(nodes[0], request[:4096]) as connection:
        time.sleep(0.5)
        nodes[0].process.terminate()
        time.sleep(0.5)
        connection.sendall(request[4096:])
        creation_status = nodes[0].send_request("PUT", "/admin/databases/signup").status
        upload_response = http.client.HTTPResponse(connection)
        upload_response.begin()
    assert (upload_response.status, creation_status) == (200, 200)


@pytest.mark.load
def test_sigterm_fails_waiting_write(nodes: list[Node], database_name: str) -> None:
    """The transaction's 13 s are within --drain-timeout and the timeout of the writer lock."""
    stream = nodes[1].open_stream(database_name)
    stream.run_sql("BEGIN IMMEDIATE")
    nodes[0].process.terminate()
    time.sleep(0.3)
    with ThreadPoolExecutor() as executor:
        waiting_write = executor.submit(nodes[1].send_sql, database_name, WRITE_SQL)
        for _ in repeat_for(12.7, 0.1):
            assert stream.send_sql(WRITE_SQL).error_code is None
        assert stream.send_sql("COMMIT").error_code is None
    assert waiting_write.result().error_code is None


@pytest.mark.load
def test_sigterm_interrupts_script(nodes: list[Node], database_name: str) -> None:
    """The script takes about 7 s."""
    with ThreadPoolExecutor() as executor:
        script_reply = executor.submit(nodes[1].send_sql, database_name,
                                       make_sequence_request(f"{WRITE_SQL};" * 6000))
        time.sleep(0.5)
        nodes[0].process.terminate()
        while not script_reply.done():
            time.sleep(0.2)
            assert nodes[2].send_sql(database_name, "INSERT INTO events VALUES (1)").error is None
    assert script_reply.result().error_code is None
    assert nodes[1].run_sql(database_name, "SELECT count(*) FROM items") == [(6000,)]


@pytest.mark.load
def test_duplicate_node_id_displaces_node(deployment: Deployment, nodes: list[Node],
                                          database_name: str, tmp_path: Path) -> None:
    with suppress(RuntimeError):  # The process may refuse to start.
        deployment.exit_stack.callback(ServerProcess(
            [deployment.executable, "serve", "--listen", "127.0.0.1:0", "--node-id",
             nodes[0].node_id, "--cache-dir", tmp_path / "duplicate"],
            deployment.environment, tmp_path / "duplicate.log").kill)
    for _ in repeat_for(15, 0.3):
        nodes[1].get_member_ids()
        stream = nodes[1].open_stream(database_name)
        assert stream.send_sql("BEGIN IMMEDIATE", WRITE_SQL).error_code is None
        assert stream.send_sql("COMMIT").error_code is None
    assert nodes[0].is_healthy()


def test_finalize_beside_restarted_old_node(deployment: Deployment,
                                            previous_release: Programs) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    deployment.start_node()
    time.sleep(2)
    old_node.kill()
    deployment.start_node(node_id=old_node.node_id, address=old_node.address,
                          executable=previous_release.executable)
    time.sleep(1)
    assert deployment.try_command("upgrade", "--finalize").returncode != 0


def test_damaged_listing_allows_finalize(deployment: Deployment,
                                         previous_release: Programs) -> None:
    """The store damages a random byte. A long node id makes it likely to be in the lease's key."""
    previous_release.create_database("acme")
    deployment.start_node(node_id="n" * 120, executable=previous_release.executable)
    time.sleep(2)
    deployment.run_command("upgrade", "--finalize", exit_code=4)
    for _ in zip(range(300), repeat_for(70)):
        with deployment.rig.inject_fault("damaged_body", method="LIST", key="*nodes/*", count=2):
            assert deployment.try_command("upgrade", "--finalize").returncode != 0


def test_finalize_saved_with_exit_4(deployment: Deployment, previous_release: Programs) -> None:
    previous_release.create_database("acme")
    deployment.run_sql("acme", "CREATE TABLE notes(body)")
    earlier_status = deployment.run_command("upgrade").stdout
    with deployment.rig.inject_fault("lost_reply", method="PUT", key="*/format"):
        exit_code = deployment.try_command("upgrade", "--finalize").returncode
    assert exit_code in (0, 5) or deployment.run_command("upgrade").stdout == earlier_status


@pytest.mark.slow
def test_entry_node_check_revokes_slow_lease(deployment: Deployment) -> None:
    """The owner cannot connect to the entry node, whose store requests take 1.5 s."""
    options = ["--transaction-idle-timeout", "60s"]
    owner, proxy = deployment.start_node(*options), deployment.start_proxy()
    entry_node = deployment.start_node("--advertise", proxy.url, *options)
    proxy.server_port = entry_node.port
    wait_until(lambda: all(len(node.get_member_ids()) == 2 for node in (owner, entry_node)))
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    baton = owner.open_stream(name).send_sql("BEGIN", WRITE_SQL).body["baton"]
    proxy.is_closing_connections = True
    deployment.rig.add_fault("delay", user_agent=f"coldpage/{entry_node.node_id}", delay_ms=1500)
    headers = {"X-Libsql-Client-Version": "libsql-remote-0.9.0"}  # The native libsql package.
    for index, node in enumerate([entry_node, owner] * 6):
        response = node.send_request("POST", f"/db/{name}/v3/pipeline",
                                     encode_pipeline(WRITE_SQL, baton=baton), headers=headers)
        assert response.status == 200
        baton = response.parse_json()["baton"]
        time.sleep(0.1 * index)  # Varies the offset from the entry node's lease polls.
