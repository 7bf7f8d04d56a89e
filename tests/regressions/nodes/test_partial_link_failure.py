"""Transactions continue while one link between two of three nodes is down."""

import os
import select
import socket
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs
from support.tcp_proxy import TcpProxy

INSERT_SQL = "INSERT INTO items VALUES (1)"
STATEMENT_COUNT = 10
OPTIONS = ["--transaction-idle-timeout", "60s"]


def list_local_ports(node: Node) -> set[int]:
    links = set()
    for path in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with suppress(OSError):
            links.add(os.readlink(path))
    sockets = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {int(fields[1].split(":")[1], 16) for fields in sockets
            if f"socket:[{fields[9]}]" in links}


class LinkProxy(TcpProxy):
    """Discards the bytes of the connections of `blocked_node`."""

    blocked_node: Node | None = None
    discarded_bytes = b""

    def finish_request(self, request: Any, client_address: Any) -> None:
        is_blocked = None
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.server_port)) as server:
            while data := (source := select.select([request, server], [], [])[0][0]).recv(65536):
                if self.blocked_node and is_blocked is None:
                    is_blocked = client_address[1] in list_local_ports(self.blocked_node)
                if is_blocked:
                    self.discarded_bytes += data
                else:
                    (server if source is request else request).sendall(data)


def count_discarded_statements(deployment: Deployment, relay_executable: Path | None) -> int:
    """Commits STATEMENT_COUNT writes through a node without a link to their stream's node."""
    proxies = [deployment.exit_stack.enter_context(LinkProxy()) for _ in range(2)]
    for proxy in proxies:
        proxy.server_port = deployment.start_node("--advertise", proxy.url, *OPTIONS).port
    deployment.start_node(*OPTIONS, executable=relay_executable)
    owner, entry_node, _ = deployment.nodes
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    proxies[0].blocked_node, proxies[1].blocked_node = entry_node, owner
    wait_until(lambda: owner.node_id not in entry_node.get_member_ids())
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
