"""Which replies end an idempotency key, and which leave it usable."""

import http.client
from contextlib import closing, contextmanager
from typing import Iterator

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs
from support.streams import CLOSE_REQUEST, encode_pipeline
from support.tokens import JWT_KEY, sign_database_token

INSERT_SQL = "INSERT INTO payments VALUES (100)"
DELETE_SQL = "DELETE FROM payments WHERE amount = 100 RETURNING amount"
KEY_FAILED_CODE = "IDEMPOTENCY_KEY_FAILED"
QUARANTINED_CODE = "REQUEST_QUARANTINED"
# It does not end while `payments` is empty.
ENDLESS_SQL = """
    WITH RECURSIVE series(n) AS (
      VALUES (1) UNION ALL SELECT n + 1 FROM series WHERE NOT EXISTS (SELECT * FROM payments))
    SELECT count(*) FROM series"""


@contextmanager
def start_endless_request(node: Node, *statements: str,
                          idempotency_key: str = "other") -> Iterator[http.client.HTTPConnection]:
    """Waits until ENDLESS_SQL runs. The client disconnects at the end of the block."""
    with closing(http.client.HTTPConnection(node.address, timeout=30)) as connection:
        connection.request("POST", "/db/acme/v3/pipeline",
                           encode_pipeline(*statements, CLOSE_REQUEST),
                           {"Idempotency-Key": idempotency_key})
        wait_until(lambda: b"series" in node.send_request("GET", "/admin/queries").body)
        yield connection


@pytest.fixture
def node(deployment: Deployment) -> Node:
    started_node = deployment.start_node("--transaction-idle-timeout", "5m", "--drain-time", "0s")
    started_node.create_database("acme", "CREATE TABLE payments(amount UNIQUE)")
    return started_node


@pytest.mark.parametrize("sql, code", [
    ("SELECT * FROM missing", "SQLITE_ERROR"), ("SELECT * FROM payments", None),
    ("PRAGMA table_info(payments)", None)])
def test_read_saves_no_record(node: Node, sql: str, code: str | None) -> None:
    version = node.call_admin("GET", "acme")["version"]
    for _ in range(2):
        assert node.send_sql("acme", sql, idempotency_key="key").error_code == code
    assert node.call_admin("GET", "acme")["version"] == version


@pytest.mark.parametrize("statements", [
    [DELETE_SQL], ["BEGIN", DELETE_SQL, "COMMIT"], [DELETE_SQL, "BEGIN", "SELECT 1"]])
def test_write_without_change_is_final(deployment: Deployment, node: Node,
                                       statements: list[str]) -> None:
    def send_attempt(entry_node: Node) -> str | None:
        return entry_node.open_stream("acme").send_sql(*statements,
                                                       idempotency_key="key").error_code

    assert send_attempt(node) is None
    node.run_sql("acme", INSERT_SQL)
    version = node.call_admin("GET", "acme")["version"]
    assert send_attempt(node) is None
    assert node.call_admin("GET", "acme")["version"] == version
    node.terminate()
    node = deployment.start_node("--drain-time", "0s")
    assert send_attempt(node) == KEY_FAILED_CODE
    assert node.run_sql("acme", "SELECT * FROM payments") == [(100,)]


def test_other_body_follows_write_without_change(node: Node) -> None:
    for _ in range(2):
        assert node.run_sql("acme", DELETE_SQL, idempotency_key="key") == []
        assert node.run_sql("acme", f"{INSERT_SQL} RETURNING 1", idempotency_key="key") == [(1,)]
    assert node.run_sql("acme", "SELECT * FROM payments") == [(100,)]


@pytest.mark.parametrize("requests", [[["BEGIN IMMEDIATE", INSERT_SQL]], [["BEGIN"], [INSERT_SQL]]])
def test_transaction_restarts_with_same_keys(node: Node, requests: list[list[str]]) -> None:
    for last_sql in ("ROLLBACK", "COMMIT"):
        stream = node.open_stream("acme")
        for index, statements in enumerate([*requests, [last_sql]]):
            assert stream.send_sql(*statements, idempotency_key=f"key{index}").error is None
    assert node.run_sql("acme", "SELECT * FROM payments") == [(100,)]


