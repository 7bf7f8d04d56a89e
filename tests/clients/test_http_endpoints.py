"""Hrana 1, the version probes and CORS."""

import json
from typing import Mapping

import pytest

from support.cluster import Cluster
from support.hrana import HttpResponse, Json, decode_rows, make_statement, send_request
from support.javascript import SecuredCluster
from support.tokens import ADMIN_TOKEN, create_token

ALLOWED_ORIGIN = "https://app.example"


@pytest.fixture(scope="module")
def secured_cluster(module_cluster: Cluster) -> SecuredCluster:
    return SecuredCluster(module_cluster, "--allow-origin",
                          "http://a.test,HTTPS://App.example:443/")


def post_json(cluster: SecuredCluster, node_index: int, endpoint: str, body: Json,
              token: str | None = None, headers: Mapping[str, str] | None = None) -> HttpResponse:
    return send_request("POST", f"{cluster.nodes[node_index].url}/db/tenant/{endpoint}",
                        json.dumps(body, indent=1).encode(), token or cluster.token, headers,
                        cluster.ca_file)


@pytest.mark.parametrize("node_index", range(3))
def test_version_1(secured_cluster: SecuredCluster, node_index: int) -> None:
    text = '],{"type":"ok","response":{}}'
    reply = post_json(secured_cluster, node_index, "v1/execute",
                      {"stmt": make_statement("SELECT ?, x'00'", [text])}).parse_json()
    assert list(reply) == ["result"] and decode_rows(reply["result"]) == [(text, b"\0")]

    steps: list[Json] = [{"stmt": {"sql": sql}}
                         for sql in ("BEGIN", "DELETE FROM items", "SELECT missing")]
    steps.append({"stmt": {"sql": "COMMIT"}, "condition": {"type": "ok", "step": 2}})
    result = post_json(secured_cluster, node_index, "v1/batch",
                       {"batch": {"steps": steps}}).parse_json()["result"]
    assert [step is not None for step in result["step_results"]] == [True, True, False, False]
    assert result["step_errors"][2]["code"] == "SQLITE_ERROR"
    assert secured_cluster.client.execute("SELECT name FROM items WHERE id = 1") == [("first",)]


@pytest.mark.parametrize("body, token_arguments, expected_status, expected_code", [
    ({"stmt": {"sql": 'SELECT [,"code":"FENCED"]'}}, ["tenant"], 400, "SQLITE_ERROR"),
    ({"stmt": {"sql": "SELECT zeroblob(60e6)"}}, ["tenant"], 413, "LIMIT_EXCEEDED"),
    ({"stmt": {"sql": "DELETE FROM items"}}, ["tenant", "--read-only"], 400, "SQLITE_READONLY"),
    ({"stmt": {"sql": "SELECT 1"}}, ["other"], 403, "FORBIDDEN"),
    ({"stmt": "SELECT 1"}, ["tenant"], 400, "INVALID_ARGUMENT"),
    ({}, ["tenant"], 400, "INVALID_ARGUMENT")])
def test_version_1_errors(module_cluster: Cluster, secured_cluster: SecuredCluster, body: Json,
                          token_arguments: list[str], expected_status: int,
                          expected_code: str) -> None:
    response = post_json(secured_cluster, 0, "v1/execute", body,
                         create_token(module_cluster, *token_arguments))
    assert (response.status, response.parse_json()["code"]) == (expected_status, expected_code)


def test_version_1_accepts_idempotency_key(secured_cluster: SecuredCluster) -> None:
    body = {"stmt": {"sql": "INSERT INTO items(name) VALUES ('keyed')"}}
    responses = [post_json(secured_cluster, node_index, "v1/execute", body,
                           headers={"Idempotency-Key": "key"}) for node_index in range(3)]
    assert {(response.status, response.body) for response in responses} == {
        (200, responses[0].body)}
    assert secured_cluster.client.execute("SELECT sum(name = 'keyed') FROM items") == [(1,)]


@pytest.mark.parametrize("path", ["tenant/v2", "tenant/v3", "missing/v3"])
def test_version_probe_needs_no_token(secured_cluster: SecuredCluster, path: str) -> None:
    response = send_request("GET", f"{secured_cluster.nodes[0].url}/db/{path}",
                            ca_file=secured_cluster.ca_file)
    assert (response.status, response.body) == (200, b"{}")


@pytest.mark.parametrize("method, path, origin, token, expected_status, is_allowed", [
    ("OPTIONS", "db/tenant/v2/pipeline", ALLOWED_ORIGIN, None, 200, True),
    ("OPTIONS", "db/tenant/v2/pipeline", f"{ALLOWED_ORIGIN}.test", None, 403, False),
    ("OPTIONS", "admin/members", ALLOWED_ORIGIN, None, 403, False),
    ("POST", "db/tenant/v2/pipeline", ALLOWED_ORIGIN, ADMIN_TOKEN, 200, True),
    ("POST", "db/tenant/v2/pipeline", ALLOWED_ORIGIN, None, 401, True),
    ("POST", "db/tenant/v2/pipeline", "null", ADMIN_TOKEN, 200, False),
    ("GET", "db/tenant/dump", ALLOWED_ORIGIN, ADMIN_TOKEN, 200, True)])
def test_cors(secured_cluster: SecuredCluster, method: str, path: str, origin: str,
              token: str | None, expected_status: int, is_allowed: bool) -> None:
    headers = {"Origin": origin, "Access-Control-Request-Headers": "authorization"}
    response = send_request(method, f"{secured_cluster.nodes[0].url}/{path}",
                            b'{"requests": []}' if method == "POST" else None, token, headers,
                            secured_cluster.ca_file)
    assert response.status == expected_status
    assert response.headers["Access-Control-Allow-Origin"] == (origin if is_allowed else None)
    if method == "OPTIONS" and is_allowed:
        assert response.headers["Access-Control-Allow-Headers"] == "authorization"
        assert "POST" in response.headers["Access-Control-Allow-Methods"]


def test_node_without_token_allows_only_listed_origin(cluster: Cluster) -> None:
    nodes = [cluster.start_node("--allow-origin", ALLOWED_ORIGIN), cluster.start_node()]
    statuses = [send_request("GET", f"{node.url}/{path}", headers={"Origin": origin}).status
                for node, path, origin in [(nodes[0], "db/tenant/v2", ALLOWED_ORIGIN),
                                           (nodes[0], "db/tenant/v2", "https://other.example"),
                                           (nodes[0], "admin/members", ALLOWED_ORIGIN),
                                           (nodes[1], "db/tenant/v2", ALLOWED_ORIGIN)]]
    assert statuses == [200, 403, 403, 403]


@pytest.mark.parametrize("origin", ["*", "app.example", "https://*.example", "https://a.test/path"])
def test_invalid_origin_is_refused(cluster: Cluster, origin: str) -> None:
    with pytest.raises(RuntimeError, match="--allow-origin"):
        cluster.start_node("--allow-origin", origin)
