"""Slow and numerous clients leave connections and threads to another tenant."""

import contextlib
import http.client
import json
import os
import select
import socket
import ssl
import subprocess
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

import pytest

from support.certificates import create_certificate
from support.cluster import Cluster, Node
from support.hrana import decode_rows, make_execute_request
from support.node_limits import (MIB, check_other_tenant, create_tenants, make_series,
                                 read_process_status)
from support.processes import wait_until

ADMIN_TOKEN = "admin-credential"
CONNECTION_COUNT = 300
MAX_THREAD_COUNT = 120
SocketOpener = Callable[[Node, bytes], socket.socket]


def make_request(database_name: str, sql: str, body_bytes: int = 0) -> bytes:
    body = json.dumps({"requests": [make_execute_request(sql), {"type": "close"}]})
    body = body.ljust(body_bytes)
    return (f"POST /db/{database_name}/v3/pipeline HTTP/1.1\r\nContent-Length: {len(body)}\r\n"
            f"Authorization: Bearer {ADMIN_TOKEN}\r\n\r\n{body}").encode()


def read_response(client: socket.socket) -> tuple[int, bytes]:
    with http.client.HTTPResponse(client) as response:
        response.begin()
        return response.status, response.read()


def count_readable(clients: list[socket.socket]) -> int:
    poller = select.poll()
    for client in clients:
        poller.register(client, select.POLLIN)
    return len(poller.poll(0))


@pytest.fixture(autouse=True)
def require_token(cluster: Cluster) -> None:
    cluster.environment["COLDPAGE_TOKEN"] = ADMIN_TOKEN


@pytest.fixture
def open_socket() -> Iterator[SocketOpener]:
    """A function that connects to a node and sends bytes. The sockets close after the test."""
    with contextlib.ExitStack() as sockets:
        def connect_and_send(node: Node, data: bytes) -> socket.socket:
            address = ("127.0.0.1", urllib.parse.urlsplit(node.url).port or 0)
            client = sockets.enter_context(socket.create_connection(address, timeout=60))
            with contextlib.suppress(ConnectionError):  # The node may refuse a long request.
                client.sendall(data)
            return client

        yield connect_and_send


@pytest.mark.parametrize("data", [
    pytest.param(b"", id="silent"),
    pytest.param(b"GET /health HTTP/1.1\r\n\r\n", id="idle"),
    pytest.param(b"POST /db/heavy/v3/pipeline HTTP/1.1\r\nName: ", id="partial head"),
    pytest.param(b"POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nx", id="unauthenticated body"),
    pytest.param(b"malformed\r\n\r\n", id="malformed"),
    pytest.param(make_request("heavy", "SELECT 1")[:-1], id="partial body"),
])
def test_waiting_connections_hold_no_thread_and_displace_only_each_other(
        cluster: Cluster, open_socket: SocketOpener, data: bytes) -> None:
    node = cluster.start_node(command_prefix=["prlimit", f"--nofile={2 * CONNECTION_COUNT}"])
    create_tenants(node)
    other_request = make_request("other", "SELECT 1")
    other_client = open_socket(node, other_request)
    assert read_response(other_client)[0] == 200
    for _ in range(2 * CONNECTION_COUNT):
        open_socket(node, data)
    check_other_tenant(node)
    assert read_process_status(node, "Threads") < MAX_THREAD_COUNT
    assert node.read_metric("coldpage_http_connections") <= CONNECTION_COUNT
    other_client.sendall(other_request)
    assert read_response(other_client)[0] == 200


def test_partial_tls_handshakes_hold_no_thread(cluster: Cluster, open_socket: SocketOpener,
                                               tmp_path: Path) -> None:
    node = cluster.start_node(*create_certificate(tmp_path, "127.0.0.1"))
    ca_file = str(tmp_path / "certificate.pem")
    create_tenants(node, ca_file)
    for _ in range(CONNECTION_COUNT):
        open_socket(node, b"\x16\x03\x01\x02\x00\x01")  # The start of a ClientHello record.
    check_other_tenant(node, ca_file)
    assert read_process_status(node, "Threads") < MAX_THREAD_COUNT


@pytest.mark.parametrize("uses_tls", [False, True])
def test_interrupted_transfers_hold_no_thread_and_complete(
        cluster: Cluster, open_socket: SocketOpener, tmp_path: Path, uses_tls: bool) -> None:
    node = cluster.start_node(*(create_certificate(tmp_path, "127.0.0.1") if uses_tls else []))
    ca_file = str(tmp_path / "certificate.pem") if uses_tls else None
    create_tenants(node, ca_file)
    client = open_socket(node, b"")
    if uses_tls:
        context = ssl.create_default_context(cafile=ca_file)
        client = context.wrap_socket(client, server_hostname="127.0.0.1")

    def wait_until_suspended() -> None:
        # The remaining worker serves the request for the metrics.
        wait_until(lambda: node.read_metric("coldpage_http_workers", ca_file) == 1)

    blob_bytes = 12 * MIB  # More than the socket buffers hold.
    request = make_request("heavy", f"SELECT zeroblob({blob_bytes})")
    with client:
        for part in (request[:10], request[10:50], request[50:-20], request[-20:]):
            client.sendall(part)
            wait_until_suspended()
        check_other_tenant(node, ca_file)
        result = json.loads(read_response(client)[1])["results"][0]["response"]["result"]
        assert decode_rows(result) == [(bytes(blob_bytes),)]
        client.sendall(make_request("heavy", "SELECT 1"))
        assert read_response(client)[0] == 200


