"""A committed Idempotency-Key is refused for a body whose hash has the same low 32 bits."""

import json

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.programs import Programs

FIRST_AMOUNT, COLLIDING_AMOUNT = 14135, 22862


def send_payment(node: Node, database_name: str, amount: int) -> str | None:
    """Returns the code of the HTTP error."""
    statement = {"sql": f"INSERT INTO payments VALUES ({amount})"}
    body = json.dumps({"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]})
    response = node.send_request("POST", f"/db/{database_name}/v3/pipeline", body.encode(),
                                 headers={"Idempotency-Key": "order-1"})
    return None if response.status == 200 else str(response.parse_json()["code"])


def test_colliding_body_is_refused(deployment: Deployment) -> None:
    entry_node, owner = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE payments(amount)")
    for node in (entry_node, owner):
        assert send_payment(node, name, FIRST_AMOUNT) is None
        assert send_payment(node, name, COLLIDING_AMOUNT) == "IDEMPOTENCY_KEY_REUSED"
    deployment.kill_nodes()
    node = deployment.start_node()
    assert send_payment(node, name, COLLIDING_AMOUNT) == "IDEMPOTENCY_KEY_REUSED"
    assert send_payment(node, name, FIRST_AMOUNT) == "PARTIALLY_SAVED"
    assert node.run_sql(name, "SELECT * FROM payments") == [(FIRST_AMOUNT,)]


@pytest.mark.parametrize("owner_index", [0, 1])
def test_key_is_repeated_beside_release_0_4_0(deployment: Deployment, release_0_4_0: Programs,
                                              owner_index: int) -> None:
    nodes = [deployment.start_node(executable=release_0_4_0.executable), deployment.start_node()]
    name = nodes[owner_index].find_placed_name()
    nodes[owner_index].create_database(name, "CREATE TABLE payments(amount)")
    assert [send_payment(node, name, FIRST_AMOUNT) for node in reversed(nodes)] == [None, None]
    release_0_4_0.run_sql(name, "INSERT INTO payments VALUES (0)")
    deployment.kill_nodes()
    node = deployment.start_node()
    assert send_payment(node, name, FIRST_AMOUNT) == "PARTIALLY_SAVED"
    assert node.run_sql(name, "SELECT * FROM payments") == [(FIRST_AMOUNT,), (0,)]
