"""One tenant or one paused node must not stall other tenants, and a wait must obey its timeout."""

import random
import sqlite3
import statistics
import string
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, suppress

import pytest
import websocket

from support.cluster import Node
from support.deployment import Deployment
from support.haproxy import run_haproxy
from support.hrana import make_execute_request, send_request
from support.node_limits import make_series, read_cpu_seconds
from support.processes import measure_seconds, repeat_for
from support.sockets import WebSocketStream, encode_request, encode_websocket_request, start_request
from support.streams import encode_pipeline, make_store_request


@pytest.mark.slow
def test_load_balancer_waits_for_paused_node(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    owner, paused_node, _ = nodes = deployment.start_nodes(3)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE notes(body); INSERT INTO notes VALUES (1)")
    with run_haproxy(nodes, deployment.work_directory) as url, ThreadPoolExecutor(100) as executor:
        request = "POST", f"{url}/db/{name}/v3/pipeline", encode_pipeline("SELECT * FROM notes")
        assert send_request(*request).status == 200
        paused_node.pause()
        durations = [executor.submit(measure_seconds, send_request, *request)
                     for _ in repeat_for(8, 0.1)]
        wait(durations, timeout=16)
        paused_node.resume()
    assert max(duration.result() for duration in durations) <= 15


def open_websocket(deployment: Deployment, node: Node, database_name: str) -> WebSocketStream:
    return deployment.exit_stack.enter_context(closing(WebSocketStream(node, database_name)))


def start_shared_node(deployment: Deployment, *options: str) -> Node:
    node = deployment.start_node(*options)
    node.create_database("heavy")
    node.create_database("other")
    return node


def run_trivial_query(stream: WebSocketStream) -> None:
    stream.connection.settimeout(10)
    with suppress(websocket.WebSocketTimeoutException):
        assert stream.run_request(make_execute_request("SELECT 1"))["type"] == "response_ok"


@pytest.mark.load
def test_websocket_loop_stall(deployment: Deployment) -> None:
    """All ids are in one bucket of a std::unordered_map with 20,753 buckets."""
    node = start_shared_node(deployment, "--query-timeout", "2s")
    sender, other = (open_websocket(deployment, node, name) for name in ("heavy", "other"))
    for index in range(1, 20_001):
        sender.run_request(make_store_request("SELECT 1", sql_id=index * 20_753))
    sender.send_request({"type": "batch", "batch": {"steps": [{"stmt": {"sql_id": 0}}] * 10**6}})
    time.sleep(1)
    sender.close()
    assert measure_seconds(run_trivial_query, other) <= 5


@pytest.mark.load
def test_websocket_stored_sql_stall(deployment: Deployment) -> None:
    """Each batch of 22 kB expands to 32 MB."""
    node = start_shared_node(deployment)
    other = open_websocket(deployment, node, "other")
    senders = [open_websocket(deployment, node, "heavy") for _ in range(300)]
    for sender in senders:
        sender.run_request(make_store_request("SELECT 1 AS a --" + "b" * 32_000))
    frame = encode_websocket_request(
        {"type": "batch", "batch": {"steps": [{"stmt": {"sql_id": 1}}] * 1000}})
    with ThreadPoolExecutor() as executor:
        max_latency = executor.submit(
            max, (measure_seconds(run_trivial_query, other) for _ in repeat_for(5, 0.05)))
        for sender in senders:
            sender.connection.sock.sendall(frame)
    assert max_latency.result() <= 3


@pytest.mark.load
def test_slow_function_cpu_share(deployment: Deployment) -> None:
    def measure_scan() -> float:
        sql = f"{make_series(10**6)} SELECT sum(n) FROM series"
        return statistics.median(measure_seconds(node.run_sql, "other", sql) for _ in range(3))

    node = start_shared_node(deployment)
    idle_seconds = measure_scan()
    for _ in range(200):
        node.run_sql("other", "SELECT 1")
    request = encode_request("POST", "/db/heavy/v3/pipeline", encode_pipeline(f"""
        {make_series(10**10)} SELECT n FROM series
        WHERE printf('%.*c', 30000 + n % 2, 'a') LIKE '%' || printf('%.*c', 15000, 'a') || 'b'"""))
    for _ in range(300):
        deployment.exit_stack.enter_context(start_request(node, request))
    time.sleep(5)
    assert measure_scan() <= 12 * idle_seconds


@pytest.mark.load
def test_planner_repeats_searches(deployment: Deployment) -> None:
    """The planner cannot evaluate the filter, and must not run the search for every ticket."""
    sql = """SELECT id, (SELECT count(*) FROM messages
                         WHERE messages MATCH 'a* AND b* AND c* AND ticket' || tickets.id)
             FROM tickets WHERE subject LIKE '%printer%'"""
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase[:16], k=6)) for _ in range(20_000)]
    path = deployment.create_file("acme.db", """
        CREATE TABLE tickets(id INTEGER PRIMARY KEY, subject TEXT);
        CREATE VIRTUAL TABLE messages USING fts5(body)""")
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.executemany("INSERT INTO tickets VALUES (?, ?)", (
            (row_id, "the printer" if row_id == 77 else " ".join(generator.choices(words, k=8)))
            for row_id in range(3000)))
        connection.executemany("INSERT INTO messages VALUES (?)", (
            [f"ticket{index % 3000} " + " ".join(generator.choices(words, k=30))]
            for index in range(100_000)))
        expected_rows = connection.execute(sql).fetchall()
    deployment.run_command("import", path, "acme")
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--no-hydration")
    node.run_sql("acme", "SELECT count(*) FROM messages('a* AND b* AND c* AND ticket*')")
    earlier_cpu_seconds = read_cpu_seconds(node)
    assert node.run_sql("acme", sql) == expected_rows
    assert read_cpu_seconds(node) - earlier_cpu_seconds <= 3


