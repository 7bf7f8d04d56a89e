"""Feeds, replicas, past versions, jobs and forwarded replies stay within a node's limits."""

import json
import socket
import time
from contextlib import ExitStack

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.node_limits import (MemoryMonitor, check_other_tenant, create_tenants, make_series,
                                 run_concurrently)
from support.processes import wait_until
from support.sockets import encode_request, start_request
from support.streams import CLOSE_REQUEST, encode_pipeline

pytestmark = pytest.mark.load
MEMORY_LIMIT_MIB = 256
MAX_PEAK_MIB = MEMORY_LIMIT_MIB * 5 // 4


def start_limited_node(deployment: Deployment) -> Node:
    return deployment.start_node("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", "--threads", "2")


@pytest.fixture
def node(deployment: Deployment) -> Node:
    started_node = start_limited_node(deployment)
    create_tenants(started_node)
    return started_node


def insert_rows(node: Node, row_count: int) -> None:
    node.run_sql("heavy", f"{make_series(row_count)} INSERT INTO items SELECT randomblob(1000) "
                          "FROM series")


def start_unread_requests(exit_stack: ExitStack, node: Node, request: bytes,
                          count: int) -> list[socket.socket]:
    """Returns the connections with status 200. All others are refused for load."""
    connections = []
    for _ in range(count):
        connection = exit_stack.enter_context(start_request(node, request))
        status_line = connection.recv(12)
        assert status_line in (b"HTTP/1.1 200", b"HTTP/1.1 503")
        connections += [connection] if status_line.endswith(b"200") else []
    return connections


def check_slow_clients(node: Node, request: bytes, count: int) -> None:
    monitor = MemoryMonitor(node)
    with ExitStack() as exit_stack:
        assert start_unread_requests(exit_stack, node, request, count)
        time.sleep(1.1)  # Only a response that has waited for 1 s yields its memory.
        check_other_tenant(node)
    assert monitor.peak_mib <= MAX_PEAK_MIB


def test_unread_frames(node: Node) -> None:
    generation = node.send_request("GET", "/db/heavy/info").parse_json()["current_generation"]
    insert_rows(node, 4500)
    check_slow_clients(node, encode_request("GET", f"/db/heavy/sync/{generation}/1/1025"), 150)


def test_unread_forwarded_replies(deployment: Deployment, node: Node) -> None:
    node.run_sql("heavy", "INSERT INTO items VALUES (randomblob(8000000))")
    nodes = [node, start_limited_node(deployment)]
    nodes.remove(deployment.find_placement_node("heavy", node))
    if nodes[0] is node:  # It has owned the database so far.
        node.send_request("POST", "/internal/release/heavy")
    body = encode_pipeline("DELETE FROM items WHERE 0", "SELECT body FROM items", CLOSE_REQUEST)
    check_slow_clients(nodes[0], encode_request("POST", "/db/heavy/v3/pipeline", body), 50)


def test_idle_followers_of_large_schema(node: Node) -> None:
    for index in range(10):
        node.run_sql("heavy", f"CREATE VIEW view{index} AS SELECT /* {'x' * 1_000_000} */ 1 AS one")
    version = node.call_admin("GET", "heavy/versions")[-1]["version"]
    insert_rows(node, 1)
    request = encode_request("GET", f"/db/heavy/changes?since={version}&follow=true")
    check_slow_clients(node, request, 30)


def test_concurrent_past_versions(node: Node) -> None:
    insert_rows(node, 4000)
    for index in range(800):
        node.run_sql("heavy", "UPDATE items SET body = randomblob(1000) "
                              f"WHERE rowid / 20 = {index % 200}")
    versions = node.call_admin("GET", "heavy/versions")[-700:]
    monitor = MemoryMonitor(node)
    body = encode_pipeline("SELECT count(*) FROM items", CLOSE_REQUEST)
    paths = [f"/db/heavy/v3/pipeline?version={entry['version']}" for entry in versions[::6]]
    statuses = run_concurrently(lambda index: node.send_request("POST", paths[index], body).status,
                                110)
    assert 200 in statuses and set(statuses) <= {200, 503}
    assert monitor.peak_mib <= MAX_PEAK_MIB


