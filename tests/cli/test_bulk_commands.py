"""`import DIRECTORY` and `sql --all`."""

import subprocess
import time
from pathlib import Path

import pytest

from support.processes import wait_until
from support.programs import Programs, create_sqlite_file

TENANT_COUNT = 6
INCREMENT_SQL = "UPDATE counter SET value = value + 1"


@pytest.fixture
def tenant_directory(tmp_path: Path) -> Path:
    directory = tmp_path / "tenants"
    directory.mkdir()
    for index in range(TENANT_COUNT):
        create_sqlite_file(directory / f"t{index}.db",
                           "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)")
    return directory


def get_counters(programs: Programs) -> list[int]:
    rows = programs.query_json("sql", "--all", "SELECT value FROM counter")
    return [row["value"] for row in sorted(rows, key=lambda row: str(row["_database"]))]


def test_import_continues_past_bad_file_and_resumes(programs: Programs,
                                                    tenant_directory: Path) -> None:
    bad_path = tenant_directory / "bad.sqlite"
    bad_path.write_text("not a database" * 100)
    assert "bad.sqlite" in programs.run_command("import", tenant_directory, exit_code=1).stderr
    programs.run_sql("t0", INCREMENT_SQL)

    bad_path.write_bytes((tenant_directory / "t1.db").read_bytes())
    summary = programs.run_command("import", tenant_directory).stderr
    assert f"1 done, {TENANT_COUNT} skipped" in summary
    assert get_counters(programs) == [0, 1] + [0] * (TENANT_COUNT - 1)


def test_import_refuses_two_files_for_one_name(programs: Programs, tenant_directory: Path) -> None:
    (tenant_directory / "t0.sqlite").touch()
    assert "both" in programs.run_command("import", tenant_directory, exit_code=1).stderr
    assert programs.run_command("list").stdout == ""


def test_rate_is_limited(programs: Programs, tenant_directory: Path) -> None:
    start_time = time.monotonic()
    programs.run_command("import", tenant_directory, "--rate", "10")
    assert time.monotonic() - start_time >= (TENANT_COUNT - 1) / 10


def test_migration_is_applied_once_after_crash(programs: Programs, tenant_directory: Path) -> None:
    programs.run_command("import", tenant_directory)
    with subprocess.Popen([programs.executable, "sql", "--all", INCREMENT_SQL, "--rate", "0.1"],
                          env=programs.environment) as process:
        wait_until(lambda: 1 in get_counters(programs))
        process.kill()
    for _ in range(2):
        programs.run_command("sql", "--all", INCREMENT_SQL)
        assert get_counters(programs) == [1] * TENANT_COUNT


def test_concurrent_migrations_are_applied_once(programs: Programs, tenant_directory: Path) -> None:
    programs.run_command("import", tenant_directory)
    processes = [subprocess.Popen([programs.executable, "sql", "--all", INCREMENT_SQL],
                                  env=programs.environment) for _ in range(3)]
    assert [process.wait() for process in processes] == [0, 0, 0]
    assert get_counters(programs) == [1] * TENANT_COUNT


def test_migration_id_selects_repetition(programs: Programs, tenant_directory: Path) -> None:
    programs.run_command("import", tenant_directory)
    for migration_id in ("it's first", "second", "second"):
        programs.run_command("sql", "--all", INCREMENT_SQL, "--migration-id", migration_id)
    conflict = programs.run_command("sql", "--all", "DELETE FROM counter", "--migration-id",
                                    "second", exit_code=1)
    assert "other SQL" in conflict.stderr
    assert get_counters(programs) == [2] * TENANT_COUNT


def test_migration_is_atomic_and_query_writes_nothing(programs: Programs,
                                                      tenant_directory: Path) -> None:
    programs.run_command("import", tenant_directory)
    version = programs.query_json("inspect", "t0")["version"]
    for sql in (f"{INCREMENT_SQL}; SELECT missing", f"{INCREMENT_SQL}; COMMIT"):
        programs.run_command("sql", "--all", sql, exit_code=1)
    assert get_counters(programs) == [0] * TENANT_COUNT
    assert programs.query_json("inspect", "t0")["version"] == version