def test_cold_trigram_search_stalls(deployment: Deployment) -> None:
    def measure_cpu_seconds() -> float:
        earlier_cpu_seconds = read_cpu_seconds(node)
        node.connect("acme").execute(
            "SELECT contacts.* FROM search JOIN contacts USING (id) WHERE search.email LIKE ? "
            "ORDER BY 1 LIMIT 9", ["%" + "lorem ipsum dolor sit amet " * 1800 + "%"])
        return read_cpu_seconds(node) - earlier_cpu_seconds

    deployment.import_database("acme", f"""
        CREATE TABLE contacts(id TEXT PRIMARY KEY, email TEXT);
        CREATE VIRTUAL TABLE search USING fts5(id UNINDEXED, email, tokenize=trigram);
        {make_series(500)}
        INSERT INTO contacts SELECT 'c' || n, 'user' || n || '@mail.test' FROM series;
        INSERT INTO search SELECT * FROM contacts""")
    deployment.rig.set_profile("reference")
    node = deployment.start_node()
    cold_seconds, warm_seconds = measure_cpu_seconds(), measure_cpu_seconds()
    assert cold_seconds <= warm_seconds + 1


@pytest.mark.slow
def test_observed_columns_stay_full(deployment: Deployment) -> None:
    """One tenant uses 6,000 columns as keys. Another's join index must still gain its column."""
    columns = ", ".join(f"c{index}" for index in range(1000))
    customers_script = f"""
        CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT);
        {make_series(20_000)} INSERT INTO customers SELECT n, hex(randomblob(200)) FROM series;"""
    deployment.import_database("wide", customers_script + "".join(
        f"""CREATE TABLE sheet{index}({columns}); {make_series(30)}
            INSERT INTO sheet{index} SELECT {", ".join(["random() / 7.0"] * 1000)} FROM series;"""
        for index in range(6)))
    deployment.import_database("shop", customers_script + f"""
        CREATE TABLE orders(id INTEGER PRIMARY KEY, reference INTEGER, note TEXT);
        {make_series(20_000)} INSERT INTO orders
        SELECT n, 100000001 + n * 7919 % 20000, hex(randomblob(50)) FROM series""")
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--no-learning")  # Learned frames would hide the plan.
    node.run_sql("wide", *(
        f"SELECT count(*) FROM sheet{index} CROSS JOIN customers WHERE id IN ({columns})"
        for index in range(6)))
    join_sql = ("SELECT customers.name FROM orders JOIN customers "
                "ON customers.id = orders.reference - 100000000 WHERE orders.id = 777")
    node.run_sql("shop", join_sql)
    time.sleep(3)
    node.call_admin("POST", "shop/compact")
    reasons = {event["reason"] for event in deployment.query_json("explain", "shop", join_sql)
               ["events"] if "/objects/" in event["key"]}
    assert not [text for text in reasons if "unknown keys" in text or "not predicted" in text]


@pytest.mark.load
def test_page_wait_ignores_stop(deployment: Deployment) -> None:
    """Two writes wait for their pages while a third holds the writer lock."""

    def run_update(column_name: str, row_id: int) -> float:
        request = make_execute_request(f"UPDATE notes SET {column_name} = 1 WHERE id = ?", [row_id])
        with suppress(TimeoutError):
            node.send_sql("acme", request, timeout_seconds=10)
        return time.monotonic()

    deployment.import_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, title TEXT, body TEXT); {make_series(20_000)}
        INSERT INTO notes SELECT n, 'title', hex(randomblob(40)) FROM series""")
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--query-timeout", "4s", "--no-hydration")
    node.run_sql("acme", "UPDATE notes SET body = 'new' WHERE id = 1")
    deployment.rig.add_fault("blackhole", method="GET", key="*/objects/*")
    with ThreadPoolExecutor() as executor:
        executor.submit(run_update, "body", 5000)
        time.sleep(0.5)
        timeout_time = time.monotonic() + 4
        timed_update = executor.submit(run_update, "body", 10_000)
        cancelled_update = executor.submit(run_update, "title", 15_000)
        time.sleep(1)
        cancellation_time = time.monotonic()
        assert node.cancel_queries("title") == 1
    assert timed_update.result() - timeout_time <= 3
    assert cancelled_update.result() - cancellation_time <= 3


@pytest.mark.load
def test_read_with_pragma_waits_for_failover(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    owner, peer = deployment.start_nodes(2)
    name = owner.find_placed_name()
    peer.create_database(name, "CREATE TABLE items(value)")
    time.sleep(2)
    owner.pause()
    time.sleep(0.05)
    assert measure_seconds(peer.run_sql, name, "PRAGMA foreign_keys = ON",
                           "SELECT count(*) FROM items") <= 1
