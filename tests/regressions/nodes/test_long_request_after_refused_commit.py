"""A running request outlasts the replacement of its database's commit queue."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment

# Runs until the given Unix time. SQLite reads the clock again only after it has returned a row.
TIMED_QUERY = """
    WITH RECURSIVE series(value) AS (
      SELECT 1 UNION ALL SELECT value + 1 FROM series WHERE unixepoch(iif(value, 'now', NULL)) < {})
    SELECT value FROM series WHERE value % 100000 = 0"""


@pytest.mark.slow
def test_long_request_expires_after_refused_commit(deployment: Deployment) -> None:
    node = deployment.start_node("--threads", "2", "--query-timeout", "2m")
    node.create_database("acme", "CREATE TABLE reports(value)")
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(node.send_sql, "acme", TIMED_QUERY.format(int(time.time()) + 45),
                                "INSERT INTO reports VALUES (1)")
        time.sleep(2)
        with deployment.rig.inject_fault("error", status=403, method="PUT", key="*-acme/manifest"):
            node.send_sql("acme", "INSERT INTO reports VALUES (0)")
        while not reply.done():
            node.send_sql("acme", "INSERT INTO reports VALUES (0)")
            time.sleep(1)
    assert reply.result().error is None
    assert node.run_sql("acme", "SELECT count(*) FROM reports WHERE value = 1") == [(1,)]
