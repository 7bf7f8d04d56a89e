"""The native libsql package keeps its baton after a connection error, even one of ROLLBACK."""

import itertools
import json
import time
from types import SimpleNamespace
from typing import cast

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.haproxy import run_haproxy
from support.hrana import send_request
from support.http_mock import MockRequest, MockResponse, forward_request
from support.javascript import needs_npm_packages
from support.processes import wait_until

pytestmark = needs_npm_packages

SCHEMA = "CREATE TABLE items(id INTEGER PRIMARY KEY)"
SELECT_IDS = "SELECT id FROM items"
LONG_IDLE_TIMEOUT = ("--transaction-idle-timeout", "60s")


class NativeClient:
    def __init__(self, deployment: Deployment, url: str, database_name: str) -> None:
        deployment.link_npm_packages()
        deployment.write_files(".", {"client.mjs": """
            import Database from "libsql";
            import readline from "readline";
            const database = new Database(process.argv[2]);
            let preparedInsert;
            for await (const sql of readline.createInterface({ input: process.stdin })) {
              try {
                if (sql.includes("RETURNING")) database.prepare(sql).all();
                else if (sql.includes("?")) preparedInsert = database.prepare(sql);
                else if (sql === "run") preparedInsert.run(9);
                else database.exec(sql);
                console.log("ok");
              } catch (error) {
                console.log(error.message.match(/STREAM_EXPIRED/)?.[0] ?? "error");
              }
            }"""})
        self.process = deployment.start_process(
            ["node", "client.mjs", f"{url}/db/{database_name}/"])

    def run_statements(self, *statements: str) -> list[str]:
        assert self.process.stdout
        print(*statements, sep="\n", file=self.process.stdin, flush=True)
        return [self.process.stdout.readline().strip() for _ in statements]


@pytest.mark.parametrize("stop_method, statements", [
    ("kill", ["BEGIN"]),
    ("kill", ["BEGIN", "INSERT INTO items VALUES (1)"]),
    ("kill", ["BEGIN IMMEDIATE", "INSERT INTO items VALUES (1) RETURNING id"]),
    ("terminate", ["BEGIN", "INSERT INTO items VALUES (1)"]),
], ids=["empty", "pipeline", "cursor", "drain_timeout"])
def test_native_writes_after_entry_node_restart(deployment: Deployment, stop_method: str,
                                                statements: list[str]) -> None:
    entry_node, owner_node = deployment.start_nodes(2, *LONG_IDLE_TIMEOUT, "--drain-timeout", "1s")
    name = owner_node.find_placed_name()
    owner_node.create_database(name, SCHEMA)
    client = NativeClient(deployment, entry_node.url, name)
    assert set(client.run_statements(*statements)) == {"ok"}
    getattr(entry_node, stop_method)()
    assert client.run_statements("COMMIT", "ROLLBACK") == ["error", "error"]
    deployment.start_node(node_id=entry_node.node_id, address=entry_node.address)
    assert client.run_statements("INSERT INTO items VALUES (2)", "ROLLBACK",
                                 "INSERT INTO items VALUES (3)") == ["STREAM_EXPIRED", "ok", "ok"]
    assert owner_node.run_sql(name, SELECT_IDS) == [(3,)]


def test_native_writes_after_lost_rollback(deployment: Deployment) -> None:
    entry_node, owner_node = deployment.start_nodes(2, *LONG_IDLE_TIMEOUT)
    name = owner_node.find_placed_name()
    owner_node.create_database(name, SCHEMA)
    proxy = deployment.start_proxy(int(entry_node.url.rpartition(":")[2]))
    client = NativeClient(deployment, proxy.url, name)
    assert client.run_statements("BEGIN", "INSERT INTO items VALUES (1)") == ["ok", "ok"]
    entry_node.kill()
    assert client.run_statements("COMMIT", "ROLLBACK") == ["error", "error"]
    proxy.server_port = int(owner_node.url.rpartition(":")[2])
    is_acknowledged = client.run_statements("INSERT INTO items VALUES (2)") == ["ok"]
    assert owner_node.run_sql(name, SELECT_IDS) == [(2,)] * is_acknowledged


def test_native_transaction_alternates_entry_nodes(deployment: Deployment) -> None:
    nodes = deployment.start_nodes(3)
    name = nodes[0].find_placed_name()
    nodes[0].create_database(name, SCHEMA)
    urls = itertools.cycle(node.url for node in nodes)
    balancer = deployment.start_mock(lambda request: forward_request(request, next(urls)))
    inserts = [f"INSERT INTO items VALUES ({row_id})" for row_id in range(6)]
    client = NativeClient(deployment, balancer.url, name)
    assert set(client.run_statements("BEGIN", *inserts, "COMMIT")) == {"ok"}
    assert len(nodes[0].run_sql(name, SELECT_IDS)) == len(inserts)


