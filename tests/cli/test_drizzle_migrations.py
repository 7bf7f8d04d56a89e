"""A file of Drizzle's journal runs with foreign keys off, and commits no new orphan."""

import json
from pathlib import Path

import pytest

from support.programs import Programs

SCHEMA = """PRAGMA foreign_keys=OFF; CREATE TABLE parent(id INTEGER PRIMARY KEY);
    CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
    INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1), (99)"""


@pytest.mark.parametrize("sql, is_refused", [
    ("PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON; REPLACE INTO parent VALUES (1)", False),
    ("DELETE FROM parent; INSERT INTO parent VALUES (1)", False),
    ("CREATE TABLE __new_child(parent_id REFERENCES parent);"
     "INSERT INTO __new_child SELECT * FROM child; DROP TABLE child;"
     "ALTER TABLE __new_child RENAME TO child", False),
    ("ALTER TABLE parent RENAME TO renamed", False),
    ("SAVEPOINT s; DELETE FROM parent; ROLLBACK TO s; RELEASE s", False),
    ("DELETE FROM parent", True),
    ("UPDATE parent SET id = 2", True),
    ("DROP TABLE parent", True),
    ("UPDATE child SET parent_id = 98 WHERE parent_id = 99", True),
    ("ALTER TABLE child ADD other_id DEFAULT 5 REFERENCES parent", True),
    ("SAVEPOINT s; DELETE FROM child; ROLLBACK TO s; DELETE FROM parent; RELEASE s", True)])
def test_migration_keeps_child_rows(programs: Programs, tmp_path: Path, sql: str,
                                    is_refused: bool) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", SCHEMA)
    directory = tmp_path / "drizzle"
    (directory / "meta").mkdir(parents=True)
    (directory / "meta/_journal.json").write_text(json.dumps({"entries": [{"tag": "0001_a"}]}))
    (directory / "0001_a.sql").write_text(sql)
    completed = programs.run_command("sql", "tenant", "--migrations", directory,
                                     exit_code=int(is_refused))
    assert ("delete or update those rows itself" in completed.stderr) == is_refused
    assert programs.run_sql("tenant", "SELECT group_concat(parent_id) FROM child") == "1,99"


@pytest.mark.parametrize("files, expected_ids", [
    ({"0001_a.sql": "CREATE TABLE a(b);--> statement-breakpoint\nCREATE TABLE c(d);"}, "1,99"),
    ({"0001_a/migration.sql": "CREATE TABLE a(b)", "0001_a/snapshot.json": "{}"}, "1,99"),
    ({"0001_a.sql": "CREATE TABLE a(b DEFAULT ';--> statement-breakpoint')"}, "99")],
    ids=["breakpoint", "snapshot", "other_tool"])
def test_directory_without_journal_keeps_child_rows(programs: Programs, tmp_path: Path,
                                                    files: dict[str, str],
                                                    expected_ids: str) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", SCHEMA)
    directory = tmp_path / "drizzle"
    for name, text in {**files, "0002_b.sql": "REPLACE INTO parent VALUES (1)"}.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    programs.run_command("sql", "tenant", "--migrations", directory)
    assert programs.run_sql("tenant", "SELECT group_concat(parent_id) FROM child") == expected_ids
