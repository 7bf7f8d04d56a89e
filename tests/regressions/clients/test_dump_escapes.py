"""A dump's escapes for the shell must not change a name, or make a definition invalid."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("schema", [
    "CREATE TABLE report(id, 'Unit\r\nprice')",
    "CREATE VIEW report AS SELECT 1 AS 'Unit\r\nprice'",
    "CREATE VIEW report AS SELECT 6\n  / 3"])
def test_dump_escape_changes_names(deployment: Deployment, schema: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", schema)
    node.create_database("copy")
    dump = node.send_request("GET", "/db/acme/dump").body.decode()
    assert node.send_sql("copy", {"type": "sequence", "sql": dump}).error is None
    query = "SELECT name FROM pragma_table_info('report')"
    assert node.run_sql("copy", query) == node.run_sql("acme", query)
