"""A tenant's limits and a node's caches apply as documented."""

import socket
import time

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.node_limits import read_cpu_seconds, run_concurrently
from support.processes import repeat_for
from support.sockets import encode_request, start_request
from support.streams import CLOSE_REQUEST, Reply, encode_pipeline, make_store_request


def test_client_cannot_claim_transaction_in_baton(deployment: Deployment) -> None:
    """The rate limit refuses no request of a transaction. A baton ends with its XXH3 hash."""
    node = deployment.start_node()
    node.create_database("acme")
    for baton, error_code in (("a:acme:0.0.0.-1.0.ac921602ac2bf985", None),
                              ("a:acme:0.0.0.-1.1.fc45772983c03cf1", "INVALID_ARGUMENT")):
        stream = node.open_stream("acme")
        stream.baton = baton
        assert stream.send_sql("SELECT 1").error_code == error_code


def test_stored_sql_obeys_request_rate(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    node.call_admin("POST", "acme/settings?max_request_rate=1")
    node.send_sql("acme", "SELECT 1")

    def send_query(_: int) -> bool:
        stream = node.open_stream("acme")
        return not (stream.send_sql(make_store_request("SELECT 1")).error
                    or stream.send_sql("SELECT 1", CLOSE_REQUEST).error)

    start_time = time.monotonic()
    answered_count = sum(run_concurrently(send_query, 60))
    assert answered_count <= 10 + 2 * (time.monotonic() - start_time)


def test_write_in_one_function_obeys_query_time(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE results(value)")
    node.call_admin("POST", "acme/settings?max_query_time_ms=2")
    for length in (2**exponent for exponent in range(15, 20)):
        response = node.send_request("POST", "/db/acme/v3/pipeline", encode_pipeline(
            f"INSERT INTO results SELECT instr(printf('%.*c', {length}, 'a'), "
            "printf('%.*c', 5000, 'a') || 'b')", CLOSE_REQUEST))
        if not Reply(response.status, response.parse_json()).error:
            cpu_ms = float(response.headers["Server-Timing"].split("cpu;dur=")[1].split(",")[0])
            assert cpu_ms < 8


def test_half_closed_request_has_same_status_on_each_node(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_items_database(name)
    deployment.rig.add_fault("delay", delay_ms=100, method="PUT", key=f"*-{name}/manifest")

    def send_write(node: Node) -> bytes:
        body = encode_pipeline("INSERT INTO items(name) VALUES ('a')", CLOSE_REQUEST)
        request = encode_request("POST", f"/db/{name}/v3/pipeline", body)
        with start_request(node, request) as connection, connection.makefile("rb") as response:
            connection.shutdown(socket.SHUT_WR)
            return response.readline()

    assert send_write(entry_node) == send_write(owner)


@pytest.mark.slow
def test_warm_lookup_parses_no_large_schema(deployment: Deployment) -> None:
    columns = ", ".join(f"column_{index} TEXT DEFAULT ''" for index in range(50))
    for name, table_count in (("small", 1), ("large", 1000)):
        deployment.import_database(name, "BEGIN;" + "".join(
            f"CREATE TABLE t{index}({columns});" for index in range(table_count)) + "COMMIT")
    node = deployment.start_node()

    def measure_cpu_seconds(name: str) -> float:
        node.run_sql(name, "SELECT column_0 FROM t0")
        initial_seconds = read_cpu_seconds(node)
        for _ in range(50):
            node.run_sql(name, "SELECT column_0 FROM t0")
        return read_cpu_seconds(node) - initial_seconds

    assert measure_cpu_seconds("large") < 2 * measure_cpu_seconds("small") + 0.2


def test_pool_keeps_each_connection_that_fits_its_budget(deployment: Deployment) -> None:
    columns = ", ".join(f"column_{index} TEXT DEFAULT ''" for index in range(50))
    table_counts = {"small": 1, "large": 1000, "oversized": 2500}
    for name, table_count in table_counts.items():
        deployment.import_database(name, "BEGIN;" + "".join(
            f"CREATE TABLE t{index}({columns});" for index in range(table_count)) + "COMMIT")
    node = deployment.start_node("--memory-limit", "256MiB")
    for name in table_counts:
        node.run_sql(name, "SELECT column_0 FROM t0")
    assert node.read_metric("coldpage_idle_sessions") == 2


@pytest.mark.slow
def test_new_node_takes_over_its_share(deployment: Deployment) -> None:
    """A third of the minute must suffice for a third of its share."""
    first_node = deployment.start_node()
    names = [f"tenant-{index}" for index in range(800)]
    run_concurrently(lambda index: list(map(first_node.create_items_database, names[index::8])), 8)
    new_node = deployment.start_node()
    for _ in repeat_for(20):
        for name in names:
            first_node.send_sql(name, "SELECT * FROM items")
    assert new_node.read_metric("coldpage_takeovers_total") > 0.9 * len(names) / 6
