"""Reads ignore the header Idempotency-Key, also on a stream that a node holds."""

import pytest

from support.deployment import Deployment
from support.streams import make_store_request

FIRST_REQUESTS = {"stateless": "SELECT 1", "stored_sql": make_store_request("SELECT 1"),
                  "temporary_table": "CREATE TEMP TABLE other(x)", "transaction": "BEGIN IMMEDIATE"}


@pytest.mark.parametrize("state", FIRST_REQUESTS)
def test_read_ignores_committed_key(deployment: Deployment, state: str) -> None:
    nodes = deployment.start_nodes(2)
    nodes[0].create_database("acme", "CREATE TABLE items(value)")
    assert not nodes[0].send_sql("acme", "INSERT INTO items VALUES (1)", idempotency_key="k").error
    for node in nodes:
        stream = node.open_stream("acme")
        stream.run_sql(FIRST_REQUESTS[state])
        assert stream.send_sql("SELECT * FROM items", idempotency_key="k").error is None
        reply = stream.send_sql("INSERT INTO items VALUES (2)", idempotency_key="k")
        assert reply.error["code"] == "IDEMPOTENCY_KEY_REUSED"
        assert node.run_sql("acme", "SELECT * FROM items") == [(1,)]


def test_commit_with_committed_key_is_refused(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(value)")
    assert not node.send_sql("acme", "INSERT INTO items VALUES (1)", idempotency_key="k").error
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN", "INSERT INTO items VALUES (2)")
    assert stream.send_sql("COMMIT", idempotency_key="k").error["code"] == "IDEMPOTENCY_KEY_REUSED"
    assert node.run_sql("acme", "SELECT * FROM items") == [(1,)]
