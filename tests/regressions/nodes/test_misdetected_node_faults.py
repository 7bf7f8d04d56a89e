"""Faults of one node or of a minority, which the nodes attribute to the store or do not detect."""

import time

import pytest

from support.deployment import Deployment
from support.processes import poll_until, repeat_for, wait_until

LONG_REVOCATION_DELAY_BYTES = (2_500_000_000).to_bytes(8, "little")


@pytest.mark.parametrize("pause_seconds", [0, 0.4], ids=["running", "starved"])
def test_starved_node_declares_long_revocation_delay(deployment: Deployment,
                                                     pause_seconds: float) -> None:
    """The node runs for less than one store round trip between its pauses."""
    node = deployment.start_node()
    deployment.rig.add_fault("delay", delay_ms=40)
    for _ in repeat_for(6 if pause_seconds else 3, 0.02):
        node.pause()
        time.sleep(pause_seconds)
        [lease] = deployment.rig.read_objects(f"nodes/{node.node_id}").values()
        node.resume()
        assert LONG_REVOCATION_DELAY_BYTES not in lease


@pytest.mark.parametrize("isolated_count", [1, 2], ids=["one", "two"])
def test_isolated_minority_fails_health_check(deployment: Deployment, isolated_count: int) -> None:
    options = ["--threads", "1", "--cache-size", "32MiB"]
    proxies = [deployment.start_proxy() for _ in range(isolated_count + 2)]
    for proxy in proxies:
        proxy.server_port = deployment.start_node("--advertise", proxy.url, *options).port
    store_proxy = deployment.start_proxy(deployment.rig.port)
    deployment.environment["AWS_ENDPOINT_URL"] = store_proxy.url
    nodes = deployment.start_nodes(isolated_count, *options)
    for proxy in [*proxies, store_proxy]:
        proxy.is_closing_connections = True
    wait_until(lambda: not any(node.read_metric("coldpage_has_valid_lease") for node in nodes))
    assert poll_until(lambda: not any(node.is_healthy() for node in nodes),
                      30 if isolated_count == 1 else 5)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["pauses", "store_path"])
def test_slow_store_path_is_not_detected(deployment: Deployment, fault: str) -> None:
    entry_node, *_ = deployment.start_nodes(4)
    store_proxy = deployment.start_proxy(deployment.rig.port)
    deployment.environment["AWS_ENDPOINT_URL"] = store_proxy.url
    slow_node = deployment.start_node()
    name = slow_node.find_placed_name()
    slow_node.create_database(name, "CREATE TABLE events(id)")
    store_proxy.request_delay_seconds = 0.1 if fault == "store_path" else 0

    def is_slow_after_write() -> bool:
        if fault == "pauses":
            slow_node.pause()
            time.sleep(0.1)
            slow_node.resume()
        entry_node.send_sql(name, "INSERT INTO events VALUES (1)")
        return slow_node.read_metric("coldpage_is_slow") == 1

    assert poll_until(is_slow_after_write, 60 if fault == "pauses" else 10)


@pytest.mark.parametrize("pauses_owner", [False, True], ids=["running", "paused"])
def test_read_beside_suspected_owner_refuses_write(deployment: Deployment,
                                                   pauses_owner: bool) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_items_database(name)
    stream = entry_node.open_stream(name)
    if pauses_owner:
        owner.pause()
    stream.run_sql("BEGIN", "SELECT * FROM items")
    owner.resume()
    assert stream.run_each("UPDATE items SET name = 'second'", "COMMIT") is None
