"""The revocation check of a WebSocket's hello does not wait for a stalled store."""

import json
import select
import signal
import time
from contextlib import closing

import pytest
import websocket

from support.deployment import Deployment
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token


def send_hello_during_stall(deployment: Deployment, address: str) -> websocket.WebSocket:
    connection = websocket.create_connection(
        f"ws://{address}/db/acme/", 60, subprotocols=["hrana3"], suppress_origin=True,
        http_no_proxy=["127.0.0.1"])
    deployment.rig.process.send_signal(signal.SIGSTOP)
    connection.send(json.dumps({"type": "hello", "jwt": sign_database_token("acme")}))
    return connection


@pytest.mark.slow
def test_hello_delays_shutdown(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    node = deployment.start_node("--drain-timeout", "1s")
    with closing(send_hello_during_stall(deployment, node.address)):
        time.sleep(0.5)
    node.process.terminate()
    node.process.wait(15)


def test_hello_gets_reply_during_store_stall(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    node = deployment.start_node()
    with closing(send_hello_during_stall(deployment, node.address)) as connection:
        assert select.select([connection], [], [], 10)[0]
        assert json.loads(connection.recv()) == {"type": "hello_ok"}
