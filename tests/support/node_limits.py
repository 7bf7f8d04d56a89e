"""Helpers for tests in which the tenant "heavy" reaches a limit beside the tenant "other"."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, TypeVar

from support.cluster import Node
from support.hrana import HranaClient, send_request

MIB = 2**20
Value = TypeVar("Value")


def make_series(row_count: int) -> str:
    return ("WITH RECURSIVE series(n) AS "
            f"(SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})")


def run_concurrently(function: Callable[[int], Value], count: int) -> list[Value]:
    with ThreadPoolExecutor(count) as executor:
        return list(executor.map(function, range(count)))


def read_process_status(node: Node, field: str) -> int:
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def create_tenants(node: Node, ca_file: str | None = None) -> None:
    for name in ("heavy", "other"):
        send_request("PUT", f"{node.url}/admin/databases/{name}", token=node.token, ca_file=ca_file)
        HranaClient(node.url, name, node.token, ca_file).execute("CREATE TABLE items(body)")


def check_other_tenant(node: Node, ca_file: str | None = None) -> None:
    """Asserts that the node is healthy, and that "other" can write and read a 1 MB result."""
    assert send_request("GET", f"{node.url}/health", ca_file=ca_file).status == 200
    client = HranaClient(node.url, "other", node.token, ca_file)
    assert client.execute("INSERT INTO items VALUES (7) RETURNING body") == [(7,)]
    assert client.execute("SELECT zeroblob(1000000)") == [(bytes(1_000_000),)]
