"""A token that cannot change the schema cannot break its foreign keys either."""

import itertools
import re
import time

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import Json
from support.streams import Stream
from support.tokens import TOKEN_ENVIRONMENT, sign_token

SCHEMA = """PRAGMA foreign_keys = OFF; CREATE TABLE parents(id INTEGER PRIMARY KEY, name);
    CREATE TABLE children(parent REFERENCES parents ON DELETE CASCADE);
    INSERT INTO parents VALUES (1, 'old'); INSERT INTO children VALUES (1), (404)"""
OFF = "PRAGMA foreign_keys = OFF"
DELETE = "DELETE FROM parents"
CLAIMS: dict[str, Json] = {
    "data": {"access": "data"},
    "tables": {"access": "tables", "tables": {"parents": "rw", "children": "ro"}}}


@pytest.fixture
def node(deployment: Deployment) -> Node:
    deployment.environment |= TOKEN_ENVIRONMENT
    started_node = deployment.start_node()
    started_node.create_database("acme", SCHEMA)
    return started_node


def open_limited_stream(node: Node, claims: Json) -> Stream:
    return node.open_stream("acme", sign_token(
        {"db": "acme", "iat": time.time(), "exp": time.time() + 3600, **claims}))


@pytest.mark.parametrize("kind", CLAIMS)
def test_limited_token_commits_no_orphan(node: Node, kind: str) -> None:
    for statements in ([OFF, DELETE], [OFF, f"WITH unused AS (SELECT 1) {DELETE} RETURNING id"],
                       [OFF, "BEGIN", DELETE, "COMMIT"], [OFF, "SAVEPOINT s", DELETE, "RELEASE s"],
                       ["BEGIN", OFF, DELETE, "PRAGMA foreign_keys = ON", "COMMIT"],
                       [OFF, "BEGIN", DELETE, "SAVEPOINT s", "ROLLBACK TO s", "END"]):
        stream = open_limited_stream(node, CLAIMS[kind])
        assert stream.run_each(*statements) == "SQLITE_CONSTRAINT", statements
        stream.send_sql("ROLLBACK")
        assert node.run_sql("acme", "SELECT count(*) FROM parents") == [(1,)]


@pytest.mark.parametrize("kind", CLAIMS)
def test_limited_token_replaces_parent_without_cascade(node: Node, kind: str) -> None:
    stream = open_limited_stream(node, CLAIMS[kind])
    reply = stream.send_sql(OFF, "REPLACE INTO parents VALUES (1, 'new') RETURNING name")
    assert reply.get_rows() == [("new",)]
    assert reply.body["results"][1]["response"]["result"]["affected_row_count"] == 1
    stream.run_sql("BEGIN", DELETE, "INSERT INTO parents VALUES (1, 'last')", "COMMIT")
    assert node.run_sql("acme", "SELECT name, (SELECT count(*) FROM children) FROM parents") == [
        ("last", 2)]


@pytest.mark.parametrize("table_name, statements", [
    ("children", ["INSERT INTO children VALUES (1)", "INSERT INTO children VALUES (2)"]),
    ("parents", [f"{DELETE} WHERE id = 1", f"{DELETE} WHERE id = 2", "UPDATE parents SET id = 2"])])
def test_outcome_reveals_no_unlisted_key(node: Node, table_name: str,
                                         statements: list[str]) -> None:
    claims = {"access": "tables", "tables": {table_name: "rw"}}
    for sql in statements:
        for prefix in ([OFF], [OFF, "BEGIN"], ["BEGIN", OFF]):
            stream = open_limited_stream(node, claims)
            assert stream.run_each(*prefix, sql) == "SQLITE_AUTH", (prefix, sql)
            stream.send_sql("ROLLBACK")


def test_change_without_key_needs_no_related_table(node: Node) -> None:
    stream = open_limited_stream(node, {"access": "tables", "tables": {"parents": "rw"}})
    stream.run_sql(OFF, "UPDATE parents SET name = 'new'")
    assert stream.run_sql("PRAGMA foreign_keys") == [(0,)]


@pytest.mark.parametrize("resolution, expected_count", [("FAIL", 2), ("ABORT", 1), ("ROLLBACK", 1)],
                         ids=["fail", "abort", "rollback"])
def test_conflict_keeps_same_rows_as_sqlite(node: Node, resolution: str,
                                            expected_count: int) -> None:
    for claims in CLAIMS.values():
        reply = open_limited_stream(node, claims).send_sql(
            OFF, f"INSERT OR {resolution} INTO parents(id) VALUES (2), (1)")
        assert reply.error_code == "SQLITE_CONSTRAINT"
        assert ("saved" in reply.body["results"][1]["error"]) == (resolution == "FAIL")
        assert node.run_sql("acme", "SELECT count(*) FROM parents") == [(expected_count,)]
        node.run_sql("acme", f"{DELETE} WHERE id = 2")


