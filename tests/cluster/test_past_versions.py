"""The parameter `version` of queries and dumps."""

import json
from typing import Any

from support.cluster import Cluster, Node

SELECT_SQL = "SELECT name FROM items"


def send_pipeline(node: Node, query: str, *statements: str, baton: str | None = None) -> Any:
    body = {"baton": baton,
            "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
    return node.send_request("POST", f"/db/acme/v3/pipeline{query}",
                             json.dumps(body).encode()).parse_json()


def test_every_node_reads_a_past_version(cluster: Cluster) -> None:
    nodes = cluster.start_nodes(2)
    nodes[0].create_items_database("acme")
    label = nodes[0].call_admin("PUT", "acme/snapshot?label=before")
    nodes[0].run_sql("acme", "UPDATE items SET name = 'second'")
    for node in nodes:
        for selector in ("before", label["version"], label["time"]):
            query = f"?version={selector}"
            assert "first" in str(send_pipeline(node, query, SELECT_SQL)["results"])
            assert b"first" in node.send_request("GET", f"/db/acme/dump{query}").body
            assert b"first" in node.send_request(
                "POST", f"/db/acme/v1/execute{query}",
                json.dumps({"stmt": {"sql": SELECT_SQL}}).encode()).body
        assert "SQLITE_READONLY" in str(send_pipeline(node, query, "DELETE FROM items"))
        assert send_pipeline(node, "?version=missing", SELECT_SQL)["code"] == "NOT_FOUND"
        assert node.run_sql("acme", SELECT_SQL) == [("second",)]

    baton = send_pipeline(nodes[0], query, "BEGIN", SELECT_SQL)["baton"]
    reply = send_pipeline(nodes[1], query, SELECT_SQL, baton=baton)
    assert "first" in str(reply["results"])
    assert send_pipeline(nodes[1], "", SELECT_SQL, baton=reply["baton"])["code"] == (
        "INVALID_ARGUMENT")
