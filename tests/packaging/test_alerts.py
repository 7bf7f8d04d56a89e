"""The thresholds and delays of packaging/alerts.yml, on synthetic series."""

from pathlib import Path

from support.alert_rules import (RULES, RULES_PATH, check_rule_tests, make_expectation, make_series,
                                 run_promtool)

CORRUPT_ERRORS = 'coldpage_statement_errors_total{code="CORRUPT_OBJECT"}'
CORRUPT_REQUESTS = 'coldpage_request_errors_total{code="CORRUPT_OBJECT"}'
UNPROCESSABLE_ERRORS = 'coldpage_http_errors_total{status="422"}'
UNAVAILABLE_ERRORS = 'coldpage_http_errors_total{status="503"}'
QUERY_COUNT = 'coldpage_query_duration_seconds_count{path="store"}'
FORWARDED_COUNT = 'coldpage_query_duration_seconds_count{path="forwarded"}'
QUERY_BUCKET = 'coldpage_query_duration_seconds_bucket{path="store",le="%s"}'

# Samples are one minute apart, in promtool's notation: START+INCREMENTxCOUNT, or _ for none.
HEALTHY_SERIES = {
    "up": "1x99", "coldpage_build_info": "1x99", "coldpage_has_valid_lease": "1x99",
    "coldpage_lost_leases_total": "1x99", "coldpage_is_slow": "0x99", "coldpage_members": "2x99",
    "coldpage_suspected_members": "0x99", "coldpage_unknown_commits_total": "1x99",
    "coldpage_load_state": "0x99", "coldpage_store_format": "4x99", CORRUPT_ERRORS: "1x99",
    UNPROCESSABLE_ERRORS: "1x99", UNAVAILABLE_ERRORS: "0+1x99", QUERY_COUNT: "0+1000x99",
    QUERY_BUCKET % "0.3": "0+995x99", QUERY_BUCKET % "0.45": "0+1000x99",
    QUERY_BUCKET % "+Inf": "0+1000x99", CORRUPT_REQUESTS: "1x99", FORWARDED_COUNT: "0+1000x99"}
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
    ("ColdpageCorruptObject", "a", {CORRUPT_REQUESTS: "1x80 2x19"}),
    ("ColdpageCorruptObject", "a", {CORRUPT_REQUESTS: "_x80 1x19"}),
    ("ColdpageUnprocessableRequests", "a", {UNPROCESSABLE_ERRORS: "1x80 2x19"}),
    ("ColdpageUnprocessableRequests", "a", {UNPROCESSABLE_ERRORS: "_x80 1x19"}),
    ("ColdpageOverloaded", "a", {UNAVAILABLE_ERRORS: "0+25x99"}),
    ("ColdpageConstantLoad", "a", {"coldpage_load_state": "0x70 1x29"}),
    ("ColdpageSlowColdQueries", "a", {QUERY_BUCKET % "0.3": "0+950x99"}),
]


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
        "promql_expr_test": make_expectation([alert] if alert else [], f"{EVALUATION_MINUTE}m")}
        for alert, instances, changes in SCENARIOS])


def test_earlier_store_format_fires_after_seven_days(tmp_path: Path) -> None:
    check_rule_tests(tmp_path, "1h", [{
        "input_series": [make_series("coldpage_build_info", "a", "1x200"),
                         make_series("coldpage_store_format", "a", f"{store_format}x200")],
        "promql_expr_test": make_expectation([alert] if alert else [], "169h")}
        for store_format, alert in [(3, "ColdpageUpgradeNotFinalized"), (4, None)]])


def test_each_alert_has_test_of_its_fault() -> None:
    source = (Path(__file__).parents[1] / "cluster" / "test_alerts_on_faults.py").read_text()
    assert [rule["alert"] for rule in RULES if f'"{rule["alert"]}"' not in source] == []
