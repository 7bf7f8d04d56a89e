"""A resent copy gets the results of an earlier one. The tests take the role of the sending node."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, Json, make_execute_request
from support.processes import wait_until

INSERT = make_execute_request("INSERT INTO items(name) VALUES (random()) RETURNING name")
CLOSE = {"type": "close"}
ENDLESS_SQL = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r"
RESEND_GRACE_SECONDS = 2


def make_request_id() -> str:
    return f"{int(time.time() * 1000)} 7"


def start_copy(node: Node, database_name: str, request_id: str, requests: list[Json],
               is_resent: bool) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=60)
    connection.request(
        "POST", f"/db/{database_name}/v3/pipeline", json.dumps({"requests": requests}),
        {"Coldpage-Target-Node": node.node_id, "Coldpage-Can-Commit": "true",
         "Coldpage-Request-Id": f"{is_resent:d} {request_id}"})
    return connection


def read_reply(connection: http.client.HTTPConnection) -> Json:
    """Skips the heartbeats, which `getresponse` would return as the reply."""
    with closing(connection), connection.sock.makefile("rb") as stream:
        while True:
            status_code = int(stream.readline().split()[1])
            headers = http.client.parse_headers(stream)
            if status_code >= 200:
                reply = json.loads(stream.read(int(headers["Content-Length"])))
                assert status_code == 200, reply
                return reply


@pytest.mark.parametrize("is_transaction_open", [False, True])
def test_copy_is_not_cancelled_while_a_later_copy_waits(
        node: Node, client: HranaClient, is_transaction_open: bool) -> None:
    request_id = make_request_id()
    requests = [INSERT, make_execute_request("BEGIN IMMEDIATE") if is_transaction_open else CLOSE]
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    with closing(start_copy(node, client.database_name, request_id, requests, True)) as connection:
        connection.sock.recv(1)  # The acknowledgement.
    with ThreadPoolExecutor() as executor:
        future = executor.submit(
            read_reply, start_copy(node, client.database_name, request_id, requests, True))
        end_time = time.monotonic() + RESEND_GRACE_SECONDS + 0.5
        while time.monotonic() < end_time:
            client.execute("SELECT 1", keeps_open=True)  # An idle transaction would expire.
            time.sleep(0.1)
        client.execute("COMMIT")
        reply = future.result()
    assert [result["type"] for result in reply["results"]] == ["ok", "ok"], reply
    if is_transaction_open:
        client.baton = reply["baton"]
        client.execute("COMMIT")
    assert client.execute("SELECT count(*) FROM items") == [(2,)]


@pytest.mark.parametrize("is_first_resent", [False, True])
def test_copy_runs_after_an_earlier_copy_was_cancelled(
        node: Node, client: HranaClient, is_first_resent: bool) -> None:
    request_id = make_request_id()
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    with closing(start_copy(node, client.database_name, request_id, [INSERT, CLOSE],
                            is_first_resent)):
        wait_until(lambda: node.read_metric("coldpage_running_requests") == 1)
    # An idle transaction would expire.
    wait_until(lambda: client.execute("SELECT 1", keeps_open=True) == [(1,)]
               and node.read_metric("coldpage_running_requests") == 0)
    client.execute("COMMIT")
    reply = read_reply(start_copy(node, client.database_name, request_id, [INSERT, CLOSE], True))
    assert [result["type"] for result in reply["results"]] == ["ok", "ok"], reply
    assert client.execute("SELECT count(*) FROM items") == [(2,)]


def test_copy_that_was_cancelled_after_a_commit_is_partially_saved(
        node: Node, client: HranaClient) -> None:
    request_id = make_request_id()
    requests = [INSERT, make_execute_request(ENDLESS_SQL), CLOSE]
    with closing(start_copy(node, client.database_name, request_id, requests, False)):
        wait_until(lambda: client.execute("SELECT count(*) FROM items") == [(2,)])
    wait_until(lambda: node.read_metric("coldpage_running_requests") == 0)
    reply = read_reply(start_copy(node, client.database_name, request_id, requests, True))
    assert reply["results"][0]["type"] == "ok"
    error = reply["results"][1]["error"]
    assert error["code"] == "PARTIALLY_SAVED" and "client" not in error["message"], error


def test_copy_gets_the_reply_of_the_previous_owner(cluster: Cluster) -> None:
    nodes = cluster.start_nodes(2, "--drain-time", "60s")
    nodes[0].create_items_database("tenant")
    owner = cluster.find_placement_node("tenant", nodes[0])
    successor = next(node for node in nodes if node is not owner)
    request_id = make_request_id()
    expected = read_reply(start_copy(owner, "tenant", request_id, [INSERT, CLOSE], False))

    owner.process.terminate()
    wait_until(lambda: owner.node_id not in successor.get_member_ids())
    assert read_reply(
        start_copy(successor, "tenant", request_id, [INSERT, CLOSE], True)) == expected
    assert successor.connect("tenant").execute("SELECT count(*) FROM items") == [(2,)]
