"""An application with SQLite 3.40.1 follows the warning of an export."""

import re
import sqlite3
from contextlib import closing, suppress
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
            if "UPDATE" in warning:
                connection.executescript("UPDATE t SET net = net; REINDEX")
    return path


@pytest.mark.parametrize("net", [2.675, 2.5], ids=["recomputed", "control"])
def test_stored_column_index_survives_update(deployment: Deployment, net: float) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, note, net, total AS (round(net, 2)) STORED);
        CREATE INDEX i ON t(total); INSERT INTO t VALUES (1, '', {net})""")
    with closing(sqlite3.connect(export_and_follow_warning(deployment))) as connection:
        connection.executescript("UPDATE t SET note = 'paid'")
        total = connection.execute("SELECT total FROM t NOT INDEXED").fetchone()
        assert connection.execute("SELECT id FROM t WHERE total = ?", total).fetchall() == [(1,)]
        connection.execute("DELETE FROM t WHERE id = 1")


@pytest.mark.parametrize("last_writer", ["extension", "control"])
def test_warning_exempts_no_last_writer(deployment: Deployment, last_writer: str) -> None:
    deployment.import_database("acme", """
        CREATE TABLE events(id); CREATE TABLE t(net); CREATE INDEX i ON t(round(net, 2));
        INSERT INTO t VALUES (2.675)""")
    if last_writer == "extension":
        deployment.run_python("connect('acme').execute('INSERT INTO events VALUES (1)')")
    with closing(sqlite3.connect(export_and_follow_warning(deployment))) as connection:
        assert connection.execute("SELECT net FROM t WHERE round(net, 2) = 2.68").fetchall()


@pytest.mark.parametrize("action", ["ABORT", "REPLACE", "IGNORE", "FAIL"])
@pytest.mark.parametrize("net, expected_totals",
                         [(1.015, [2.67, 1.0, 1.01]), (7.5, [2.68, 1.01, 7.5])],
                         ids=["transient_conflict", "no_conflict"])
def test_advised_update_is_atomic(deployment: Deployment, action: str, net: float,
                                  expected_totals: list[float]) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(net, total AS (round(net, 2)) STORED UNIQUE ON CONFLICT {action});
        INSERT INTO t VALUES (2.675), (1.005), ({net})""")
    path = deployment.work_directory / "exported.db"
    warning = deployment.run_command("export", "acme", path).stderr
    for excluded_feature in "trigger", "full-text index", "JSON function", "foreign key":
        assert excluded_feature in warning
    names = {"table": "t", "input": "net", "column": "total", "expression": "round(net, 2)"}
    sql = re.sub("|".join(names), lambda match: names[match[0]],
                 re.findall("run: (.*)", warning)[0])
    with closing(sqlite3.connect(path)) as connection:
        with suppress(sqlite3.IntegrityError):
            connection.executescript("REINDEX;" + sql)
        rows = connection.execute("SELECT total FROM t ORDER BY rowid")
        assert [total for total, in rows] == expected_totals
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
