"""A node starts although the store delays or throttles the requests of its start."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.slow

# Above the timeouts of a running node's requests, which are at most 5 s.
FAULT_SECONDS = 7
KEY_PATTERNS = ["*/nodes/*", "*/heartbeats/*", "*/deletions", "*"]


def test_start_during_throttling(deployment: Deployment) -> None:
    deployment.start_node().create_database("tenant", "CREATE TABLE items(id)")

    def start_node(index: int) -> None:
        node_id = f"throttled{index}"
        with deployment.rig.inject_fault("error", FAULT_SECONDS, key=KEY_PATTERNS[index],
                                         user_agent=f"coldpage/{node_id}*"):
            node = deployment.start_node(node_id=node_id)
        assert node.open_stream("tenant").send_sql("SELECT * FROM items").error is None

    with ThreadPoolExecutor(len(KEY_PATTERNS)) as executor:
        list(executor.map(start_node, range(len(KEY_PATTERNS))))


def test_start_with_slow_listings(deployment: Deployment) -> None:
    deployment.rig.add_fault("delay", method="LIST", delay_ms=2500)
    assert deployment.start_node().is_healthy()
