"""On a finalized store, a node of the previous release cannot forward a write without its key."""

from support.deployment import Deployment
from support.programs import Programs


def test_key_commits_once_through_old_node(deployment: Deployment,
                                           previous_release: Programs) -> None:
    node = deployment.start_node()
    names = [f"tenant{index}" for index in range(8)]  # The old node forwards about half of them.
    old_node = deployment.start_node(executable=previous_release.executable, waits_for_health=False)
    for name in names:
        node.create_database(name, "CREATE TABLE payments(amount)")
        for entry_node in (node, old_node):
            entry_node.send_sql(name, "INSERT INTO payments VALUES (5)", idempotency_key="payment")
        assert node.run_sql(name, "SELECT count(*) FROM payments") == [(1,)]
