"""The events of a session. Any subsequence of a session is a valid session."""

from dataclasses import dataclass
from enum import Enum

from support.hrana import Json, SqlValue

# The result of a statement or request: {"error", "message"}, {"skipped"}, or Hrana's result fields.
Outcome = Json


@dataclass(frozen=True)
class Statement:
    sql: str
    arguments: tuple[SqlValue, ...] = ()
    argument_names: tuple[str, ...] = ()
    is_stored: bool = False
    returns_rows: bool = True
    # A batch condition in which each "step" is a distance backwards from this statement.
    condition: Json | None = None

    def __str__(self) -> str:
        notes = [f"arguments={self.arguments!r:.200}" if self.arguments else "",
                 "stored" if self.is_stored else "", "" if self.returns_rows else "want_rows=false",
                 f"condition={self.condition}" if self.condition else ""]
        return self.sql + "".join(f"  -- {note}" for note in notes if note)


@dataclass(frozen=True)
class Pipeline:
    """One HTTP request. For "execute" and "describe", each statement is one Hrana request."""

    stream_id: int
    protocol_version: int
    node_index: int
    request_type: str  # "execute", "describe", "batch", "cursor" or "sequence"
    statements: tuple[Statement, ...]
    may_write: bool = False
    closes_stream: bool = False
    closes_stored_sql: bool = False

    def __str__(self) -> str:
        head = (f"stream {self.stream_id}, node {self.node_index}, v{self.protocol_version} "
                f"{self.request_type}{', close' if self.closes_stream else ''}")
        return "\n    ".join([head, *map(str, self.statements)])


@dataclass(frozen=True)
class ContendedWrite:
    """`waiter` is sent while another stream has the writer lock, which `release` then frees."""

    waiter: Pipeline
    release: Pipeline

    def __str__(self) -> str:
        return f"waits for the writer lock: {self.waiter}\nconcurrently: {self.release}"


@dataclass(frozen=True)
class RefusedCommit:
    """The store refuses all commits of `pipeline`, whose last two statements each commit."""

    pipeline: Pipeline

    def __str__(self) -> str:
        return f"the store refuses commits: {self.pipeline}"


@dataclass(frozen=True)
class FallibleRequest:
    """`pipeline` is one transaction. It either has the reference's outcomes, or saves nothing."""

    pipeline: Pipeline
    failed_read_count: int  # Of the database's objects. If zero, it can only run out of memory.

    def __str__(self) -> str:
        return f"may fail, failed_read_count={self.failed_read_count}: {self.pipeline}"


class ClusterEvent(Enum):
    DROP_CACHES = "drop_caches"
    REPLACE_PLACEMENT_NODE = "replace_placement_node"


Event = Pipeline | ContendedWrite | RefusedCommit | FallibleRequest | ClusterEvent


def resolve_condition(condition: Json | None, step_index: int) -> Json | None:
    """Returns `condition` in Hrana's form, with absolute step indexes."""
    if condition is None or step_index == 0:
        return None
    resolved = dict(condition)
    if "step" in condition:
        resolved["step"] = max(0, step_index - condition["step"])
    if "cond" in condition:
        resolved["cond"] = resolve_condition(condition["cond"], step_index)
    if "conds" in condition:
        resolved["conds"] = [resolve_condition(item, step_index) for item in condition["conds"]]
    return resolved
