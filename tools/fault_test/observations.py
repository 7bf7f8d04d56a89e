"""Decodes the replies of one operation, and checks that they come from one whole snapshot."""

from dataclasses import dataclass

from fault_test import schema
from fault_test.record import Operation, Row, describe_operation

# SQLite reports these only after it was given a wrong page.
WRONG_PAGE_MESSAGES = ("disk image is malformed", "file is not a database", "constraint failed",
                       "malformed database schema")


@dataclass
class Violation:
    promise: str
    tenant: str
    message: str
    check_name: str = ""  # Violations of one promise are counted by this name.


def make_violation(promise: str, operation: Operation, message: str,
                   check_name: str = "") -> Violation:
    return Violation(promise, operation.tenant, f"{describe_operation(operation)}: {message}",
                     check_name)


class ReplyError(Exception):
    def __init__(self, promise: str, message: str) -> None:
        super().__init__(message)
        self.promise = promise


@dataclass
class Head:
    position: int
    tokens: list[str]  # Newest first. All of them after `read_chain`.
    total: int


def decode_head(row: Row) -> Head:
    if [type(value) for value in row] != [int, str, int] or len(row[1]) < schema.TOKEN_LENGTH:
        raise ReplyError("P5", f"the head row is {row}")
    return Head(row[0], schema.split_tokens(row[1]), row[2])


def require_equal(promise: str, name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise ReplyError(promise, f"{name} is {actual!r:.200}, expected {expected!r:.200}")


def undo_append(head: Head, token: str) -> Head:
    require_equal("P5", "the appended token", head.tokens[0], token)
    require_equal("P5", "the presence of a parent token", len(head.tokens) > 1, True)
    return Head(head.position - 1, head.tokens[1:], head.total - schema.get_amount(token))


def require_same_head(actual: Head, expected: Head) -> None:
    require_equal("P2", "head", (actual.position, actual.tokens[0], actual.total),
                  (expected.position, expected.tokens[0], expected.total))


def check_reply(name: str, row: Row, head: Head) -> None:
    """Checks the reply to a statement that ran while the transaction's state was `head`."""
    if name == "read_last_commit":
        require_equal("P2", "the last commit", row, [head.position, head.tokens[0]])
    elif name == "scan_accounts":
        require_equal("P2", "(row count, total)", row[:2], [schema.ACCOUNT_COUNT, head.total])
        require_equal("P5", "the damaged note count", row[2:], [0])
    elif name == "compare_payloads":
        require_equal("P5", "the damaged payload count", row, [0])
    elif name == "check_integrity":
        require_equal("P5", "integrity_check", row, ["ok"])
    elif name == "read_chain":
        chain = schema.split_tokens(row[0])
        require_equal("P2", "the chain's length", len(chain), head.position + 1)
        require_equal("P2", "the chain's end", chain[:len(head.tokens)], head.tokens)
        require_equal("P2", "the chain's total", sum(map(schema.get_amount, chain[:-1])),
                      head.total)
        head.tokens = chain


def decode_snapshot(operation: Operation) -> Head | None:
    """Returns the head on which `operation` began, if a reply shows it. Raises ReplyError."""
    if any(message in operation.error_message for message in WRONG_PAGE_MESSAGES):
        raise ReplyError("P5", operation.error_message)
    snapshot: Head | None = None
    current: Head | None = None
    tokens = iter(operation.tokens)
    for name, _, row in operation.replies:
        if name in ("read_head", "append"):
            head = decode_head(row)
            previous = undo_append(head, next(tokens)) if name == "append" else head
            snapshot = snapshot or previous
            require_same_head(previous, current or previous)
            current = head if name == "append" else current or snapshot
        elif current is not None:
            check_reply(name, row, current)
    return snapshot


def decode_missing_state(operation: Operation) -> str | None:
    """Returns the state that the error of a query reports, if any."""
    if operation.replies or operation.new_state or operation.label:
        return None
    return schema.find_missing_state(operation.error_code, operation.error_message)
