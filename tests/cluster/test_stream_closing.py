"""After an HTTP error, the last baton continues its transaction through no node."""

import json
import time
from typing import Iterator

import pytest

from support.cluster import Cluster, Node
from support.hrana import expect_error, make_execute_request, send_request
from support.processes import wait_until
from support.sockets import encode_request, start_request
from support.tcp_proxy import TcpProxy
from support.tokens import TOKEN_ENVIRONMENT


@pytest.fixture
def proxy() -> Iterator[TcpProxy]:
    with TcpProxy() as server:
        yield server


def begin_transaction(node: Node, sql: str) -> str | None:
    client = node.connect("tenant")
    client.send({"type": "sequence", "sql": sql}, keeps_open=True)
    return client.baton


def assert_stream_expired(node: Node, baton: str | None) -> None:
    client = node.connect("tenant")
    client.baton = baton
    with expect_error("STREAM_EXPIRED"):
        client.execute("DELETE FROM items", keeps_open=True)


def test_refused_request_closes_stream(cluster: Cluster) -> None:
    cluster.environment.update(TOKEN_ENVIRONMENT)
    nodes = cluster.start_nodes(2)
    nodes[0].create_items_database("tenant")
    for entry_node, other_node in (nodes, nodes[::-1]):
        for expected_status, token, suffix in ((401, "invalid", ""), (400, entry_node.token, "]"),
                                               (413, entry_node.token, " " * (32 << 20))):
            baton = begin_transaction(entry_node, "BEGIN IMMEDIATE")
            body = json.dumps({"baton": baton, "requests": [make_execute_request("SELECT 1")]})
            response = send_request("POST", f"{entry_node.url}/db/tenant/v3/pipeline",
                                    (body + suffix).encode(), token)
            assert response.status == expected_status
            assert_stream_expired(other_node, baton)


@pytest.mark.parametrize("peer_count", [1, 2])
@pytest.mark.parametrize("sql", ["BEGIN", "BEGIN; UPDATE items SET name = 'changed'"])
def test_unreachable_node_does_not_continue_expired_stream(cluster: Cluster, proxy: TcpProxy,
                                                           peer_count: int, sql: str) -> None:
    options = ["--transaction-idle-timeout", "4s"]
    holder = cluster.start_node("--advertise", proxy.url, *options)
    proxy.server_port = int(holder.url.rpartition(":")[2])
    holder.create_items_database("tenant")
    # While it holds this stream, the node keeps the database wherever that is placed.
    begin_transaction(holder, "CREATE TEMP TABLE state(value)")
    entry_node = cluster.start_nodes(peer_count, *options)[0]
    baton = begin_transaction(holder, sql)
    proxy.is_closing_connections = True
    wait_until(lambda: holder.node_id not in entry_node.get_member_ids())
    assert_stream_expired(entry_node, baton)
    assert_stream_expired(holder, baton)


def encode_insert_body(baton: str | None) -> bytes:
    request = make_execute_request("INSERT INTO items VALUES ('lost')")
    return json.dumps({"requests": [request], "baton": baton}).encode()


def test_invalid_http_message_closes_stream(cluster: Cluster) -> None:
    nodes = cluster.start_nodes(2)
    nodes[0].create_items_database("tenant")
    path = "/db/tenant/v3/pipeline"
    length_field = "Content-Length: {length}"
    chunked_field = "Transfer-Encoding: chunked"
    for index, (expected_status, target, fields, chunk_header, body_delay_seconds) in enumerate([
            (413, path, f"Cookie: {'x' * 20_000}\r\n{length_field}", "", 2.5),
            (413, path, f"Cookie: {'x' * 20_000}\r\n{chunked_field}", "{length:x}\r\n", 0),
            (413, path, f"Cookie: {'x' * 300_000}\r\n{length_field}", "", 0),
            (400, path, f"Invalid Name: 1\r\n{length_field}", "", 0),
            (400, path, f"{length_field}\r\n{chunked_field}", "{length:x}\r\n", 0),
            (400, path, "Transfer-Encoding: identity", "", 0),
            (400, path, chunked_field, "1\r\n \r\ninvalid\r\n", 0),
            (400, f"{path} ", length_field, "", 0)]):
        baton = begin_transaction(nodes[0], "BEGIN IMMEDIATE")
        body = encode_insert_body(baton)
        head = encode_request("POST", target, token=nodes[0].token,
                              framing_field=fields.format(length=len(body)))
        body = chunk_header.format(length=len(body)).encode() + body
        first_bytes, delayed_bytes = (head, body) if body_delay_seconds else (head + body, b"")
        with start_request(nodes[index % 2], first_bytes) as client:
            time.sleep(body_delay_seconds)
            client.sendall(delayed_bytes)
            assert client.recv(12) == f"HTTP/1.1 {expected_status}".encode()
        assert_stream_expired(nodes[0], baton)


def test_refusal_waits_for_stream_on_unreachable_node(cluster: Cluster, proxy: TcpProxy) -> None:
    cluster.environment.update(TOKEN_ENVIRONMENT)
    options = ["--transaction-idle-timeout", "4s"]
    holder = cluster.start_node("--advertise", proxy.url, *options)
    proxy.server_port = int(holder.url.rpartition(":")[2])
    holder.create_items_database("tenant")
    begin_transaction(holder, "CREATE TEMP TABLE state(value)")
    entry_node = cluster.start_node(*options)
    baton = begin_transaction(holder, "BEGIN; UPDATE items SET name = 'changed'")
    proxy.is_closing_connections = True
    response = send_request("POST", f"{entry_node.url}/db/tenant/v3/pipeline",
                            encode_insert_body(baton), "invalid")
    assert response.status == 401
    assert_stream_expired(holder, baton)
