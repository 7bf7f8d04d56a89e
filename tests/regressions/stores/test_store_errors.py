"""An error of the store or the node stops the later writes and commits of its request."""

import json
import uuid

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, HranaError, make_execute_request, send_request


def add_error_rule(cluster: Cluster, **rule: str | int) -> str:
    """Returns the URL that removes the rule."""
    url = f"{cluster.environment['AWS_ENDPOINT_URL']}/_rig/faults"
    response = send_request("POST", url, json.dumps({"action": "error", **rule}).encode())
    return f"{url}/{response.parse_json()['id']}"


def list_error_codes(client: HranaClient, statements: list[str]) -> list[str]:
    try:
        results = client.send_pipeline([make_execute_request(sql) for sql in statements])
    except HranaError as error:
        return [error.code]
    return [result["error"]["code"] for result in results if result["type"] == "error"]


@pytest.mark.parametrize("status", [403, 407])  # 403 is the control.
def test_failed_page_read_saves_no_part_of_transaction(cluster: Cluster, status: int) -> None:
    node = cluster.start_node("--no-hydration")
    name = uuid.uuid4().hex
    client = node.create_items_database(name)
    client.execute_script(
        "CREATE TABLE files(id INTEGER PRIMARY KEY, body);"
        "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 2000) "
        "INSERT INTO files SELECT i, randomblob(500) FROM s")
    node.call_admin("POST", f"{name}/compact")
    assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
    client.execute("SELECT * FROM items")

    rule_url = add_error_rule(cluster, status=status, method="GET", key=f"*{name}/objects/*")
    error_codes = list_error_codes(client, [
        "BEGIN", "INSERT INTO items VALUES (2, 'debit')",
        "UPDATE files SET body = 1 WHERE id = 1000",
        "INSERT INTO items VALUES (3, 'credit')", "COMMIT"])
    send_request("DELETE", rule_url)

    assert error_codes
    assert client.execute("SELECT name FROM items") == [("first",)], error_codes


def test_failed_begin_immediate_saves_no_part_of_transaction(cluster: Cluster) -> None:
    name = uuid.uuid4().hex
    previous_owner = cluster.start_node("--drain-time", "0s")
    previous_owner.create_items_database(name)
    previous_owner.terminate()
    client = cluster.start_node("--no-index-preload").connect(name)

    # The new node reads the lease of the previous owner in BEGIN IMMEDIATE.
    add_error_rule(cluster, status=403, method="GET", key="*/nodes/node-0", count=1)
    error_codes = list_error_codes(client, ["BEGIN IMMEDIATE", "DELETE FROM items", "ROLLBACK"])

    assert error_codes
    assert client.execute("SELECT name FROM items") == [("first",)], error_codes


def test_commit_fails_after_refused_write(client: HranaClient) -> None:
    client.execute("BEGIN", keeps_open=True)
    client.execute("SELECT * FROM items", keeps_open=True)
    HranaClient(client.node_url, client.database_name).execute("UPDATE items SET name = 'other'")

    results = client.send_pipeline([make_execute_request(sql) for sql in [
        "INSERT INTO items VALUES (2, 'stale')", "ROLLBACK",
        "BEGIN", "INSERT INTO items VALUES (3, 'refused')", "COMMIT"]])

    assert results[0]["error"]["code"] == "SQLITE_BUSY"
    assert client.execute("SELECT id FROM items") == [(1,)]
    assert results[-1]["type"] == "error"
