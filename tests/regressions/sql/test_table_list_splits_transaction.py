"""PRAGMA table_list must report a store error that has rolled its transaction back."""

import sqlite3

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process


@pytest.mark.parametrize("sql", ["PRAGMA table_list", "PRAGMA table_info(notes)"],
                         ids=["trigger", "control"])
@pytest.mark.parametrize("fault", ["page", "manifest"])
@run_in_host_process
def test_table_list_reports_rollback(deployment: Deployment, fault: str, sql: str) -> None:
    deployment.create_database("acme", """
        CREATE TABLE ledger(amount);
        CREATE TABLE files(body); INSERT INTO files VALUES (randomblob(2000000))""")
    # The flush moves the pages of this table to a delta object.
    deployment.run_sql("acme", """CREATE VIRTUAL TABLE notes USING fts5(body);
                                  INSERT INTO files VALUES (randomblob(100000))""")
    connection = open_database("acme", "&hydration=off" if fault == "page" else "")
    if fault == "page":
        table_name, rule = "ledger", {"key": "*/objects/*"}
    else:
        table_name, rule = "local.ledger", {"key": "*/manifest", "count": 1}
        path = deployment.create_file("local.db", "CREATE TABLE ledger(amount)")
        connection.execute(f"ATTACH '{path}' AS local")
    expected_rows = [(-5,), (5,)]
    try:
        connection.execute("BEGIN")
        connection.execute(f"INSERT INTO {table_name} VALUES (-5)")
        with deployment.rig.inject_fault("error", status=403, method="GET", **rule):
            connection.execute(sql).fetchall()
        connection.execute(f"INSERT INTO {table_name} VALUES (5)")
        connection.commit()
    except sqlite3.Error:
        connection.rollback()
        expected_rows = []
    rows = connection.execute(f"SELECT amount FROM {table_name}").fetchall()
    assert rows == expected_rows, f"{rows=} {expected_rows=}"
