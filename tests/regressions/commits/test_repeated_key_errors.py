"""What the repetition of an idempotency key reports about the original request's errors."""

import pytest

from support.deployment import Deployment


def test_repeated_key_hides_or_fail_error(deployment: Deployment) -> None:
    node = deployment.start_node("--drain-time", "0s")
    node.create_database("acme", "CREATE TABLE orders(quantity CHECK (quantity > 0))")
    sql = "INSERT OR FAIL INTO orders VALUES (1), (0), (2)"
    node.send_sql("acme", sql, idempotency_key="orders")
    node.terminate()
    node = deployment.start_node(node_id=node.node_id)
    saved_position = node.send_sql("acme", sql, idempotency_key="orders").body["saved"]
    assert saved_position.get("error_count") == 1


@pytest.mark.parametrize("statements, error_count", [
    (["INSERT INTO orders VALUES (1), (9)"], 1),
    (["INSERT OR FAIL INTO notes(rowid) VALUES (1), (1)"], 1),
    (["INSERT OR IGNORE INTO notes(rowid) VALUES (1), (1)"], None),
    (["INSERT INTO orders VALUES (1), (9)", "INSERT INTO orders VALUES (2)"], 1)])
def test_repeated_key_counts_each_error_once(deployment: Deployment, statements: list[str],
                                             error_count: int | None) -> None:
    node = deployment.start_node("--drain-time", "0s")
    node.create_database("acme", """
        CREATE TABLE orders(quantity); CREATE VIRTUAL TABLE notes USING fts5(body);
        CREATE TRIGGER check_order BEFORE INSERT ON orders WHEN new.quantity = 9
        BEGIN SELECT RAISE(FAIL, 'too many'); END""")
    node.send_sql("acme", *statements, idempotency_key="orders")
    node.terminate()
    node = deployment.start_node(node_id=node.node_id)
    saved_position = node.send_sql("acme", *statements, idempotency_key="orders").body["saved"]
    assert saved_position.get("error_count") == error_count
