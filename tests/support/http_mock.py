"""A loopback HTTP server whose replies come from a function: a mock, or a proxy with faults."""

import ssl
import sys
import threading
import urllib.parse
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Callable

from support.certificates import create_certificate
from support.hrana import send_request


@dataclass
class MockRequest:
    method: str
    target: str
    headers: dict[str, str]  # The names are in lower case.
    body: bytes


@dataclass
class MockResponse:
    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)


RequestHandler = Callable[[MockRequest], MockResponse]


def forward_request(request: MockRequest, server_url: str) -> MockResponse:
    target = urllib.parse.urlsplit(request.target)._replace(scheme="", netloc="").geturl()
    response = send_request(request.method, server_url + target, request.body,
                            headers=request.headers)
    return MockResponse(response.status, response.body,
                        {name.lower(): value for name, value in response.headers.items()})


class MockConnection(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "HttpMock"

    def answer_request(self) -> None:
        headers = {name.lower(): value for name, value in self.headers.items()}
        body = self.rfile.read(int(headers.get("content-length", 0)))
        response = self.server.handler(MockRequest(self.command, self.path, headers, body))
        self.send_response_only(response.status)
        for name, value in {"content-length": str(len(response.body)), **response.headers}.items():
            if name not in ("connection", "transfer-encoding"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer_request


class HttpMock(ThreadingHTTPServer):
    """With `certificate_directory`, serves HTTPS with a new certificate, which is `ca_file`."""

    request_queue_size = 1024

    def __init__(self, handler: RequestHandler, certificate_directory: Path | None = None) -> None:
        super().__init__(("127.0.0.1", 0), MockConnection)
        self.handler = handler
        self.url = f"{'https' if certificate_directory else 'http'}://127.0.0.1:{self.server_port}"
        if certificate_directory:
            _, certificate, _, key, *_ = create_certificate(certificate_directory, "127.0.0.1")
            self.ca_file = str(certificate)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate, key)
            self.socket = context.wrap_socket(self.socket, server_side=True,
                                              do_handshake_on_connect=False)
        threading.Thread(target=self.serve_forever, args=[0.02]).start()

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), OSError):
            super().handle_error(request, client_address)

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()