@pytest.mark.slow
def test_native_transaction_outlasts_drain_time_of_entry_node(deployment: Deployment) -> None:
    entry_node, owner_node = deployment.start_nodes(2, "--drain-time", "0s")
    name = owner_node.find_placed_name()
    owner_node.create_database(name, SCHEMA)
    urls = [entry_node.url]
    balancer = deployment.start_mock(lambda request: forward_request(request, urls[-1]))
    client = NativeClient(deployment, balancer.url, name)
    assert client.run_statements("BEGIN", "INSERT INTO items VALUES (1)") == ["ok", "ok"]
    urls.append(owner_node.url)
    entry_node.process.terminate()
    time.sleep(3)
    assert client.run_statements("INSERT INTO items VALUES (2)", "COMMIT") == ["ok", "ok"]
    assert owner_node.run_sql(name, SELECT_IDS) == [(1,), (2,)]
    assert entry_node.process.wait(60) == 0


def test_native_transaction_survives_unreachable_entry_node(deployment: Deployment) -> None:
    owner_node = deployment.start_node(*LONG_IDLE_TIMEOUT)
    proxy = deployment.start_proxy()
    entry_node = deployment.start_node("--advertise", proxy.url)
    proxy.server_port = entry_node.port
    wait_until(lambda: all(len(node.get_member_ids()) == 2 for node in (owner_node, entry_node)))
    name = owner_node.find_placed_name()
    owner_node.create_database(name, SCHEMA)
    urls = [entry_node.url]
    balancer = deployment.start_mock(lambda request: forward_request(request, urls[-1]))
    client = NativeClient(deployment, balancer.url, name)
    assert client.run_statements("BEGIN", "INSERT INTO items VALUES (1)") == ["ok", "ok"]
    proxy.is_closing_connections = True
    urls.append(owner_node.url)
    assert client.run_statements("INSERT INTO items VALUES (2)", "COMMIT") == ["ok", "ok"]
    assert owner_node.run_sql(name, SELECT_IDS) == [(1,), (2,)]


@pytest.mark.slow
def test_native_rollback_reaches_failed_node(deployment: Deployment) -> None:
    owner_node, other_node = deployment.start_nodes(2, *LONG_IDLE_TIMEOUT)
    name = owner_node.find_placed_name()
    owner_node.create_database(name, SCHEMA)
    with run_haproxy([owner_node, other_node], deployment.work_directory,
                     has_affinity=False) as url:
        client = NativeClient(deployment, url, name)
        # After these statements, round-robin balancing selects `other_node`.
        assert set(client.run_statements("BEGIN", "INSERT INTO items VALUES (1)",
                                         "SELECT 1")) == {"ok"}
        other_node.pause()
        time.sleep(0.2)  # SIGSTOP is delivered asynchronously.
        assert client.run_statements("ROLLBACK") == ["error"]
        is_acknowledged = client.run_statements("INSERT INTO items VALUES (2)") == ["ok"]
    assert owner_node.run_sql(name, SELECT_IDS) == [(2,)] * is_acknowledged


@pytest.mark.slow
@pytest.mark.parametrize("statements", [["BEGIN"], ["BEGIN", "INSERT INTO items VALUES (1)"]],
                         ids=["empty", "written"])
def test_native_rollback_is_lost_behind_haproxy(deployment: Deployment,
                                                statements: list[str]) -> None:
    node = deployment.start_node(*LONG_IDLE_TIMEOUT)
    node.create_database("acme", SCHEMA)
    proxy = deployment.start_proxy(node.port)
    server = cast(Node, SimpleNamespace(address=proxy.url.removeprefix("http://")))
    with run_haproxy([server], deployment.work_directory) as url:
        client = NativeClient(deployment, url, "acme")
        assert set(client.run_statements(*statements)) == {"ok"}
        proxy.refuse_connections()
        assert client.run_statements("ROLLBACK") == ["error"]
        proxy.accept_connections()
        wait_until(lambda: client.run_statements("SELECT 1") != ["error"])
        assert client.run_statements(
            "INSERT INTO items VALUES (2)", "INSERT INTO items VALUES (3) RETURNING id", "ROLLBACK",
            "INSERT INTO items VALUES (4)") == ["STREAM_EXPIRED", "STREAM_EXPIRED", "ok", "ok"]
    assert node.run_sql("acme", SELECT_IDS) == [(4,)]


@pytest.mark.slow
def test_refusal_renews_stale_baton(deployment: Deployment) -> None:
    node = deployment.start_node(*LONG_IDLE_TIMEOUT)
    node.create_database("acme", SCHEMA)
    proxy = deployment.start_proxy(node.port)
    server = cast(Node, SimpleNamespace(address=proxy.url.removeprefix("http://")))
    with run_haproxy([server], deployment.work_directory) as url:
        client = NativeClient(deployment, url, "acme")
        assert set(client.run_statements("INSERT INTO items VALUES (?)", "BEGIN",
                                         "INSERT INTO items VALUES (1)")) == {"ok"}
        proxy.refuse_connections()
        assert client.run_statements("ROLLBACK") == ["error"]
        proxy.accept_connections()
        wait_until(lambda: send_request("GET", f"{url}/health").status == 200)
        # In a transaction, a node refuses a statement that was prepared before BEGIN.
        assert client.run_statements("run", "INSERT INTO items VALUES (2)") == [
            "STREAM_EXPIRED", "STREAM_EXPIRED"]


