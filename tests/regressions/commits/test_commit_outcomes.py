"""A reply must state what was saved, and an idempotency key must commit at most once."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.node_limits import make_series, run_concurrently
from support.processes import poll_until
from support.programs import Programs
from support.streams import CLOSE_REQUEST, Reply, encode_pipeline


@pytest.mark.slow
def test_commit_gap_after_denied_upload(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE notes(body); CREATE TABLE archive(body);
        {make_series(100)} INSERT INTO notes SELECT randomblob(3000) FROM series""")
    node.call_admin("POST", "acme/compact")
    time.sleep(5)  # Background uploads end, so that the fault applies to that of the commit.
    deployment.rig.add_fault("error", status=403, method="PUT", key="*-acme/objects/*", count=1)
    node.send_sql("acme", "INSERT INTO archive SELECT * FROM notes", "DELETE FROM notes",
                  idempotency_key="move-notes")
    assert (100,) in node.run_sql(
        "acme", "SELECT count(*) FROM notes UNION ALL SELECT count(*) FROM archive")


@pytest.mark.slow
def test_saved_position_hides_failed_write(deployment: Deployment) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE orders(id INTEGER PRIMARY KEY, note);
        {make_series(5001)} INSERT INTO orders SELECT n, hex(randomblob(500)) FROM series""")
    deployment.run_sql("acme", "CREATE TABLE payments(note)")
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--no-hydration")
    statements = ["UPDATE orders SET note = 'paid' WHERE +id = 2500",
                  "INSERT INTO payments VALUES ('paid')"]
    for key in ("*/objects/*", "*/sections/*"):
        deployment.rig.add_fault("damaged_body", method="GET", key=key)
    deployment.rig.add_fault("lost_reply", method="PUT", key="*/manifest")
    with ThreadPoolExecutor() as executor:
        executor.submit(node.send_sql, "acme", *statements, idempotency_key="order")
        time.sleep(3)
        node.kill()
    deployment.rig.clear_faults()
    node = deployment.start_node("--no-hydration", node_id=node.node_id, address=node.address)
    error = node.send_sql("acme", *statements, idempotency_key="order").error
    last_saved_index = error.get("saved", {}).get("request_index", -1) if error else 1
    for index, table_name in enumerate(["orders", "payments"]):
        rows = node.run_sql("acme", f"SELECT count(*) FROM {table_name} WHERE note = 'paid'")
        assert rows == [(int(index <= last_saved_index),)], error


def test_repeated_key_hides_failed_write(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--drain-time", "0s")
    node.create_database("acme", "CREATE TABLE orders(quantity CHECK (quantity > 0))")
    statements = ["INSERT INTO orders VALUES (0)", "INSERT INTO orders VALUES (2)"]
    node.send_sql("acme", *statements, idempotency_key="orders")
    node.terminate()
    node = deployment.start_node(node_id=node.node_id)
    error = node.send_sql("acme", *statements, idempotency_key="orders").error
    assert error
    if error.get("saved") == {"request_index": 1, "statement_count": 1}:
        assert error.keys() - {"code", "error", "message", "saved"}, "no field names the failure"


@pytest.mark.slow
def test_key_commits_after_stream_expired(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    owner, peer, _ = deployment.start_nodes(3)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE payments(client)")

    def begin_transaction(node: Node) -> str | None:
        stream = node.open_stream(name)
        stream.run_sql("BEGIN")
        return stream.baton

    def run_client(index: int) -> None:
        statements = [f"INSERT INTO payments VALUES ({index})", "COMMIT"]
        connection = http.client.HTTPConnection(owner.address)
        deployment.exit_stack.callback(connection.close)
        connection.request("POST", f"/db/{name}/v3/pipeline",
                           encode_pipeline(*statements, CLOSE_REQUEST, baton=batons[index]),
                           {"Idempotency-Key": f"a{index}"})
        time.sleep(1)  # The request times out. A proxy can keep its connection open.
        if index % 2 == 0:
            connection.close()
        reply = peer.send_sql(name, *statements, baton=batons[index], idempotency_key=f"a{index}")
        if reply.error_code == "STREAM_EXPIRED":
            peer.run_sql(name, *statements, baton=begin_transaction(peer),
                         idempotency_key=f"b{index}")

    batons = [begin_transaction(owner) for _ in range(4)]
    owner.pause()
    time.sleep(0.2)
    run_concurrently(run_client, len(batons))
    owner.resume()
    time.sleep(5)
    assert peer.run_sql(name, "SELECT client FROM payments GROUP BY 1 HAVING count(*) > 1") == []


@pytest.mark.slow
def test_key_reused_without_commit(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE payments(sent_at)")
    with deployment.rig.inject_fault("error", method="PUT"):
        first_reply, second_reply = (
            node.send_sql("acme", f"INSERT INTO payments VALUES ({sent_at})", idempotency_key="key")
            for sent_at in (1, 2))
        node.kill()
    assert first_reply.error_code == "COMMIT_OUTCOME_UNKNOWN"
    node = deployment.start_node(node_id=node.node_id, address=node.address)
    node.run_sql("acme", "CREATE TABLE fence(id)")  # No earlier manifest write can succeed now.
    if second_reply.error_code == "IDEMPOTENCY_KEY_REUSED":
        assert node.run_sql("acme", "SELECT count(*) FROM payments") == [(1,)]


def test_rollback_repeats_idempotent_write(deployment: Deployment,
                                           previous_release: Programs) -> None:
    previous_release.create_database("first")
    entry_node, owner = deployment.start_nodes(2)
    name = owner.find_placed_name()
    entry_node.create_database(name, "CREATE TABLE payments(key)")
    for restart_index, executable in enumerate([previous_release.executable, None] * 3):
        owner.terminate()
        owner = deployment.start_node(node_id=owner.node_id, address=owner.address,
                                      executable=executable)
        for key in (f"{restart_index}-{index}" for index in range(30)):
            for _ in range(2):
                entry_node.send_sql(name, f"INSERT INTO payments VALUES ('{key}')",
                                    idempotency_key=key)
            time.sleep(0.05)
    assert entry_node.run_sql(name, "SELECT key FROM payments GROUP BY 1 HAVING count(*) > 1") == []


@pytest.mark.parametrize("node_ids", ["ab", "ba"])
def test_old_node_ignores_idempotency_key(deployment: Deployment, previous_release: Programs,
                                          node_ids: str) -> None:
    """`node_ids` decide whether the old node executes the write or forwards it."""
    previous_release.create_database("acme")
    deployment.run_command("upgrade", "--finalize")
    nodes = [deployment.start_node(node_id=node_ids[0])]
    nodes[0].run_sql("acme", "CREATE TABLE payments(amount)")
    with suppress(RuntimeError):  # The previous release may refuse to start.
        old_node = deployment.start_node(executable=previous_release.executable,
                                         node_id=node_ids[1], waits_for_health=False)
        if poll_until(old_node.is_healthy, 30):
            nodes.append(old_node)
    for node in [*nodes, nodes[0]]:
        node.send_sql("acme", "INSERT INTO payments VALUES (5)", idempotency_key="payment")
    assert deployment.run_sql("acme", "SELECT count(*) FROM payments") == "1"


def send_version_1_execute(node: Node, sql: str) -> Reply:
    response = node.send_request("POST", "/db/acme/v1/execute",
                                 json.dumps({"stmt": {"sql": sql}}).encode())
    return Reply(response.status, response.parse_json())


def test_version_1_error_saves_rows(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE payments(amount CHECK (amount > 0))")
    reply = send_version_1_execute(node, "INSERT OR FAIL INTO payments VALUES (100), (-1)")
    assert reply.status != 200
    expected_rows = [(100,)] if "saved" in reply.body else []
    assert node.run_sql("acme", "SELECT amount FROM payments") == expected_rows


def test_blocked_write_status_500(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("configure", "acme", "--writes", "blocked")
    reply = send_version_1_execute(deployment.start_node(), "INSERT INTO notes VALUES (1)")
    # As docs/reference/http-api.md lists it.
    assert (reply.status, reply.error_code) == (500, "PERMISSION_DENIED")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "0"
