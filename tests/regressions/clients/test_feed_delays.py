"""The feeds stay timely beside large commits, large schemas and other tenants' faults."""

import json
import select
import time
from datetime import datetime

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.node_limits import make_series, read_cpu_seconds, run_concurrently
from support.processes import poll_until, repeat_for, wait_until
from support.sockets import encode_request, start_request

pytestmark = pytest.mark.slow


def make_tables(table_count: int, row_count: int, body_bytes: int) -> str:
    return "BEGIN;" + "".join(
        f"CREATE TABLE t{index}(id INTEGER PRIMARY KEY, score, body); {make_series(row_count)} "
        f"INSERT INTO t{index} SELECT n, 1000, hex(randomblob({body_bytes // 2})) FROM series;"
        for index in range(table_count)) + "COMMIT"


def record_object_reads(deployment: Deployment) -> list[tuple[float, float]]:
    """The result gets the start and end times of later processes' delayed reads of objects."""
    intervals = []

    def delay_read(request: MockRequest) -> MockResponse:
        if request.method == "GET" and "-acme/objects/" in request.target:
            start_time = time.monotonic()
            time.sleep(0.3)
            intervals.append((start_time, time.monotonic()))
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(delay_read).url
    return intervals


def count_rounds(intervals: list[tuple[float, float]]) -> int:
    round_count, previous_end_time = 0, 0.0
    for start_time, end_time in sorted(intervals):
        if start_time >= previous_end_time:
            round_count, previous_end_time = round_count + 1, end_time
    return round_count


@pytest.mark.parametrize("schema, statements, row_count, max_round_count", [
    pytest.param(make_tables(1, 10000, 400), ["UPDATE t0 SET score = 1001"], 10000, 22,
                 id="leaves"),
    pytest.param(make_tables(60, 10, 10000),
                 [";".join(["BEGIN", *(f"UPDATE t{index} SET score = 1001" for index in range(60)),
                            "COMMIT"])], 600, 22, id="long_rows_of_tables"),
    pytest.param(make_tables(1, 1000, 10000),
                 [f"UPDATE t0 SET score = 1001 WHERE id = {1 + 13 * index}" for index in range(70)],
                 70, 22, id="long_rows_of_commits"),
    *(pytest.param(
        make_tables(1, 40 * row_count, 400),
        [f"UPDATE t0 SET body = hex(randomblob(200)) WHERE (id - 1) / {row_count} = {index}"
         for index in range(40)], 40 * row_count, max_round_count, id=name)
      # A slow node can send the prefetch of each large commit in a round of its own.
      for name, row_count, max_round_count in (("logs", 500, 22), ("large_commits", 1500, 55))),
])
def test_row_feed_reads_changed_leaves_together(deployment: Deployment, schema: str,
                                                statements: list[str], row_count: int,
                                                max_round_count: int) -> None:
    deployment.import_database("acme", schema)
    writer = deployment.start_node()
    target = f"/db/acme/changes?since={writer.call_admin('GET', 'acme')['version']}"
    for sql in statements:
        writer.run_sql("acme", *sql.split(";"))
    expected_body = writer.send_request("GET", target).body
    assert expected_body.count(b'"operation":"update"') == row_count
    writer.call_admin("POST", "acme/compact")
    writer.terminate()
    intervals = record_object_reads(deployment)
    reader = deployment.start_node("--no-index-preload")
    assert reader.send_request("GET", target, timeout_seconds=300).body == expected_body
    assert count_rounds(intervals) <= max_round_count


def test_verify_reads_logged_pages_together(deployment: Deployment) -> None:
    deployment.import_database("acme", make_tables(1, 10000, 400))
    writer = deployment.start_node()
    writer.run_sql("acme", "UPDATE t0 SET score = 1001 WHERE id % 9 = 0")
    writer.terminate()
    initial_count = deployment.rig.call_api("GET", "stats")["requests"]["GET"]
    deployment.run_command("verify", "acme")
    assert deployment.rig.call_api("GET", "stats")["requests"]["GET"] - initial_count < 200


