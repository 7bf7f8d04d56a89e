"""One tenant's schema and rows, built from the lines of its row feed alone."""

import base64
import sqlite3
from collections import Counter
from contextlib import closing
from pathlib import Path
from typing import Any, Iterable

from support.hrana import Json

# By type and name, the SQL; and by table, the rows with the types of their values.
Contents = tuple[dict[tuple[str, str], str], dict[str, Counter[str]]]


class FeedError(Exception):
    """A line contradicts the earlier ones."""


def quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def decode_row(row: Json) -> dict[str, Any]:
    def decode_value(value: Any) -> Any:
        if not isinstance(value, dict):
            return value
        if value["type"] == "integer":
            return int(value["value"])
        return base64.b64decode(value["base64"])

    return {name: decode_value(value) for name, value in row.items()}


def read_rows(connection: sqlite3.Connection) -> dict[str, Counter[str]]:
    tables = connection.execute(
        "SELECT name, wr FROM pragma_table_list "
        "WHERE schema = 'main' AND type = 'table' AND name NOT LIKE 'sqlite%'").fetchall()
    return {name: Counter(map(repr, connection.execute(
                f"SELECT {'' if is_without_rowid else 'rowid, '}* FROM {quote_name(name)}")))
            for name, is_without_rowid in tables}


def read_file_contents(path: Path) -> Contents:
    with closing(sqlite3.connect(path)) as connection:
        entries = connection.execute(
            "SELECT type, name, sql FROM sqlite_schema WHERE sql NOT NULL AND tbl_name NOT LIKE "
            "'sqlite%' AND tbl_name NOT IN (SELECT name FROM pragma_table_list "
            "WHERE type = 'shadow')")
        return {(kind, name): sql for kind, name, sql in entries}, read_rows(connection)


class TenantCopy:
    """Only ordinary tables are created, so that no trigger runs twice. Not thread-safe."""

    def __init__(self) -> None:
        self.version = 0
        self.reset_contents()

    def reset_contents(self) -> None:
        self.connection = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
        self.schema: dict[tuple[str, str], str] = {}

    def get_contents(self) -> Contents:
        return self.schema, read_rows(self.connection)

    def apply_lines(self, lines: Iterable[Json]) -> None:
        """Ignores the lines of an incomplete last version."""
        version_lines = []
        for line in lines:
            version_lines.append(line)
            if line.get("is_last"):
                self.apply_version(version_lines)
                version_lines = []

    def apply_version(self, lines: list[Json]) -> None:
        if lines[0]["version"] <= self.version:
            raise FeedError(f"version {lines[0]['version']} follows version {self.version}")
        self.version = lines[0]["version"]
        for line in lines:
            if line["operation"] == "reset":
                self.reset_contents()
            elif line["operation"] == "schema":
                self.change_schema(line["before"], line["after"])
            elif line["before"] is not None:
                self.delete_row(line)
        # Rows can exchange unique values within a version.
        for line in lines:
            if "table" in line and line["after"] is not None:
                self.insert_row(line)

    def change_schema(self, before: list[Json], after: list[Json]) -> None:
        kept_names = {entry["name"] for entry in after if entry.get("keeps_rows")}
        for entry in before:
            if self.schema.pop((entry["type"], entry["name"]), None) != entry["sql"]:
                raise FeedError(f"version {self.version} removes an unknown object: {entry}")
            if entry["type"] == "table" and entry["name"] not in kept_names:
                self.connection.execute(f"DROP TABLE IF EXISTS {quote_name(entry['name'])}")
        for entry in after:
            self.schema[entry["type"], entry["name"]] = entry["sql"]
            if entry.get("keeps_rows"):
                self.extend_table(entry["name"], entry["sql"])
            elif "keeps_rows" in entry:
                self.connection.execute(entry["sql"])

    def extend_table(self, name: str, sql: str) -> None:
        """The new definition starts with the old columns, which can have other names."""
        execute = self.connection.execute
        execute(f"ALTER TABLE {quote_name(name)} RENAME TO previous_rows")
        execute(sql)
        column_count = len(execute("PRAGMA table_info(previous_rows)").fetchall())
        columns = [quote_name(column) for column, in
                   execute("SELECT name FROM pragma_table_info(?)", [name])][:column_count]
        rowid = "" if sql.upper().endswith("WITHOUT ROWID") else "rowid, "
        execute(f"INSERT INTO {quote_name(name)}({rowid}{', '.join(columns)}) "
                f"SELECT {rowid}* FROM previous_rows")
        execute("DROP TABLE previous_rows")

    def delete_row(self, line: Json) -> None:
        key = decode_row({"rowid": line["rowid"]} if "rowid" in line else line["key"])
        condition = " AND ".join(f"{quote_name(name)} IS ?" for name in key)
        source = f"FROM {quote_name(line['table'])} WHERE {condition}"
        rows = self.connection.execute(f"SELECT * {source}", list(key.values())).fetchall()
        if rows != [tuple(decode_row(line["before"]).values())]:
            raise FeedError(f"the copy has {rows!r:.300}, expected `before` of {line!r:.600}")
        self.connection.execute(f"DELETE {source}", list(key.values()))

    def insert_row(self, line: Json) -> None:
        row = decode_row(line["after"] | ({"rowid": line["rowid"]} if "rowid" in line else {}))
        try:
            self.connection.execute(
                f"INSERT INTO {quote_name(line['table'])}({', '.join(map(quote_name, row))}) "
                f"VALUES ({', '.join('?' * len(row))})", list(row.values()))
        except sqlite3.Error as error:
            raise FeedError(f"{error}: {line!r:.600}") from error
