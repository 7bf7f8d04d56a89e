"""The checker on constructed histories: it rejects each broken promise, and accepts the rest."""

import math
from pathlib import Path

import pytest

from constructed_history import History, make_head, make_token
from fault_test import availability, schema
from fault_test.checker import CheckOptions, find_violations
from fault_test.record import FAILED, OK, UNKNOWN, Fault, Operation, Recorder, Row, read_records


@pytest.fixture
def history() -> History:
    return History()


def test_accepts_concurrent_writes_acknowledged_out_of_order(history: History) -> None:
    history.write("0", "a", 1, 5)
    history.write("0a", "bc", 0, 4)
    history.read("0", 3, 3.5)
    history.read("0abc", 4.5, 6)
    assert history.check("0abc") == set()


@pytest.mark.parametrize("final_chain", ["0a", "0ab"])
def test_accepts_unknown_write_that_applies_late_or_never(history: History,
                                                          final_chain: str) -> None:
    history.write("", "b", 0, 1, UNKNOWN)
    history.write("0", "a", 2, 3)
    assert history.check(final_chain) == set()


def test_accepts_unacknowledged_commit_on_one_node_first(history: History) -> None:
    history.write("0", "a", 0, 9)
    history.read("0a", 1, 2)
    history.read("0", 3, 4)
    assert history.check("0a") == set()


def test_accepts_restore_and_recreation_under_load(history: History) -> None:
    history.write("0", "a", 0, 1)
    history.replace("restore", make_token("0"), 2, 6, UNKNOWN)
    history.write("0a", "b", 3, 8)
    history.write("0", "c", 4, 7)
    history.replace("delete", schema.ABSENT_STATE, 9, 10)
    history.write("", "d", 11, 12, FAILED, "NO_SUCH_DATABASE")
    history.replace("import", make_token("1"), 13, 14)
    assert history.check("1") == set()


def test_p1_lost_commit(history: History) -> None:
    history.write("0", "a", 0, 1)
    assert history.check("0") == {"P1"}


def test_p1_failed_commit_appears(history: History) -> None:
    history.write("", "a", 0, 1, FAILED, "OVERLOADED")
    assert history.check("0a") == {"P1"}


def test_p1_failed_commit_appears_only_in_the_audited_chain(history: History) -> None:
    history.write("", "1", 0, 1, FAILED, "OVERLOADED")
    history.write("", "23456789ab", 2, 3, UNKNOWN)
    assert history.check("0123456789ab") == {"P1"}


def test_p1_rolled_back_write_appears(history: History) -> None:
    history.write("0", "a", 0, 1).kind = "rolled_back_write"
    assert history.check("0a") == {"P1"}


def test_p1_duplicated_commit(history: History) -> None:
    history.write("", "a", 0, 1, UNKNOWN)
    assert history.check("0aa") == {"P1"}


def test_p1_failed_restore_appears(history: History) -> None:
    history.write("0", "a", 0, 1)
    history.replace("restore", make_token("0"), 2, 3, FAILED)
    assert history.check("0") == {"P1"}


def test_p1_requires_an_audit(history: History) -> None:
    assert [item.promise for item in find_violations(history.operations, CheckOptions())] == ["P1"]


def test_p2_part_of_a_transaction_is_visible(history: History) -> None:
    history.write("0", "ab", 0, 3)
    history.read("0a", 1, 2)
    assert history.check("0ab") == {"P2"}


@pytest.mark.parametrize("name, row", [
    ("read_head", make_head("0a")),
    ("read_last_commit", [1, make_token("a")]),
    ("scan_accounts", [schema.ACCOUNT_COUNT, schema.get_amount(make_token("a")), 0]),
])
def test_p2_transaction_reads_two_versions(history: History, name: str, row: Row) -> None:
    history.write("0", "a", 0, 3)
    history.read("0", 1, 2).replies.append((name, 2, row))
    assert history.check("0a") == {"P2"}


def test_p2_commit_is_visible_and_never_saved(history: History) -> None:
    history.write("", "a", 0, 3, UNKNOWN)
    history.read("0a", 1, 2)
    assert history.check("0") == {"P2"}


def test_p3_two_writers_commit_on_one_version(history: History) -> None:
    history.write("0", "a", 0, 2)
    history.write("0", "b", 1, 3)
    assert history.check("0b") == {"P1", "P3"}


def test_p3_fenced_commit_is_merged(history: History) -> None:
    history.write("0", "a", 0, 1)
    history.write("", "b", 0, 2, FAILED, "FENCED")
    assert history.check("0ab") == {"P3"}


def test_p3_commit_continues_the_state_before_a_restore(history: History) -> None:
    history.write("0", "a", 0, 1)
    history.replace("restore", make_token("0"), 2, 4)
    history.write("0a", "b", 3, 6)
    assert history.check("0ab") != set()


@pytest.mark.parametrize("kind", ["verify", "audit_label"])
def test_p4_retained_object_is_missing(history: History, kind: str) -> None:
    history.add(kind, 0, 1, FAILED, "NOT_FOUND")
    assert history.check("0") == {"P4"}


