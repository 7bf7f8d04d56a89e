"""With foreign keys, DROP TABLE first deletes the rows of a parent table, and so uses indexes."""

import sqlite3

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")


def open_with_stale_index(deployment: Deployment, action: str,
                          index_sql: str) -> sqlite3.Connection:
    deployment.create_database("acme", f"""
        CREATE TABLE parent(id INTEGER PRIMARY KEY, net); INSERT INTO parent VALUES (1, 2.675);
        CREATE TABLE child(id REFERENCES "Parent" ON DELETE {action}, net);
        INSERT INTO child VALUES (1, 2.675); CREATE INDEX i ON {index_sql}""")
    connection = open_database("acme")
    connection.execute("PRAGMA foreign_keys = ON")
    return connection


@pytest.mark.parametrize("index_sql", ["child(round(net, 2), id)", "parent(round(net, 2))",
                                       "child(net, id) WHERE round(net, 2) = 2.68"])
@pytest.mark.parametrize("action", ["CASCADE", "SET NULL"])
@run_in_host_process
def test_cascading_drop_uses_stale_index(deployment: Deployment, action: str,
                                         index_sql: str) -> None:
    connection = open_with_stale_index(deployment, action, index_sql)
    assert try_statements(connection, "DROP TABLE IF EXISTS main.[PARENT]") == "SQLITE_IOERR_READ"
    assert "REINDEX" in connection.execute("SELECT coldpage_last_error()").fetchone()[0]
    connection.executescript("REINDEX i; DROP TABLE parent")
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("script", ["DROP INDEX i", "DROP TABLE child; DROP TABLE parent",
                                    "PRAGMA foreign_keys = OFF; DROP TABLE parent"])
@pytest.mark.parametrize("table_name", ["parent", "child"])
@run_in_host_process
def test_drop_without_delete_ignores_stale_index(deployment: Deployment, table_name: str,
                                                 script: str) -> None:
    connection = open_with_stale_index(deployment, "CASCADE", f"{table_name}(round(net, 2))")
    connection.executescript(script)
