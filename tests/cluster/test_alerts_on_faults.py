"""Each packaged alert fires on the metrics of real nodes in its fault, and none without a fault.

The rules wait for minutes. So the change between two scrapes repeats at each simulated step.
"""

import time
from contextlib import closing, suppress
from typing import Callable

import pytest

from support.alert_rules import RULES, check_rule_tests, make_expectation, make_series
from support.cluster import Node
from support.deployment import Deployment
from support.node_limits import make_series as make_sql_series
from support.node_limits import run_concurrently, send_statement
from support.processes import wait_until
from support.programs import Programs

STEP_COUNT = 180  # Before the fault, and of the fault.
COUNTER_SUFFIXES = ("_total", "_count", "_sum", "_bucket")
INSERT_SQL = "INSERT INTO items(name) VALUES ('next')"
Samples = dict[str, float]


def scrape_node(node: Node) -> Samples:
    if not node.is_running():
        return {"up": 0}
    lines = node.send_request("GET", "/metrics").body.decode().splitlines()
    samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
    return {"up": 1} | {selector: float(value) for selector, _, value in samples}


def format_values(selector: str, earlier: Samples, later: Samples) -> str:
    history = f"{earlier[selector]:f}x{STEP_COUNT}" if selector in earlier else f"_x{STEP_COUNT}"
    if selector not in later:
        return f"{history} stale"
    is_counter = selector.partition("{")[0].endswith(COUNTER_SUFFIXES)
    increment = later[selector] - earlier.get(selector, 0) if is_counter else 0
    return f"{history} {later[selector]:f}+{increment:f}x{STEP_COUNT + 1}"


class Fleet:
    """Its first scrape is that of its creation, or of its last check of the alerts."""

    def __init__(self, deployment: Deployment, nodes: list[Node]) -> None:
        self.deployment = deployment
        self.nodes = nodes
        self.scrapes = [scrape_node(node) for node in nodes]

    def check_alerts(self, expected_alerts: list[str], ignores_warnings: bool = True,
                     interval: str = "1m") -> None:
        """A fault, or a loaded test machine, can raise further warnings."""
        earlier_scrapes, self.scrapes = self.scrapes, [scrape_node(node) for node in self.nodes]
        [expectation] = make_expectation(expected_alerts, f"{2 * STEP_COUNT}{interval[-1]}")
        if ignores_warnings:
            names = expected_alerts + [rule["alert"] for rule in RULES
                                       if rule["labels"]["severity"] != "warning"]
            expectation["expr"] = str(expectation["expr"]).replace(
                "}", f', alertname=~"{"|".join(names)}"}}')
        check_rule_tests(self.deployment.work_directory, interval, [{
            "input_series": [
                make_series(selector, node.node_id, format_values(selector, earlier, later))
                for node, earlier, later in zip(self.nodes, earlier_scrapes, self.scrapes)
                for selector in earlier | later],
            "promql_expr_test": [expectation]}])

    def wait_for_alerts(self, expected_alerts: list[str], run_traffic: Callable[[], object],
                        ignores_warnings: bool = True) -> None:
        """For gauges that also follow the load of the test machine."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            run_traffic()
            with suppress(AssertionError):
                return self.check_alerts(expected_alerts, ignores_warnings)
        run_traffic()
        self.check_alerts(expected_alerts, ignores_warnings)


@pytest.fixture
def fleet(deployment: Deployment) -> Fleet:
    nodes = deployment.start_nodes(2)
    nodes[0].create_items_database("acme")
    return Fleet(deployment, nodes)


def test_healthy_fleet_raises_no_alert(fleet: Fleet) -> None:
    def run_traffic() -> None:
        for node in fleet.nodes:
            assert node.is_healthy()
            node.send_request("POST", "/admin/caches/drop")
            node.run_sql("acme", "SELECT * FROM items")
            node.run_sql("acme", "BEGIN", INSERT_SQL, "COMMIT")
            assert node.send_sql("acme", "SELECT missing").error_code == "SQLITE_ERROR"
            assert node.send_sql("missing", "SELECT 1").error_code == "NO_SUCH_DATABASE"

    fleet.wait_for_alerts([], run_traffic, ignores_warnings=False)


def test_draining_node_raises_no_critical_alert(deployment: Deployment) -> None:
    node = deployment.start_node("--drain-time", "600s", "--drain-timeout", "700s")
    fleet = Fleet(deployment, [node, deployment.start_node()])
    node.process.terminate()
    wait_until(lambda: not node.is_healthy())
    fleet.check_alerts([])


def test_killed_nodes_raise_alerts(fleet: Fleet) -> None:
    first_scrapes = fleet.scrapes
    fleet.nodes[0].kill()
    fleet.check_alerts(["ColdpageNodeDown"])
    fleet.scrapes = first_scrapes
    fleet.nodes[1].kill()
    fleet.check_alerts(["ColdpageNodeDown", "ColdpageNoMetrics"])


@pytest.mark.slow
def test_store_outage_raises_alerts(deployment: Deployment, fleet: Fleet) -> None:
    deployment.rig.add_fault("error", status=500)
    wait_until(lambda: not any(node.read_metric("coldpage_has_valid_lease")
                               for node in fleet.nodes))
    assert fleet.nodes[0].send_sql("acme", "SELECT * FROM items").status == 503
    fleet.check_alerts(["ColdpageStoreUnreachable", "ColdpageOverloaded"])


@pytest.mark.slow
def test_node_without_store_raises_alert(deployment: Deployment) -> None:
    other_node = deployment.start_node()
    proxy = deployment.start_proxy(deployment.rig.port)
    deployment.environment["AWS_ENDPOINT_URL"] = proxy.url
    node = deployment.start_node()
    fleet = Fleet(deployment, [node, other_node])
    proxy.is_closing_connections = True
    fleet.wait_for_alerts(["ColdpageNodeWithoutLease"], lambda: wait_until(
        lambda: not node.read_metric("coldpage_has_valid_lease")))


def test_revoked_lease_raises_alert(deployment: Deployment, fleet: Fleet) -> None:
    owner = deployment.find_placement_node("acme", fleet.nodes[0])
    owner.run_sql("acme", INSERT_SQL)
    earlier_count = owner.read_metric("coldpage_lost_leases_total")
    owner.pause()
    next(node for node in fleet.nodes if node is not owner).run_sql("acme", INSERT_SQL)
    owner.resume()
    wait_until(lambda: owner.read_metric("coldpage_lost_leases_total") > earlier_count)
    fleet.check_alerts(["ColdpageLeaseRevoked"])


@pytest.mark.slow
def test_slow_node_raises_alert(deployment: Deployment) -> None:
    fleet = Fleet(deployment, deployment.start_nodes(3))
    slow_node = fleet.nodes[0]

    def is_slow_after_pause() -> bool:
        slow_node.pause()
        time.sleep(0.15)
        slow_node.resume()
        return slow_node.read_metric("coldpage_is_slow") == 1

    fleet.wait_for_alerts(["ColdpageNodeSlow"], lambda: wait_until(is_slow_after_pause))


def test_unreachable_member_raises_alert(deployment: Deployment) -> None:
    proxy = deployment.start_proxy()
    node = deployment.start_node("--advertise", proxy.url)
    proxy.server_port = node.port
    other_node = deployment.start_node()
    fleet = Fleet(deployment, [node, other_node])
    proxy.is_closing_connections = True
    fleet.wait_for_alerts(["ColdpageMembersUnreachable"], lambda: wait_until(
        lambda: other_node.read_metric("coldpage_suspected_members") > 0))


@pytest.mark.slow
def test_unknown_commit_raises_alert(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_items_database("acme")
    fleet = Fleet(deployment, [node])
    deployment.rig.add_fault("error", status=500, key="*-acme/manifest", method="PUT")
    assert node.send_sql("acme", INSERT_SQL).error_code == "COMMIT_OUTCOME_UNKNOWN"
    fleet.check_alerts(["ColdpageUnknownCommits"])


@pytest.mark.parametrize("min_damaged_bytes", [0, 1_000_000], ids=["wake", "statement"])
def test_damaged_objects_raise_alert(deployment: Deployment, min_damaged_bytes: int) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE files AS {make_sql_series(2000)}
        SELECT randomblob(1000) AS body FROM series""")
    for path, content in deployment.rig.read_objects("-acme/").items():
        if len(content) > min_damaged_bytes:
            deployment.rig.send_request("PUT", path, bytes(len(content)))
    fleet = Fleet(deployment, deployment.start_nodes(2))
    reply = fleet.nodes[0].send_sql("acme", "SELECT max(body) FROM files")
    assert (reply.error_code, reply.status) == ("CORRUPT_OBJECT", 200 if min_damaged_bytes else 500)
    fleet.check_alerts(["ColdpageCorruptObject"])


