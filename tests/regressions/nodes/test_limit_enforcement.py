"""A tenant's limits and a node's caches apply as documented."""

import http.client
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Callable

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.node_limits import (count_running_requests, make_series, read_cpu_seconds,
                                 run_concurrently)
from support.processes import repeat_for, wait_until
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


@pytest.mark.parametrize("template", ["{}", "{} RETURNING 1", "BEGIN;{}", "BEGIN;{};COMMIT",
                                      "SAVEPOINT a;{};RELEASE a"])
def test_write_in_one_function_obeys_query_time(deployment: Deployment, template: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE results(value)")
    node.call_admin("POST", "acme/settings?max_query_time_ms=2")
    saved_count = refused_count = 0
    for length in (2**exponent for exponent in range(13, 22)):
        sql = template.format(f"INSERT INTO results SELECT instr(printf('%.*c', {length}, 'a'), "
                              "printf('%.*c', 5000, 'a') || 'b')")
        response = node.send_request("POST", "/db/acme/v3/pipeline",
                                     encode_pipeline(*sql.split(";"), CLOSE_REQUEST))
        if error_code := Reply(response.status, response.parse_json()).error_code:
            assert error_code == "LIMIT_EXCEEDED"
            refused_count += 1
        else:
            saved_count += template != "BEGIN;{}"
            # The commit's CPU time follows the last check.
            assert float(response.headers["Server-Timing"].split("cpu;dur=")[1].split(",")[0]) < 20
    node.call_admin("POST", "acme/settings?max_query_time_ms=0")
    assert refused_count > 0
    assert node.run_sql("acme", "SELECT count(*) FROM results") == [(saved_count,)]


@pytest.mark.parametrize("is_forwarded", [False, True], ids=["owner", "other_node"])
def test_half_closed_request_reports_its_outcome(deployment: Deployment,
                                                 is_forwarded: bool) -> None:
    """The half-close stops a running statement, and does not stop a commit."""
    is_commit_held, has_commit_arrived, may_commit = (threading.Event() for _ in range(3))

    def handle_request(request: MockRequest) -> MockResponse:
        if is_commit_held.is_set() and request.method == "PUT" and request.target.endswith(
                "/manifest"):
            has_commit_arrived.set()
            may_commit.wait(60)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(handle_request).url
    owner, other_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_items_database(name)

    def send_write(query: str, has_started: Callable[[], bool]) -> str | None:
        body = encode_pipeline(f"INSERT INTO items(name) {query}", CLOSE_REQUEST)
        request = encode_request("POST", f"/db/{name}/v3/pipeline", body)
        with start_request(other_node if is_forwarded else owner, request) as connection:
            wait_until(has_started)
            connection.shutdown(socket.SHUT_WR)
            time.sleep(0.5)  # The entry node notices it at a heartbeat of the owner.
            may_commit.set()
            with closing(http.client.HTTPResponse(connection)) as response:
                response.begin()
                return Reply(response.status, json.load(response)).error_code

    is_commit_held.set()
    assert send_write("VALUES ('saved')", has_commit_arrived.is_set) is None
    assert send_write(f"{make_series(10**15)} SELECT max(n) FROM series",
                      lambda: count_running_requests(owner) > 0) == "CANCELLED"
    assert owner.run_sql(name, "SELECT name FROM items") == [("first",), ("saved",)]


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


@pytest.mark.parametrize("template", ["{}", "BEGIN;{};COMMIT"])
def test_schema_parsing_is_no_query_time(deployment: Deployment, template: str) -> None:
    """A refused request discards its connection, so each repetition parses the schema again."""
    columns = ", ".join(f"column_{index} TEXT DEFAULT ''" for index in range(50))
    deployment.import_database("acme", "BEGIN;" + "".join(
        f"CREATE TABLE t{index}({columns});" for index in range(2000)) + "COMMIT")
    node = deployment.start_node()
    node.call_admin("POST", "acme/settings?max_query_time_ms=10")
    statements = template.format("INSERT INTO t0 DEFAULT VALUES").split(";")
    assert any(node.send_sql("acme", *statements).error_code is None for _ in range(5))
    endless_sql = f"INSERT INTO t0(column_0) {make_series(10**15)} SELECT max(n) FROM series"
    assert node.send_sql("acme", endless_sql).error_code == "LIMIT_EXCEEDED"
    assert any(node.send_sql("acme", *statements).error_code is None for _ in range(5))


@pytest.mark.slow
def test_wait_for_writer_lock_is_no_query_time(deployment: Deployment) -> None:
    """A waiting thread uses CPU time for its periodic checks."""
    node = deployment.start_node()
    node.create_items_database("acme")
    node.call_admin("POST", "acme/settings?max_query_time_ms=5")
    stream = node.open_stream("acme")
    stream.run_each("BEGIN IMMEDIATE")
    with ThreadPoolExecutor(10) as executor:
        writes = [executor.submit(node.send_sql, "acme", "INSERT INTO items(name) VALUES ('new')")
                  for _ in range(10)]
        for _ in repeat_for(17, 0.3):
            stream.run_each("SELECT 1")
        stream.run_each("ROLLBACK")
    # The CPU time of a loaded machine has outliers.
    assert [write.result().error_code for write in writes].count("LIMIT_EXCEEDED") < 5
