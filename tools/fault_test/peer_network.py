"""Loopback proxies between the nodes, which can hold a node's bytes or truncate its replies.

Held bytes are delivered when the partition ends, as TCP would retransmit them.
"""

import asyncio
import contextlib
import os
import random
import socket
import struct
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable

HOLD_POLL_SECONDS = 0.05
CHUNK_BYTES = 1 << 18
SUCCESS_STATUS_LINE = b"HTTP/1.1 200"
REPLY_FAULT_PROBABILITY = 0.3
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20

Address = tuple[str, int]


def list_descriptor_targets(process_id: int) -> set[str]:
    targets = set()
    for descriptor in Path(f"/proc/{process_id}/fd").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(descriptor))
    return targets


def list_local_ports(process_id: int) -> set[int]:
    """Returns the local ports of the TCP sockets that the process has open."""
    targets = list_descriptor_targets(process_id)
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {int(row[1].partition(":")[2], 16) for row in rows if f"socket:[{row[9]}]" in targets}


def find_socket_inode(source: Address, destination: Address) -> int:
    """Returns 0 for a closed socket. See sock_diag(7).

    Reading /proc/net/tcp can stall the proxies for longer than an isolated fault allows.
    """
    request = (struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
               + struct.pack("!HH16s16s4xq", source[1], destination[1], socket.inet_aton(source[0]),
                             socket.inet_aton(destination[0]), -1))
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, 1) + request)
        message_type, inode = struct.unpack_from("=4xH78xI", netlink.recv(4096))
    return int(inode) if message_type == SOCK_DIAG_BY_FAMILY else 0


@dataclass(frozen=True)
class Link:
    """One proxied connection."""

    source_address: Address
    proxy_address: Address
    destination_url: str
    accept_time: float = field(default_factory=time.monotonic)


@dataclass
class Partition:
    url: str
    process_id: int
    holds_sent: bool
    holds_received: bool
    ports: set[int] = field(default_factory=set)
    listing_time: float = 0.0

    def is_holding(self, link: Link, is_request: bool) -> bool:
        if link.destination_url == self.url:
            return self.holds_received if is_request else self.holds_sent
        if link.accept_time > self.listing_time:
            self.listing_time = time.monotonic()
            self.ports = list_local_ports(self.process_id)
        return link.source_address[1] in self.ports and (
            self.holds_sent if is_request else self.holds_received)


@dataclass
class LinkFailure:
    """Holds the bytes of the connections from one process to the node at `destination_url`."""

    process_id: int
    destination_url: str
    is_held_by_link: dict[Link, bool] = field(default_factory=dict)
    targets: set[str] = field(default_factory=set)
    listing_time: float = 0.0

    def is_holding(self, link: Link, is_request: bool) -> bool:
        if link.destination_url == self.destination_url and link not in self.is_held_by_link:
            if link.accept_time > self.listing_time:
                self.listing_time = time.monotonic()
                self.targets = list_descriptor_targets(self.process_id)
            inode = find_socket_inode(link.source_address, link.proxy_address)
            self.is_held_by_link[link] = f"socket:[{inode}]" in self.targets
        return self.is_held_by_link.get(link, False)


class PeerNetwork:
    """Runs the proxies on a daemon thread. Other threads may add and remove faults."""

    def __init__(self) -> None:
        self.partitions: dict[str, Partition | LinkFailure] = {}
        # By node URL: returns how many bytes are delivered of a reply with the given size.
        self.reply_faults: dict[str, Callable[[int], int]] = {}
        self.loop = asyncio.new_event_loop()
        self.tasks: set[object] = set()  # The event loop keeps only weak references.
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.max_stall_seconds = 0.0
        self.measure_stall(time.monotonic())

    def measure_stall(self, due_time: float) -> None:
        """A stall of the event loop is a network fault that the record does not list."""
        now = time.monotonic()
        self.max_stall_seconds = max(self.max_stall_seconds, now - due_time)
        self.loop.call_soon_threadsafe(self.loop.call_later, HOLD_POLL_SECONDS, self.measure_stall,
                                       now + HOLD_POLL_SECONDS)

    def add_proxy(self, host: str, get_url: Callable[[], str]) -> str:
        """Returns the URL of a new proxy on `host` for the node at `get_url()`."""
        server = asyncio.run_coroutine_threadsafe(asyncio.start_server(
            lambda reader, writer: self.relay_connection(reader, writer, get_url()),
            host, 0, backlog=1024), self.loop).result()
        return f"http://{host}:{server.sockets[0].getsockname()[1]}"

    async def relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                               url: str) -> None:
        self.tasks.add(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            link = Link(writer.get_extra_info("peername"), writer.get_extra_info("sockname"), url)
            host, _, port = url.removeprefix("http://").partition(":")
            node_reader, node_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(self.relay_bytes(reader, node_writer, link, True),
                                 self.relay_bytes(node_reader, writer, link, False))
        self.tasks.remove(asyncio.current_task())

    async def relay_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                          link: Link, is_request: bool) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(CHUNK_BYTES)
                while any(partition.is_holding(link, is_request)
                          for partition in list(self.partitions.values())):
                    await asyncio.sleep(HOLD_POLL_SECONDS)
                if not data:
                    return
                delivered_size = len(data) if is_request else self.choose_reply_size(link, data)
                writer.write(data[:delivered_size])
                await writer.drain()
                if delivered_size < len(data):
                    return

    def choose_reply_size(self, link: Link, data: bytes) -> int:
        """Only a final reply is truncated, so the node has executed the request by then."""
        choose_size = self.reply_faults.get(link.destination_url)
        if (choose_size is None or (offset := data.find(SUCCESS_STATUS_LINE)) < 0
                or random.random() > REPLY_FAULT_PROBABILITY):
            return len(data)
        return offset + choose_size(len(data) - offset)
