"""After any refusal, a stream keeps its state, or its next request gets an error."""

import json
import subprocess
import threading
from collections import Counter
from typing import Any
from urllib.parse import urlencode

import pytest

from support.cluster import Cluster, Node
from support.deployment import Deployment
from support.expensive_sql import COUNTER, SLOW_LIKE
from support.javascript import CLIENTS_DIRECTORY, needs_npm_packages
from support.processes import wait_until
from support.sockets import encode_request, start_request
from support.streams import make_sequence_request, make_store_request

ENDLESS_QUERY = f"{COUNTER} SELECT count(*) FROM counter"
STATE_QUERY = "SELECT foreign_keys, last_insert_rowid() FROM pragma_foreign_keys"
DRIVER_PROGRAM = """
import { connect } from "@tursodatabase/serverless";
const [url, steps] = [process.argv[1], JSON.parse(process.argv[2])];
const database = connect({ url, requestHeaders: { "Coldpage-Database-Url": url } });
const outcomes = [];
for (const [method, sql, paddingBytes = 0, repeatCount = 1] of steps) {
  let outcome;
  try {
    for (let index = 0; index < repeatCount; ++index) {
      const result = await database[method](sql + " ".repeat(paddingBytes));
      outcome = method === "get" ? Object.values(result) : "ok";
    }
  } catch (error) {
    outcome = /400|cannot be continued/.test(error.message) ? "STREAM_EXPIRED" : error.code;
    if (outcome === "RATE_LIMITED") await new Promise(resolve => setTimeout(resolve, 1000));
  }
  outcomes.push(outcome);
}
console.log(JSON.stringify(outcomes));
"""
# The last step of each has the error.
REFUSALS: dict[str, tuple[list[Any], str]] = {
    "rate": (["exec", "SELECT 1", 0, 1000], "RATE_LIMITED"),
    "rate_in_cursor": (["get", "SELECT 1", 0, 1000], "RATE_LIMITED"),
    "query_time": (["get", ENDLESS_QUERY], "LIMIT_EXCEEDED"),
    "query_time_in_function": (["exec", f"SELECT {SLOW_LIKE}"], "LIMIT_EXCEEDED"),
    "body_size": (["exec", "SELECT 1", 33 << 20], "LIMIT_EXCEEDED"),
}


def configure_tenant(node: Node, **settings: int) -> None:
    node.call_admin("POST", f"tenant/settings?{urlencode(settings)}")


@pytest.fixture
def node(cluster: Cluster) -> Node:
    started_node = cluster.start_node()
    started_node.create_items_database("tenant")
    configure_tenant(started_node, max_query_time_ms=100)
    return started_node


def run_driver_steps(node: Node, *steps: list[Any]) -> Any:
    return json.loads(subprocess.check_output(
        ["node", "--input-type=module", "-e", DRIVER_PROGRAM, f"{node.url}/db/tenant/",
         json.dumps(steps)], cwd=CLIENTS_DIRECTORY, timeout=60))


@needs_npm_packages
@pytest.mark.parametrize("refusal", REFUSALS)
def test_serverless_driver_keeps_state_after_refusal(node: Node, refusal: str) -> None:
    step, code = REFUSALS[refusal]
    if code == "RATE_LIMITED":
        configure_tenant(node, max_request_rate=10)
    outcomes = run_driver_steps(node, ["exec", "PRAGMA foreign_keys = OFF"],
                                ["run", "INSERT INTO items VALUES (7, '')"], step,
                                ["get", STATE_QUERY])
    assert outcomes == ["ok", "ok", code, [0, 7]]


@needs_npm_packages
def test_serverless_driver_keeps_state_after_overload(cluster: Cluster) -> None:
    node = cluster.start_node("--memory-limit", "256MiB")
    node.create_items_database("tenant")
    # This unfinished body holds most of the database's request memory.
    request = encode_request("POST", "/db/tenant/v3/pipeline", bytes(30 << 20))
    with start_request(node, request[:-1]):
        wait_until(lambda: node.read_metric("coldpage_request_memory_bytes") >= 30 << 20)
        outcomes = run_driver_steps(node, ["exec", "PRAGMA foreign_keys = OFF"],
                                    ["exec", "SELECT 1", 20 << 20], ["get", STATE_QUERY])
    assert outcomes == ["ok", "OVERLOADED", [0, 0]]