def test_database_with_journal_suffix_is_imported(programs: Programs,
                                                  tenant_directory: Path) -> None:
    path = tenant_directory / "t0.db-journal"
    file_bytes = (tenant_directory / "t1.db").read_bytes()
    path.write_bytes(file_bytes)
    (tenant_directory / "t2.db-wal").touch()
    programs.run_command("import", tenant_directory)
    assert get_counters(programs) == [0] * (TENANT_COUNT + 1)
    assert path.read_bytes() == file_bytes


def test_migration_applies_foreign_keys_pragma(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", "CREATE TABLE parent(id INTEGER PRIMARY KEY);"
                     "CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE);"
                     "INSERT INTO parent VALUES (1), (2), (3);"
                     "INSERT INTO child SELECT id FROM parent")
    programs.run_command("sql", "--all",
                         "PRAGMA foreign_keys = OFF; DELETE FROM parent WHERE id = 1;"
                         "PRAGMA foreign_keys = ON; DELETE FROM parent WHERE id = 2;"
                         "PRAGMA foreign_keys = 0; DELETE FROM parent WHERE id = 3")
    assert programs.query_json("sql", "tenant", "SELECT id FROM child") == [{"id": 1}, {"id": 3}]


def test_import_names_every_omitted_or_doubtful_entry(programs: Programs,
                                                      tenant_directory: Path) -> None:
    file_bytes = (tenant_directory / "t0.db").read_bytes()
    (tenant_directory / "archive").mkdir()
    for name in ("archive/old.db", ".hidden.db", "t0.db.bak"):
        (tenant_directory / name).write_bytes(file_bytes)
    (tenant_directory / "orphan.db-wal").write_bytes(b"frames")
    (tenant_directory / "LOCK").touch()
    warnings = programs.run_command("import", tenant_directory).stderr
    for name in ("archive", ".hidden.db", "t0.db.bak", "orphan.db-wal", "LOCK"):
        assert f'warning: "{name}"' in warnings
    assert warnings.count("warning") == 5


def test_import_of_subdirectories_needs_option(programs: Programs, tmp_path: Path) -> None:
    directory = tmp_path / "tenants"
    for name in ("first", "second"):
        (directory / name / "data").mkdir(parents=True)
        create_sqlite_file(directory / name / "data" / "app.db",
                           f"CREATE TABLE owner AS SELECT '{name}' AS name")
    assert "--subdirectories" in programs.run_command("import", directory, exit_code=1).stderr

    copy_path = create_sqlite_file(directory / "first" / "copy.db", "CREATE TABLE other(x)")
    refusal = programs.run_command("import", directory, "--subdirectories", exit_code=1)
    assert "2 SQLite files" in refusal.stderr
    assert programs.run_command("list").stdout == ""

    copy_path.unlink()
    programs.run_command("import", directory, "--subdirectories")
    rows = programs.run_command("sql", "--all", "SELECT name FROM owner").stdout.split()
    assert sorted(rows) == ["first|first", "second|second"]


def test_import_takes_no_backup_for_damaged_or_linked_file(programs: Programs,
                                                           tmp_path: Path) -> None:
    directory = tmp_path / "tenants" / "first"
    directory.mkdir(parents=True)
    arguments = ("import", str(directory.parent), "--subdirectories")
    backup_path = create_sqlite_file(directory / "app.db.bak", "CREATE TABLE old(x)")
    (directory / "app.db").write_bytes(b"damaged" * 1000)
    assert "2 SQLite files" in programs.run_command(*arguments, exit_code=1).stderr

    (directory / "app.db").unlink()
    (tmp_path / "volume").mkdir()
    create_sqlite_file(tmp_path / "volume" / "app.db", "CREATE TABLE linked(x)")
    (directory / "data").symlink_to(tmp_path / "volume")
    (directory / "cycle").symlink_to(directory)
    assert "2 SQLite files" in programs.run_command(*arguments, exit_code=1).stderr

    backup_path.unlink()
    programs.run_command(*arguments)
    assert programs.run_sql("first", "SELECT name FROM sqlite_schema") == "linked"


def test_import_does_not_skip_empty_database(programs: Programs, tenant_directory: Path) -> None:
    programs.run_command("create", "t1")
    assert "t1 exists and is empty" in programs.run_command("import", tenant_directory,
                                                            exit_code=1).stderr
