"""Listing and cancelling queries, directly and behind the packaged HAProxy configuration."""

import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import Cluster, Node
from support.haproxy import run_haproxy
from support.hrana import HranaClient, Json, make_execute_request, send_request
from support.processes import wait_until
from support.programs import Programs, create_sqlite_file
from support.tokens import TOKEN_ENVIRONMENT

TOKEN = TOKEN_ENVIRONMENT["COLDPAGE_TOKEN"]
ENDLESS_QUERY = ("WITH s(n) AS (VALUES (1) UNION ALL SELECT n FROM s) "
                 "SELECT n FROM s WHERE n = 'secret'")


@pytest.fixture
def nodes(cluster: Cluster) -> list[Node]:
    cluster.environment |= TOKEN_ENVIRONMENT
    started_nodes = cluster.start_nodes(2)
    started_nodes[0].create_items_database("tenant")
    return started_nodes


@pytest.fixture
def haproxy_url(nodes: list[Node], tmp_path: Path) -> Iterator[str]:
    with run_haproxy(nodes, tmp_path) as url:
        yield url


def list_queries(node: Node) -> list[Json]:
    return list(send_request("GET", f"{node.url}/admin/queries", token=TOKEN)
                .parse_json()["queries"])


def start_endless_query(url: str, observer: Node, *earlier_sql: str) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=30)
    requests = [make_execute_request(sql) for sql in (*earlier_sql, ENDLESS_QUERY)]
    connection.request("POST", "/db/tenant/v3/pipeline", json.dumps({"requests": requests}),
                       {"Authorization": f"Bearer {TOKEN}"})
    wait_until(lambda: any(query["sql"].startswith("WITH") for query in list_queries(observer)))
    return connection


def test_any_node_lists_and_cancels_query(cluster: Cluster, nodes: list[Node]) -> None:
    for entry_node, admin_node in (nodes, nodes[::-1]):
        with closing(start_endless_query(entry_node.url, admin_node, "BEGIN",
                                         "DELETE FROM items")) as connection:
            [query] = list_queries(admin_node)
            assert query["sql"] == ENDLESS_QUERY.replace("'secret'", "?").replace("1", "?")
            assert query["node_id"] == cluster.find_placement_node("tenant", admin_node).node_id
            assert query["database"] == "tenant" and query["age_ms"] >= 0
            url = f"{admin_node.url}/admin/queries/{query['id']}"
            assert send_request("DELETE", url).status == 401
            assert send_request("DELETE", url, token=TOKEN).status == 200
            assert b'"CANCELLED"' in connection.getresponse().read()
        assert send_request("DELETE", url, token=TOKEN).status == 404
        assert send_request("DELETE", f"{url}x", token=TOKEN).status == 400
        assert entry_node.connect("tenant").execute("UPDATE items SET id = 1 RETURNING 1") == [(1,)]


def test_command_lists_and_cancels_query(build_directory: Path, cluster: Cluster,
                                         nodes: list[Node]) -> None:
    programs = Programs(build_directory, cluster.environment)
    long_query = f"{ENDLESS_QUERY} || '{'secret ' * 2000}'"
    with closing(start_endless_query(nodes[0].url, nodes[1], long_query)) as connection:
        [line] = programs.run_command("queries").stdout.splitlines()
        assert "tenant" in line and "secret" not in line
        programs.run_command("queries", "--cancel", line.split()[0])
        assert b"an operator cancelled" in connection.getresponse().read()
    assert programs.query_json("queries") == []


def test_haproxy_passes_client_disconnect(haproxy_url: str, nodes: list[Node]) -> None:
    for _ in nodes:  # One of the requests is forwarded.
        start_endless_query(haproxy_url, nodes[0]).close()
        wait_until(lambda: not list_queries(nodes[0]), timeout_seconds=10)


def test_haproxy_passes_uploads_and_websockets(haproxy_url: str, tmp_path: Path) -> None:
    path = create_sqlite_file(tmp_path / "upload.db", "CREATE TABLE t AS SELECT randomblob(4e6) x")
    url = f"{haproxy_url}/admin/databases/upload/file"
    assert send_request("PUT", url, path.read_bytes(), TOKEN).status == 200
    assert send_request("GET", url, token=TOKEN).body[100:] == path.read_bytes()[100:]

    with closing(http.client.HTTPConnection(haproxy_url.removeprefix("http://"),
                                            timeout=30)) as connection:
        connection.request("GET", "/db/upload/", headers={
            "Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13",
            "Sec-WebSocket-Key": "A" * 22 + "==", "Sec-WebSocket-Protocol": "hrana3"})
        assert connection.getresponse().status == 101
        hello = json.dumps({"type": "hello", "jwt": TOKEN}).encode()
        # One text frame, with a mask of zeros.
        connection.sock.sendall(bytes([0x81, 0x80 | len(hello), 0, 0, 0, 0]) + hello)
        with connection.sock.makefile("rb") as stream:
            assert json.loads(stream.read(stream.read(2)[1])) == {"type": "hello_ok"}


def test_haproxy_drains_node_without_failed_write(haproxy_url: str, nodes: list[Node]) -> None:
    client = HranaClient(haproxy_url, "tenant", TOKEN)
    row_count = 1
    with ThreadPoolExecutor(1) as executor:
        exit_code = executor.submit(nodes[0].terminate)
        while not exit_code.done():
            client.execute("INSERT INTO items(name) VALUES ('x')")
            row_count += 1
    assert exit_code.result() == 0
    for _ in nodes:
        assert client.execute("SELECT count(*) FROM items") == [(row_count,)]


def test_haproxy_sends_requests_to_owner(haproxy_url: str, nodes: list[Node]) -> None:
    def count_forwarded_requests() -> float:
        return sum(node.read_metric('coldpage_query_duration_seconds_count{path="forwarded"}')
                   for node in nodes)

    clients = [HranaClient(haproxy_url, "tenant", TOKEN)]
    for node in nodes:
        name = node.find_placed_name()
        node.create_items_database(name)
        clients.append(HranaClient(haproxy_url, name, TOKEN))

    def has_round_without_forwarding() -> bool:
        forwarded_count = count_forwarded_requests()
        for client in clients * 4:
            assert client.execute("SELECT id FROM items") == [(1,)]
        return count_forwarded_requests() == forwarded_count

    wait_until(has_round_without_forwarding)
    response = send_request("POST", f"{haproxy_url}/db/tenant/v3/pipeline", b'{"requests": []}',
                            token=TOKEN)
    assert response.status == 200 and "Coldpage-Affinity" not in response.headers


def test_haproxy_does_not_retry_sent_request(haproxy_url: str, nodes: list[Node]) -> None:
    # The first request goes to the first node.
    with closing(start_endless_query(haproxy_url, nodes[1])) as connection:
        nodes[0].kill()
        assert connection.getresponse().status == 502
    for _ in nodes:
        assert HranaClient(haproxy_url, "tenant", TOKEN).execute("SELECT id FROM items") == [(1,)]
