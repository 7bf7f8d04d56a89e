"""Tokens, TLS and the contents of logs."""

import json
import subprocess
import time
import uuid
from pathlib import Path

import pytest

from support.certificates import create_certificate
from support.cluster import Cluster, Node
from support.hrana import HranaClient, Json, expect_error, make_execute_request, send_request
from support.tokens import ADMIN_TOKEN, JWT_KEY, TOKEN_ENVIRONMENT, create_token, sign_token

VALID_CLAIMS = {"db": "alpha", "access": "rw", "exp": int(time.time()) + 86400}


@pytest.fixture(scope="module")
def nodes(module_cluster: Cluster) -> list[Node]:
    """Two nodes, so that one of them forwards, with the databases alpha and beta."""
    module_cluster.environment |= TOKEN_ENVIRONMENT
    started_nodes = module_cluster.start_nodes(2, "--slow-query-time", "0s")
    for database_name in ("alpha", "beta"):
        started_nodes[0].create_items_database(database_name)
    return started_nodes


@pytest.mark.parametrize("endpoint", [
    "POST /db/beta/v2/pipeline", "POST /db/beta/v3/pipeline", "POST /db/beta/v3/cursor",
    "POST /db/alpha2/v2/pipeline", "GET /db/beta/dump", "GET /metrics", "GET /admin/members",
    "POST /admin/caches/drop", "GET /admin/databases", "GET /admin/databases/beta/file",
    "GET /admin/preload", "POST /admin/preload/start", "POST /admin/preload/stop",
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
    sign_token({"db": "alpha", "access": "rw"}), sign_token({**VALID_CLAIMS, "access": "all"}),
    sign_token({**VALID_CLAIMS, "nbf": 2**40 + 0.5}), sign_token({**VALID_CLAIMS, "nbf": "0"}),
    sign_token({**VALID_CLAIMS, "exp": 1000.5}), sign_token({**VALID_CLAIMS, "exp": "9" * 12}),
    sign_token({**VALID_CLAIMS, "aud": "another-service"}), sign_token({**VALID_CLAIMS, "db": 1}),
    sign_token({**VALID_CLAIMS, "db": "alpha\0"}), sign_token(VALID_CLAIMS, algorithm="HS512"),
    sign_token(VALID_CLAIMS)[:-4], sign_token(VALID_CLAIMS) + ".", "\xff.\xfe.\xfd"],
    ids=range(22))
def test_invalid_token_is_refused(nodes: list[Node], token: str) -> None:
    with expect_error("UNAUTHORIZED"):
        HranaClient(nodes[0].url, "alpha", token).execute("SELECT 1")


@pytest.mark.parametrize("claims", [{"exp": time.time() + 86400.5, "nbf": 0.5}, {"exp": 1e300},
                                    {"aud": "coldpage"}, {"aud": ["other", "coldpage"]}],
                         ids=range(4))
def test_standard_claim_forms_are_accepted(nodes: list[Node], claims: Json) -> None:
    client = HranaClient(nodes[0].url, "alpha", sign_token({**VALID_CLAIMS, **claims}))
    assert client.execute("SELECT 1") == [(1,)]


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


@pytest.mark.parametrize("sql", [
    "SELECT optimize(search) FROM search LIMIT 1", "INSERT INTO search(search) VALUES ('optimize')",
    "SELECT * FROM pairs WHERE a = 1 AND b = 1; PRAGMA optimize", "ANALYZE", "REINDEX",
    "PRAGMA auto_vacuum = 1", "PRAGMA incremental_vacuum", "PRAGMA application_id = 1",
    "WITH one AS (SELECT 1) DELETE FROM pairs", "SAVEPOINT s; DROP TABLE pairs; RELEASE s"])
@pytest.mark.parametrize("begin_sql", [None, "BEGIN TRANSACTION READONLY",
                                       "BEGIN EXCLUSIVE TRANSACTION READONLY"])