@pytest.mark.parametrize("duration, expected_promises", [(1, {"P4"}), (6, set())])
def test_p4_snapshot_expires_within_the_grace_period(history: History, duration: float,
                                                     expected_promises: set[str]) -> None:
    history.add("scan", 0, duration, FAILED, "SNAPSHOT_EXPIRED")
    assert history.check("0") == expected_promises


def test_quarantined_request_is_a_violation(history: History) -> None:
    history.add("read", 0, 1, FAILED, "REQUEST_QUARANTINED")
    assert history.check("0") == {"availability"}


def test_p4_label_changes(history: History) -> None:
    history.read("0", 0, 1, "snapshot").label = "before"
    history.write("0", "a", 2, 3)
    history.read("0a", 4, 5, "read_label").label = "before"
    assert history.check("0a") == {"P4"}


@pytest.mark.parametrize("name, row", [
    ("compare_payloads", [1]),
    ("scan_accounts", [schema.ACCOUNT_COUNT, 0, 1]),
    ("check_integrity", ["Page 7 is never used"]),
    ("read_head", []),
])
def test_p5_damaged_data_is_returned(history: History, name: str, row: Row) -> None:
    history.read("0", 0, 1).replies.append((name, 1, row))
    assert history.check("0") == {"P5"}


def test_p5_data_of_another_tenant_is_returned(history: History) -> None:
    history.read("7", 0, 1)
    assert history.check("0") == {"P5"}


def test_p5_sqlite_receives_a_wrong_page(history: History) -> None:
    history.add("read", 0, 1, FAILED).error_message = "database disk image is malformed"
    assert history.check("0") == {"P5"}


@pytest.mark.parametrize("skew_seconds, expected_promises", [(0, {"P6"}), (0.02, set())])
def test_p6_stale_read(history: History, skew_seconds: float, expected_promises: set[str]) -> None:
    history.write("0", "a", 0, 1)
    history.read("0", 1.01, 2)
    assert history.check("0a", skew_seconds) == expected_promises


def test_p6_stale_read_of_a_state_whose_next_commit_is_unacknowledged(history: History) -> None:
    history.write("0", "a", 0, 9)
    history.write("0a", "b", 0, 1)
    history.read("0", 2, 3)
    assert history.check("0ab") == {"P6"}


def test_p6_stale_read_after_a_delete(history: History) -> None:
    history.replace("delete", schema.ABSENT_STATE, 0, 1)
    history.read("0", 2, 3)
    history.replace("import", make_token("1"), 4, 5)
    assert history.check("1") == {"P6"}


def test_p6_existing_database_is_reported_missing(history: History) -> None:
    history.add("read", 0, 1, FAILED, "NO_SUCH_DATABASE")
    assert history.check("0") == {"P6"}


@pytest.mark.parametrize("kind, write_seconds, failed_tenant, expected_promises", [
    ("kill", 5.9, "tenant", []),
    ("kill", 6.1, "tenant", ["recovery"]),
    ("kill", 5.9, "tenant-of-another-node", ["availability"]),
    ("terminate", 0.5, "tenant", ["availability"]),
    ("terminate_new_url", 0.5, "tenant", ["availability"]),
    ("terminate_exit", 6.1, "tenant", ["recovery", "availability"]),
])
def test_availability_targets(history: History, kind: str, write_seconds: float,
                              failed_tenant: str, expected_promises: list[str]) -> None:
    fault = Fault(kind, "http://target", True, ["tenant"], start_time=0, end_time=10)
    history.add("read", 0, 0.5).fault_id = fault.id
    history.add("write", 0, write_seconds).fault_id = fault.id
    history.add("write", 0, 1, FAILED, "FENCED").tenant = failed_tenant
    recoveries = availability.measure_recoveries(history.operations, [fault])
    violations = availability.find_missed_targets(history.operations, recoveries)
    assert [violation.promise for violation in violations] == expected_promises


@pytest.mark.parametrize("kind, target_seconds", [
    ("kill_on_slow_store", 10), ("hung_writes_end", 10), ("kill_on_slow_store_mixed", 60),
    ("hung_writes_end_mixed", 60)])
def test_targets_of_partial_faults(history: History, kind: str, target_seconds: float) -> None:
    fault = Fault(kind, start_time=0, end_time=100)
    history.add("read", 0, target_seconds - 0.1).fault_id = fault.id
    history.add("write", 0, target_seconds + 0.1).fault_id = fault.id
    recoveries = availability.measure_recoveries(history.operations, [fault])
    [violation] = availability.find_missed_targets(history.operations, recoveries)
    assert "the first write" in violation.message


def test_records_merge_and_an_interrupted_write_is_unknown(tmp_path: Path) -> None:
    with Recorder(tmp_path / "first").record_operation(Operation("finished", "write", ["a"])):
        pass
    with pytest.raises(KeyboardInterrupt):
        with Recorder(tmp_path / "second").record_operation(Operation("killed", "write", ["b"])):
            raise KeyboardInterrupt
    operations, _ = read_records([tmp_path])
    assert {item.tenant: (item.outcome, item.end_time == math.inf) for item in operations} == {
        "finished": (OK, False), "killed": (UNKNOWN, True)}
