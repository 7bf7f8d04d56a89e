"""A COMMIT must not expire behind a backlog of small messages on a WebSocket with TLS."""

import json
import socket
import ssl
import threading
import time
from contextlib import closing, suppress

import pytest
import websocket

from support.certificates import create_certificate
from support.deployment import Deployment
from support.hrana import make_execute_request
from support.sockets import encode_websocket_request


def copy_bytes(source: socket.socket, destination: socket.socket, delay_seconds: float) -> None:
    with suppress(OSError):
        while chunk := source.recv(1400):
            destination.sendall(chunk)
            time.sleep(delay_seconds)


def open_throttled_socket(deployment: Deployment, port: int) -> socket.socket:
    """Returns a connection to `port` whose upload rate is at most 140 KB/s."""
    client_socket, relay_socket = socket.socketpair()
    node_socket = socket.create_connection(("127.0.0.1", port))
    deployment.exit_stack.enter_context(relay_socket)
    deployment.exit_stack.enter_context(node_socket)
    for arguments in [(relay_socket, node_socket, 0.01), (node_socket, relay_socket, 0)]:
        threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()
    client_socket.settimeout(30)
    return client_socket


@pytest.mark.slow
@pytest.mark.parametrize("padding_bytes", [10_000, 500])
def test_commit_behind_tls_backlog(deployment: Deployment, padding_bytes: int) -> None:
    """700 KB of another stream's requests precede the COMMIT."""
    deployment.create_database("acme", "CREATE TABLE items(value)")
    options = create_certificate(deployment.work_directory, "127.0.0.1")
    node = deployment.start_node("--transaction-idle-timeout", "3s", *options,
                                 waits_for_health=False)
    client_socket = open_throttled_socket(deployment, int(node.address.rpartition(":")[2]))
    context = ssl.create_default_context(cafile=options[1])
    client_socket = context.wrap_socket(client_socket, server_hostname="127.0.0.1")
    with closing(websocket.create_connection(
            f"ws://{node.address}/db/acme/", socket=client_socket, subprotocols=["hrana3"],
            suppress_origin=True)) as connection:
        connection.send(json.dumps({"type": "hello", "jwt": None}))
        connection.recv()
        upload_request = {**make_execute_request(f"SELECT{' ' * padding_bytes}1"), "stream_id": 2}
        message_count = 700_000 // len(encode_websocket_request(upload_request))
        for requests in ([{"type": "open_stream"}, {"type": "open_stream", "stream_id": 2},
                          make_execute_request("BEGIN IMMEDIATE")],
                         [upload_request] * message_count + [make_execute_request("COMMIT")]):
            for request in requests:
                client_socket.sendall(encode_websocket_request(request))
            replies = [json.loads(connection.recv()) for _ in requests]
            assert [reply["error"]["code"] for reply in replies if "error" in reply] == []
