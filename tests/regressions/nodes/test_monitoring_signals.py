"""Logs, audit records, metrics and /health report what happened, and no value of a tenant."""

import re
import threading
import time
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import make_execute_request
from support.http_mock import MockRequest, MockResponse, forward_request
from support.node_limits import (count_running_requests, make_series, send_statement,
                                 start_statement)
from support.processes import poll_until, wait_until
from support.programs import Programs
from support.sockets import WebSocketStream, encode_request, start_request
from support.streams import encode_pipeline

ALERTS_PATH = Path(__file__).parents[3] / "packaging" / "alerts.yml"
ENDLESS_SQL = f"{make_series(10**15)} SELECT max(n) FROM series"


def read_alert_inputs(node: Node, alert_name: str) -> float:
    """Returns the sum of the labelled series that the rule `alert_name` selects."""
    expression = ALERTS_PATH.read_text().split(f"alert: {alert_name}\n")[1].split("labels:")[0]
    return sum(map(node.read_metric, set(re.findall(r"coldpage_\w+\{.*?\}", expression))))


def test_slow_log_omits_value_of_malformed_statement(deployment: Deployment) -> None:
    node = deployment.start_node("--slow-query-time", "0ms")
    node.create_database("acme", "CREATE TABLE notes(body)")
    node.send_sql("acme", "INSERT INTO notes VALUES ('it's confidential')")
    node.terminate()
    assert "confidential" not in node.read_log()


def test_slow_log_has_failed_request(deployment: Deployment) -> None:
    node = deployment.start_node("--slow-query-time", "100ms")
    node.create_database("acme", "CREATE TABLE notes(body)")
    node.call_admin("POST", "acme/settings?max_query_time_ms=300")
    node.open_stream("acme").run_each("BEGIN IMMEDIATE", ENDLESS_SQL)  # It gets an HTTP error.
    assert "series" in node.read_log()
    assert sum(node.read_metric(f'coldpage_query_duration_seconds_sum{{path="{path}"}}')
               for path in ("warm", "store")) >= 0.3


@pytest.mark.slow
def test_slow_log_has_request_that_outage_refuses(deployment: Deployment) -> None:
    node = deployment.start_node("--slow-query-time", "0ms")
    node.create_database("acme", "CREATE TABLE notes(body)")
    deployment.rig.add_fault("error", status=500)
    wait_until(lambda: not node.read_metric("coldpage_has_valid_lease"))
    earlier_count = node.read_log().count("slow query")
    assert node.send_sql("acme", "SELECT body FROM notes").error_code == "UNAVAILABLE"
    assert node.read_log().count("slow query") == earlier_count + 1


