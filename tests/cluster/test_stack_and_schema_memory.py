"""Deep stacks and the parsing of imported schemas count against the node's memory limit."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaError
from support.node_limits import MIB, check_other_tenant, create_tenants, run_concurrently

pytestmark = pytest.mark.after_cold_scans

# LIKE recurses once for each "%", and allocates nothing.
DEEP_PATTERN = "replace(hex(zeroblob(8000)), '0', '%0')"


def read_max_stack_bytes(node: Node) -> int:
    """Returns the largest resident size of a mapping that directly follows a stack reserve."""
    sizes = [0]
    follows_reserve = is_reserve = False
    for line in Path(f"/proc/{node.process.pid}/smaps").read_text().splitlines():
        fields = line.split()
        if not fields[0].endswith(":"):
            start, end = (int(address, 16) for address in fields[0].split("-"))
            follows_reserve = is_reserve and end - start < 4 * MIB
            is_reserve = fields[1] == "---p" and MIB / 2 < end - start <= 4 * MIB
        elif fields[0] == "Rss:" and follows_reserve:
            sizes.append(int(fields[1]) * 1024)
    return max(sizes)


def test_stack_is_freed_after_deep_statement(cluster: Cluster) -> None:
    node = cluster.start_node()
    create_tenants(node)
    sql = f"SELECT hex(zeroblob(8000)) LIKE {DEEP_PATTERN}"
    assert node.connect("heavy").execute(sql) == [(1,)]
    assert 0 < read_max_stack_bytes(node) < MIB


def test_concurrent_deep_statements_are_limited_by_memory_share(cluster: Cluster) -> None:
    node = cluster.start_node("--memory-limit", "256MiB", "--threads", "64",
                              "--query-timeout", "5s")
    create_tenants(node)
    # The end of the pattern takes quadratic time, at the full depth.
    sql = ("SELECT hex(zeroblob(100000)) LIKE "
           f"{DEEP_PATTERN} || '%' || hex(zeroblob(8000)) || '1'")

    def get_error_message(_: int) -> str:
        try:
            node.connect("heavy").execute(sql)
        except HranaError as error:
            return str(error)
        return ""

    assert any("request memory" in message for message in run_concurrently(get_error_message, 40))
    check_other_tenant(node)


def test_schema_check_has_memory_limit_of_connection(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "views.db"
    with closing(sqlite3.connect(path)) as connection:
        for index in range(20):
            connection.execute(f"CREATE VIEW view_{index} AS SELECT 1 IN ({'1,' * 40_000}1)")
    node = cluster.start_node("--memory-limit", "256MiB")
    create_tenants(node)
    responses = run_concurrently(
        lambda index: node.call_admin("PUT", f"copy-{index}/file", path.read_bytes()), 4)
    assert all("out of memory" in str(response) for response in responses)
    check_other_tenant(node)
