"""An outage of a throttling store must not multiply the requests of cached reads."""

import http.client
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from typing import Iterator

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.processes import wait_until
from support.streams import CLOSE_REQUEST, encode_pipeline

DATABASE_COUNT = 16
READ_COUNT = 160
BACKLOG_COUNT = 48
THROTTLED_LOAD_STATE = 3


def start_owners(deployment: Deployment, node_count: int = 2) -> tuple[list[Node], list[str]]:
    """Returns the nodes, and the names of the databases that they own."""
    nodes = [deployment.start_node("--no-index-preload") for _ in range(node_count)]
    wait_until(lambda: all(len(node.get_member_ids()) == node_count for node in nodes))
    names = [f"tenant-{index}" for index in range(DATABASE_COUNT)]
    for name in names:
        nodes[0].create_database(name)
        nodes[0].run_sql(name, "CREATE TABLE t AS SELECT 7 AS value")
    return nodes, names


def test_reads_in_outage_do_not_multiply_requests(deployment: Deployment) -> None:
    nodes, names = start_owners(deployment)
    with ThreadPoolExecutor(READ_COUNT) as executor:
        with deployment.rig.inject_fault("error", method="GET", status=503):
            reads = []
            for index in range(READ_COUNT):
                node = nodes[index // DATABASE_COUNT % 2]
                reads.append(executor.submit(node.run_sql, names[index % DATABASE_COUNT],
                                             "SELECT value FROM t"))
                time.sleep(0.02)
            throttled_count = deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"]
        assert [read.result() for read in reads] == [[(7,)]] * READ_COUNT
    assert throttled_count < 2 * READ_COUNT


@contextmanager
def expire_lease_in_outage(deployment: Deployment, node: Node) -> Iterator[None]:
    """Throttles every store request, and enters once `node` has a backlog and no lease."""
    with ThreadPoolExecutor(BACKLOG_COUNT) as executor, ExitStack() as faults:
        # Status 500 does not start the router's wait, so these requests reach the store.
        with deployment.rig.inject_fault("error", status=500):
            wait_until(lambda: not node.is_healthy())
            for index in range(BACKLOG_COUNT):
                executor.submit(node.send_sql, f"missing-{index}", "SELECT 1")
            wait_until(lambda: node.read_metric("coldpage_running_requests") >= BACKLOG_COUNT)
            faults.enter_context(deployment.rig.inject_fault("error", status=503))
        wait_until(lambda: node.read_metric("coldpage_load_state") == THROTTLED_LOAD_STATE)
        yield


def test_reads_wait_after_the_lease_has_expired(deployment: Deployment) -> None:
    (node, _), names = start_owners(deployment)
    with ThreadPoolExecutor(DATABASE_COUNT) as executor:
        with expire_lease_in_outage(deployment, node):
            running_count = node.read_metric("coldpage_running_requests")
            reads = [executor.submit(node.run_sql, name, "SELECT value FROM t") for name in names]
            time.sleep(1)
            started_count = node.read_metric("coldpage_running_requests") - running_count
        assert [read.result() for read in reads] == [[(7,)]] * DATABASE_COUNT
    assert started_count < DATABASE_COUNT / 2


def test_disconnect_ends_the_wait_of_a_request(deployment: Deployment) -> None:
    (node, _), names = start_owners(deployment)
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.url).netloc, timeout=10)
    with closing(connection), expire_lease_in_outage(deployment, node):
        connection.request("POST", f"/db/{names[0]}/v3/pipeline",
                           encode_pipeline("UPDATE t SET value = 8", CLOSE_REQUEST))
        time.sleep(0.5)
        connection.sock.shutdown(socket.SHUT_WR)
        assert b"the client disconnected" in connection.getresponse().read()
    assert node.run_sql(names[0], "SELECT value FROM t") == [(7,)]


@pytest.mark.slow
def test_waiting_reads_succeed_while_only_writes_are_throttled(deployment: Deployment) -> None:
    (node,), names = start_owners(deployment, node_count=1)
    node.create_database("written", "CREATE TABLE t(value)")
    with ThreadPoolExecutor(DATABASE_COUNT + 1) as executor:
        with deployment.rig.inject_fault("error", method="PUT", status=503):
            # A failed commit makes the node renew its lease, which fails too.
            executor.submit(node.send_sql, "written", "CREATE TABLE u(value)")
            wait_until(lambda: not node.is_healthy())
            with expire_lease_in_outage(deployment, node):
                reads = [executor.submit(node.run_sql, name, "SELECT value FROM t")
                         for name in names]
                time.sleep(1)
            assert [read.result() for read in reads] == [[(7,)]] * DATABASE_COUNT
