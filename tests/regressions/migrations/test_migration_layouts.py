"""A migration directory must be applied as its own tool applies it, or be refused."""

from pathlib import Path
from typing import Mapping

import pytest

from support.deployment import Deployment

DEALS_SCHEMA = "CREATE TABLE deals(amount); INSERT INTO deals VALUES (25);"
CREATE_SQL = "CREATE TABLE IF NOT EXISTS deals(amount);\n"
DROP_SQL = "DROP TABLE IF EXISTS deals;\n"
MULTIPLY_SQL = "UPDATE deals SET amount = amount * 100;\n"
DIVIDE_SQL = "UPDATE deals SET amount = amount / 100;\n"
DELETE_SQL = "DELETE FROM deals;\n"

MARKERS_BY_TOOL = {
    "atlas": ("-- atlas:txtar\n\n-- migration.sql --", "-- down.sql --"),
    "mybatis": ("-- // convert to cents", "-- //@UNDO"),
    "micrate": ("-- +micrate Up", "-- +micrate Down"),
    "rambler": ("-- rambler up", "-- rambler down"),
    "mojo-sqlite": ("-- 1 up", "-- 1 down"),
    "node-sqlite": ("-- Up", "-- Down (remove the support user)"),
}
INVISIBLE_MARKERS = {
    "byte-order-mark": "\n\ufeff-- migrate:down",
    "carriage-return": "\r-- migrate:down",
    "no-break-space": "\n-- +goose\u00a0Down",
    "no-break-space-after-dashes": "\n--\u00a0migrate:down",
}
# The history table of a tool that has applied both migrations, and their files.
LAYOUTS_BY_TOOL = {
    "node-sqlite": (
        """CREATE TABLE migrations(id INTEGER PRIMARY KEY, name TEXT, up TEXT, down TEXT);
           INSERT INTO migrations(id, name) VALUES (1, 'deals'), (2, 'cents');""",
        {"001-deals.sql": f"-- Up\n{CREATE_SQL}\n-- Down\n{DROP_SQL}",
         "002-cents.sql": f"-- Up\n{MULTIPLY_SQL}\n-- Down\n{DIVIDE_SQL}"}),
    "postgrator": (
        """CREATE TABLE schemaversion(version INTEGER PRIMARY KEY, name TEXT, md5 TEXT, run_at);
           INSERT INTO schemaversion(version) VALUES (0), (1), (2);""",
        {"001.do.sql": CREATE_SQL, "001.undo.sql": DROP_SQL,
         "002.do.sql": MULTIPLY_SQL, "002.undo.sql": DIVIDE_SQL}),
    "yoyo": (
        """CREATE TABLE _yoyo_migration(migration_hash TEXT, migration_id TEXT, applied_at_utc);
           INSERT INTO _yoyo_migration(migration_id) VALUES ('0001.deals'), ('0002.cents');""",
        {"0001.deals.sql": CREATE_SQL, "0001.deals.rollback.sql": DROP_SQL,
         "0002.cents.sql": MULTIPLY_SQL, "0002.cents.rollback.sql": DIVIDE_SQL}),
    "atlas": (
        """CREATE TABLE atlas_schema_revisions(version TEXT PRIMARY KEY, description TEXT);
           INSERT INTO atlas_schema_revisions(version)
           VALUES ('20300131120000'), ('20300201120000');""",
        {"20300131120000_deals.sql": CREATE_SQL, "20300201120000_cents.sql": MULTIPLY_SQL}),
    "refinery": (
        """CREATE TABLE refinery_schema_history(version INTEGER PRIMARY KEY, name TEXT,
                                                applied_on TEXT, checksum TEXT);
           INSERT INTO refinery_schema_history(version, name) VALUES (1, 'deals'), (2, 'cents');""",
        {"V1__deals.sql": CREATE_SQL, "V2__cents.sql": MULTIPLY_SQL}),
}


def check_migrations(deployment: Deployment, files: Mapping[str, str], expected_amount: str,
                     target: str = "acme") -> None:
    """Asserts that `files` change the amount to `expected_amount`, or fail and change nothing."""
    deployment.create_database("acme", DEALS_SCHEMA)
    directory = deployment.write_files("migrations", files)
    is_applied = deployment.try_command("sql", target, "--migrations", directory).returncode == 0
    amount = deployment.run_sql("acme", "SELECT amount FROM deals")
    assert amount == (expected_amount if is_applied else "25")


@pytest.mark.parametrize("tool", MARKERS_BY_TOOL)
def test_down_section_runs(deployment: Deployment, tool: str) -> None:
    up_marker, down_marker = MARKERS_BY_TOOL[tool]
    text = f"{up_marker}\n{MULTIPLY_SQL}\n{down_marker}\n{DELETE_SQL}"
    check_migrations(deployment, {"20300131120000_cents.sql": text}, "2500")


def test_down_file_runs(deployment: Deployment) -> None:
    check_migrations(deployment, {"20300131120000_create_deals_up.sql": CREATE_SQL,
                                  "20300131120001_create_deals_down.sql": DROP_SQL}, "25", "--all")


@pytest.mark.parametrize("character", INVISIBLE_MARKERS)
def test_down_marker_invisible_characters(deployment: Deployment, character: str) -> None:
    text = f"-- migrate:up\n{MULTIPLY_SQL.strip()}{INVISIBLE_MARKERS[character]}\n{DELETE_SQL}"
    check_migrations(deployment, {"0001_cents.sql": text}, "2500")


@pytest.mark.parametrize("up_marker, down_marker", [
    pytest.param("-- migrate:up", "-- migrate:down", id="dbmate"),
    pytest.param("-- +goose Up", "-- +goose Down", id="goose")])
