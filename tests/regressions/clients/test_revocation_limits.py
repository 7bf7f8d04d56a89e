"""Paths on which a revocation has no effect, or cannot be published."""

import json
import time
from contextlib import closing

import pytest
import websocket

from support.deployment import Deployment
from support.processes import wait_until
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token


@pytest.fixture(autouse=True)
def create_secured_database(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.create_database("acme", "CREATE TABLE notes(body)")


def test_revoked_token_opens_websocket(deployment: Deployment) -> None:
    node = deployment.start_node()
    token = sign_database_token("acme")
    node.call_admin("POST", "acme/revoke")
    with closing(websocket.create_connection(
            f"ws://{node.address}/db/acme/", 60, subprotocols=["hrana3"], suppress_origin=True,
            http_no_proxy=["127.0.0.1"])) as connection:
        connection.send(json.dumps({"type": "hello", "jwt": token}))
        assert json.loads(connection.recv())["type"] == "hello_error"


def test_early_token_survives_forced_undelete(deployment: Deployment) -> None:
    node = deployment.start_node()
    deployment.run_command("delete", "acme")
    node.create_database("acme")
    token = sign_database_token("acme", iat=int(time.time()) + 4)  # Nodes tolerate 5 s.
    deployment.run_command("undelete", "acme", "--force")
    assert node.send_sql("acme", "SELECT * FROM notes", token=token).error_code == "UNAUTHORIZED"


def test_early_token_survives_delete_and_undelete(deployment: Deployment) -> None:
    node = deployment.start_node()
    deployment.run_command("delete", "acme")
    [deletion] = deployment.query_json("undelete", "acme", "--list")
    node.create_database("acme")
    token = sign_database_token("acme", iat=int(time.time()) + 4)
    deployment.run_command("delete", "acme")
    deployment.run_command("undelete", "acme", str(deletion["version"]))
    for tested_token, expected in ((sign_database_token("acme"), None), (token, "UNAUTHORIZED")):
        reply = node.send_sql("acme", "SELECT * FROM notes", token=tested_token)
        assert reply.error_code == expected


def test_transaction_on_unreachable_owner_blocks_revoke(deployment: Deployment) -> None:
    proxy = deployment.start_proxy()
    proxy.is_closing_connections = True
    node = deployment.start_node("--advertise", proxy.url)
    stream = node.open_stream("acme", sign_database_token("acme"))
    stream.run_sql("INSERT INTO notes VALUES (1)", "BEGIN IMMEDIATE")
    command = deployment.start_command("revoke", "acme")

    def poll_command_during_transaction() -> bool:
        stream.send_sql("SELECT * FROM notes")
        return command.poll() is not None

    wait_until(poll_command_during_transaction, 120)
    assert command.returncode == 0, command.communicate()