@needs_npm_packages
@pytest.mark.parametrize("refusal", ["query_time", "query_time_in_function", "body_size"])
def test_serverless_driver_learns_of_lost_settings(node: Node, refusal: str) -> None:
    step, code = REFUSALS[refusal]
    outcomes = run_driver_steps(node, ["exec", "PRAGMA recursive_triggers = ON"], step,
                                ["get", "SELECT 1"], ["get", "PRAGMA recursive_triggers"])
    assert outcomes == ["ok", code, "STREAM_EXPIRED", [0]]


@needs_npm_packages
@pytest.mark.parametrize("refusal", ["query_time", "query_time_in_function", "body_size"])
@pytest.mark.parametrize("has_setting", [False, True])
def test_rollback_hides_no_lost_settings(node: Node, refusal: str, has_setting: bool) -> None:
    step, code = REFUSALS[refusal]
    outcomes = run_driver_steps(
        node, ["exec", f"PRAGMA foreign_keys = {int(not has_setting)}"], ["exec", "BEGIN"],
        ["run", "INSERT INTO items VALUES (7, '')"], step, ["exec", "ROLLBACK"],
        ["get", "SELECT 1"], ["get", "SELECT count(*) FROM items"])
    assert outcomes[3:] == [code, "ok", "STREAM_EXPIRED" if has_setting else [1], [1]]


@needs_npm_packages
def test_serverless_driver_keeps_state_without_reply(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("tenant")
    output = deployment.run_javascript("""
        import { connect } from "@tursodatabase/serverless";
        const database = connect({ url: process.argv[2] });
        await database.exec("PRAGMA foreign_keys = OFF");
        await database.exec(process.argv[3], { queryTimeout: 200 }).catch(() => {});
        const row = await database.get("PRAGMA foreign_keys").catch(() => ({ foreign_keys: 0 }));
        console.log(row.foreign_keys);""", f"{node.url}/db/tenant/", ENDLESS_QUERY)
    assert output == "0"


@pytest.mark.parametrize("sql", [ENDLESS_QUERY, f"SELECT {SLOW_LIKE}"], ids=["loop", "function"])
@pytest.mark.parametrize("foreign_keys", [0, 1])
def test_stopped_statement_keeps_portable_state(node: Node, sql: str, foreign_keys: int) -> None:
    stream = node.open_stream("tenant")
    stream.run_sql(f"PRAGMA foreign_keys = {foreign_keys}", "INSERT INTO items VALUES (7, '')")
    assert stream.send_sql(sql).error_code == "LIMIT_EXCEEDED"
    assert stream.run_sql(STATE_QUERY) == [(foreign_keys, 7)]


@pytest.mark.parametrize("request_", ["CREATE TEMP TABLE t(x)", make_store_request("SELECT 1")],
                         ids=["temporary_table", "stored_sql"])
def test_stopped_statement_expires_held_stream(node: Node, request_: Any) -> None:
    stream = node.open_stream("tenant")
    stream.run_sql(request_)
    assert stream.send_sql(ENDLESS_QUERY).error_code == "LIMIT_EXCEEDED"
    assert stream.send_sql("SELECT 1").error_code == "STREAM_EXPIRED"


@pytest.mark.parametrize("suffix", ["\n", " -- Done.", " ;;"])
def test_saved_script_reports_no_limit(node: Node, suffix: str) -> None:
    configure_tenant(node, max_query_time_ms=10)
    for size in (100_000 << shift for shift in range(7)):
        reply = node.send_sql("tenant", make_sequence_request(
            f"BEGIN; INSERT INTO items VALUES ({size}, hex(randomblob({size}))); COMMIT;{suffix}"))
        assert node.run_sql("tenant", f"SELECT count(*) FROM items WHERE id = {size}") == [
            (int(reply.error is None),)]


def test_stopped_write_beside_writers_reports_its_limit(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_items_database("tenant")
    configure_tenant(node, max_query_time_ms=20)
    deployment.rig.add_fault("delay", method="PUT", key="*/manifest", delay_ms=400)
    stop_event = threading.Event()

    def insert_rows() -> None:
        while not stop_event.wait(0.02):
            node.send_sql("tenant", "INSERT INTO items(name) VALUES ('')")

    writers = [threading.Thread(target=insert_rows) for _ in range(3)]
    for writer in writers:
        writer.start()
    sql = f"INSERT INTO items(name) {ENDLESS_QUERY}"
    codes = Counter(node.send_sql("tenant", sql).error_code for _ in range(8))
    stop_event.set()
    for writer in writers:
        writer.join()
    assert codes == {"LIMIT_EXCEEDED": 8}
