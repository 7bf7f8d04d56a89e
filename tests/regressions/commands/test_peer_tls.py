"""Commands that call nodes over TLS."""

import socket
import ssl
import threading
from contextlib import suppress
from pathlib import Path

from support.certificates import create_certificate
from support.deployment import Deployment


def test_system_bundle_verifies_nodes(deployment: Deployment, tmp_path: Path) -> None:
    options = create_certificate(tmp_path, "127.0.0.1")
    deployment.environment["SSL_CERT_FILE"] = str(options[1])
    deployment.start_node(*options, waits_for_health=False)
    assert deployment.run_command("queries").stderr == ""


def test_closed_connection_raises_no_signal(deployment: Deployment, tmp_path: Path) -> None:
    def close_connections() -> None:
        """Sends the server's half of each handshake, and closes before the client's reply."""
        with suppress(OSError):
            while True:
                with listener.accept()[0] as connection:
                    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
                    incoming.write(connection.recv(65536))
                    with suppress(ssl.SSLError):
                        context.wrap_bio(incoming, outgoing, server_side=True).do_handshake()
                    connection.sendall(outgoing.read())

    options = create_certificate(tmp_path, "127.0.0.1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(options[1], options[3])
    deployment.environment["COLDPAGE_CA_FILE"] = str(options[1])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=close_connections, daemon=True).start()
        deployment.start_node(*options, "--advertise",
                              f"https://127.0.0.1:{listener.getsockname()[1]}",
                              waits_for_health=False)
        for _ in range(5):
            assert "omits its latest activity" in deployment.run_command("queries").stderr
        listener.shutdown(socket.SHUT_RDWR)
