"""A commit that has locked a second database checks its changes of computed indexes."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process

INDEX_VERSION_BYTES = slice(80, 84)
TABLE_SQL = "CREATE TABLE t(id INTEGER PRIMARY KEY, net, note, total AS (round(net, 2)) STORED)"
WITHOUT_ROWID_SQL = "CREATE TABLE t(id PRIMARY KEY, net, note) WITHOUT ROWID"
FILL_SQL = """WITH ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids LIMIT 3000)
    INSERT OR REPLACE INTO t
    SELECT id * {0}, id / 8.0, zeroblob(iif(id % 97, 100, 5000)) FROM ids"""


def has_index_version() -> bool:
    with closing(open_database("acme")) as connection:
        return any(connection.serialize()[INDEX_VERSION_BYTES])


@pytest.mark.parametrize("index_sql", ["(round(net, 2))", "(note, total)", "(id) WHERE total > 99"])
@pytest.mark.parametrize("table_option", ["", "WITHOUT ROWID"])
@run_in_host_process
def test_computed_entries_keep_index_version(deployment: Deployment, table_option: str,
                                             index_sql: str) -> None:
    connection = open_database("acme")
    connection.executescript(f"""PRAGMA auto_vacuum = FULL; CREATE TABLE first(a);
        {TABLE_SQL} {table_option}; CREATE INDEX i ON t{index_sql}; CREATE TEMP TABLE staged(a)""")
    for sql in (FILL_SQL.format(2), FILL_SQL.format(3), "UPDATE t SET net = 1 WHERE id % 500 = 0",
                "DELETE FROM t WHERE id BETWEEN 900 AND 2000", "DROP TABLE first", "DELETE FROM t"):
        connection.executescript(f"BEGIN IMMEDIATE; {sql}; COMMIT")
        assert has_index_version(), sql


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
@pytest.mark.parametrize("table_sql, index_sql", [
    (TABLE_SQL, "(round(net, 2))"), (TABLE_SQL, "(total)"),
    (TABLE_SQL, "(net) WHERE round(net, 2) = 2.67"),
    (WITHOUT_ROWID_SQL, "(round(net, 2))"),
    (WITHOUT_ROWID_SQL, "(net) WHERE round(net, 2) = 2.67")],
    ids=["expression", "stored", "partial", "without_rowid", "partial_without_rowid"])
def test_entry_copied_to_changed_page_is_checked(deployment: Deployment, table_sql: str,
                                                 index_sql: str) -> None:
    """The connection has created the index, and has changed its pages before the copy."""
    schema_sql = f"{table_sql}; CREATE INDEX i ON t{index_sql};"
    path = deployment.create_file(
        "source.db", f"PRAGMA journal_mode=WAL; {schema_sql} INSERT INTO t VALUES (3001, 2.675, 0)")
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    # SQLite copies the entries of a WITHOUT ROWID table only into an empty one.
    condition = "1" if "WITHOUT" in table_sql else "id IN (3000, 3002)"
    script = f"""{schema_sql} {FILL_SQL.format(2)}; ATTACH '{path}' AS source; BEGIN IMMEDIATE;
        DELETE FROM main.t WHERE {condition}; INSERT INTO main.t SELECT * FROM source.t; COMMIT"""
    deployment.run_python(f"connect('acme').executescript({script!r})")
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
@pytest.mark.parametrize("schema_suffix",
                         ["", "WITHOUT ROWID", "; CREATE INDEX j ON t(round(net))"],
                         ids=["one_index", "without_rowid", "two_indexes"])
def test_copy_of_empty_partial_index_is_checked(deployment: Deployment, schema_suffix: str) -> None:
    """The copying connection never reads the root page of index `i`."""
    schema_sql = f"""CREATE TABLE t(id INTEGER PRIMARY KEY, net, paid) {schema_suffix};
        CREATE INDEX i ON t(id) WHERE round(net, 2) <> paid;"""
    path = deployment.create_file(
        "source.db", f"{schema_sql} INSERT INTO t VALUES (1, 2.675, 2.68)")
    deployment.create_database("acme", schema_sql)
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    script = f"ATTACH '{path}' AS source; INSERT INTO main.t SELECT * FROM source.t"
    deployment.run_python(f"connect('acme').executescript({script!r})")
    assert deployment.run_sql("acme", """SELECT count(*) FROM t WHERE round(net, 2) <> paid;
        PRAGMA integrity_check""") == "1\nok"


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
def test_row_copied_to_overflow_page_is_checked(deployment: Deployment) -> None:
    """The copied row and the deleted one have equal cells in the table and the index."""
    schema_sql = """CREATE TABLE t(id INTEGER PRIMARY KEY, note, net);
        CREATE INDEX i ON t(round(net, 2)); INSERT INTO t VALUES (1, zeroblob(9000), {})"""
    path = deployment.create_file("source.db", schema_sql.format(2.675))
    deployment.create_database("acme", schema_sql.format(2.68))
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    script = f"""ATTACH '{path}' AS source; BEGIN; DELETE FROM main.t;
        INSERT INTO main.t SELECT * FROM source.t; COMMIT"""
    deployment.run_python(f"connect('acme').executescript({script!r})")
    assert deployment.run_sql("acme", """SELECT count(*) FROM t WHERE round(net, 2) = 2.67;
        PRAGMA integrity_check""") == "1\nok"


@pytest.mark.parametrize("uri", ["file:other?vfs=coldpage", "file:{directory}/local.db?vfs=unix"],
                         ids=["coldpage", "file"])
@run_in_host_process
def test_unopened_partial_index_keeps_index_version(deployment: Deployment, uri: str) -> None:
    """A read locks the writable database at `uri`, beside which BEGIN IMMEDIATE is refused."""
    with closing(open_database("acme")) as connection:
        connection.executescript(f"""{TABLE_SQL}; CREATE TABLE events(id);
            CREATE INDEX i ON t(id) WHERE round(net) > 99""")
    connection = open_database("acme")
    connection.execute("ATTACH ? AS other", [uri.format(directory=deployment.work_directory)])
    connection.executescript("CREATE TABLE other.settings(a)")
    for sql in ("INSERT INTO events VALUES (1)", "INSERT INTO t VALUES (1, 1, 0)",
                "INSERT INTO t VALUES (2, 100, 0)"):
        connection.executescript(f"BEGIN; SELECT * FROM settings; {sql}; COMMIT")
        assert has_index_version(), sql


@pytest.mark.parametrize("sql", ["ALTER TABLE t ADD status", "UPDATE t SET net = 2.5",
                                 "UPDATE t SET net = 2"], ids=["definition", "overflow", "control"])
@run_in_host_process
def test_change_outside_leaves_keeps_index_version(deployment: Deployment, sql: str) -> None:
    connection = open_database("acme")
    connection.executescript(f"""CREATE TABLE t(note, net); CREATE INDEX i ON t(round(net, 2));
        INSERT INTO t VALUES (zeroblob(9000), 1.5); CREATE TEMP TABLE staged(a);
        BEGIN IMMEDIATE; {sql}; COMMIT""")
    assert has_index_version()
