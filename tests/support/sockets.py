"""Clients that control when each byte or WebSocket message is sent and read."""

import json
import socket

import websocket

from support.cluster import Node
from support.hrana import REQUEST_TIMEOUT_SECONDS, Json

RECEIVE_BUFFER_BYTES = 32768


def open_socket(node: Node) -> socket.socket:
    """The receive buffer is small, so that an unread reply stays on `node`."""
    connection = socket.socket()
    connection.settimeout(REQUEST_TIMEOUT_SECONDS)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.connect(("127.0.0.1", node.port))
    return connection


def encode_request(method: str, path: str, body: bytes = b"", token: str | None = None,
                   framing_field: str | None = None) -> bytes:
    lines = [f"{method} {path} HTTP/1.1", "Host: 127.0.0.1",
             *([f"Authorization: Bearer {token}"] if token else []),
             framing_field or f"Content-Length: {len(body)}"]
    return "\r\n".join([*lines, "", ""]).encode() + body


def start_request(node: Node, request: bytes) -> socket.socket:
    connection = open_socket(node)
    connection.sendall(request)
    return connection


def encode_websocket_request(request: Json) -> bytes:
    message = {"type": "request", "request_id": 1, "request": {"stream_id": 1, **request}}
    text = json.dumps(message, separators=(",", ":"))
    return bytes(websocket.ABNF.create_frame(text, websocket.ABNF.OPCODE_TEXT).format())


class WebSocketStream:
    """A Hrana 3 WebSocket with one open stream."""

    def __init__(self, node: Node, database_name: str, token: str | None = None) -> None:
        self.connection = websocket.create_connection(
            f"ws://{node.address}/db/{database_name}/", REQUEST_TIMEOUT_SECONDS,
            subprotocols=["hrana3"], suppress_origin=True, skip_utf8_validation=True,
            http_no_proxy=["127.0.0.1"])
        self.connection.send(json.dumps({"type": "hello", "jwt": token}))
        self.connection.recv()
        self.run_request({"type": "open_stream"})

    def send_request(self, request: Json) -> None:
        self.connection.sock.sendall(encode_websocket_request(request))

    def run_request(self, request: Json) -> Json:
        self.send_request(request)
        return dict(json.loads(self.connection.recv()))

    def close(self) -> None:
        """Disconnects without a close frame."""
        self.connection.shutdown()
