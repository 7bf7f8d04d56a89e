"""Each kind of request from many slow clients, at the lowest and at the default memory limit.

The tests assert the peak resident size (VmHWM), since they may have no right to create a cgroup.
"""

import http.client
import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from typing import Callable

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import make_execute_request
from support.node_limits import (MIB, check_other_tenant, make_series, read_process_status,
                                 run_concurrently, send_statement)
from support.sockets import WebSocketStream, encode_request, open_socket, start_request
from support.streams import CLOSE_REQUEST, encode_pipeline

pytestmark = pytest.mark.load
TENANT_COUNT = 12
LARGE_QUERY = "SELECT body FROM items"
LARGE_UPDATE = "UPDATE items SET body = randomblob(1000)"
STALL_SECONDS = 2


@dataclass
class Tenant:
    name: str
    generation: int  # Of libSQL's replicas.
    archived_version: int


def insert_rows(node: Node, database_name: str, row_count: int) -> None:
    node.run_sql(database_name, f"{make_series(row_count)} INSERT INTO items "
                                "SELECT randomblob(1000) FROM series")


def create_tenant(node: Node, name: str) -> Tenant:
    """It has 11 MB, from one large commit and 24 small ones."""
    node.create_database(name, "CREATE TABLE items(body)")
    generation = node.send_request("GET", f"/db/{name}/info").parse_json()["current_generation"]
    insert_rows(node, name, 6000)
    for _ in range(24):
        insert_rows(node, name, 200)
    return Tenant(name, generation, node.call_admin("GET", f"{name}/versions")[-20]["version"])


def start_cold_node(deployment: Deployment, limit_mib: int,
                    tenant_count: int = TENANT_COUNT) -> tuple[Node, list[Tenant]]:
    writer = deployment.start_node("--drain-time", "0s")
    with ThreadPoolExecutor(4) as executor:
        tenants = list(executor.map(lambda index: create_tenant(writer, f"tenant{index}"),
                                    range(tenant_count)))
    writer.create_database("other", "CREATE TABLE items(body)")
    writer.terminate()
    deployment.rig.set_profile("reference")
    return deployment.start_node("--memory-limit", f"{limit_mib}MiB"), tenants


def check_peak_memory(node: Node, limit_mib: int, max_ratio: float = 1.25) -> None:
    peak_mib = read_process_status(node, "VmHWM") // 1024
    print(f"peak: {peak_mib} MiB")
    assert peak_mib <= max_ratio * limit_mib


def encode_post(tenant: Tenant, path: str, body: bytes) -> bytes:
    return encode_request("POST", f"/db/{tenant.name}{path}", body)


def encode_get(tenant: Tenant, path: str) -> bytes:
    return encode_request("GET", f"/db/{tenant.name}{path}")


REQUEST_ENCODERS: dict[str, Callable[[Tenant], bytes]] = {
    "pipeline": lambda tenant: encode_post(tenant, "/v3/pipeline",
                                           encode_pipeline(LARGE_QUERY, CLOSE_REQUEST)),
    "cursor": lambda tenant: encode_post(tenant, "/v3/cursor", json.dumps(
        {"batch": {"steps": [{"stmt": {"sql": LARGE_QUERY}}]}}).encode()),
    "sort": lambda tenant: encode_post(tenant, "/v3/pipeline", encode_pipeline(
        "BEGIN", "SELECT length(body) FROM items ORDER BY body")),
    "past_version": lambda tenant: encode_post(
        tenant, f"/v3/pipeline?version={tenant.archived_version}",
        encode_pipeline("BEGIN", LARGE_QUERY)),
    "dump": lambda tenant: encode_get(tenant, "/dump"),
    "whole_feed": lambda tenant: encode_get(tenant, "/changes?since=0"),
    "archived_feed": lambda tenant: encode_get(tenant, f"/changes?since={tenant.archived_version}"),
    "turso_pull": lambda tenant: encode_post(tenant, "/pull-updates", b""),
    "libsql_frames": lambda tenant: encode_get(tenant, f"/sync/{tenant.generation}/1/1025"),
    "admin_export": lambda tenant: encode_request("GET", f"/admin/databases/{tenant.name}/file"),
}


def read_status(connection: socket.socket) -> int:
    """Reads only the head of a successful reply. A refusal must name its cause."""
    response = http.client.HTTPResponse(connection)
    response.begin()
    if response.status != 200:
        body = response.read()
        assert response.status == 503, body
        assert re.search(b"OVERLOADED|REPLICA_SYNC_FAILED|request memory", body), body
    return response.status


