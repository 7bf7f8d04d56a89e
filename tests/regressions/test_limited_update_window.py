"""In UPDATE ... FROM ... LIMIT, SQLite evaluates a window function before the LIMIT."""

from support.deployment import Deployment


def test_update_evaluates_window_after_limit(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE t(id INTEGER PRIMARY KEY, b); INSERT INTO t(id) VALUES (1), (2), (3), (4);
        CREATE TABLE q(id); INSERT INTO q VALUES (1), (1), (2), (3)""")
    deployment.run_sql(
        "acme", "UPDATE t SET b = count(*) OVER () FROM q WHERE q.id = t.id ORDER BY t.id LIMIT 1")
    assert deployment.run_sql("acme", "SELECT b FROM t WHERE id = 1") == "3"
