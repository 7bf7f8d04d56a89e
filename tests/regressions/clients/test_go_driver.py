"""Replays the requests of libSQL's driver for Go's database/sql."""

import json
from typing import Any

import pytest
import websocket

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import REQUEST_TIMEOUT_SECONDS, Json, decode_rows, make_execute_request

SCHEMA_SQL = """
    CREATE TABLE users(id INTEGER PRIMARY KEY);
    CREATE TABLE notes(user_id REFERENCES users DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO users VALUES (1)"""
CLOSE_FRAME_START = b"\x88"
CLOSE_TIMEOUT_SECONDS = 10  # Below the interval of a node's pings.


class GoSocket:
    def __init__(self, node: Node, database_name: str,
                 user_agent: str = "Go-http-client/1.1") -> None:
        self.connection = websocket.create_connection(
            f"ws://{node.address}/db/{database_name}/", REQUEST_TIMEOUT_SECONDS,
            subprotocols=["hrana1"], suppress_origin=True, http_no_proxy=["127.0.0.1"],
            header={"User-Agent": user_agent})
        self.connection.send(json.dumps({"type": "hello", "jwt": ""}))
        self.connection.recv()
        self.run_request({"type": "open_stream"})

    def run_request(self, request: Json) -> Json:
        self.connection.send(json.dumps(
            {"type": "request", "request_id": 1, "request": {"stream_id": 0, **request}}))
        return dict(json.loads(self.connection.recv()))

    def run_sql(self, sql: str) -> Any:
        """Returns the rows, or the code of the error."""
        reply = self.run_request(make_execute_request(sql))
        if "error" in reply:
            return reply["error"]["code"]
        return [list(row) for row in decode_rows(reply["response"]["result"])]

    def is_closed_by_node(self) -> bool:
        self.connection.settimeout(CLOSE_TIMEOUT_SECONDS)
        try:
            # The library rejects the close code 1013.
            return bool(self.connection.sock.recv(1) == CLOSE_FRAME_START)
        except TimeoutError:
            return False


def start_entry_node(deployment: Deployment, *options: str) -> tuple[Node, str]:
    """Returns a node and the name of a database whose requests it forwards."""
    entry_node, owner = deployment.start_nodes(2, *options)
    database_name = owner.find_placed_name()
    owner.create_database(database_name, SCHEMA_SQL)
    return entry_node, database_name


def get_user_ids(node: Node, database_name: str) -> list[Any]:
    return [row[0] for row in node.run_sql(database_name, "SELECT id FROM users")]


def test_go_socket_gets_infinity_as_text(deployment: Deployment) -> None:
    assert GoSocket(*start_entry_node(deployment)).run_sql("SELECT 1e999, -1e999") == [
        ["Inf", "-Inf"]]


def test_go_socket_writes_only_in_transaction(deployment: Deployment) -> None:
    node, name = start_entry_node(deployment)
    go_socket = GoSocket(node, name)
    assert go_socket.run_sql("INSERT INTO users VALUES (2)") == "UNSUPPORTED"
    for sql in ("CREATE TABLE other(id)", "BEGIN", "INSERT INTO users VALUES (3)", "COMMIT"):
        assert go_socket.run_sql(sql) == []
    assert go_socket.run_sql("WITH t AS (SELECT 1) DELETE FROM users") == "UNSUPPORTED"
    assert GoSocket(node, name, "other").run_sql("INSERT INTO users VALUES (4)") == []
    assert get_user_ids(node, name) == [1, 3, 4]


def test_failed_commit_closes_go_socket(deployment: Deployment) -> None:
    node, name = start_entry_node(deployment)
    go_socket = GoSocket(node, name)
    statements = ["BEGIN", "INSERT INTO users VALUES (1)", "INSERT INTO notes VALUES (9)", "COMMIT"]
    assert [go_socket.run_sql(sql) for sql in statements] == [[], "SQLITE_CONSTRAINT"] * 2
    assert go_socket.is_closed_by_node()


def test_expired_transaction_closes_go_socket(deployment: Deployment) -> None:
    node, name = start_entry_node(deployment, "--transaction-idle-timeout", "1s")
    go_socket = GoSocket(node, name)
    assert go_socket.run_sql("BEGIN IMMEDIATE") == []
    node.run_sql(name, "INSERT INTO users VALUES (2)")  # Waits until the transaction has expired.
    assert go_socket.run_sql("ROLLBACK") == "STREAM_EXPIRED"
    assert go_socket.is_closed_by_node()


@pytest.mark.parametrize("is_large_script", [False, True])
@pytest.mark.parametrize("last_id", [1, 3])
@pytest.mark.parametrize("is_forwarded", [False, True])
def test_failed_go_script_ends_its_stream(deployment: Deployment, is_large_script: bool,
                                          last_id: int, is_forwarded: bool) -> None:
    if is_forwarded:
        node, name = start_entry_node(deployment)
    else:
        node, name = deployment.start_node(), "acme"
        node.create_database(name, SCHEMA_SQL)
    steps: list[Json] = [{"stmt": {"sql": f"INSERT INTO users VALUES ({user_id})"}}
                         for user_id in (2, last_id)]
    if not is_large_script:
        steps[1]["condition"] = {"type": "ok", "step": 0}
        steps.append({"stmt": {"sql": "ROLLBACK"},
                      "condition": {"type": "not", "cond": {"type": "ok", "step": 1}}})
    reply: Json = {}
    for request in (make_execute_request("BEGIN"), {"type": "batch", "batch": {"steps": steps}},
                    *map(make_execute_request, ["INSERT INTO users VALUES (4)", "COMMIT"])):
        response = node.send_request(
            "POST", f"/db/{name}/v2/pipeline",
            json.dumps({"baton": reply.get("baton"), "requests": [request]}).encode(),
            headers={"X-Libsql-Client-Version": "libsql-remote-go-unknown"})
        reply = response.parse_json()
        if response.status != 200:  # The driver then stops using the stream.
            break
    assert get_user_ids(node, name) == ([1] if last_id == 1 else [1, 2, 3, 4])
    assert reply.get("error") == ("UNIQUE constraint failed: users.id" if last_id == 1 else None)
