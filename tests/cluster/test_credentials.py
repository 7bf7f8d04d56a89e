"""Rotation of secrets and certificates, tokens that only create, and the log of admin actions."""

import json
import signal
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Callable, Iterator

from support.certificates import create_certificate
from support.cluster import Cluster
from support.hrana import HranaClient, expect_error, send_request
from support.processes import wait_until
from support.programs import create_sqlite_file
from support.tokens import ADMIN_TOKEN, JWT_KEY, TOKEN_ENVIRONMENT, create_token, sign_token

NAMES = [f"tenant{index}" for index in range(6)]
NEW_TOKEN, NEW_KEY = "new-credential", "n" * 32
INSERT_SQL = "INSERT INTO items(name) VALUES ('next')"


def make_claims(database_name: str) -> dict[str, object]:
    return {"db": database_name, "access": "rw", "exp": time.time() + 3600}


@contextmanager
def repeat_in_background(send: Callable[[str], object]) -> Iterator[None]:
    """Calls `send` with each name in turn, and raises its first exception at the end."""
    stop_event = threading.Event()

    def send_requests() -> None:
        while not stop_event.is_set():
            for name in NAMES:
                send(name)

    with ThreadPoolExecutor() as executor:
        result = executor.submit(send_requests)
        try:
            yield
        finally:
            stop_event.set()
    result.result()


def test_secrets_rotate_without_failed_request(cluster: Cluster) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    nodes = cluster.start_nodes(2, "--drain-time", "0s")
    for name in NAMES:
        nodes[0].create_items_database(name)
    balancer_lock = threading.Lock()
    signing_key = JWT_KEY

    def insert_row(name: str) -> None:
        with balancer_lock:
            token = sign_token(make_claims(name), signing_key)
            HranaClient(nodes[0].url, name, token).execute(INSERT_SQL)

    def restart_nodes(**variables: str) -> None:
        cluster.environment |= {f"COLDPAGE_{name}": value for name, value in variables.items()}
        for _ in range(2):
            with balancer_lock:
                node = nodes.pop(0)
            assert node.terminate() == 0
            nodes.append(cluster.start_node("--drain-time", "0s", node_id=node.node_id))

    with repeat_in_background(insert_row):
        restart_nodes(SECONDARY_TOKEN=NEW_TOKEN, SECONDARY_JWT_KEY=NEW_KEY)
        signing_key = NEW_KEY
        restart_nodes(TOKEN=NEW_TOKEN, JWT_KEY=NEW_KEY, SECONDARY_TOKEN=ADMIN_TOKEN,
                      SECONDARY_JWT_KEY=JWT_KEY)
        restart_nodes(SECONDARY_TOKEN="", SECONDARY_JWT_KEY="")
    for token in (ADMIN_TOKEN, sign_token(make_claims(NAMES[0])),
                  sign_token(make_claims(NAMES[0]), "")):
        with expect_error("UNAUTHORIZED"):
            HranaClient(nodes[0].url, NAMES[0], token).execute("SELECT 1")


def test_node_with_other_admin_token_refuses_no_valid_client(cluster: Cluster) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    first_node = cluster.start_node()
    for name in NAMES:
        first_node.create_items_database(name)
    cluster.environment["COLDPAGE_TOKEN"] = NEW_TOKEN
    second_node = cluster.start_node()
    for node in (first_node, second_node):
        for name in NAMES:
            client = HranaClient(node.url, name, sign_token(make_claims(name)))
            assert client.execute("SELECT id FROM items") == [(1,)]
    wait_until(lambda: "COLDPAGE_TOKEN" in second_node.read_log())


def test_sighup_replaces_certificate(cluster: Cluster, tmp_path: Path) -> None:
    certificate, authorities = tmp_path / "certificate.pem", tmp_path / "authorities.pem"
    options = [*create_certificate(tmp_path, "127.0.0.1")[:-1], authorities]
    authorities.write_text(certificate.read_text())
    nodes = cluster.start_nodes(2, *options)
    for name in NAMES:
        send_request("PUT", f"{nodes[0].url}/admin/databases/{name}", ca_file=str(authorities))
    certificate.write_text("truncated")
    nodes[0].process.send_signal(signal.SIGHUP)
    wait_until(lambda: "previous certificate" in nodes[0].read_log())
    create_certificate(tmp_path, "127.0.0.1")
    authorities.write_text(authorities.read_text() + certificate.read_text())

    def write_version(name: str) -> None:
        HranaClient(nodes[0].url, name, ca_file=str(authorities)).execute("PRAGMA user_version=1")

    with repeat_in_background(write_version):
        for node in nodes:
            node.process.send_signal(signal.SIGHUP)
            address = ("127.0.0.1", int(node.url.rpartition(":")[2]))
            wait_until(lambda: ssl.get_server_certificate(address) == certificate.read_text())


def test_create_token_only_creates_and_is_logged(cluster: Cluster, tmp_path: Path) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    node = cluster.start_node("--log-level", "error")
    node.create_items_database("old")
    token = create_token(cluster, "--create-only")
    file_bytes = create_sqlite_file(tmp_path / "seed.db", "CREATE TABLE t(x)").read_bytes()
    for request, expected_status in {
            "PUT new": 200, "PUT seeded/file": 200, "PUT old": 409, "PUT old/file": 409,
            "PUT old/file?force=true": 403, "PUT old/snapshot?label=a": 403, "GET old/file": 403,
            "POST copy/fork?source=old": 403, "DELETE new": 403}.items():
        method, path = request.split()
        body = file_bytes if "/file" in path and method == "PUT" else None
        response = send_request(method, f"{node.url}/admin/databases/{path}", body, token)
        assert response.status == expected_status, request
    with expect_error("FORBIDDEN"):
        HranaClient(node.url, "new", token).execute("SELECT 1")
    records = [json.loads(line) for line in node.read_log().splitlines() if "admin action" in line]
    assert [(record["credential"], record["status"]) for record in records] == [
        ("primary", 200), ("create", 200), ("create", 200), ("create", 409), ("create", 409)]
    assert (records[1]["target"], records[1]["client_address"]) == (
        "/admin/databases/new", "127.0.0.1")


def test_token_header_fields(cluster: Cluster) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    node = cluster.start_node()
    node.create_database("tenant")
    claims = make_claims("tenant")
    client = HranaClient(node.url, "tenant", sign_token(claims, typ="at+jwt"))
    assert client.execute("SELECT 1") == [(1,)]
    for token in (sign_token(claims, crit=["other"]), sign_token(claims, algorithm="HS512")):
        with expect_error("UNAUTHORIZED"):
            HranaClient(node.url, "tenant", token).execute("SELECT 1")