@pytest.mark.parametrize("resolution, expected_count", [("FAIL", 1), ("ABORT", 0)],
                         ids=["fail", "abort"])
def test_raise_keeps_same_rows_as_sqlite(node: Node, resolution: str, expected_count: int) -> None:
    node.run_sql("acme", "CREATE TABLE attempts(id)",
                 "CREATE TRIGGER refuse BEFORE INSERT ON parents BEGIN INSERT INTO attempts "
                 f"VALUES (new.id); SELECT RAISE({resolution}, 'refused'); END")
    reply = open_limited_stream(node, CLAIMS["data"]).send_sql(
        OFF, "INSERT INTO parents(id) VALUES (2)")
    assert ("saved" in reply.body["results"][1]["error"]) == (resolution == "FAIL")
    assert node.run_sql("acme", "SELECT count(*) FROM attempts") == [(expected_count,)]


def test_strict_type_error_commits_no_row(node: Node) -> None:
    node.run_sql("acme", "CREATE TABLE payments(amount INTEGER) STRICT", "CREATE TABLE log(amount)",
                 "CREATE TRIGGER record AFTER INSERT ON payments BEGIN "
                 "SELECT RAISE(FAIL, 'negative') WHERE new.amount < 0; "
                 "INSERT INTO log VALUES (new.amount); END")
    reply = open_limited_stream(node, CLAIMS["data"]).send_sql(
        OFF, "INSERT INTO payments VALUES (1), (2), ('text')")
    assert reply.error_code == "SQLITE_CONSTRAINT"
    assert node.run_sql("acme", "SELECT * FROM payments UNION ALL SELECT * FROM log") == []


def test_unenforced_write_needs_no_table_of_cascade_trigger(node: Node) -> None:
    node.run_sql("acme", "CREATE TABLE log(parent)",
                 "CREATE TRIGGER record AFTER DELETE ON children "
                 "BEGIN INSERT INTO log VALUES (old.parent); END")
    stream = open_limited_stream(node, CLAIMS["tables"])
    assert stream.send_sql(OFF, "REPLACE INTO parents VALUES (1, 'new')").error is None


def test_failed_statement_commits_no_orphan(node: Node) -> None:
    node.run_sql("acme", "CREATE TABLE notes(id UNIQUE, parent REFERENCES parents)")
    reply = open_limited_stream(node, CLAIMS["data"]).send_sql(
        OFF, "INSERT OR FAIL INTO notes VALUES (1, 2), (1, 1)")
    assert reply.error_code == "SQLITE_CONSTRAINT"
    assert node.run_sql("acme", "SELECT count(*) FROM notes") == [(0,)]


def test_invalid_foreign_keys_fail_no_unenforced_write(node: Node) -> None:
    node.run_sql("acme", "CREATE TABLE notes(a REFERENCES absent, b REFERENCES parents(name))")
    insert_sql = "INSERT INTO notes VALUES (NULL, 'old')"
    for tables, error_code in (({"notes": "rw", "parents": "ro"}, None),
                               ({"notes": "rw"}, "SQLITE_AUTH")):
        stream = open_limited_stream(node, {"access": "tables", "tables": tables})
        assert stream.send_sql(OFF, insert_sql).error_code == error_code


def test_write_of_trigger_needs_related_table(node: Node) -> None:
    node.run_sql("acme", "CREATE TABLE notes(body)", "CREATE TRIGGER copy AFTER INSERT ON notes "
                 "BEGIN INSERT INTO children VALUES (new.body); END")
    claims = {"access": "tables", "tables": {"notes": "rw", "children": "rw"}}
    for key in (1, 2):
        reply = open_limited_stream(node, claims).send_sql(OFF, f"INSERT INTO notes VALUES ({key})")
        assert reply.error_code == "SQLITE_AUTH"


