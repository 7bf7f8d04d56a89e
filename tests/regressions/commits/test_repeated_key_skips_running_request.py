"""A repetition of an idempotency key must wait for a running request with that key."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment

SCHEMA = """
    CREATE TABLE payments(amount);
    CREATE TABLE documents AS SELECT randomblob(3000000) AS body"""


@pytest.mark.slow
@pytest.mark.parametrize("case", ["trigger", "no_pause", "no_store_error"])
def test_repetition_waits_for_running_request(deployment: Deployment, case: str) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    deployment.import_database(name, SCHEMA)
    owner.run_sql(name, "PRAGMA user_version = 1")
    lock_holder = owner.open_stream(name)
    lock_holder.run_sql("BEGIN IMMEDIATE")
    if case != "no_store_error":
        deployment.rig.add_fault("error", method="GET", status=403, key="*/objects/*",
                                 user_agent=f"coldpage/{entry_node.node_id}")
    arguments = name, "SELECT substr(body, -1) FROM documents", "INSERT INTO payments VALUES (100)"
    with ThreadPoolExecutor() as executor:
        executor.submit(owner.send_sql, *arguments, idempotency_key="payment")
        time.sleep(0.2)
        if case != "no_pause":
            owner.pause()
            time.sleep(0.05)
            entry_node.send_sql(name, "SELECT 1")  # Its timeout makes the owner a suspect.
        repetition = executor.submit(entry_node.send_sql, *arguments, idempotency_key="payment")
        time.sleep(0.8)
        owner.resume()
        lock_holder.send_sql("ROLLBACK")
    deployment.rig.clear_faults()
    error = repetition.result().error or {}
    rows = owner.run_sql(name, "SELECT * FROM payments")
    if error and not rows:  # After a takeover, both attempts run on the node with the store error.
        assert error["code"] in ("PERMISSION_DENIED", "IDEMPOTENCY_KEY_FAILED",
                                 "COMMIT_OUTCOME_UNKNOWN"), error
        return
    assert rows == [(100,)]
    assert error.get("code") in (None, "PARTIALLY_SAVED", "COMMIT_OUTCOME_UNKNOWN"), error


def test_error_is_definite_after_owner_is_killed(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE payments(amount)")
    owner.kill()
    sql = "INSERT INTO missing VALUES (1)"
    for code in ("SQLITE_ERROR", "IDEMPOTENCY_KEY_FAILED"):
        assert entry_node.send_sql(name, sql, idempotency_key="payment").error_code == code
    sql = "INSERT INTO payments VALUES (100)"
    assert entry_node.send_sql(name, sql, idempotency_key="payment").error is None


def test_delayed_request_commits_after_failed_repetition(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE other(x)")
    arguments = name, "INSERT INTO payments VALUES (100)"
    entry_node.pause()
    with ThreadPoolExecutor() as executor:
        executor.submit(entry_node.send_sql, *arguments, idempotency_key="payment")
        try:
            error = owner.send_sql(*arguments, idempotency_key="payment").error
            owner.run_sql(name, "CREATE TABLE payments(amount)")
        finally:
            entry_node.resume()
    assert error["code"] == "SQLITE_ERROR"
    assert owner.run_sql(name, "SELECT * FROM payments") == []


@pytest.mark.parametrize("case", ["trigger", "logged_attempt"])
def test_delayed_request_commits_after_empty_repetition(deployment: Deployment, case: str) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE accounts AS SELECT 0 AS balance; CREATE TABLE log(x)")
    statements = ["UPDATE accounts SET balance = balance - 100 WHERE balance >= 100 RETURNING 1"]
    if case == "logged_attempt":
        statements.insert(0, "INSERT INTO log VALUES ('payment')")
    entry_node.pause()
    with ThreadPoolExecutor() as executor:
        executor.submit(entry_node.send_sql, name, *statements, idempotency_key="payment")
        try:
            rows = owner.run_sql(name, *statements, idempotency_key="payment")
            owner.run_sql(name, "UPDATE accounts SET balance = 100")
        finally:
            entry_node.resume()
    assert (rows, owner.run_sql(name, "SELECT * FROM accounts")) == ([], [(100,)])
