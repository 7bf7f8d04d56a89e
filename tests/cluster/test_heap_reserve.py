"""A node keeps a bounded reserve of resident heap pages."""

import time
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient
from support.node_limits import MIB, create_tenants, read_process_status
from support.processes import wait_until

RESERVE_MIB = 32


def read_fault_count(node: Node) -> int:
    return int(Path(f"/proc/{node.process.pid}/stat").read_text().split()[9])


def read_resident_mib(node: Node) -> int:
    return read_process_status(node, "RssAnon") // 1024


def has_filled_reserve(node: Node) -> bool:
    fault_count = read_fault_count(node)
    time.sleep(1.5)
    return read_resident_mib(node) >= RESERVE_MIB and read_fault_count(node) - fault_count < 100


@pytest.fixture
def node(cluster: Cluster) -> Node:
    node = cluster.start_node("--memory-limit", str(128 * RESERVE_MIB * MIB))
    if read_process_status(node, "VmSize") * 1024 > 2**40:
        pytest.skip("a build with a sanitizer does not link jemalloc")
    create_tenants(node)
    return node


def test_query_after_idleness_uses_resident_pages(node: Node) -> None:
    client = HranaClient(node.url, "heavy", node.token)
    assert client.execute("SELECT length(randomblob(10))") == [(10,)]
    wait_until(lambda: has_filled_reserve(node))
    fault_count = read_fault_count(node)
    assert client.execute("SELECT length(randomblob(1900000))") == [(1_900_000,)]
    assert read_fault_count(node) - fault_count < 300  # The value has 464 pages.


def test_free_pages_beyond_reserve_return_to_kernel(node: Node) -> None:
    client = HranaClient(node.url, "heavy", node.token)
    values = ", ".join(["randomblob(10000000)"] * 20)
    assert client.execute(f"SELECT length(max({values}))") == [(10_000_000,)]
    assert read_process_status(node, "VmHWM") * 1024 > 200_000_000
    wait_until(lambda: read_resident_mib(node) < 3 * RESERVE_MIB)