def test_reused_key_raises_alert(fleet: Fleet) -> None:
    replies = [fleet.nodes[0].send_sql("acme", f"CREATE TABLE {name}(body)", idempotency_key="key")
               for name in ("notes", "files")]
    assert replies[1].error_code == "IDEMPOTENCY_KEY_REUSED"
    fleet.check_alerts(["ColdpageUnprocessableRequests"])


def test_constant_load_raises_alert(deployment: Deployment) -> None:
    node = deployment.start_node("--threads", "1")
    node.create_database("acme")
    fleet = Fleet(deployment, [node])
    sql = f"{make_sql_series(20000)} SELECT max(n) FROM series"

    def is_busy_beside_queries() -> bool:
        for _ in range(40):
            deployment.exit_stack.enter_context(closing(send_statement(node, "acme", sql)))
        time.sleep(0.1)
        return node.read_metric("coldpage_load_state") > 0

    fleet.wait_for_alerts(["ColdpageConstantLoad"], lambda: wait_until(is_busy_beside_queries))


def test_slow_store_raises_alert(deployment: Deployment) -> None:
    node = deployment.start_node("--no-index-preload")
    for index in range(60):
        node.create_items_database(f"tenant{index}")
    node.send_request("POST", "/admin/caches/drop")
    fleet = Fleet(deployment, [node])
    deployment.rig.add_fault("delay", delay_ms=500, method="GET", key="*-tenant*")
    run_concurrently(lambda index: node.run_sql(f"tenant{index}", "SELECT * FROM items"), 60)
    fleet.check_alerts(["ColdpageSlowColdQueries"])


def test_unfinalized_upgrade_raises_alert(deployment: Deployment,
                                          previous_release: Programs) -> None:
    previous_release.create_database("acme")
    fleet = Fleet(deployment, [deployment.start_node()])
    fleet.check_alerts(["ColdpageUpgradeNotFinalized"], interval="1h")
