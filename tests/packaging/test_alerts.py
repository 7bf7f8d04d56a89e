"""packaging/alerts.yml, against a node's metrics and Prometheus's evaluator."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml

from support.deployment import Deployment
from support.hrana import expect_error

RULES_PATH = Path(__file__).resolve().parents[2] / "packaging" / "alerts.yml"
RULES = yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]
CORRUPT_ERRORS = 'coldpage_statement_errors_total{code="CORRUPT_OBJECT"}'
UNPROCESSABLE_ERRORS = 'coldpage_http_errors_total{status="422"}'
UNAVAILABLE_ERRORS = 'coldpage_http_errors_total{status="503"}'
QUERY_COUNT = 'coldpage_query_duration_seconds_count{path="store"}'
QUERY_BUCKET = 'coldpage_query_duration_seconds_bucket{path="store",le="%s"}'

# Samples are one minute apart, in promtool's notation: START+INCREMENTxCOUNT, or _ for none.
HEALTHY_SERIES = {
    "up": "1x99", "coldpage_build_info": "1x99", "coldpage_has_valid_lease": "1x99",
    "coldpage_lost_leases_total": "1x99", "coldpage_is_slow": "0x99", "coldpage_members": "2x99",
    "coldpage_suspected_members": "0x99", "coldpage_unknown_commits_total": "1x99",
    "coldpage_load_state": "0x99", "coldpage_store_format": "4x99", CORRUPT_ERRORS: "1x99",
    UNPROCESSABLE_ERRORS: "1x99", UNAVAILABLE_ERRORS: "0+1x99", QUERY_COUNT: "0+1000x99",
    QUERY_BUCKET % "0.3": "0+995x99", QUERY_BUCKET % "0.45": "0+1000x99",
    QUERY_BUCKET % "+Inf": "0+1000x99"}
EVALUATION_MINUTE = 90

# The expected alert, the affected instances, and the series that differ from HEALTHY_SERIES.
SCENARIOS = [
    (None, "a", {}),
    (None, "a", {"up": "1x88 0x9"}),
    (None, "a", {"up": "0x99", "coldpage_build_info": "_x99"}),
    (None, "a", {"coldpage_load_state": "0x80 2x19"}),
    (None, "ab", {QUERY_COUNT: "0+1x99", UNAVAILABLE_ERRORS: "0x99", QUERY_BUCKET % "0.3": "0x99",
                  QUERY_BUCKET % "0.45": "0+1x99", QUERY_BUCKET % "+Inf": "0+1x99"}),
    (None, "ab", {"coldpage_store_format": "3x99"}),
    ("ColdpageNoMetrics", "ab", {"coldpage_build_info": "1x70"}),
    ("ColdpageNodeDown", "a", {"up": "1x80 0x19", "coldpage_build_info": "1x80 stale"}),
    ("ColdpageStoreUnreachable", "ab", {"coldpage_has_valid_lease": "1x80 0x19"}),
    ("ColdpageNodeWithoutLease", "a", {"coldpage_has_valid_lease": "1x80 0x19"}),
    ("ColdpageLeaseRevoked", "a", {"coldpage_lost_leases_total": "0x80 1x19"}),
    ("ColdpageNodeSlow", "a", {"coldpage_is_slow": "0x80 1x19"}),
    ("ColdpageMembersUnreachable", "a", {"coldpage_members": "2x80 1x19"}),
    ("ColdpageMembersUnreachable", "ab", {"coldpage_members": "2x80 1x19",
                                          "coldpage_suspected_members": "0x80 1x19"}),
    ("ColdpageUnknownCommits", "a", {"coldpage_unknown_commits_total": "0x80 1x19"}),
    ("ColdpageCorruptObject", "a", {CORRUPT_ERRORS: "1x80 2x19"}),
    ("ColdpageCorruptObject", "a", {CORRUPT_ERRORS: "_x80 1x19"}),
    ("ColdpageUnprocessableRequests", "a", {UNPROCESSABLE_ERRORS: "1x80 2x19"}),
    ("ColdpageUnprocessableRequests", "a", {UNPROCESSABLE_ERRORS: "_x80 1x19"}),
    ("ColdpageOverloaded", "a", {UNAVAILABLE_ERRORS: "0+30x99"}),
    ("ColdpageConstantLoad", "a", {"coldpage_load_state": "0x70 1x29"}),
    ("ColdpageSlowColdQueries", "a", {QUERY_BUCKET % "0.3": "0+950x99"}),
]


def make_series(selector: str, instance: str, values: str) -> dict[str, str]:
    name, _, labels = selector.rstrip("}").partition("{")
    return {"series": f'{name}{{job="fleet",instance="{instance}",{labels}}}', "values": values}


def make_expectation(alert: str | None, evaluation_time: str) -> list[dict[str, object]]:
    samples = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    return [{"expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
             "eval_time": evaluation_time, "exp_samples": samples}]


def run_promtool(*arguments: str | Path) -> str:
    if shutil.which("promtool") is None:
        pytest.skip("needs promtool, from the package prometheus")
    completed = subprocess.run(["promtool", *arguments], capture_output=True, text=True)
    assert completed.returncode == 0, completed.stdout + completed.stderr
    return completed.stdout


def check_rule_tests(directory: Path, interval: str, tests: list[dict[str, object]]) -> None:
    (directory / "tests.yml").write_text(json.dumps({
        "rule_files": [str(RULES_PATH)], "evaluation_interval": interval,
        "tests": [{"interval": interval, **test} for test in tests]}))
    assert "SUCCESS" in run_promtool("test", "rules", directory / "tests.yml")


def test_rules_are_valid() -> None:
    assert f"{len(RULES)} rules found" in run_promtool("check", "rules", "--lint-fatal", RULES_PATH)


def test_each_alert_has_action_and_scenario() -> None:
    for rule in RULES:
        assert rule["labels"]["severity"] in ("critical", "warning", "info")
        assert set(rule["annotations"]) == {"summary", "action"}
    assert {rule["alert"] for rule in RULES} == {"ColdpageUpgradeNotFinalized"} | {
        alert for alert, _, _ in SCENARIOS if alert}


def test_each_scenario_fires_only_its_alert(tmp_path: Path) -> None:
    check_rule_tests(tmp_path, "1m", [{
        "name": f"{alert}: {changes}",
        "input_series": [
            make_series(selector, instance,
                        changes.get(selector, values) if instance in instances else values)
            for instance in "ab" for selector, values in HEALTHY_SERIES.items()],
        "promql_expr_test": make_expectation(alert, f"{EVALUATION_MINUTE}m")}
        for alert, instances, changes in SCENARIOS])


def test_earlier_store_format_fires_after_seven_days(tmp_path: Path) -> None:
    check_rule_tests(tmp_path, "1h", [{
        "input_series": [make_series("coldpage_build_info", "a", "1x200"),
                         make_series("coldpage_store_format", "a", f"{store_format}x200")],
        "promql_expr_test": make_expectation(alert, "169h")}
        for store_format, alert in [(3, "ColdpageUpgradeNotFinalized"), (4, None)]])


def test_node_exports_each_series_of_rules(deployment: Deployment) -> None:
    # A counter with labels appears after its first event.
    deployment.import_database("damaged", """
        CREATE TABLE t(x);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
        INSERT INTO t SELECT randomblob(1000) FROM n""")
    for path, content in deployment.rig.read_objects().items():
        if len(content) > 1_000_000:
            deployment.rig.send_request("PUT", path, bytes(len(content)))
    node = deployment.start_node()
    with expect_error("CORRUPT_OBJECT"):
        node.connect("damaged").execute("SELECT max(x) FROM t")
    node.create_database("tenant")
    for table_name in "ab":
        node.send_sql("tenant", f"CREATE TABLE {table_name}(x)", idempotency_key="key")

    exposition = node.send_request("GET", "/metrics").body.decode()
    selectors = set(re.findall(r"(coldpage_\w+)(?:\{(.*?)\})?", RULES_PATH.read_text()))
    # Status 503 takes an overload or an outage, and has the same label as status 422.
    selectors.remove(("coldpage_http_errors_total", 'status="503"'))
    assert [(name, label) for name, label in selectors
            if not re.search(rf"^{name}\b.*{label}", exposition, re.MULTILINE)] == []
    assert 'le="0.3"' in exposition
