"""In UPDATE ... FROM ... LIMIT, SQLite evaluates a window function before the LIMIT."""

import pytest

from support.deployment import Deployment

SCHEMA = """
    CREATE TABLE t(id INTEGER PRIMARY KEY, b); INSERT INTO t(id) VALUES (1), (2), (3), (4);
    CREATE TABLE q(id); INSERT INTO q VALUES (1), (1), (2), (3)"""
UPDATE_SQL = "UPDATE t SET b = {} FROM q WHERE q.id = t.id ORDER BY t.id LIMIT 1"


def test_update_evaluates_window_after_limit(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.try_command("sql", "acme", UPDATE_SQL.format("count(*) OVER ()"))
    assert deployment.run_sql("acme", "SELECT b FROM t WHERE id = 1") == "3"


@pytest.mark.parametrize("expression", ["count(*) OVER ()", "(SELECT 0) + abs((count(*) OVER ()))"])
def test_limited_update_refuses_window(deployment: Deployment, expression: str) -> None:
    deployment.create_database("acme", SCHEMA)
    result = deployment.try_command("sql", "acme", UPDATE_SQL.format(expression))
    assert "subquery of FROM" in result.stderr
    assert deployment.run_sql("acme", "SELECT count(b) FROM t") == "0"


def test_limited_update_accepts_window_in_subquery(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.run_sql("acme", UPDATE_SQL.format("(SELECT count(*) OVER () FROM q)"))
    assert deployment.run_sql("acme", "SELECT sum(b) FROM t") == "4"
