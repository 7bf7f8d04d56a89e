"""Active databases move to new nodes and away from slow ones, and no request fails."""

import json
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from typing import Any, Callable, Iterator

import pytest
import websocket

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import make_execute_request
from support.processes import wait_until
from support.programs import Programs

SCHEMA_SQL = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)"
READ_SQL = "SELECT value FROM counter"
INCREMENT_SQL = "UPDATE counter SET value = value + 1 RETURNING value"
EXPENSIVE_READ_SQL = """
    WITH RECURSIVE numbers(number) AS (
      SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < 200000)
    SELECT value, (SELECT count(*) FROM numbers) FROM counter"""


class Clients:
    """Each repeats its action on a thread, until it raises an exception or the clients stop."""

    def __init__(self) -> None:
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(64)
        self.futures: list[Future[int]] = []

    def start_client(self, action: Callable[..., object], *arguments: Any) -> Future[int]:
        """The result of the future is the number of completed actions."""
        def repeat_action() -> int:
            action_count = 0
            while not self.stop_event.wait(0.02):
                action(*arguments)
                action_count += 1
            return action_count

        self.futures.append(self.executor.submit(repeat_action))
        return self.futures[-1]

    def stop_clients(self) -> None:
        self.stop_event.set()
        for future in self.futures:
            assert future.result() > 0


@pytest.fixture
def clients(deployment: Deployment) -> Iterator[Clients]:
    created_clients = Clients()
    yield created_clients
    created_clients.stop_event.set()
    created_clients.executor.shutdown()


def increment_and_read(writer: Node, reader: Node, database_name: str) -> None:
    written_value = writer.run_sql(database_name, INCREMENT_SQL)[0][0]
    assert reader.run_sql(database_name, READ_SQL)[0][0] >= written_value


def increment_and_scan(node: Node, database_name: str) -> None:
    def read_value(sql: str) -> Any:
        while (reply := node.send_sql(database_name, sql)).error_code == "OVERLOADED":
            time.sleep(0.05)
        return reply.get_rows()[0][0]

    written_value = read_value(INCREMENT_SQL)
    assert read_value(EXPENSIVE_READ_SQL) >= written_value


def increment_in_transaction(node: Node, database_name: str) -> None:
    stream = node.open_stream(database_name)
    stream.run_sql("BEGIN")
    value = stream.run_sql(READ_SQL)[0][0]
    stream.run_sql(f"UPDATE counter SET value = {value + 1}")
    stream.run_sql("COMMIT")


def send_socket_request(socket: websocket.WebSocket, request: dict[str, Any]) -> None:
    socket.send(json.dumps({"type": "request", "request_id": 1, "request": request}))
    reply = json.loads(socket.recv())
    assert reply["type"] == "response_ok", reply


def open_socket_stream(node: Node, database_name: str) -> websocket.WebSocket:
    socket = websocket.create_connection(
        f"ws{node.url.removeprefix('http')}/db/{database_name}/", subprotocols=["hrana3"],
        suppress_origin=True, timeout=60)
    socket.send(json.dumps({"type": "hello", "jwt": None}))
    assert json.loads(socket.recv())["type"] == "hello_ok"
    send_socket_request(socket, {"type": "open_stream", "stream_id": 1})
    return socket


def increment_on_socket(socket: websocket.WebSocket) -> None:
    for sql in ("BEGIN IMMEDIATE", INCREMENT_SQL, "COMMIT"):
        send_socket_request(socket, make_execute_request(sql) | {"stream_id": 1})


def list_placed_names(node: Node, name_count: int) -> list[str]:
    names = (f"tenant{index}" for index in range(1000))
    return [next(name for name in names
                 if node.call_admin("GET", f"{name}/placement")["node_id"] == node.node_id)
            for _ in range(name_count)]


def is_owner(node: Node, database_name: str, observer: Node | None = None) -> bool:
    return node.node_id in (observer or node).call_admin("GET", database_name)["owner"]


def pause_briefly(*nodes: Node) -> None:
    for node in nodes:
        node.pause()
    time.sleep(0.15)
    for node in nodes:
        node.resume()


