"""Hrana's requests on one new connection of stock SQLite."""

from collections import Counter
from typing import Callable

from session_test.allowed_differences import AllowedDifferences
from session_test.events import Outcome, Pipeline, resolve_condition
from session_test.sqlite_connection import SqlError, SqliteConnection
from support.hrana import Json


def capture_outcome(operation: Callable[[], Outcome]) -> Outcome:
    try:
        return operation()
    except SqlError as error:
        return error.outcome


class ReferenceStream:
    def __init__(self, connection: SqliteConnection, protocol_version: int) -> None:
        self.connection = connection
        self.executor = AllowedDifferences(connection, protocol_version)

    def take_counts(self) -> Counter[str]:
        """Returns the numbers of executed and failed statements since the last call."""
        counts, self.executor.counts = self.executor.counts, Counter()
        return counts

    def evaluate_condition(self, condition: Json, steps: list[Outcome]) -> bool:
        match condition["type"]:
            case "ok":
                return "rows" in steps[condition["step"]]
            case "error":
                return "error" in steps[condition["step"]]
            case "not":
                return not self.evaluate_condition(condition["cond"], steps)
            case "and":
                return all(self.evaluate_condition(item, steps) for item in condition["conds"])
            case "or":
                return any(self.evaluate_condition(item, steps) for item in condition["conds"])
        return self.connection.is_autocommit()

    def run_pipeline(self, pipeline: Pipeline) -> list[Outcome]:
        self.executor.begin_request()
        outcomes: list[Outcome] = []
        if pipeline.request_type == "sequence":
            outcomes.append(
                capture_outcome(lambda: self.executor.execute_sequence(pipeline.statements)))
        elif pipeline.request_type == "describe":
            outcomes = [capture_outcome(lambda: self.connection.describe_statement(statement.sql))
                        for statement in pipeline.statements]
        else:
            for index, step in enumerate(pipeline.statements):
                condition = resolve_condition(step.condition, index)
                if condition is None or self.evaluate_condition(condition, outcomes):
                    outcomes.append(capture_outcome(lambda: self.executor.execute_statement(step)))
                else:
                    outcomes.append({"skipped": True})
        if pipeline.protocol_version == 3 and pipeline.request_type != "cursor":
            outcomes.append({"is_autocommit": self.connection.is_autocommit()})
        return outcomes
