"""Wrong results of computed indexes. SQLite gives each on a local file too."""

import sqlite3

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(
    sqlite3.sqlite_version_info >= (3, 44),
    reason="needs a Python whose SQLite rounds 2.675 to 2.68, as 3.40.1 does")

ROUND_SCHEMA = "CREATE TABLE t(net); CREATE INDEX i ON t(round(net, 2));"
LOWER_SCRIPT = """CREATE TABLE t(name TEXT); CREATE INDEX i ON t(lower(name));
    INSERT INTO t VALUES ('É')"""
LOWER_QUERY = "SELECT count(*) FROM t WHERE lower(name) = lower('É')"
REPLACE_LOWER = "connection.create_function('lower', 1, str.lower, deterministic=True)\n"


def run_program(deployment: Deployment, program: str, is_local: bool = False,
                has_bundled_sqlite: bool = True) -> str:
    """Runs `program` with a `connection` to the database acme, or to the file local.db."""
    deployment.environment["LD_LIBRARY_PATH"] = (
        str(deployment.bundled_sqlite_directory) if has_bundled_sqlite else "")
    opener = (f"sqlite3.connect('{deployment.work_directory}/local.db', isolation_level=None)"
              if is_local else "connect('acme')")
    return deployment.run_python(f"connection = {opener}\n{program}").stdout.strip()


def format_script(script: str, query: str = "SELECT 1") -> str:
    """Returns a program that runs `script`, and prints the first value of `query`."""
    return (f"connection.executescript({script!r})\n"
            f"print(connection.execute({query!r}).fetchone()[0])\n")


@pytest.mark.parametrize("script, later_script, query, expected_count", [
    (ROUND_SCHEMA + "INSERT INTO t VALUES (2.675)", "",
     "SELECT count(*) FROM t WHERE round(net, 2) = round(2.675, 2)", "1"),
    ("CREATE VIRTUAL TABLE f USING fts5(net); INSERT INTO f VALUES (0.1 + 0.2)",
     "DELETE FROM f", "SELECT count(*) FROM f('30000000000000004')", "0")],
    ids=["expression", "full_text"])
def test_older_sqlite_opens_file(deployment: Deployment, script: str,
                                 later_script: str, query: str, expected_count: str) -> None:
    run_program(deployment, format_script(script))
    deployment.run_command("export", "acme", deployment.work_directory / "local.db")
    assert run_program(deployment, format_script(later_script, query), is_local=True,
                       has_bundled_sqlite=False) == expected_count


@pytest.mark.parametrize("writer, reader", [(REPLACE_LOWER, ""), ("", REPLACE_LOWER)],
                         ids=["writer", "reader"])
def test_one_connection_replaces_text_function(deployment: Deployment, writer: str,
                                               reader: str) -> None:
    run_program(deployment, writer + format_script(LOWER_SCRIPT))
    assert run_program(deployment, reader + format_script("", LOWER_QUERY)) == "1"


def test_update_without_replaced_text_function(deployment: Deployment) -> None:
    run_program(deployment, REPLACE_LOWER + format_script("""
        CREATE TABLE t(name TEXT, note, key AS (lower(name)) STORED UNIQUE);
        INSERT INTO t VALUES ('É', 0)"""))
    program = format_script("UPDATE t SET note = 1", "PRAGMA integrity_check")
    assert run_program(deployment, program) == "ok"


@pytest.mark.parametrize("prefix", ["", "BEGIN;"], ids=["autocommit", "transaction"])
def test_function_is_replaced_after_lookup(deployment: Deployment,
                                           prefix: str) -> None:
    """Python rounds 2.5 to 2, and SQLite to 3."""
    run_program(deployment, format_script(
        "CREATE TABLE t AS SELECT 2.5 AS a; CREATE INDEX i ON t(round(a))"))
    query = "SELECT count(*) FROM t WHERE round(a) = round(2.5)"
    program = (format_script(prefix, query)
               + "connection.create_function('round', 1, round, deterministic=True)\n"
               + f"print(connection.execute({query!r}).fetchone()[0])")
    assert run_program(deployment, program) == "1\n1"


def test_transaction_reads_copied_entries(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", ROUND_SCHEMA + "INSERT INTO t VALUES (2.675)")
    program = format_script(
        f"ATTACH '{path}' AS source; BEGIN; {ROUND_SCHEMA}"
        "INSERT INTO main.t SELECT * FROM source.t",
        "SELECT count(*) FROM main.t WHERE round(net, 2) = 2.67")
    assert run_program(deployment, program) == "1"


def test_transaction_reads_updated_stored_value(deployment: Deployment) -> None:
    run_program(deployment, format_script("""
        CREATE TABLE t(net, note, total AS (round(net, 2)) STORED);
        INSERT INTO t VALUES (2.675, 0)"""), has_bundled_sqlite=False)
    program = format_script("BEGIN; CREATE INDEX i ON t(total); UPDATE t SET note = 1",
                            "SELECT count(*) FROM t WHERE total = 2.67")
    assert run_program(deployment, program) == "1"


def test_host_updates_stored_input_of_own_function(deployment: Deployment) -> None:
    prefix = "connection.create_function('normalize', 1, str, deterministic=True)\n"
    run_program(deployment, prefix + format_script("""
        CREATE TABLE t(net, note, total AS (round(net, 2)) STORED);
        CREATE INDEX i ON t(normalize(total)); INSERT INTO t VALUES (2.675, 0)"""),
                has_bundled_sqlite=False)
    program = prefix + format_script("UPDATE t SET note = 1", "PRAGMA integrity_check")
    assert run_program(deployment, program) == "ok"


def test_virtual_child_key_selects_other_parent(deployment: Deployment) -> None:
    script = """CREATE TABLE tiers(id, price UNIQUE); INSERT INTO tiers VALUES (1, 1.0), (2, 1.01);
        CREATE TABLE orders(net, price AS (round(net, 2)) REFERENCES tiers(price));
        INSERT INTO orders VALUES (1.005)"""
    query = "SELECT id FROM orders JOIN tiers USING (price)"
    assert run_program(deployment, format_script(script, query),
                       has_bundled_sqlite=False) == "2"
    assert run_program(deployment, format_script("", query)) == "2"