def test_no_statement_writes_while_read_only(nodes: list[Node], begin_sql: str | None,
                                             sql: str) -> None:
    name = f"read-only-{uuid.uuid4().hex}"
    nodes[0].create_database(name)
    admin = nodes[0].connect(name)
    admin.execute_script(
        "PRAGMA auto_vacuum = 2; CREATE VIRTUAL TABLE search USING fts4(body);"
        "INSERT INTO search VALUES ('a'); INSERT INTO search VALUES ('b'); BEGIN;"
        "CREATE TABLE pairs(a, b); CREATE INDEX by_a ON pairs(a); CREATE INDEX by_b ON pairs(b);"
        "INSERT INTO pairs VALUES (1, zeroblob(20000)); UPDATE pairs SET b = 1; COMMIT")
    file_url = f"{nodes[0].url}/admin/databases/{name}/file"
    initial_file = send_request("GET", file_url, token=ADMIN_TOKEN).body
    token = sign_token({**VALID_CLAIMS, "db": name, "access": "rw" if begin_sql else "ro"})
    for node in nodes:
        HranaClient(node.url, name, token).send_pipeline(
            [{"type": "sequence", "sql": part} for part in (begin_sql or "BEGIN", sql, "COMMIT")])
    assert send_request("GET", file_url, token=ADMIN_TOKEN).body == initial_file


def test_read_only_token_cannot_commit_another_tokens_transaction(nodes: list[Node]) -> None:
    for node in nodes:
        client = nodes[0].connect("beta")
        client.send({"type": "sequence", "sql": "BEGIN; DELETE FROM items"}, keeps_open=True)
        client.node_url = node.url
        client.token = sign_token({**VALID_CLAIMS, "db": "beta", "access": "ro"})
        with expect_error("SQLITE_READONLY"):
            client.execute("COMMIT")
        assert client.execute("SELECT count(*) FROM items") == [(1,)]


def test_invalid_utf8_never_reaches_a_reply_or_log(nodes: list[Node]) -> None:
    client = nodes[0].connect("alpha")
    with expect_error("UNSUPPORTED"):
        client.execute("SELECT CAST(x'ff22' AS TEXT)")
    with expect_error("SQLITE_ERROR"):
        client.execute("SELECT json_extract('{}', CAST(x'ff0a' AS TEXT))")
    for path, body in (("/admin/databases/alpha/restore?version=%ff%0a%22", b""),
                       ("/admin/databases/alpha/fork?source=%ff%00", b""),
                       ("/admin/caches/drop?keep=%ff", b""),
                       ("/db/alpha/v2/pipeline", b'{"baton": "\xff:alpha:0", "requests": []}')):
        response = send_request("POST", nodes[0].url + path, body, ADMIN_TOKEN)
        assert 400 <= response.status < 500
        assert json.loads(response.body.decode())["message"]
    assert all(json.loads(line) for node in nodes for line in node.read_log().splitlines())


def test_files_of_a_node_are_private(module_cluster: Cluster, nodes: list[Node]) -> None:
    directory = module_cluster.work_directory / nodes[0].node_id
    assert [path for path in (directory, *directory.rglob("*")) if path.stat().st_mode & 0o77] == []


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
    url = cluster.start_node().url
    response = send_request("POST", f"{url}/admin/caches/drop",
                            headers={"Origin": "https://example.com"})
    assert response.status == 403
    # A page whose own host name resolves to a loopback address sends a GET without Origin.
    for host, status in (("example.com:80", 403), ("127.0.0.1.example.com", 403),
                         ("localhost:1", 200), ("127.0.0.1", 200), ("[::1]:1", 200)):
        response = send_request("GET", f"{url}/admin/databases", headers={"Host": host})
        assert response.status == status, host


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


def test_cached_reply_goes_only_to_its_token(nodes: list[Node]) -> None:
    def send_update(claims: Json) -> bytes:
        update = make_execute_request("UPDATE items SET id = id + 1 RETURNING name")
        body = json.dumps({"requests": [update, {"type": "close"}]}).encode()
        return send_request("POST", f"{nodes[0].url}/db/reused/v3/pipeline", body,
                            sign_token(claims), {"Idempotency-Key": "k"}).body

    nodes[0].create_items_database("reused").execute("UPDATE items SET name = 'confidential'")
    claims = VALID_CLAIMS | {"db": "reused", "iat": int(time.time())}
    reply = send_update(claims)
    assert b"confidential" in reply and send_update(claims) == reply
    read_only_reply = send_update(claims | {"access": "ro"})

    nodes[0].call_admin("DELETE", "reused")
    nodes[0].create_items_database("reused")
    assert b"confidential" not in send_update(claims | {"iat": int(time.time())})
    assert b'"type":"error"' in read_only_reply
