"""A dump of an unusual schema or value loads, and gives the same rows."""

import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Node
from support.hrana import expect_error, send_request

WIDE_COLUMNS = ", ".join(f"c{index}" for index in range(2000))
SELECT_RESULT = "SELECT * FROM result"
CASES = {
    "carriage_return": (
        "CREATE TABLE result(body DEFAULT 'a\r\n\\r0;', line AS (replace(body, '\r\n', ' ')));"
        "INSERT INTO result DEFAULT VALUES", SELECT_RESULT),
    "carriage_return_after_keyword": (
        """CREATE TABLE notes AS SELECT 'a' || char(13, 10) AS body; CREATE VIEW result AS
        SELECT DISTINCT ?, CASE ? WHEN notes.body THEN 1 END, notes.body BETWEEN ? AND ?,
          notes.body IS DISTINCT FROM ?, 0 OR ? = notes.body, (SELECT ALL ?), max(DISTINCT ?)
        FROM notes JOIN notes other ON ? = other.body WHERE ? = notes.body
        GROUP BY ? = notes.body HAVING ? = notes.body""".replace("?", "'a\r\n'"), SELECT_RESULT),
    "carriage_return_in_condition": (
        """CREATE TABLE notes(body); CREATE UNIQUE INDEX lines ON notes(body) WHERE instr(body, ?);
        INSERT INTO notes VALUES (char(10)), (char(10)); CREATE VIEW result AS SELECT * FROM notes
        """.replace("?", "'\r\n'"), SELECT_RESULT),
    "terminator_line": ("CREATE VIEW result AS SELECT 8\n/\n2 AS\n go\n, 1", SELECT_RESULT),
    "empty_sequence": (
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO jobs VALUES (5);"
        "DELETE FROM sqlite_sequence", "SELECT * FROM sqlite_sequence"),
    "small_reals": (
        "CREATE TABLE result AS WITH s(n) AS (VALUES (-1e-270) UNION ALL SELECT n / -1.1 FROM s "
        "LIMIT 1400) SELECT n FROM s", SELECT_RESULT),
    "most_columns": (
        f"CREATE TABLE result({WIDE_COLUMNS}); INSERT INTO result(rowid, c1999) "
        f"VALUES ({-2 ** 63}, 1), (7, 2), ({2 ** 63 - 1}, 3)", "SELECT rowid, c1999 FROM result"),
    "large_blob": ("CREATE TABLE result AS SELECT zeroblob(68000000) AS body",
                   "SELECT length(body) FROM result"),
    "utf_16_surrogates": (
        "PRAGMA encoding = 'UTF-16be'; CREATE TABLE result(body); INSERT INTO result VALUES "
        "(CAST(x'd8000061' AS TEXT)), (CAST(x'0061ffff' AS TEXT)), (CAST(x'dc000061' AS TEXT))",
        "SELECT hex(body) FROM result"),
    "utf_16": (
        "PRAGMA encoding = 'UTF-16le'; CREATE TABLE result(body, code AS (hex(body)));"
        "INSERT INTO result VALUES ('a'), ('é😀\r\n'), (char(97, 0, 98))", SELECT_RESULT)}


def dump_file(node: Node, database_name: str, file_bytes: bytes) -> bytes:
    node.call_admin("PUT", f"{database_name}/file", file_bytes)
    response = send_request("GET", f"{node.url}/db/{database_name}/dump")
    assert response.status == 200, response.body
    return response.body


@pytest.mark.parametrize("case_name", CASES)
def test_loaded_dump_has_same_rows(node: Node, tmp_path: Path, case_name: str) -> None:
    script, query = CASES[case_name]
    with closing(sqlite3.connect(":memory:")) as source:
        source.executescript(script)
        dump = dump_file(node, case_name, source.serialize())
        subprocess.run(["sqlite3", "-bail", tmp_path / "copy.db"], input=dump, check=True)
        with closing(sqlite3.connect(tmp_path / "copy.db")) as copy:
            assert copy.execute(query).fetchall() == source.execute(query).fetchall()


def test_dump_needs_no_application_collation(node: Node) -> None:
    source, copy = sqlite3.connect(":memory:"), sqlite3.connect(":memory:")
    for connection in (source, copy):
        connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
    source.executescript("CREATE TABLE result(name COLLATE reversed PRIMARY KEY) WITHOUT ROWID;"
                         "INSERT INTO result VALUES ('a'), ('b')")
    node.call_admin("PUT", "collation/file", source.serialize())
    for _ in range(2):  # The dump neither inherits this failure, nor leaves its collation behind.
        with expect_error("SQLITE_ERROR"):
            node.connect("collation").execute(f"{SELECT_RESULT} WHERE name = 'a'")
        response = send_request("GET", f"{node.url}/db/collation/dump")
        assert response.status == 200, response.body
    copy.executescript(response.body.decode())
    assert copy.execute(SELECT_RESULT).fetchall() == [("b",), ("a",)]
