"""Commits complete while store writes are slow, or while only cleanup markers fail."""

import time

import pytest

from support.deployment import Deployment
from support.processes import wait_until


@pytest.mark.slow
def test_slow_store_stops_commits(deployment: Deployment) -> None:
    client = deployment.start_node().create_items_database("acme")
    deployment.rig.add_fault("delay", method="PUT", delay_ms=2200)
    client.execute("INSERT INTO items VALUES (2, 'second')")
    time.sleep(8)  # Four lease writes have then timed out.
    assert client.execute("INSERT INTO items VALUES (3, 'third') RETURNING id") == [(3,)]


@pytest.mark.slow
def test_large_commit_repeats_its_marker_later(deployment: Deployment) -> None:
    client = deployment.start_node().create_items_database("acme")
    with deployment.rig.inject_fault("error", method="PUT", key="*/cleanup/*"):
        start_time = time.monotonic()
        client.execute("INSERT INTO items VALUES (2, randomblob(300000))")
        assert time.monotonic() - start_time < 15
    wait_until(lambda: deployment.rig.list_objects("/cleanup/"), 40)


@pytest.mark.slow
def test_rewrite_backoff_outlasts_fault(deployment: Deployment) -> None:
    node = deployment.start_node()
    database_names = [f"tenant{index}" for index in range(6)]
    for name in database_names:
        node.create_database(name, "CREATE TABLE files(content)")

    def list_refused_names() -> list[str]:
        return [name for name in database_names if "OVERLOADED" in str(
            node.send_sql(name, "INSERT INTO files VALUES (randomblob(20000))"))]

    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*/objects/*"):
        deadline = time.monotonic() + 70
        while time.monotonic() < deadline:
            list_refused_names()
            time.sleep(0.05)
    time.sleep(6)
    assert list_refused_names() == []
