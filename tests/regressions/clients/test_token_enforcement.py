"""A revoked, expired or read-only token must have no effect, and a revocation must succeed."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.node_limits import MIB, run_concurrently
from support.sockets import encode_request, start_request
from support.streams import encode_pipeline, make_store_request
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token, sign_token

INSERT_SQL = "INSERT INTO notes VALUES ('text') RETURNING *"
MAX_HELD_STREAM_COUNT = 512


@pytest.fixture
def node(deployment: Deployment) -> Node:
    deployment.environment |= TOKEN_ENVIRONMENT
    started_node = deployment.start_node("--memory-limit", "512MiB")
    started_node.create_database("acme", "CREATE TABLE notes(body)")
    return started_node


def test_revoked_token_effects(node: Node) -> None:
    old_token = sign_database_token("acme")
    node.run_sql("acme", INSERT_SQL, token=old_token, idempotency_key="first")
    node.call_admin("POST", "acme/revoke")
    time.sleep(1)
    valid_stream = node.open_stream("acme", sign_database_token("acme"))
    valid_stream.run_sql("CREATE TEMP TABLE t(a)")
    time.sleep(1)
    assert node.send_sql("acme", INSERT_SQL, token=old_token, idempotency_key="first").status == 401
    version = node.call_admin("GET", "acme")["version"]
    for index in range(20):
        node.send_sql("acme", INSERT_SQL, token=old_token, idempotency_key=f"key{index}",
                      baton=f"{node.node_id}:acme:unknown")
    assert node.call_admin("GET", "acme")["version"] == version
    for byte_count in [1] * MAX_HELD_STREAM_COUNT + [MIB] * 128 + [MIB // 16] * 128:
        with suppress(ConnectionError):  # The node need not read a refused body.
            stream = node.open_stream("acme", old_token)
            assert stream.send_sql(make_store_request(" " * byte_count)).status == 401
    assert valid_stream.send_sql("SELECT * FROM t").error is None
    assert node.send_sql("acme", "SELECT zeroblob(200000)", token=valid_stream.token).error is None


@pytest.mark.slow
def test_revoke_blocked_by_token(node: Node) -> None:
    stream = node.open_stream("acme", sign_database_token("acme"))
    stream.run_sql("BEGIN IMMEDIATE")
    stop_event = threading.Event()

    def keep_transaction_open() -> None:
        for _ in range(160):
            if stream.send_sql("SELECT * FROM notes").status != 200 or stop_event.wait(0.5):
                return

    paths = ["/admin/databases/acme/revoke", "/admin/databases/acme/settings?blocks_writes=true"]
    with ThreadPoolExecutor() as executor:
        executor.submit(keep_transaction_open)
        for _ in range(2):
            run_concurrently(lambda index: node.send_request("POST", paths[index]), len(paths))
        status = node.send_sql("acme", "SELECT * FROM notes", token=stream.token).status
        stop_event.set()
    assert status == 401


@pytest.mark.parametrize("commands", [["delete", "create"], ["revoke"]], ids=["delete", "revoke"])
def test_early_token_survives_delete(deployment: Deployment, node: Node,
                                     commands: list[str]) -> None:
    token = sign_database_token("acme", iat=int(time.time()) + 4)  # Nodes tolerate 5 s.
    for command in commands:
        deployment.run_command(command, "acme")
    node.run_sql("acme", "CREATE TABLE private(body)")
    assert node.send_sql("acme", "SELECT * FROM private", token=token).error_code == "UNAUTHORIZED"


def test_read_only_token_commit(node: Node) -> None:
    stream = node.open_stream("acme", sign_database_token("acme"))
    stream.run_sql("BEGIN EXCLUSIVE", INSERT_SQL)
    node.send_sql("acme", "COMMIT", baton=stream.baton, token=sign_database_token("acme", "ro"))
    assert node.run_sql("acme", "SELECT * FROM notes") == []


def test_expired_token_slow_body(node: Node) -> None:
    """The token is valid for the head. The SQL follows 6 s after it has expired."""
    body = encode_pipeline(INSERT_SQL)
    request = encode_request("POST", "/db/acme/v3/pipeline", b"  " + body,
                             sign_database_token("acme", exp=time.time() + 2))
    with start_request(node, request[:-len(body) - 2]) as connection, suppress(ConnectionError):
        for _ in range(2):
            time.sleep(4)
            connection.sendall(b" ")
        connection.sendall(body)
        connection.recv(1)
    assert node.run_sql("acme", "SELECT * FROM notes") == []


def test_create_token_issue_time(node: Node) -> None:
    for issue_time in (time.time() + 3000, time.time() * 1000):
        token = sign_token({"access": "create", "iat": issue_time, "exp": time.time() + 3600})
        assert node.send_request("PUT", "/admin/databases/new", token=token).status == 401
