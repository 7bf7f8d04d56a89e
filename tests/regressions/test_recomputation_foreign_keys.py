"""Foreign keys on generated columns, in a file of SQLite 3.40.1."""

import sqlite3

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")


@pytest.mark.parametrize("net", [2.68, 7.5], ids=["shared_component", "control"])
def test_import_recomputes_unreferenced_composite_key(deployment: Deployment, net: float) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(product, net, price AS (round(net, 2)) STORED, UNIQUE (product, price));
        CREATE TABLE orders(product, price,
                            FOREIGN KEY (product, price) REFERENCES t(product, price));
        INSERT INTO t VALUES ('a', {net}), ('b', 2.675); INSERT INTO orders VALUES ('a', {net})""")
    assert deployment.run_sql("acme", "PRAGMA foreign_key_check; PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("net", [2.675, 7.5], ids=["recomputed", "control"])
def test_import_recomputes_child_key_with_null(deployment: Deployment, net: float) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE offers(code, price, PRIMARY KEY (code, price));
        CREATE TABLE t(code, net, price AS (round(net, 2)) STORED,
                       FOREIGN KEY (code, price) REFERENCES offers);
        CREATE INDEX i ON t(price); INSERT INTO t VALUES (NULL, {net})""")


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
    deployment.start_node().send_sql("acme", "PRAGMA foreign_keys=ON",
                                     "DELETE FROM tiers WHERE id = 1")
    assert deployment.run_sql("acme", "SELECT count(*) FROM orders WHERE id = 2") == "1"


def test_import_recomputes_self_reference(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(net, parent_net, price AS (round(net, 2)) STORED UNIQUE,
                       parent_price AS (round(parent_net, 2)) STORED REFERENCES t(price));
        INSERT INTO t VALUES (2.675, NULL), (5, 2.675)""")
