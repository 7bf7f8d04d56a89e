"""The port of --metrics-listen."""

import http.client
import socket
from contextlib import ExitStack

import pytest

from support.cluster import Cluster, Node
from support.hrana import expect_error, send_request
from support.processes import wait_until
from support.tokens import ADMIN_TOKEN, TOKEN_ENVIRONMENT


def start_node_with_metrics_port(cluster: Cluster, *options: str) -> tuple[Node, str]:
    cluster.environment |= TOKEN_ENVIRONMENT
    node = cluster.start_node("--metrics-listen", "127.0.0.1:0", *options)
    assert node.process.stdout is not None
    return node, node.process.stdout.readline().removeprefix("metrics on ").strip()


def test_metrics_need_no_token_and_have_no_tenant_data(cluster: Cluster) -> None:
    node, url = start_node_with_metrics_port(cluster)
    client = node.create_items_database("secret-tenant")
    with expect_error("SQLITE_ERROR"):
        client.execute("SELECT 'secret' FROM secret_table")
    response = send_request("GET", f"{url}/metrics")
    assert response.status == 200
    assert b'coldpage_statement_errors_total{code="SQLITE_ERROR"} 1' in response.body
    assert b"secret" not in response.body
    assert send_request("GET", f"{node.url}/metrics").status == 401


def test_port_serves_no_other_endpoint(cluster: Cluster) -> None:
    node, url = start_node_with_metrics_port(cluster)
    node.create_items_database("tenant")
    for method, path in (("GET", "/admin/databases"), ("GET", "/admin/queries"),
                         ("GET", "/db/tenant/dump"), ("POST", "/db/tenant/v3/pipeline"),
                         ("GET", "/db/tenant/v3"), ("GET", "/health/../admin/members"),
                         ("POST", "/internal/activity/queries"), ("POST", "/metrics")):
        response = send_request(method, url + path, b'{"requests":[]}', ADMIN_TOKEN)
        assert response.status == 404 and b"--listen" in response.body


def test_health_fails_while_node_drains(cluster: Cluster) -> None:
    node, url = start_node_with_metrics_port(cluster, "--drain-time", "10m")
    assert send_request("GET", f"{url}/health").status == 200
    node.process.terminate()
    wait_until(lambda: send_request("GET", f"{url}/health").status == 503)
    assert send_request("GET", f"{url}/metrics").status == 200


def test_idle_connections_block_neither_scrapes_nor_exit(cluster: Cluster) -> None:
    node, url = start_node_with_metrics_port(cluster, "--drain-time", "0s")
    with ExitStack() as stack:
        for _ in range(100):
            connection = http.client.HTTPConnection(url.removeprefix("http://"))
            stack.callback(connection.close)
            connection.connect()
        assert send_request("GET", f"{url}/metrics").status == 200
        assert node.terminate() == 0


def test_unusable_address_is_refused(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for address in ("9090", f"127.0.0.1:{listener.getsockname()[1]}"):
            with pytest.raises(RuntimeError, match="--metrics-listen"):
                cluster.start_node("--metrics-listen", address, node_id=f"node-{len(address)}")
