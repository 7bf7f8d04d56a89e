"""UPDATE ... FROM ... LIMIT is refused, or stores the same values as Debian's SQLite 3.40.1."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment

SCHEMA = """
    CREATE TABLE t(id INTEGER PRIMARY KEY, total); INSERT INTO t(id) VALUES (1), (2), (3);
    CREATE TABLE q(id, amount); INSERT INTO q VALUES (1, 10), (1, 30), (1, 20), (2, 5), (3, 7);
    CREATE INDEX positive_amounts ON q(id) WHERE amount > 0"""
JOIN_CONDITION = "WHERE q.id = t.id AND q.amount > 0"
CLAUSES = {
    "partial_index": f"sum(amount) FROM q INDEXED BY positive_amounts {JOIN_CONDITION}",
    "folded_aggregate": f"sum(amount) OR 1 FROM q {JOIN_CONDITION}",
    "aggregate_in_order_by": f"amount FROM q {JOIN_CONDITION} ORDER BY max(amount) DESC",
    "folded_in_order_by": f"amount FROM q {JOIN_CONDITION} ORDER BY max(amount) OR 1, t.id DESC",
    "outer_aggregate": f"(SELECT sum(amount) OR 1) FROM q {JOIN_CONDITION}",
    "control": f"sum(amount) FROM q {JOIN_CONDITION}"}


@pytest.mark.parametrize("case", CLAUSES)
def test_limited_update_matches_sqlite(deployment: Deployment, case: str) -> None:
    update_sql = f"UPDATE t SET total = {CLAUSES[case]} LIMIT 2"
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(SCHEMA)
        if node.send_sql("acme", update_sql).error is None:
            connection.execute(update_sql)
        expected_rows = connection.execute("SELECT * FROM t").fetchall()
    assert node.run_sql("acme", "SELECT * FROM t") == expected_rows
