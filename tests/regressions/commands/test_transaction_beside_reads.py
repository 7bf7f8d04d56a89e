"""A command's transaction on a database that a node only reads."""

import pytest

from support.deployment import Deployment
from support.processes import poll_until

SLOW_QUERY = """(WITH RECURSIVE series(value) AS (
    SELECT 1 UNION ALL SELECT value + 1 FROM series LIMIT 30000000) SELECT count(*) FROM series)"""


@pytest.mark.slow
def test_read_on_node_fences_first_transaction_of_command(deployment: Deployment) -> None:
    node = deployment.start_node()
    deployment.create_database("acme", "CREATE TABLE totals AS SELECT 0 AS value")
    command = deployment.start_command("sql", "acme", f"""BEGIN IMMEDIATE;
        SELECT count(*) FROM totals; UPDATE totals SET value = {SLOW_QUERY}; COMMIT""")
    while not poll_until(lambda: command.poll() is not None, 2):
        node.run_sql("acme", "SELECT value FROM totals")
    assert command.returncode == 0