def test_row_feed_parses_schema_once(deployment: Deployment) -> None:
    columns = ", ".join(f"column_{index} TEXT DEFAULT ''" for index in range(10))
    deployment.import_database("acme", "BEGIN;" + "".join(
        f"CREATE TABLE t{index}({columns}); INSERT INTO t{index} DEFAULT VALUES;"
        for index in range(700)) + "COMMIT")
    node = deployment.start_node()

    def measure_cpu_seconds(endpoint: str) -> float:
        initial_seconds = read_cpu_seconds(node)
        node.send_request("GET", f"/db/acme/{endpoint}", timeout_seconds=300)
        return read_cpu_seconds(node) - initial_seconds

    dump_seconds = measure_cpu_seconds("dump")
    assert measure_cpu_seconds("changes?since=0") < 3 * dump_seconds + 0.3


def test_filtered_follower_gets_keepalive(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE notes(body); CREATE TABLE visits(time)")
    request = encode_request("GET", "/db/acme/changes?since=now&tables=notes&follow=true")
    with start_request(node, request) as follower:
        follower.recv(4096)
        for _ in repeat_for(13, interval_seconds=1):
            node.send_sql("acme", "INSERT INTO visits VALUES (1)")
        assert select.select([follower], [], [], 0)[0]


def test_throttled_tenant_delays_no_other_feed_entry(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_items_database("acme")
    time.sleep(5)
    node.create_items_database("throttled")
    deployment.rig.add_fault("error", status=503, key="*-throttled/*")
    time.sleep(6)  # The node writes a boot hint after 3 s without a request.
    cursor = node.send_request("GET", "/admin/changes?cursor=now").parse_json()["cursor"]
    node.send_sql("acme", "DELETE FROM items")
    assert poll_until(
        lambda: b'"acme"' in node.send_request("GET", f"/admin/changes?cursor={cursor}").body,
        7, interval_seconds=0.5)


def test_compaction_of_command_delays_no_feed_entry(deployment: Deployment) -> None:
    deployment.import_database("acme", f"""CREATE TABLE notes(view_count, body);
        {make_series(30000)} INSERT INTO notes SELECT 2, randomblob(900) FROM series""")
    output_path = deployment.work_directory / "pages.json"
    with output_path.open("w") as output:
        deployment.start_command("changes", "--all", "--follow", "--cursor", "now", stdout=output)
    wait_until(lambda: "\n" in output_path.read_text())
    deployment.rig.call_api("POST", "profile", {"name": "reference", "node_mb_per_s": 3})
    deployment.start_command("sql", "acme", "UPDATE notes SET view_count = view_count + 1")
    assert poll_until(lambda: output_path.read_text().count("\n") > 1, 120)
    entry = json.loads(output_path.read_text().splitlines()[1])["changes"][0]
    assert time.time() - datetime.fromisoformat(entry["time"]).timestamp() < 6


def test_key_write_limit_delays_no_feed_reader(deployment: Deployment) -> None:
    nodes = deployment.start_nodes(2)
    nodes[0].create_items_database("acme")
    cursor = nodes[0].send_request("GET", "/admin/changes?cursor=now").parse_json()["cursor"]
    deployment.rig.set_profile("reference")
    deployment.rig.add_fault("key_write_limit", key="*/changes/*")

    def run_client(client_index: int) -> bool:
        """The first client writes, and the others read the feed. Returns False after a timeout."""
        for _ in repeat_for(12, interval_seconds=1 if client_index else 0):
            if client_index == 0:
                deployment.try_command("sql", "acme", "INSERT INTO items(name) VALUES ('a')")
                continue
            try:
                nodes[client_index % 2].send_request("GET", f"/admin/changes?cursor={cursor}",
                                                     timeout_seconds=5)
            except TimeoutError:
                return False
        return True

    assert all(run_concurrently(run_client, 7))


def test_absent_names_need_no_feed_recovery(deployment: Deployment) -> None:
    """After a crash, each such name delays the entries of real commits."""
    node = deployment.start_node()
    node.create_items_database("acme")
    for index in range(20):
        node.send_sql(f"absent-{index}", "SELECT * FROM items")
    time.sleep(3)
    node.kill()
    requested_targets = []

    def record_request(request: MockRequest) -> MockResponse:
        requested_targets.append(request.target)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(record_request).url
    deployment.start_command("changes", "--all", "--follow")
    assert not poll_until(lambda: any("-absent-" in target for target in requested_targets), 60)