def run_slow_clients(node: Node, limit_mib: int, run_client: Callable[[int, ExitStack], object],
                     client_count: int) -> list[object]:
    """The other tenant must be served while the clients start, and while they stall."""
    with ExitStack() as exit_stack, ThreadPoolExecutor(client_count) as executor:
        start_time = time.monotonic()
        futures = [executor.submit(run_client, index, exit_stack) for index in range(client_count)]
        while not all(future.done() for future in futures):
            assert node.run_sql("other", "SELECT count(*) FROM items") == [(0,)]
            time.sleep(0.2)
        print(f"started in {time.monotonic() - start_time:.1f} s")
        time.sleep(STALL_SECONDS)
        check_peak_memory(node, limit_mib)
        check_other_tenant(node)
        return [future.result() for future in futures]


def get_client_count(limit_mib: int) -> int:
    """A node runs one request for each MiB, of which many tenants together get about this many."""
    return limit_mib * 7 // 10


@pytest.mark.parametrize("limit_mib", [256, 2048])
@pytest.mark.parametrize("kind", REQUEST_ENCODERS)
def test_unread_replies(deployment: Deployment, kind: str, limit_mib: int) -> None:
    node, tenants = start_cold_node(deployment, limit_mib)

    def run_client(index: int, exit_stack: ExitStack) -> int:
        connection = exit_stack.enter_context(open_socket(node))
        connection.sendall(REQUEST_ENCODERS[kind](tenants[index % TENANT_COUNT]))
        return read_status(connection)

    # Exports are not refused. They wait for their memory pool, one at a time on the smallest node.
    client_count = limit_mib // 48 if kind == "admin_export" else get_client_count(limit_mib)
    statuses = run_slow_clients(node, limit_mib, run_client, client_count)
    print({status: statuses.count(status) for status in set(statuses)})
    assert 200 in statuses


@pytest.mark.parametrize("limit_mib", [256, 2048])
def test_unread_websocket_replies(deployment: Deployment, limit_mib: int) -> None:
    node, tenants = start_cold_node(deployment, limit_mib)

    def run_client(index: int, exit_stack: ExitStack) -> None:
        stream = WebSocketStream(node, tenants[index % TENANT_COUNT].name)
        exit_stack.callback(stream.close)
        stream.send_request(make_execute_request(LARGE_QUERY))
        stream.connection.sock.recv(1)

    run_slow_clients(node, limit_mib, run_client, get_client_count(limit_mib))


@pytest.mark.parametrize("limit_mib", [256, 2048])
@pytest.mark.parametrize("method, path", [("POST", "/db/{}/v3/pipeline"),
                                          ("PUT", "/admin/databases/{}-copy/file")],
                         ids=["pipeline", "admin_import"])
def test_unfinished_bodies(deployment: Deployment, method: str, path: str, limit_mib: int) -> None:
    node, tenants = start_cold_node(deployment, limit_mib)
    body_bytes = (4 if method == "POST" else 1) * MIB
    requests = [encode_request(method, path.format(tenant.name), bytes(body_bytes))[:-1]
                for tenant in tenants]

    def run_client(index: int, exit_stack: ExitStack) -> None:
        with suppress(ConnectionError):  # A refusal can precede the end of the body.
            exit_stack.enter_context(open_socket(node)).sendall(requests[index % TENANT_COUNT])

    run_slow_clients(node, limit_mib, run_client, get_client_count(limit_mib))


