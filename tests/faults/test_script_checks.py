"""The checks of scripts, retries, conditional writes and reads by time, on constructed records."""

import pytest

from constructed_history import History, make_head, make_token
from fault_test.record import FAILED, OK, UNKNOWN, Operation, RequestError
from fault_test.schema import make_statements
from fault_test.script_client import Transaction, apply_sequence_result, set_commit_positions


@pytest.fixture
def history() -> History:
    return History()


def join_script(*operations: Operation) -> None:
    for index, operation in enumerate(operations):
        operation.script_id, operation.script_index = operations[0].id, index


def add_sequence(history: History, letters: str, error_code: str, start_time: float = 0,
                 saved_count: int = 0) -> None:
    """Adds a sequence with one commit for each of `letters`. An empty `error_code` is success."""
    operations = [history.add("sequence_write", start_time, start_time + 1) for _ in letters]
    for operation, letter in zip(operations, letters):
        operation.tokens = [make_token(letter)]
    join_script(*operations)
    error = RequestError(error_code, "", error_code == "COMMIT_OUTCOME_UNKNOWN")
    apply_sequence_result([Transaction(item, make_statements("append")) for item in operations],
                          error if error_code else None, saved_count)


@pytest.mark.parametrize("error_code, saved_count, final_chain", [
    ("", 0, "0abc"),
    ("FENCED", 0, "0"),
    ("PARTIALLY_SAVED", 2, "0ab"),
    ("COMMIT_OUTCOME_UNKNOWN", 0, "0"),
    ("COMMIT_OUTCOME_UNKNOWN", 1, "0abc"),
])
def test_accepts_correct_sequence_outcome(history: History, error_code: str, saved_count: int,
                                          final_chain: str) -> None:
    add_sequence(history, "abc", error_code, saved_count=saved_count)
    assert history.check(final_chain) == set()


@pytest.mark.parametrize("error_code, saved_count, final_chain, expected_check", [
    ("", 0, "0ab", "lost_write"),
    ("", 0, "0acb", "script_order"),
    ("", 0, "0aabc", "request_saved_twice"),
    ("FENCED", 0, "0a", "failed_write_saved"),
    ("OVERLOADED", 0, "0a", "failed_write_saved"),
    ("EXIT_4", 1, "0a", "retryable_code_with_commit"),
    ("PARTIALLY_SAVED", 0, "0", "partial_code_without_commit"),
    ("PARTIALLY_SAVED", 2, "0a", "lost_write"),
    ("PARTIALLY_SAVED", 1, "0ab", "failed_write_saved"),
    ("COMMIT_OUTCOME_UNKNOWN", 0, "0ac", "script_order"),
    ("COMMIT_OUTCOME_UNKNOWN", 1, "0", "lost_write"),
])
def test_rejects_wrong_sequence_outcome(history: History, error_code: str, saved_count: int,
                                        final_chain: str, expected_check: str) -> None:
    add_sequence(history, "abc", error_code, saved_count=saved_count)
    assert history.list_failed_checks(final_chain) == [expected_check]


@pytest.mark.parametrize("error_code, saved_index, final_chain, expected_checks", [
    ("NO_REPLY", None, "0ab", []),
    ("NO_REPLY", None, "0ac", ["saved_after_gap"]),
    ("COMMIT_OUTCOME_UNKNOWN", 2, "0ab", []),
    ("COMMIT_OUTCOME_UNKNOWN", 2, "0abc", []),
    ("COMMIT_OUTCOME_UNKNOWN", 2, "0a", ["wrong_saved_position"]),
    ("COMMIT_OUTCOME_UNKNOWN", 0, "0a", ["wrong_saved_position"]),
    ("PARTIALLY_SAVED", 2, "0ab", []),
    ("PARTIALLY_SAVED", 1, "0ab", ["wrong_saved_position"]),
])
def test_pipeline_saves_the_prefix_that_its_error_names(
        history: History, error_code: str, saved_index: int | None, final_chain: str,
        expected_checks: list[str]) -> None:
    operations = [history.write("", letter, 0, 1, UNKNOWN, error_code) for letter in "abc"]
    join_script(*operations)
    set_commit_positions("pipeline", [Transaction(item, make_statements("append"))
                                      for item in operations], first_request_index=1)
    if saved_index is not None:
        operations[-1].saved_position = {"request_index": saved_index, "statement_count": 1}
    assert history.list_failed_checks(final_chain) == expected_checks


def test_rejects_lost_sequence_on_a_restored_tenant(history: History) -> None:
    add_sequence(history, "a", "")
    history.read("0", 2, 3)
    history.replace("restore", make_token("0"), 4, 5)
    assert history.check("0") == {"P1"}


