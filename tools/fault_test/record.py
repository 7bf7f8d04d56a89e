"""The record of a run: JSON Lines files of operations and faults, with Unix times."""

import contextlib
import json
import math
import os
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Iterable, Iterator

OK = "ok"
FAILED = "failed"
UNKNOWN = "unknown"
STORE_RECOVERY_SUFFIX = "_end"  # Of the kind of a fault that starts when a store fault ends.
SLOW_STORE_KILL_KIND = "kill_on_slow_store"

UNKNOWN_OUTCOME_CODE = "COMMIT_OUTCOME_UNKNOWN"
PARTIALLY_SAVED_CODE = "PARTIALLY_SAVED"
# Each of these promises that nothing of the whole HTTP request or CLI script was saved.
RETRYABLE_CODES = ("FENCED", "OVERLOADED", "UNAVAILABLE", "STORE_THROTTLED", "SQLITE_BUSY",
                   "SNAPSHOT_EXPIRED", "STREAM_EXPIRED", "EXIT_4")

Row = list[Any]


class RequestError(Exception):
    """`is_unknown` says that the request may have taken effect."""

    def __init__(self, code: str, message: str, is_unknown: bool = False,
                 saved_position: dict[str, int] | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.is_unknown = is_unknown
        self.saved_position = saved_position


@dataclass
class Operation:
    """One transaction or lifecycle command."""

    tenant: str
    kind: str
    tokens: list[str] = field(default_factory=list)  # What it appends, in order.
    new_state: str | None = None  # What a restore, import, create or delete leaves.
    label: str | None = None  # The label that it reads.
    fault_id: str | None = None  # The fault whose recovery time it measures.
    claim: list[str] = field(default_factory=list)  # The key and value that it adds to `claims`.
    selected_time: float | None = None  # The time whose version it reads.
    script_id: str | None = None  # Shared by the transactions of one request.
    script_index: int = 0  # Its index among those.
    # The `request_index` and `statement_count` of its last statement in that request.
    commit_position: list[int] = field(default_factory=list)
    idempotency_key: str | None = None
    saved_position: dict[str, int] | None = None  # The field `saved` of its error.
    id: str = field(default_factory=lambda: uuid.uuid4().hex)
    start_time: float = field(default_factory=time.time)
    end_time: float = math.inf
    outcome: str = UNKNOWN
    error_code: str = ""
    error_message: str = ""
    # The node URL or program, the time of sending, and the statement names.
    requests: list[tuple[str, float, list[str]]] = field(default_factory=list)
    # The statement name, the time of arrival, and the one row that each query returns.
    replies: list[tuple[str, float, Row]] = field(default_factory=list)

    def set_error(self, error: RequestError) -> None:
        self.outcome = UNKNOWN if error.is_unknown else FAILED
        self.error_code = error.code
        self.saved_position = error.saved_position
        self.error_message = str(error)[:400]


def is_aborted(operation: Operation) -> bool:
    return operation.outcome == FAILED or operation.kind in ("rolled_back_write",
                                                             "abandoned_write")


def is_acknowledged_commit(operation: Operation) -> bool:
    return bool(operation.tokens) and operation.outcome == OK and not is_aborted(operation)


def describe_operation(operation: Operation) -> str:
    return (f"{operation.kind} {operation.id} ({operation.outcome} {operation.error_code}, "
            f"{operation.start_time:.3f} to {operation.end_time:.3f})")


@dataclass
class Fault:
    kind: str
    target: str = ""  # A node URL, if the fault has one target.
    is_isolated: bool = False  # No other fault overlaps it.
    affected_tenants: list[str] = field(default_factory=list)  # Those that the target owns.
    id: str = field(default_factory=lambda: uuid.uuid4().hex)
    start_time: float = field(default_factory=time.time)
    end_time: float = math.inf


class Recorder:
    """Appends to a new file in `directory`. Thread-safe, and unbuffered to survive SIGKILL."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.descriptor = os.open(directory / f"{uuid.uuid4().hex}.jsonl",
                                  os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def write_entry(self, entry: Operation | Fault) -> None:
        os.write(self.descriptor, json.dumps(vars(entry), separators=(",", ":")).encode() + b"\n")

    @contextlib.contextmanager
    def record_operation(self, operation: Operation) -> Iterator[Operation]:
        """Records the outcome of the block, and suppresses its RequestError.

        The block sets `end_time` itself if its later requests only fetch what was already decided.
        """
        if operation.tokens or operation.new_state or operation.claim:
            self.write_entry(operation)  # If this process is killed, the outcome stays unknown.
        try:
            yield operation
            operation.outcome = OK
        except RequestError as error:
            operation.set_error(error)
        operation.end_time = min(operation.end_time, time.time())
        self.write_entry(operation)


def read_records(directories: Iterable[Path]) -> tuple[list[Operation], list[Fault]]:
    """Merges every record file below `directories`. An id's last entry replaces earlier ones."""
    operations: dict[str, Operation] = {}
    faults: dict[str, Fault] = {}
    for path in (path for directory in directories for path in directory.rglob("*.jsonl")):
        with path.open() as lines:
            # SIGKILL can truncate the last line.
            for entry in (json.loads(line) for line in lines if line.endswith("\n")):
                if "tenant" in entry:
                    operations[entry["id"]] = Operation(**entry)
                else:
                    faults[entry["id"]] = Fault(**entry)
    return list(operations.values()), sorted(faults.values(), key=lambda fault: fault.start_time)