def test_attempt_cannot_commit_after_rollback_conflict(node: Node) -> None:
    statements = ("BEGIN", "INSERT OR ROLLBACK INTO payments VALUES (100)",
                  "INSERT INTO payments VALUES (1)")
    stream = node.open_stream("acme")
    assert stream.send_sql(*statements, idempotency_key="key").error is None
    stream.run_sql("ROLLBACK", INSERT_SQL)
    node.open_stream("acme").send_sql(*statements, idempotency_key="key")
    assert node.run_sql("acme", "SELECT * FROM payments") == [(100,)]


@pytest.mark.slow
def test_error_after_retryable_error_is_not_final(node: Node) -> None:
    statements = "BEGIN", "SELECT * FROM payments", INSERT_SQL, "COMMIT", "SELECT * FROM missing"
    with start_endless_request(node, "BEGIN IMMEDIATE", ENDLESS_SQL):
        assert node.send_sql("acme", *statements, idempotency_key="key").error_code == "SQLITE_BUSY"
    assert node.send_sql("acme", *statements, idempotency_key="key").error_code == "SQLITE_ERROR"
    assert node.run_sql("acme", "SELECT * FROM payments") == [(100,)]


def test_unsaved_success_is_not_final(deployment: Deployment, node: Node) -> None:
    with deployment.rig.inject_fault("error", method="PUT", status=403, key="*/manifest"):
        reply = node.send_sql("acme", DELETE_SQL, idempotency_key="key")
    assert reply.error_code == "COMMIT_OUTCOME_UNKNOWN"
    node.run_sql("acme", INSERT_SQL)
    assert node.run_sql("acme", DELETE_SQL, idempotency_key="key") == [(100,)]


def test_unsaved_failure_is_not_final(deployment: Deployment, node: Node) -> None:
    with deployment.rig.inject_fault("error", method="PUT", status=403, key="*/manifest"):
        reply = node.send_sql("acme", INSERT_SQL, idempotency_key="key")
    assert reply.error_code == "COMMIT_OUTCOME_UNKNOWN"
    node.run_sql("acme", INSERT_SQL, idempotency_key="key")
    assert node.run_sql("acme", "SELECT * FROM payments") == [(100,)]


def test_missing_database_leaves_key_usable(node: Node) -> None:
    assert node.send_sql("new", INSERT_SQL, idempotency_key="key").error_code == "NO_SUCH_DATABASE"
    node.create_database("new", "CREATE TABLE payments(amount)")
    node.run_sql("new", INSERT_SQL, idempotency_key="key")
    assert node.run_sql("new", "SELECT * FROM payments") == [(100,)]


def test_read_only_token_leaves_key_usable(deployment: Deployment) -> None:
    deployment.environment.update(COLDPAGE_TOKEN="admin" * 8, COLDPAGE_JWT_KEY=JWT_KEY)
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE payments(amount)")
    for access, code in [("ro", "SQLITE_READONLY"), ("rw", None)]:
        reply = node.send_sql("acme", INSERT_SQL, token=sign_database_token("acme", access),
                              idempotency_key="key")
        assert reply.error_code == code


@pytest.mark.parametrize("key", ["new", "committed"])
def test_quarantined_database_gets_no_manifest_write(node: Node, key: str) -> None:
    node.run_sql("acme", "INSERT INTO payments VALUES (1)", idempotency_key="committed")
    version = node.call_admin("GET", "acme")["version"]
    for report in (b"+acme/1", b"+acme/2"):
        assert node.send_request("POST", "/internal/database-crashes", report).status == 200
    assert node.send_sql("acme", INSERT_SQL, idempotency_key=key).error_code == QUARANTINED_CODE
    assert node.call_admin("GET", "acme")["version"] == version


