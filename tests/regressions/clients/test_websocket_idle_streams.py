"""Which messages of a WebSocket restart the idle timeout of its other streams."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.deployment import Deployment
from support.hrana import make_execute_request
from support.sockets import WebSocketStream, encode_websocket_request

pytestmark = pytest.mark.slow

SECOND_STREAM = {"stream_id": 2}


def begin_transaction(stream: WebSocketStream) -> None:
    stream.connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 100_000)
    stream.run_request({"type": "open_stream", **SECOND_STREAM})
    stream.run_request(make_execute_request("BEGIN IMMEDIATE"))


def buffer_input_slowly(stream: WebSocketStream, byte_count: int) -> None:
    """Receives `byte_count` bytes at up to 1 MB/s, for the next calls of `recv`."""
    while byte_count > 0:
        chunk = stream.connection.sock.recv(min(byte_count, 50_000))
        assert chunk
        stream.connection.frame_buffer.recv_buffer.append(chunk)
        byte_count -= len(chunk)
        time.sleep(len(chunk) / 1e6)


@pytest.mark.parametrize("request_bytes, reply_bytes", [(5000, 0), (0, 1_500_000)])
def test_websocket_traffic_renews_idle_transaction(deployment: Deployment, request_bytes: int,
                                                   reply_bytes: int) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id)")
    request = make_execute_request(f"SELECT{' ' * request_bytes} hex(zeroblob({reply_bytes // 2}))")
    with closing(WebSocketStream(node, "acme")) as stream, ThreadPoolExecutor() as executor:
        begin_transaction(stream)
        reply = executor.submit(node.send_sql, "acme", "INSERT INTO items VALUES (1)")
        while not reply.done():
            stream.send_request({**request, **SECOND_STREAM})
            buffer_input_slowly(stream, reply_bytes)
            stream.connection.recv()
        assert reply.result().error is None


@pytest.mark.parametrize("earlier_request_count", [0, 1], ids=["paused", "unread"])
def test_websocket_backlog_renews_waiting_transaction(deployment: Deployment,
                                                      earlier_request_count: int) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "3s")
    node.create_database("acme")
    with closing(WebSocketStream(node, "acme")) as stream:
        begin_transaction(stream)
        stream.send_request(
            {**make_execute_request("SELECT hex(zeroblob(2500000))"), **SECOND_STREAM})
        buffer_input_slowly(stream, 1)
        for _ in range(earlier_request_count):
            stream.send_request({**make_execute_request("SELECT 1"), **SECOND_STREAM})
        stream.send_request(make_execute_request("COMMIT"))
        buffer_input_slowly(stream, 5_000_000)
        for _ in range(earlier_request_count + 2):
            assert "error" not in json.loads(stream.connection.recv())


@pytest.mark.parametrize("message_count", [1, 80, 1300])
def test_commit_behind_upload_backlog(deployment: Deployment, message_count: int) -> None:
    """4 MB of another stream's requests precede the COMMIT, at up to 1 MB/s."""
    node = deployment.start_node("--transaction-idle-timeout", "3s")
    node.create_database("acme")
    request = make_execute_request(f"SELECT{' ' * (4_000_000 // message_count)}1")
    data = encode_websocket_request({**request, **SECOND_STREAM}) * message_count
    data += encode_websocket_request(make_execute_request("COMMIT"))
    with closing(WebSocketStream(node, "acme")) as stream:
        begin_transaction(stream)
        for offset in range(0, len(data), 10_000):
            stream.connection.sock.sendall(data[offset:offset + 10_000])
            time.sleep(0.01)
        for _ in range(message_count + 1):
            assert "error" not in json.loads(stream.connection.recv())
