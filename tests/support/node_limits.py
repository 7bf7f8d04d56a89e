"""Helpers for tests in which the tenant "heavy" reaches a limit beside the tenant "other"."""

import http.client
import json
import os
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Callable, TypeVar

from support.cluster import Node
from support.hrana import HranaClient, make_execute_request, send_request
from support.processes import wait_until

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


class MemoryMonitor:
    """Samples the anonymous memory of `node` until it exits, and kills it above MAX_MIB."""

    MAX_MIB = 2048

    def __init__(self, node: Node) -> None:
        self.peak_mib = 0
        threading.Thread(target=self.sample_memory, args=[node], daemon=True).start()

    def sample_memory(self, node: Node) -> None:
        with suppress(OSError, StopIteration):
            while self.peak_mib <= self.MAX_MIB:
                self.peak_mib = max(self.peak_mib, read_process_status(node, "RssAnon") // 1024)
                time.sleep(0.005)
            node.process.kill()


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


def read_cpu_seconds(node: Node) -> float:
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def send_statement(node: Node, database_name: str, sql: str) -> http.client.HTTPConnection:
    """Returns the client's connection without reading the reply."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.url).netloc)
    connection.request("POST", f"/db/{database_name}/v3/pipeline",
                       json.dumps({"requests": [make_execute_request(sql)]}))
    return connection


def start_statement(entry_node: Node, executing_node: Node, database_name: str,
                    sql: str) -> http.client.HTTPConnection:
    """Returns the client's connection once `sql` has used some CPU time."""
    earlier_cpu_seconds = read_cpu_seconds(executing_node)
    connection = send_statement(entry_node, database_name, sql)
    wait_until(lambda: read_cpu_seconds(executing_node) > earlier_cpu_seconds + 0.5
               and count_running_requests(executing_node) == 1)
    return connection


def count_running_requests(node: Node) -> float:
    return node.read_metric("coldpage_running_requests")