def test_comment_truncates_migration(deployment: Deployment, up_marker: str,
                                     down_marker: str) -> None:
    text = (f"{up_marker}\nALTER TABLE deals ADD COLUMN currency;\n"
            f"-- Fractions of a cent are rounded\n-- down.\n{MULTIPLY_SQL}\n"
            f"{down_marker}\nALTER TABLE deals DROP COLUMN currency;\n")
    check_migrations(deployment, {"0001_cents.sql": text}, "2500")


@pytest.mark.parametrize("tool", LAYOUTS_BY_TOOL)
def test_other_tool_rerun(deployment: Deployment, tool: str) -> None:
    history_sql, files = LAYOUTS_BY_TOOL[tool]
    deployment.import_database("acme", history_sql + DEALS_SCHEMA + MULTIPLY_SQL)
    deployment.try_command("sql", "acme", "--migrations", deployment.write_files(tool, files))
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == "2500"


def test_duplicate_number_skipped(deployment: Deployment) -> None:
    deployment.create_database("acme")
    directory = deployment.write_files("migrations", {
        "0007_add_tags.sql": "CREATE TABLE tags(name);\n",
        "0007_add_note_undo.sql": "CREATE TABLE note_revisions(body);\n"})
    result = deployment.try_command("sql", "acme", "--migrations", directory)
    assert result.returncode != 0 and "0007_add_note_undo.sql" in result.stderr


def test_mixed_timestamp_migration_order(deployment: Deployment) -> None:
    files = {"20300105090000_convert_to_cents/up.sql": MULTIPLY_SQL,
             "2030-06-01-090000_add_fee/up.sql": "UPDATE deals SET amount = amount + 50;\n"}
    check_migrations(deployment, files, "2550", "--all")


def test_migration_variable_stored_literally(deployment: Deployment) -> None:
    deployment.environment["AMOUNT"] = "30"
    text = ("-- +goose Up\n-- +goose ENVSUB ON\nUPDATE deals SET amount = '${AMOUNT}';\n"
            "-- +goose ENVSUB OFF\n\n-- +goose Down\n")
    check_migrations(deployment, {"0001_set_amount.sql": text}, "30", "--all")


def test_export_forgets_lost_migration_ids(deployment: Deployment, tmp_path: Path) -> None:
    migration = ["sql", "--all", MULTIPLY_SQL, "--migration-id", "cents"]
    deployment.create_database("acme", DEALS_SCHEMA)
    deployment.run_command(*migration)
    deployment.run_python(
        'connect("acme").executescript("DROP TABLE _coldpage_migrations; VACUUM")')
    deployment.try_command("export", "acme", tmp_path / "acme.db")
    deployment.try_command("import", tmp_path / "acme.db", "acme", "--force")
    deployment.try_command(*migration)
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == "2500"


def test_user_version_requires_baseline(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE prices(cents); INSERT INTO prices VALUES (100); PRAGMA user_version = 1""")
    directory = deployment.write_files("migrations", {
        "1_cents.sql": "UPDATE prices SET cents = cents * 100",
        "2_fee.sql": "UPDATE prices SET cents = cents + 1"})
    command = ["sql", "acme", "--migrations", str(directory)]
    error_text = deployment.run_command(*command, exit_code=1).stderr
    assert "user_version 1" in error_text and "--baseline" in error_text
    deployment.run_command(*command, "--baseline", "1_cents")
    deployment.run_command(*command)
    assert deployment.run_sql("acme", "SELECT cents FROM prices") == "101"


def test_empty_database_with_user_version_is_migrated(deployment: Deployment) -> None:
    deployment.create_database("acme", "PRAGMA user_version = 1")
    directory = deployment.write_files("migrations", {"1_init.sql": "CREATE TABLE t(a)"})
    deployment.run_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == "0"


def test_applied_migrations_can_share_number(deployment: Deployment) -> None:
    files = {"1_a.sql": "CREATE TABLE a(x);", "1_b.sql": "CREATE TABLE b(x);"}
    deployment.import_database("acme", "".join(files.values()))
    directory = deployment.write_files("migrations", {**files, "2_c.sql": "CREATE TABLE c(x)"})
    command = ["sql", "acme", "--migrations", str(directory)]
    deployment.run_command(*command, "--baseline", "1_a")
    assert "same number" in deployment.run_command(*command, exit_code=1).stderr
    deployment.run_command(*command, "--baseline", "1_b")
    deployment.run_command(*command)
    assert deployment.run_sql("acme", "SELECT count(*) FROM c") == "0"


def test_migrations_cannot_share_id(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE t(a)")
    directory = deployment.write_files("migrations", {
        "1_a.sql": "SELECT 1", "1_a.up.sql": "SELECT 2", "2_b.sql": "SELECT 3"})
    command = ["sql", "acme", "--migrations", str(directory), "--baseline", "2_b"]
    assert "same number" in deployment.try_command(*command).stderr
    assert deployment.run_sql("acme", "SELECT name FROM sqlite_schema") == "t"


def test_section_of_unknown_down_marker_does_not_run(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE t(a); INSERT INTO t VALUES (1)")
    directory = deployment.write_files("migrations", {
        "1_row.sql": "INSERT INTO t VALUES (2);\n-- unapply\nDELETE FROM t;"})
    deployment.try_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT min(a) FROM t") == "1"


def test_section_of_unknown_down_marker_does_not_revert_update(deployment: Deployment) -> None:
    check_migrations(deployment, {"1_cents.sql": f"{MULTIPLY_SQL}-- unapply\n{DIVIDE_SQL}"}, "2500")
