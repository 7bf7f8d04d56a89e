"""A dump's escapes for the shell must not change a name, or make a definition invalid."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("schema", [
    "CREATE TABLE report(id, 'Unit\r\nprice')",
    "CREATE VIEW report AS SELECT 1 AS 'Unit\r\nprice'",
    "CREATE VIEW report AS SELECT 6\n  / 3"])
def test_dump_escape_changes_names(deployment: Deployment, schema: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", schema)
    node.create_database("copy")
    dump = node.send_request("GET", "/db/acme/dump").body.decode()
    error_code = node.send_sql("copy", {"type": "sequence", "sql": dump}).error_code
    assert error_code == ("SQLITE_AUTH" if "\r" in schema else None)
    if error_code:
        deployment.run_command("sql", "copy", "-", input_text=dump)
    query = "SELECT name FROM pragma_table_info('report')"
    assert node.run_sql("copy", query) == node.run_sql("acme", query)


CRLF_SCRIPT = """
    CREATE TABLE "a\r\nb"(id INTEGER PRIMARY KEY AUTOINCREMENT, [c\r\r\nd] UNIQUE, e);
    INSERT INTO "a\r\nb" VALUES (7, 1, 'x\r\ny'), (8, 2, 'x\ny');
    CREATE INDEX "i\r\n" ON "a\r\nb"(e) WHERE e BETWEEN 'x\r\ny' AND 'z';
    CREATE TABLE child(id REFERENCES "a\r\nb");
    CREATE VIEW report AS SELECT id AS 'Unit\r\nprice' FROM child;
    CREATE TRIGGER child BEFORE DELETE ON child BEGIN SELECT RAISE(ABORT, 'it''s\r\nused'); END;
    CREATE VIRTUAL TABLE "f\r\ng" USING fts4("h\r\ni");
    INSERT INTO "f\r\ng" VALUES ('word');
"""


def test_every_program_loads_dumped_carriage_returns(deployment: Deployment,
                                                     tmp_path: Path) -> None:
    def read_contents(path: Path) -> list[object]:
        with closing(sqlite3.connect(path)) as connection:
            return [connection.execute(sql).fetchall() for sql in (
                "SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY 1, 2",
                "PRAGMA integrity_check", 'SELECT * FROM "a\r\nb", sqlite_sequence',
                """SELECT * FROM "f\r\ng" WHERE "h\r\ni" MATCH 'word'""")]

    expected = read_contents(deployment.import_database("acme", CRLF_SCRIPT))
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    deployment.run_process(["sqlite3", tmp_path / "shell.db"], dump)
    assert read_contents(tmp_path / "shell.db") == expected
    assert read_contents(deployment.create_file("library.db", dump)) == expected
