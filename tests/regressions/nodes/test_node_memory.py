"""Requests must not take a node far past its memory limit."""

import random
import select
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Iterator

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import HranaError, make_execute_request
from support.node_limits import MIB, MemoryMonitor, make_series, run_concurrently
from support.processes import wait_until
from support.sockets import encode_request, open_socket, start_request
from support.streams import CLOSE_REQUEST, encode_pipeline

MEMORY_LIMIT_MIB = 512


@contextmanager
def run_limited_node(deployment: Deployment, *options: str,
                     max_ratio: float = 1.5) -> Iterator[Node]:
    """Asserts that the peak memory during the block is at most `max_ratio` times the limit."""
    node = deployment.start_node("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", *options)
    monitor = MemoryMonitor(node)
    try:
        yield node
    finally:
        assert monitor.peak_mib <= max_ratio * MEMORY_LIMIT_MIB


@pytest.mark.load
def test_reader_snapshot_memory(deployment: Deployment) -> None:
    with run_limited_node(deployment, "--transaction-idle-timeout", "2m") as node:
        node.create_database("acme", f"""
            CREATE TABLE notes(id INTEGER PRIMARY KEY, revision, body);
            {make_series(3000)} INSERT INTO notes SELECT n, 1000, zeroblob(3500) FROM series""")
        for _ in range(150):
            node.send_sql("acme", "UPDATE notes SET revision = revision + 1")
            node.open_stream("acme").send_sql("BEGIN", "SELECT revision FROM notes WHERE id = 5")


@pytest.mark.load
def test_error_message_memory(deployment: Deployment) -> None:
    """Each unread error message quotes 15 million control characters."""
    body = encode_pipeline("SELECT json_extract('1', printf('%.*c', 15000000, char(1)))",
                           CLOSE_REQUEST)
    with run_limited_node(deployment) as node:
        node.create_database("acme")
        for _ in range(24):
            connection = start_request(node, encode_request("POST", "/db/acme/v3/pipeline", body))
            deployment.exit_stack.enter_context(connection).recv(4096)


@pytest.mark.load
def test_planner_pattern_memory(deployment: Deployment) -> None:
    sql = "SELECT rowid FROM notes WHERE " + " AND ".join(["body LIKE ?1"] * 1000)
    with run_limited_node(deployment, "--query-timeout", "1s") as node:
        node.create_database("acme", """
            CREATE VIRTUAL TABLE notes USING fts5(body, tokenize=trigram);
            INSERT INTO notes VALUES ('first note')""")
        node.send_request("POST", "/admin/caches/drop")
        start_time = time.monotonic()
        node.send_sql("acme", make_execute_request(sql, ["%" + "a" * 250_000]))
        assert time.monotonic() - start_time <= 4


@pytest.mark.load
def test_column_metadata_memory(deployment: Deployment) -> None:
    body = encode_pipeline(f"SELECT {','.join('a' * 2000)} FROM items", CLOSE_REQUEST)
    with run_limited_node(deployment, max_ratio=1.25) as node:
        node.create_database("acme", f'CREATE TABLE items(a "{chr(1) * 30_000}")')
        reply_mib = len(node.send_request("POST", "/db/acme/v3/pipeline", body).body) // MIB
        assert reply_mib <= 64


def test_request_head_limit_bypassed(deployment: Deployment) -> None:
    """The head has 1 MB, and each segment ends one byte into a field name."""
    segments = [b"GET /health HTTP/1.1\r\nHost: localhost\r\nX", *[b"Y:\r\nX" * 800] * 250,
                b"Y:\r\n\r\n"]
    with open_socket(deployment.start_node()) as connection, suppress(ConnectionError):
        for segment in segments:
            connection.sendall(segment)
            if select.select([connection], [], [], 0.02)[0]:
                break
        assert not connection.recv(4096).startswith(b"HTTP/1.1 200")


@pytest.mark.load
@pytest.mark.parametrize("write_sql", [
    "REPLACE INTO notes VALUES (1, 0, hex(randomblob(100000)))",
    "REPLACE INTO notes VALUES (1, 0, randomblob(30000))",
    "UPDATE notes SET revision = revision + 1"], ids=["long_text", "short_blob", "many_pages"])
def test_concurrent_commit_memory(deployment: Deployment, write_sql: str) -> None:
    """Each tenant has one client, and together they commit faster than flushes finish."""
    tenant_count, write_count = MEMORY_LIMIT_MIB * 3 // 4, 4
    path = deployment.create_file("template.db", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, revision, body);
        {make_series(200)} INSERT INTO notes SELECT n, 1000, zeroblob(3500) FROM series""")
    deployment.restart_rig("--profile", "reference")

    def write_notes(index: int) -> None:
        def try_write() -> bool:
            try:
                node.run_sql(f"tenant-{index}", write_sql)
            except HranaError as error:
                assert error.code == "OVERLOADED"
                time.sleep(0.5)
                return False
            return True

        for _ in range(write_count):
            wait_until(try_write, timeout_seconds=60)

    with run_limited_node(deployment, max_ratio=1) as node:
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(lambda index: node.call_admin(
                "PUT", f"tenant-{index}/file", path.read_bytes()), range(tenant_count)))
        run_concurrently(write_notes, tenant_count)


@pytest.mark.load
def test_waiting_flush_memory(deployment: Deployment) -> None:
    """The node is saturated, and hundreds of flushes wait for a permit."""
    limit_mib, tenant_count, client_count, write_count = 256, 1000, 192, 50
    content = deployment.create_file("template.db", "CREATE TABLE notes(body)").read_bytes()
    node = deployment.start_node("--memory-limit", f"{limit_mib}MiB")
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda index: node.call_admin("PUT", f"tenant-{index}/file", content),
                          range(tenant_count)))
    deployment.rig.set_profile("reference")
    monitor = MemoryMonitor(node)

    def write_notes(client_index: int) -> None:
        for index in random.Random(client_index).choices(range(tenant_count), k=write_count):
            if monitor.peak_mib > 1.1 * limit_mib:
                return
            reply = node.send_sql(f"tenant-{index}", "INSERT INTO notes VALUES (randomblob(8000))")
            if reply.error_code not in (None, "OVERLOADED"):
                raise RuntimeError(reply.error)

    run_concurrently(write_notes, client_count)
    assert monitor.peak_mib <= 1.1 * limit_mib
