"""A recomputed parent key must not give a child row another parent."""

import sqlite3

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")


@pytest.mark.parametrize("method", ["import", "first_write"])
@pytest.mark.parametrize("first_net", [1.015, 7.5], ids=["takes_old_key", "control"])
def test_child_keeps_parent(deployment: Deployment, first_net: float, method: str) -> None:
    """Row 1 changes from 1.02 to 1.01, and row 2 from 1.01 to 1.0. A refusal is accepted."""
    path = deployment.create_file("source.db", f"""
        CREATE TABLE events(id);
        CREATE TABLE tiers(id INTEGER PRIMARY KEY, net, price AS (round(net, 2)) STORED UNIQUE);
        CREATE TABLE orders(price REFERENCES tiers(price) ON UPDATE CASCADE ON DELETE CASCADE);
        INSERT INTO tiers VALUES (1, {first_net}), (2, 1.005);
        INSERT INTO orders SELECT price FROM tiers WHERE id = 2""")
    if method == "import":
        if deployment.try_command("import", path, "acme").returncode == 1:
            return
    else:
        deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
        deployment.try_command("sql", "acme", "INSERT INTO events VALUES (1)")
    assert deployment.run_sql(
        "acme", "SELECT id FROM orders JOIN tiers NOT INDEXED USING (price)") == "2"
