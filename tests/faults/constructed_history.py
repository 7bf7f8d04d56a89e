"""Builds records for the tests of the checker."""

import json

from fault_test import schema
from fault_test.checker import CheckOptions, find_violations
from fault_test.observations import Violation
from fault_test.record import OK, Operation, Row

AUDIT_TIME = 1000.0


def make_token(letter: str) -> str:
    return letter * schema.TOKEN_LENGTH


def make_head(chain: str) -> Row:
    """`chain` has one hexadecimal digit for each token, beginning with the root."""
    tokens = [make_token(letter) for letter in reversed(chain)]
    return [len(chain) - 1, "".join(tokens[:schema.RECENT_TOKEN_COUNT]),
            sum(map(schema.get_amount, tokens[:-1]))]


class History:
    """Operations on one tenant, which was imported with the root token "0"."""

    def __init__(self) -> None:
        self.operations: list[Operation] = []
        self.final_claims: dict[str, str] = {}
        self.replace("import", make_token("0"), -2, -1)

    def add(self, kind: str, start_time: float, end_time: float, outcome: str = OK,
            error_code: str = "") -> Operation:
        self.operations.append(Operation("tenant", kind, start_time=start_time, end_time=end_time,
                                         outcome=outcome, error_code=error_code))
        return self.operations[-1]

    def replace(self, kind: str, state: str, start_time: float, end_time: float,
                outcome: str = OK) -> None:
        self.add(kind, start_time, end_time, outcome).new_state = state

    def write(self, base_chain: str, letters: str, start_time: float, end_time: float,
              outcome: str = OK, error_code: str = "") -> Operation:
        operation = self.add("write", start_time, end_time, outcome, error_code)
        operation.tokens = [make_token(letter) for letter in letters]
        if outcome == OK:
            operation.replies = [("append", end_time, make_head(base_chain + letters[:count]))
                                 for count in range(1, len(letters) + 1)]
        return operation

    def read(self, chain: str, start_time: float, end_time: float, kind: str = "read",
             **other_rows: Row) -> Operation:
        operation = self.add(kind, start_time, end_time)
        operation.replies = [("read_head", end_time, make_head(chain)),
                             *((name, end_time, row) for name, row in other_rows.items())]
        return operation

    def audit_chain(self, final_chain: str, max_clock_skew_seconds: float = 0) -> list[Violation]:
        self.read(final_chain, AUDIT_TIME, AUDIT_TIME + 1, "audit",
                  read_head=make_head(final_chain),
                  read_chain=["".join(map(make_token, reversed(final_chain)))],
                  read_claims=[json.dumps(self.final_claims)])
        options = CheckOptions(max_clock_skew_seconds, reader_grace_seconds=5,
                               restore_window_seconds=10)
        return find_violations(self.operations, options)

    def check(self, final_chain: str, max_clock_skew_seconds: float = 0) -> set[str]:
        """Adds the audit, and returns the broken promises."""
        return {item.promise for item in self.audit_chain(final_chain, max_clock_skew_seconds)}

    def list_failed_checks(self, final_chain: str) -> list[str]:
        return [item.check_name for item in self.audit_chain(final_chain) if item.check_name]
