"""Creates a database with past versions."""

from typing import Any

from support.cluster import Node

ROW_COUNT = 30


def create_history(node: Node) -> Any:
    """Returns a version of "tenant" with ROW_COUNT rows, followed by a DELETE and some flushes."""
    node.create_database("tenant")
    insert = "INSERT INTO t VALUES (randomblob(1500));"
    node.connect("tenant").execute_script(
        f"CREATE TABLE t(x); {insert * ROW_COUNT} DELETE FROM t; {insert * 90}")
    versions = node.call_admin("GET", "tenant/versions")
    assert len(versions) == 2 + ROW_COUNT + 1 + 90
    return versions[1 + ROW_COUNT]
