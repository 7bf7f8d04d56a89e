"""A draining node keeps its port open while a transaction that has moved from it is open."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.processes import repeat_for, wait_until
from support.streams import encode_pipeline

pytestmark = pytest.mark.slow

WRITE_SQL = "INSERT INTO items VALUES (1)"


def start_owner(deployment: Deployment, idle_timeout: str = "60s",
                drain_timeout: str = "60s") -> tuple[Node, str]:
    """Returns one of two nodes, and the name of a database that it owns."""
    owner, _ = deployment.start_nodes(
        2, "--transaction-lease-time", "10s", "--transaction-idle-timeout", idle_timeout,
        "--drain-timeout", drain_timeout)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    return owner, name


def start_drain(node: Node) -> None:
    node.process.terminate()
    wait_until(lambda: not node.is_healthy())


@pytest.mark.parametrize("interval_seconds", [0.2, 4])
def test_port_closes_after_lone_begin(deployment: Deployment, interval_seconds: float) -> None:
    owner, name = start_owner(deployment)
    stream = owner.open_stream(name)
    stream.run_sql("BEGIN")
    start_drain(owner)
    for _ in repeat_for(5, interval_seconds):
        stream.run_sql(WRITE_SQL)
    stream.run_sql("COMMIT")
    assert owner.process.wait(30) == 0


@pytest.mark.parametrize("timeout_name", ["idle_timeout", "drain_timeout"])
def test_timeout_limits_wait_for_abandoned_transaction(deployment: Deployment,
                                                       timeout_name: str) -> None:
    owner, name = start_owner(deployment, **{timeout_name: "5s"})
    stream = owner.open_stream(name)
    stream.run_sql("BEGIN")
    start_drain(owner)
    stream.run_sql(WRITE_SQL)
    assert owner.process.wait(30) == 0


def test_port_closes_after_slow_download(deployment: Deployment) -> None:
    owner, name = start_owner(deployment)
    first_stream, queued_stream = owner.open_stream(name), owner.open_stream(name)
    assert first_stream.run_each("BEGIN", "SELECT * FROM items") is None
    wait_until(lambda: owner.read_metric("coldpage_running_requests") == 0)
    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(queued_stream.send_sql, "BEGIN", "SELECT * FROM items")
        wait_until(lambda: outcome.done() or owner.read_metric("coldpage_running_requests") == 1)
        start_drain(owner)
        time.sleep(0.5)
        assert first_stream.run_each(WRITE_SQL, "COMMIT") is None
        assert outcome.result().error_code is None
    queued_stream.run_sql(WRITE_SQL)
    with closing(http.client.HTTPConnection(owner.address)) as connection:
        connection.request("POST", f"/db/{name}/v3/pipeline",
                           encode_pipeline("SELECT zeroblob(12000000)", baton=queued_stream.baton))
        response, chunks = connection.getresponse(), []
        while chunk := response.read(160_000):
            chunks.append(chunk)
            time.sleep(0.035)
    queued_stream.baton = json.loads(b"".join(chunks))["baton"]
    queued_stream.run_sql("COMMIT")


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["failed_commit", "skipped_rollback", "other_commit",
                                     "second_transaction", "cursor"])
def test_port_stays_open_until_moved_transaction_ends(deployment: Deployment, variant: str) -> None:
    owner, successor = deployment.start_nodes(2, "--transaction-idle-timeout", "60s")
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE parent(id INTEGER PRIMARY KEY);"
                          "CREATE TABLE child(id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
    stream = owner.open_stream(name)
    stream.run_sql("BEGIN")
    owner.process.terminate()
    wait_until(lambda: successor.get_member_ids() == {successor.node_id})
    stream.run_sql("INSERT INTO child VALUES (1)")
    if variant == "failed_commit":
        assert stream.run_each("COMMIT")
    elif variant == "skipped_rollback":
        stream.run_sql({"type": "batch", "batch": {"steps": [
            {"stmt": {"sql": "SELECT 1"}},
            {"condition": {"type": "error", "step": 0}, "stmt": {"sql": "ROLLBACK"}}]}})
    elif variant == "second_transaction":
        assert stream.run_each("ROLLBACK", "BEGIN") is None
    elif variant == "cursor":
        steps = [{"stmt": {"sql": "SELECT zeroblob(4000000)"}}]
        response = owner.send_request("POST", f"/db/{name}/v3/cursor", json.dumps(
            {"baton": stream.baton, "batch": {"steps": steps}}).encode())
        stream.baton = json.loads(response.body.splitlines()[0])["baton"]
    else:
        other_stream = successor.open_stream(name)
        other_stream.run_sql("BEGIN TRANSACTION READONLY", "SELECT * FROM parent")
        assert owner.send_sql(name, "COMMIT", baton=other_stream.baton).status == 200
    time.sleep(5)  # Exceeds the default --drain-time.
    stream.run_sql("INSERT INTO parent VALUES (1)", "COMMIT")
    assert owner.process.wait(30) == 0
