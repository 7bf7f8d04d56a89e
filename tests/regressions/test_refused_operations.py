"""Operations that fail on valid input."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("byte_count", [40_000_000, 20_000_000], ids=["trigger", "control"])
def test_upload_accepts_large_full_text_value(deployment: Deployment, byte_count: int) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE VIRTUAL TABLE t USING fts5(title, attachment UNINDEXED);
        INSERT INTO t VALUES ('x', zeroblob({byte_count}))""")
    node = deployment.start_node("--memory-limit", "256MiB")
    node.call_admin("PUT", "acme/file", path.read_bytes())


@pytest.mark.parametrize("line_end", ["\r\n", "\n"], ids=["trigger", "control"])
@pytest.mark.parametrize("script", [
    "CREATE TABLE t(a); CREATE VIEW v AS SELECT replace(a, '{0}', ' ') FROM t",
    "CREATE TABLE v('a{0}b', PRIMARY KEY('a{0}b'))",
    "CREATE TABLE v('a{0}b' REFERENCES v('a{0}b'), UNIQUE('a{0}b'))",
    "CREATE VIEW v AS WITH a AS (SELECT 1), b(c, 'a{0}b') AS (SELECT 1, 2) SELECT c FROM b",
    "CREATE TABLE v(a); CREATE VIEW unusable AS SELECT missing('{0}')",
    """CREATE TABLE v(c, 'a{0}b'); CREATE TRIGGER copy AFTER UPDATE OF c, 'a{0}b' ON v
       BEGIN INSERT INTO v('a{0}b') VALUES ('{0}'); END"""],
    ids=["view", "primary_key", "unique", "common_table", "unusable_view", "trigger"])
def test_dump_keeps_column_names(deployment: Deployment, script: str, line_end: str) -> None:
    path = deployment.import_database("acme", script.format(line_end))
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    with closing(sqlite3.connect(path)) as source, closing(sqlite3.connect(":memory:")) as copy:
        copy.executescript(dump)
        query = "SELECT * FROM v"
        assert copy.execute(query).description == source.execute(query).description


@pytest.mark.slow
def test_upload_warns_of_full_text_check_above_memory_limit(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", """CREATE VIRTUAL TABLE t USING fts5(body);
        INSERT INTO t VALUES (printf('%40000000s', 'x'))""")
    node = deployment.start_node("--memory-limit", "256MiB")
    assert "cannot check" in str(node.call_admin("PUT", "acme/file", path.read_bytes()))
