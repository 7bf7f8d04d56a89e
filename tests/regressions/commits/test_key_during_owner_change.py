"""SIGTERM fails no request, and a read ignores the header Idempotency-Key."""

import signal
import time

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.streams import make_store_request

pytestmark = pytest.mark.slow


def create_owned_databases(owner: Node) -> list[str]:
    names = [name for name in (f"tenant{index}" for index in range(120))
             if owner.call_admin("GET", f"{name}/placement")["node_id"] == owner.node_id][:20]
    for name in names:
        owner.create_database(name, "CREATE TABLE items(value)")
        owner.run_sql(name, "INSERT INTO items VALUES (1)", idempotency_key="committed")
    return names


@pytest.mark.parametrize("key", ["unused", "committed", None])
def test_read_on_moved_stream_ignores_key(deployment: Deployment, key: str | None) -> None:
    owner, entry_node, _ = deployment.start_nodes(3)
    streams = [entry_node.open_stream(name) for name in create_owned_databases(owner)]
    for stream in streams:
        stream.run_sql(make_store_request("SELECT 1"))
    owner.process.send_signal(signal.SIGTERM)
    error_codes = []
    for stream in streams:
        time.sleep(0.05)
        error_codes.append(stream.send_sql("SELECT * FROM items", idempotency_key=key).error_code)
    assert not any(error_codes), f"{error_codes=}"


@pytest.mark.parametrize("key", ["unused", None])
@pytest.mark.parametrize("state", ["draining", "stopped", "restarted"])
def test_sql_error_is_definite_after_sigterm(deployment: Deployment, state: str,
                                             key: str | None) -> None:
    owner, entry_node, _ = deployment.start_nodes(3)
    names = create_owned_databases(owner)
    owner.process.send_signal(signal.SIGTERM)
    if state != "draining":
        owner.process.wait(30)
    if state == "restarted":
        deployment.start_node(node_id=owner.node_id)
    error_codes = []
    for name in names:
        time.sleep(0.05)
        reply = entry_node.send_sql(name, "INSERT INTO missing VALUES (1)", idempotency_key=key)
        error_codes.append(reply.error_code)
    assert set(error_codes) == {"SQLITE_ERROR"}, f"{error_codes=}"


@pytest.mark.parametrize("key", ["unused", None])
@pytest.mark.parametrize(
    "sql", ["PRAGMA journal_mode = WAL", "PRAGMA optimize", "CREATE TEMP TABLE other(value)"])
def test_valid_statement_succeeds_during_drain(deployment: Deployment, sql: str,
                                               key: str | None) -> None:
    owner, entry_node, _ = deployment.start_nodes(3)
    names = create_owned_databases(owner)
    owner.process.send_signal(signal.SIGTERM)
    error_codes = []
    for name in names:
        time.sleep(0.05)
        error_codes.append(entry_node.send_sql(name, sql, idempotency_key=key).error_code)
    assert not any(error_codes), f"{error_codes=}"
