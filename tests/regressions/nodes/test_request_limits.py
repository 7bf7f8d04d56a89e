"""A limit must refuse only the requests that exceed it, and name itself."""

import select
import time
from contextlib import ExitStack

import pytest

from support.deployment import Deployment
from support.hrana import make_execute_request
from support.processes import wait_until
from support.sockets import WebSocketStream, encode_request, start_request
from support.streams import encode_pipeline
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token, sign_token

SMALL_NODE_OPTIONS = ["--memory-limit", "256MiB"]  # For 256 running requests.


@pytest.mark.parametrize("uses_websocket", [False, True])
def test_forwarding_node_refuses_commit(deployment: Deployment, uses_websocket: bool) -> None:
    """Dumps whose body never arrives take the database's share of the node that forwards."""
    owner, entry_node = deployment.start_nodes(2, *SMALL_NODE_OPTIONS)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE notes(body)")
    stream, socket_stream = entry_node.open_stream(name), WebSocketStream(entry_node, name)

    def run_sql(sql: str) -> None:
        assert not (socket_stream.run_request(make_execute_request(sql)).get("error")
                    if uses_websocket else stream.send_sql(sql).error)

    run_sql("BEGIN")
    run_sql("INSERT INTO notes VALUES (1)")
    request = encode_request("GET", f"/db/{name}/dump", framing_field="Content-Length: 1")
    with ExitStack() as connections:
        for _ in range(200):
            connections.enter_context(start_request(entry_node, request))
        wait_until(lambda: entry_node.send_sql(name, "SELECT 1").error_code == "OVERLOADED")
        run_sql("COMMIT")
    assert owner.run_sql(name, "SELECT * FROM notes") == [(1,)]


@pytest.mark.parametrize("path_suffix", ["", "/file"])
def test_create_token_blocks_admin_requests(deployment: Deployment, path_suffix: str) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node(*SMALL_NODE_OPTIONS)
    node.create_database("acme", "CREATE TABLE notes(body)")
    token = sign_token({"access": "create", "iat": time.time() - 1, "exp": time.time() + 3600})
    with ExitStack() as connections:
        for index in range(250):
            connections.enter_context(start_request(node, encode_request(
                "PUT", f"/admin/databases/new{index}{path_suffix}", token=token,
                framing_field="Content-Length: 1")))
        wait_until(lambda: node.send_request("PUT", f"/admin/databases/acme{path_suffix}",
                                             token=token).status == 503)
        assert node.send_request("GET", f"/admin/databases/acme{path_suffix}").status == 200