def test_native_rollback_is_lost_in_haproxy_restart(deployment: Deployment) -> None:
    nodes = deployment.start_nodes(2, *LONG_IDLE_TIMEOUT)
    nodes[0].create_database("acme", SCHEMA)
    with run_haproxy(nodes, deployment.work_directory) as url:
        proxy = deployment.start_proxy(int(url.rpartition(":")[2]))
        client = NativeClient(deployment, proxy.url, "acme")
        assert client.run_statements("BEGIN", "INSERT INTO items VALUES (1)") == ["ok", "ok"]
    assert client.run_statements("ROLLBACK") == ["error"]
    with run_haproxy(nodes, deployment.work_directory) as url:
        proxy.server_port = int(url.rpartition(":")[2])
        assert client.run_statements(
            "INSERT INTO items VALUES (2)", "ROLLBACK",
            "INSERT INTO items VALUES (3)") == ["STREAM_EXPIRED", "ok", "ok"]
    assert nodes[0].run_sql("acme", SELECT_IDS) == [(3,)]


def test_haproxy_keeps_native_transactions(deployment: Deployment) -> None:
    nodes = deployment.start_nodes(2)
    nodes[0].create_database("acme", "CREATE TABLE items(text NOT NULL)")
    with run_haproxy(nodes, deployment.work_directory) as url:
        deployment.run_javascript("""
            import assert from "assert";
            import Database from "libsql";
            const database = new Database(process.argv[2]);
            const sql = "INSERT INTO items VALUES (?) RETURNING text";
            const cachedStatement = database.prepare(sql);
            [1, 900, 16000, 300000].forEach(database.transaction((size) => {
              assert.equal(database.prepare(sql).get("x".repeat(size)).text.length, size);
              assert.throws(() => cachedStatement.run("x"), /did not run/);  // Keeps the baton.
              assert.throws(() => database.exec("INSERT INTO items VALUES (NULL)"), /NOT NULL/);
            }));""", f"{url}/db/acme/")
    assert nodes[0].run_sql("acme", "SELECT count(*) FROM items") == [(4,)]


def test_native_requests_are_equal_after_lost_rollback(deployment: Deployment) -> None:
    """If a version of the client fails this test, a node can detect its lost ROLLBACK."""
    node = deployment.start_node(*LONG_IDLE_TIMEOUT)
    node.create_database("acme", SCHEMA)
    transcripts: list[list[object]] = []

    def handle_request(request: MockRequest) -> MockResponse:
        if b"ROLLBACK" in request.body:
            return MockResponse(502)
        body = json.loads(request.body)
        transcripts[-1].append((request.target, request.headers | {"content-length": ""},
                                body | {"baton": bool(body["baton"])}))
        return forward_request(request, node.url)

    client = NativeClient(deployment, deployment.start_mock(handle_request).url, "acme")
    insert = "INSERT INTO items VALUES (NULL)"
    for lost_statements in [], ["ROLLBACK"]:
        transcripts.append([])
        assert client.run_statements("BEGIN", insert, *lost_statements, insert,
                                     insert + " RETURNING id", "COMMIT").count("ok") == 5
    assert transcripts[0] == transcripts[1]


@pytest.mark.slow
@pytest.mark.parametrize("fails_back", [True, False], ids=["failback", "no_failback"])
def test_rollback_is_lost_in_standby_haproxy(deployment: Deployment, fails_back: bool) -> None:
    node, failed_node = deployment.start_nodes(2, *LONG_IDLE_TIMEOUT)
    name = node.find_placed_name()
    node.create_database(name, "CREATE TABLE items(id)")
    (standby_directory := deployment.work_directory / "standby").mkdir()
    with run_haproxy([node], deployment.work_directory) as primary_url, \
            run_haproxy([failed_node, node], standby_directory) as standby_url:
        urls = [primary_url]
        floating_address = deployment.start_mock(lambda request: forward_request(request, urls[-1]))
        client = NativeClient(deployment, floating_address.url, name)
        assert client.run_statements("BEGIN") == ["ok"]
        failed_node.pause()
        assert client.run_statements("INSERT INTO items VALUES (1)") == ["ok"]
        urls.append(standby_url)
        assert client.run_statements("ROLLBACK") == ["error"]
        urls.append(primary_url if fails_back else standby_url)
        is_acknowledged = client.run_statements("INSERT INTO items VALUES (2)") == ["ok"]
    assert node.run_sql(name, "SELECT id FROM items") == [(2,)] * is_acknowledged
