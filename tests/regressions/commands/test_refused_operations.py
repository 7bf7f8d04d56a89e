"""Operations that fail on valid input."""

import http.client
import signal
import sqlite3
import time
from contextlib import closing

import pytest

from support.deployment import Deployment


@pytest.mark.slow
@pytest.mark.parametrize("is_paused", [True, False], ids=["trigger", "control"])
def test_dump_survives_lease_loss(deployment: Deployment, is_paused: bool) -> None:
    deployment.import_database("acme", """CREATE TABLE t(data);
        WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 12000)
        INSERT INTO t SELECT zeroblob(1000) FROM numbers""")
    nodes = deployment.start_nodes(2)
    owner = deployment.find_placement_node("acme", nodes[0])
    peer = next(node for node in nodes if node is not owner)
    owner.run_sql("acme", "INSERT INTO t VALUES (1)")
    with closing(http.client.HTTPConnection(owner.url.removeprefix("http://"))) as connection:
        connection.request("GET", "/db/acme/dump")
        response = connection.getresponse()
        if is_paused:
            owner.process.send_signal(signal.SIGSTOP)
        peer.run_sql("acme", "INSERT INTO t VALUES (2)")
        owner.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        try:
            body = response.read()
        except http.client.IncompleteRead as error:
            body = error.partial
    assert body[-8:] == b"COMMIT;\n"


@pytest.mark.parametrize("byte_count", [40_000_000, 20_000_000], ids=["trigger", "control"])
def test_upload_accepts_large_full_text_value(deployment: Deployment, byte_count: int) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE VIRTUAL TABLE t USING fts5(title, attachment UNINDEXED);
        INSERT INTO t VALUES ('x', zeroblob({byte_count}))""")
    node = deployment.start_node("--memory-limit", "256MiB")
    node.call_admin("PUT", "acme/file", path.read_bytes())


@pytest.mark.parametrize("value", ["json('[1]')", "'[1]'"], ids=["trigger", "control"])
def test_create_index_accepts_nested_jsonb(deployment: Deployment, value: str) -> None:
    deployment.create_database("acme", f"""
        CREATE TABLE t(data, document AS (jsonb_object('x', data)) STORED);
        INSERT INTO t VALUES ({value})""")
    deployment.run_sql("acme", "CREATE INDEX i ON t(document ->> 'x')")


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
def test_full_text_check_reads_no_large_text(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", """CREATE VIRTUAL TABLE t USING fts5(body);
        INSERT INTO t VALUES (printf('%40000000s', 'x'))""")
    node = deployment.start_node("--memory-limit", "256MiB")
    assert node.call_admin("PUT", "acme/file", path.read_bytes()) == {}


@pytest.mark.parametrize("expression", ["1 +\r\n1", "length('\r\n')"], ids=["whitespace", "string"])
def test_dump_fixes_column_count_of_view(deployment: Deployment, expression: str) -> None:
    deployment.import_database(
        "acme", f"CREATE TABLE t AS SELECT 1 AS a; CREATE VIEW v AS SELECT *, {expression} FROM t")
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    with closing(sqlite3.connect(":memory:")) as copy:
        copy.executescript(dump + "ALTER TABLE t ADD COLUMN b DEFAULT 7;")
        try:
            assert copy.execute("SELECT * FROM v").fetchall() == [(1, 7, 2)]
        except sqlite3.OperationalError as error:
            raise AssertionError("the view is unreadable") from error


def test_dump_escapes_string_before_keyword_alias(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE VIEW v AS SELECT ('\r\n') AS materialized")
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    shell = deployment.run_process(["sqlite3"], dump + "SELECT hex(materialized) FROM v;")
    assert shell.stdout == "0D0A\n"
