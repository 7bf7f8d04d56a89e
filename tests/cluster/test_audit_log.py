"""The records of `serve --audit-log`."""

import json
import os
from pathlib import Path

import pytest
import websocket

from support.cluster import Cluster, Node
from support.hrana import Json
from support.processes import wait_until
from support.tokens import ADMIN_TOKEN, TOKEN_ENVIRONMENT, create_token, sign_token


@pytest.fixture
def log_path(cluster: Cluster) -> Path:
    cluster.environment |= TOKEN_ENVIRONMENT
    return cluster.work_directory / "audit.log"


@pytest.fixture
def nodes(cluster: Cluster, log_path: Path) -> list[Node]:
    """Two nodes that share the file, so that one of them forwards."""
    started_nodes = cluster.start_nodes(2, "--audit-log", log_path)
    started_nodes[0].create_database("acme")
    return started_nodes


def read_records(path: Path, message: str) -> list[Json]:
    records = map(json.loads, path.read_text().splitlines())
    return [record for record in records if record["message"] == message]


def test_records_name_subjects_and_hold_no_secret(cluster: Cluster, nodes: list[Node],
                                                  log_path: Path) -> None:
    subject = 'Zoë "\n'
    token = create_token(cluster, "acme", "--subject", subject)
    for index, node in enumerate(nodes * 2):
        node.run_sql("acme", f"CREATE TABLE IF NOT EXISTS t{index % 2}(a DEFAULT 'marker')",
                     "INSERT INTO t0 VALUES ('marker')", "CREATE TEMP TABLE scratch(a)",
                     "DROP TABLE IF EXISTS missing", token=token)
    assert nodes[0].send_request("GET", "/db/acme/dump", token=token).status == 200
    assert nodes[0].send_request("GET", "/db/acme/dump", token=token[:-2]).status == 401
    assert nodes[0].send_request("GET", "/db/other/dump", token=token).status == 403
    assert nodes[0].send_request("DELETE", "/admin/databases/acme", token=token).status == 403
    expired_token = sign_token({"db": "acme", "access": "ro", "exp": 1, "sub": "bob"})
    assert nodes[0].send_sql("acme", "SELECT 1", token=expired_token).error_code == "UNAUTHORIZED"

    assert [(record["database"], record["subject"], record["statements"])
            for record in read_records(log_path, "schema change")] == [
        ("acme", subject, [f"CREATE TABLE IF NOT EXISTS t{index}(a DEFAULT ?)"])
        for index in range(2)]
    assert [(record["target"], record["subject"], record["status"])
            for record in read_records(log_path, "dump")] == [("/db/acme/dump", subject, 200)]
    assert [(record["status"], record["subject"])
            for record in read_records(log_path, "refused token")] == [
        (401, ""), (403, subject), (403, subject), (401, "bob")]
    assert read_records(log_path, "admin action")[0]["target"] == "/admin/databases/acme"
    for secret in ("marker", ADMIN_TOKEN, token[-20:-2]):
        assert secret not in log_path.read_text()


def test_each_kind_of_schema_change_is_recorded(nodes: list[Node], log_path: Path) -> None:
    statements = [
        "CREATE TABLE t(a)", "CREATE INDEX i ON t(a)", "CREATE VIEW v AS SELECT a FROM t",
        "CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM t; END", "ALTER TABLE t ADD b",
        "CREATE VIRTUAL TABLE f USING fts5(a)", "DROP TRIGGER g", "DROP VIEW v", "DROP INDEX i",
        "ALTER TABLE t RENAME TO u", "DROP TABLE f", "DROP TABLE u"]
    for sql in statements:
        nodes[0].run_sql("acme", sql)
    assert [record["statements"] for record in read_records(log_path, "schema change")] == [
        [sql] for sql in statements]


def test_flood_of_invalid_tokens_is_bounded(cluster: Cluster, nodes: list[Node],
                                            log_path: Path) -> None:
    for _ in range(300):
        assert nodes[0].send_request("GET", "/" + "x" * 4000, token="invalid").status == 401
    assert len(read_records(log_path, "refused token")) <= 60
    assert log_path.stat().st_size < 70_000
    token = create_token(cluster, "acme", "--subject", "ann")
    assert nodes[0].send_request("GET", "/metrics", token=token).status == 403
    assert read_records(log_path, "refused token")[-1]["subject"] == "ann"


def test_refused_websocket_hello_is_recorded(nodes: list[Node], log_path: Path) -> None:
    token = sign_token({"db": "acme", "access": "rw", "exp": 2**40, "sub": "ann"})
    nodes[0].call_admin("DELETE", "acme")
    for name in ("other", "acme"):
        socket = websocket.create_connection(
            f"ws{nodes[0].url[4:]}/db/{name}/", subprotocols=["hrana3"], suppress_origin=True,
            http_no_proxy=["127.0.0.1"])
        socket.send(json.dumps({"type": "hello", "jwt": token}))
        assert json.loads(socket.recv())["type"] == "hello_error"
        socket.close()
    assert [(record["status"], record["subject"])
            for record in read_records(log_path, "refused token")] == [(403, "ann"), (401, "ann")]


def test_pipe_without_reader_blocks_no_request(cluster: Cluster, log_path: Path) -> None:
    os.mkfifo(log_path)
    with open(log_path, "r+b", buffering=0):
        node = cluster.start_node("--audit-log", log_path)
    assert node.send_request("GET", "/metrics", token="invalid", timeout_seconds=10).status == 401
    wait_until(lambda: "refused token" in node.log_path.read_text())


def test_renamed_file_is_created_again(nodes: list[Node], log_path: Path) -> None:
    log_path.rename(log_path.with_suffix(".old"))
    nodes[0].create_database("second")
    assert len(read_records(log_path, "admin action")) == 1
