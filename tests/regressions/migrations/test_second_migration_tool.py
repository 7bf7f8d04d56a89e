"""A file runs once although another tool also migrates the database."""

import hashlib
import json
from pathlib import Path

import pytest

from support.deployment import Deployment

FIRST_ID, SECOND_ID = "20300101000000_init", "20300102000000_cents"
INIT_SQL = "CREATE TABLE deals AS SELECT 5 AS amount"
CENTS_SQL = "UPDATE deals SET amount = amount * 100"
MIGRATOR_SOURCE = """
import { createClient } from "@libsql/client";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
const [url, migrationsFolder, migrationsTable] = process.argv.slice(2);
await migrate(drizzle(createClient({ url })), { migrationsFolder, migrationsTable });
"""


def write_drizzle_directory(deployment: Deployment, *scripts: str) -> Path:
    entries = [{"tag": f"000{index}_a", "when": 1_800_000_000_000 + index, "breakpoints": True}
               for index in range(len(scripts))]
    return deployment.write_files("drizzle", {
        "meta/_journal.json": json.dumps({"entries": entries}),
        **{f"{entry['tag']}.sql": sql for entry, sql in zip(entries, scripts)}})


@pytest.mark.parametrize("options", [[], ["--on-nodes"]], ids=["command", "nodes"])
@pytest.mark.parametrize("table_name", ["__drizzle_migrations", "applied files"])
def test_drizzle_and_coldpage_alternate(deployment: Deployment, options: list[str],
                                        table_name: str) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    url = f"{node.url}/db/acme/"
    directory = write_drizzle_directory(deployment, INIT_SQL)
    command: list[str | Path] = ["sql", "--all", "--migrations", directory, *options]
    deployment.run_javascript(MIGRATOR_SOURCE, url, directory, table_name)
    deployment.run_command(*command, "--baseline", "0000_a")
    write_drizzle_directory(deployment, INIT_SQL, CENTS_SQL)
    deployment.run_javascript(MIGRATOR_SOURCE, url, directory, table_name)
    assert "--baseline 0001_a" in deployment.run_command(*command, exit_code=1).stderr
    deployment.run_command(*command, "--baseline", "0001_a")
    # The third file has the hash of the second.
    write_drizzle_directory(deployment, INIT_SQL, CENTS_SQL, CENTS_SQL)
    deployment.run_command(*command)
    if table_name == "__drizzle_migrations":
        deployment.run_javascript(MIGRATOR_SOURCE, url, directory, table_name)
    assert node.run_sql("acme", "SELECT amount FROM deals") == [(50_000,)]


