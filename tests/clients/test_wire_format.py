"""The exact JSON of values and errors, where libSQL's clients accept only one form."""

import json
from typing import Any, Mapping

import pytest

from support.cluster import Node
from support.hrana import HranaClient, HttpResponse, make_execute_request, send_request


def post_statement(client: HranaClient, sql: str,
                   headers: Mapping[str, str] | None = None) -> HttpResponse:
    body = {"requests": [make_execute_request(sql), {"type": "close"}]}
    return send_request("POST", f"{client.node_url}/db/{client.database_name}/v2/pipeline",
                        json.dumps(body).encode(), headers=headers)


def parse_first_row(response: HttpResponse) -> Any:
    """Returns the Hrana values, with each number that has a fraction or exponent as its text."""
    return json.loads(response.body, parse_float=str)["results"][0]["response"]["result"]["rows"][0]


def test_blob_has_no_padding(client: HranaClient) -> None:
    response = post_statement(client, "SELECT x'', x'fb', x'fbff', x'fbfffe', x'fbfffe00'")
    assert [value["base64"] for value in parse_first_row(response)] == [
        "", "+w", "+/8", "+//+", "+//+AA"]


def test_float_has_fraction_or_exponent(client: HranaClient) -> None:
    response = post_statement(client, "SELECT 2.0, -0.0, 0.1, 1e22, 1e999, -1e999")
    assert [value["value"] for value in parse_first_row(response)] == [
        "2.0", "-0.0", "0.1", "1e+22", "1e999", "-1e999"]


@pytest.mark.parametrize("client_version", ["libsql-remote-go-unknown", "libsql-remote-0.9.29"])
def test_infinity_is_text_for_go_and_rust(client: HranaClient, client_version: str) -> None:
    text = '{"type":"float","value":1e999}'
    response = post_statement(client, f"SELECT 1e999, -1e999, 1e999, '{text}'",
                              {"x-libsql-client-version": client_version})
    assert parse_first_row(response) == [
        {"type": "text", "value": value} for value in ("Inf", "-Inf", "Inf", text)]


def test_http_error_has_field_error(node: Node) -> None:
    error = post_statement(node.connect("missing"), "SELECT 1").parse_json()
    assert error["code"] == "NO_SUCH_DATABASE"
    assert "missing" in error["error"] and error["error"] == error["message"]
