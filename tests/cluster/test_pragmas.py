"""A pragma counts as a write only if it can write, and affects only the stream that runs it."""

import uuid
from contextlib import suppress

import pytest

from support.cluster import Node
from support.hrana import HranaClient, HranaError, expect_error

INSERT_SQL = "INSERT INTO notes VALUES (?)"


def test_read_only_transaction_reads_journal_mode(client: HranaClient) -> None:
    expected = client.execute("PRAGMA journal_mode")
    client.execute("BEGIN TRANSACTION READONLY", keeps_open=True)
    assert client.execute("PRAGMA journal_mode") == expected


@pytest.mark.parametrize("name, value, column_names", [
    ("journal_mode", "WAL", ["journal_mode"]), ("query_only", "ON", []), ("cache_size", "7", [])])
def test_describe_applies_no_setting(client: HranaClient, name: str, value: str,
                                     column_names: list[str]) -> None:
    expected = client.execute(f"PRAGMA {name}")
    response = client.send({"type": "describe", "sql": f"PRAGMA {name} = {value}"}, keeps_open=True)
    assert [column["name"] for column in response["result"]["cols"]] == column_names
    baton = client.baton
    for _ in range(2):  # Only the baton of a stream without state is valid twice.
        client.baton = baton
        assert client.execute(f"PRAGMA {name}") == expected


@pytest.mark.parametrize("pragma_sql", [
    "PRAGMA foreign_keys = ON; PRAGMA foreign_key_check", "PRAGMA foreign_keys = ON ON",
    "EXPLAIN PRAGMA foreign_keys = ON"])
def test_new_stream_enforces_foreign_keys(client: HranaClient, pragma_sql: str) -> None:
    client.execute("CREATE TABLE notes(item_id REFERENCES items)")
    client.execute("PRAGMA foreign_keys = OFF", keeps_open=True)
    client.execute(INSERT_SQL, [1], keeps_open=True)
    with suppress(HranaError):
        client.execute(pragma_sql)
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute(INSERT_SQL, [404])


def test_refused_text_leaves_foreign_keys_on(client: HranaClient) -> None:
    with expect_error("SQL_MANY_STATEMENTS"):
        client.execute("PRAGMA foreign_keys = OFF; SELECT 1", keeps_open=True)
    assert client.execute("PRAGMA foreign_keys") == [(1,)]


@pytest.mark.parametrize("name, expected", [
    ("auto_vacuum", 2), ("page_size", 8192), ("encoding", "UTF-16le")])
def test_format_pragma_applies_after_rollback(node: Node, name: str, expected: int | str) -> None:
    client = node.connect(f"db-{uuid.uuid4().hex}")
    node.create_database(client.database_name)
    client.execute_script("BEGIN; CREATE TABLE items(id); ROLLBACK")
    client.execute_script(f"PRAGMA {name} = {expected!r}; CREATE TABLE items(id)")
    assert client.execute(f"PRAGMA {name}") == [(expected,)]
