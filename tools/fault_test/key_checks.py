"""Checks the attempts that share an `Idempotency-Key` against each other and the saved tokens."""

import dataclasses
from collections import defaultdict
from typing import Container, Iterator

from fault_test.observations import Violation, make_violation
from fault_test.record import (FAILED, OK, PARTIALLY_SAVED_CODE, RETRYABLE_CODES, UNKNOWN,
                               Operation, describe_operation)

KEY_REUSED_CODE = "IDEMPOTENCY_KEY_REUSED"
# These say nothing about the other attempts with the key.
NONFINAL_CODES = (*RETRYABLE_CODES, "CONNECTION_REFUSED")


def group_attempts(operations: list[Operation]) -> list[dict[str, list[Operation]]]:
    """Returns the attempts of each key, by the first token of their body."""
    keys: dict[str, dict[str, list[Operation]]] = defaultdict(lambda: defaultdict(list))
    for operation in operations:
        if operation.idempotency_key is not None:
            keys[operation.idempotency_key][operation.tokens[0]].append(operation)
    return list(keys.values())


def is_confirmation(attempt: Operation) -> bool:
    return attempt.outcome == OK or attempt.error_code == PARTIALLY_SAVED_CODE


def is_final_failure(attempt: Operation) -> bool:
    """Returns whether its error promises that no attempt with its key and body commits."""
    return (attempt.outcome == FAILED and not is_confirmation(attempt)
            and attempt.error_code not in NONFINAL_CODES)


def merge_body_attempts(attempts: list[Operation]) -> Operation:
    """Returns one write that lasts from the first attempt to the first confirmation."""
    chosen = max(attempts, key=lambda item: (item.outcome == OK, item.outcome == UNKNOWN))
    merged = dataclasses.replace(chosen, start_time=min(item.start_time for item in attempts),
                                 replies=chosen.replies if chosen.outcome == OK else [])
    if end_times := [item.end_time for item in attempts if is_confirmation(item)]:
        merged.outcome, merged.error_code, merged.end_time = OK, "", min(end_times)
    return merged


def merge_attempts(operations: list[Operation]) -> list[Operation]:
    return [*(item for item in operations if item.idempotency_key is None),
            *(merge_body_attempts(attempts) for bodies in group_attempts(operations)
              for attempts in bodies.values())]


def check_replies(attempts: list[Operation], is_other_body_saved: bool) -> Iterator[Violation]:
    first_success = next((item for item in attempts if item.outcome == OK), attempts[0])
    expected_rows = [row for _, _, row in first_success.replies]
    for attempt in attempts:
        if attempt.outcome == OK and [row for _, _, row in attempt.replies] != expected_rows:
            yield make_violation("P1", attempt, "its rows differ from those of "
                                 f"{describe_operation(first_success)}", "key_reply_changed")
        elif attempt.error_code == KEY_REUSED_CODE and not is_other_body_saved:
            yield make_violation("P1", attempt, "no other body with its key is saved",
                                 "key_reused_without_commit")
        elif attempt.error_code == PARTIALLY_SAVED_CODE:
            expected = {"request_index": 0, "statement_count": len(attempt.requests[0][2])}
            if attempt.saved_position != expected:
                yield make_violation("P1", attempt, f"`saved` is {attempt.saved_position}, "
                                     f"expected {expected}", "key_wrong_position")


def find_violations(operations: list[Operation],
                    saved_tokens: Container[str]) -> Iterator[Violation]:
    for bodies in group_attempts(operations):
        saved_bodies = [token for token in bodies if token in saved_tokens]
        if len(saved_bodies) > 1:
            yield make_violation("P1", bodies[saved_bodies[1]][0], f"tokens {saved_bodies} are "
                                 "saved under one key", "key_saved_twice")
        for token in saved_bodies:
            for attempt in filter(is_final_failure, bodies[token]):
                yield make_violation("P1", attempt, "its error is final, but its body is saved",
                                     "key_saved_despite_failure")
        for token, attempts in bodies.items():
            yield from check_replies(attempts, any(item != token for item in saved_bodies))


def count_resolved_outcomes(operations: list[Operation]) -> int:
    """Counts the bodies with both an attempt of unknown outcome and a confirmation."""
    return sum(any(item.outcome == UNKNOWN for item in attempts)
               and any(map(is_confirmation, attempts))
               for bodies in group_attempts(operations) for attempts in bodies.values())
