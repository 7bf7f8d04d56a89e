"""Writes resume within the documented times after a fault of a node or the store."""

import http.client
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Sequence

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.node_limits import count_running_requests, make_series, send_statement
from support.processes import measure_seconds, poll_until, repeat_for, wait_until
from support.sockets import encode_request, start_request
from support.streams import encode_pipeline

pytestmark = pytest.mark.slow

INSERT_SQL = "INSERT INTO items(name) VALUES ('a')"
QUEUED_REQUEST_COUNT = 12


def is_write_saved(node: Node, database_name: str, timeout_seconds: float) -> bool:
    """Repeats a write until it succeeds, or `timeout_seconds` have elapsed."""
    deadline = time.monotonic() + timeout_seconds
    try:
        return poll_until(lambda: not node.send_sql(
            database_name, INSERT_SQL,
            timeout_seconds=max(0.01, deadline - time.monotonic())).error, timeout_seconds)
    except TimeoutError:
        return False


def pause_entry_node_with_queued_requests(deployment: Deployment, node_count: int, *statements: str,
                                          options: Sequence[str] = ()) -> tuple[Node, str]:
    """Returns the owner and the database, whose first transaction has just been rolled back."""
    owner, entry_node, *_ = deployment.start_nodes(node_count, *options)
    name = owner.find_placed_name()
    owner.create_items_database(name)
    first_stream = owner.open_stream(name)
    first_stream.send_sql(*statements)
    request = encode_request("POST", f"/db/{name}/v3/pipeline", encode_pipeline(*statements))
    for _ in range(QUEUED_REQUEST_COUNT):
        deployment.exit_stack.enter_context(start_request(entry_node, request))
    poll_until(lambda: count_running_requests(owner) >= QUEUED_REQUEST_COUNT, 1)
    entry_node.pause()
    first_stream.send_sql("ROLLBACK")
    return owner, name


@pytest.mark.parametrize("node_count", [2, 3])
def test_paused_entry_node_blocks_no_write(deployment: Deployment, node_count: int) -> None:
    """If each transaction kept the writer lock for 2 s, the write would time out behind them."""
    owner, name = pause_entry_node_with_queued_requests(deployment, node_count, "BEGIN IMMEDIATE")
    assert is_write_saved(owner, name, 18)


def test_paused_entry_node_delays_no_deferred_transaction(deployment: Deployment) -> None:
    """If each transaction kept its permit for 4 s, the next one would wait for 40 s."""
    statements = ["BEGIN", "SELECT * FROM items"]
    owner, name = pause_entry_node_with_queued_requests(
        deployment, 3, *statements, options=["--transaction-lease-time", "4s"])
    assert measure_seconds(owner.open_stream(name).run_sql, *statements) < 15


def test_closed_port_of_draining_entry_node_ends_no_transaction(deployment: Deployment) -> None:
    owner, entry_node, _ = deployment.start_nodes(3, "--drain-timeout", "8s")
    name = owner.find_placed_name()
    owner.create_items_database(name)
    lock_holder = owner.open_stream(name)
    lock_holder.run_sql("BEGIN IMMEDIATE")
    stream = entry_node.open_stream(name)

    def is_port_closed() -> bool:
        lock_holder.run_sql("SELECT 1")  # A contended transaction expires after 2 s without one.
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", entry_node.port)) != 0

    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(stream.run_sql, "BEGIN IMMEDIATE", INSERT_SQL)
        wait_until(lambda: count_running_requests(owner) > 0)
        entry_node.process.terminate()
        wait_until(is_port_closed)
        for _ in range(10):
            time.sleep(0.1)
            lock_holder.run_sql("SELECT 1")
        lock_holder.run_sql("ROLLBACK")
        request.result()
    owner.run_sql(name, "COMMIT", baton=stream.baton)
    assert owner.run_sql(name, "SELECT count(*) FROM items") == [(2,)]


def test_failover_on_slow_store(deployment: Deployment) -> None:
    owner, entry_node, _ = deployment.start_nodes(3)
    name = owner.find_placed_name()
    owner.create_items_database(name)
    deployment.rig.add_fault("delay", delay_ms=1000)
    time.sleep(8)
    entry_node.send_sql(name, INSERT_SQL)
    owner.kill()
    assert is_write_saved(entry_node, name, 60)
    # Without that confirmation, the revocation follows seven further reads of the lease.
    assert any(f"{owner.node_id} is unreachable, also for other members" in node.read_log()
               for node in deployment.nodes)


def test_write_resumes_after_unanswered_manifest_writes(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_items_database("acme")
    with deployment.rig.inject_fault("delay", delay_ms=600_000, method="PUT", key="*/manifest"):
        deployment.exit_stack.enter_context(closing(send_statement(node, "acme", INSERT_SQL)))
        time.sleep(17)
    assert is_write_saved(node, "acme", 10)


def test_resent_write_keeps_its_deadline(deployment: Deployment) -> None:
    """Without the pause, the write gets SQLITE_BUSY after 30 s."""
    owner, entry_node, _ = deployment.start_nodes(3)
    name = owner.find_placed_name()
    owner.create_items_database(name)
    lock_holder = owner.open_stream(name)
    lock_holder.send_sql("BEGIN", "SELECT * FROM items")
    lock_holder.send_sql(INSERT_SQL)

    def keep_lock(duration_seconds: float) -> None:
        for _ in repeat_for(duration_seconds, interval_seconds=0.2):
            lock_holder.send_sql("SELECT 1")

    with closing(send_statement(entry_node, name, INSERT_SQL)) as connection:
        keep_lock(5)
        owner.pause()
        time.sleep(0.35)
        owner.resume()
        keep_lock(35)
        assert select.select([connection.sock], [], [], 0)[0]
        assert b"COMMIT_OUTCOME_UNKNOWN" not in connection.getresponse().read()


def test_query_timeout_includes_earlier_hops(deployment: Deployment) -> None:
    node = deployment.start_node("--query-timeout", "100s")
    node.create_items_database("acme")
    sql = f"{make_series(10**12)} SELECT count(*) FROM series"
    start_time = time.monotonic()
    with closing(http.client.HTTPConnection(node.url.removeprefix("http://"),
                                            timeout=60)) as connection:
        connection.request("POST", "/db/acme/v3/pipeline", encode_pipeline(sql),
                           {"Coldpage-Target-Node": node.node_id, "Connection": "close",
                            "Coldpage-Elapsed-Time": "99000"})
        assert b"LIMIT_EXCEEDED" in connection.sock.makefile("rb").read()
    assert time.monotonic() - start_time < 50
