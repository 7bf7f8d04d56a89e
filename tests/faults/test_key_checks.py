"""The checks of idempotency keys, on constructed histories."""

import pytest

from constructed_history import History

from fault_test.key_checks import KEY_REUSED_CODE
from fault_test.record import FAILED, OK, PARTIALLY_SAVED_CODE, UNKNOWN, Operation


def add_attempt(history: History, base_chain: str, letter: str, start_time: float,
                error_code: str = "") -> Operation:
    outcome = {"": OK, "NO_REPLY": UNKNOWN}.get(error_code, FAILED)
    attempt = history.write(base_chain, letter, start_time, start_time + 1, outcome, error_code)
    attempt.idempotency_key = "key"
    attempt.requests = [("url", start_time, ["append"])]
    if error_code == PARTIALLY_SAVED_CODE:
        attempt.saved_position = {"request_index": 0, "statement_count": 1}
    return attempt


def make_history(*error_codes: str) -> History:
    history = History()
    for index, error_code in enumerate(error_codes):
        add_attempt(history, "0", "a", 2 * index, error_code)
    return history


@pytest.mark.parametrize("error_codes, final_chain, expected_promises", [
    (["", ""], "0a", set()),
    (["NO_REPLY", ""], "0a", set()),
    (["NO_REPLY", PARTIALLY_SAVED_CODE], "0a", set()),
    (["NO_REPLY", "OVERLOADED"], "0a", set()),
    (["NO_REPLY", "OVERLOADED"], "0", set()),
    (["", "OVERLOADED"], "0a", set()),
    (["NO_REPLY", PARTIALLY_SAVED_CODE], "0", {"P1"}),
    (["NO_REPLY", "NO_REPLY"], "0aa", {"P1"}),
    (["OVERLOADED", "UNAVAILABLE"], "0a", {"P1"}),
    (["NO_REPLY", "SQLITE_ERROR", "IDEMPOTENCY_KEY_FAILED"], "0", set()),
    (["NO_REPLY", "SQLITE_ERROR"], "0a", {"P1"}),
    (["NO_REPLY", "IDEMPOTENCY_KEY_FAILED"], "0a", {"P1"}),
    (["PERMISSION_DENIED", ""], "0a", {"P1"}),
    (["", "SQLITE_ERROR"], "0a", {"P1"}),
    (["CONNECTION_REFUSED", ""], "0a", set()),
])
def test_attempts_are_one_write(error_codes: list[str], final_chain: str,
                                expected_promises: set[str]) -> None:
    assert make_history(*error_codes).check(final_chain) == expected_promises


def test_repeated_reply_is_not_a_stale_read() -> None:
    history = make_history("")
    history.write("0a", "b", 2, 3)
    add_attempt(history, "0", "a", 4)
    assert history.check("0ab") == set()


def test_read_after_confirmation_includes_the_write() -> None:
    history = make_history("NO_REPLY", PARTIALLY_SAVED_CODE)
    history.read("0", 4, 5)
    assert history.check("0a") == {"P6"}


def test_changed_reply_is_reported() -> None:
    history = make_history("")
    add_attempt(history, "0a", "a", 2)
    assert history.list_failed_checks("0a") == ["key_reply_changed"]


def test_wrong_saved_position_is_reported() -> None:
    history = make_history("NO_REPLY", PARTIALLY_SAVED_CODE)
    history.operations[-1].saved_position = None
    assert history.list_failed_checks("0a") == ["key_wrong_position"]


@pytest.mark.parametrize("error_code, final_chain, expected_checks", [
    (KEY_REUSED_CODE, "0a", []),
    (KEY_REUSED_CODE, "0", ["key_reused_without_commit"]),
    ("", "0ab", ["key_saved_twice"]),
    ("NO_REPLY", "0ab", ["key_saved_twice"]),
    (PARTIALLY_SAVED_CODE, "0a", ["lost_write"]),
])
def test_second_body(error_code: str, final_chain: str, expected_checks: list[str]) -> None:
    history = make_history("NO_REPLY")
    add_attempt(history, "0a", "b", 2, error_code)
    assert history.list_failed_checks(final_chain) == expected_checks
