"""Sends a script, which is several transactions in one request, to a node or to the CLI."""

import itertools
import json
import re
import time
from dataclasses import dataclass
from typing import Sequence

from fault_test.local_clients import PARTIALLY_SAVED_EXIT_CODE, UNKNOWN_OUTCOME_EXIT_CODE, CliClient
from fault_test.node_client import (LoadBalancer, NodeClient, convert_error, decode_values,
                                    make_steps)
from fault_test.record import OK, PARTIALLY_SAVED_CODE, Operation, RequestError, Row, is_aborted
from fault_test.schema import Statement
from support.hrana import Json, encode_value

FORMS = ("pipeline", "batch", "cursor", "sequence")

StatementResult = Row | RequestError | None  # None if the statement was skipped.


@dataclass
class Transaction:
    operation: Operation
    statements: list[Statement]

    def apply_results(self, results: Sequence[StatementResult]) -> None:
        """Records every returned row, also if another statement of the transaction failed."""
        for statement, result in zip(self.statements, results, strict=True):
            if isinstance(result, list):
                self.operation.replies.append((statement.name, time.time(), result))
        if errors := [result for result in results if isinstance(result, RequestError)]:
            self.operation.set_error(max(errors, key=lambda error: error.is_unknown))
        elif None in results:
            self.operation.set_error(RequestError("SKIPPED", "an earlier step failed"))
        else:
            self.operation.outcome = OK


def list_statements(script: Sequence[Transaction]) -> list[Statement]:
    return [statement for transaction in script for statement in transaction.statements]


def count_statements(script: Sequence[Transaction]) -> list[int]:
    """Returns the statement count of `script` through the end of each transaction."""
    return list(itertools.accumulate(len(transaction.statements) for transaction in script))


def group_statements(form: str, script: Sequence[Transaction]) -> list[list[Statement]]:
    """Returns the statements of each stream request."""
    if form != "pipeline":
        return [list_statements(script)]
    # An `execute` also runs after a failed BEGIN, so only a batch keeps writes atomic.
    return [group for item in script for group in (
        [item.statements] if item.operation.tokens
        else [[statement] for statement in item.statements])]


def set_commit_positions(form: str, script: Sequence[Transaction],
                         first_request_index: int) -> None:
    groups = enumerate(group_statements(form, script), first_request_index)
    positions = [[index, offset + 1] for index, group in groups for offset in range(len(group))]
    for transaction, statement_count in zip(script, count_statements(script)):
        transaction.operation.commit_position = positions[statement_count - 1]


def render_script(script: Sequence[Transaction]) -> str:
    return ";".join(map(Statement.render_sql, list_statements(script)))


def apply_results(script: Sequence[Transaction], results: Sequence[StatementResult]) -> None:
    remaining_results = iter(results)
    for transaction in script:
        transaction.apply_results([next(remaining_results) for _ in transaction.statements])


def apply_sequence_result(script: Sequence[Transaction], error: RequestError | None = None,
                          saved_statement_count: int = 0) -> None:
    """A sequence has one result. `error` applies after the first `saved_statement_count`."""
    for transaction, statement_count in zip(script, count_statements(script)):
        if error is None or statement_count <= saved_statement_count:
            transaction.operation.outcome = OK
        else:
            transaction.operation.set_error(error)


def decode_stream_result(result: Json, statement_count: int) -> list[StatementResult]:
    """Returns the results of an `execute`, or of the first `statement_count` steps of a `batch`."""
    if result["type"] == "error":
        return [convert_error(result["error"])] * statement_count
    reply = result["response"]["result"]
    if result["response"]["type"] == "execute":
        return [decode_values(reply)]
    return [convert_error(error) if error else rows and decode_values(rows) for rows, error
            in zip(reply["step_results"], reply["step_errors"], strict=True)][:statement_count]


def decode_cursor_entries(entries: Sequence[Json], step_count: int) -> list[StatementResult]:
    results: list[StatementResult] = [None] * (step_count + 1)  # With the final ROLLBACK.
    step: Json = {}
    for entry in entries:
        if entry["type"] == "step_begin":
            step = {**entry, "rows": []}
        elif entry["type"] == "row":
            step["rows"].append(entry["row"])
        elif entry["type"] == "step_end":
            results[step["step"]] = decode_values(step)
        elif entry["type"] == "step_error":
            results[entry["step"]] = convert_error(entry["error"])
        else:
            raise convert_error(entry["error"])
    return results[:step_count]


