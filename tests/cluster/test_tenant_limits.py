"""A database's limits on its request rate and query time."""

import json
import time
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.deployment import Deployment
from support.hrana import make_execute_request
from support.node_limits import run_concurrently
from support.processes import wait_until
from support.programs import Programs
from support.sockets import WebSocketStream, encode_websocket_request
from support.streams import CLOSE_REQUEST, encode_pipeline, make_sequence_request
from support.tokens import TOKEN_ENVIRONMENT

ENDLESS_QUERY = "WITH s(n) AS (VALUES (1) UNION ALL SELECT n FROM s) SELECT count(*) FROM s"
# One call of LIKE, in which SQLite calls no progress handler.
SLOW_CALL_QUERY = "SELECT hex(zeroblob(2e6)) LIKE '%' || hex(zeroblob(2e4)) || '1'"
INSERT = "INSERT INTO items(name) VALUES ('new')"


@pytest.fixture
def nodes(cluster: Cluster) -> list[Node]:
    cluster.environment |= TOKEN_ENVIRONMENT
    started_nodes = cluster.start_nodes(2)
    for name in ("tenant", "other"):
        started_nodes[0].create_items_database(name)
    return started_nodes


@pytest.fixture
def programs(build_directory: Path, cluster: Cluster, nodes: list[Node]) -> Programs:
    return Programs(build_directory, cluster.environment)


def count_new_rows(programs: Programs) -> int:
    return int(programs.run_sql("tenant", "SELECT count(*) FROM items WHERE name = 'new'"))


def use_up_tokens(node: Node) -> None:
    wait_until(lambda: node.send_sql("tenant", "SELECT 1").status == 429)


def test_rate_limit_covers_all_nodes_and_refusals_save_nothing(nodes: list[Node],
                                                               programs: Programs) -> None:
    programs.run_command("configure", "tenant", "--max-request-rate", "5")
    start_time = time.monotonic()
    replies = [nodes[index % 2].send_sql("tenant", INSERT) for index in range(60)]
    accepted_count = sum(reply.status == 200 for reply in replies)
    assert 5 <= accepted_count <= 5 * (1 + time.monotonic() - start_time)
    assert {reply.error_code for reply in replies} == {None, "RATE_LIMITED"}
    assert count_new_rows(programs) == accepted_count
    report = nodes[0].send_request("GET", "/admin/top?by=requests").parse_json()
    assert report["databases"][0]["refused_requests"] == 60 - accepted_count
    for _ in range(20):
        nodes[0].run_sql("other", "SELECT 1")


def test_refusal_is_retryable_with_its_key(nodes: list[Node], programs: Programs) -> None:
    nodes[1].call_admin("POST", "tenant/settings?max_request_rate=1")
    for node in nodes:
        for key in (f"{node.node_id}-{index}" for index in count()):
            response = node.send_request("POST", "/db/tenant/v3/pipeline",
                                         encode_pipeline(INSERT, CLOSE_REQUEST),
                                         headers={"Idempotency-Key": key})
            if response.status != 200:
                break
        assert (response.status, response.headers["Retry-After"]) == (429, "1")
        assert b"--max-request-rate" in response.body
        row_count = count_new_rows(programs)
        wait_until(lambda: not node.send_sql("tenant", INSERT, idempotency_key=key).error)
        assert count_new_rows(programs) == row_count + 1


def test_removed_limit_applies_at_once(nodes: list[Node], programs: Programs) -> None:
    programs.run_command("configure", "tenant", "--max-request-rate", "1")
    use_up_tokens(nodes[0])
    programs.run_command("configure", "tenant", "--max-request-rate", "0")
    for index in range(20):
        nodes[index % 2].run_sql("tenant", "SELECT 1")


@pytest.mark.parametrize("begin_sql", ["BEGIN", "BEGIN IMMEDIATE"])
def test_open_transaction_is_delayed_and_not_refused(nodes: list[Node], programs: Programs,
                                                     begin_sql: str) -> None:
    programs.run_command("configure", "tenant", "--max-request-rate", "10")
    start_time = time.monotonic()
    stream = nodes[0].open_stream("tenant")
    for index, sql in enumerate([begin_sql, *[INSERT] * 18, "COMMIT"]):
        stream.node_url = nodes[index % 2].url
        stream.run_sql(sql)
    assert time.monotonic() - start_time >= 0.9
    assert count_new_rows(programs) == 18


def test_pipelined_websocket_transactions_stay_whole(nodes: list[Node], programs: Programs) -> None:
    programs.run_command("configure", "tenant", "--max-request-rate", "20")

    def run_transaction(index: int) -> list[str | None]:
        with closing(WebSocketStream(nodes[index % 2], "tenant", nodes[0].token)) as stream:
            stream.connection.sock.sendall(b"".join(
                encode_websocket_request(make_execute_request(sql))
                for sql in ("BEGIN IMMEDIATE", INSERT, INSERT, "COMMIT")))
            return [json.loads(stream.connection.recv()).get("error", {}).get("code")
                    for _ in range(4)]

    outcomes = [run_transaction(0)]
    while outcomes[-1][0] is None:
        outcomes += sorted(run_concurrently(run_transaction, 4), key=any)
    committed_count = outcomes.count([None] * 4)
    refused_count = outcomes.count(["RATE_LIMITED", *["STREAM_EXPIRED"] * 3])
    assert committed_count + refused_count == len(outcomes)
    assert count_new_rows(programs) == 2 * committed_count


