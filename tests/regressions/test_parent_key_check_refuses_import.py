"""Import refuses a generated parent key, although no child row would change its parent."""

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


@pytest.mark.parametrize("storage", ["STORED", "VIRTUAL"], ids=["stored_parent", "control"])
def test_import_accepts_equally_computed_child_key(deployment: Deployment, storage: str) -> None:
    """Both keys change from 2.68 to 2.67, so the child row keeps its parent."""
    deployment.import_database("acme", f"""
        CREATE TABLE t(net, price AS (round(net, 2)) {storage} UNIQUE);
        CREATE TABLE orders(net, price AS (round(net, 2)) VIRTUAL REFERENCES t(price));
        INSERT INTO t VALUES (2.675); INSERT INTO orders VALUES (2.675)""")
    assert deployment.run_sql("acme", "PRAGMA foreign_key_check; PRAGMA integrity_check") == "ok"
