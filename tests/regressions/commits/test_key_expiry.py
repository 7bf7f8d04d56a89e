"""A manifest remembers a bounded number of idempotency keys."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment

RETAINED_KEY_COUNT = 4096


@pytest.mark.slow
def test_displaced_key_commits_once(deployment: Deployment) -> None:
    node = deployment.start_node("--drain-time", "0s")
    node.create_database("acme", "CREATE TABLE payments(id)")

    def insert_payment(payment_id: int) -> None:
        node.send_sql("acme", f"INSERT INTO payments VALUES ({payment_id})",
                      idempotency_key=f"key{payment_id}")

    insert_payment(0)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(insert_payment, range(1, RETAINED_KEY_COUNT + 100)))
    node.terminate()
    clock_prefix = deployment.make_clock_prefix(300)
    deployment.restart_rig("--profile", "instant", command_prefix=clock_prefix)
    node = deployment.start_node(command_prefix=clock_prefix)
    for payment_id in (-1, 0):
        insert_payment(payment_id)
    assert node.run_sql("acme", "SELECT count(*) FROM payments WHERE id = 0") == [(1,)]