def test_time_limit_stops_only_expensive_requests(nodes: list[Node], programs: Programs) -> None:
    programs.run_command("configure", "tenant", "--max-query-time", "50ms")
    for node, sql in zip(nodes, (ENDLESS_QUERY, SLOW_CALL_QUERY)):
        assert node.send_request("POST", "/admin/caches/drop").status == 200
        error = node.send_sql("tenant", sql).error
        assert error and error["code"] == "LIMIT_EXCEEDED" and "50 ms" in error["message"]
        with closing(WebSocketStream(node, "tenant", node.token)) as stream:
            reply = stream.run_request(make_execute_request(ENDLESS_QUERY))
            assert reply["error"]["code"] == "LIMIT_EXCEEDED"
        assert node.run_sql("tenant", "SELECT name FROM items") == [("first",)]
    assert nodes[0].run_sql("other", ENDLESS_QUERY.replace("s)", "s LIMIT 2e6)")) == [(2_000_000,)]


def test_time_limit_rolls_back_whole_transaction(nodes: list[Node], programs: Programs) -> None:
    nodes[0].call_admin("POST", "tenant/settings?max_query_time_ms=50")
    statements = ["BEGIN", INSERT, ENDLESS_QUERY, INSERT, "COMMIT"]
    for node in nodes:
        assert node.send_sql("tenant", *statements).error_code == "LIMIT_EXCEEDED"
        assert node.send_sql("tenant", make_sequence_request(";".join(statements))).error
        stream = node.open_stream("tenant")
        assert [stream.send_sql(sql).error_code for sql in statements] == [
            None, None, "LIMIT_EXCEEDED", "STREAM_EXPIRED", "STREAM_EXPIRED"]
    assert count_new_rows(programs) == 0


def test_time_limit_excludes_waits_for_store(deployment: Deployment) -> None:
    deployment.create_database("tenant", "CREATE TABLE items(name)")
    deployment.run_command("configure", "tenant", "--max-query-time", "50ms")
    node = deployment.start_node()
    with deployment.rig.inject_fault("delay", key="*/tenant/*", delay_ms=150):
        node.run_sql("tenant", INSERT)
    assert count_new_rows(deployment) == 1


def test_limits_are_shown_and_checked(nodes: list[Node], programs: Programs) -> None:
    settings = json.loads(programs.run_command("configure", "tenant", "--max-request-rate", "7",
                                               "--max-query-time", "1.5s").stdout)
    assert (settings["max_request_rate"], settings["max_query_time_ms"]) == (7, 1500)
    for option, value in (("--max-request-rate", "-1"), ("--max-request-rate", "0.5"),
                          ("--max-request-rate", ""), ("--max-request-rate", "4294967296"),
                          ("--max-query-time", "5"), ("--max-query-time", "-1s")):
        assert option in programs.run_command("configure", "tenant", option, value,
                                              exit_code=2).stderr
    for query in ("max_request_rate=-1", "max_request_rate=4294967296", "max_query_time_ms=1s"):
        nodes[0].call_admin("POST", f"tenant/settings?{query}", expected_status=400)
    assert nodes[0].call_admin("GET", "tenant/settings") == settings


def test_limits_need_finalized_store(deployment: Deployment, previous_release: Programs) -> None:
    previous_release.create_database("tenant")
    for option in (("--max-request-rate", "1"), ("--max-query-time", "1s")):
        assert "upgrade --finalize" in deployment.try_command("configure", "tenant", *option).stderr
    deployment.run_command("upgrade", "--finalize")
    deployment.run_command("configure", "tenant", "--max-request-rate", "1")


def test_time_limit_reports_earlier_commit_as_saved(deployment: Deployment) -> None:
    deployment.create_database("tenant", "CREATE TABLE items(name)")
    deployment.run_command("configure", "tenant", "--max-query-time", "50ms")
    node = deployment.start_node()
    with deployment.rig.inject_fault("delay", method="PUT", key="*/tenant/*", delay_ms=400):
        reply = node.send_sql("tenant", INSERT, ENDLESS_QUERY, INSERT)
    assert [result.get("error", {}).get("code") for result in reply.body["results"][:3]] == [
        None, "LIMIT_EXCEEDED", "LIMIT_EXCEEDED"]
    assert count_new_rows(deployment) == 1


@pytest.mark.parametrize("max_rate", [0, 2])
def test_delay_keeps_position_in_transaction_queue(deployment: Deployment, max_rate: int) -> None:
    deployment.create_database("tenant", "CREATE TABLE items(name)")
    node = deployment.start_node()
    node.run_sql("tenant", INSERT)
    streams = [node.open_stream("tenant") for _ in range(2)]
    for stream in streams:
        stream.run_sql("BEGIN")
    node.call_admin("POST", f"tenant/settings?max_request_rate={max_rate}")
    statements = [*["SELECT count(*) FROM items"] * 4, INSERT, "COMMIT"]
    assert run_concurrently(lambda index: streams[index].run_each(*statements), 2) == [None, None]


def test_query_timeout_excludes_delay(deployment: Deployment) -> None:
    deployment.create_database("tenant", "CREATE TABLE items(name)")
    deployment.run_command("configure", "tenant", "--max-request-rate", "1")
    stream = deployment.start_node("--query-timeout", "950ms").open_stream("tenant")
    assert stream.run_each("BEGIN", *["SELECT * FROM items"] * 2, "COMMIT") is None
