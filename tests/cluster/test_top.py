"""`coldpage top` and GET /admin/top."""

from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.deployment import Deployment
from support.hrana import Json, make_execute_request
from support.node_limits import send_statement
from support.processes import wait_until
from support.programs import Programs
from support.sockets import WebSocketStream
from support.tokens import TOKEN_ENVIRONMENT, create_token

COUNTING_QUERY = ("WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s WHERE n < {}) "
                  "SELECT count(*) FROM s WHERE n != 'secret'")


@pytest.fixture
def nodes(cluster: Cluster) -> list[Node]:
    cluster.environment |= {**TOKEN_ENVIRONMENT, "COLDPAGE_TOKEN": "t" * 32}  # Signs admin tokens.
    return cluster.start_nodes(2)


@pytest.fixture
def programs(build_directory: Path, cluster: Cluster, nodes: list[Node]) -> Programs:
    return Programs(build_directory, cluster.environment)


def get_report(node: Node, query: str = "by=cpu") -> Json:
    response = node.send_request("GET", f"/admin/top?{query}")
    assert response.status == 200, response.body
    return dict(response.parse_json())


def test_each_order_finds_its_database_and_statement(nodes: list[Node], programs: Programs) -> None:
    for name in ("computing", "chatty"):
        programs.create_database(name)
    programs.create_database("large", "CREATE TABLE files AS SELECT randomblob(1e6) AS body")
    nodes[0].run_sql("large", "BEGIN", "SELECT length(hex(body)) FROM files", "COMMIT")
    for index in range(30):
        nodes[index % 2].run_sql("chatty", f"SELECT {index}")
    nodes[0].run_sql("computing", "SELECT 1", COUNTING_QUERY.format(3_000_000), "SELECT 2")

    for metric, name, sql_prefix in (("cpu", "computing", "WITH s(n) AS (VALUES (?)"),
                                     ("requests", "chatty", "SELECT ?"),
                                     ("bytes", "large", "SELECT length(hex(body))")):
        report = programs.query_json("top", "--by", metric, "--limit", "1")
        assert [row["database"] for row in report["databases"]] == [name]
        assert report["statements"][0]["sql"].startswith(sql_prefix)
        assert report["node_count"] == 2 and "secret" not in str(report)
    assert get_report(nodes[1])["statements"][0]["database"] == "computing"
    assert get_report(nodes[1], "by=bytes")["databases"][0]["store_bytes"] >= 1e6
    latencies = [row["p99_ms"] for row in get_report(nodes[1], "by=p99")["databases"]]
    assert len(latencies) == 3 and latencies == sorted(latencies, reverse=True)
    lines = programs.run_command("top").stdout.splitlines()
    assert lines[3].endswith(" computing") and lines[9].endswith("(mostly computing)")


def test_request_counts_once_and_statements_merge(nodes: list[Node], programs: Programs) -> None:
    names = [node.find_placed_name() for node in nodes]
    for name in names:
        programs.create_database(name, "CREATE TABLE items(value)")
        for node in nodes:
            node.run_sql(name, f"INSERT INTO items VALUES ('{node.node_id}')")
            with closing(WebSocketStream(node, name, node.token)) as stream:
                stream.run_request(make_execute_request("SELECT * FROM items"))
    report = get_report(nodes[0])
    assert report["total"]["requests"] == 8
    assert {row["database"]: row["requests"] for row in report["databases"]} == dict.fromkeys(
        names, 4)
    assert {row["sql"]: row["requests"] for row in report["statements"]} == {
        "INSERT INTO items VALUES (?)": 4, "SELECT * FROM items": 4}


def test_running_query_is_included(cluster: Cluster) -> None:
    nodes = cluster.start_nodes(2)
    nodes[0].create_database("tenant")
    with closing(send_statement(nodes[0], "tenant", COUNTING_QUERY.format(1e18))):
        wait_until(lambda: get_report(nodes[1])["total"]["cpu_ms"] > 100)
        [row] = get_report(nodes[1])["databases"]
        assert (row["database"], row["requests"]) == ("tenant", 0)


def test_long_statements_and_control_characters(nodes: list[Node], programs: Programs) -> None:
    programs.create_database("tenant", "CREATE TABLE items(value)")
    for row_count in (1000, 2000):
        nodes[0].run_sql("tenant", "INSERT INTO items VALUES " + "('secret')," * row_count + "(1)")
    nodes[0].run_sql("tenant", "SELECT 1 AS [\x1b[2J]")
    row = get_report(nodes[0], "by=requests")["statements"][0]
    assert row["requests"] == 2 and row["sql"].startswith("INSERT") and len(row["sql"]) <= 512
    output = programs.run_command("top").stdout
    assert "secret" not in output and "\x1b" not in output


def test_unreachable_node_is_named(nodes: list[Node], programs: Programs) -> None:
    name = nodes[0].find_placed_name()
    programs.create_database(name)
    nodes[0].run_sql(name, "SELECT 1")
    nodes[1].kill()
    assert list(get_report(nodes[0])["node_errors"]) == [nodes[1].node_id]
    assert name in programs.run_command("top").stdout
    nodes[0].kill()
    completed = programs.try_command("top")
    assert completed.returncode != 0 and "no node" in completed.stderr


def test_previous_release_is_named(deployment: Deployment, previous_release: Programs) -> None:
    previous_release.create_database("first")
    old_node = deployment.start_node(executable=previous_release.executable)
    name = deployment.start_node().find_placed_name()
    deployment.create_database(name)
    old_node.run_sql(name, "SELECT 1")
    completed = deployment.run_command("top")
    assert name in completed.stdout
    assert old_node.node_id in completed.stderr and "upgrade the node" in completed.stderr


def test_endpoint_checks_token_and_parameters(cluster: Cluster, nodes: list[Node]) -> None:
    for options, status in ((["tenant"], 403), (["--subject", "ann", "--admin", "operate"], 403),
                            (["--subject", "ann", "--admin", "read"], 200)):
        token = create_token(cluster, *options)
        assert nodes[0].send_request("GET", "/admin/top", token=token).status == status
    assert nodes[0].send_request("GET", "/admin/top", token=None).status == 401
    for query in ("by=memory", "limit=0", "limit=101", "limit=x", "order=cpu"):
        assert nodes[0].send_request("GET", f"/admin/top?{query}").status == 400
