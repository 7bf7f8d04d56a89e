"""A loopback TCP proxy that can close its connections while the server keeps running."""

import select
import socket
import socketserver
import threading
import time
from contextlib import suppress
from typing import Any

POLL_INTERVAL_SECONDS = 0.02


class TcpProxy(socketserver.ThreadingTCPServer):
    """Relays to `server_port`. While `is_closing_connections` is set, closes every connection."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128

    def __init__(self) -> None:
        # Only a socket that is bound to an explicit port keeps it while it does not listen.
        with socket.socket() as reservation:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            super().__init__(reservation.getsockname(), socketserver.BaseRequestHandler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.server_port = 0
        self.request_delay_seconds = 0.0
        self.accept_connections()

    def accept_connections(self) -> None:
        self.is_closing_connections = False
        self.server_activate()
        threading.Thread(target=self.serve_forever, args=[POLL_INTERVAL_SECONDS]).start()

    def refuse_connections(self) -> None:
        """Closes every connection. Until accept_connections, new ones get ECONNREFUSED."""
        self.shutdown()
        self.socket.shutdown(socket.SHUT_RDWR)
        self.is_closing_connections = True
        time.sleep(5 * POLL_INTERVAL_SECONDS)

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.server_port)) as server:
            destinations = {request: server, server: request}
            while not self.is_closing_connections:
                for source in select.select(list(destinations), [], [], POLL_INTERVAL_SECONDS)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    time.sleep(self.request_delay_seconds if source is request else 0)
                    destinations[source].sendall(data)
