"""`sql --all` refuses a database whose migration ids were deleted through the extension."""

from pathlib import Path

import pytest

from support.migrations import MIGRATION_SQL, RELEASED_RECORD_SQL, apply_migration, create_tenant
from support.programs import Programs


@pytest.fixture(autouse=True)
def tenant(programs: Programs) -> None:
    create_tenant(programs)


def run_in_extension(programs: Programs, sql: str) -> None:
    programs.run_python(f"connect('tenant').executescript({sql!r})")


def check_migration_is_refused(programs: Programs, message: str) -> None:
    prices = programs.run_command("sql", "--all", "SELECT price FROM item").stdout
    assert message in programs.run_command("sql", "--all", "-", input_text=MIGRATION_SQL,
                                           exit_code=1).stderr
    assert programs.run_command("sql", "--all", "SELECT price FROM item").stdout == prices


@pytest.mark.parametrize("reset_sql", [
    "DROP TABLE _coldpage_migrations; VACUUM; PRAGMA page_size = 8192; VACUUM",
    "BEGIN; DROP TABLE _coldpage_migrations; DELETE FROM sqlite_sequence; COMMIT",
    "DELETE FROM sqlite_sequence; DELETE FROM _coldpage_migrations; CREATE TABLE other(id)"])
def test_loss_of_ids_in_extension_is_detected(programs: Programs, reset_sql: str) -> None:
    apply_migration(programs)
    run_in_extension(programs, reset_sql)
    check_migration_is_refused(programs, "deleted migration ids (0 of 1 remain)")
    assert programs.run_sql("tenant", "PRAGMA integrity_check") == "ok"


def test_loss_is_exported_and_ends_with_repair(programs: Programs, tmp_path: Path) -> None:
    programs.run_sql("tenant", RELEASED_RECORD_SQL)
    run_in_extension(programs, "DROP TABLE _coldpage_migrations")
    programs.run_command("export", "tenant", tmp_path / "copy.db")
    assert (tmp_path / "copy.db").read_bytes()[72:92] == b"CPmg\0\0\0\2" + bytes(12)
    check_migration_is_refused(programs, "deleted migration ids (0 of 2 remain)")
    programs.run_sql("tenant", RELEASED_RECORD_SQL)
    assert apply_migration(programs) == "5"
    assert apply_migration(programs, "--migration-id", "0043") == "500"
    programs.run_command("export", "tenant", tmp_path / "copy.db", "--force")
    assert (tmp_path / "copy.db").read_bytes()[72:92] == bytes(20)  # Reserved by SQLite.


def test_baseline_does_not_hide_lost_ids(programs: Programs, tmp_path: Path) -> None:
    apply_migration(programs)
    run_in_extension(programs, "DROP TABLE _coldpage_migrations; DELETE FROM sqlite_sequence")
    (tmp_path / "1.sql").touch()
    refusal = programs.run_command("sql", "tenant", "--migrations", tmp_path, "--baseline", "1",
                                   exit_code=1)
    assert "deleted migration ids" in refusal.stderr


def test_migrations_continue_while_one_copy_remains(programs: Programs) -> None:
    apply_migration(programs)
    run_in_extension(programs, "DROP TABLE _coldpage_migrations")
    assert apply_migration(programs, "--migration-id", "0043") == "50000"
    run_in_extension(programs, "DROP TABLE _coldpage_migrations; VACUUM")
    check_migration_is_refused(programs, "(0 of 2 remain)")
