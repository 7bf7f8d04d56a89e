"""The commands of `coldpage` that work on one database."""

import os
import pty
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from support.programs import Programs, create_sqlite_file

SCRIPT = """
CREATE TABLE t(id INTEGER PRIMARY KEY, body);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
INSERT INTO t(body) SELECT randomblob(1000) FROM n;
"""


@pytest.fixture
def source_path(programs: Programs, tmp_path: Path) -> Path:
    """A file that is imported as the database `tenant`."""
    path = create_sqlite_file(tmp_path / "source.db", SCRIPT)
    programs.run_command("import", path, "tenant")
    return path


def dump_file(path: Path) -> list[str]:
    with closing(sqlite3.connect(path)) as connection:
        return list(connection.iterdump())


def test_export_returns_what_was_imported(programs: Programs, source_path: Path) -> None:
    exported_path = source_path.with_name("exported.db")
    programs.run_command("export", "tenant", exported_path)
    assert dump_file(exported_path) == dump_file(source_path)


def test_overwriting_needs_force(programs: Programs, source_path: Path) -> None:
    programs.run_sql("tenant", "DELETE FROM t WHERE id > 1")
    for arguments in (["import", str(source_path), "tenant"],
                      ["export", "tenant", str(source_path)], ["create", "tenant"]):
        assert "ALREADY_EXISTS" in programs.run_command(*arguments, exit_code=1).stderr
    programs.run_command("import", "--force", source_path, "tenant")
    assert programs.run_sql("tenant", "SELECT count(*) FROM t") == "3000"


def test_create_fork_list_and_delete(programs: Programs) -> None:
    programs.run_command("create", "first")
    programs.run_sql("first", "CREATE TABLE t(x); INSERT INTO t VALUES (1)")
    programs.run_command("fork", "first", "second")
    assert sorted(programs.run_command("list").stdout.split()) == ["first", "second"]
    programs.run_command("delete", "first")
    assert programs.run_command("list").stdout.split() == ["second"]
    assert programs.run_sql("second", "SELECT x FROM t") == "1"
    programs.run_command("sql", "first", "SELECT 1", exit_code=3)


def test_store_option_before_or_after_command(programs: Programs, store_url: str) -> None:
    other_url = f"{store_url}-other"
    programs.run_command("--store", other_url, "create", "tenant")
    assert programs.run_command("list", "--store", other_url).stdout == "tenant\n"
    assert programs.run_command("list").stdout == ""


