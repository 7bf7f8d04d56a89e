"""Prints the totals of a record, the recovery times and the violations."""

import statistics
from collections import Counter, defaultdict

from fault_test.availability import Recovery
from fault_test.key_checks import count_resolved_outcomes, merge_attempts
from fault_test.observations import Violation
from fault_test.record import FAILED, OK, UNKNOWN, Fault, Operation, is_acknowledged_commit

MAX_PRINTED_VIOLATION_COUNT = 40  # For each promise and check name.


def count_commits(operations: list[Operation]) -> int:
    return sum(map(is_acknowledged_commit, merge_attempts(operations)))


def print_operations(operations: list[Operation]) -> None:
    counts = Counter((operation.kind, operation.outcome) for operation in operations)
    print(f"{'operation':<26}{OK:>9}{FAILED:>9}{UNKNOWN:>9}")
    for kind in sorted({kind for kind, _ in counts}):
        print(f"{kind:<26}" + "".join(f"{counts[kind, item]:>9}" for item in (OK, FAILED, UNKNOWN)))
    codes = Counter(operation.error_code for operation in operations if operation.error_code)
    print("Errors:", ", ".join(f"{code} {count}" for code, count in codes.most_common()))
    print("Requests whose error has `saved`:",
          len({item.script_id for item in operations if item.script_id and item.saved_position}))
    print(f"Unknown outcomes that a repeated key resolved: {count_resolved_outcomes(operations)}")


def print_recoveries(recoveries: list[Recovery]) -> None:
    groups = defaultdict(list)
    for recovery in recoveries:
        groups[not recovery.fault.is_isolated, recovery.fault.kind].append(recovery)
    print(f"\n{'seconds to first success':<38}{'count':>6}{'read p50':>10}{'max':>7}"
          f"{'write p50':>11}{'max':>7}")
    for (is_overlapping, kind), group in sorted(groups.items()):
        reads, writes = ([item.seconds_by_kind[key] for item in group] for key in ("read", "write"))
        print(f"{'overlapping' if is_overlapping else 'isolated':<12}{kind:<26}{len(group):>6}"
              f"{statistics.median(reads):>10.2f}{max(reads):>7.2f}"
              f"{statistics.median(writes):>11.2f}{max(writes):>7.2f}")


def print_exemptions(faults: list[Fault]) -> None:
    print("Tenants of the target of each isolated kill or pause:",
          *(len(item.affected_tenants) for item in faults
            if item.is_isolated and item.kind in ("kill", "pause")))


def print_violations(violations: list[Violation]) -> None:
    counts: Counter[str] = Counter()
    for violation in violations:
        name = f"{violation.promise} {violation.check_name}".strip()
        counts[name] += 1
        if counts[name] <= MAX_PRINTED_VIOLATION_COUNT:
            print(f"VIOLATION {name} {violation.tenant}: {violation.message}")
    print(f"{len(violations)} violations", *(f"{name}: {count}" for name, count in counts.items()),
          sep=", ")
