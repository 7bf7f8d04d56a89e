"""Transactions continue while one link between two of three nodes is down."""

import os
import select
import socket
import struct
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs
from support.tcp_proxy import TcpProxy
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token

INSERT_SQL = "INSERT INTO items VALUES (1)"
STATEMENT_COUNT = 10
NETLINK_SOCK_DIAG = 4
OPTIONS = ["--transaction-idle-timeout", "60s"]


def is_socket_of_node(node: Node, source_port: int, target_port: int) -> bool:
    """Looks up one loopback connection, since /proc/net/tcp is slow and incomplete under load."""
    address = socket.inet_aton("127.0.0.1")
    # A message of type SOCK_DIAG_BY_FAMILY (20), with an inet_diag_req_v2.
    query = struct.pack("!BBxxiHH16s16sIq", socket.AF_INET, socket.IPPROTO_TCP, -1, source_port,
                        target_port, address, address, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(query), 20, 1) + query)
        inode = int.from_bytes(netlink.recv(4096)[84:88], sys.byteorder)
    for path in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with suppress(OSError):
            if os.readlink(path) == f"socket:[{inode}]":
                return True
    return False


class LinkProxy(TcpProxy):
    """Discards the bytes of the connections of `blocked_node`."""

    blocked_node: Node | None = None
    allowed_bytes: bytes | None = None  # A connection whose next request has them is not blocked.
    discarded_bytes = b""

    def finish_request(self, request: Any, client_address: Any) -> None:
        is_blocked = None
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.server_port)) as server:
            while data := (source := select.select([request, server], [], [])[0][0]).recv(65536):
                if is_blocked is None and self.allowed_bytes and self.allowed_bytes in data:
                    is_blocked = False
                if self.blocked_node and is_blocked is None:
                    is_blocked = is_socket_of_node(self.blocked_node, client_address[1],
                                                   request.getsockname()[1])
                if is_blocked:
                    self.discarded_bytes += data
                else:
                    (server if source is request else request).sendall(data)


def start_three_nodes(deployment: Deployment, relay_executable: Path | None) -> list[LinkProxy]:
    proxies = [deployment.exit_stack.enter_context(LinkProxy()) for _ in range(2)]
    for proxy in proxies:
        proxy.server_port = deployment.start_node("--advertise", proxy.url, *OPTIONS).port
    deployment.start_node(*OPTIONS, executable=relay_executable)
    return proxies


def block_link(proxies: list[LinkProxy], owner: Node, entry_node: Node) -> None:
    proxies[0].blocked_node, proxies[1].blocked_node = entry_node, owner
    wait_until(lambda: owner.node_id not in entry_node.get_member_ids())


def count_discarded_statements(deployment: Deployment, relay_executable: Path | None) -> int:
    """Commits STATEMENT_COUNT writes through a node without a link to their stream's node."""
    proxies = start_three_nodes(deployment, relay_executable)
    owner, entry_node, _ = deployment.nodes
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    block_link(proxies, owner, entry_node)
    stream = owner.open_stream(name)
    stream.run_sql("BEGIN IMMEDIATE")
    stream = entry_node.open_stream(name, baton=stream.baton)
    assert stream.run_each(*[INSERT_SQL] * STATEMENT_COUNT, "COMMIT") is None
    assert owner.run_sql(name, "SELECT count(*) FROM items") == [(STATEMENT_COUNT,)]
    return proxies[0].discarded_bytes.count(INSERT_SQL.encode())


@pytest.mark.slow
def test_transaction_avoids_failed_link(deployment: Deployment) -> None:
    # On a busy machine, a round of probes can end too late for one statement.
    assert count_discarded_statements(deployment, None) < STATEMENT_COUNT / 2


@pytest.mark.slow
def test_transaction_passes_relay_of_0_4_0(deployment: Deployment, release_0_4_0: Programs) -> None:
    assert count_discarded_statements(deployment, release_0_4_0.executable) < STATEMENT_COUNT / 2


@pytest.mark.slow
def test_read_only_baton_bypasses_relay_of_0_4_0(deployment: Deployment,
                                                 release_0_4_0: Programs) -> None:
    """The stream's node is still suspected, but the link works again for the statement."""
    deployment.environment |= TOKEN_ENVIRONMENT
    proxies = start_three_nodes(deployment, release_0_4_0.executable)
    owner, entry_node, _ = deployment.nodes
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    block_link(proxies, owner, entry_node)
    token = sign_database_token(name, "ro")
    stream = owner.open_stream(name, token)
    stream.run_sql("BEGIN", "SELECT * FROM items")
    proxies[0].allowed_bytes = f"/db/{name}/".encode()
    assert entry_node.run_sql(name, "SELECT 2", token=token, baton=stream.baton) == [(2,)]


@pytest.mark.slow
def test_deferred_transaction_begins_on_owner_behind_failed_link(deployment: Deployment) -> None:
    proxies = start_three_nodes(deployment, None)
    owner, entry_node, _ = deployment.nodes
    names = [name for name in (f"tenant{index}" for index in range(60))
             if deployment.find_placement_node(name, owner) is owner]
    for name in names:
        owner.create_database(name, "CREATE TABLE items(value)")
    block_link(proxies, owner, entry_node)
    name = next(name for name in names
                if deployment.find_placement_node(name, entry_node) is entry_node)
    # The verification of the owner by a background takeover would find the route too.
    deployment.rig.add_fault("delay", delay_ms=60_000, user_agent=f"coldpage/{entry_node.node_id}",
                             key=f"*nodes/{owner.node_id}")

    def is_committed_on_owner() -> bool:
        stream = entry_node.open_stream(name)
        stream.run_sql("BEGIN", "SELECT * FROM items")
        if owner.read_metric("coldpage_open_streams") == 0:
            stream.run_sql("ROLLBACK")
            return False
        return stream.run_each(INSERT_SQL, "COMMIT") is None

    # On a busy machine, a round of probes can end too late for one transaction.
    assert any(is_committed_on_owner() for _ in range(10))
