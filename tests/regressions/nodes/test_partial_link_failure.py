"""Transactions continue while one link between two of three nodes is down."""

import os
import select
import socket
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.processes import measure_seconds
from support.tcp_proxy import TcpProxy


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

    def finish_request(self, request: Any, client_address: Any) -> None:
        is_blocked = None
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.server_port)) as server:
            while data := (source := select.select([request, server], [], [])[0][0]).recv(65536):
                if self.blocked_node and is_blocked is None:
                    is_blocked = client_address[1] in list_local_ports(self.blocked_node)
                if not is_blocked:
                    (server if source is request else request).sendall(data)


@pytest.mark.slow
def test_transaction_avoids_failed_link(deployment: Deployment) -> None:
    proxies = [deployment.exit_stack.enter_context(LinkProxy()) for _ in range(2)]
    for proxy in proxies:
        proxy.server_port = deployment.start_node("--advertise", proxy.url).port
    deployment.start_node()
    owner, entry_node, _ = deployment.nodes
    name = owner.find_placed_name()
    owner.create_items_database(name)
    proxies[0].blocked_node, proxies[1].blocked_node = entry_node, owner
    time.sleep(8)
    entry_node.send_sql(name, "UPDATE items SET name = 'second'")
    stream = entry_node.open_stream(name)
    stream.send_sql("BEGIN IMMEDIATE")
    assert measure_seconds(stream.send_sql, "DELETE FROM items") < 1.5
