"""A recomputation of STORED columns beside indexes and columns that need the application."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")

TOTAL = "total REAL AS (round(net, 2)) STORED"
TABLE = f"(id INTEGER PRIMARY KEY, net, name TEXT, {TOTAL});"
SCHEMAS = {
    "function": TABLE + "CREATE INDEX j ON t(normalize(name), net)",
    "collation": TABLE + "CREATE INDEX j ON t(name COLLATE reversed, net)",
    "replaced": TABLE + "CREATE INDEX j ON t(lower(name), net)",
    "first_column": f"(name TEXT, id, net, {TOTAL}); CREATE INDEX j ON t(lower(name))",
    "constraint": f"(id INTEGER PRIMARY KEY, name TEXT COLLATE reversed UNIQUE, net, {TOTAL})",
    "virtual_constraint": f"""(id PRIMARY KEY, name TEXT, net, {TOTAL} UNIQUE,
                               key AS (lower(name)) UNIQUE) WITHOUT ROWID""",
    "virtual_function": f"""(id INT, net REAL, name TEXT, key TEXT AS (normalize(name)) NOT NULL,
                             bytes BLOB AS (CAST(key AS BLOB)), {TOTAL}) STRICT""",
    "virtual_input": "(id, name, net, rounded AS (round(net, 2)), total AS ([Rounded]) STORED)",
    "virtual_beside_total": f"""(id INTEGER PRIMARY KEY, net, name, successor AS (id + 1), {TOTAL},
                                 UNIQUE (successor, total, name))""",
    "virtual_beside_input": f"""(id INTEGER PRIMARY KEY, net, name, successor AS (id + 1), {TOTAL},
                                 UNIQUE (successor, net, name))""",
    "virtual_beside_foreign_key": f"""(id INTEGER PRIMARY KEY, parent_id REFERENCES t, net, name,
                                       successor AS (id + 1) UNIQUE, {TOTAL})""",
    # The new key of the first row is the old key of the second.
    "transient_conflict": f"(id INTEGER PRIMARY KEY, net, name UNIQUE, {TOTAL} UNIQUE)",
    "transient_index_conflict": TABLE + "CREATE UNIQUE INDEX j ON t(total)",
    "replaced_beside_total": TABLE + "CREATE INDEX j ON t(lower(name), total)",
    "named_constraints": f"""(id INTEGER CONSTRAINT a PRIMARY KEY DESC ON CONFLICT FAIL, net, name,
        "unique" DEFAULT 'UNIQUE', {TOTAL}, CONSTRAINT b UNIQUE ((net), total) ON CONFLICT REPLACE
        UNIQUE (name COLLATE reversed)) -- UNIQUE (id)\n""",
    # The table has the ascending order of the UNIQUE constraint.
    "merged_primary_key": f"(id UNIQUE, net, name, {TOTAL}, PRIMARY KEY (id DESC)) WITHOUT ROWID",
    "only_key_columns": f"""(id, name TEXT, net, {TOTAL}, key AS (lower(name)) UNIQUE,
                             PRIMARY KEY (id, name, net)) WITHOUT ROWID""",
    "only_unique_columns":
        f"(id INTEGER PRIMARY KEY, name TEXT COLLATE reversed UNIQUE, net UNIQUE, {TOTAL})",
    "constraint_without_rowid":
        f"(id PRIMARY KEY, name TEXT COLLATE reversed UNIQUE, net, {TOTAL}) WITHOUT ROWID"}


def connect_application(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path)
    for name in "normalize", "lower":
        connection.create_function(name, 1, str.lower, deterministic=True)
    connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
    return connection


@pytest.mark.parametrize("schema_name", SCHEMAS)
def test_recomputation_keeps_indexes(deployment: Deployment, schema_name: str) -> None:
    path = deployment.work_directory / "source.db"
    with closing(connect_application(path)) as connection:
        connection.executescript(f"""
            CREATE TABLE events(id); CREATE TABLE t{SCHEMAS[schema_name]};
            CREATE INDEX i ON t(total);
            INSERT INTO t(id, net, name) VALUES (1, 1.015, char(196)), (2, 1.005, 'b')""")
        expected_schema = connection.execute("SELECT * FROM sqlite_schema").fetchall()
    deployment.run_command("import", path, "imported")
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('copied'))")
    deployment.run_sql("copied", "INSERT INTO events VALUES (1)")
    for database_name in "imported", "copied":
        deployment.run_command("export", database_name, path, "--force")
        with closing(connect_application(path)) as connection:
            assert connection.execute("SELECT * FROM sqlite_schema").fetchall() == expected_schema
            assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            totals = connection.execute("SELECT total FROM t ORDER BY id").fetchall()
            assert totals == [(1.01,), (1.0,)]


@pytest.mark.parametrize("constraint", [" UNIQUE ON CONFLICT REPLACE)",
                                        "); CREATE UNIQUE INDEX i ON t(total)"])
def test_recomputation_with_equal_keys_is_undone(deployment: Deployment, constraint: str) -> None:
    """The repair of table `u` commits in the same transaction."""
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(net, gross AS (net * 2), {TOTAL}{constraint};
        CREATE TABLE u(net, {TOTAL} UNIQUE); INSERT INTO u VALUES (2.675);
        INSERT INTO t VALUES (1.005), (2.675), (2.67)""")
    assert "UNIQUE constraint" in deployment.run_command("import", path, "acme", exit_code=1).stderr
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    assert deployment.run_sql("acme", """CREATE TABLE other(a); SELECT total FROM u;
        SELECT gross, total FROM t ORDER BY rowid; PRAGMA integrity_check""").split() == [
            "2.67", "2.01|1.01", "5.35|2.68", "5.34|2.67", "ok"]


@pytest.mark.parametrize("definition", [
    TABLE + "CREATE INDEX j ON t(lower(name), total)",
    TABLE + "CREATE INDEX j ON t(lower(name)) WHERE total > 1",
    f"(id, net, name TEXT, key AS (lower(name)), {TOTAL}, UNIQUE (key, total))"],
    ids=["key", "condition", "constraint"])
def test_recomputation_refuses_to_replace_application_keys(deployment: Deployment,
                                                           definition: str) -> None:
    path = deployment.work_directory / "source.db"
    with closing(connect_application(path)) as connection:
        connection.executescript(f"""
            CREATE TABLE events(id); CREATE TABLE t{definition}; CREATE INDEX i ON t(total);
            INSERT INTO t(id, net, name) VALUES (1, 1.015, char(196)), (2, 1.005, 'b')""")
    result = deployment.run_command("import", path, "imported", exit_code=1)
    assert "make that an ordinary column" in result.stderr
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('copied'))")
    deployment.run_sql("copied", "INSERT INTO events VALUES (1)")
    deployment.run_command("export", "copied", path, "--force")
    with closing(connect_application(path)) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        totals = connection.execute("SELECT total FROM t ORDER BY id").fetchall()
        assert totals == [(1.02,), (1.01,)]


def test_recomputation_resolves_long_conflict_chain(deployment: Deployment) -> None:
    """The new key of each row is the old key of the next."""
    deployment.import_database("acme", """
        CREATE TABLE t(id INTEGER PRIMARY KEY, net,
                       cents AS (round(round(net, 2) * 100) - id) STORED UNIQUE);
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 1000)
        INSERT INTO t SELECT n, 2.675 FROM s""")
    assert deployment.run_sql("acme", """PRAGMA integrity_check;
        SELECT count(*) FROM t WHERE cents = 267 - id""").split() == ["ok", "1000"]