def test_error_of_blocked_write_is_final(node: Node) -> None:
    for blocks_writes, code in [("true", "PERMISSION_DENIED"), ("false", KEY_FAILED_CODE)]:
        node.call_admin("POST", f"acme/settings?blocks_writes={blocks_writes}")
        assert node.send_sql("acme", INSERT_SQL, idempotency_key="key").error_code == code
    assert node.run_sql("acme", "SELECT * FROM payments") == []


@pytest.mark.parametrize("is_disconnected, code", [(True, None), (False, KEY_FAILED_CODE)])
def test_only_operator_cancellation_is_final(node: Node, is_disconnected: bool,
                                             code: str | None) -> None:
    statements = ENDLESS_SQL, INSERT_SQL
    with start_endless_request(node, *statements, idempotency_key="key") as connection:
        if not is_disconnected:
            assert node.cancel_queries("series") == 1
            assert b"CANCELLED" in connection.getresponse().read()
    node.run_sql("acme", "INSERT INTO payments VALUES (1)")
    assert node.send_sql("acme", *statements, idempotency_key="key").error_code == code


def test_failure_leaves_transaction_open(node: Node) -> None:
    stream = node.open_stream("acme")
    reply = stream.send_sql("BEGIN", INSERT_SQL, INSERT_SQL, idempotency_key="first")
    assert reply.error_code == "SQLITE_CONSTRAINT"
    assert stream.send_sql(INSERT_SQL, idempotency_key="second").error_code == "SQLITE_CONSTRAINT"
    assert stream.send_sql("COMMIT", idempotency_key="third").error is None
    assert node.run_sql("acme", "SELECT * FROM payments") == [(100,)]


def test_repetition_ends_idle_transaction(node: Node) -> None:
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN IMMEDIATE")
    used_baton = stream.baton
    assert stream.send_sql(INSERT_SQL, idempotency_key="key").error is None
    stream.baton = used_baton
    assert stream.send_sql(INSERT_SQL, idempotency_key="key").error_code == "STREAM_EXPIRED"


@pytest.mark.parametrize("sql, first_code", [
    (INSERT_SQL, "SQLITE_ERROR"), ("DROP TABLE IF EXISTS payments", None)])
def test_previous_release_refuses_failed_key(deployment: Deployment, previous_release: Programs,
                                             sql: str, first_code: str | None) -> None:
    previous_release.create_database("acme")
    node = deployment.start_node("--drain-time", "0s")
    assert node.send_sql("acme", sql, idempotency_key="key").error_code == first_code
    node.terminate()
    for executable, code in [(previous_release.executable, "STREAM_EXPIRED"),
                             (None, KEY_FAILED_CODE)]:
        node = deployment.start_node("--drain-time", "0s", executable=executable)
        node.run_sql("acme", "CREATE TABLE IF NOT EXISTS payments(amount)")
        assert node.send_sql("acme", sql, idempotency_key="key").error_code == code
        assert node.run_sql("acme", "SELECT * FROM payments") == []
        node.terminate()


def test_failed_key_reports_that_its_transaction_can_be_saved(deployment: Deployment,
                                                              node: Node) -> None:
    """A client that concluded that nothing was saved would apply the transaction twice."""
    statements = "BEGIN", "INSERT INTO payments VALUES (1)", "INSERT INTO payments VALUES (2)"
    stream = node.open_stream("acme")
    assert stream.send_sql(*statements, idempotency_key="begin").error is None
    assert stream.send_sql("COMMIT", idempotency_key="commit").error is None
    node.terminate()
    node = deployment.start_node("--drain-time", "0s")
    reply = node.open_stream("acme").send_sql(*statements, idempotency_key="begin")
    assert reply.error_code == KEY_FAILED_CODE
    assert node.run_sql("acme", "SELECT count(*) FROM payments") == [(2,)]
    assert "a later request may have committed" in str(reply.error)
