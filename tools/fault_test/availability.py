"""Measures recovery from each fault, and checks isolated faults against the targets."""

import math
from collections import defaultdict
from dataclasses import dataclass

from fault_test.observations import Violation
from fault_test.record import (OK, SLOW_STORE_KILL_KIND, STORE_RECOVERY_SUFFIX, Fault, Operation,
                               describe_operation)

TARGET_SECONDS_BY_KIND = {"read": 1.0, "write": 6.0}
OVERLAPPING_TARGET_SECONDS = 60.0
STORE_RECOVERY_TARGET_SECONDS = 10.0
TRANSACTION_LEASE_SECONDS = 1.0


@dataclass
class Recovery:
    fault: Fault
    seconds_by_kind: dict[str, float]  # Until the slowest probed tenant's first success.


def measure_recoveries(operations: list[Operation], faults: list[Fault]) -> list[Recovery]:
    success_times: dict[tuple[str, str], dict[str, float]] = defaultdict(dict)
    for probe in operations:
        if probe.fault_id is not None:
            times = success_times[probe.fault_id, probe.kind]
            times[probe.tenant] = min(times.get(probe.tenant, math.inf),
                                      probe.end_time if probe.outcome == OK else math.inf)
    return [Recovery(fault, {
        kind: max(success_times[fault.id, kind].values(), default=math.inf) - fault.start_time
        for kind in TARGET_SECONDS_BY_KIND}) for fault in faults]


def is_busy_after_lease(error: Operation, queued_writes: list[Operation]) -> bool:
    """A queued transaction may get SQLITE_BUSY if its read or an earlier write exceeds a lease."""
    return error.kind == "queued_write" and error.error_code == "SQLITE_BUSY" and any(
        names == ["read_head" if item is error else "append"]
        and min(item.end_time, error.end_time) - send_time > TRANSACTION_LEASE_SECONDS
        for item in queued_writes
        if item.tenant == error.tenant and item.end_time > error.start_time
        for _, send_time, names in item.requests)


def is_error_allowed(operation: Operation, fault: Fault) -> bool:
    if operation.kind == "upgraded_write" and operation.error_code.startswith("SQLITE_BUSY"):
        return True  # Another writer came first, as it can on a local file.
    is_sent_to_target = any(url == fault.target for url, _, _ in operation.requests)
    if fault.kind.startswith("terminate"):
        return operation.kind == "unbalanced_read" and is_sent_to_target
    return is_sent_to_target or operation.tenant in fault.affected_tenants


def get_target_seconds(fault: Fault, probe_kind: str) -> float:
    if fault.is_isolated:
        return TARGET_SECONDS_BY_KIND[probe_kind]
    if fault.kind.endswith(STORE_RECOVERY_SUFFIX) or fault.kind == SLOW_STORE_KILL_KIND:
        return STORE_RECOVERY_TARGET_SECONDS
    return OVERLAPPING_TARGET_SECONDS


def find_missed_targets(operations: list[Operation], recoveries: list[Recovery]) -> list[Violation]:
    errors = [operation for operation in operations if operation.outcome != OK]
    queued_writes = [operation for operation in operations if operation.kind == "queued_write"]
    violations = []
    for recovery in recoveries:
        fault = recovery.fault
        name = f"{fault.kind} of {fault.target or 'the store'} at {fault.start_time:.3f}"
        for kind, seconds in recovery.seconds_by_kind.items():
            if seconds > get_target_seconds(fault, kind):
                violations.append(
                    Violation("recovery", "", f"{name}: the first {kind} took {seconds:.2f} s"))
        if fault.is_isolated:
            violations += [
                Violation("availability", error.tenant,
                          f"{name}: {describe_operation(error)}: {error.error_message}")
                for error in errors if fault.start_time < error.end_time < fault.end_time
                and not is_error_allowed(error, fault)
                and not is_busy_after_lease(error, queued_writes)]
    return violations
