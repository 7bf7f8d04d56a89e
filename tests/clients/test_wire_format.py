"""The exact JSON of values and errors, where libSQL's clients accept only one form."""

import json
from typing import Any, Mapping

import pytest

from support.cluster import Node
from support.hrana import (HranaClient, HranaError, HttpResponse, decode_rows, expect_error,
                           make_execute_request, send_request)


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


@pytest.mark.parametrize("pragma, expected_column, expected_value", [
    ("journal_mode = WAL", "journal_mode", "wal"), ("journal_mode", "journal_mode", "delete"),
    ('main."Journal_Mode"(memory)', "journal_mode", "memory"), ("busy_timeout = 0", "timeout", 0),
    ("locking_mode = EXCLUSIVE", "locking_mode", "normal"), ("mmap_size = 4096", "mmap_size", 0),
    ("threads = 2", "threads", 0), ("journal_size_limit = 1", "journal_size_limit", -1),
    ("wal_autocheckpoint = 1", "wal_autocheckpoint", 1000)])
def test_pragma_replies_in_form_of_sqlite(client: HranaClient, pragma: str, expected_column: str,
                                          expected_value: str | int) -> None:
    result = client.send(make_execute_request(f"PRAGMA {pragma}"))["result"]
    assert [column["name"] for column in result["cols"]] == [expected_column]
    assert decode_rows(result) == [(expected_value,)]


def test_only_explain_accepts_unbound_parameters(client: HranaClient) -> None:
    sql = "SELECT * FROM items WHERE id = ? AND name = :name"
    assert "PRIMARY KEY" in str(client.execute(f"EXPLAIN QUERY PLAN {sql}"))
    assert client.execute(f"EXPLAIN {sql}", [1])[0][1] == "Init"
    with expect_error("ARGS_INVALID"):
        client.execute(sql, [1])


def test_error_of_libsql_alter_column_names_dialect(client: HranaClient) -> None:
    with pytest.raises(HranaError, match='syntax error; only libSQL .* dialect "sqlite"'):
        client.execute('/**/ alter table main.`items` ALTER COLUMN "name" TO "name" text NOT NULL')
    with pytest.raises(HranaError, match="syntax error$"):
        client.execute("ALTER TABLE items ALTER COLUMN name TYPE text")
