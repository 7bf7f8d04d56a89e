"""Row counts in results, and their totals for billing."""

import json
import os
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, make_execute_request, send_request
from support.processes import wait_until
from support.programs import Programs
from support.tokens import TOKEN_ENVIRONMENT

SCHEMA = """
    CREATE TABLE parents(id INTEGER PRIMARY KEY, name);
    CREATE TABLE children(id INTEGER PRIMARY KEY, size,
                          parent_id INTEGER REFERENCES parents ON DELETE CASCADE);
    CREATE INDEX by_parent ON children(parent_id);
    CREATE TABLE audit(id);
    CREATE TRIGGER audit_updates AFTER UPDATE ON parents
        BEGIN INSERT INTO audit VALUES (new.id); END;
    WITH s(n) AS (VALUES (0) UNION ALL SELECT n + 1 FROM s LIMIT 384)
        INSERT INTO parents SELECT n, n FROM s;
    WITH s(n) AS (VALUES (0) UNION ALL SELECT n + 1 FROM s LIMIT 3840)
        INSERT INTO children SELECT n, n, n / 10 FROM s"""
SCAN = "SELECT sum(size) FROM children"


@pytest.mark.parametrize("sql, read_count, written_count", [
    ("SELECT 1", 0, 0),
    (SCAN, 3840, 0),
    ("SELECT * FROM children WHERE size < 0", 3840, 0),
    ("SELECT * FROM children LIMIT 7", 7, 0),
    ("SELECT * FROM children WHERE id = 7", 1, 0),
    ("SELECT sum(size) FROM children WHERE id BETWEEN 100 AND 299", 200, 0),
    ("SELECT count(*) FROM children WHERE parent_id < 5", 50, 0),
    ("SELECT sum(size + name) FROM parents p CROSS JOIN children ON parent_id = p.id "
     "WHERE p.id < 100", 1100, 0),
    ("SELECT * FROM parents ORDER BY name", 768, 0),
    ("SELECT count(*) FROM children", 3840, 0),
    ("SELECT 99999, count(*), count(*) FROM children", 3840, 0),
    ("SELECT (SELECT count(*) FROM parents), (SELECT count(*) FROM children)", 4224, 0),
    ("SELECT count(*) FROM parents UNION ALL SELECT 99999", 384, 0),
    ("SELECT count(*) FROM parents LIMIT 1", 384, 0),
    ("SELECT (SELECT count(*) FROM parents) WHERE 0 UNION ALL SELECT 99999", 1, 0),
    ("SELECT coalesce(99999, (SELECT count(*) FROM parents))", 1, 0),
    ("INSERT INTO audit SELECT name FROM parents", 384, 384),
    ("UPDATE parents SET name = 'x' WHERE id = 1", 1, 2),
    ("DELETE FROM parents WHERE id = 1", 20, 11)])
def test_result_counts_rows(client: HranaClient, sql: str, read_count: int,
                            written_count: int) -> None:
    client.execute_script(SCHEMA)
    # The second execution uses the cached statement.
    requests = [make_execute_request(text) for text in ("BEGIN", sql, "ROLLBACK") * 2]
    results = [reply["response"]["result"] for reply in client.send_pipeline(requests)]
    assert [(result["rows_read"], result["rows_written"]) for result in results] == [
        (0, 0), (read_count, written_count), (0, 0)] * 2


@pytest.fixture
def nodes(cluster: Cluster) -> list[Node]:
    """The first node runs the queries of the database `tenant`."""
    cluster.environment |= TOKEN_ENVIRONMENT
    programs = Programs(cluster.executable.parent.parent, cluster.environment)
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", SCHEMA)
    started_nodes = cluster.start_nodes(2, "--drain-time", "0s")
    placement_node = cluster.find_placement_node("tenant", started_nodes[0])
    return sorted(started_nodes, key=lambda node: node is not placement_node)


@pytest.fixture
def programs(build_directory: Path, cluster: Cluster, nodes: list[Node]) -> Programs:
    return Programs(build_directory, cluster.environment)


def read_totals(node: Node, query: str = "") -> tuple[int, int]:
    report = node.call_admin("GET", f"tenant/usage{query}")
    return report["rows_read"], report["rows_written"]


def test_totals_survive_moves_and_restarts(cluster: Cluster, nodes: list[Node],
                                           programs: Programs) -> None:
    for node in nodes:
        node.connect("tenant").execute_script(f"{SCAN}; INSERT INTO audit VALUES (1)")
    assert [read_totals(node) for node in reversed(nodes)] == [(2 * 3840, 2)] * 2
    nodes[0].connect("tenant").execute(SCAN)
    assert nodes[0].terminate() == 0
    nodes[1].connect("tenant").execute(SCAN)
    cluster.start_node(node_id=nodes[0].node_id).connect("tenant").execute(SCAN)
    report = programs.query_json("usage", "tenant")
    assert (report["rows_read"], report["rows_written"]) == (5 * 3840, 2)
    assert report["database_bytes"] == 4096 * int(programs.run_sql("tenant", "PRAGMA page_count"))
    assert report["stored_bytes"] > 0
    cluster.kill_nodes()
    completed = programs.run_command("usage", "tenant")
    assert f"{5 * 3840} rows read" in completed.stdout
    assert f"warning: node {nodes[1].node_id}" in completed.stderr


def test_repeated_requests_count_once(nodes: list[Node]) -> None:
    body = json.dumps({"requests": [make_execute_request("INSERT INTO audit VALUES (1)"),
                                    {"type": "close"}]}).encode()
    for node in nodes:
        assert send_request("POST", f"{node.url}/db/tenant/v3/pipeline", body, node.token,
                            {"Idempotency-Key": "first"}).status == 200
    nodes[0].pause()
    os.waitid(os.P_PID, nodes[0].process.pid, os.WSTOPPED)  # SIGSTOP is asynchronous.
    nodes[1].connect("tenant").execute("INSERT INTO audit VALUES (2)")
    nodes[1].connect("tenant").execute("SELECT * FROM children LIMIT 7")
    nodes[0].resume()
    wait_until(lambda: nodes[0].node_id in nodes[1].get_member_ids())
    assert read_totals(nodes[1]) == (7, 2)


def test_time_range_and_invalid_requests(nodes: list[Node]) -> None:
    nodes[0].connect("tenant").execute(SCAN)
    assert read_totals(nodes[1], "?from=2020-01-01&to=9999-01-01T00:00:00Z") == (3840, 0)
    assert read_totals(nodes[1], "?to=2020-02-01") == (0, 0)
    for query in ("from=yesterday", "from=2020-01-02&to=2020-01-01", "until=2020-01-01"):
        nodes[1].call_admin("GET", f"tenant/usage?{query}", expected_status=400)
    nodes[1].call_admin("GET", "missing/usage", expected_status=404)
    assert send_request("GET", f"{nodes[1].url}/admin/databases/tenant/usage").status == 401


def test_all_includes_idle_and_deleted_databases(nodes: list[Node], programs: Programs) -> None:
    for name in ("idle", "unused"):
        nodes[0].create_database(name)
    nodes[0].connect("tenant").execute(SCAN)
    for name in ("tenant", "unused"):
        nodes[0].call_admin("DELETE", name)
    reports = [report for shard in ("1/2", "2/2")
               for report in programs.query_json("usage", "--all", "--shard", shard)]
    assert sorted((report["database"], report["rows_read"]) for report in reports) == [
        ("idle", 0), ("tenant", 3840)]
