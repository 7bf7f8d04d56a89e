"""What `sql --all` takes for the same migration, and where it keeps the ids."""

from pathlib import Path

import pytest

from support.cluster import Cluster
from support.migrations import (MIGRATION_LINES, RELEASED_RECORD_SQL, apply_migration,
                                create_tenant)
from support.programs import Programs

TEXT_FORMS = [prefix + line_end.join(MIGRATION_LINES) + suffix
              for prefix in ("", "\ufeff") for line_end in ("\n", "\r\n")
              for suffix in ("", line_end[0], line_end * 2)]
ID_ARGUMENTS = [(), ("--migration-id", "0042")]


@pytest.fixture(autouse=True)
def tenant(programs: Programs) -> None:
    create_tenant(programs)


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
