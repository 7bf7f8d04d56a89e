"""The schema reset after a refused statement must not change the behavior of a held stream."""

import pytest

from support.deployment import Deployment
from support.streams import Stream

SCHEMA = """
    CREATE TABLE items(name);
    CREATE VIRTUAL TABLE notes USING fts5(body)"""
LARGE_INSERT_SQL = """
    WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 900)
    INSERT INTO notes SELECT printf('%100000s', n) FROM numbers"""
pytestmark = pytest.mark.parametrize("has_refusal", [True, False], ids=["trigger", "control"])


def open_stream(deployment: Deployment) -> Stream:
    node = deployment.start_node("--temporary-limit", "16MiB")
    node.create_database("acme", SCHEMA)
    return node.open_stream("acme")


def test_refusal_causes_false_corruption(deployment: Deployment, has_refusal: bool) -> None:
    stream = open_stream(deployment)
    stream.run_sql("CREATE INDEX prefixed_names ON items(name) WHERE name LIKE 'a%'",
                   "PRAGMA case_sensitive_like = ON", "SELECT * FROM items")
    if has_refusal:
        assert stream.send_sql(LARGE_INSERT_SQL).error_code == "LIMIT_EXCEEDED"
    assert stream.send_sql("SELECT * FROM items").error is None
