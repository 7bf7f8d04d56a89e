"""Reduces a failing session to a short reproduction."""

import dataclasses
import time
from typing import Callable, Sequence, TypeVar

from session_test.events import Event, Pipeline, Statement
from session_test.session import Difference, Session
from session_test.testbed import Testbed

Item = TypeVar("Item")


class Minimizer:
    """`events` and `difference` always describe the shortest failing session so far."""

    def __init__(self, testbed: Testbed, events: list[Event], difference: Difference,
                 timeout_seconds: float) -> None:
        self.testbed = testbed
        self.events = events
        self.difference = difference
        self.deadline = time.monotonic() + timeout_seconds

    def try_events(self, events: list[Event]) -> bool:
        difference = Session(self.testbed).find_difference(events)
        if difference is None or difference.category != self.difference.category:
            return False
        self.events, self.difference = events, difference
        return True

    def remove_items(self, items: Sequence[Item], try_items: Callable[[list[Item]], bool]) -> None:
        """Removes ever smaller ranges of `items` for as long as `try_items` accepts the rest."""
        range_size = (len(items) + 1) // 2
        while range_size > 0:
            for start in reversed(range(0, len(items), range_size)):
                candidate = [*items[:start], *items[start + range_size:]]
                if time.monotonic() < self.deadline and try_items(candidate):
                    items = candidate
            range_size //= 2

    def remove_statements(self, event_index: int, pipeline: Pipeline) -> None:
        def try_statements(statements: list[Statement]) -> bool:
            events = self.events.copy()
            events[event_index] = dataclasses.replace(pipeline, statements=tuple(statements))
            return self.try_events(events)

        self.remove_items(pipeline.statements, try_statements)

    def minimize_session(self) -> None:
        previous_events = None
        while previous_events != self.events:
            previous_events = self.events
            self.remove_items(self.events, self.try_events)
            for event_index, event in enumerate(self.events):
                if isinstance(event, Pipeline):
                    self.remove_statements(event_index, event)
