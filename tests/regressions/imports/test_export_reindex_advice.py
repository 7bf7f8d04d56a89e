"""An application with SQLite 3.40.1 follows the warning of an export."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")


def export_and_follow_warning(deployment: Deployment) -> Path:
    path = deployment.work_directory / "exported.db"
    warning = deployment.run_command("export", "acme", path).stderr
    with closing(sqlite3.connect(path)) as connection:
        if f"unless the application has {sqlite3.sqlite_version}" not in warning:
            connection.executescript("REINDEX")
    return path


def test_advised_update_keeps_stored_column_index(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE t(note, net, total AS (round(net, 2)) STORED UNIQUE);
        INSERT INTO t VALUES (0, 2.675)""")
    path = deployment.work_directory / "exported.db"
    assignments = "SET note = 1, net = net"
    assert assignments in deployment.run_command("export", "acme", path).stderr
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(f"REINDEX; UPDATE t {assignments}")
        assert connection.execute("SELECT note FROM t WHERE total = 2.68").fetchall() == [(1,)]


@pytest.mark.parametrize("last_writer", ["extension", "control"])
def test_warning_exempts_no_last_writer(deployment: Deployment, last_writer: str) -> None:
    deployment.import_database("acme", """
        CREATE TABLE events(id); CREATE TABLE t(net); CREATE INDEX i ON t(round(net, 2));
        INSERT INTO t VALUES (2.675)""")
    if last_writer == "extension":
        deployment.run_python("connect('acme').execute('INSERT INTO events VALUES (1)')")
    with closing(sqlite3.connect(export_and_follow_warning(deployment))) as connection:
        assert connection.execute("SELECT net FROM t WHERE round(net, 2) = 2.68").fetchall()
