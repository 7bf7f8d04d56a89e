"""PRAGMA foreign_keys in migration files, and in migrate() of @libsql/client."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment

SCHEMA = """
    CREATE TABLE parent(id INTEGER PRIMARY KEY);
    CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (1), (2), (3); INSERT INTO child SELECT id FROM parent;"""
ENDLESS_SQL = ("WITH RECURSIVE series(n) AS (VALUES (1) UNION ALL SELECT n FROM series) "
               "SELECT count(*) FROM series")
MIGRATE_SOURCE = """
    import { createClient } from "@libsql/client";
    process.on("unhandledRejection", (error) => console.log("unhandled", error.code));
    const client = createClient({ url: process.argv[2] });
    console.log(await client.migrate(process.argv.slice(3)).then(() => "OK", ({ code }) => code));
    client.close();"""


@pytest.mark.parametrize("pragma", [
    "foreign_keys=ON", "main.\"FOREIGN_KEYS\" /* ; */\n('yes')", "foreign_keys == +1"])
def test_pragma_inside_migration_transaction_cascades(deployment: Deployment, pragma: str) -> None:
    sql = f"""
        PRAGMA foreign_keys=OFF;
        BEGIN; PRAGMA {pragma}; REPLACE INTO parent VALUES (1); COMMIT;
        REPLACE INTO parent VALUES (2);
        PRAGMA {pragma};
        BEGIN; PRAGMA foreign_keys=OFF; PRAGMA {pragma}; REPLACE INTO parent VALUES (3); COMMIT;"""
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(SCHEMA + sql)
        assert connection.execute("SELECT id FROM child").fetchall() == [(1,), (2,)]
    deployment.import_database("acme", SCHEMA)
    deployment.run_command("sql", "acme", "--migrations",
                           deployment.write_files("migrations", {"1.sql": sql}))
    assert deployment.run_sql("acme", "SELECT id FROM child") == "1\n2"


def test_ignored_pragma_without_semicolon_fails(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    directory = deployment.write_files("migrations", {
        "1.sql": "PRAGMA foreign_keys=0; BEGIN; PRAGMA foreign_keys=1\nDELETE FROM child; COMMIT"})
    completed = deployment.run_command("sql", "acme", "--migrations", directory, exit_code=None)
    assert "syntax error" in completed.stderr


@pytest.mark.slow
@pytest.mark.parametrize("scheme", ["http", "ws"])
def test_commit_of_migrate_outlasts_query_timeout(deployment: Deployment, scheme: str) -> None:
    node = deployment.start_node("--query-timeout", "2s")
    node.create_database("acme", SCHEMA)
    url = f"{node.url}/db/acme/".replace("http", scheme, 1)
    with deployment.rig.inject_fault("delay", method="PUT", key="*/manifest", delay_ms=2500):
        assert deployment.run_javascript(MIGRATE_SOURCE, url, "DELETE FROM child") == "OK"
    assert deployment.run_sql("acme", "SELECT count(*) FROM child") == "0"


@pytest.mark.parametrize("scheme", ["http", "ws"])
def test_interrupted_migrate_has_unhandled_rejection(deployment: Deployment, scheme: str) -> None:
    node = deployment.start_node("--query-timeout", "2s")
    node.create_database("acme", SCHEMA)
    url = f"{node.url}/db/acme/".replace("http", scheme, 1)
    output = deployment.run_javascript(MIGRATE_SOURCE, url, "DELETE FROM child", ENDLESS_SQL)
    assert deployment.run_sql("acme", "SELECT count(*) FROM child") == "3"
    assert output == "LIMIT_EXCEEDED"


@pytest.mark.parametrize("sql", [
    "PRAGMA foreign_keys=0; SAVEPOINT a; PRAGMA foreign_keys=1; DELETE FROM parent; RELEASE a",
    """PRAGMA foreign_keys=0; SAVEPOINT a; SAVEPOINT a; RELEASE a; SAVEPOINT b; ROLLBACK TO a;
       PRAGMA foreign_keys=1; REPLACE INTO parent VALUES (1); SAVEPOINT c; RELEASE SAVEPOINT "A";
       PRAGMA foreign_keys=1; REPLACE INTO parent VALUES (2)""",
    """SAVEPOINT a; PRAGMA foreign_keys=0; RELEASE a;
       BEGIN; PRAGMA foreign_keys=1; DELETE FROM parent; COMMIT""",
], ids=["on", "nested", "off"])
def test_pragma_inside_migration_savepoint(deployment: Deployment, sql: str) -> None:
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript("PRAGMA foreign_keys=ON;" + SCHEMA + sql)
        expected_count, = connection.execute("SELECT count(*) FROM child").fetchone()
    deployment.import_database("acme", SCHEMA)
    deployment.run_command("sql", "acme", "--migrations",
                           deployment.write_files("migrations", {"1.sql": sql}))
    assert deployment.run_sql("acme", "SELECT count(*) FROM child") == str(expected_count)


@pytest.mark.parametrize("begin_sql, end_sql", [("BEGIN", "COMMIT"), ("SAVEPOINT a", "RELEASE a")])
def test_pragma_outlasts_migration_transaction(deployment: Deployment, begin_sql: str,
                                               end_sql: str) -> None:
    deployment.import_database("acme", SCHEMA)
    template = f"{begin_sql}; PRAGMA foreign_keys=OFF; {end_sql}; {{}}\nDELETE FROM parent"
    directory = deployment.write_files("ambiguous", {"1.sql": template.format("")})
    completed = deployment.try_command("sql", "acme", "--migrations", directory)
    assert completed.returncode != 0 and "line 2 has a write after" in completed.stderr
    deployment.import_database("applied", SCHEMA)
    deployment.run_command("sql", "applied", "--migrations", directory, "--baseline", "1")
    deployment.run_command("sql", "applied", "--migrations", directory)
    deployment.run_command("sql", "acme", "--migrations", deployment.write_files(
        "corrected", {"1.sql": template.format("PRAGMA foreign_keys=ON;")}))
    assert deployment.run_sql("acme", "SELECT count(*) FROM child") == "0"


def test_pragma_of_drizzle_is_not_ambiguous(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    deployment.run_command("sql", "acme", "--migrations", deployment.write_files("migrations", {
        "1.sql": "BEGIN; PRAGMA foreign_keys=OFF;--> statement-breakpoint\n"
                 "COMMIT; REPLACE INTO parent VALUES (1)"}))
    assert deployment.run_sql("acme", "SELECT count(*) FROM child") == "3"


@pytest.mark.parametrize("sql, is_refused", [
    ("""CREATE INDEX i ON child(id); CREATE VIEW v AS SELECT 1; CREATE TABLE t(x); ANALYZE;
        REINDEX; DROP INDEX i; DROP VIEW v""", False),
    ("CREATE INDEX i ON child(id); DROP TABLE parent", True),
    ("ANALYZE; ALTER TABLE parent RENAME TO t", True)], ids=["independent", "drop", "alter"])
def test_pragma_is_ambiguous_only_for_dependent_write(deployment: Deployment, sql: str,
                                                      is_refused: bool) -> None:
    deployment.import_database("acme", SCHEMA)
    completed = deployment.try_command("sql", "acme", "--migrations", deployment.write_files(
        "migrations", {"1.sql": f"BEGIN; PRAGMA foreign_keys=OFF; COMMIT; {sql}"}))
    assert (completed.returncode != 0) == ("has a write after" in completed.stderr) == is_refused
