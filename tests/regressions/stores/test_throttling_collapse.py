"""Nodes on a store that is slow, throttles, or is in an outage."""

import http.client
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.haproxy import run_haproxy
from support.hrana import send_request
from support.processes import wait_until
from support.streams import CLOSE_REQUEST, encode_pipeline

DATABASE_COUNT = 16
READ_COUNT = 160
STARTUP_SECONDS = 6.5  # A new node serves for 6 s without a lease.
OUTAGE_MESSAGE = "the store is in an outage"


def start_owners(deployment: Deployment, node_count: int = 2) -> tuple[list[Node], list[str]]:
    """Returns the nodes, and the names of the databases that they own."""
    nodes = [deployment.start_node("--no-index-preload") for _ in range(node_count)]
    wait_until(lambda: all(len(node.get_member_ids()) == node_count for node in nodes))
    names = [f"tenant-{index}" for index in range(DATABASE_COUNT)]
    for name in names:
        nodes[0].create_database(name)
        nodes[0].run_sql(name, "CREATE TABLE t AS SELECT 7 AS value")
    return nodes, names


def read_until_accepted(node: Node, name: str) -> object:
    """Repeats a read while the node refuses it for a long outage."""
    while OUTAGE_MESSAGE in str(reply := node.send_sql(name, "SELECT value FROM t")):
        time.sleep(0.2)
    return reply.get_rows()


def has_lease(node: Node) -> bool:
    return node.read_metric("coldpage_has_valid_lease") == 1


def is_cut_off(node: Node) -> bool:
    return "Coldpage-Stalled" in node.send_request("GET", "/internal/probe").headers


def test_reads_in_outage_do_not_multiply_requests(deployment: Deployment) -> None:
    nodes, names = start_owners(deployment)
    with ThreadPoolExecutor(READ_COUNT) as executor:
        with deployment.rig.inject_fault("error", method="GET", status=503):
            reads = []
            for index in range(READ_COUNT):
                node = nodes[index // DATABASE_COUNT % 2]
                name = names[index % DATABASE_COUNT]
                reads.append(executor.submit(read_until_accepted, node, name))
                time.sleep(0.02)
            throttled_count = deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"]
        assert [read.result() for read in reads] == [[(7,)]] * READ_COUNT
    assert throttled_count < 2 * READ_COUNT


@pytest.mark.parametrize("action", ["error", "blackhole"])
def test_long_outage_refuses_requests_through_haproxy(deployment: Deployment, action: str) -> None:
    nodes, names = start_owners(deployment)
    with run_haproxy(nodes, deployment.work_directory) as url:
        with deployment.rig.inject_fault(action):
            time.sleep(STARTUP_SECONDS)
            wait_until(lambda: not any(has_lease(node) for node in nodes))
            for name in names:
                response = send_request("POST", f"{url}/db/{name}/v3/pipeline",
                                        encode_pipeline("UPDATE t SET value = 8", CLOSE_REQUEST))
                assert (response.status, response.parse_json()["code"]) == (503, "UNAVAILABLE")
                assert OUTAGE_MESSAGE in response.parse_json()["message"]
            assert all(node.is_healthy() for node in nodes)
        assert all(read_until_accepted(nodes[0], name) == [(7,)] for name in names)
    assert nodes[1].run_sql(names[0], "UPDATE t SET value = 9 RETURNING value") == [(9,)]


def test_throttled_leases_fail_no_health_check(deployment: Deployment) -> None:
    nodes, names = start_owners(deployment)
    with deployment.rig.inject_fault("error", key="*nodes/*", status=503):
        end_time = time.monotonic() + STARTUP_SECONDS
        while time.monotonic() < end_time or any(has_lease(node) for node in nodes):
            assert any(node.is_healthy() for node in nodes)
            time.sleep(0.02)
        wait_until(lambda: all(node.is_healthy() for node in nodes))
        assert all(read_until_accepted(nodes[0], name) == [(7,)] for name in names)


def disconnect_in_outage(deployment: Deployment, node: Node, name: str) -> str:
    """Sends a write in a new outage, closes its side of the connection, and returns the reply."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.url).netloc, timeout=10)
    with closing(connection), deployment.rig.inject_fault("error", status=503):
        wait_until(lambda: is_cut_off(node))
        time.sleep(1)
        connection.request("POST", f"/db/{name}/v3/pipeline",
                           encode_pipeline("UPDATE t SET value = 8", CLOSE_REQUEST))
        time.sleep(0.3)
        connection.sock.shutdown(socket.SHUT_WR)
        return connection.getresponse().read().decode()


def test_disconnect_ends_the_wait_of_a_request(deployment: Deployment) -> None:
    (node, _), names = start_owners(deployment)
    # On a slow machine, the refusal of a long outage can precede the disconnect.
    for _ in range(3):
        body = disconnect_in_outage(deployment, node, names[0])
        assert read_until_accepted(node, names[0]) == [(7,)]
        if OUTAGE_MESSAGE not in body:
            break
    assert "the client disconnected" in body


@pytest.mark.slow
def test_waiting_reads_succeed_while_only_writes_are_throttled(deployment: Deployment) -> None:
    (node,), names = start_owners(deployment, node_count=1)
    node.create_database("written", "CREATE TABLE t(value)")
    with ThreadPoolExecutor(DATABASE_COUNT + 1) as executor:
        with deployment.rig.inject_fault("error", method="PUT", status=503):
            # A failed commit makes the node renew its lease, which fails too.
            executor.submit(node.send_sql, "written", "CREATE TABLE u(value)")
            wait_until(lambda: not has_lease(node))
            with deployment.rig.inject_fault("error", status=503):
                time.sleep(1.5)
                reads = [executor.submit(read_until_accepted, node, name) for name in names]
                time.sleep(0.5)
            assert [read.result() for read in reads] == [[(7,)]] * DATABASE_COUNT
            assert node.is_healthy()


def test_cached_reads_on_a_slow_store_make_no_request(deployment: Deployment) -> None:
    (node,), names = start_owners(deployment, node_count=1)
    with deployment.rig.inject_fault("delay", delay_ms=600):
        time.sleep(1)  # The last prompt poll has then expired.

        def are_reads_local() -> bool:
            start_count = node.read_metric("coldpage_validated_reads_total")
            assert all(node.run_sql(name, "SELECT value FROM t") == [(7,)] for name in names[:2])
            return node.read_metric("coldpage_validated_reads_total") == start_count

        wait_until(are_reads_local)
    assert node.read_metric("coldpage_lease_reads_total") > 0
