"""The parameter `version` of queries and dumps."""

import json
from typing import Any

from support.cluster import Cluster, Node
from support.deployment import Deployment
from support.programs import Programs
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token, sign_token

SELECT_SQL = "SELECT name FROM items"


def send_pipeline(node: Node, query: str, *statements: str, baton: str | None = None,
                  **options: Any) -> Any:
    body = {"baton": baton,
            "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
    return node.send_request("POST", f"/db/acme/v3/pipeline{query}",
                             json.dumps(body).encode(), **options).parse_json()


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
        assert send_pipeline(node, query, "DELETE FROM items")["results"][0]["error"] == {
            "code": "SQLITE_READONLY", "message": "attempt to write a past version"}
        assert send_pipeline(node, "?version=missing", SELECT_SQL)["code"] == "NOT_FOUND"
        assert node.run_sql("acme", SELECT_SQL) == [("second",)]

    for statements in (["BEGIN", SELECT_SQL], [SELECT_SQL]):
        baton = send_pipeline(nodes[0], query, *statements)["baton"]
        nodes[0].call_admin("POST", "acme/restore?version=before")
        nodes[0].run_sql("acme", "UPDATE items SET name = 'second'")
        reply = send_pipeline(nodes[1], query, SELECT_SQL, baton=baton)
        assert "first" in str(reply["results"])
        assert send_pipeline(nodes[1], "", SELECT_SQL, baton=reply["baton"])["code"] == (
            "INVALID_ARGUMENT")


def test_past_version_keeps_the_limits_of_a_token(cluster: Cluster) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    nodes = cluster.start_nodes(2)
    nodes[0].create_items_database("acme")
    nodes[0].call_admin("PUT", "acme/snapshot?label=before")
    query = "?version=before"
    limited_token = sign_token(
        {"db": "acme", "access": "tables", "tables": {"other": "ro"}, "exp": 2 ** 32})
    token = sign_database_token("acme")
    for node in nodes:
        assert "SQLITE_AUTH" in str(send_pipeline(node, query, SELECT_SQL, token=limited_token))
        assert "first" in str(send_pipeline(node, query, SELECT_SQL, token=token))
    nodes[0].call_admin("DELETE", "acme?force=true")
    for node in nodes:
        assert send_pipeline(node, query, SELECT_SQL, token=token)["code"] == "UNAUTHORIZED"
        assert node.send_request("GET", f"/db/acme/dump{query}", token=token).status == 401


def test_earlier_release_gets_no_request_for_a_past_version(
        deployment: Deployment, previous_release: Programs) -> None:
    previous_release.create_database("acme", "CREATE TABLE items AS SELECT 'first' AS name")
    previous_release.run_command("snapshot", "acme", "before")
    old_node = deployment.start_node(executable=previous_release.executable)
    old_node.run_sql("acme", "UPDATE items SET name = 'second'")
    baton = send_pipeline(old_node, "", "BEGIN", SELECT_SQL)["baton"]
    node = deployment.start_node()
    assert "first" in str(send_pipeline(node, "?version=before", SELECT_SQL)["results"])
    assert send_pipeline(node, "?version=before", SELECT_SQL, baton=baton)["code"] == "UNSUPPORTED"
    assert "upgrade --finalize" in deployment.run_command(
        "sql", "--all", SELECT_SQL, "--on-nodes", "--into", deployment.work_directory / "rows.db",
        exit_code=1).stderr
