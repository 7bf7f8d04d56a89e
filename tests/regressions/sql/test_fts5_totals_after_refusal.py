"""A stream continues after one of its writes to an FTS5 table has exceeded a memory limit."""

import bisect

import pytest

from support.deployment import Deployment
from support.hrana import make_execute_request

TABLE_SCRIPT = """
    CREATE VIRTUAL TABLE {}.notes USING fts5(body);
    WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 3000)
    INSERT INTO notes SELECT 'common w' || n FROM numbers"""
SEARCH_SQL = "SELECT rowid FROM notes('common OR w7') ORDER BY rank LIMIT 1"


@pytest.mark.slow
@pytest.mark.parametrize("schema_name", ["main", "temp"])
def test_held_stream_keeps_totals(deployment: Deployment, schema_name: str) -> None:
    node = deployment.start_node("--memory-limit", "256MiB")
    node.create_database("acme", "CREATE TABLE items(value)")
    client = node.connect("acme")
    client.execute("PRAGMA recursive_triggers = ON", keeps_open=True)
    client.send({"type": "sequence", "sql": TABLE_SCRIPT.format(schema_name)}, keeps_open=True)
    expected_schema_version = client.execute("PRAGMA schema_version", keeps_open=True)

    def is_insert_refused(byte_count: int) -> bool:
        large_insert, small_insert = [
            make_execute_request(f"INSERT INTO notes VALUES ({value})")
            for value in [f"'w' || length(randomblob({byte_count}))", "'small note'"]]
        results = client.send_pipeline([large_insert, small_insert], keeps_open=True)
        client.send(small_insert, keeps_open=True)
        return bool(results[0]["type"] == "error")

    max_byte_count = bisect.bisect(range(64 << 20), False, key=is_insert_refused)
    # Each size makes another allocation of the statement the refused one.
    refusal_count = 0
    for byte_count in range(max_byte_count - 20_000, max_byte_count + 20_000, 200):
        refusal_count += refusal_count < 60 and is_insert_refused(byte_count)
    assert refusal_count > 0
    assert client.execute(SEARCH_SQL, keeps_open=True) == [(7,)]
    assert client.execute("PRAGMA integrity_check", keeps_open=True) == [("ok",)]
    assert client.execute("PRAGMA recursive_triggers", keeps_open=True) == [(1,)]
    assert client.execute("PRAGMA schema_version") == expected_schema_version