def test_accepts_retry_of_a_refused_request(history: History) -> None:
    add_sequence(history, "ab", "FENCED")
    add_sequence(history, "ab", "", 2)
    assert history.check("0ab") == set()


def test_rejects_retry_that_writes_twice(history: History) -> None:
    add_sequence(history, "ab", "FENCED")
    add_sequence(history, "ab", "", 2)
    assert history.list_failed_checks("0aab") == ["retry_saved_twice"]


def test_rejects_refused_write_that_is_visible_before_its_retry(history: History) -> None:
    add_sequence(history, "a", "FENCED")
    history.read("0a", 2, 3)
    add_sequence(history, "a", "COMMIT_OUTCOME_UNKNOWN", 4)
    assert history.check("0a") != set()


@pytest.mark.parametrize("first_outcome, error_code, expected_checks", [
    (OK, "FENCED", ["retryable_code_with_commit"]),
    (UNKNOWN, "OVERLOADED", ["retryable_code_with_commit"]),
    (OK, "PARTIALLY_SAVED", []),
])
def test_retryable_code_covers_the_whole_request(history: History, first_outcome: str,
                                                 error_code: str,
                                                 expected_checks: list[str]) -> None:
    join_script(history.write("0", "a", 0, 1, first_outcome),
                history.write("", "b", 0, 1, FAILED, error_code))
    assert history.list_failed_checks("0a") == expected_checks


def test_rejects_read_that_lacks_a_write_of_its_request(history: History) -> None:
    join_script(history.write("0", "a", 0, 1), history.read("0", 0, 1))
    assert history.list_failed_checks("0a") == ["script_order"]


def test_rejects_read_of_a_refused_commit(history: History) -> None:
    history.write("", "a", 0, 3, FAILED, "FENCED")
    history.read("0a", 1, 2, "locked_read")
    assert history.list_failed_checks("0") == ["unsaved_read"]


def test_rejects_read_of_a_commit_that_the_node_executed_again(history: History) -> None:
    history.write("0b", "a", 0, 5)
    history.read("0a", 1, 2, "locked_read")
    history.write("0", "b", 3, 4)
    assert history.list_failed_checks("0ba") == ["unsaved_read"]


def test_rejects_unsaved_result_of_a_transaction_that_fails_later(history: History) -> None:
    history.write("", "a", 0, 3, FAILED, "FENCED")
    history.write("", "b", 1, 3, FAILED, "FENCED").replies = [("append", 2, make_head("0ab"))]
    assert history.list_failed_checks("0") == ["unsaved_read_before_error"]


def test_rejects_abandoned_transaction_that_is_saved(history: History) -> None:
    history.write("0", "a", 0, 1).kind = "abandoned_write"
    assert history.list_failed_checks("0a") == ["failed_write_saved"]


@pytest.mark.parametrize("other_outcome, other_start_time, final_claims, expected_checks", [
    (OK, 0, {"key": "other"}, []),
    (FAILED, 0, {"key": "own"}, []),
    (FAILED, 0, {}, ["lost_conditional_write"]),
    (OK, 2, {"key": "other"}, ["lost_conditional_write"]),
    (FAILED, 0, {"key": "other"}, ["failed_write_saved"]),
])
def test_acknowledged_insert_or_ignore_requires_a_saved_row(
        history: History, other_outcome: str, other_start_time: float,
        final_claims: dict[str, str], expected_checks: list[str]) -> None:
    history.add("claim", 0, 1).claim = ["key", "own"]
    history.add("claim", other_start_time, 3, other_outcome).claim = ["key", "other"]
    history.final_claims = final_claims
    assert history.list_failed_checks("0") == expected_checks


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("selected_time, selected_chain, is_valid", [
    (1.5, "0a", True), (2.5, "0a", True), (2.5, "0ab", True),
    (1.002, "0", False), (1.998, "0ab", False),
])
def test_time_selects_the_exact_version(history: History, is_restored: bool, selected_time: float,
                                        selected_chain: str, is_valid: bool) -> None:
    history.write("0", "a", 0, 1)
    history.write("0a", "b", 2, 3)
    if is_restored:
        history.replace("restore", make_token("a"), 4, 5)
    history.read(selected_chain, 6, 7, "read_at_time").selected_time = selected_time
    assert (history.check("0a" if is_restored else "0ab") == set()) == is_valid


@pytest.mark.parametrize("error_code, end_time, expected_checks", [
    ("NOT_FOUND", 9, ["missing_version"]), ("NOT_FOUND", 11, []), ("UNAVAILABLE", 9, []),
])
def test_time_within_the_restore_window_is_selectable(history: History, error_code: str,
                                                      end_time: float,
                                                      expected_checks: list[str]) -> None:
    history.add("read_at_time", 1, end_time, FAILED, error_code).selected_time = 0
    assert history.list_failed_checks("0") == expected_checks
