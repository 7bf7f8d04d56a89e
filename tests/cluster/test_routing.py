"""Requests follow the owner that the manifest records, and only a confirmed failure replaces it."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Callable, Iterator

import pytest

from support.cluster import Cluster, Node
from support.hrana import Json, expect_error, make_execute_request, send_request
from support.processes import wait_until
from support.tcp_proxy import TcpProxy

INSERT_SQL = "INSERT INTO items(name) VALUES ('next')"
COUNT_SQL = "SELECT count(*) FROM items"

AddStoreFault = Callable[[Json], None]


@pytest.fixture
def proxy() -> Iterator[TcpProxy]:
    with TcpProxy() as server:
        yield server


@pytest.fixture
def nodes(cluster: Cluster) -> list[Node]:
    """Three nodes. The database `tenant` is placed on the first, which owns it."""
    entry_node = cluster.start_nodes(3, "--log-level", "info")[0]
    entry_node.create_items_database("tenant")
    owner = cluster.find_placement_node("tenant", entry_node)
    return sorted(cluster.nodes, key=lambda node: node is not owner)


@pytest.fixture
def add_store_fault(cluster: Cluster) -> Iterator[AddStoreFault]:
    if not cluster.environment["COLDPAGE_STORE"].startswith("s3://tests/"):
        pytest.skip("needs the fault injection of coldpage-store")
    faults_url = cluster.environment["AWS_ENDPOINT_URL"] + "/_rig/faults"

    def add_rule(rule: Json) -> None:
        assert send_request("POST", faults_url, json.dumps(rule).encode()).status == 200

    yield add_rule
    send_request("DELETE", faults_url)


def get_epoch(node: Node, database_name: str = "tenant") -> int:
    return int(node.call_admin("GET", database_name)["epoch"])


def find_owner(nodes: list[Node], database_name: str = "tenant") -> Node | None:
    description = nodes[-1].call_admin("GET", database_name)["owner"]
    return next((node for node in nodes if node.node_id in description), None)


def move_to_interim_owner(nodes: list[Node]) -> Node:
    """Fails the database over, and then lets its placement node serve again."""
    nodes[0].pause()
    wait_until(lambda: nodes[1].connect("tenant").execute("UPDATE items SET name = random()") == []
               and find_owner(nodes) is not nodes[0])
    nodes[0].resume()
    wait_until(lambda: all(nodes[0].node_id in node.get_member_ids() for node in nodes))
    nodes[1].connect("tenant").execute("UPDATE items SET name = random()")
    owner = find_owner(nodes)
    assert owner is not None
    return owner


def announce_url(receiver: Node, node: Node, url: str) -> None:
    headers = {"Coldpage-Node-Id": node.node_id, "Coldpage-Node-Url": url,
               "Coldpage-Version": "1", "Coldpage-Max-Format": "4"}
    assert send_request("POST", f"{receiver.url}/internal/join", headers=headers).status == 200


def test_requests_follow_an_interim_owner_until_it_is_idle(nodes: list[Node]) -> None:
    owner = move_to_interim_owner(nodes)
    epoch = get_epoch(owner)
    assert send_request("POST", f"{nodes[0].url}/admin/caches/drop").status == 200
    stream = nodes[0].connect("tenant")
    stream.execute("CREATE TEMP TABLE state(value)", keeps_open=True)
    assert stream.baton and stream.baton.startswith(owner.node_id)
    for node in nodes * 3:
        stream.execute(INSERT_SQL, keeps_open=True)
        node.connect("tenant").execute(INSERT_SQL)
    assert stream.execute(COUNT_SQL) == [(19,)]
    assert get_epoch(owner) == epoch

    wait_until(lambda: find_owner(nodes) in (None, nodes[0]))
    for node in nodes:
        node.connect("tenant").execute(INSERT_SQL)
    assert find_owner(nodes) is nodes[0]
    assert owner is nodes[0] or "owner -> releasing: it is idle" in owner.read_log()


def test_admin_requests_go_to_the_owner(nodes: list[Node]) -> None:
    owner = move_to_interim_owner(nodes)
    owner.connect("tenant").execute("CREATE TEMP TABLE state(value)", keeps_open=True)
    epoch = get_epoch(owner)
    for node in nodes:
        node.call_admin("PUT", f"tenant/snapshot?label={node.node_id}")
        node.call_admin("POST", "tenant/compact")
        node.call_admin("DELETE", f"tenant/snapshot?label={node.node_id}")
    assert (find_owner(nodes), get_epoch(owner)) == (owner, epoch)


def test_stream_expires_instead_of_taking_its_database_back(nodes: list[Node]) -> None:
    stream = nodes[0].connect("tenant")
    stream.execute("CREATE TEMP TABLE state(value)", keeps_open=True)
    nodes[0].pause()
    nodes[1].connect("tenant").execute("CREATE TEMP TABLE state(value)", keeps_open=True)
    owner = move_to_interim_owner(nodes)
    assert stream.execute(COUNT_SQL, keeps_open=True) == [(1,)]
    with expect_error("STREAM_EXPIRED"):
        stream.execute(INSERT_SQL, keeps_open=True)
    assert find_owner(nodes) is owner
    assert owner.connect("tenant").execute(COUNT_SQL) == [(1,)]


def test_one_node_that_suspects_the_owner_does_not_replace_it(nodes: list[Node],
                                                              proxy: TcpProxy) -> None:
    epoch = get_epoch(nodes[0])
    for node in nodes[1:]:
        announce_url(node, nodes[0], proxy.url)  # The proxy closes every connection.
        node.connect("tenant").execute(INSERT_SQL)
        assert f"suspecting node {nodes[0].node_id}" in node.read_log()
        announce_url(node, nodes[0], nodes[0].url)
    assert nodes[0].connect("tenant").execute(COUNT_SQL) == [(3,)]
    assert get_epoch(nodes[0]) == epoch


def test_owner_without_peers_is_revoked(cluster: Cluster, proxy: TcpProxy) -> None:
    owner = cluster.start_node("--advertise", proxy.url)
    proxy.server_port = int(owner.url.rpartition(":")[2])
    owner.create_items_database("tenant").execute("CREATE TEMP TABLE state(value)", keeps_open=True)
    peers = cluster.start_nodes(2)
    proxy.is_closing_connections = True
    time.sleep(0.1)  # The proxy polls that flag.
    for peer in peers:
        peer.connect("tenant").execute(INSERT_SQL)
    assert find_owner(cluster.nodes) in peers
    assert owner.connect("tenant").execute(COUNT_SQL) == [(3,)]


def test_both_sides_of_a_two_node_partition_write(cluster: Cluster, proxy: TcpProxy) -> None:
    with TcpProxy() as other_proxy:
        for item in (proxy, other_proxy):
            node = cluster.start_node("--advertise", item.url)
            item.server_port = int(node.url.rpartition(":")[2])
        node.create_items_database("tenant")
        proxy.is_closing_connections = other_proxy.is_closing_connections = True
        time.sleep(0.1)  # The proxy polls that flag.
        for node in cluster.nodes * 2:
            node.connect("tenant").execute(INSERT_SQL)
        for node in cluster.nodes:
            assert node.connect("tenant").execute(COUNT_SQL) == [(5,)]
            assert node.read_metric("coldpage_lost_leases_total") == 0


def test_owner_whose_writes_are_refused_is_revoked_at_once(
        nodes: list[Node], add_store_fault: AddStoreFault) -> None:
    add_store_fault({"action": "error", "method": "PUT",
                     "user_agent": f"coldpage/{nodes[0].node_id}"})
    nodes[1].connect("tenant").execute(INSERT_SQL)
    assert nodes[2].connect("tenant").execute(COUNT_SQL) == [(2,)]
    assert any("also for other members" in node.read_log() for node in nodes[1:])


def test_node_without_store_and_peers_stops_waiting(
        nodes: list[Node], add_store_fault: AddStoreFault) -> None:
    for node in nodes[:2]:
        node.kill()
    add_store_fault({"action": "blackhole", "user_agent": f"coldpage/{nodes[2].node_id}"})
    body = json.dumps({"requests": [make_execute_request(COUNT_SQL)]})
    response = send_request("POST", f"{nodes[2].url}/db/tenant/v3/pipeline", body.encode())
    assert b"this node is cut off from the store" in response.body


@pytest.mark.parametrize("entry_index", [1, 2])  # One of them is not the next placement node.
def test_read_runs_on_its_entry_node_after_one_timeout(nodes: list[Node], entry_index: int) -> None:
    nodes[0].pause()
    assert nodes[entry_index].connect("tenant").execute(COUNT_SQL) == [(1,)]
    assert nodes[entry_index].read_metric("coldpage_cold_loads_total") == 1


@pytest.mark.parametrize("is_cold", [False, True])
def test_write_in_flight_leaves_a_node_that_loses_the_store(
        nodes: list[Node], add_store_fault: AddStoreFault, is_cold: bool) -> None:
    if is_cold:
        assert send_request("POST", f"{nodes[0].url}/admin/caches/drop").status == 200
    add_store_fault({"action": "reset", "user_agent": f"coldpage/{nodes[0].node_id}"})
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node: node.connect("tenant").execute(INSERT_SQL), nodes))
    assert nodes[1].connect("tenant").execute(COUNT_SQL) == [(4,)]


def test_idempotency_key_is_applied_once_through_any_node(nodes: list[Node]) -> None:
    body = f'{{"requests": [{{"type": "sequence", "sql": "{INSERT_SQL}"}}, {{"type": "close"}}]}}'

    def send_insert(node: Node) -> int:
        return send_request("POST", f"{node.url}/db/tenant/v3/pipeline", body.encode(),
                            headers={"Idempotency-Key": "order-1"}).status

    assert [send_insert(node) for node in nodes] == [200] * 3
    nodes[0].kill()
    assert send_insert(nodes[1]) == 409
    assert nodes[2].connect("tenant").execute(COUNT_SQL) == [(2,)]


def test_refusal_of_a_resent_write_is_not_retryable(nodes: list[Node],
                                                    request: pytest.FixtureRequest) -> None:
    """The owner's reply is lost, and the next node refuses the copy before it looks up its id."""
    has_refused = threading.Event()

    class PeerHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            if not self.path.startswith("/db/"):
                return
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if self.headers["Coldpage-Request-Id"].startswith("0 "):
                headers = {name: value for name, value in self.headers.items()
                           if name.startswith("Coldpage-")}
                send_request("POST", nodes[0].url + self.path, body, headers=headers)
                return
            has_refused.set()
            error = b'{"code": "OVERLOADED"}'
            self.wfile.write(b"HTTP/1.1 503 \r\nContent-Length: %d\r\n\r\n%b" % (len(error), error))

    server = ThreadingHTTPServer(("127.0.0.1", 0), PeerHandler)
    threading.Thread(target=server.serve_forever).start()
    request.addfinalizer(server.server_close)
    request.addfinalizer(server.shutdown)
    body = f'{{"requests": [{{"type": "sequence", "sql": "{INSERT_SQL}"}}, {{"type": "close"}}]}}'
    # Only the node with the worst rank resends to another node.
    for entry_node in nodes[1:] * 3:
        for peer in nodes:
            if peer is not entry_node:
                announce_url(entry_node, peer, f"http://127.0.0.1:{server.server_port}")
        response = send_request("POST", f"{entry_node.url}/db/tenant/v3/pipeline", body.encode())
        if has_refused.is_set():
            break
    assert nodes[0].connect("tenant").execute(COUNT_SQL) != [(1,)]
    assert (response.status, response.parse_json().get("code")) == (500, "COMMIT_OUTCOME_UNKNOWN")


def test_slow_peer_network_revokes_no_lease(cluster: Cluster, proxy: TcpProxy) -> None:
    owner = cluster.start_node("--advertise", proxy.url)
    proxy.server_port = int(owner.url.rpartition(":")[2])
    owner.create_items_database("tenant").execute("CREATE TEMP TABLE state(value)", keeps_open=True)
    peers = cluster.start_nodes(2)
    # Each request to the owner times out, so the other nodes probe it.
    proxy.request_delay_seconds = 0.26
    peers[0].connect("tenant").execute(INSERT_SQL)
    assert owner.read_metric("coldpage_lost_leases_total") == 0
    assert owner.connect("tenant").execute(COUNT_SQL) == [(2,)]


def test_draining_node_keeps_its_peers(cluster: Cluster) -> None:
    peer, node = cluster.start_nodes(2, "--drain-time", "60s")
    node.process.terminate()
    wait_until(lambda: node.node_id not in node.get_member_ids())
    assert all(node.get_member_ids() == {peer.node_id} for _ in range(200))
