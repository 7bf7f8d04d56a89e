"""Searches for a serial order of one tenant's operations that agrees with real time.

If A ended before B began, A comes first, unless both are reads: P6 lets one node show a saved
commit before another does, until that commit is acknowledged.

Every write names the state that it replaced and leaves a unique state, so the search branches only
where a restore, import or delete could take effect.
"""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass

from fault_test.record import Operation
from fault_test.schema import ABSENT_STATE, UNDELETED_STATE


@dataclass
class Step:
    operation: Operation
    start_time: float
    end_time: float  # Infinite if the step may take effect at any later time, or never.
    required_state: str | None  # None if it applies to any state.
    new_state: str | None  # None for a read.

    def apply_write(self, state: str, deleted_state: str | None) -> tuple[str | None, str | None]:
        """Returns the new state, or None if the step is impossible, and the new `deleted_state`."""
        if self.new_state == UNDELETED_STATE:
            return deleted_state, None
        if self.operation.kind == "delete":
            return ABSENT_STATE, deleted_state if state == ABSENT_STATE else state
        return self.new_state, None


@dataclass
class Conflict:
    """No order gets past `step`. The longest one ends in `state`."""

    step: Step
    state: str


class Search:
    """A search state is `cursor`, `applied`, the tenant's state and the one an undelete restores.

    All steps before `cursor` are applied, and bit i of `applied` stands for step `cursor + i`.
    """

    def __init__(self, steps: list[Step]) -> None:
        self.steps = sorted(steps, key=lambda step: step.end_time)
        self.required_count = sum(step.end_time < math.inf for step in steps)
        self.has_undelete = any(step.new_state == UNDELETED_STATE for step in steps)
        self.write_indexes = [index for index, step in enumerate(self.steps) if step.new_state]
        self.reads_by_state: dict[str | None, list[int]] = defaultdict(list)
        self.writes_by_state: dict[str | None, list[int]] = defaultdict(list)
        for index, step in enumerate(self.steps):
            indexes_by_state = self.writes_by_state if step.new_state else self.reads_by_state
            indexes_by_state[step.required_state].append(index)

    def select_ready(self, indexes: list[int], cursor: int, applied: int,
                     max_start_time: float) -> list[int]:
        return [index for index in indexes if index >= cursor
                and not applied >> (index - cursor) & 1
                and self.steps[index].start_time <= max_start_time]

    def get_next_acknowledgement_time(self, cursor: int, applied: int) -> float:
        for rank in range(bisect.bisect_left(self.write_indexes, cursor), len(self.write_indexes)):
            if not applied >> (self.write_indexes[rank] - cursor) & 1:
                return self.steps[self.write_indexes[rank]].end_time
        return math.inf

    def apply_reads(self, cursor: int, applied: int, state: str) -> tuple[int, int]:
        """Applying a read as early as possible excludes no order."""
        for index in self.select_ready(self.reads_by_state[state], cursor, applied,
                                       self.get_next_acknowledgement_time(cursor, applied)):
            applied |= 1 << (index - cursor)
        prefix_length = (applied ^ (applied + 1)).bit_length() - 1
        return cursor + prefix_length, applied >> prefix_length

    def find_conflict(self, initial_state: str) -> Conflict | None:
        stack: list[tuple[int, int, str, str | None]] = [(0, 0, initial_state, None)]
        visited = set()
        furthest_cursor, furthest_state = -1, initial_state
        while stack:
            cursor, applied, state, deleted_state = stack.pop()
            cursor, applied = self.apply_reads(cursor, applied, state)
            if cursor >= self.required_count:
                return None
            if cursor > furthest_cursor:
                furthest_cursor, furthest_state = cursor, state
            choices = self.select_ready(self.writes_by_state[None] + self.writes_by_state[state],
                                        cursor, applied, self.steps[cursor].end_time)
            for index in choices:
                new_state, new_deleted_state = self.steps[index].apply_write(state, deleted_state)
                if new_state is None:
                    continue
                successor = (cursor, applied | 1 << (index - cursor), new_state,
                             new_deleted_state if self.has_undelete else None)
                if successor not in visited:
                    stack.append(successor)
                    if len(choices) > 1:
                        visited.add(successor)
        return Conflict(self.steps[furthest_cursor], furthest_state)