def test_drizzle_with_renamed_table_repeats_file(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    directory = write_drizzle_directory(deployment, INIT_SQL)
    arguments: list[str | Path] = [f"{node.url}/db/acme/", directory, "applied files"]
    deployment.run_javascript(MIGRATOR_SOURCE, *arguments)
    deployment.run_command("sql", "acme", "--migrations", directory, "--baseline", "0000_a")
    write_drizzle_directory(deployment, INIT_SQL, CENTS_SQL)
    deployment.run_command("sql", "acme", "--migrations", directory)
    deployment.run_javascript(MIGRATOR_SOURCE, *arguments)
    assert node.run_sql("acme", "SELECT amount FROM deals") == [(500,)]


@pytest.mark.parametrize("columns", [
    "id SERIAL PRIMARY KEY, hash text NOT NULL, created_at numeric",
    "id INTEGER PRIMARY KEY, hash TEXT NOT NULL, path TEXT, created_at NUMERIC"
], ids=["other_directory", "application"])
def test_table_with_hash_of_applied_file_stays_unchanged(deployment: Deployment,
                                                         columns: str) -> None:
    deployment.create_database("acme", f"""{INIT_SQL}; CREATE TABLE files({columns});
        INSERT INTO files(hash) VALUES ('{hashlib.sha256(INIT_SQL.encode()).hexdigest()}')""")
    directory = write_drizzle_directory(deployment, INIT_SQL, CENTS_SQL)
    deployment.run_command("sql", "acme", "--migrations", directory, "--baseline", "0000_a")
    deployment.run_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT amount, count(*) FROM deals, files") == "500|1"


@pytest.mark.parametrize("table_name, columns, is_applied", [
    ("__drizzle_migrations", f"'{hashlib.sha256(CENTS_SQL.encode()).hexdigest()}' hash", True),
    ("_prisma_migrations", f"'{SECOND_ID}' migration_name, NULL rolled_back_at", True),
    ("_prisma_migrations", f"'{SECOND_ID}' migration_name, 1 rolled_back_at", False),
    ("schema_migrations", "'20300102000000' version", True),
    ("app_migrations", f"'{SECOND_ID}.sql' name", True),
    ("schema_migrations", "'20300101000000' version", False),
    ("flyway_schema_history", f"'{SECOND_ID}.sql' script, 1 success", True),
    ("flyway_schema_history", f"'{SECOND_ID}.sql' script, 0 success", False)])
def test_history_of_other_tool_is_compared(deployment: Deployment, table_name: str, columns: str,
                                           is_applied: bool) -> None:
    deployment.create_database("acme", f"{INIT_SQL}; CREATE TABLE {table_name} AS SELECT {columns}")
    directory = deployment.write_files(
        "migrations", {f"{FIRST_ID}.sql": INIT_SQL, f"{SECOND_ID}.sql": CENTS_SQL})
    deployment.run_command("sql", "acme", "--migrations", directory, "--baseline", FIRST_ID)
    deployment.run_command("sql", "acme", "--migrations", directory, exit_code=int(is_applied))
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == ("5" if is_applied else "500")


@pytest.mark.parametrize("table_name, columns", [
    ("_prisma_migrations", f"'{SECOND_ID}' migration_name, NULL finished_at, NULL rolled_back_at"),
    ("atlas_schema_revisions", "'20300102000000' version, 0 applied, 1 total"),
    ("schema_migrations", "20300102000000 version, 1 dirty")])
def test_unfinished_attempt_gets_no_baseline_advice(deployment: Deployment, table_name: str,
                                                    columns: str) -> None:
    deployment.create_database("acme", f"{INIT_SQL}; CREATE TABLE {table_name} AS SELECT {columns}")
    directory = deployment.write_files(
        "migrations", {f"{FIRST_ID}.sql": INIT_SQL, f"{SECOND_ID}.sql": CENTS_SQL})
    command: list[str | Path] = ["sql", "acme", "--migrations", directory]
    deployment.run_command(*command, "--baseline", FIRST_ID)
    errors = deployment.run_command(*command, exit_code=1).stderr
    assert f"unfinished attempt of migration {SECOND_ID}" in errors and "--baseline" not in errors
    deployment.run_sql("acme", f"DELETE FROM {table_name}")
    deployment.run_command(*command)
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == "500"


def test_drizzle_table_of_other_directory_stays_unchanged(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE plugin(id SERIAL PRIMARY KEY, hash text NOT NULL, created_at numeric);
        INSERT INTO plugin VALUES (NULL, 'other', 1)""")
    directory = write_drizzle_directory(deployment, INIT_SQL, CENTS_SQL)
    deployment.run_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT count(*) FROM plugin") == "1"


@pytest.mark.parametrize("time_sql, is_applied", [("datetime()", True), ("'2020-01-01'", False)])
def test_short_number_counts_after_baseline(deployment: Deployment, time_sql: str,
                                            is_applied: bool) -> None:
    """An earlier row can belong to another directory."""
    deployment.create_database(
        "acme", f"{INIT_SQL}; CREATE TABLE goose_db_version(id, version_id, is_applied, tstamp)")
    directory = deployment.write_files("goose", {"01_a.sql": INIT_SQL, "02_b.sql": CENTS_SQL})
    deployment.run_command("sql", "acme", "--migrations", directory, "--baseline", "01_a")
    deployment.run_sql("acme", f"""INSERT INTO goose_db_version
        VALUES (2, 1, 1, datetime()), (3, 2, 1, {time_sql})""")
    deployment.run_command("sql", "acme", "--migrations", directory, exit_code=int(is_applied))


def test_undated_short_number_runs_again(deployment: Deployment) -> None:
    deployment.create_database(
        "acme", f"{INIT_SQL}; CREATE TABLE schema_migrations AS SELECT 1 version, 0 dirty")
    directory = deployment.write_files("other", {"01_a.sql": INIT_SQL, "02_b.sql": CENTS_SQL})
    deployment.run_command("sql", "acme", "--migrations", directory, "--baseline", "01_a")
    deployment.run_sql("acme", f"{CENTS_SQL}; UPDATE schema_migrations SET version = 2")
    deployment.try_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == "500"


@pytest.mark.parametrize("separator", [
    "\n--> statement-breakpoint\n", "--> statement-breakpoint\r\n", ";--> statement-breakpoint ",
    " -- comment\n/* --> statement-breakpoint */--> statement-breakpoint\n" * 2])
def test_breakpoint_ends_statement(deployment: Deployment, separator: str) -> None:
    deployment.create_database("acme")
    directory = write_drizzle_directory(deployment, separator.join([
        "CREATE TABLE stages(name)", "INSERT INTO stages VALUES ('--> statement-breakpoint')", ""]))
    deployment.run_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT name FROM stages") == "--> statement-breakpoint"