def test_partial_bodies_of_two_tenants_leave_memory_to_a_third(cluster: Cluster,
                                                               open_socket: SocketOpener) -> None:
    node = cluster.start_node("--memory-limit", "768MiB")
    create_tenants(node)
    metric_name = 'coldpage_http_errors_total{status="503"}'
    for name in ("heavy", "second"):
        refusal_count = node.read_metric(metric_name)
        request = make_request(name, "SELECT 1", 8 * MIB)[:-1]
        for _ in range(20):
            open_socket(node, request)
        wait_until(lambda: node.read_metric(metric_name) > refusal_count)
    check_other_tenant(node)


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_running_requests_of_one_tenant_have_a_share(
        cluster: Cluster, open_socket: SocketOpener, is_forwarded: bool) -> None:
    # A quarter of the descriptors is for requests, and three quarters of those for one tenant.
    share = 96
    nodes = [cluster.start_node("--threads", "1", command_prefix=["prlimit", "--nofile=512"])
             for _ in range(2)]
    create_tenants(nodes[0])
    placement_node = cluster.find_placement_node("heavy", nodes[0])
    entry_node = next(node for node in nodes if (node is not placement_node) == is_forwarded)
    # One request runs until its client disconnects, and the others wait for its writer lock.
    request = make_request("heavy", f"{make_series(10**15)} INSERT INTO items "
                                    "SELECT count(*) FROM series")
    clients = [open_socket(entry_node, request) for _ in range(2 * share)]
    wait_until(lambda: count_readable(clients) >= share)
    assert entry_node.read_metric('coldpage_http_errors_total{status="503"}') >= share
    for node in nodes:
        check_other_tenant(node)


def make_thread_limit_prefix() -> list[str]:
    """Linux counts threads by user ID. The capability keeps the test's files accessible."""
    return ["prlimit", "--nproc=200", "setpriv", f"--reuid={2**30 + os.getpid()}",
            "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]


@pytest.mark.skipif(os.getuid() != 0, reason="needs a user ID that no other process has")
@pytest.mark.parametrize("other_process_count", [0, 160, 165])
def test_node_survives_its_thread_limit(cluster: Cluster, open_socket: SocketOpener,
                                        other_process_count: int) -> None:
    prefix = make_thread_limit_prefix()
    with contextlib.ExitStack() as processes:
        for _ in range(other_process_count):
            processes.enter_context(subprocess.Popen([*prefix, "cat"], stdin=subprocess.PIPE))
        node = cluster.start_node(command_prefix=prefix)
        create_tenants(node)
        request = make_request("heavy", "INSERT INTO items VALUES (1)")
        clients = [open_socket(node, request) for _ in range(190)]
        check_other_tenant(node)
        statuses = [read_response(client)[0] for client in clients]
    assert 200 in statuses and set(statuses) <= {200, 503}
    assert node.connect("heavy").execute("SELECT count(*) FROM items") == [(statuses.count(200),)]
    assert "lease" not in node.read_log()


@pytest.mark.skipif(os.getuid() != 0, reason="needs a user ID that no other process has")
def test_start_needs_no_thread_after_port_opens(cluster: Cluster) -> None:
    """A paused peer delays the start. Other processes take the free threads, as requests can."""
    peer = cluster.start_node()
    node = cluster.start_node(node_id="limited")
    port = node.port
    node.terminate()
    peer.pause()
    prefix = make_thread_limit_prefix()
    with contextlib.ExitStack() as processes, ThreadPoolExecutor(1) as executor:
        # Without a limit of their own, they can exceed that of the node.
        idle_processes = [processes.enter_context(subprocess.Popen(
            ["sh", "-c", 'read line && exec "$@"', "sh", *prefix[2:], "cat"],
            stdin=subprocess.PIPE, bufsize=0)) for _ in range(200)]
        started_node = executor.submit(cluster.start_node, node_id="limited",
                                       address=f"127.0.0.1:{port}", command_prefix=prefix)

        def is_port_open() -> bool:
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", port)) == 0

        wait_until(is_port_open)
        for process in idle_processes:
            assert process.stdin and process.stdin.write(b"\n")
        started_node.result()
    wait_until(started_node.result().is_healthy)