@pytest.mark.parametrize("limit_mib", [256, 2048])
def test_stalled_followers_of_large_commits(deployment: Deployment, limit_mib: int) -> None:
    node, tenants = start_cold_node(deployment, limit_mib)
    with ExitStack() as exit_stack:
        def start_follower(tenant: Tenant) -> socket.socket:
            connection = exit_stack.enter_context(open_socket(node))
            connection.sendall(encode_get(tenant, "/changes?since=now&follow=true"))
            read_status(connection)
            return connection

        follower = start_follower(tenants[0])
        run_concurrently(lambda index: start_follower(tenants[1 + index % 6]), limit_mib // 5)
        for tenant in tenants[1:7]:
            insert_rows(node, tenant.name, 6000)
        time.sleep(3 * STALL_SECONDS)
        node.run_sql(tenants[0].name, "INSERT INTO items VALUES ('marker')")
        received = b""
        while b"marker" not in received:
            received += (piece := follower.recv(65536))
            assert piece
        check_peak_memory(node, limit_mib)
        check_other_tenant(node)
        assert node.run_sql(tenants[1].name, "SELECT zeroblob(1000000)") == [(bytes(1_000_000),)]


@pytest.mark.parametrize("limit_mib", [256, 2048])
@pytest.mark.parametrize("statements", [[LARGE_UPDATE], ["BEGIN", LARGE_UPDATE],
                                        ["DELETE FROM items WHERE rowid % 2"]],
                         ids=["commit", "open_transaction", "delete"])
def test_large_writes(deployment: Deployment, statements: list[str], limit_mib: int) -> None:
    tenant_count = 40
    node, tenants = start_cold_node(deployment, limit_mib, tenant_count)
    error_codes = run_slow_clients(node, limit_mib, lambda index, _: node.open_stream(
        tenants[index].name).send_sql(*statements).error_code, tenant_count)
    print({code: error_codes.count(code) for code in set(error_codes)})
    assert None in error_codes and set(error_codes) <= {None, "OVERLOADED"}


@pytest.mark.parametrize("row_count, commit_count", [(200, 24), (10, 60)], ids=["large", "small"])
def test_cold_feeds_of_small_databases(deployment: Deployment, row_count: int,
                                       commit_count: int) -> None:
    """Their archives are much larger than they are."""
    tenant_count, limit_mib = 20, 256
    writer = deployment.start_node("--drain-time", "0s")

    def create_history(index: int) -> int:
        writer.create_database(f"tenant{index}", "CREATE TABLE items(body)")
        insert_rows(writer, f"tenant{index}", row_count)
        for _ in range(commit_count):
            writer.run_sql(f"tenant{index}", LARGE_UPDATE)
        return int(writer.call_admin("GET", f"tenant{index}/versions")[-20]["version"])

    versions = run_concurrently(create_history, tenant_count)
    writer.terminate()
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--memory-limit", f"{limit_mib}MiB")

    def read_feed(index: int) -> float:
        """Returns the longest wait for a status, in seconds."""
        max_seconds = 0.0
        path = f"/db/tenant{index % tenant_count}/changes?since={versions[index % tenant_count]}"
        while True:
            start_time = time.monotonic()
            with start_request(node, encode_request("GET", path)) as connection:
                status = read_status(connection)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            if status == 200:
                return max_seconds

    wait_seconds = run_concurrently(read_feed, get_client_count(limit_mib))
    check_peak_memory(node, limit_mib)
    assert max(wait_seconds) < 20  # One replay at a time took 26 to 43 s.


def test_concurrent_small_commits(deployment: Deployment) -> None:
    """A quarter of the clients share one tenant."""
    limit_mib, client_count = 256, 192
    node = deployment.start_node("--memory-limit", f"{limit_mib}MiB")
    names = [f"tenant{max(index, client_count // 4)}" for index in range(client_count)]
    for name in set(names):
        node.create_database(name, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)")
    deployment.rig.set_profile("reference")

    def write_notes(index: int) -> set[str | None]:
        sql = f"REPLACE INTO notes VALUES ({index}, randomblob(100000))"
        return {node.send_sql(names[index], sql).error_code for _ in range(15)}

    error_codes = set().union(*run_concurrently(write_notes, client_count))
    assert None in error_codes and error_codes <= {None, "OVERLOADED", "SQLITE_BUSY"}
    check_peak_memory(node, limit_mib)


def test_compaction_after_large_delete(deployment: Deployment) -> None:
    """The compaction reads interior pages that are scattered over many frames, beside a scan."""
    limit_mib = 256
    deployment.import_database("acme", f"""
        CREATE TABLE items(name TEXT PRIMARY KEY, number, body) WITHOUT ROWID;
        {make_series(1_500_000)} INSERT INTO items
        SELECT printf('%020d', n), n, randomblob(300) FROM series""")
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--memory-limit", f"{limit_mib}MiB")
    node.run_sql("acme", "DELETE FROM items WHERE number % 100 = 0")
    with closing(send_statement(node, "acme", "SELECT count(*) FROM items")):
        time.sleep(12)
    check_peak_memory(node, limit_mib, max_ratio=1.1)
