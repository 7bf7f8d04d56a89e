"""In UPDATE ... FROM ... LIMIT, SQLite computes an aggregate of SET for each target row."""

import pytest

from support.deployment import Deployment

SCHEMA = """
    CREATE TABLE t(id INTEGER PRIMARY KEY, total); INSERT INTO t(id) VALUES (1), (2), (3);
    CREATE TABLE q(id, amount); INSERT INTO q VALUES (1, 10), (1, 20), (2, 5), (3, 7)"""
ASSIGNMENTS = {"aggregate": "sum(q.amount) FROM q",
               "outer_aggregate_in_subquery": "(SELECT sum(q.amount)) FROM q",
               "control": "q.amount FROM (SELECT id, sum(amount) AS amount FROM q GROUP BY id) q"}


@pytest.mark.parametrize("case", ASSIGNMENTS)
def test_limited_update_groups_aggregate_by_row(deployment: Deployment, case: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    reply = node.send_sql(
        "acme", f"UPDATE t SET total = {ASSIGNMENTS[case]} WHERE q.id = t.id ORDER BY t.id LIMIT 2")
    assert case != "control" or reply.error is None
    expected_rows = [] if reply.error else [(1, 30), (2, 5)]  # The result of Debian's 3.40.1.
    assert node.run_sql("acme", "SELECT * FROM t WHERE total NOT NULL") == expected_rows
