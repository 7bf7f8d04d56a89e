"""Runs the JavaScript clients against a cluster."""

import pytest

from support.cluster import Cluster
from support.javascript import SecuredCluster, needs_npm_packages
from support.processes import wait_until

pytestmark = needs_npm_packages


@pytest.mark.parametrize("scheme", ["https", "wss"])
def test_libsql_client_and_drizzle(cluster: Cluster, scheme: str) -> None:
    SecuredCluster(cluster).run_test_file("libsql_client.test.js", scheme)


def test_serverless_driver(cluster: Cluster) -> None:
    SecuredCluster(cluster).run_test_file("serverless.test.js")


def test_websocket_protocol(cluster: Cluster) -> None:
    secured_cluster = SecuredCluster(cluster, "--allow-origin", "https://app.example",
                                     "--drain-time", "0s", "--transaction-idle-timeout", "1h")
    secured_cluster.run_test_file("websocket.test.js", "wss")
    assert secured_cluster.nodes[0].process.wait(60) == 0
    # A disconnect closes the streams of its socket.
    for node in secured_cluster.nodes[1:]:
        wait_until(lambda: node.read_metric("coldpage_open_streams", secured_cluster.ca_file) == 0,
                   timeout_seconds=30)


@pytest.mark.parametrize("scheme", ["https", "wss"])
def test_prisma_transactions(cluster: Cluster, delayed_store_environment: dict[str, str],
                             scheme: str) -> None:
    cluster.environment |= delayed_store_environment
    SecuredCluster(cluster).run_test_file("prisma.test.js", scheme)