@pytest.mark.slow
def test_new_node_receives_active_databases(deployment: Deployment, clients: Clients) -> None:
    old_node, new_node = deployment.start_nodes(2)
    names = list_placed_names(new_node, 3)
    new_node.terminate()
    for name in names:
        old_node.create_database(name, SCHEMA_SQL)
    busy_name, socket_name, held_name = names
    deployment.rig.set_profile("reference")
    held_stream = old_node.open_stream(held_name)
    held_stream.run_sql("CREATE TEMP TABLE notes(text)")
    keyed_rows = old_node.run_sql(busy_name, "CREATE TABLE keyed(id)", "SELECT random()",
                                  idempotency_key="key")
    with closing(open_socket_stream(old_node, socket_name)) as socket:
        writers = {
            busy_name: [clients.start_client(increment_in_transaction, old_node, busy_name)
                        for _ in range(3)],
            socket_name: [clients.start_client(increment_on_socket, socket)],
            held_name: [clients.start_client(increment_and_read, old_node, old_node, held_name)]}
        new_node = deployment.start_node(node_id=new_node.node_id)
        writers[busy_name].append(
            clients.start_client(increment_in_transaction, new_node, busy_name))
        wait_until(lambda: new_node.read_metric("coldpage_received_handovers_total") == 2
                   and old_node.read_metric("coldpage_abandoned_handovers_total") >= 1)
        assert [is_owner(new_node, name) for name in names] == [True, True, False]
        held_stream.run_sql("INSERT INTO notes VALUES ('kept')", "UPDATE counter SET value = value")
        held_stream.run_sql({"type": "close"})
        wait_until(lambda: old_node.read_metric("coldpage_sent_handovers_total") == 3)
        clients.stop_clients()
    assert new_node.run_sql(busy_name, "CREATE TABLE keyed(id)", "SELECT random()",
                            idempotency_key="key") == keyed_rows
    for name, futures in writers.items():
        assert is_owner(new_node, name)
        assert old_node.run_sql(name, READ_SQL) == [(sum(future.result() for future in futures),)]


def check_slow_node_loses_databases(slow_node: Node, successor: Node, entry_node: Node,
                                    clients: Clients) -> None:
    names = list_placed_names(slow_node, 3)
    writers = {}
    for name in names:
        slow_node.create_database(name, SCHEMA_SQL)
        writers[name] = clients.start_client(increment_and_read, entry_node, successor, name)
    clients.start_client(pause_briefly, slow_node)
    wait_until(lambda: slow_node.read_metric("coldpage_is_slow") == 1)
    wait_until(lambda: not any(is_owner(slow_node, name, successor) for name in names))
    clients.stop_clients()
    members = slow_node.send_request("GET", "/admin/members").parse_json()["members"]
    assert any(member["node_id"] == slow_node.node_id and member["load"]["is_slow"]
               for member in members)
    for name, future in writers.items():
        assert entry_node.run_sql(name, READ_SQL) == [(future.result(),)]


@pytest.mark.slow
def test_slow_node_loses_its_databases(deployment: Deployment, clients: Clients) -> None:
    slow_node, successor, entry_node = deployment.start_nodes(3)
    check_slow_node_loses_databases(slow_node, successor, entry_node, clients)


@pytest.mark.slow
def test_handovers_beside_previous_release(deployment: Deployment, previous_release: Programs,
                                           clients: Clients) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    slow_node, successor = deployment.start_nodes(2)
    check_slow_node_loses_databases(slow_node, successor, old_node, clients)


@pytest.mark.slow
def test_other_nodes_run_expensive_reads(deployment: Deployment, clients: Clients) -> None:
    owner, *peers = deployment.start_nodes(3, "--threads", "1")
    name = owner.find_placed_name()
    owner.create_database(name, SCHEMA_SQL)
    writers = [clients.start_client(increment_and_scan, node, name) for node in 4 * [owner, *peers]]
    wait_until(lambda: owner.read_metric("coldpage_offloaded_reads_total") >= 50)
    clients.stop_clients()
    assert owner.run_sql(name, READ_SQL) == [(sum(future.result() for future in writers),)]
    assert sum(node.read_metric("coldpage_validated_reads_total") for node in peers) >= 50


@pytest.mark.slow
@pytest.mark.parametrize("action", ["damaged_body", "blackhole"])
def test_owner_runs_the_reads_that_another_node_cannot_fetch(
        deployment: Deployment, clients: Clients, action: str) -> None:
    owner, peer = deployment.start_nodes(2, "--threads", "1")
    name = owner.find_placed_name()
    owner.create_database(name, f"""{SCHEMA_SQL};
        CREATE TABLE files AS SELECT randomblob(2000000) AS data""")
    sql = f"{EXPENSIVE_READ_SQL}, files WHERE length(hex(data)) = 4000000"
    assert owner.run_sql(name, sql) == [(0, 200000)]

    def read_file() -> None:
        reply = owner.send_sql(name, sql, timeout_seconds=20)
        assert reply.error_code == "OVERLOADED" or reply.get_rows() == [(0, 200000)]

    deployment.rig.add_fault(action, method="GET", key=f"*{name}/objects/*",
                             user_agent=f"coldpage/{peer.node_id}")
    for _ in range(8):
        clients.start_client(read_file)
    wait_until(lambda: deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0)
    clients.stop_clients()


@pytest.mark.slow
def test_pauses_of_a_large_cluster_make_no_node_slow(deployment: Deployment) -> None:
    nodes = deployment.start_nodes(24, "--threads", "1", "--cache-size", "32MiB")
    for _ in range(40):
        pause_briefly(*nodes)
        time.sleep(0.05)
    assert [node.node_id for node in nodes if node.read_metric("coldpage_is_slow")] == []
