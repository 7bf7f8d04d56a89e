"""Tokens, TLS and the contents of logs."""

import base64
import hashlib
import hmac
import json
import subprocess
import time
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, Json, expect_error, send_request

ADMIN_TOKEN = "admin-credential"
JWT_KEY = "k" * 32
VALID_CLAIMS = {"db": "alpha", "access": "rw", "exp": int(time.time()) + 86400}


def sign_token(claims: Json, key: str = JWT_KEY, algorithm: str = "HS256") -> str:
    def encode(data: bytes) -> str:
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    header = {"alg": algorithm, "typ": "JWT"}
    message = ".".join(encode(json.dumps(part).encode()) for part in (header, claims))
    signature = hmac.digest(key.encode(), message.encode(), hashlib.sha256)
    return f"{message}.{'' if algorithm == 'none' else encode(signature)}"


def create_token(cluster: Cluster, *arguments: str) -> str:
    return subprocess.check_output([cluster.executable, "token", *arguments], text=True,
                                   env=cluster.environment).strip()


@pytest.fixture(scope="module")
def nodes(module_cluster: Cluster) -> list[Node]:
    """Two nodes, so that one of them forwards, with the databases alpha and beta."""
    module_cluster.environment |= {"COLDPAGE_TOKEN": ADMIN_TOKEN, "COLDPAGE_JWT_KEY": JWT_KEY}
    started_nodes = module_cluster.start_nodes(2, "--slow-query-time", "0s")
    for database_name in ("alpha", "beta"):
        started_nodes[0].create_items_database(database_name)
    return started_nodes


@pytest.mark.parametrize("endpoint", [
    "POST /db/beta/v2/pipeline", "POST /db/beta/v3/pipeline", "POST /db/beta/v3/cursor",
    "POST /db/alpha2/v2/pipeline", "GET /db/beta/v3", "GET /metrics", "GET /admin/members",
    "POST /admin/caches/drop", "GET /admin/databases", "GET /admin/databases/beta/file",
    "DELETE /admin/databases/alpha", "POST /admin/databases/alpha/fork?source=beta&force=true",
    "POST /internal/release/beta", "POST /internal/join", "POST /internal/leave"])
def test_token_reaches_only_its_database(nodes: list[Node], endpoint: str) -> None:
    method, path = endpoint.split()
    for node in nodes:
        for token, status in ((None, 401), (sign_token(VALID_CLAIMS), 403)):
            response = send_request(method, node.url + path, b'{"requests": []}', token,
                                    {"Coldpage-Target-Node": node.node_id})
            assert response.status == status


@pytest.mark.parametrize("token", [
    "", ADMIN_TOKEN[:-1], "a.b.c", "..", sign_token(VALID_CLAIMS, key="x" * 32),
    sign_token(VALID_CLAIMS, algorithm="none"), sign_token(VALID_CLAIMS, algorithm="RS256"),
    sign_token({**VALID_CLAIMS, "exp": 1000}), sign_token({**VALID_CLAIMS, "nbf": 2**40}),
    sign_token({"db": "alpha", "access": "rw"}), sign_token({**VALID_CLAIMS, "access": "all"})],
    ids=range(11))
def test_invalid_token_is_refused(nodes: list[Node], token: str) -> None:
    with expect_error("UNAUTHORIZED"):
        HranaClient(nodes[0].url, "alpha", token).execute("SELECT 1")


def test_scope_is_enforced_through_forwarding(module_cluster: Cluster, nodes: list[Node]) -> None:
    for node in nodes:
        writer = HranaClient(node.url, "alpha", create_token(module_cluster, "alpha"))
        writer.execute("UPDATE items SET name = 'written'")
        reader = HranaClient(node.url, "alpha",
                             create_token(module_cluster, "alpha", "--read-only"))
        assert reader.execute("SELECT name FROM items") == [("written",)]
        for sql in ("DELETE FROM items", "PRAGMA user_version = 1", "VACUUM", "BEGIN IMMEDIATE"):
            with expect_error("SQLITE_READONLY"):
                reader.execute(sql)


def test_baton_does_not_cross_databases(nodes: list[Node]) -> None:
    beta_client = nodes[0].connect("beta")
    beta_client.execute("BEGIN", keeps_open=True)
    assert beta_client.baton is not None
    for node in nodes:
        for baton in (beta_client.baton, beta_client.baton.replace(":beta:", ":alpha:")):
            alpha_client = HranaClient(node.url, "alpha", sign_token(VALID_CLAIMS))
            alpha_client.baton = baton
            with expect_error("STREAM_EXPIRED"):
                alpha_client.execute("SELECT * FROM items")
    beta_client.execute("COMMIT")


def test_log_shows_rounds_and_no_secret(nodes: list[Node]) -> None:
    token = sign_token(VALID_CLAIMS)
    HranaClient(nodes[0].url, "alpha", token).execute(
        "UPDATE items SET name = ? || 'inline-secret'", ["bound-secret"])
    log = "".join(node.read_log() for node in nodes)
    record = next(record for record in map(json.loads, log.splitlines())
                  if record.get("statements") == ["UPDATE items SET name = ? || ?"])
    assert record["rounds"][0]["requests"] >= 1
    assert not any(secret in log for secret in ("-secret", token, ADMIN_TOKEN, JWT_KEY))


def test_public_address_needs_a_token(cluster: Cluster, tmp_path: Path) -> None:
    result = subprocess.run([cluster.executable, "serve", "--listen", "0.0.0.0:0", "--node-id", "a",
                             "--cache-dir", tmp_path / "cache"], env=cluster.environment,
                            capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode != 0
    assert "COLDPAGE_TOKEN" in result.stderr


def test_browser_cannot_use_a_node_without_a_token(cluster: Cluster) -> None:
    response = send_request("POST", f"{cluster.start_node().url}/admin/caches/drop",
                            headers={"Origin": "https://example.com"})
    assert response.status == 403


def create_certificate(directory: Path, ip_address: str) -> list[str | Path]:
    """Returns the options of a node that presents and trusts a new self-signed certificate."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                    "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=node", "-addext",
                    f"subjectAltName=IP:{ip_address}", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    return ["--tls-cert", certificate, "--tls-key", key, "--tls-ca", certificate]


def test_tls_for_clients_and_peers(cluster: Cluster, tmp_path: Path) -> None:
    tls_nodes = cluster.start_nodes(2, *create_certificate(tmp_path, "127.0.0.1"))
    ca_file = str(tmp_path / "certificate.pem")
    for node in tls_nodes:
        assert node.url.startswith("https://")
        send_request("PUT", f"{node.url}/admin/databases/{node.node_id}", ca_file=ca_file)
    for index, node in enumerate(tls_nodes * 2):
        client = HranaClient(node.url, f"node-{index // 2}", ca_file=ca_file)
        client.execute(f"CREATE TABLE table{index} AS SELECT zeroblob(100000) AS value")
        assert client.execute(f"SELECT value FROM table{index}") == [(bytes(100000),)]
    assert not any("TLS" in node.read_log() for node in tls_nodes)


def test_peer_with_a_certificate_for_another_host_is_not_used(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    tls_nodes = cluster.start_nodes(2, *create_certificate(tmp_path, "127.0.0.2"))
    response = subprocess.check_output(
        ["curl", "--silent", "--insecure", "--noproxy", "*", f"{tls_nodes[1].url}/admin/members"])
    assert [member["node_id"] for member in json.loads(response)["members"]] == ["node-1"]