def test_failed_request_counts_once_on_its_entry_node(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    assert entry_node.send_sql(name, "SELECT 1").status == 404
    assert entry_node.send_request("POST", f"/db/{name}/v1/execute",
                                   b'{"stmt": {"sql": "SELECT 1"}}').status == 404
    with closing(WebSocketStream(entry_node, name, None)) as stream:
        assert stream.run_request(make_execute_request("SELECT 1"))["type"] == "response_error"
    for series in ('coldpage_http_errors_total{status="404"}',
                   'coldpage_request_errors_total{code="NO_SUCH_DATABASE"}'):
        assert (entry_node.read_metric(series), owner.read_metric(series)) == (3, 0)
    assert sum(node.read_metric(f'coldpage_query_duration_seconds_count{{path="{path}"}}')
               for node in (owner, entry_node) for path in ("warm", "store")) == 3


def test_dump_counts_as_one_request(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE notes(body); CREATE TABLE files(body)")
    node = deployment.start_node()
    assert node.send_request("GET", "/db/acme/dump").status == 200
    assert node.send_request("GET", "/admin/top").parse_json()["total"]["requests"] == 1


@pytest.mark.slow
def test_audit_log_has_schema_change_with_unknown_outcome(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE invoices(total); CREATE TABLE notes(body)")
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO notes VALUES (1)")
    deployment.rig.add_fault("error_after_write", status=500, method="PUT", key="*-acme/manifest")
    deployment.rig.add_fault("error", status=500, method="GET", key="*-acme/manifest")
    node.send_sql("acme", "DROP TABLE invoices", "INSERT INTO notes VALUES (2)")
    deployment.rig.clear_faults()
    is_dropped = "invoices" not in deployment.run_sql("acme", "SELECT name FROM sqlite_schema")
    assert not is_dropped or poll_until(lambda: "schema change" in node.read_log(), 2)


def test_audit_log_has_schema_change_of_stopped_request(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    node.call_admin("POST", "acme/settings?max_query_time_ms=300")
    reply = node.open_stream("acme").send_sql("BEGIN", "CREATE TABLE notes(body)", ENDLESS_SQL)
    assert reply.status != 200
    assert poll_until(lambda: "schema change" in node.read_log(), 10)


def test_schema_change_is_recorded_before_request_ends(deployment: Deployment) -> None:
    """Otherwise a kill of the node loses the record."""
    deployment.import_database("acme", "CREATE TABLE invoices(total)")
    node = deployment.start_node()
    body = encode_pipeline("DROP TABLE invoices", ENDLESS_SQL)
    with start_request(node, encode_request("POST", "/db/acme/v3/pipeline", body)):
        wait_until(lambda: not node.run_sql("acme", "SELECT name FROM sqlite_schema"))
        assert poll_until(lambda: "schema change" in node.read_log(), 1)


@pytest.mark.parametrize("target", ["/db/acme/dump", "/admin/databases/acme/file"])
def test_audit_record_precedes_rows_of_dump(deployment: Deployment, target: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE files AS {make_series(8000)} SELECT zeroblob(3000) AS content FROM series""")
    node = deployment.start_node()
    with start_request(node, encode_request("GET", target)) as connection:
        with connection.makefile("rb") as response:
            response.read(20000)
        assert poll_until(lambda: f'"target":"{target}"' in node.read_log(), 10)


def test_missing_objects_raise_alert(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(2000000)")
    for path in deployment.rig.list_objects("-acme/"):
        if not path.endswith("/manifest"):
            deployment.rig.send_request("DELETE", path)
    node = deployment.start_node()
    error_code = node.send_sql("acme", "SELECT count(*) FROM files").error_code
    assert error_code == "CORRUPT_OBJECT"
    assert read_alert_inputs(node, "ColdpageCorruptObject") == 1


def test_failed_health_check_is_no_overload(deployment: Deployment) -> None:
    node = deployment.start_node("--drain-time", "600s", "--drain-timeout", "700s")
    initial_count = read_alert_inputs(node, "ColdpageOverloaded")
    node.process.terminate()
    wait_until(lambda: not node.is_healthy())
    assert not poll_until(lambda: read_alert_inputs(node, "ColdpageOverloaded") > initial_count, 1)


def test_top_counts_running_function(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    sql = "SELECT instr(printf('%.*c', 8000000, 'a'), printf('%.*c', 2000000, 'a') || 'b')"
    with closing(start_statement(node, node, "acme", sql)):
        assert poll_until(lambda: node.send_request("GET", "/admin/top").parse_json()[
            "total"]["cpu_ms"] > 250, 10)
        assert count_running_requests(node) == 1


@pytest.mark.slow
def test_shared_write_outage_fails_no_health_check(deployment: Deployment) -> None:
    """Only the last node has no write."""
    deployment.import_database("idle", "CREATE TABLE notes AS SELECT 'first' AS body")
    nodes = deployment.start_nodes(3)
    names = [node.find_placed_name() for node in nodes[:-1]]
    for node, name in zip(nodes, names):
        node.create_items_database(name)
    time.sleep(3)
    deployment.rig.add_fault("error", status=500, method="PUT")
    for node, name in zip(nodes, names):
        deployment.exit_stack.enter_context(
            closing(send_statement(node, name, "DELETE FROM items")))
    wait_until(lambda: not any(node.read_metric("coldpage_has_valid_lease") for node in nodes), 30)
    wait_until(lambda: all(node.is_healthy() for node in nodes))
    for node in nodes:
        assert node.run_sql("idle", "SELECT body FROM notes") == [("first",)]


@pytest.mark.slow
def test_node_that_alone_cannot_write_fails_health_check(deployment: Deployment) -> None:
    """Its idle peers prove with a renewal that the store accepts their writes."""
    peers = deployment.start_nodes(2)
    refuses_writes = threading.Event()

    def handle_request(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and refuses_writes.is_set():
            return MockResponse(500)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(handle_request).url
    node = deployment.start_node()
    name = node.find_placed_name()
    node.create_items_database(name)
    refuses_writes.set()
    with closing(send_statement(node, name, "DELETE FROM items")):
        wait_until(lambda: not node.is_healthy())
    wait_until(lambda: all(peer.read_metric("coldpage_has_valid_lease") for peer in peers))
    assert not poll_until(node.is_healthy, 2)


def start_write_outage(deployment: Deployment, writer: Node) -> None:
    name = writer.find_placed_name()
    writer.create_items_database(name)
    time.sleep(3)
    deployment.rig.add_fault("error", status=500, method="PUT")
    deployment.exit_stack.enter_context(closing(send_statement(writer, name, "DELETE FROM items")))


def check_health_without_leases(nodes: list[Node]) -> None:
    wait_until(lambda: not any(node.read_metric("coldpage_has_valid_lease") for node in nodes), 30)
    time.sleep(2)  # A node serves until its lease has failed for a whole lease duration.
    assert poll_until(lambda: all(node.is_healthy() for node in nodes), 10)


@pytest.mark.slow
@pytest.mark.parametrize("remaining_count", [1, 2], ids=["one", "two"])
def test_scale_down_in_outage_fails_no_health_check(deployment: Deployment,
                                                    remaining_count: int) -> None:
    nodes = deployment.start_nodes(2 * remaining_count)
    start_write_outage(deployment, nodes[0])
    for node in nodes[remaining_count:]:
        node.kill()
    check_health_without_leases(nodes[:remaining_count])


@pytest.mark.slow
def test_idle_old_node_fails_no_health_check(deployment: Deployment,
                                             release_0_4_0: Programs) -> None:
    """The old node does not notice the outage, since it only reads its lease."""
    nodes = deployment.start_nodes(2)
    deployment.start_node(executable=release_0_4_0.executable)
    start_write_outage(deployment, nodes[0])
    check_health_without_leases(nodes)


def test_abandoned_read_counts_once(deployment: Deployment) -> None:
    owner, entry_node = nodes = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_items_database(name)

    def count_queries(node: Node, *paths: str) -> float:
        return sum(node.read_metric(f'coldpage_query_duration_seconds_count{{path="{path}"}}')
                   for path in paths)

    owner_count, entry_count = (count_queries(node, "warm", "store") for node in nodes)
    start_statement(entry_node, owner, name, ENDLESS_SQL).close()
    wait_until(lambda: count_queries(owner, "warm", "store") == owner_count + 1
               and count_queries(entry_node, "forwarded") == 1)
    assert count_queries(entry_node, "warm", "store") == entry_count
