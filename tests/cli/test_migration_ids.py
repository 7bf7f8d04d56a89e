"""What `sql --all` takes for the same migration, and where it keeps the ids."""

from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import Programs

MIGRATION_LINES = ("-- Prices in cents.", "UPDATE item SET price = price * 100;")
MIGRATION_SQL = "\n".join(MIGRATION_LINES)
TEXT_FORMS = [prefix + line_end.join(MIGRATION_LINES) + suffix
              for prefix in ("", "\ufeff") for line_end in ("\n", "\r\n")
              for suffix in ("", line_end[0], line_end * 2)]
# What version 0.1.0 recorded for the file with CRLF line ends.
RELEASED_RECORD_SQL = """
CREATE TABLE _coldpage_migrations(id TEXT PRIMARY KEY, sql_hash TEXT NOT NULL,
                                  applied_at TEXT NOT NULL) WITHOUT ROWID;
INSERT INTO _coldpage_migrations VALUES ('057bf251beb59667', '057bf251beb59667', datetime()),
                                        ('0042', '057bf251beb59667', datetime())"""
ID_ARGUMENTS = [(), ("--migration-id", "0042")]


@pytest.fixture(autouse=True)
def tenant(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", "CREATE TABLE item(price); INSERT INTO item VALUES (5)")


def apply_migration(programs: Programs, *arguments: str, sql: str = MIGRATION_SQL) -> str:
    """Returns the price afterwards."""
    programs.run_command("sql", "--all", "-", *arguments, input_text=sql)
    return programs.run_sql("tenant", "SELECT price FROM item")


@pytest.mark.parametrize("id_arguments", ID_ARGUMENTS)
def test_line_ends_do_not_matter(programs: Programs, id_arguments: tuple[str, ...]) -> None:
    assert {apply_migration(programs, *id_arguments, sql=sql) for sql in TEXT_FORMS} == {"500"}


@pytest.mark.parametrize("id_arguments", ID_ARGUMENTS)
def test_ids_of_first_release_count(programs: Programs, id_arguments: tuple[str, ...]) -> None:
    programs.run_sql("tenant", RELEASED_RECORD_SQL)
    assert {apply_migration(programs, *id_arguments, sql=sql) for sql in TEXT_FORMS} == {"5"}
    programs.run_sql("tenant", "DROP TABLE _coldpage_migrations")
    assert apply_migration(programs, *id_arguments) == "5"


def test_id_survives_drop_vacuum_and_export(programs: Programs, tmp_path: Path) -> None:
    apply_migration(programs)
    programs.run_sql("tenant", "DROP TABLE _coldpage_migrations; VACUUM")
    programs.run_command("export", "tenant", tmp_path / "copy.db")
    programs.run_command("import", tmp_path / "copy.db", "tenant", "--force")
    assert apply_migration(programs) == "500"


@pytest.fixture
def store_environment(store_url: str) -> dict[str, str]:
    """Makes `cluster` share the store of `programs`."""
    return {"COLDPAGE_STORE": store_url}


def test_id_survives_drop_and_vacuum_on_node(programs: Programs, cluster: Cluster) -> None:
    programs.run_sql("tenant", RELEASED_RECORD_SQL)
    client = cluster.start_node().connect("tenant")
    client.execute("DROP TABLE _coldpage_migrations", keeps_open=True)
    client.execute("VACUUM", keeps_open=True)
    assert client.execute("SELECT last_insert_rowid(), changes(), total_changes()") == [(0, 0, 0)]
    assert apply_migration(programs) == "5"


@pytest.mark.parametrize("reset_sql", [
    "DROP TABLE IF EXISTS main.`_coldpage_migrations`; DELETE FROM sqlite_sequence",
    "DELETE FROM _coldpage_migrations; DELETE FROM main.SQLITE_SEQUENCE",
    "ALTER TABLE _coldpage_migrations RENAME TO orders; DROP TABLE orders"])
def test_id_survives_truncation_and_rename(programs: Programs, reset_sql: str) -> None:
    programs.run_sql("tenant", f"{RELEASED_RECORD_SQL}; {reset_sql}")
    assert apply_migration(programs) == "5"


def test_outer_white_space_does_not_matter(programs: Programs) -> None:
    apply_migration(programs, sql=f"\r\n  {MIGRATION_LINES[0]} \t\n{MIGRATION_LINES[1]}")
    assert apply_migration(programs) == "500"


def test_restore_to_earlier_version_forgets_id(programs: Programs) -> None:
    programs.run_command("snapshot", "tenant", "before")
    apply_migration(programs)
    programs.run_command("restore", "tenant", "before")
    assert programs.run_sql("tenant", "SELECT price FROM item") == "5"
    assert apply_migration(programs) == "500"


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


def test_loss_is_not_exported_and_ends_with_repair(programs: Programs, tmp_path: Path) -> None:
    programs.run_sql("tenant", RELEASED_RECORD_SQL)
    run_in_extension(programs, "DROP TABLE _coldpage_migrations")
    programs.run_command("export", "tenant", tmp_path / "copy.db")
    assert (tmp_path / "copy.db").read_bytes()[72:92] == bytes(20)  # Reserved by SQLite.
    check_migration_is_refused(programs, "deleted migration ids (0 of 2 remain)")
    programs.run_sql("tenant", RELEASED_RECORD_SQL)
    assert apply_migration(programs) == "5"
    assert apply_migration(programs, "--migration-id", "0043") == "500"


def test_migrations_continue_while_one_copy_remains(programs: Programs) -> None:
    apply_migration(programs)
    run_in_extension(programs, "DROP TABLE _coldpage_migrations")
    assert apply_migration(programs, "--migration-id", "0043") == "50000"
    run_in_extension(programs, "DROP TABLE _coldpage_migrations; VACUUM")
    check_migration_is_refused(programs, "(0 of 2 remain)")
