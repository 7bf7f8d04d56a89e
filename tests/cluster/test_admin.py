"""The admin API's lifecycle operations."""

import contextlib
import json
import sqlite3
from pathlib import Path
from typing import Any

from support.cluster import Node
from support.hrana import HranaClient, expect_error, send_request


def call_admin(node: Node, method: str, path: str, body: bytes | None = None,
               expected_status: int = 200) -> Any:
    response = send_request(method, f"{node.url}/admin/databases/{path}", body)
    assert response.status == expected_status, response.body
    return response.parse_json()


def test_export_and_import(node: Node, client: HranaClient, tmp_path: Path) -> None:
    client.execute("INSERT INTO items VALUES (2, hex(randomblob(500000)))")
    exported = send_request("GET", f"{node.url}/admin/databases/{client.database_name}/file").body
    (tmp_path / "exported.db").write_bytes(exported)
    with contextlib.closing(sqlite3.connect(tmp_path / "exported.db")) as connection:
        expected_rows = connection.execute("SELECT * FROM items").fetchall()
    call_admin(node, "PUT", "imported/file", exported)
    assert node.connect("imported").execute("SELECT * FROM items") == expected_rows
    assert expected_rows == client.execute("SELECT * FROM items")
    assert call_admin(node, "PUT", "imported/file", exported, 409)["code"] == "ALREADY_EXISTS"
    call_admin(node, "PUT", "imported/file?force=true", exported)
    call_admin(node, "PUT", "invalid/file", b"not a database" * 100, 400)
    call_admin(node, "GET", "invalid/file", expected_status=404)


def test_snapshot_fork_and_restore(node: Node, client: HranaClient) -> None:
    name = client.database_name
    assert call_admin(node, "PUT", f"{name}/snapshot?label=before")["label"] == "before"
    client.execute("DELETE FROM items")
    assert "before" in [version["label"] for version in call_admin(node, "GET", f"{name}/versions")]
    call_admin(node, "POST", f"forked/fork?source={name}&version=before")
    assert node.connect("forked").execute("SELECT name FROM items") == [("first",)]
    call_admin(node, "POST", f"{name}/restore?version=before")
    assert client.execute("SELECT name FROM items") == [("first",)]
    call_admin(node, "DELETE", f"{name}/snapshot?label=before")


def test_parameter_of_another_endpoint_is_refused(node: Node, client: HranaClient) -> None:
    for method, suffix in (("DELETE", "?dry_run=true"), ("DELETE", "?label=a"),
                           ("POST", "/gc?dryrun=true"), ("POST", "/gc?dry_run"),
                           ("GET", "/file?at=1"), ("GET", "/file?version=")):
        call_admin(node, method, client.database_name + suffix, expected_status=400)
    assert client.execute("SELECT name FROM items") == [("first",)]


def test_listing_takes_only_a_prefix(node: Node) -> None:
    for name in ("eu-a", "eu-b", "not-eu-c"):
        node.create_database(name)
    lines = send_request("GET", f"{node.url}/admin/databases?prefix=eu-").body.splitlines()
    assert sorted(json.loads(line)["name"] for line in lines) == ["eu-a", "eu-b"]
    for path in ("databases?limit=1", "databases?prefix=", "members?limit=1"):
        assert send_request("GET", f"{node.url}/admin/{path}").status == 400


def test_creation_with_a_body_is_refused(node: Node) -> None:
    node.call_admin("PUT", "misdirected", b"SQLite format 3", expected_status=400)
    node.call_admin("GET", "misdirected", expected_status=404)


def test_maintenance_and_deletion(node: Node, client: HranaClient) -> None:
    def list_names() -> list[str]:
        lines = send_request("GET", f"{node.url}/admin/databases").body.splitlines()
        return [json.loads(line)["name"] for line in lines]

    name = client.database_name
    call_admin(node, "POST", f"{name}/compact")
    assert "deleted_bytes" in call_admin(node, "POST", f"{name}/gc?dry_run=true")
    assert call_admin(node, "POST", f"{name}/verify")["problems"] == []
    assert call_admin(node, "GET", name)["page_count"] == 2
    assert name in list_names()
    call_admin(node, "DELETE", name)
    assert name not in list_names()
    with expect_error("NO_SUCH_DATABASE"):
        client.execute("SELECT * FROM items")