def test_json_has_every_type(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    rows = programs.query_json(
        "sql", "tenant", "SELECT 9223372036854775807 AS i, 0.1 + 0.2 AS r, 9e999 AS large, "
        "'\"é' || char(0, 10) AS t, x'00ff' AS b, NULL AS n; SELECT 2 AS second")
    assert rows == [{"i": 2**63 - 1, "r": 0.1 + 0.2, "large": float("inf"), "t": '"é\0\n',
                     "b": {"hex": "00FF"}, "n": None}, {"second": 2}]
    assert programs.query_json("sql", "tenant", "SELECT 1 WHERE 0") == []
    rows = programs.query_json("sql", "tenant", "SELECT CAST(x'41e9' AS TEXT) AS latin1")
    assert rows == [{"latin1": {"hex": "41E9", "type": "text"}}]


def test_sql_from_standard_input(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    for script in ("-- note\nSELECT 1, 'é';\n", "\ufeff-- note\r\nSELECT 1, 'é'"):
        assert programs.run_command("sql", "tenant", "-", input_text=script).stdout == "1|é\n"
    # To SQLite, a carriage return alone does not end a comment.
    for script, expected_text in (("", "is empty"), ("-- note\r", "holds only comments"),
                                  ("-- note\rSELECT 1;\r", "ends with CR")):
        failed = programs.run_command("sql", "tenant", "-", input_text=script, exit_code=1)
        assert expected_text in failed.stderr


def test_sql_errors_say_what_was_saved(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    error = programs.run_command("sql", "tenant", "CREATE TABLE t(x); SELECT y", exit_code=1).stderr
    assert "no such column: y" in error and "after 1 saved commits" in error
    unfinished = programs.run_command("sql", "tenant", "BEGIN; DROP TABLE t", exit_code=1)
    assert "rolled back" in unfinished.stderr
    assert programs.run_sql("tenant", "SELECT count(*) FROM t") == "0"


def test_bad_arguments(programs: Programs, tmp_path: Path) -> None:
    programs.run_command(exit_code=2)
    programs.run_command("export", "tenant", exit_code=2)
    programs.run_command("gc", "--all", "--restore-window", "7", exit_code=2)
    programs.run_command("gc", exit_code=1)
    assert "INVALID_ARGUMENT" in programs.run_command("create", "../x", exit_code=1).stderr
    (tmp_path / "text.db").write_text("not a database" * 100)
    programs.run_command("import", tmp_path / "text.db", "tenant", exit_code=1)
    assert programs.run_command("list").stdout == ""


def test_explain_compares_prefetch_with_fetching_on_demand(
        programs: Programs, delayed_store_environment: dict[str, str], tmp_path: Path) -> None:
    programs.environment |= delayed_store_environment
    programs.run_command("import", create_sqlite_file(tmp_path / "source.db", SCRIPT), "tenant")
    sql = "SELECT length(body) FROM t WHERE id IN (1, 700, 1400, 2100, 2800)"
    on_demand = programs.query_json("explain", "tenant", sql, "--no-prefetch")
    planned = programs.query_json("explain", "tenant", sql)
    assert planned["row_count"] == on_demand["row_count"] == 5
    assert planned["round_count"] < on_demand["round_count"]
    assert sum("on demand" in event["reason"] for event in on_demand["events"]) >= 4
    assert not any("on demand" in event["reason"] for event in planned["events"])
    assert "5 rows in" in programs.run_command("explain", "tenant", sql).stdout
    programs.run_command("explain", "tenant", "DELETE FROM t", exit_code=1)
    assert programs.run_sql("tenant", "SELECT count(*) FROM t") == "3000"


@pytest.mark.usefixtures("source_path")
def test_snapshot_and_restore(programs: Programs) -> None:
    programs.run_command("snapshot", "tenant", "full")
    programs.run_sql("tenant", "DELETE FROM t WHERE id > 10")
    labelled = next(v for v in programs.query_json("versions", "tenant") if v["label"] == "full")
    for selector in ("full", str(labelled["version"])):
        past = programs.run_command("sql", "tenant", "SELECT count(*) FROM t", "--at", selector)
        assert past.stdout == "3000\n"
    programs.run_command("restore", "tenant", "full")
    assert programs.run_sql("tenant", "SELECT count(*) FROM t") == "3000"
    programs.run_command("snapshot", "tenant", "full", "--delete")
    programs.run_command("restore", "tenant", "full", exit_code=3)


@pytest.mark.usefixtures("source_path")
def test_compact_and_gc_free_space(programs: Programs) -> None:
    programs.run_sql("tenant", "DELETE FROM t WHERE id > 10; VACUUM")
    programs.run_command("compact", "tenant", "--restore-window", "30d")
    stored_bytes = programs.query_json("inspect", "tenant")["stored_bytes"]
    retention = ["--restore-window", "0s", "--reader-grace-period", "0s"]
    programs.run_command("gc", "tenant", "--dry-run", *retention)
    assert programs.query_json("inspect", "tenant")["stored_bytes"] == stored_bytes
    programs.run_command("gc", "--all", *retention)
    assert programs.query_json("inspect", "tenant")["stored_bytes"] < stored_bytes / 10
    assert programs.run_command("verify", "tenant").stdout.startswith("ok")


def test_verify_finds_missing_object(build_directory: Path, tmp_path: Path) -> None:
    programs = Programs(build_directory, {"COLDPAGE_STORE": f"file://{tmp_path}/store"})
    programs.run_command("import", create_sqlite_file(tmp_path / "source.db", SCRIPT), "tenant")
    files = (tmp_path / "store").glob("*/objects/*")
    max(files, key=lambda path: path.stat().st_size).unlink()
    assert "CORRUPT" in programs.run_command("verify", "tenant", exit_code=1).stderr


def test_progress_is_drawn_only_on_terminal(programs: Programs, source_path: Path) -> None:
    assert programs.run_command("import", source_path, "piped").stderr == ""
    controller, terminal = pty.openpty()
    subprocess.run([programs.executable, "import", source_path, "other"], check=True,
                   env=programs.environment, stderr=terminal)
    os.close(terminal)
    assert b"import [" in os.read(controller, 4096)
    os.close(controller)


def test_long_statement_shows_its_transfers_on_terminal(programs: Programs) -> None:
    programs.run_command("create", "slow")
    controller, terminal = pty.openpty()
    endless_sql = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n FROM s) SELECT max(n) FROM s"
    with subprocess.Popen([programs.executable, "sql", "slow", endless_sql],
                          env=programs.environment, stderr=terminal) as process:
        os.close(terminal)
        try:
            assert b"sql: 2 s, " in os.read(controller, 4096)
        finally:
            process.kill()
    os.close(controller)


def test_json_keeps_columns_of_the_same_name(programs: Programs) -> None:
    programs.run_command("create", "repeated")
    assert programs.query_json("sql", "repeated", "SELECT 1 AS id, 2 AS id, 3 AS id") == [
        {"id": 1, "id:1": 2, "id:2": 3}]
