"""The dump's escape of a division operator on its own line changes a view's column name."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("expression", ["4\n/\n2", "4 /\n2"], ids=["own_line", "control"])
def test_dump_renames_division_column(deployment: Deployment, expression: str) -> None:
    deployment.import_database("acme", f"CREATE VIEW v AS SELECT {expression}")
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(dump)
        assert connection.execute("SELECT * FROM v").description[0][0] == expression
