"""Checks a record against the promises P1 to P6."""

import math
from collections import defaultdict
from dataclasses import dataclass

from fault_test import key_checks, observations, schema, script_checks
from fault_test.observations import Head, ReplyError, Violation, make_violation
from fault_test.record import (FAILED, OK, UNKNOWN, Operation, describe_operation, is_aborted,
                               is_acknowledged_commit)
from fault_test.saved_state import TIME_RESOLUTION_SECONDS, SavedState
from fault_test.serial_order import Conflict, Search, Step

# These run after the last fault, so they must succeed.
FINAL_KINDS = ("audit", "audit_label", "verify")
MAX_COMMAND_DELAY_SECONDS = 60.0  # From an unknown outcome to the command's effect.


@dataclass
class CheckOptions:
    max_clock_skew_seconds: float = 0.0  # Between the machines that wrote the records.
    reader_grace_seconds: float = 600.0
    restore_window_seconds: float = 7 * 24 * 3600.0


class TenantChecker:
    def __init__(self, operations: list[Operation], options: CheckOptions) -> None:
        self.attempts = operations
        self.operations = operations = key_checks.merge_attempts(operations)
        self.options = options
        self.violations: list[Violation] = []
        # A retry sends the same tokens again, and only the last attempt may save them.
        self.writers = {token: item for item in operations for token in item.tokens}
        self.root_tokens = {item.new_state for item in operations if item.kind == "import"}
        self.snapshots: dict[str, Head] = {}  # By operation id.
        self.positions: dict[str, int] = {}  # Of every token that became visible.
        self.parents: dict[str, str] = {}
        self.label_states: dict[str, str] = {}

    def report(self, promise: str, operation: Operation, message: str) -> None:
        self.violations.append(make_violation(promise, operation, message))

    def add_chain(self, position: int, tokens: list[str]) -> None:
        """Adds visible tokens, newest first. The first is at `position`."""
        for index, token in enumerate(tokens):
            writer = self.writers.get(token)
            if writer is None and token not in self.root_tokens:
                raise ReplyError("P5", f"no client sent token {token} to this tenant")
            if writer is not None and is_aborted(writer):
                raise ReplyError("P3" if "FENCED" in writer.error_code else "P1",
                                 f"it sees token {token} of {describe_operation(writer)}")
            if self.positions.setdefault(token, position - index) != position - index:
                raise ReplyError("P1", f"token {token} is at positions {position - index} and "
                                       f"{self.positions[token]}")
        for token, parent in zip(tokens, tokens[1:]):
            if self.parents.setdefault(token, parent) != parent:
                raise ReplyError("P3", f"token {token} follows both {parent} and "
                                       f"{self.parents[token]}")

    def add_operation(self, operation: Operation) -> None:
        snapshot = observations.decode_snapshot(operation)
        if snapshot is None:
            return
        self.snapshots[operation.id] = snapshot
        state = snapshot.tokens[0]
        own_tokens = operation.tokens[::-1] if is_acknowledged_commit(operation) else []
        self.add_chain(snapshot.position + len(own_tokens), own_tokens + snapshot.tokens)
        if state in self.writers and self.writers[state].tokens[-1] != state:
            raise ReplyError("P2", f"it sees a part of {describe_operation(self.writers[state])}")
        if operation.label and self.label_states.setdefault(operation.label, state) != state:
            raise ReplyError("P4", f"label {operation.label} changed to {state}")

    def check_errors(self) -> None:
        # A delete retains nothing, so it can end the transactions that overlap it.
        deletes = [item for item in self.operations if item.new_state == schema.ABSENT_STATE]
        for operation in self.attempts:
            duration = operation.end_time - operation.start_time
            if operation.error_code == "CRASH":
                self.report("P5", operation, operation.error_message)
            elif operation.error_code == "REQUEST_QUARANTINED":
                # No request of the workload crashes a node.
                self.report("availability", operation, operation.error_message)
            elif (operation.error_code == "UNUSABLE_CONNECTION"
                  or operation.error_message.startswith("SQLITE_IOERR_LOCK")):
                # The workload's replaced transactions must get SQLITE_BUSY.
                self.report("extension", operation, operation.error_message)
            elif (operation.kind == "backup" and operation.outcome != OK
                  and not schema.find_missing_state(operation.error_code, operation.error_message)):
                self.report("backup", operation, operation.error_message)
            elif operation.kind in FINAL_KINDS and operation.outcome != OK:
                self.report("P4", operation, operation.error_message)
            elif (operation.error_code == "SNAPSHOT_EXPIRED"
                  and duration < self.options.reader_grace_seconds
                  and not any(item.start_time < operation.end_time
                              and (item.outcome != OK or item.end_time > operation.start_time)
                              for item in deletes)):
                self.report("P4", operation, f"expired after {duration:.1f} s, within the grace "
                                             f"period: {operation.error_message}")

    def check_undeletes(self) -> None:
        """An undelete that directly follows a delete finds it within the restore window."""
        commands = [item for item in self.operations if item.new_state]
        for deletion, undelete in zip(commands, commands[1:]):
            if ((deletion.kind, deletion.outcome) == ("delete", OK)
                    and (undelete.kind, undelete.outcome) == ("undelete", FAILED)
                    and undelete.error_code in ("NOT_FOUND", "NO_SUCH_DATABASE")
                    and undelete.end_time - deletion.start_time
                    < self.options.restore_window_seconds
                    and not any(item.outcome == UNKNOWN and item.start_time < deletion.start_time
                                < item.end_time + MAX_COMMAND_DELAY_SECONDS for item in commands)):
                self.report("P4", undelete, f"within the restore window: {undelete.error_message}")

    def make_step(self, operation: Operation) -> Step | None:
        snapshot = self.snapshots.get(operation.id)
        if operation.selected_time is not None:
            margin_seconds = self.options.max_clock_skew_seconds + TIME_RESOLUTION_SECONDS
            return None if snapshot is None else Step(
                operation, operation.selected_time - margin_seconds,
                operation.selected_time + margin_seconds, snapshot.tokens[0], None)
        start_time = operation.start_time - self.options.max_clock_skew_seconds
        end_time = operation.end_time if operation.outcome == OK else math.inf
        if operation.new_state and not is_aborted(operation):
            return Step(operation, start_time, end_time, None, operation.new_state)
        is_visible = operation.tokens and operation.tokens[-1] in self.positions
        if is_acknowledged_commit(operation) or is_visible and not is_aborted(operation):
            parent = snapshot.tokens[0] if snapshot else self.parents.get(operation.tokens[0])
            return Step(operation, start_time, end_time, parent, operation.tokens[-1])
        # An unknown write that nobody saw constrains nothing.
        state = snapshot.tokens[0] if snapshot else observations.decode_missing_state(operation)
        if state is None or operation.kind in ("read_label", "audit_label"):
            return None
        # The audit is ordered as a write, so that it must include whatever any read has seen.
        return Step(operation, start_time, operation.end_time, state,
                    state if operation.kind == "audit" else None)

    def report_conflict(self, conflict: Conflict) -> None:
        """Names the promise that best describes why no serial order exists."""
        step = conflict.step
        final_tokens = {token for item in self.operations if item.kind == "audit"
                        and item.id in self.snapshots for token in self.snapshots[item.id].tokens}
        writer = self.writers.get(conflict.state)
        child_count = sum(parent == step.required_state for parent in self.parents.values())
        if step.operation.tokens and child_count > 1:
            promise, cause = "P3", "two commits replaced one state"
        elif writer is not None and final_tokens and conflict.state not in final_tokens:
            promise, cause = (("P1", "an acknowledged commit is lost") if writer.outcome == OK
                              else ("P2", "a commit was visible before it was saved"))
        else:
            promise, cause = "P6", "the state is not current"
        origin = f" from {describe_operation(writer)}" if writer else ""
        self.report(promise, step.operation, f"{cause}: it began on {step.required_state}, when "
                                             f"the state was {conflict.state}{origin}")

    def is_replaced(self) -> bool:
        return sum(operation.new_state is not None for operation in self.operations) > 1

    def find_violations(self) -> list[Violation]:
        for operation in self.operations:
            try:
                self.add_operation(operation)
            except ReplyError as error:
                self.report(error.promise, operation, str(error))
        if not self.violations:
            steps = [step for step in map(self.make_step, self.operations) if step is not None]
            if conflict := Search(steps).find_conflict(schema.ABSENT_STATE):
                self.report_conflict(conflict)
        self.check_errors()
        self.check_undeletes()
        self.violations += script_checks.find_violations(self.operations)
        self.violations += key_checks.find_violations(self.attempts, self.positions)
        audit = next((item for item in self.operations if item.kind == "audit"), None)
        if audit is None:
            self.report("P1", self.operations[0], "the record has no audit of this tenant")
        elif audit.id in self.snapshots and not self.is_replaced():
            self.violations += SavedState(self.operations, self.snapshots, audit).find_violations(
                self.options.max_clock_skew_seconds, self.options.restore_window_seconds)
        return self.violations


def find_violations(operations: list[Operation], options: CheckOptions) -> list[Violation]:
    operations_by_tenant = defaultdict(list)
    for operation in sorted(operations, key=lambda item: item.start_time):
        operations_by_tenant[operation.tenant].append(operation)
    return [violation for tenant_operations in operations_by_tenant.values()
            for violation in TenantChecker(tenant_operations, options).find_violations()]
