"""The upload of a stream's next request is not idle time, also over WebSocket."""

import json
import socket
import struct
import time

from support.deployment import Deployment
from support.hrana import Json, make_execute_request


def test_slow_websocket_upload_expires(deployment: Deployment) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "3s")
    node.create_database("acme", "CREATE TABLE items(value)")
    host, port = node.address.split(":")
    with socket.create_connection((host, int(port)), 20) as peer, peer.makefile("rb") as reader:
        def send_message(message: Json, interval_seconds: float = 0) -> Json:
            payload = json.dumps(message).encode().ljust(126)
            frame = struct.pack("!BBHI", 0x81, 0xfe, len(payload), 0) + payload
            for offset in range(0, len(frame), 1000):
                peer.sendall(frame[offset:offset + 1000])
                time.sleep(interval_seconds)
            size = reader.read(2)[1]
            return dict(json.loads(
                reader.read(size if size < 126 else int.from_bytes(reader.read(2), "big"))))

        peer.sendall(b"GET /db/acme/ HTTP/1.1\r\nHost: %b\r\nConnection: Upgrade\r\n"
                     b"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                     b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
                     b"Sec-WebSocket-Protocol: hrana2\r\n\r\n" % node.address.encode())
        while reader.readline().strip():
            pass
        send_message({"type": "hello"})
        for request in [{"type": "open_stream"}, make_execute_request("BEGIN IMMEDIATE"),
                        make_execute_request("INSERT INTO items VALUES (?)", ["x" * 60_000])]:
            reply = send_message({"type": "request", "request_id": 1,
                                  "request": {"stream_id": 1, **request}}, 0.08)
            assert reply.get("error") is None
