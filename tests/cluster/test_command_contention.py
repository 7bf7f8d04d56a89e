"""`coldpage sql` on a database that a node's client keeps writing."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, HranaError
from support.programs import Programs


def insert_until(stop_event: threading.Event, client: HranaClient) -> int:
    """Returns the number of saved rows."""
    row_count = 0
    while not stop_event.wait(0.05):
        try:
            client.execute("INSERT INTO events VALUES (1)")
            row_count += 1
        except HranaError as error:
            assert error.code in ("FENCED", "SQLITE_BUSY", "OVERLOADED")
    return row_count


@pytest.mark.parametrize("target, template", [
    ("tenant", "INSERT INTO totals {query}"), ("--all", "INSERT INTO totals {query}"),
    ("tenant", "BEGIN; SELECT * FROM totals; {query} HAVING count(*) = 0;"
               "INSERT INTO totals VALUES (12000000); COMMIT")])
def test_long_transaction_is_saved(cluster: Cluster, build_directory: Path, target: str,
                                   template: str) -> None:
    node = cluster.start_node()
    node.create_database("tenant")
    client = node.connect("tenant")
    client.execute_script("CREATE TABLE events(value); CREATE TABLE totals(value)")
    # The transaction outlasts the 1.5 s that the node yields.
    sql = template.format(query=(
        "WITH RECURSIVE numbers(value) AS (SELECT 1 UNION ALL "
        "SELECT value + 1 FROM numbers LIMIT 12000000) SELECT count(*) FROM numbers"))

    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        row_count = executor.submit(insert_until, stop_event, node.connect("tenant"))
        try:
            Programs(build_directory, cluster.environment).run_command("sql", target, sql)
        finally:
            stop_event.set()
    assert client.execute("SELECT value FROM totals") == [(12000000,)]
    assert client.execute("SELECT count(*) FROM events") == [(row_count.result(),)]
