"""How a process reaches the store: proxies, certificate checks, SNI and TLS session resumption."""

import base64
import re
import select
import socket
import socketserver
import ssl
import subprocess
import threading
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from support.programs import Programs

# Takes a client's socket, and returns the socket to relay and the port to relay it to.
Negotiator = Callable[[socket.socket], tuple[socket.socket, int]]
PROXY_CREDENTIALS = "user:p%40ss"
PROXY_AUTHORIZATION = b"Proxy-Authorization: Basic " + base64.b64encode(b"user:p@ss") + b"\r\n"


class Relay(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 256

    def __init__(self, negotiate: Negotiator, rewrite_request: Callable[[bytes], bytes]) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.negotiate = negotiate
        self.rewrite_request = rewrite_request
        threading.Thread(target=self.serve_forever, args=[0.02]).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with suppress(OSError):
            client, port = self.negotiate(request)
            with client, socket.create_connection(("127.0.0.1", port)) as server:
                while True:
                    for source in select.select([client, server], [], [])[0]:
                        if not (data := source.recv(1 << 16)):
                            return
                        if source is client:
                            server.sendall(self.rewrite_request(data))
                        else:
                            client.sendall(data)


class Network:
    """The rig behind a TLS server for the name localhost, and proxies that require credentials."""

    def __init__(self, directory: Path, rig_port: int, exit_stack: ExitStack) -> None:
        self.exit_stack = exit_stack
        self.rig_port = rig_port
        self.certificate, key = directory / "certificate.pem", directory / "key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj",
                        "/CN=store", "-addext", "subjectAltName=DNS:localhost", "-keyout", key,
                        "-out", self.certificate], check=True, capture_output=True)
        subprocess.run(["openssl", "rehash", directory], check=True, capture_output=True)
        self.server_names: set[str | None] = set()
        self.resumed_count = 0
        self.proxied_count = 0
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(self.certificate, key)
        self.context.sni_callback = lambda _socket, name, _context: self.server_names.add(name)
        self.tls_port = self.start_relay(lambda client: (self.accept_tls(client), rig_port))

    def start_relay(self, negotiate: Negotiator,
                    rewrite_request: Callable[[bytes], bytes] = bytes) -> int:
        return self.exit_stack.enter_context(Relay(negotiate, rewrite_request)).server_address[1]

    def accept_tls(self, client: socket.socket) -> socket.socket:
        tls_client = self.context.wrap_socket(client, server_side=True)
        self.resumed_count += bool(tls_client.session_reused)
        return tls_client

    def negotiate_connect(self, client: socket.socket) -> tuple[socket.socket, int]:
        match = re.match(rb"CONNECT localhost:(\d+) HTTP/1.1\r\n", head := client.recv(4096))
        if not match or PROXY_AUTHORIZATION not in head:
            client.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            raise ConnectionRefusedError
        self.proxied_count += 1
        client.sendall(b"HTTP/1.1 200 Connection established\r\n\r\n")
        return client, int(match[1])

    def negotiate_socks(self, client: socket.socket) -> tuple[socket.socket, int]:
        for expected_prefix, reply in [(b"\5", b"\5\2"), (b"\1\4user\4p@ss", b"\1\0"),
                                       (b"\5\1\0\3\x09localhost", b"\5\0\0\3\5proxy\0\0")]:
            if not (request := client.recv(4096)).startswith(expected_prefix):
                raise ConnectionRefusedError
            client.sendall(reply)
        self.proxied_count += 1
        return client, int.from_bytes(request[-2:], "big")

    def convert_to_origin_form(self, request: bytes) -> bytes:
        self.proxied_count += PROXY_AUTHORIZATION in request and b" http://store.test/" in request
        return request.replace(b" http://store.test/", b" /", 1)


@pytest.fixture
def network(rig_environment: dict[str, str], tmp_path: Path) -> Iterator[Network]:
    with ExitStack() as exit_stack:
        yield Network(tmp_path, int(rig_environment["AWS_ENDPOINT_URL"].split(":")[-1]), exit_stack)


@pytest.fixture
def programs(build_directory: Path, rig_environment: dict[str, str], network: Network,
             tmp_path: Path) -> Programs:
    programs = Programs(build_directory, {
        **rig_environment, "AWS_ENDPOINT_URL": f"https://localhost:{network.tls_port}",
        "AWS_CA_BUNDLE": str(network.certificate), "SSL_CERT_DIR": str(tmp_path),
        "COLDPAGE_STORE": f"s3://tests/{tmp_path.name}"})
    programs.environment = {name: value for name, value in programs.environment.items()
                            if not name.lower().endswith("_proxy")}
    return programs


