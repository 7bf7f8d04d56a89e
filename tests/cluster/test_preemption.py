"""No transaction prevents an operator's change, and no refused change ends a transaction."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, HranaError, send_request

ENDLESS_SQL = ("WITH RECURSIVE series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series) "
               "SELECT count(*) FROM series")


def continue_transaction(client: HranaClient, sql: str, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        client.execute(sql, keeps_open=True)
        time.sleep(0.1)
    client.execute("COMMIT")


@pytest.mark.parametrize("command, sql", [("revoke", "SELECT 1"), ("delete", ENDLESS_SQL)],
                         ids=["revoke", "delete"])
def test_command_ends_transaction(cluster: Cluster, command: str, sql: str) -> None:
    client = cluster.start_node("--query-timeout", "30s").create_items_database("tenant")
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    with ThreadPoolExecutor() as executor:
        transaction = executor.submit(continue_transaction, client, sql, 30)
        subprocess.run([cluster.executable, command, "tenant"], env=cluster.environment, check=True)
        assert isinstance(transaction.exception(), HranaError)


def test_refused_creation_ends_no_transaction(cluster: Cluster) -> None:
    node = cluster.start_node()
    client = node.create_items_database("tenant")
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(send_request, "PUT", f"{node.url}/admin/databases/tenant")
        continue_transaction(client, "UPDATE items SET name = 'changed'", 6)
        assert creation.result().status == 409