class ScriptClient(NodeClient):
    """Runs scripts on one stream at a time. For one thread."""

    def __init__(self, balancer: LoadBalancer) -> None:
        super().__init__(balancer)
        self.stores_sql = False
        self.closes_stream = True  # A cursor cannot close its stream.
        self.sql_ids: dict[str, int] = {}  # Of the current stream.
        self.store_requests: list[Json] = []  # For the next pipeline.
        self.first_request_index = 0  # Of the script, in the last pipeline.

    def encode_sql(self, sql: str) -> Json:
        if self.stores_sql and sql not in self.sql_ids:
            self.sql_ids[sql] = len(self.sql_ids)
            self.store_requests.append(
                {"type": "store_sql", "sql_id": self.sql_ids[sql], "sql": sql})
        return {"sql_id": self.sql_ids[sql]} if sql in self.sql_ids else {"sql": sql}

    def encode_statements(self, statements: Sequence[Statement]) -> list[Json]:
        return [{"args": list(map(encode_value, item.arguments)),
                 **self.encode_sql(item.get_sql())} for item in statements]

    def encode_batch(self, statements: Sequence[Statement]) -> Json:
        """Like libSQL's clients, it ends with a ROLLBACK that runs after an error."""
        *steps, rollback = make_steps(self.encode_statements([*statements, Statement("rollback")]))
        rollback["condition"] = {"type": "not", "cond": rollback["condition"]}
        return {"steps": [*steps, rollback]}

    def send_requests(self, url: str, tenant: str, requests: list[Json]) -> list[Json]:
        """Returns one result for each of `requests`."""
        store_requests, self.store_requests = self.store_requests, []
        self.first_request_index = len(store_requests)
        close_requests = [{"type": "close"}] if self.closes_stream else []
        reply = json.loads(self.send_body(url, f"/db/{tenant}/v3/pipeline", {
            "requests": [*store_requests, *requests, *close_requests]}))
        self.baton = reply["baton"]
        return list(reply["results"][len(store_requests):][:len(requests)])

    def send_groups(self, url: str, tenant: str,
                    groups: Sequence[Sequence[Statement]]) -> list[StatementResult]:
        """Sends one `execute` or `batch` for each of `groups`."""
        requests: list[Json] = [
            {"type": "execute", "stmt": self.encode_statements(group)[0]} if len(group) == 1
            else {"type": "batch", "batch": self.encode_batch(group)} for group in groups]
        return [statement_result
                for group, result in zip(groups, self.send_requests(url, tenant, requests))
                for statement_result in decode_stream_result(result, len(group))]

    def send_script(self, url: str, form: str, script: Sequence[Transaction]) -> None:
        tenant = script[0].operation.tenant
        statements = list_statements(script)
        if form == "sequence":
            sql = self.encode_sql(render_script(script))
            [result] = self.send_requests(url, tenant, [{"type": "sequence", **sql}])
            error = result.get("error", {})
            apply_sequence_result(script, convert_error(error) if error else None,
                                  error.get("saved", {}).get("statement_count", 0))
        elif form == "cursor":
            header, *entries = map(json.loads, self.send_body(url, f"/db/{tenant}/v3/cursor", {
                "batch": self.encode_batch(statements)}).splitlines())
            self.baton = header["baton"]
            apply_results(script, decode_cursor_entries(entries, len(statements)))
        else:
            apply_results(script, self.send_groups(url, tenant, group_statements(form, script)))

    def execute_script(self, form: str, script: Sequence[Transaction]) -> None:
        """Sets the outcome of each transaction, or raises the RequestError of all of them."""
        if self.baton is None:
            self.sql_ids = {}
        url = self.choose_url()
        for item in script:
            item.operation.requests.append(
                (url, time.time(), [statement.prefix + statement.name
                                    for statement in item.statements]))
        self.first_request_index = 0
        try:
            self.send_script(url, form, script)
        finally:
            set_commit_positions(form, script, self.first_request_index)


class CliScriptClient(CliClient):
    def execute_script(self, form: str, script: Sequence[Transaction]) -> None:
        """The exit code is the one result, as in a sequence."""
        completed = self.run_process("sql", "--", script[0].operation.tenant, render_script(script))
        exit_code = completed.returncode
        error = RequestError(
            PARTIALLY_SAVED_CODE if exit_code == PARTIALLY_SAVED_EXIT_CODE else f"EXIT_{exit_code}",
            completed.stderr[-300:], exit_code == UNKNOWN_OUTCOME_EXIT_CODE)
        match = re.search(r"(\d+) (?:saved )?commits", completed.stderr)
        counts_by_commit = [0, *(count for item, count in zip(script, count_statements(script))
                                 if item.operation.tokens and not is_aborted(item.operation))]
        apply_sequence_result(script, error if exit_code else None,
                              counts_by_commit[int(match[1]) if match else 0])
