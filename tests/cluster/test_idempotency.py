"""The Idempotency-Key header, on three nodes and a store with delays."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster, Node
from support.hrana import HttpResponse, Json, make_execute_request, send_request
from support.processes import wait_until

INSERT = make_execute_request("INSERT INTO items(name) VALUES (random()) RETURNING name")


@pytest.fixture
def store_environment(delayed_store_environment: dict[str, str]) -> dict[str, str]:
    return delayed_store_environment


@pytest.fixture
def nodes(cluster: Cluster) -> list[Node]:
    """The first one owns the database "tenant"."""
    started_nodes = cluster.start_nodes(3)
    started_nodes[0].create_items_database("tenant")
    owner = cluster.find_placement_node("tenant", started_nodes[0])
    return sorted(started_nodes, key=lambda node: node is not owner)


def send_with_key(node: Node, key: str, *requests: Json, baton: str | None = None) -> HttpResponse:
    body = json.dumps({"baton": baton, "requests": [*requests, {"type": "close"}]})
    return send_request("POST", f"{node.url}/db/tenant/v3/pipeline", body.encode(),
                        headers={"Idempotency-Key": key})


def count_items(node: Node) -> int:
    return len(node.connect("tenant").execute("SELECT id FROM items"))


def get_saved_position(response: HttpResponse) -> tuple[int, int]:
    error = response.parse_json()
    assert (response.status, error.get("code")) == (409, "PARTIALLY_SAVED"), error
    return error["saved"]["request_index"], error["saved"]["statement_count"]


def test_concurrent_repetitions_get_one_reply(nodes: list[Node]) -> None:
    with ThreadPoolExecutor(9) as executor:
        responses = list(executor.map(lambda node: send_with_key(node, "k", INSERT), nodes * 3))
    assert {(item.status, item.body) for item in responses} == {(200, responses[0].body)}
    assert count_items(nodes[1]) == 2

    for node in nodes:
        reused = send_with_key(node, "k", make_execute_request("DELETE FROM items"))
        assert (reused.status, reused.parse_json()["code"]) == (422, "IDEMPOTENCY_KEY_REUSED")
    for invalid_key in ("", "k" * 256):
        assert send_with_key(nodes[1], invalid_key, INSERT).status == 400
    assert send_with_key(nodes[1], "k" * 255, INSERT).status == 200
    assert count_items(nodes[1]) == 3


def test_failed_key_is_final(nodes: list[Node]) -> None:
    insert = make_execute_request("INSERT INTO items VALUES (1, 'second')")
    assert b"SQLITE_CONSTRAINT" in send_with_key(nodes[1], "k", insert).body
    nodes[1].connect("tenant").execute("DELETE FROM items")
    nodes[0].kill()
    for node in nodes[1:]:
        response = send_with_key(node, "k", insert)
        assert (response.status, response.parse_json()["code"]) == (422, "IDEMPOTENCY_KEY_FAILED")
        assert "new key" in response.parse_json()["message"]
    assert count_items(nodes[1]) == 0
    assert b"error" not in send_with_key(nodes[1], "new", insert).body
    assert b"error" not in send_with_key(nodes[1], "k", INSERT).body
    assert count_items(nodes[1]) == 2


def test_deletion_removes_cached_replies(nodes: list[Node]) -> None:
    assert send_with_key(nodes[1], "k", INSERT).status == 200
    nodes[1].call_admin("DELETE", "tenant")
    nodes[1].create_items_database("tenant")
    wait_until(lambda: send_with_key(nodes[1], "k", INSERT).status == 409)
    assert count_items(nodes[1]) == 1


def test_keys_survive_the_owner(nodes: list[Node]) -> None:
    owner, entry_node, _ = nodes
    script = {"type": "sequence", "sql": "SELECT 1; INSERT INTO items VALUES (9, ''); SELECT 2"}
    unique_insert = make_execute_request("INSERT INTO items VALUES (20, '')")
    commit = make_execute_request("COMMIT")
    assert send_with_key(entry_node, "script", INSERT, script).status == 200
    assert send_with_key(owner, "unique", unique_insert).status == 200
    batons = []
    for commits in (True, False):
        client = entry_node.connect("tenant")
        client.send_pipeline([make_execute_request("BEGIN"), INSERT], keeps_open=True)
        batons.append(client.baton)
        if commits:
            assert send_with_key(entry_node, "commit", commit, baton=client.baton).status == 200

    owner.kill()
    assert get_saved_position(send_with_key(entry_node, "unique", unique_insert)) == (0, 1)
    for node in nodes[1:]:
        assert get_saved_position(send_with_key(node, "script", INSERT, script)) == (1, 2)
        assert get_saved_position(send_with_key(node, "commit", commit, baton=batons[0])) == (0, 1)
        assert b"STREAM_EXPIRED" in send_with_key(node, "lost", commit, baton=batons[1]).body
    assert count_items(entry_node) == 5
