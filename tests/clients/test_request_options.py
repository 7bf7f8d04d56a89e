"""A node refuses the query parameters and header fields that it would otherwise ignore."""

import json

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import make_statement
from support.javascript import needs_npm_packages
from support.streams import CLOSE_REQUEST, encode_pipeline

INSERT = "INSERT INTO items(name) VALUES ('refused')"
BATCH_BODY = json.dumps({"batch": {"steps": [{"stmt": make_statement(INSERT)}]}}).encode()
WRITE_BODIES = {"v1/execute": json.dumps({"stmt": make_statement(INSERT)}).encode(),
                "v1/batch": BATCH_BODY, "v3/cursor": BATCH_BODY,
                "v2/pipeline": encode_pipeline(INSERT, CLOSE_REQUEST),
                "v3/pipeline": encode_pipeline(INSERT, CLOSE_REQUEST)}
UPGRADE_HEADERS = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13",
                   "Sec-WebSocket-Key": "A" * 22 + "==", "Sec-WebSocket-Protocol": "hrana3"}

ENCRYPTING_CLIENTS_SOURCE = """
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import Database from "libsql";
const [url, sql] = process.argv.slice(2);
const remoteEncryptionKey = Buffer.alloc(32).toString("base64");
for (const write of [() => createClient({ url, remoteEncryptionKey }).execute(sql),
                     () => connect({ url, remoteEncryptionKey }).run(sql),
                     () => new Database(url.slice(0, -1), { remoteEncryptionKey }).exec(sql)]) {
  try {
    await write();
  } catch (error) {
    console.log(error.message.includes("remove remoteEncryptionKey") || error.message);
  }
}
"""


@pytest.fixture(scope="module")
def items_node(node: Node) -> Node:
    node.create_items_database("acme")
    return node


@pytest.mark.parametrize("query, headers, expected_code, expected_text", [
    ("?at=before", {}, "INVALID_ARGUMENT", "at"),
    ("", {"X-Turso-Encryption-Key": "c2VjcmV0"}, "UNSUPPORTED", "remoteEncryptionKey"),
    ("", {"X-Namespace": "acm"}, "UNSUPPORTED", "x-namespace"),
    ("", {"X-Namespace-Bin": "b3RoZXI"}, "UNSUPPORTED", "x-namespace-bin"),
])
def test_database_endpoints_refuse_option(items_node: Node, query: str, headers: dict[str, str],
                                          expected_code: str, expected_text: str) -> None:
    responses = [items_node.send_request("POST", f"/db/acme/{endpoint}{query}", body,
                                         headers=headers)
                 for endpoint, body in WRITE_BODIES.items()]
    responses += [items_node.send_request("GET", f"/db/acme/{endpoint}{query}", headers=headers)
                  for endpoint in ("dump", "v2", "v3")]
    responses.append(items_node.send_request("GET", f"/db/acme/{query}",
                                             headers=headers | UPGRADE_HEADERS))
    for response in responses:
        assert response.status == 400, response.body
        error = response.parse_json()
        assert error["code"] == expected_code and expected_text in error["message"]
        assert "c2VjcmV0" not in error["message"]
    assert items_node.run_sql("acme", "SELECT name FROM items") == [("first",)]


@pytest.mark.parametrize("method, path", [
    ("GET", "/metrics"), ("GET", "/admin/members"), ("GET", "/admin/queries"),
    ("GET", "/admin/databases"), ("GET", "/admin/databases/acme/usage"),
    ("DELETE", "/admin/databases/acme"), ("POST", "/internal/release/acme")])
def test_other_endpoints_refuse_parameter(items_node: Node, method: str, path: str) -> None:
    response = items_node.send_request(method, f"{path}?dry_run=true")
    assert response.status == 400 and "dry_run" in response.parse_json()["message"]


def test_supported_options_are_accepted(items_node: Node) -> None:
    # A monitor adds such a parameter to bypass caches.
    assert items_node.send_request("GET", "/health?t=1799522400").status == 200
    assert items_node.send_request("POST", "/internal/release/acme?for_reader=true").status == 200
    assert items_node.send_request("GET", "/db/acme/dump?",
                                   headers={"X-Namespace": "acme"}).status == 200


def test_refused_option_closes_transaction(items_node: Node) -> None:
    stream = items_node.open_stream("acme")
    stream.run_sql("BEGIN", INSERT)
    assert items_node.send_request("POST", "/db/acme/v3/pipeline?version=1",
                                   encode_pipeline(INSERT, baton=stream.baton)).status == 400
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"


@needs_npm_packages
def test_clients_report_refused_encryption_key(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_items_database("acme")
    output = deployment.run_javascript(ENCRYPTING_CLIENTS_SOURCE, f"{node.url}/db/acme/", INSERT)
    assert output.splitlines() == ["true"] * 3
    assert node.run_sql("acme", "SELECT name FROM items") == [("first",)]
