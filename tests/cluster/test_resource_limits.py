"""Work that needs much memory or disk space stays within the limits, and fails no other tenant."""

import json
import sqlite3
import subprocess
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaError, expect_error, send_request
from support.node_limits import (MIB, check_other_tenant, create_tenants, make_series,
                                 read_process_status, run_concurrently)
from support.processes import wait_until

pytestmark = pytest.mark.after_cold_scans

MEMORY_LIMIT_BYTES = 512 * MIB
DISK_BYTES = 64 * MIB
NEW_MOUNT_NAMESPACE = ["unshare", "--map-root-user", "--mount"]


def make_insert(megabyte_count: int) -> str:
    return (f"{make_series(10 * megabyte_count)} "
            "INSERT INTO items SELECT randomblob(100000) FROM series")


def create_database_file(path: Path, megabyte_count: int) -> bytes:
    connection = sqlite3.connect(path)
    connection.executescript(f"CREATE TABLE items(body); {make_insert(megabyte_count)}")
    connection.close()
    return path.read_bytes()


def check_peak_memory(node: Node) -> None:
    # A sanitizer maps terabytes of shadow memory, whose resident part is not the node's.
    if read_process_status(node, "VmSize") * 1024 < 2**40:
        assert read_process_status(node, "VmHWM") * 1024 < MEMORY_LIMIT_BYTES


@pytest.fixture
def small_memory_node(cluster: Cluster) -> Node:
    node = cluster.start_node("--memory-limit", str(MEMORY_LIMIT_BYTES))
    create_tenants(node)
    return node


@pytest.fixture
def small_disk_node(cluster: Cluster) -> Node:
    """A node whose cache directory is a private file system of DISK_BYTES."""
    directory = cluster.work_directory / "small-disk"
    directory.mkdir()
    prefix = [*NEW_MOUNT_NAMESPACE, "sh", "-c",
              f'mount -t tmpfs -o size={DISK_BYTES},mode=700 tmpfs "$0" && exec "$@"',
              str(directory)]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    node = cluster.start_node(node_id=directory.name, command_prefix=prefix)
    create_tenants(node)
    return node


def test_bulk_operations_wait_for_memory(small_memory_node: Node, tmp_path: Path) -> None:
    node = small_memory_node
    content = create_database_file(tmp_path / "source.db", 24)

    def run_operations(index: int) -> None:
        node.call_admin("PUT", f"copy{index}/file", content)
        check_other_tenant(node)
        assert node.call_admin("POST", f"copy{index}/verify")["problems"] == []
        exported = send_request("GET", f"{node.url}/admin/databases/copy{index}/file")
        assert len(exported.body) == len(content)

    run_concurrently(run_operations, 14)
    check_peak_memory(node)


def test_large_commits_wait_for_memory(small_memory_node: Node) -> None:
    node = small_memory_node

    def commit_rows(index: int) -> None:
        node.create_database(f"writer{index}")
        node.connect(f"writer{index}").execute_script(
            f"CREATE TABLE items(body); {make_insert(15)}")
        check_other_tenant(node)

    run_concurrently(commit_rows, 16)
    check_peak_memory(node)


@pytest.mark.parametrize("element", ["0", '{"type":"is_autocommit"}'])
def test_parsed_requests_count_against_memory(small_memory_node: Node, element: str) -> None:
    node = small_memory_node
    elements = ",".join([element] * (20 * MIB // (len(element) + 1)))
    step = {"stmt": {"sql": "SELECT 1"}, "condition": {"type": "and", "conds": "ELEMENTS"}}
    body = json.dumps({"requests": [{"type": "batch", "batch": {"steps": [step]}}]})
    response = send_request("POST", f"{node.url}/db/heavy/v3/pipeline",
                            body.replace('"ELEMENTS"', f"[{elements}]").encode())
    assert response.status == 413 and "bytes of memory" in response.parse_json()["message"]
    # A body of the same size with few tokens fits.
    assert node.connect("other").execute("SELECT length(?)", ["x" * 20 * MIB]) == [(20 * MIB,)]


def test_escaped_results_count_against_memory(small_memory_node: Node) -> None:
    node = small_memory_node

    def select_control_characters(_: int) -> None:
        # JSON takes six bytes for each.
        with pytest.raises(HranaError, match="OVERLOADED|LIMIT_EXCEEDED"):
            node.connect("heavy").execute(
                f"SELECT {', '.join(['value'] * 20)} FROM "
                "(SELECT printf('%.*c', 500000, char(1)) AS value LIMIT 1)")

    run_concurrently(select_control_characters, 32)
    check_other_tenant(node)
    check_peak_memory(node)


def test_query_that_would_fill_the_disk_fails_alone(small_disk_node: Node) -> None:
    node = small_disk_node
    with expect_error("LIMIT_EXCEEDED"):
        node.connect("heavy").execute(
            f"{make_series(10**9)} SELECT randomblob(10000) FROM series ORDER BY 1")
    wait_until(lambda: node.read_metric("coldpage_temporary_file_bytes") == 0)
    with expect_error("LIMIT_EXCEEDED"):
        for _ in range(DISK_BYTES // MIB):
            node.connect("heavy").execute(
                f"CREATE TEMP TABLE held AS {make_series(50)} SELECT zeroblob(100000) FROM series",
                keeps_open=True)
    check_other_tenant(node)
    node.connect("other").execute(make_insert(6))


def test_transfer_that_would_fill_the_disk_fails_alone(small_disk_node: Node,
                                                       tmp_path: Path) -> None:
    node = small_disk_node
    content = create_database_file(tmp_path / "source.db", 20)
    error = node.call_admin("PUT", "imported/file", content, expected_status=413)
    assert "transfers may use" in error["message"]
    for _ in range(4):
        node.connect("heavy").execute(make_insert(5))
    error = node.call_admin("GET", "heavy/file", expected_status=413)
    assert "transfers may use" in error["message"]
    assert node.read_metric("coldpage_temporary_file_bytes") == 0
    node.connect("other").execute(make_insert(6))