def test_failed_statements_keep_same_rows_as_unlimited_token(node: Node) -> None:
    """Without a limit, the statement runs in SQLite's autocommit mode."""
    schema = """CREATE TABLE items(id INTEGER PRIMARY KEY, a INTEGER NOT NULL CHECK (a != 7),
            b INTEGER UNIQUE ON CONFLICT FAIL) STRICT;
        CREATE TABLE log(a); CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
        CREATE VIEW inbox AS SELECT * FROM items;
        CREATE TRIGGER forward INSTEAD OF INSERT ON inbox BEGIN
            INSERT INTO items VALUES (new.id, new.a, new.b); END;
        CREATE TRIGGER record BEFORE INSERT ON items BEGIN INSERT INTO log VALUES (new.a);
            SELECT RAISE(FAIL, 'fail') WHERE new.a = 8;
            SELECT RAISE(ABORT, 'abort') WHERE new.a = 9;
            SELECT abs(-9223372036854775807 - new.b) WHERE new.a = 10; END"""
    rows = ["(1, 2, 2)", "(2, NULL, 2)", "(2, 7, 2)", "(2, 8, 2)", "(2, 9, 2)", "(2, 10, 1)",
            "(2, 2, 1)", "(2, 'text', 2)", "('text', 2, 2)"]
    node.run_sql("acme", *(sql + ";" for sql in re.split(r";\s+(?=CREATE)", schema)))
    for resolution, table, first_row, row in itertools.product(
            ["", "OR FAIL", "OR ABORT"], ["items", "inbox", "boxes"], ["", "(1, 1, 1),"], rows):
        sql = f"INSERT {resolution} INTO {table} VALUES {first_row} {row}"
        outcomes = []
        for claims in ({"access": "rw"}, CLAIMS["data"]):
            error_code = open_limited_stream(node, claims).send_sql(OFF, sql).error_code
            outcomes.append((error_code, node.run_sql(
                "acme", "SELECT (SELECT count(*) FROM items), (SELECT count(*) FROM log), "
                "(SELECT count(*) FROM boxes)")))
            node.run_sql("acme", "BEGIN", "DELETE FROM items", "DELETE FROM log",
                         "DELETE FROM boxes", "COMMIT")
        assert outcomes[0] == outcomes[1], sql


@pytest.mark.parametrize("module", ["fts4(a, b)", "fts5(a, b)", "rtree(id, a, b)"])
def test_conflict_in_virtual_table_keeps_same_rows_as_unlimited_token(node: Node,
                                                                      module: str) -> None:
    key_name = "id" if module.startswith("rtree") else "rowid"
    node.run_sql("acme", f"CREATE VIRTUAL TABLE search USING {module}",
                 "CREATE TABLE notes(id INTEGER, a INTEGER) STRICT",
                 "CREATE VIEW inbox AS SELECT * FROM notes",
                 "CREATE TRIGGER forward INSTEAD OF INSERT ON inbox BEGIN "
                 f"INSERT INTO search({key_name}, a, b) VALUES (new.id, 1, 2); "
                 "INSERT INTO notes VALUES (new.id, new.a); END")
    for resolution, row in itertools.product(["", "OR FAIL"], ["(1, 2)", "(2, 'text')"]):
        sql = f"INSERT {resolution} INTO inbox VALUES (1, 1), {row}"
        expected_count = 1 if (resolution, row) == ("OR FAIL", "(1, 2)") else 0
        for claims in ({"access": "rw"}, CLAIMS["data"]):
            assert open_limited_stream(node, claims).send_sql(OFF, sql).error
            assert node.run_sql("acme", "SELECT count(*), (SELECT count(*) FROM search) FROM notes"
                                ) == [(expected_count, expected_count)], (sql, claims)
            node.run_sql("acme", "BEGIN", "DELETE FROM notes", "DELETE FROM search", "COMMIT")


@pytest.mark.parametrize("module", ["fts4", "fts5"])
def test_full_text_write_reports_changed_rows(node: Node, module: str) -> None:
    node.run_sql("acme", f"CREATE VIRTUAL TABLE search USING {module}(body)",
                 "CREATE TABLE notes(body)", "CREATE TRIGGER copy AFTER INSERT ON notes "
                 "BEGIN INSERT INTO search VALUES (new.body); END")
    stream = open_limited_stream(node, CLAIMS["data"])
    stream.run_sql(OFF)
    for sql, row_count in (("INSERT INTO notes VALUES ('a'), ('b'), ('c')", 3),
                           ("INSERT INTO search VALUES ('d'), ('e')", 2),
                           ("DELETE FROM search WHERE rowid > 1", 4)):
        result = stream.send_sql(sql).body["results"][0]["response"]["result"]
        assert result["affected_row_count"] == row_count
        assert stream.run_sql("SELECT changes()") == [(row_count,)]


def test_refused_orphan_counts_as_no_change(node: Node) -> None:
    stream = open_limited_stream(node, CLAIMS["data"])
    assert stream.send_sql(OFF, "INSERT INTO children VALUES (2)").error_code == "SQLITE_CONSTRAINT"
    assert stream.run_sql("SELECT changes()") == [(0,)]
