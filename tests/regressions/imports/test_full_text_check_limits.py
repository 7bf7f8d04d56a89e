"""The check of full-text content that the functions of SQLite 3.40.1 have computed."""

import resource
import sqlite3

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 42),
                                reason="needs the date and JSON functions of 3.40.1")


@pytest.mark.slow
def test_total_cpu_time_is_bounded(deployment: Deployment) -> None:
    """A CPU limit of 5 s that halves after each interruption sums to 10 s."""
    path = deployment.create_file("source.db", """
        CREATE VIEW v AS WITH s(n) AS (VALUES (1) UNION ALL SELECT abs(n) FROM s)
        SELECT 1 AS id, max(n) AS n FROM s;""" + "".join(f"""
        CREATE VIRTUAL TABLE f{index} USING fts5(n, content=v, content_rowid=id);
        INSERT INTO f{index}(rowid, n) VALUES (1, 2);""" for index in range(5)))
    start_time = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    error = deployment.run_command("import", path, "acme", exit_code=1).stderr
    assert error.count("cannot check") == 5
    assert resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_time < 18


@pytest.mark.parametrize("fraction", ["999712", "999112"], ids=["carry", "control"])
@pytest.mark.parametrize("expression, zone", [("datetime(created)", "+02:00"),
                                              ("strftime('%f', created)", "")])
def test_import_rebuilds_rounded_fraction(deployment: Deployment, expression: str, zone: str,
                                          fraction: str) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE t(created, body AS ({expression}));
        INSERT INTO t VALUES ('2023-03-01T10:11:12.{fraction}{zone}');
        CREATE VIRTUAL TABLE f USING fts5(body, content=t); INSERT INTO f(f) VALUES ('rebuild')""",
                     "rebuild" if fraction == "999712" else None)
    assert deployment.run_sql("acme", "SELECT rowid FROM f('12')") == "1"


@pytest.mark.parametrize("key", ["\\u00e9", "é"], ids=["escaped_key", "control"])
def test_import_rebuilds_extraction_of_two_paths(deployment: Deployment, key: str) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE t(document, body AS (json_extract(document, '$.a', '$.é')));
        INSERT INTO t VALUES ('{{"a":1,"{key}":"word"}}');
        CREATE VIRTUAL TABLE f USING fts5(body, content=t); INSERT INTO f(f) VALUES ('rebuild')""",
                     None if key == "é" else "rebuild")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('word')") == "1"