def check_round_trip(programs: Programs) -> None:
    """Writes through the extension, in a process that SIGPIPE would kill, and reads by the CLI."""
    programs.run_python("""
        import signal
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        connect("tenant").execute("CREATE TABLE t AS SELECT randomblob(700000) AS value")
    """)
    assert programs.run_sql("tenant", "SELECT length(hex(value)) FROM t") == "1400000"


@pytest.mark.parametrize("scheme", ["http", "https", "socks5h"])
def test_tls_is_tunnelled_through_proxy(programs: Programs, network: Network, scheme: str) -> None:
    negotiators: dict[str, Negotiator] = {
        "http": network.negotiate_connect, "socks5h": network.negotiate_socks,
        "https": lambda client: network.negotiate_connect(network.accept_tls(client))}
    port = network.start_relay(negotiators[scheme])
    programs.environment["https_proxy"] = f"{scheme}://{PROXY_CREDENTIALS}@localhost:{port}"
    check_round_trip(programs)
    assert network.proxied_count > 0


@pytest.mark.parametrize("tls_version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_large_replies_pass_through_https_proxy(programs: Programs, network: Network,
                                                tls_version: ssl.TLSVersion) -> None:
    """Both TLS layers read ahead, so each can hold input that poll(2) does not report."""
    network.context.maximum_version = tls_version
    digest = programs.run_python("""
        import hashlib, random
        value = random.Random(1).randbytes(12_000_000)
        connect("tenant").execute("CREATE TABLE t AS SELECT ? AS value", [value])
        print(hashlib.sha256(value).hexdigest())
    """).stdout
    port = network.start_relay(lambda client: network.negotiate_connect(network.accept_tls(client)))
    programs.environment["https_proxy"] = f"https://{PROXY_CREDENTIALS}@localhost:{port}"
    assert digest == programs.run_python("""
        import hashlib
        [(value,)] = connect("tenant").execute("SELECT value FROM t")
        print(hashlib.sha256(value).hexdigest())
    """).stdout
    assert network.proxied_count > 0


def test_plain_requests_are_forwarded_by_proxy(programs: Programs, network: Network) -> None:
    port = network.start_relay(lambda client: (client, network.rig_port),
                               network.convert_to_origin_form)
    programs.environment.update(AWS_ENDPOINT_URL="http://store.test",
                                http_proxy=f"{PROXY_CREDENTIALS}@127.0.0.1:{port}")
    check_round_trip(programs)
    assert network.proxied_count > 0


def test_proxy_refusal_is_reported_and_no_proxy_avoids_it(programs: Programs,
                                                          network: Network) -> None:
    port = network.start_relay(network.negotiate_connect)
    programs.environment["HTTPS_PROXY"] = f"http://user:secret@127.0.0.1:{port}"
    message = programs.run_command("list", exit_code=4).stderr
    assert "CONNECT with HTTP 407" in message and "secret" not in message
    programs.environment["NO_PROXY"] = "example.com,localhost"
    check_round_trip(programs)


@pytest.mark.parametrize("tls_version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_new_connections_send_sni_and_resume_session(programs: Programs, network: Network,
                                                     tls_version: ssl.TLSVersion) -> None:
    network.context.maximum_version = tls_version
    port = network.start_relay(
        lambda client: (network.accept_tls(client), network.rig_port),
        lambda request: request.replace(b" HTTP/1.1\r\n", b" HTTP/1.1\r\nConnection: close\r\n"))
    programs.environment["AWS_ENDPOINT_URL"] = f"https://localhost:{port}"
    check_round_trip(programs)
    assert network.server_names == {"localhost"}
    assert network.resumed_count > 0


def test_invalid_certificate_settings_are_reported(programs: Programs, network: Network) -> None:
    programs.environment["AWS_ENDPOINT_URL"] = f"https://127.0.0.1:{network.tls_port}"
    assert "IP address mismatch" in programs.run_command("list", exit_code=1).stderr
    programs.environment["AWS_CA_BUNDLE"] = f"{network.certificate}.missing"
    assert "certificate.pem.missing" in programs.run_command("list", exit_code=1).stderr


def test_subdomain_of_localhost_is_loopback(programs: Programs, network: Network) -> None:
    programs.environment.update(AWS_ENDPOINT_URL=f"http://localhost:{network.rig_port}",
                                COLDPAGE_S3_ADDRESSING="virtual")
    check_round_trip(programs)
