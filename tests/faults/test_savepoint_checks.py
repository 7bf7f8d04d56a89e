"""The checks of savepoint transactions, on constructed outcomes."""

import pytest

from fault_test.record import FAILED, OK, UNKNOWN
from fault_test.savepoint_workload import SavepointTransaction


@pytest.mark.parametrize("outcome, saved_steps, expected_promises", [
    (OK, {0, 2}, []), (OK, set(), ["P1"]), (OK, {0, 1, 2}, ["P1"]),
    (FAILED, set(), []), (FAILED, {0, 2}, ["P1"]),
    (UNKNOWN, set(), []), (UNKNOWN, {0, 2}, []), (UNKNOWN, {2}, ["P1"])])
def test_saved_steps_must_match_outcome(outcome: str, saved_steps: set[int],
                                        expected_promises: list[str]) -> None:
    transaction = SavepointTransaction(outcome=outcome, expected_steps={0, 2})
    violations = transaction.find_violations("tenant", saved_steps)
    assert [violation.promise for violation in violations] == expected_promises


def test_virtual_table_must_match_its_table() -> None:
    transaction = SavepointTransaction(replies=[("SELECT", [2, 1, 2])])
    assert [item.promise for item in transaction.find_violations("tenant", set())] == ["P2"]
