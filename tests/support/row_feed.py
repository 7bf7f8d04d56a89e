"""A reader of a database's row feed that follows docs/guides/change-feeds.md."""

import base64
import json
import sqlite3
from typing import Any, Iterable

from support.cluster import Node
from support.hrana import Json, Row, SqlValue


def decode_feed_value(value: Any) -> SqlValue:
    if not isinstance(value, dict):
        return value
    return int(value["value"]) if value["type"] == "integer" else base64.b64decode(value["base64"])


def quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def read_changes(node: Node, database_name: str, query: str, **options: Any) -> list[Json]:
    response = node.send_request("GET", f"/db/{database_name}/changes?{query}", **options)
    assert response.status == 200, response.body
    return [json.loads(line) for line in response.body.split(b"\n") if line]


def read_tables(connection: sqlite3.Connection) -> dict[str, list[Row]]:
    """Returns the sorted rows of each ordinary table."""
    names = [row[1] for row in connection.execute("PRAGMA main.table_list").fetchall()
             if row[2] == "table" and not row[1].startswith("sqlite_")]
    return {name: sorted(connection.execute(f"SELECT * FROM {quote_name(name)}"), key=repr)
            for name in names}


class FeedCopy:
    """The tables of a database, from its feed alone. Every `before` is checked."""

    def __init__(self) -> None:
        self.connection = sqlite3.connect(":memory:", isolation_level=None)
        self.version = 0

    def apply_changes(self, changes: Iterable[Json]) -> None:
        for change in changes:
            assert change["version"] > self.version
            if change["operation"] == "reset":
                self.connection = sqlite3.connect(":memory:", isolation_level=None)
            elif change["operation"] == "schema":
                self.apply_schema_change(change)
            else:
                self.apply_row_change(change)
            if change.get("is_last"):
                self.version = change["version"]

    def list_stored_columns(self, table_name: str) -> list[str]:
        return [row[1] for row in
                self.connection.execute(f"PRAGMA table_info({quote_name(table_name)})")]

    def apply_schema_change(self, change: Json) -> None:
        kept_rows = {}
        for entry in change["after"]:
            if entry.get("keeps_rows"):
                columns = self.list_stored_columns(entry["name"])
                if not entry["sql"].endswith("WITHOUT ROWID"):
                    columns.append("rowid")
                names = ", ".join(map(quote_name, columns))
                kept_rows[entry["name"]] = (names, self.connection.execute(
                    f"SELECT {names} FROM {quote_name(entry['name'])}").fetchall())
        for entry in change["before"]:
            if entry["type"] == "table":
                self.connection.execute(f"DROP TABLE IF EXISTS {quote_name(entry['name'])}")
        for entry in change["after"]:
            if "keeps_rows" in entry:
                self.connection.execute(entry["sql"])
        for table_name, (names, rows) in kept_rows.items():
            for row in rows:
                self.connection.execute(f"INSERT INTO {quote_name(table_name)}({names}) "
                                        f"VALUES ({', '.join('?' * len(row))})", row)

    def apply_row_change(self, change: Json) -> None:
        table = quote_name(change["table"])
        if change["before"] is not None:
            condition = " AND ".join(f"{quote_name(name)} IS ?" for name in change["key"])
            names = ", ".join(map(quote_name, change["before"]))
            key = [decode_feed_value(value) for value in change["key"].values()]
            assert self.connection.execute(f"SELECT {names} FROM {table} WHERE {condition}",
                                           key).fetchall() == [
                tuple(map(decode_feed_value, change["before"].values()))]
            self.connection.execute(f"DELETE FROM {table} WHERE {condition}", key)
        if change["after"] is not None:
            values = {name: change["after"][name]
                      for name in self.list_stored_columns(change["table"])}
            if "rowid" in change:
                values["rowid"] = change["rowid"]
            self.connection.execute(
                f"INSERT INTO {table}({', '.join(map(quote_name, values))}) "
                f"VALUES ({', '.join('?' * len(values))})",
                [decode_feed_value(value) for value in values.values()])
