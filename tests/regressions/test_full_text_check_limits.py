"""The comparison of full-text content with the functions of SQLite 3.40.1."""

import resource
import sqlite3

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 42),
                                reason="needs the date and JSON functions of 3.40.1")


@pytest.mark.slow
@pytest.mark.parametrize("key", ["\\u00e9", "é"], ids=["escaped_key", "control"])
def test_total_cpu_time_is_bounded(deployment: Deployment, key: str) -> None:
    """A CPU limit of 5 s that halves after each interruption sums to 10 s."""
    path = deployment.create_file("source.db", f"""
        CREATE VIEW v AS WITH s(n) AS (
          VALUES (1) UNION ALL SELECT json_extract('{{"{key}":2}}', '$.é') FROM s WHERE n IS NOT 2)
        SELECT 1 AS id, max(n) AS n FROM s;""" + "".join(f"""
        CREATE VIRTUAL TABLE f{index} USING fts5(n, content=v, content_rowid=id);
        INSERT INTO f{index}(rowid, n) VALUES (1, 2);""" for index in range(5)))
    start_time = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    deployment.run_command("import", path, "acme")
    assert resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_time < 18


@pytest.mark.parametrize("fraction", ["999712", "999112"], ids=["carry", "control"])
@pytest.mark.parametrize("expression, zone", [("datetime(created)", "+02:00"),
                                              ("strftime('%f', created)", "")])
def test_import_rebuilds_rounded_fraction(deployment: Deployment, expression: str, zone: str,
                                          fraction: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(created, body AS ({expression}));
        INSERT INTO t VALUES ('2023-03-01T10:11:12.{fraction}{zone}');
        CREATE VIRTUAL TABLE f USING fts5(body, content=t); INSERT INTO f(f) VALUES ('rebuild')""")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('12')") == "1"


@pytest.mark.parametrize("key", ["\\u00e9", "é"], ids=["escaped_key", "control"])
def test_import_rebuilds_extraction_of_two_paths(deployment: Deployment, key: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(document, body AS (json_extract(document, '$.a', '$.é')));
        INSERT INTO t VALUES ('{{"a":1,"{key}":"word"}}');
        CREATE VIRTUAL TABLE f USING fts5(body, content=t); INSERT INTO f(f) VALUES ('rebuild')""")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('word')") == "1"


@pytest.mark.slow
def test_interrupted_legacy_scan_needs_no_copy(deployment: Deployment) -> None:
    """The view does not end in 3.40.1. That scan must leave the check its own CPU limit."""
    deployment.environment["TMPDIR"] = str(deployment.work_directory / "missing")
    path = deployment.create_file("source.db", """
        CREATE VIEW v AS WITH s(n) AS (
          VALUES (1) UNION ALL SELECT json_extract('{"\\u00e9":2}', '$.é') FROM s WHERE n IS NOT 2)
        SELECT 1 AS id, max(n) AS n FROM s;
        CREATE VIRTUAL TABLE f USING fts5(n, content=v, content_rowid=id);
        INSERT INTO f(rowid, n) VALUES (1, 2)""")
    assert "full-text" not in deployment.run_command("import", path, "acme").stderr


@pytest.mark.slow
def test_import_finds_date_after_interrupted_legacy_scan(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE VIEW v AS WITH s(n) AS (
          VALUES (1) UNION ALL SELECT json_extract('{"\\u00e9":4}', '$.é') FROM s WHERE n IS NOT 4)
        SELECT 1 AS id, date('2023-0' || max(n) || '-31') AS day FROM s;
        CREATE VIRTUAL TABLE f USING fts5(day, content=v, content_rowid=id);
        INSERT INTO f(rowid, day) VALUES (1, '2023-04-31')""")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('05')") == "1"