def test_job_keeps_no_discarded_rows(node: Node) -> None:
    for index in range(14):
        node.create_database(f"tenant{index}", "CREATE TABLE items(body)")
    monitor = MemoryMonitor(node)
    sql = f"INSERT INTO items VALUES (1); {make_series(1_500_000)} SELECT n FROM series"
    job = node.send_request("POST", "/admin/jobs/sql", json.dumps(
        {"sql": sql, "concurrency": 16, "rate": 1000}).encode()).parse_json()
    wait_until(lambda: job.update(node.send_request("GET", f"/admin/jobs/{job['id']}").parse_json())
               or job["state"] != "running")
    assert job["state"] == "done"
    assert monitor.peak_mib <= MAX_PEAK_MIB


def test_fleet_query_rows_are_counted(deployment: Deployment, node: Node) -> None:
    """Each result fits, but all do not fit together."""
    for index in range(8):
        node.create_database(f"tenant{index}")
    monitor = MemoryMonitor(node)
    path = deployment.work_directory / "rows.db"
    sql = "{} SELECT printf('%1000d', n) AS body FROM series"
    deployment.run_command("sql", "--all", "--on-nodes", "--into", path,
                           sql.format(make_series(8000)))
    result = deployment.try_command("sql", "--all", "--match", "tenant[0-3]", "--on-nodes",
                                    sql.format(make_series(50_000)), "--into", f"{path}2")
    assert result.stderr.count("LIMIT_EXCEEDED: the result exceeds") >= 4
    assert monitor.peak_mib <= MAX_PEAK_MIB


def test_followers_wait_for_memory(node: Node) -> None:
    insert_rows(node, 9000)
    request = encode_request("GET", "/db/heavy/changes?since=now&follow=true")
    with ExitStack() as exit_stack:
        followers = start_unread_requests(exit_stack, node, request, 30)
        with ExitStack() as uploads:  # These unfinished bodies leave less than a follower needs.
            for size in (30 << 20, 12 << 20):
                upload = encode_request("POST", "/db/heavy/v3/pipeline", bytes(size))
                uploads.enter_context(start_request(node, upload[:-1]))
            wait_until(lambda: node.read_metric("coldpage_request_memory_bytes") >= 42 << 20)
            node.run_sql("heavy", "UPDATE items SET body = 'updated' WHERE rowid = 1")
            time.sleep(1)
        for follower in followers:
            received = b""
            while b"updated" not in received:
                received += (piece := follower.recv(65536))
                assert piece


def test_stalled_followers_delay_no_other(node: Node) -> None:
    insert_rows(node, 9000)
    node.call_admin("POST", "heavy/compact")
    insert_rows(node, 1)
    request = encode_request("GET", "/db/heavy/changes?since=now&follow=true")
    with ExitStack() as exit_stack:
        follower, *_ = start_unread_requests(exit_stack, node, request, 9)
        start_time = time.monotonic()
        insert_rows(node, 800)
        time.sleep(0.5)
        node.run_sql("heavy", "INSERT INTO items VALUES ('marker')")
        received = b""
        while b"marker" not in received:
            received = received[-6:] + (piece := follower.recv(1 << 20))
            assert piece
        assert time.monotonic() - start_time < 8  # A wait for the stalled ones would take 10 s.


def test_feeds_of_large_schema_do_not_deadlock(node: Node) -> None:
    columns = ", ".join(f"column{index} TEXT" for index in range(40))
    node.connect("heavy").execute_script("BEGIN;" + "".join(
        f"CREATE TABLE t{index}({columns}); INSERT INTO t{index} DEFAULT VALUES;"
        for index in range(1000)) + "COMMIT")
    with ExitStack() as exit_stack:
        for _ in range(8):
            exit_stack.enter_context(
                start_request(node, encode_request("GET", "/db/heavy/changes?since=0")))
        time.sleep(3)
    wait_until(lambda: node.read_metric("coldpage_running_requests") == 0, 20)
