"""`sql --migrations` writes before the STORED columns of another SQLite version are recomputed."""

import sqlite3

import pytest

from support.deployment import Deployment

pytestmark = [
    pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                       reason="needs the rounding of 3.40.1"),
    pytest.mark.parametrize("uses_directory", [True, False], ids=["directory", "control"])]


def migrate_host_database(deployment: Deployment, uses_directory: bool, sql: str) -> None:
    deployment.run_python("""connect("acme").executescript('''
        CREATE TABLE t(id INTEGER PRIMARY KEY, net, total AS (round(net, 2)) STORED);
        CREATE INDEX i ON t(total); INSERT INTO t VALUES (1, 2.675);
        CREATE VIRTUAL TABLE f USING fts5(total, content=t); INSERT INTO f(f) VALUES ('rebuild')
        ''')""")
    directory = deployment.write_files("migrations", {"0001_backfill.sql": sql})
    deployment.run_command("sql", "--all",
                           *(["--migrations", directory] if uses_directory else [sql]))


def test_migration_corrupts_full_text(deployment: Deployment, uses_directory: bool) -> None:
    migrate_host_database(deployment, uses_directory,
                          "ALTER TABLE t ADD COLUMN currency; UPDATE t SET currency = 'EUR'")
    assert deployment.start_node().run_sql(
        "acme", "CREATE TABLE later(x)",
        """SELECT total, (SELECT count(*) FROM f('"2.67"')) FROM t""") == [(2.67, 1)]


def test_migration_copies_stale_value(deployment: Deployment, uses_directory: bool) -> None:
    migrate_host_database(deployment, uses_directory,
                          "CREATE TABLE totals AS SELECT DISTINCT total FROM t")
    assert deployment.start_node().run_sql(
        "acme", "CREATE TABLE later(x)", "SELECT id FROM t JOIN totals USING (total)") == [(1,)]


def test_migration_corrupts_index(deployment: Deployment, uses_directory: bool) -> None:
    """The DELETE looks up each row in the index that the UPDATE has left stale."""
    migrate_host_database(deployment, uses_directory, """
        ALTER TABLE t ADD COLUMN currency; UPDATE t SET currency = 'EUR';
        DELETE FROM t WHERE id NOT IN (SELECT id FROM t AS other WHERE other.total = t.total
                                       ORDER BY id LIMIT 1)""")
    assert deployment.run_sql("acme", "SELECT count(*) FROM t NOT INDEXED") == "1"


def test_migration_misses_rows(deployment: Deployment, uses_directory: bool) -> None:
    migrate_host_database(deployment, uses_directory, """
        ALTER TABLE t ADD COLUMN currency; UPDATE t SET currency = 'EUR';
        CREATE TABLE totals AS SELECT DISTINCT currency, total FROM t NOT INDEXED;
        DELETE FROM totals WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.total = totals.total)""")
    assert deployment.run_sql("acme", "SELECT * FROM totals") == "EUR|2.67"
