"""`restore --all`, `sql --all --at`, `sql --all --into` and `verify --all`."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.programs import Programs

COUNTER_SQL = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)"
INCREMENT_SQL = "UPDATE counter SET value = value + 1"


def read_counters(programs: Programs, *options: str) -> dict[str, int]:
    rows = programs.query_json("sql", "--all", "SELECT value FROM counter", *options)
    return {row["_database"]: row["value"] for row in rows}


@pytest.fixture
def earlier_time(programs: Programs) -> str:
    """A time after which `twice` and `once` were changed, `idle` was not, and `late` was made."""
    for name in ("twice", "once", "idle"):
        programs.create_database(name, COUNTER_SQL)
    time = programs.query_json("versions", "idle")[-1]["time"]
    for name in ("twice", "twice", "once"):
        programs.run_sql(name, INCREMENT_SQL)
    programs.create_database("late", COUNTER_SQL)
    return str(time)


def test_restore_is_planned_applied_and_undone(programs: Programs, earlier_time: str) -> None:
    current_counters = {"twice": 2, "once": 1, "idle": 0, "late": 0}
    plan = programs.run_command("restore", "--all", "--at", earlier_time, "--dry-run").stdout
    assert sorted(line.partition(",")[0] for line in plan.splitlines()) == [
        "once: would undo 1 commit", "twice: would undo 2 commits"]
    assert read_counters(programs) == current_counters

    idle_versions = programs.query_json("versions", "idle")
    run_id = programs.run_command("restore", "--all", "--at", earlier_time).stdout.strip()
    assert read_counters(programs) == dict.fromkeys(current_counters, 0)
    assert programs.query_json("versions", "idle") == idle_versions
    assert "0 done" in programs.run_command("restore", "--all", "--at", earlier_time).stderr

    # A resumed run keeps the commits that followed its restore. An undo keeps those of the
    # databases that the run did not restore.
    programs.run_sql("once", "UPDATE counter SET value = 7")
    programs.run_sql("late", "UPDATE counter SET value = 8")
    programs.run_command("restore", "--all", "--at", earlier_time, "--resume", run_id)
    assert read_counters(programs)["once"] == 7
    programs.run_command("restore", "--all", "--undo", run_id)
    assert read_counters(programs) == {**current_counters, "late": 8}

    programs.run_command("restore", "--all", "--at", earlier_time, "--match", "o*")
    assert read_counters(programs) == {**current_counters, "late": 8, "once": 0}


def test_undo_reaches_an_undeleted_database(programs: Programs, earlier_time: str) -> None:
    run_id = programs.run_command("restore", "--all", "--at", earlier_time).stdout.strip()
    programs.run_command("delete", "twice", "--force")
    programs.run_command("undelete", "twice")
    programs.run_command("restore", "--all", "--undo", run_id)
    assert read_counters(programs) == {"twice": 2, "once": 1, "idle": 0, "late": 0}


def test_forgotten_run_is_an_error(programs: Programs, earlier_time: str) -> None:
    restore = ["restore", "--all", "--match", "once"]
    run_ids = [programs.run_command(*restore, "--at", earlier_time).stdout.strip()]
    for _ in range(8):
        programs.run_command(*restore, "--undo", run_ids[0], "--dry-run")
        run_ids.append(programs.run_command(*restore, "--undo", run_ids[-1]).stdout.strip())
    programs.run_sql("once", "UPDATE counter SET value = 7")
    for options in (["--undo", run_ids[0]], ["--at", earlier_time, "--resume", run_ids[0]]):
        failure = programs.run_command(*restore, *options, exit_code=3)
        assert "remembers 8 later runs" in failure.stderr
        assert f"again with --resume {failure.stdout.strip()}" in failure.stderr
    assert read_counters(programs)["once"] == 7


def test_restore_finds_each_kind_of_change(programs: Programs, earlier_time: str) -> None:
    programs.run_command("fork", "twice", "idle", "--force")
    programs.run_command("fork", "twice", "forked")
    programs.run_command("delete", "once", "--force")
    programs.run_command("undelete", "once")
    programs.run_command("restore", "--all", "--at", earlier_time)
    assert read_counters(programs) == {"twice": 0, "once": 0, "idle": 0, "late": 0, "forked": 2}


def test_query_reads_every_database_at_one_time(programs: Programs, earlier_time: str) -> None:
    assert read_counters(programs, "--at", earlier_time) == {"twice": 0, "once": 0, "idle": 0}
    refused = programs.run_command("sql", "--all", "--at", earlier_time, INCREMENT_SQL, exit_code=1)
    assert "readonly" in refused.stderr
    assert "4 done" in programs.run_command("verify", "--all").stderr


@pytest.mark.parametrize("arguments, exit_code, message", [
    (["--all"], 1, "either a time"),
    (["--all", "--at", "17"], 1, "RFC 3339"),
    (["--all", "--at", "2999-01-01T00:00:00Z"], 3, "in the future"),
    (["--all", "--undo", "17"], 1, "16 hexadecimal digits"),
    (["--all", "--undo", "1" * 16, "--resume", "1" * 16], 1, "its own id"),
    (["--all", "acme", "--at", "2020-01-01T00:00:00Z"], 2, "excludes"),
    (["acme", "3", "--dry-run"], 2, "requires --all"),
    (["acme"], 2, "VERSION is required"),
])
def test_restore_refuses_bad_arguments(programs: Programs, arguments: list[str], exit_code: int,
                                       message: str) -> None:
    assert message in programs.run_command("restore", *arguments, exit_code=exit_code).stderr


def test_result_file_keeps_types_and_columns(programs: Programs, tmp_path: Path) -> None:
    programs.create_database("a", "CREATE TABLE t(x, y); INSERT INTO t VALUES "
                             "(-9223372036854775808, '01'), (1.0, x''), ('a' || char(0), NULL)")
    programs.create_database(
        "b", 'CREATE TABLE t(Y, "z""z"); INSERT INTO t VALUES (x\'ff\', 9e999)')
    path = tmp_path / "results.db"
    programs.run_command("sql", "--all", "SELECT no_column", "--into", path, exit_code=1)
    arguments: list[str | Path] = ["sql", "--all", "SELECT *, 5 AS y FROM t", "--into", path]
    assert programs.run_command(*arguments).stdout == ""
    assert "exists" in programs.run_command(*arguments, exit_code=1).stderr
    with closing(sqlite3.connect(path)) as connection:
        rows = connection.execute('SELECT _database, x, y, "y:1", "z""z" FROM results '
                                  'ORDER BY _database, rowid').fetchall()
    assert repr(rows) == repr([
        ("a", -2 ** 63, "01", 5, None), ("a", 1.0, b"", 5, None), ("a", "a\0", None, 5, None),
        ("b", None, b"\xff", 5, float("inf"))])


def test_result_file_takes_any_column_name(programs: Programs, tmp_path: Path) -> None:
    programs.create_database("a", COUNTER_SQL)
    path = tmp_path / "results.db"
    programs.run_command("sql", "--all", "--into", path,
                         'SELECT 1 AS "it\'s)"; SELECT 7 AS rowid, 8 AS oid, 9 AS "", 2 "it\'s)"')
    with closing(sqlite3.connect(path)) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = connection.execute('SELECT "it\'s)", rowid, oid, "" FROM results ORDER BY 1')
        assert rows.fetchall() == [(1, None, None, None), (2, 7, 8, 9)]
