"""Checks the outcomes of the transactions of one request against each other."""

from collections import defaultdict
from typing import Iterator

from fault_test.observations import Violation, make_violation
from fault_test.record import (PARTIALLY_SAVED_CODE, RETRYABLE_CODES, Operation, describe_operation,
                               is_aborted)


def group_scripts(operations: list[Operation]) -> list[list[Operation]]:
    scripts = defaultdict(list)
    for operation in operations:
        if operation.script_id is not None:
            scripts[operation.script_id].append(operation)
    return [sorted(script, key=lambda item: item.script_index) for script in scripts.values()]


def find_violations(operations: list[Operation]) -> Iterator[Violation]:
    """Reports each request whose error code contradicts what the request saved."""
    for script in group_scripts(operations):
        refused = [item for item in script if item.error_code in RETRYABLE_CODES]
        commits = [item for item in script if item.tokens and not is_aborted(item)]
        if refused and commits:
            yield make_violation("P1", refused[0], "its request also holds "
                                 f"{describe_operation(commits[0])}", "retryable_code_with_commit")
        elif not commits and any(item.error_code == PARTIALLY_SAVED_CODE for item in script):
            yield make_violation("P1", script[0], f"its request returned {PARTIALLY_SAVED_CODE}, "
                                 "and names no saved commit", "partial_code_without_commit")
