"""The rebuild of an index on a VIRTUAL parent key must give no child row another parent."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment
from support.node_limits import make_series

COLUMNS = "id TEXT, net, price TEXT AS (round(net, 2)) UNIQUE"
PARENT_SCHEMAS = {
    "old_statistics": f"CREATE TABLE t({COLUMNS}); INSERT INTO t VALUES ('a', 1); ANALYZE",
    "second_index": f"CREATE TABLE t({COLUMNS}); CREATE INDEX i ON t(price COLLATE NOCASE)",
    "collated_key": f"CREATE TABLE t({COLUMNS}, PRIMARY KEY(id COLLATE NOCASE)) WITHOUT ROWID",
    "control": f"CREATE TABLE t({COLUMNS})"}


@pytest.mark.slow
@pytest.mark.parametrize("schema_name", PARENT_SCHEMAS)
def test_import_accepts_large_parent_table(deployment: Deployment, schema_name: str) -> None:
    deployment.import_database("acme", f"""
        {PARENT_SCHEMAS[schema_name]};
        {make_series(20000)} INSERT INTO t
        SELECT row_number() OVER (), 10 + row_number() OVER () FROM series;
        CREATE TABLE orders(price REFERENCES t(price)); INSERT INTO orders SELECT price FROM t;
        INSERT INTO t VALUES ('z', 2.675)""")
    assert deployment.run_sql("acme", "PRAGMA foreign_key_check; PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("collation", ["reverse", "NOCASE"], ids=["application", "control"])
def test_import_accepts_collated_child_table(deployment: Deployment, collation: str) -> None:
    path = deployment.work_directory / "source.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.create_collation("reverse", lambda left, right: (left < right) - (left > right))
        connection.executescript(f"""
            CREATE TABLE t({COLUMNS}); INSERT INTO t VALUES ('a', 1), ('z', 2.675);
            CREATE TABLE orders(name COLLATE {collation} PRIMARY KEY, price REFERENCES t(price))
            WITHOUT ROWID; INSERT INTO orders VALUES ('first', '1.0')""")
    deployment.run_command("import", path, "acme")
    assert deployment.run_sql("acme", "SELECT id FROM t WHERE price = '2.67'") == "z"


def format_tiers(definition: str, referenced_id: int) -> str:
    """The key of row 1 changes from 1.02 to 1.01, and that of row 2 from 1.01 to 1.0."""
    key = "price, id" if "UNIQUE (id, price)" in definition else "price"
    return f"""
        CREATE TABLE tiers(id INTEGER, net, price AS (round(net, 2)), {definition};
        CREATE TABLE orders(id, price, FOREIGN KEY ({key}) REFERENCES tiers({key})
                            ON DELETE CASCADE);
        INSERT INTO tiers VALUES (1, 1.015), (2, 1.005), (3, 7.5);
        INSERT INTO orders SELECT id, price FROM tiers WHERE id = {referenced_id};
        INSERT INTO orders VALUES (NULL, NULL), (99, 99)"""


@pytest.mark.parametrize("definition", [
    "UNIQUE (price))", "UNIQUE (id, price))", "UNIQUE (price), PRIMARY KEY (id))",
    "CHECK (net > 0)); CREATE UNIQUE INDEX i ON tiers(price DESC)",
    "UNIQUE (price), PRIMARY KEY (id)) WITHOUT ROWID",
    "UNIQUE (id, price), PRIMARY KEY (id)) WITHOUT ROWID"])
def test_import_keeps_virtual_parent(deployment: Deployment, definition: str) -> None:
    path = deployment.create_file("changed.db", format_tiers(definition, 2))
    result = deployment.run_command("import", path, "changed", exit_code=1)
    assert "make that an ordinary column" in result.stderr
    deployment.import_database("acme", format_tiers(definition, 3))
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


def test_node_keeps_virtual_parent(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", format_tiers("UNIQUE (price))", 2))
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    node = deployment.start_node()
    assert "ordinary column" in str(node.send_sql("acme", "DELETE FROM tiers WHERE id = 1").error)
    node.run_sql("acme", "CREATE TABLE other(a)")
    assert deployment.run_sql("acme", "SELECT count(*) FROM orders WHERE id = 2") == "1"
    node.run_sql("acme", "REINDEX")
    assert node.run_sql("acme", "SELECT id FROM tiers WHERE price = 1.01") == [(1,)]
