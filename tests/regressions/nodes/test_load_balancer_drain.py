"""Behind the packaged HAProxy configuration, SIGTERM fails no request that the node forwards."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from copy import copy

import pytest

from support.deployment import Deployment
from support.haproxy import run_haproxy
from support.hrana import make_execute_request, send_request
from support.node_limits import count_running_requests, make_series
from support.processes import measure_seconds, wait_until
from support.sockets import WebSocketStream, encode_request, open_socket
from support.streams import encode_pipeline


@pytest.mark.parametrize("uses_websocket", [False, True])
def test_haproxy_cuts_draining_requests(deployment: Deployment, uses_websocket: bool) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE notes(body)")
    lock_holder = owner.open_stream(name)
    lock_holder.run_sql("BEGIN IMMEDIATE")
    insert_sql = "INSERT INTO notes VALUES (1)"
    with (run_haproxy([entry_node], deployment.work_directory) as url,
          ThreadPoolExecutor() as executor):
        def insert_row() -> bool:
            if not uses_websocket:
                return send_request("POST", f"{url}/db/{name}/v3/pipeline",
                                    encode_pipeline(insert_sql)).status == 200
            with closing(WebSocketStream(load_balancer, name)) as stream:
                return "error" not in stream.run_request(make_execute_request(insert_sql))

        load_balancer = copy(entry_node)
        load_balancer.address = url.removeprefix("http://")
        is_inserted = executor.submit(insert_row)
        while count_running_requests(owner) == 0:
            lock_holder.run_sql("SELECT 1")
        entry_node.process.send_signal(signal.SIGTERM)
        deadline = time.monotonic() + 5  # Beyond --drain-time and HAProxy's checks.
        while time.monotonic() < deadline:
            lock_holder.run_sql("SELECT 1")
            time.sleep(0.1)
        lock_holder.run_sql("COMMIT")
        assert is_inserted.exception() is None and is_inserted.result()
    wait_until(lambda: not entry_node.is_running())
    assert owner.run_sql(name, "SELECT * FROM notes") == [(1,)]


@pytest.mark.parametrize("is_pooled", [False, True])
def test_drain_cuts_late_requests(deployment: Deployment, is_pooled: bool) -> None:
    owner, entry_node = deployment.start_nodes(2, "--drain-time", "0s", "--drain-timeout", "5s")
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE notes(body)")
    request = encode_request("POST", f"/db/{name}/v3/pipeline",
                             encode_pipeline("INSERT INTO notes VALUES (1)"))

    def is_port_closed() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", entry_node.port)) != 0

    with closing(WebSocketStream(entry_node, name)) as stream, open_socket(entry_node) as pooled:
        stream.run_request(make_execute_request("CREATE TEMP TABLE state(value)"))
        entry_node.process.send_signal(signal.SIGTERM)
        time.sleep(2.5)
        with pooled if is_pooled else open_socket(entry_node) as client:
            client.sendall(request[:-1])
            wait_until(is_port_closed)
            time.sleep(0.3)
            client.sendall(request[-1:])
            assert client.recv(12) == b"HTTP/1.1 200"


def test_statement_outlasts_drain_timeout(deployment: Deployment) -> None:
    node = deployment.start_node("--drain-time", "0s", "--drain-timeout", "6s")
    node.create_database("acme")
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(node.send_sql, "acme",
                                f"{make_series(10**12)} SELECT count(*) FROM series")
        wait_until(lambda: count_running_requests(node) > 0)
        node.process.send_signal(signal.SIGTERM)
        assert 5 < measure_seconds(reply.result) < 11
        assert reply.result().error_code == "UNAVAILABLE"


@pytest.mark.slow
@pytest.mark.parametrize("node_count", [1, 2])
def test_late_statement_outlasts_drain(deployment: Deployment, node_count: int) -> None:
    node = deployment.start_nodes(node_count, "--drain-timeout", "6s")[0]
    name = node.find_placed_name()
    node.create_database(name)
    stream = node.open_stream(name)
    stream.run_sql("BEGIN IMMEDIATE")
    node.process.send_signal(signal.SIGTERM)
    time.sleep(0.5)
    start_time = time.monotonic()
    reply = stream.send_sql(f"{make_series(10**12)} SELECT count(*) FROM series")
    assert time.monotonic() - start_time < 10
    assert reply.error_code == "UNAVAILABLE"


@pytest.mark.slow
def test_last_drain_timeout_reports_disconnect(deployment: Deployment) -> None:
    node = deployment.start_node("--drain-time", "5s", "--drain-timeout", "1s")
    node.create_database("acme")
    node.process.send_signal(signal.SIGTERM)
    time.sleep(1.5)
    reply = node.send_sql("acme", f"{make_series(10**12)} SELECT count(*) FROM series")
    assert reply.error_code == "UNAVAILABLE"
