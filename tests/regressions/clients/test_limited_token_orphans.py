"""A token that cannot change the schema cannot break its foreign keys either."""

import time

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.streams import Stream
from support.tokens import TOKEN_ENVIRONMENT, sign_token

SCHEMA = """PRAGMA foreign_keys = OFF; CREATE TABLE parents(id INTEGER PRIMARY KEY, name);
    CREATE TABLE children(parent REFERENCES parents ON DELETE CASCADE);
    INSERT INTO parents VALUES (1, 'old'); INSERT INTO children VALUES (1), (404)"""
OFF = "PRAGMA foreign_keys = OFF"
DELETE = "DELETE FROM parents"
CLAIMS = {"data": {"access": "data"}, "tables": {"access": "tables", "tables": {"parents": "rw"}}}


@pytest.fixture
def node(deployment: Deployment) -> Node:
    deployment.environment |= TOKEN_ENVIRONMENT
    started_node = deployment.start_node()
    started_node.create_database("acme", SCHEMA)
    return started_node


def open_limited_stream(node: Node, kind: str) -> Stream:
    return node.open_stream("acme", sign_token(
        {"db": "acme", "iat": time.time(), "exp": time.time() + 3600, **CLAIMS[kind]}))


@pytest.mark.parametrize("kind", CLAIMS)
def test_limited_token_commits_no_orphan(node: Node, kind: str) -> None:
    for statements in ([OFF, DELETE], [OFF, f"WITH unused AS (SELECT 1) {DELETE} RETURNING id"],
                       [OFF, "BEGIN", DELETE, "COMMIT"], [OFF, "SAVEPOINT s", DELETE, "RELEASE s"],
                       ["BEGIN", OFF, DELETE, "PRAGMA foreign_keys = ON", "COMMIT"],
                       [OFF, "BEGIN", DELETE, "SAVEPOINT s", "ROLLBACK TO s", "END"]):
        stream = open_limited_stream(node, kind)
        assert stream.run_each(*statements) == "SQLITE_CONSTRAINT", statements
        stream.send_sql("ROLLBACK")
        assert node.run_sql("acme", "SELECT count(*) FROM parents") == [(1,)]


@pytest.mark.parametrize("kind", CLAIMS)
def test_limited_token_replaces_parent_without_cascade(node: Node, kind: str) -> None:
    stream = open_limited_stream(node, kind)
    reply = stream.send_sql(OFF, "REPLACE INTO parents VALUES (1, 'new') RETURNING name")
    assert reply.get_rows() == [("new",)]
    assert reply.body["results"][1]["response"]["result"]["affected_row_count"] == 1
    stream.run_sql("BEGIN", DELETE, "INSERT INTO parents VALUES (1, 'last')", "COMMIT")
    assert node.run_sql("acme", "SELECT name, (SELECT count(*) FROM children) FROM parents") == [
        ("last", 2)]
