"""An application's collation on a column that no index or constraint has."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment

COLUMNS = {"collated_first": "name TEXT COLLATE reversed, net REAL",
           "control_collated_second": "net REAL, name TEXT COLLATE reversed"}


@pytest.mark.parametrize("case_name", COLUMNS)
def test_import_accepts_unindexed_collation(deployment: Deployment, case_name: str) -> None:
    path = deployment.work_directory / "source.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
        connection.executescript(f"""
            CREATE TABLE t(id INTEGER PRIMARY KEY, {COLUMNS[case_name]},
                           total REAL AS (round(net, 2)) STORED);
            CREATE INDEX i ON t(total); INSERT INTO t(id, name, net) VALUES (1, 'a', 2.675)""")
    deployment.run_command("import", path, "acme")
    assert deployment.run_sql("acme", "SELECT id FROM t WHERE total = 2.67") == "1"
