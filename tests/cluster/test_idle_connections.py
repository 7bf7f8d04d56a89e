"""An idle node keeps its TLS connections to the store open."""

import contextlib
import http.client
import json
import os
import ssl
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from support.certificates import create_certificate
from support.cluster import Cluster
from support.processes import ServerProcess, wait_until

StatsReader = Callable[[], Any]


@pytest.fixture
def read_store_stats(cluster: Cluster, build_directory: Path,
                     tmp_path: Path) -> Iterator[StatsReader]:
    """Gives `cluster` a store with TLS that closes a connection after 3 s without a request."""
    certificate_options = create_certificate(tmp_path, "127.0.0.1")[:4]
    certificate = str(certificate_options[1])
    rig = ServerProcess([build_directory / "bin" / "coldpage-store", "--listen", "127.0.0.1:0",
                         "--data", tmp_path / "tls-store", *certificate_options],
                        os.environ, tmp_path / "tls-store.log")
    cluster.environment.update(AWS_ENDPOINT_URL=rig.url, AWS_CA_BUNDLE=certificate,
                               COLDPAGE_STORE="s3://tests/tls")
    context = ssl.create_default_context(cafile=certificate)
    call_count = 0

    def call_rig(method: str, path: str, body: str | None = None) -> Any:
        nonlocal call_count
        call_count += 1
        client = http.client.HTTPSConnection(rig.address, context=context)
        with contextlib.closing(client):
            client.request(method, f"/_rig/{path}", body)
            return json.load(client.getresponse())

    def read_stats() -> Any:
        stats = call_rig("GET", "stats")
        stats["connections_opened"] -= call_count
        stats["open_connections"] -= 1
        return stats

    try:
        call_rig("POST", "profile", json.dumps({"name": "instant", "idle_timeout_ms": 3000}))
        yield read_stats
    finally:
        rig.kill()


@pytest.mark.parametrize("options, command_prefix, expected_count", [
    pytest.param(["--store-connections", "70"], [], 70, id="option"),
    pytest.param([], ["prlimit", "--nofile=640"], 40, id="descriptor_limit")])
def test_idle_node_renews_its_connections(
        cluster: Cluster, read_store_stats: StatsReader, options: list[str],
        command_prefix: list[str], expected_count: int) -> None:
    cluster.start_node(*options, command_prefix=command_prefix)
    open_counts: list[int] = []

    def has_renewed_pool() -> bool:
        stats = read_store_stats()
        open_counts.append(stats["open_connections"])
        return bool(stats["connections_opened"] >= 2 * expected_count
                    and open_counts[-1] >= expected_count)

    wait_until(has_renewed_pool)
    assert max(open_counts) <= 2 * expected_count
