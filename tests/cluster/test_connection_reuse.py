"""A pooled connection behaves like a new one after another connection changed the database."""

import contextlib
import sqlite3
from pathlib import Path

import pytest

from support.cluster import Node
from support.hrana import HranaClient


def import_script(node: Node, database_name: str, sql: str, path: Path) -> None:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(sql)
    node.call_admin("PUT", f"{database_name}/file?force=true", path.read_bytes())


# SQLite rejects each statement against the old schema without checking whether that is current.
@pytest.mark.parametrize("schema_change, sql", [
    ("ALTER TABLE items ADD COLUMN price", "INSERT INTO items VALUES (2, 'second', 10)"),
    ("CREATE UNIQUE INDEX names ON items(name)",
     "INSERT INTO items VALUES (2, 'second') ON CONFLICT(name) DO NOTHING"),
    ("ALTER TABLE items DROP COLUMN name", "ALTER TABLE items ADD COLUMN name"),
])
def test_statement_is_prepared_against_current_schema(node: Node, client: HranaClient,
                                                      schema_change: str, sql: str) -> None:
    client.execute("SELECT * FROM items", keeps_open=True)
    node.connect(client.database_name).execute(schema_change)
    client.send_pipeline([])  # The next stream receives this connection.
    client.execute(sql)


def test_import_changes_text_encoding(node: Node, client: HranaClient, tmp_path: Path) -> None:
    assert client.execute("SELECT name FROM items") == [("first",)]
    import_script(node, client.database_name,
                  "PRAGMA encoding='UTF-16le'; CREATE TABLE items(name);"
                  "INSERT INTO items VALUES ('imported')", tmp_path / "input.db")
    assert client.execute("SELECT name FROM items") == [("imported",)]


def test_recreated_database_has_default_settings(node: Node, tmp_path: Path) -> None:
    import_script(node, "recreated", "PRAGMA page_size=512; PRAGMA auto_vacuum=FULL;"
                  "PRAGMA encoding='UTF-16be'; CREATE TABLE items(name)", tmp_path / "input.db")
    assert node.connect("recreated").execute("SELECT name FROM items") == []
    node.call_admin("DELETE", "recreated")
    client = node.create_items_database("recreated")
    for name, expected_value in [("page_size", 4096), ("auto_vacuum", 0), ("encoding", "UTF-8")]:
        assert client.execute(f"PRAGMA {name}") == [(expected_value,)]
