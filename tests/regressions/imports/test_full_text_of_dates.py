"""A date or JSON function whose result depends on the version computes full-text content."""

import sqlite3
from typing import Literal

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 42),
                                reason="needs the date functions of 3.40.1")

SEARCH_SQL = "INSERT INTO f(f, rank) VALUES ('integrity-check', 1); SELECT rowid FROM f('12')"


def import_dates(deployment: Deployment, content: str, expression: str, due: str,
                 choice: Literal["rebuild", "keep"] | None, condition: str = "1") -> None:
    """The index has the rows for which `condition` is true."""
    import_full_text(deployment, f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, due TEXT
                       {f", day AS ({expression})" if content == "t" else ""});
        CREATE VIEW v AS SELECT id, {expression} AS day FROM t;
        CREATE VIRTUAL TABLE f USING fts5(day, content={content}, content_rowid=id);
        INSERT INTO t VALUES (1, '{due}'), (2, '2020-12-12 12:12');
        INSERT INTO f(rowid, day) SELECT * FROM v WHERE {condition}""", choice)


@pytest.mark.parametrize("content", ["t", "v"])
@pytest.mark.parametrize("expression, due", [
    ("date(due)", "2023-04-31"), ("datetime(due)", "2023-02-29 10:00"), ("time(due)", "24:00"),
    ("date(due)", "2023-09-31")])
def test_import_rebuilds_full_text_of_dates(deployment: Deployment, content: str, expression: str,
                                            due: str) -> None:
    import_dates(deployment, content, expression, due, "rebuild")
    assert deployment.run_sql("acme", SEARCH_SQL) == "2"


@pytest.mark.parametrize("expression, due", [
    ("date(due)", "2024-02-29"), ("date(due, '+0 days')", "2023-04-31"),
    ("date(due)", "2023-19-39")])
def test_import_keeps_current_full_text_of_dates(deployment: Deployment, expression: str,
                                                 due: str) -> None:
    import_dates(deployment, "v", expression, due, None)
    assert deployment.run_sql("acme", SEARCH_SQL) == "2"


def test_import_keeps_partial_full_text_of_dates(deployment: Deployment) -> None:
    import_dates(deployment, "t", "date(due)", "2023-04-31", "keep", "id = 1")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('12')") == ""


def test_valid_dates_cause_no_rebuild_of_custom_index(deployment: Deployment) -> None:
    import_full_text(deployment, """
        CREATE TABLE t(due, day AS (date(due))); INSERT INTO t VALUES ('2023-05-31');
        CREATE VIRTUAL TABLE f USING fts5(day, content=t);
        INSERT INTO f(rowid, day) SELECT rowid, date(due, '+1 year') FROM t""", "keep")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('2024')") == "1"


@pytest.mark.parametrize("content", ["t", "v"])
@pytest.mark.parametrize("expression", ["strftime('%F', due)", "date(due, 'floor')"])
def test_import_detects_new_date_format(deployment: Deployment, content: str,
                                        expression: str) -> None:
    import_dates(deployment, content, expression, "2023-04-30", "rebuild")
    assert deployment.run_sql("acme", SEARCH_SQL) == "2"


def test_import_keeps_partial_full_text_of_new_date_format(deployment: Deployment) -> None:
    expression = "coalesce(strftime('%F', due), 'none')"
    import_dates(deployment, "v", expression, "2023-04-30", "keep", "id = 1")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('none OR 12')") == "1"


def test_import_checks_full_text_of_any_function(deployment: Deployment) -> None:
    import_dates(deployment, "v", "hex(due)", "2023-04-30", "keep", "id = 1")


def test_import_detects_full_text_of_json(deployment: Deployment) -> None:
    expression = "json_array(0.1 + 0.2, due)"
    import_dates(deployment, "v", expression, "2023-04-30", "rebuild")


def test_import_rebuilds_full_text_of_new_date_format(deployment: Deployment) -> None:
    """SQLite 3.40.1 returns NULL for %F."""
    import_dates(deployment, "v", "strftime('%F', due)", "2023-04-30", "rebuild")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('12')") == "2"


@pytest.mark.parametrize("expression, condition, value, token", [
    ("body ->> '$.é'", "1", '{"\\u00e9":"word"}', "word"),
    ("json_extract(body, '$.a.b/c')", "1", '{"a":{"b\\/c":"word"}}', "word"),
    ("unixepoch(body)", "1", "2023-04-30 10:00:59.999612", "1682848859"),
    ("date(body)", "date(created) > '2000'", "2023-04-31", "05"),
], ids=["escaped_key", "json_extract", "unixepoch", "date_filter"])
def test_imported_full_text_misses_row(deployment: Deployment, expression: str, condition: str,
                                       value: str, token: str) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, body TEXT, created);
        CREATE VIEW v AS SELECT id, {expression} AS text FROM t WHERE {condition};
        CREATE VIRTUAL TABLE f USING fts5(text, content=v, content_rowid=id);
        INSERT INTO t VALUES (1, '{value}', '2020-01-01');
        INSERT INTO f(f) VALUES ('rebuild')""", "rebuild")
    assert deployment.run_sql("acme", f"SELECT rowid FROM f('{token}')") == "1"


def test_full_text_check_needs_temporary_directory(deployment: Deployment) -> None:
    deployment.environment["TMPDIR"] = str(deployment.work_directory / "missing")
    deployment.import_database("acme", """
        CREATE TABLE t(id INTEGER PRIMARY KEY, due); INSERT INTO t VALUES (1, '2023-04-30');
        CREATE VIEW v AS SELECT id, date(due) AS day FROM t;
        CREATE VIRTUAL TABLE f USING fts5(day, content=v, content_rowid=id);
        INSERT INTO f(f) VALUES ('rebuild')""")


def test_imported_full_text_misses_text_after_nul(deployment: Deployment) -> None:
    """SQLite 3.40.1 ends a JSON string at an escaped NUL."""
    test_imported_full_text_misses_row(deployment, "body ->> 'a'", "1", '{"a":"x\\u0000 y"}', "y")
