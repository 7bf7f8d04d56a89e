"""Compares every reply with the audit of a tenant that was never restored or deleted.

Such a tenant's final chain lists all saved commits in order. So unlike the search for a serial
order, which stops at its first conflict, these checks name and count each wrong reply.
"""

import json
from collections import Counter, defaultdict
from typing import Iterator

from fault_test.observations import Head, Violation, make_violation
from fault_test.record import (OK, PARTIALLY_SAVED_CODE, RETRYABLE_CODES, UNKNOWN, Operation,
                               describe_operation, is_aborted, is_acknowledged_commit)
from fault_test.script_checks import group_scripts

TIME_RESOLUTION_SECONDS = 0.001
MISSING_VERSION_CODES = ("NOT_FOUND", "SNAPSHOT_EXPIRED", "INVALID_ARGUMENT")


class SavedState:
    def __init__(self, operations: list[Operation], snapshots: dict[str, Head],
                 audit: Operation) -> None:
        self.operations = operations
        self.snapshots = snapshots
        self.chain = snapshots[audit.id].tokens[::-1]
        self.token_counts = Counter(self.chain)
        self.positions = {token: position for position, token in enumerate(self.chain)}
        self.claim_values: dict[str, str] = {
            key: value for name, _, row in audit.replies if name == "read_claims"
            for key, value in json.loads(row[0]).items()}

    def check_writes(self) -> Iterator[Violation]:
        attempts_by_token = defaultdict(list)
        for operation in self.operations:
            if operation.tokens:
                attempts_by_token[operation.tokens[-1]].append(operation)
        for token, attempts in attempts_by_token.items():
            count, last_attempt = self.token_counts[token], attempts[-1]
            if count > 1:
                check_name = "retry_saved_twice" if len(attempts) > 1 else "request_saved_twice"
            elif count == 0 and is_acknowledged_commit(last_attempt):
                check_name = "lost_write"
            elif count == 1 and is_aborted(last_attempt):
                check_name = "failed_write_saved"
            else:
                continue
            yield make_violation(
                "P3" if count == 1 and "FENCED" in last_attempt.error_code else "P1", last_attempt,
                f"token {token} is saved {count} times after {len(attempts)} attempts", check_name)

    def check_results(self) -> Iterator[Violation]:
        """A missing acknowledged commit is reported as a lost write, and not for each reader."""
        acknowledged_tokens = {token for item in filter(is_acknowledged_commit, self.operations)
                               for token in item.tokens}
        sent_tokens = {token for item in self.operations for token in item.tokens}
        checked_tokens = sent_tokens - (acknowledged_tokens - self.positions.keys())
        for operation in self.operations:
            head = self.snapshots.get(operation.id)
            if (head is not None and head.tokens[0] in checked_tokens
                    and self.chain[head.position:head.position + 1] != head.tokens[:1]):
                yield make_violation(
                    "P2", operation, f"it returned token {head.tokens[0]} at position "
                    f"{head.position}, which was never saved there",
                    "unsaved_read" if operation.outcome == OK else "unsaved_read_before_error")

    def check_claims(self) -> Iterator[Violation]:
        last_attempts = {tuple(item.claim): item for item in self.operations if item.claim}
        for (key, value), operation in last_attempts.items():
            writer = last_attempts.get((key, self.claim_values.get(key, "")))
            if writer is operation and is_aborted(operation):
                yield make_violation("P1", operation, f"key {key} has its value {value}",
                                     "failed_write_saved")
            elif operation.outcome == OK and (writer is None
                                              or writer.start_time > operation.end_time):
                yield make_violation("P1", operation, f"key {key} was not saved when its INSERT OR "
                                     "IGNORE was acknowledged", "lost_conditional_write")

    def check_script_order(self) -> Iterator[Violation]:
        """A transaction follows the saved commits of its request. A sequence saves a prefix."""
        for script in group_scripts(self.operations):
            min_position = 0
            for operation in script:
                head = self.snapshots.get(operation.id)
                own_positions = [self.positions[token] for token in operation.tokens
                                 if self.token_counts[token] == 1 and not is_aborted(operation)]
                positions = [head.position] if head else own_positions
                if positions and positions[0] < min_position:
                    yield make_violation("P6", operation, f"at position {positions[0]}, it lacks "
                                         "an earlier write of its request", "script_order")
                if own_positions:
                    min_position = own_positions[-1]
                elif (operation.kind.startswith("sequence") and operation.tokens
                      and operation.tokens[0] not in self.positions):
                    min_position = len(self.chain)

    def check_saved_prefix(self, writes: list[Operation]) -> Iterator[Violation]:
        """No write of a request is saved after one that a temporary failure left unsaved."""
        unsaved = None
        for write in writes:
            if write.tokens[-1] in self.positions and not is_aborted(write):
                if unsaved is not None:
                    yield make_violation("P1", write, "it is saved without the earlier "
                                         f"{describe_operation(unsaved)}", "saved_after_gap")
                    return
            elif write.outcome == UNKNOWN or write.error_code in (*RETRYABLE_CODES,
                                                                  PARTIALLY_SAVED_CODE):
                unsaved = write

    def check_saved_position(self, script: list[Operation],
                             writes: list[Operation]) -> Iterator[Violation]:
        """The commits through `saved` are saved, and after PARTIALLY_SAVED no later one is."""
        for failure in script:
            if not (failure.saved_position and failure.commit_position):
                continue
            position = [failure.saved_position[key] for key in ("request_index", "statement_count")]
            is_correct = any(item.commit_position == position and (item.claim or item in writes)
                             for item in script)
            for write in writes:
                is_saved = write.tokens[-1] in self.positions and not is_aborted(write)
                if write.commit_position <= position:
                    is_correct &= is_saved
                elif failure.error_code == PARTIALLY_SAVED_CODE:
                    is_correct &= not is_saved
            if not is_correct:
                yield make_violation("P1", failure, f"`saved` is {position}, which differs from "
                                     "the saved commits", "wrong_saved_position")
                return

    def check_partial_saves(self) -> Iterator[Violation]:
        for script in group_scripts(self.operations):
            writes = [item for item in script if item.tokens and item.kind != "rolled_back_write"]
            if not script[0].kind.startswith("sequence"):  # check_script_order covers those.
                yield from self.check_saved_prefix(writes)
            yield from self.check_saved_position(script, writes)

    def check_history(self, skew_seconds: float, window_seconds: float) -> Iterator[Violation]:
        commits = [(self.positions[item.tokens[-1]], item) for item in self.operations
                   if item.tokens and self.token_counts[item.tokens[-1]] == 1
                   and not is_aborted(item)]
        for read in self.operations:
            if (selected_time := read.selected_time) is None:
                continue
            if (read.error_code in MISSING_VERSION_CODES
                    and read.end_time < selected_time + window_seconds - skew_seconds):
                yield make_violation("history", read, f"time {selected_time:.3f} is within the "
                                     f"restore window: {read.error_message}", "missing_version")
            if (head := self.snapshots.get(read.id)) is None:
                continue
            for position, commit in commits:
                is_earlier = commit.outcome == OK and commit.end_time < selected_time - skew_seconds
                is_later = (commit.start_time
                            > selected_time + skew_seconds + TIME_RESOLUTION_SECONDS)
                if is_later if position <= head.position else is_earlier:
                    yield make_violation(
                        "history", read, f"time {selected_time:.3f} selected position "
                        f"{head.position}, but position {position} is from "
                        f"{describe_operation(commit)}", "wrong_version")
                    break

    def find_violations(self, max_clock_skew_seconds: float,
                        restore_window_seconds: float) -> list[Violation]:
        return [*self.check_writes(), *self.check_results(), *self.check_claims(),
                *self.check_script_order(), *self.check_partial_saves(),
                *self.check_history(max_clock_skew_seconds, restore_window_seconds)]
