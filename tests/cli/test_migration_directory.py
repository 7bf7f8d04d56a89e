"""`sql --migrations`: directory layouts, order, status and marking."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.programs import Completed, Programs


def make_log_sql(value: object) -> str:
    text = str(value).replace("'", "''")
    return f"CREATE TABLE IF NOT EXISTS log(value);\nINSERT INTO log VALUES ('{text}');\n"


@dataclass
class Migrations:
    programs: Programs
    directory: Path

    def write_file(self, name: str, text: str) -> None:
        (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / name).write_bytes(text.encode())

    def add_files(self, *names: str) -> None:
        """Each file logs its name."""
        for name in names:
            self.write_file(name, make_log_sql(name))

    def run_command(self, *arguments: str, exit_code: int = 0) -> Completed:
        return self.programs.run_command("sql", *(arguments or ["tenant"]), "--migrations",
                                         self.directory, exit_code=exit_code)

    def read_log(self, database_name: str = "tenant") -> list[str]:
        if not self.programs.run_sql(database_name, "PRAGMA table_info(log)"):
            return []
        return self.programs.run_sql(database_name, "SELECT value FROM log").splitlines()


@pytest.fixture
def migrations(programs: Programs, tmp_path: Path) -> Migrations:
    programs.run_command("create", "tenant")
    return Migrations(programs, tmp_path / "migrations")


def test_restored_and_new_databases_get_missing_migrations(programs: Programs,
                                                           migrations: Migrations) -> None:
    migrations.add_files("1.sql")
    migrations.run_command("--all")
    programs.run_command("snapshot", "tenant", "first")
    migrations.add_files("2.sql")
    migrations.run_command("--all")
    programs.run_command("restore", "tenant", "first")
    programs.run_command("create", "new")
    migrations.add_files("3.sql")
    assert "2 done, 0 skipped" in migrations.run_command("--all").stderr
    version = programs.query_json("inspect", "new")["version"]
    assert "0 done, 2 skipped" in migrations.run_command("--all").stderr
    assert programs.query_json("inspect", "new")["version"] == version
    assert migrations.read_log() == migrations.read_log("new") == ["1.sql", "2.sql", "3.sql"]


@pytest.mark.parametrize("names, omitted_names", [
    (["1_a.sql", "2_2fa.SQL", "8_undo_log_undo.sql", "9_scale_down.up.sql", "010_it's.sql",
      "11 é.sql"],
     ["1_a.sql~", "#1_a.sql#", ".1_a.sql.swp", "._1_a.sql", "3_x.sql.bak", "1_a.sql.orig",
      "README.md", "1_a.md", "down/1_a.sql"]),
    (["0_init/migration.sql", "20300131120000_b/migration.sql"],
     ["migration_lock.toml", "0_init/down.sql"]),
    (["2030-01-31-120000_z/up.sql", "2030-02-01-090000_a/up.sql"], []),
    (["1_a.up.sql", "2_b_up.sql", "3.do.c.sql"], ["1_a.down.sql", "2_b_down.sql", "3.undo.c.sql"]),
    (["1_follow_up.sql"], ["1_follow_up_rollback.sql"]),
    (["V1__z.sql", "V1.2__y.sql", "V1_10__x.sql", "V2__w.sql"], ["U2__w.sql"])])
def test_directory_layout(migrations: Migrations, names: list[str],
                          omitted_names: list[str]) -> None:
    migrations.add_files(*names, *omitted_names)
    migrations.run_command()
    assert migrations.read_log() == names


def test_drizzle_journal_selects_and_orders_files(migrations: Migrations) -> None:
    migrations.add_files("0000_a.sql", "0001_z.sql", "0001_b.sql", "0001_unlisted.sql")
    entries = [{"tag": tag} for tag in ("0000_a", "0001_z", "0001_b")]
    migrations.write_file("meta/_journal.json", "\ufeff" + json.dumps({"entries": entries}))
    assert "0001_unlisted.sql: the file is not listed" in migrations.run_command().stderr
    assert migrations.read_log() == ["0000_a.sql", "0001_z.sql", "0001_b.sql"]
    (migrations.directory / "0001_z.sql").unlink()
    assert "0001_z.sql is missing" in migrations.run_command(exit_code=1).stderr


@pytest.mark.parametrize("name, text, expected_text", [
    ("01_a copy.sql", "", "have the same number"),
    ("seed.sql", "", "does not start with a number"),
    ("2_b.py", "", "no up migration"),
    ("2_b.sql.txt", "", "no up migration"),
    ("2_b.down.sql", "", "no up migration"),
    ("2_b/down.sql", "", "no up migration"),
    ("meta/_journal.json", "<<<<<<< HEAD", "_journal.json"),
    ("2_b.sql", "\nSELECT ?", "2_b.sql: line 2 of the SQL has the unbound parameter"),
    ("2_b.sql", "BEGIN;\nDELETE FROM log;", "line 1 has BEGIN without COMMIT"),
    ("2_b.sql", "BEGIN\nDELETE FROM log; COMMIT", "without a semicolon"),
    ("2_b.sql", "BEGIN; DELETE FROM log;\nROLLBACK", "line 2 has VACUUM or ROLLBACK"),
    ("2_b.sql", "SELECT 1;\n-- Down\nDROP TABLE log", "line 2 starts a down section"),
    ("2_b.sql", "-- migrate:down\nSELECT 1;\n-- migrate:up", "line 1 starts a down section"),
    ("2_b.sql", "SELECT 1;\n/* DOWN */\nDROP TABLE log", "line 2 may start a down section"),
    ("2_b.sql", "SELECT 1;\n-- Rollback of the above:\nDROP TABLE log", "line 2 may start"),
    ("2_b.sql", "SELECT 1;\n---- create above / drop below ----\nDROP TABLE log", "line 2 may"),
    ("2_b.sql", "SELECT 1;\n-- Reverse:\nDROP TABLE log", "line 2 may start"),
    ("2_b.sql", "SELECT 1; -- migrate:down\nDROP TABLE log", "line 1 may start"),
    ("2_b.sql", "-- 2 down\nDROP TABLE log;\n-- 2 up\nSELECT 1", "line 1 may start"),
    ("2_b.sql", "-- 2 up\n-- 2 down\nDROP TABLE log", "line 2 may start"),
    ("2_b.sql", "-- Up\nSELECT 1;\n-- It is rounded\n-- down.\nSELECT 2", "line 4 may start"),
    ("2_b.sql", "-- Up\nSELECT 1;\n-- down\nSELECT 2;\n-- Down\nSELECT 3", "line 5 may start"),
    ("2_b.sql", "-- +goose Up\nSELECT 1;\n-- downs\nSELECT 2", "line 3 may start"),
    ("2_b.sql", "-- 重置 up\nSELECT 1;\n-- 重置 down\nSELECT 2", "line 3 may start"),
    ("2_b.sql", "-- Up\nSELECT 1;\n-- downs\nSELECT 2;\n-- Down (no backup)", "line 5 may start"),
    ("2_b.sql", "-- Up\nDELETE FROM log\n-- downs\nWHERE 0", "line 3 may start"),
    ("2_b.sql", "-- Up\nSELECT 1;-- Down\nDROP TABLE log", "line 2 may start"),
    ("2_b.sql", "SELECT 1;\n-- Write your down migration here\nDROP TABLE log", "line 2 may"),
    ("1_thumbs_down.sql", "", "have the same number"),
    ("V2__b.sql", "INSERT INTO log VALUES ('${host}')", "line 1 has a placeholder"),
    ("2_b.sql", "SELECT 1\u00a0+ 1", "U+00A0"),
    ("2_b_down.sql", "", "rename it to 2_b_down.up.sql"),
    ("2_a_rollback.sql", "", "is named like a down file"),
    ("1_b_rollback/migration.sql", "", "have the same number")])
def test_invalid_directory_applies_nothing(migrations: Migrations, name: str, text: str,
                                           expected_text: str) -> None:
    migrations.add_files("1_a.sql")
    migrations.write_file(name, text)
    assert expected_text in migrations.run_command(exit_code=1).stderr
    assert migrations.read_log() == []


def test_ambiguous_file_blocks_only_databases_without_it(programs: Programs,
                                                         migrations: Migrations) -> None:
    sql = f"{make_log_sql(1)}-- Undo log\n{make_log_sql(2)}"
    programs.run_command("sql", "tenant", sql, "--migration-id", "1_scale_down")
    migrations.write_file("1_scale_down.sql", sql)
    migrations.add_files("2.sql")
    programs.run_command("create", "new")
    assert "1 done, 0 skipped" in migrations.run_command("--all", exit_code=1).stderr
    assert migrations.read_log() == ["1", "2", "2.sql"]
    assert migrations.read_log("new") == []


def test_sequence_reset_keeps_migration_ids(programs: Programs, migrations: Migrations) -> None:
    statements = ["UPDATE sqlite_sequence SET seq = 0", "DROP TABLE _coldpage_migrations"]
    for index, ordered_statements in enumerate([statements, statements[::-1], ["SELECT 1"]]):
        migrations.add_files(f"{index}.sql")
        migrations.run_command()
        programs.run_sql("tenant", ";".join(ordered_statements))
    assert migrations.read_log() == ["0.sql", "1.sql", "2.sql"]


def test_file_forms(migrations: Migrations) -> None:
    forms = ["-- migrate:up\n{}-- migrate:down\nDROP TABLE log;",
             "-- +goose Up\n{}-- +goose Down\nDROP TABLE log;",
             "----\n-- Up\n----\n{}----\n-- Down\n----\nDROP TABLE log;",
             "-- == UP ==\n{}-- == DOWN ==\nDROP TABLE log;",
             "SELECT 1; -- up\nSELECT -1; -- down\n{}",
             "{}-- Down:\n-- DROP TABLE log;",
             "SELECT '\n-- migrate:down\n';--> statement-breakpoint\n{}",
             "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n{}COMMIT;\nPRAGMA foreign_keys=ON;"]
    migrations.write_file("8.sql", "-- This is an empty migration.")
    for prefix, line_end in (("\ufeff", "\r\n"), ("", "\n")):
        for index, form in enumerate(forms):
            text = prefix + form.format(make_log_sql(index))
            migrations.write_file(f"{index}.sql", text.replace("\n", line_end))
        migrations.run_command()
        assert migrations.read_log() == list("01234567")
    status = migrations.run_command("tenant", "--status")
    assert status.stdout == "tenant|applied: 0, 1, 2, 3, 4, 5, 6, 7, 8\n"


def test_table_rebuild_keeps_child_rows(programs: Programs, migrations: Migrations) -> None:
    migrations.write_file("1.sql", """
        CREATE TABLE parent(id INTEGER PRIMARY KEY AUTOINCREMENT);
        CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE);
        INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1), (2);""")
    migrations.write_file("2.sql", """
        PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;
        CREATE TABLE new_parent(id INTEGER PRIMARY KEY AUTOINCREMENT, name);
        INSERT INTO new_parent(id) SELECT id FROM parent;
        DROP TABLE parent; ALTER TABLE new_parent RENAME TO parent;""")
    migrations.write_file("3.sql", "DELETE FROM parent WHERE id = 1")
    migrations.run_command()
    assert programs.run_sql("tenant", "SELECT id FROM child") == "2"


def test_failed_migration_is_rolled_back_and_stops_later_ones(migrations: Migrations) -> None:
    migrations.write_file("1.sql", make_log_sql("1.sql") + "SELECT 'saved'")
    migrations.write_file("2.sql", make_log_sql("failed") + "SELECT 'unsaved'; SELECT missing")
    migrations.add_files("3.sql")
    failed = migrations.run_command("--all", exit_code=1)
    assert "migration 2: line 3: no such column" in failed.stderr
    assert failed.stdout == "tenant|saved\n"
    assert migrations.read_log() == ["1.sql"]
    migrations.add_files("2.sql")
    migrations.run_command("--all")
    assert migrations.read_log() == ["1.sql", "2.sql", "3.sql"]


def test_overlapping_runs_apply_each_migration_once(migrations: Migrations) -> None:
    names = [f"{number}.sql" for number in range(30)]
    migrations.add_files(*names)
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(migrations.run_command, ["--all"] * 3))
    assert migrations.read_log() == names


@pytest.mark.parametrize("name, value, expected_text", [
    ("1_a", "edited", "1_a was applied with other SQL"),
    ("1_renamed", "1_a.sql", "1_renamed was applied as 1_a")])
def test_changed_file_needs_mark(programs: Programs, migrations: Migrations, name: str, value: str,
                                 expected_text: str) -> None:
    migrations.add_files("1_a.sql")
    migrations.run_command()
    (migrations.directory / "1_a.sql").unlink()
    migrations.write_file(f"{name}.sql", make_log_sql(value))
    migrations.add_files("2_b.sql")
    assert expected_text in migrations.run_command(exit_code=1).stderr
    status = migrations.run_command("tenant", "--status")
    assert status.stdout == f"tenant|pending: 2_b|changed: {name}\n"
    migrations.run_command("--all", "--mark-applied", name)
    programs.run_sql("tenant", "DROP TABLE _coldpage_migrations")
    migrations.run_command()
    assert migrations.read_log() == ["1_a.sql", "2_b.sql"]


def test_new_file_before_applied_one_is_refused(migrations: Migrations) -> None:
    migrations.add_files("1.sql", "3.sql")
    migrations.run_command()
    migrations.add_files("2_b.sql", "4.sql")
    assert "2_b is pending, but the later 3 is" in migrations.run_command(exit_code=1).stderr
    migrations.run_command("tenant", "--allow-out-of-order")
    assert migrations.read_log() == ["1.sql", "3.sql", "2_b.sql", "4.sql"]


def test_later_migration_without_file_is_noticed(migrations: Migrations) -> None:
    migrations.add_files("1_a.sql", "3_c.sql")
    migrations.run_command()
    (migrations.directory / "3_c.sql").unlink()
    migrations.add_files("2_b.sql")
    assert "2_b is pending, but the later 3_c" in migrations.run_command(exit_code=1).stderr


def test_script_id_has_no_position(programs: Programs, migrations: Migrations) -> None:
    programs.run_command("sql", "--all", make_log_sql(1), "--migration-id", "2030_backfill")
    migrations.add_files("0002_b.sql")
    migrations.write_file("0003_c.sql", "-- //@UNDO\nDROP TABLE log")
    migrations.run_command()
    assert migrations.read_log() == ["1", "0002_b.sql"]


def test_single_file_runs_count(programs: Programs, migrations: Migrations) -> None:
    names = ["01_a.sql", "02_b.sql", "03_c.sql", "04_d.sql", "05_e.sql"]
    migrations.add_files(*names)
    programs.run_command("sql", "--all", make_log_sql(names[0]))
    for name, migration_id in zip(names[1:], ("02", "03_c", "04_d.sql")):
        programs.run_command("sql", "--all", make_log_sql(name), "--migration-id", migration_id)
    migrations.run_command()
    assert migrations.read_log() == names


def test_baseline_of_database_that_another_tool_migrated(programs: Programs,
                                                         migrations: Migrations) -> None:
    programs.run_command("create", "empty")
    programs.run_sql("tenant", "CREATE TABLE _prisma_migrations(migration_name)")
    migrations.add_files("1.sql", "2.sql", "3.sql")
    assert "--baseline" in migrations.run_command(exit_code=1).stderr
    refusal = migrations.run_command("tenant", "--mark-applied", "2", exit_code=1)
    assert "earlier migration 1 is pending" in refusal.stderr
    migrations.run_command("--all", "--baseline", "7", exit_code=3)
    migrations.run_command("--all", "--baseline", "2")
    migrations.run_command("--all")
    assert migrations.read_log() == ["3.sql"]
    assert migrations.read_log("empty") == ["1.sql", "2.sql", "3.sql"]


def test_shards_select_each_match_once(programs: Programs) -> None:
    names = [f"canary-{index}" for index in range(8)]
    for name in (*names, "other"):
        programs.run_command("create", name)
    shards = [programs.query_json("sql", "--all", "SELECT 1", "--match", "canary-*",
                                  "--match", "canary-1", "--shard", shard)
              for shard in ("1/2", "2/2")]
    assert all(shards)
    assert sorted(row["_database"] for rows in shards for row in rows) == names
    programs.run_command("sql", "other", "SELECT 1", "--shard", "1/2", exit_code=2)


def test_match_and_status(programs: Programs, migrations: Migrations) -> None:
    for name in ("canary-1", "canary-2"):
        programs.run_command("create", name)
    migrations.add_files("1.sql")
    migrations.run_command("--all", "--match", "tenant", "--match", "missing*", exit_code=3)
    migrations.run_command("--all", "--match", "canary-*", "--match", "canary-1")
    programs.run_command("sql", "--all", "--match", "*2", "CREATE TABLE t(x)", "--migration-id=t")
    status = migrations.run_command("--all", "--status", "--json")
    assert sorted(json.loads(status.stdout), key=lambda row: str(row["_database"])) == [
        {"_database": "canary-1", "applied": ["1"], "pending": [], "changed": [], "other": []},
        {"_database": "canary-2", "applied": ["1"], "pending": [], "changed": [], "other": ["t"]},
        {"_database": "tenant", "applied": [], "pending": ["1"], "changed": [], "other": []}]
    assert "1: applied to 2 of 3 databases" in status.stderr


def test_invalid_arguments(programs: Programs, migrations: Migrations) -> None:
    migrations.run_command(exit_code=3)
    migrations.write_file("README.md", "")
    assert "has no migration" in migrations.run_command(exit_code=1).stderr
    assert "no SQL" in migrations.run_command("tenant", "SELECT 1", exit_code=1).stderr
    failed = programs.run_command("sql", "--all", migrations.directory, exit_code=1)
    assert "--migrations DIRECTORY" in failed.stderr
