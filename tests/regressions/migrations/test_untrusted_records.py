"""A tenant can write its migration records. That fails at most its own migration."""

import json

import pytest

from support.deployment import Deployment
from support.expensive_sql import COUNTER

INCREMENT_SQL = "UPDATE deals SET amount = amount + 1"


@pytest.fixture(autouse=True)
def create_tenant(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE deals(amount); INSERT INTO deals VALUES (0)")


def apply_directory(deployment: Deployment, *options: str, exit_code: int = 0,
                    **sql_by_id: str) -> str:
    directory = deployment.write_files(
        "migrations", {f"{name}.sql": sql for name, sql in sql_by_id.items()})
    return deployment.run_command("sql", "--all", "--migrations", directory, *options,
                                  exit_code=exit_code).stderr


@pytest.mark.parametrize("tenant_sql", [
    "CREATE TRIGGER t BEFORE INSERT ON _coldpage_migrations BEGIN SELECT RAISE(IGNORE); END",
    """CREATE TRIGGER t AFTER INSERT ON _coldpage_migrations BEGIN
         UPDATE _coldpage_migrations SET id = random() WHERE id = NEW.id; END""",
    """CREATE TRIGGER t AFTER INSERT ON _coldpage_migrations BEGIN
         DELETE FROM _coldpage_migrations WHERE id != NEW.id; DELETE FROM sqlite_sequence; END""",
    """ALTER TABLE _coldpage_migrations RENAME TO other;
       ALTER TABLE other RENAME TO _COLDPAGE_MIGRATIONS"""],
    ids=["ignored", "changed", "earlier_deleted", "letter_case"])
def test_migration_needs_readable_record(deployment: Deployment, tenant_sql: str) -> None:
    apply_directory(deployment, V1="CREATE TABLE tags(name)")
    deployment.run_sql("acme", tenant_sql)
    errors = apply_directory(deployment, exit_code=1, V2=INCREMENT_SQL)
    assert "does not keep the migration's record" in errors
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == "0"


def test_id_with_nul_is_refused(deployment: Deployment) -> None:
    node = deployment.start_node()
    for body in ({"sql": INCREMENT_SQL, "migration_id": "a\0b"},
                 {"migrations": [{"id": "a\0b", "sql": INCREMENT_SQL}]}):
        assert node.send_request("POST", "/admin/jobs/sql", json.dumps(body).encode()).status == 400


def test_long_id_is_ignored(deployment: Deployment) -> None:
    apply_directory(deployment, V1="CREATE TABLE tags(name)")
    deployment.run_sql(
        "acme", "INSERT INTO _coldpage_migrations VALUES (printf('%.*c', 200000, '1'), '', '')")
    apply_directory(deployment, V2=INCREMENT_SQL)
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == "1"


def test_view_is_not_read(deployment: Deployment) -> None:
    deployment.run_sql("acme", "CREATE VIEW _coldpage_migrations(id, sql_hash) AS "
                       "SELECT json('malformed'), ''")
    assert deployment.run_command("sql", "--all", "SELECT amount FROM deals").stdout == "acme|0\n"
    assert "view" in apply_directory(deployment, exit_code=1, V1=INCREMENT_SQL)
    deployment.run_sql("acme", "DROP VIEW _coldpage_migrations")
    apply_directory(deployment)


def test_only_needed_records_are_bounded(deployment: Deployment) -> None:
    apply_directory(deployment, V1="CREATE TABLE tags(name)")
    deployment.run_sql("acme", f"""{COUNTER} INSERT INTO _coldpage_migrations
        SELECT hex(randomblob(8)), printf('%100000d', 1), '' FROM counter LIMIT 90""")
    assert "exceed 8388608 bytes" in apply_directory(deployment, "--status", exit_code=1)
    deployment.run_command("sql", "--all", INCREMENT_SQL)
    apply_directory(deployment, V2=INCREMENT_SQL + " -- again")
    assert deployment.run_sql("acme", "SELECT amount FROM deals") == "2"


def test_stored_error_omits_trigger_message(deployment: Deployment) -> None:
    apply_directory(deployment, V1="CREATE TABLE tags(name)")
    deployment.run_sql("acme", """CREATE TRIGGER t BEFORE INSERT ON _coldpage_migrations
                                  BEGIN SELECT RAISE(ABORT, 'private text'); END""")
    deployment.start_node()
    assert "private" not in apply_directory(deployment, "--on-nodes", exit_code=1, V2=INCREMENT_SQL)
