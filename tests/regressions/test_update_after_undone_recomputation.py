"""An UPDATE on a node follows a recomputation that was undone. A refusal is accepted."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")


@pytest.mark.parametrize("nets", [(1.015, 1.005), (1.02, 1.01)], ids=["stale", "control"])
def test_update_keeps_parent(deployment: Deployment, nets: tuple[float, float]) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE tiers(id INTEGER PRIMARY KEY, note, net,
                           price AS (round(net, 2)) STORED UNIQUE);
        CREATE TABLE orders(price REFERENCES tiers(price) ON UPDATE CASCADE);
        INSERT INTO tiers VALUES (1, '', {nets[0]}), (2, '', {nets[1]});
        INSERT INTO orders SELECT price FROM tiers WHERE id = 2""")
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    deployment.start_node().send_sql("acme", "PRAGMA foreign_keys=ON", "UPDATE tiers SET note = 1")
    assert deployment.run_sql("acme", "SELECT id FROM orders JOIN tiers USING (price)") == "2"


def connect_application(path: Path) -> closing[sqlite3.Connection]:
    connection = sqlite3.connect(path)
    connection.create_function("lower", 1, str.lower, deterministic=True)
    return closing(connection)


@pytest.mark.parametrize("net", [2.675, 2.5], ids=["stale", "control"])
def test_update_keeps_application_index(deployment: Deployment, net: float) -> None:
    path = deployment.work_directory / "source.db"
    with connect_application(path) as connection:
        connection.executescript(f"""
            CREATE TABLE t(note, name TEXT, net, total AS (round(net, 2)) STORED);
            CREATE INDEX i ON t(total); CREATE INDEX j ON t(lower(name), total);
            INSERT INTO t VALUES ('', char(196), {net})""")
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    deployment.start_node().send_sql("acme", "UPDATE t SET note = 1")
    deployment.run_command("export", "acme", path, "--force")
    with connect_application(path) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