def test_websocket_stream_limit_is_misreported(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    stream = WebSocketStream(node, "acme")
    for stream_id in range(2, 1026):
        stream.run_request({"type": "open_stream", "stream_id": stream_id})
    reply = stream.run_request(make_execute_request("SELECT 1") | {"stream_id": 1025})
    assert reply["error"]["code"] == "LIMIT_EXCEEDED"


def test_memory_shares_starve_other_tenants(deployment: Deployment) -> None:
    """Each of six tenants holds most of its share with the body of an unfinished request."""
    node = deployment.start_node(*SMALL_NODE_OPTIONS)
    node.create_database("acme")
    with ExitStack() as connections:
        for index, mebibytes in [(0, 24), (0, 23), (1, 19), (2, 3.9), (3, 2.4), (4, 1.8), (5, 1.3)]:
            body = b" " * int(mebibytes * 2**20)
            connections.enter_context(start_request(
                node, encode_request("POST", f"/db/tenant{index}/v3/pipeline", body)[:-1]))
            time.sleep(0.1)
        assert node.send_sql("acme", "SELECT zeroblob(1000000)").error is None


def test_unread_responses_starve_other_tenants(deployment: Deployment) -> None:
    node = deployment.start_node(*SMALL_NODE_OPTIONS)
    node.create_database("acme")
    with ExitStack() as connections:
        for index in range(6):
            node.create_database(f"tenant{index}")
        for index in range(6):
            for byte_count in [8_000_000] * 4 + [2_000_000] * 4 + [500_000] * 4 + [200_000] * 3:
                client = connections.enter_context(start_request(node, encode_request(
                    "POST", f"/db/tenant{index}/v3/pipeline",
                    encode_pipeline(f"SELECT zeroblob({byte_count})"))))
                client.recv(1)
        time.sleep(1.5)
        assert node.send_sql("acme", "SELECT zeroblob(1000000)").error is None


def test_running_statements_starve_other_tenants(deployment: Deployment) -> None:
    """Each statement holds its argument while it waits for a page of its database."""
    for index in range(8):
        deployment.import_database(f"tenant{index}", "CREATE TABLE notes(body)")
    node = deployment.start_node(*SMALL_NODE_OPTIONS)
    node.create_database("acme")
    deployment.rig.add_fault(action="delay", method="GET", key="*-tenant*/*", delay_ms=20_000)
    with ExitStack() as connections:
        for index in range(8):
            for byte_count in [2_000_000] * 6 + [500_000] * 4 + [100_000] * 4:
                request = make_execute_request("SELECT ? FROM notes", ["x" * byte_count])
                connections.enter_context(start_request(node, encode_request(
                    "POST", f"/db/tenant{index}/v3/pipeline", encode_pipeline(request))))
                time.sleep(0.02)
        assert node.send_sql("acme", "SELECT zeroblob(1000000)").error is None


def test_request_without_readable_baton_ends_no_transaction(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE notes(body)")
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN", "INSERT INTO notes VALUES (1)")
    other_stream = node.open_stream("acme")
    other_stream.run_sql("BEGIN TRANSACTION READONLY")
    body = encode_pipeline("INSERT INTO notes VALUES (2)", baton=other_stream.baton)
    offset = body.index(b'"baton"') + 20
    chunks = b"%x\r\n%s\r\ninvalid\r\n%s" % (offset, body[:offset], body[offset:])
    with start_request(node, encode_request("POST", "/db/acme/v3/pipeline", chunks,
                                            framing_field="Transfer-Encoding: chunked")) as client:
        assert client.recv(12) == b"HTTP/1.1 400"
    assert stream.run_sql("COMMIT", "SELECT body FROM notes") == [(1,)]


@pytest.mark.parametrize("method, endpoint", [("POST", "v3/pipeline"), ("POST", "v1/execute"),
                                              ("GET", "dump")])
def test_revoked_token_holds_memory_share(deployment: Deployment, method: str,
                                          endpoint: str) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node(*SMALL_NODE_OPTIONS)
    node.create_database("acme")
    token = sign_database_token("acme")
    node.call_admin("POST", "acme/revoke")
    request = encode_request(method, f"/db/acme/{endpoint}", b"{" + b" " * (23 << 20), token)
    with start_request(node, request[:-1]), start_request(node, request[:-1]):
        time.sleep(0.5)
        assert node.send_sql("acme", "SELECT zeroblob(4000000)").error is None


def test_revocation_ends_slow_body(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node()
    node.create_database("acme")
    request = encode_request("POST", "/db/acme/v3/pipeline", b'{"baton": null' + b" " * (1 << 20),
                             sign_database_token("acme"))
    with start_request(node, request[:-1000]) as client:
        wait_until(lambda: node.read_metric("coldpage_request_memory_bytes") >= 1 << 20)
        node.call_admin("POST", "acme/revoke")
        time.sleep(2.5)
        client.sendall(b" ")
        assert select.select([client], [], [], 8)[0] and client.recv(12) == b"HTTP/1.1 401"


def test_http_1_0_gets_chunked_reply(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE notes AS SELECT randomblob(200000)")
    node = deployment.start_node()
    with start_request(node, b"GET /db/acme/dump HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n") as client:
        head, _, body = client.makefile("rb").read().partition(b"\r\n\r\n")
    assert b"chunked" not in head
    assert body == node.send_request("GET", "/db/acme/dump").body


def test_truncated_http_1_0_reply_is_reset(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE notes AS SELECT zeroblob(8000000)")
    node = deployment.start_node()
    with start_request(node, b"GET /db/acme/dump HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n") as client:
        client.recv(1)
        node.kill()
        with pytest.raises(ConnectionResetError):
            client.makefile("rb").read()
