"""What the repetition of an idempotency key reports about the original request's errors."""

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
