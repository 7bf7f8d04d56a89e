"""Reads that a node forwards to a busy peer, on the channels of one connection."""

import http.client
import json
import ssl
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

import pytest

from support.certificates import create_certificate
from support.cluster import Cluster, Node
from support.hrana import REQUEST_TIMEOUT_SECONDS, Json, send_request
from support.processes import wait_until
from support.streams import encode_pipeline

ENDLESS_SQL = ("SELECT count(*) FROM "
               "(WITH RECURSIVE s(n) AS (VALUES (1) UNION ALL SELECT n FROM s) SELECT n FROM s)")
CONCURRENT_READ_COUNT = 4
WARM_UP_READ_COUNT = 150
ESTABLISHED_STATE = "01"


@dataclass
class ForwardingPair:
    entry_node: Node
    owner: Node
    database_name: str
    ca_file: str | None

    def start_read(self, sql: str) -> http.client.HTTPConnection:
        address = self.entry_node.url.rpartition("/")[2]
        connection = http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
        if self.ca_file:
            connection = http.client.HTTPSConnection(
                address, timeout=REQUEST_TIMEOUT_SECONDS,
                context=ssl.create_default_context(cafile=self.ca_file))
        self.send_read(connection, sql)
        return connection

    def send_read(self, connection: http.client.HTTPConnection, sql: str) -> None:
        connection.request("POST", f"/db/{self.database_name}/v3/pipeline", encode_pipeline(sql))

    def count_owner_requests(self) -> float:
        return self.owner.read_metric("coldpage_running_requests", self.ca_file)

    def list_peer_ports(self) -> set[str]:
        """Returns the remote ports of the owner's established connections."""
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
        return {row[2] for row in rows
                if row[1].endswith(f":{self.owner.port:04X}") and row[3] == ESTABLISHED_STATE}

    def start_multiplexed_reads(self, stack: ExitStack) -> list[http.client.HTTPConnection]:
        """Returns the connections of endless reads, if they have needed no peer connections."""
        with closing(self.start_read("SELECT 0")) as connection:
            for number in range(WARM_UP_READ_COUNT):
                assert read_value(connection)["value"] == str(number)
                self.send_read(connection, f"SELECT {number + 1}")
            read_value(connection)
        wait_until(lambda: self.count_owner_requests() == 0)
        ports = self.list_peer_ports()
        # Each idle connection to the owner could take one read.
        reads = [stack.enter_context(closing(self.start_read(ENDLESS_SQL)))
                 for _ in range(len(ports) + CONCURRENT_READ_COUNT)]
        wait_until(lambda: self.count_owner_requests() + self.entry_node.read_metric(
            "coldpage_running_requests", self.ca_file) == len(reads))
        if (self.count_owner_requests() == len(reads)
                and len(self.list_peer_ports() - ports) < CONCURRENT_READ_COUNT):
            return reads
        stack.close()
        return []


def read_value(connection: http.client.HTTPConnection) -> Json:
    reply = json.load(connection.getresponse())
    return dict(reply["results"][0]["response"]["result"]["rows"][0][0])


def start_pair(cluster: Cluster, options: list[str | Path], ca_file: str | None) -> ForwardingPair:
    nodes = cluster.start_nodes(2, "--threads", "1", *options)
    url = f"{nodes[0].url}/admin/databases/tenant"
    assert send_request("PUT", url, ca_file=ca_file).status == 200
    owner_id = send_request("GET", f"{url}/placement", ca_file=ca_file).parse_json()["node_id"]
    entry_node, owner = sorted(nodes, key=lambda node: node.node_id == owner_id)
    return ForwardingPair(entry_node, owner, "tenant", ca_file)


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as exit_stack:
        yield exit_stack


def wait_for_multiplexed_reads(pair: ForwardingPair,
                               stack: ExitStack) -> list[http.client.HTTPConnection]:
    reads: list[http.client.HTTPConnection] = []

    def try_reads() -> bool:
        reads.extend(pair.start_multiplexed_reads(stack))
        return bool(reads)

    wait_until(try_reads)
    return reads


@pytest.mark.parametrize("uses_tls", [False, True])
def test_slow_reads_delay_no_other_and_end_with_their_clients(
        cluster: Cluster, stack: ExitStack, tmp_path: Path, uses_tls: bool) -> None:
    pair = start_pair(cluster, create_certificate(tmp_path, "127.0.0.1") if uses_tls else [],
                      str(tmp_path / "certificate.pem") if uses_tls else None)
    reads = wait_for_multiplexed_reads(pair, stack)
    with closing(pair.start_read("SELECT hex(zeroblob(2000000))")) as connection:
        assert read_value(connection)["value"] == "0" * 4_000_000
    reads.pop().close()
    wait_until(lambda: pair.count_owner_requests() <= len(reads))
    stack.close()
    wait_until(lambda: pair.count_owner_requests() == 0)
    assert pair.owner.terminate() == 0 and pair.entry_node.terminate() == 0


@pytest.mark.parametrize("is_killed", [False, True])
def test_reads_leave_a_failed_owner(cluster: Cluster, stack: ExitStack, is_killed: bool) -> None:
    pair = start_pair(cluster, [], None)
    reads = wait_for_multiplexed_reads(pair, stack)
    if is_killed:
        pair.owner.kill()
    else:
        pair.owner.pause()
    with closing(pair.start_read("SELECT 7")) as connection:
        assert read_value(connection)["value"] == "7"
    wait_until(lambda: pair.entry_node.read_metric("coldpage_running_requests") == len(reads))
