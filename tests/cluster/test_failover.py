"""Forwarding, failover and hand-over between node processes."""

import itertools
import os
import re
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, Json, decode_rows, expect_error, send_request
from support.processes import wait_until


def start_tenant_cluster(cluster: Cluster) -> tuple[Node, list[Node]]:
    """Starts three nodes. Returns the node that owns the database "tenant", and the other nodes."""
    nodes = cluster.start_nodes(3, "--drain-time", "0s", "--log-level", "info")
    nodes[0].create_items_database("tenant")
    owner = cluster.find_placement_node("tenant", nodes[0])
    return owner, [node for node in nodes if node is not owner]


def test_any_node_reads_and_writes(cluster: Cluster) -> None:
    owner, other_nodes = start_tenant_cluster(cluster)
    for node in cluster.nodes:
        assert node.get_member_ids() == {"node-0", "node-1", "node-2"}
        assert cluster.find_placement_node("tenant", node) is owner
        node.connect("tenant").execute("INSERT INTO items(name) VALUES (?)", [node.node_id])
    client = other_nodes[0].connect("tenant")
    assert client.execute("SELECT count(*) FROM items") == [(4,)]
    assert "total;dur=" in client.last_headers["Server-Timing"]
    assert other_nodes[0].read_metric('coldpage_query_duration_seconds_count{path="forwarded"}')


def test_transaction_continues_through_any_node(cluster: Cluster) -> None:
    owner, other_nodes = start_tenant_cluster(cluster)
    client = other_nodes[0].connect("tenant")
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    for node in cluster.nodes:
        client.node_url = node.url
        client.execute("INSERT INTO items(name) VALUES ('x')", keeps_open=True)
    client.execute("COMMIT")
    assert owner.connect("tenant").execute("SELECT count(*) FROM items") == [(4,)]


def test_killed_node_loses_no_commit(cluster: Cluster) -> None:
    owner, other_nodes = start_tenant_cluster(cluster)
    client = other_nodes[0].connect("tenant")
    client.send({"type": "sequence", "sql": "BEGIN; DELETE FROM items"}, keeps_open=True)
    owner.kill()
    with expect_error("STREAM_EXPIRED"):
        client.execute("COMMIT")
    for node in other_nodes:
        node.connect("tenant").execute("INSERT INTO items(name) VALUES ('x')")
    restarted_node = cluster.start_node(node_id=owner.node_id)
    assert cluster.find_placement_node("tenant", other_nodes[0]) is restarted_node
    client.execute("INSERT INTO items(name) VALUES ('y')")
    assert client.execute("SELECT group_concat(name) FROM items") == [("first,x,x,y",)]


def test_paused_node_is_replaced_and_rejoins(cluster: Cluster) -> None:
    owner, (reading_node, writing_node) = start_tenant_cluster(cluster)
    owner.pause()
    assert reading_node.connect("tenant").execute("SELECT name FROM items") == [("first",)]
    client = writing_node.connect("tenant")
    client.execute("INSERT INTO items(name) VALUES ('once')")
    client.execute("UPDATE items SET name = 'changed' WHERE id = 1")
    assert client.execute("SELECT name FROM items") == [("changed",), ("once",)]
    owner.resume()
    assert owner.connect("tenant").execute("SELECT name FROM items WHERE id = 1") == [("changed",)]
    wait_until(lambda: owner.node_id in writing_node.get_member_ids())
    client.execute("INSERT INTO items(name) VALUES ('last')")
    assert client.execute("SELECT group_concat(name) FROM items") == [("changed,once,last",)]


def test_deferred_transactions_begin_on_one_interim_node(cluster: Cluster) -> None:
    owner, other_nodes = start_tenant_cluster(cluster)
    owner.pause()
    clients = [node.connect("tenant") for node in other_nodes]
    for client in clients:
        client.execute("BEGIN", keeps_open=True)
    interim_node = cluster.find_placement_node("tenant", other_nodes[0])
    for client in clients:
        assert client.baton and interim_node.node_id in client.baton


def pause_and_wait(node: Node) -> None:
    node.pause()
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WNOWAIT)


def test_moved_transaction_does_not_depend_on_interim_node(cluster: Cluster) -> None:
    owner, other_nodes = start_tenant_cluster(cluster)
    pause_and_wait(owner)
    client = other_nodes[0].connect("tenant")
    client.execute("PRAGMA user_version = 1")
    client.execute("BEGIN", keeps_open=True)
    interim_node = cluster.find_placement_node("tenant", other_nodes[0])
    [entry_node] = [node for node in other_nodes if node is not interim_node]
    owner.resume()
    wait_until(lambda: all(cluster.find_placement_node("tenant", node) is owner
                           for node in other_nodes))
    wait_until(lambda: "the release is saved" in interim_node.read_log())

    lock_holder = owner.connect("tenant")
    lock_holder.execute("BEGIN IMMEDIATE", keeps_open=True)
    client.node_url = entry_node.url
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(client.execute_script, "UPDATE items SET name = name || 2; COMMIT")
        wait_until(lambda: owner.read_metric("coldpage_running_requests") == 1)
        interim_node.kill()
        lock_holder.execute("COMMIT")
        write.result()
    assert client.execute("SELECT name FROM items") == [("first2",)]


@pytest.mark.parametrize("enters_at_holder", [False, True])
def test_stream_with_stored_sql_follows_its_database(cluster: Cluster,
                                                     enters_at_holder: bool) -> None:
    def store_sql(sql_id: int, sql: str) -> Json:
        return {"type": "store_sql", "sql_id": sql_id, "sql": sql}

    def execute_stored_sql(sql_id: int) -> Json:
        return {"type": "execute", "stmt": {"sql_id": sql_id}}

    owner, other_nodes = start_tenant_cluster(cluster)
    pause_and_wait(owner)
    client = other_nodes[0].connect("tenant")
    client.send_pipeline([
        store_sql(1, 'INSERT INTO "items"(name)\nVALUES (last_insert_rowid())'),
        store_sql(2, "SELECT group_concat(name) FROM items"), execute_stored_sql(1)], True)
    holder = cluster.find_placement_node("tenant", other_nodes[0])
    assert client.baton and client.baton.startswith(holder.node_id)
    owner.resume()
    wait_until(lambda: cluster.find_placement_node("tenant", holder) is owner)
    wait_until(lambda: "the release is saved" in holder.read_log())

    client.node_url = (holder if enters_at_holder else owner).url
    results = client.send_pipeline([
        execute_stored_sql(1), {"type": "close_sql", "sql_id": 1},
        store_sql(1, "INSERT INTO items(name) VALUES ('replaced')")], True)
    assert [result["type"] for result in results] == ["ok"] * 3
    assert client.baton and client.baton.startswith(owner.node_id)
    client.send(execute_stored_sql(1), keeps_open=True)
    assert decode_rows(client.send(execute_stored_sql(2))["result"]) == [("first,0,2,replaced",)]


def test_write_that_a_paused_node_received_is_saved_once(cluster: Cluster) -> None:
    owner, (writing_node, _) = start_tenant_cluster(cluster)
    lock_holder = owner.connect("tenant")
    lock_holder.execute("BEGIN IMMEDIATE", keeps_open=True)
    client = writing_node.connect("tenant")
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(client.execute, "INSERT INTO items(name) VALUES ('resent')")
        wait_until(lambda: owner.read_metric("coldpage_running_requests") == 1)
        owner.pause()
        write.result()
    client.execute("UPDATE items SET name = 'changed' WHERE id = 1")
    assert client.execute("SELECT name FROM items") == [("changed",), ("resent",)]
    owner.resume()
    wait_until(lambda: owner.node_id in writing_node.get_member_ids())
    client.execute("INSERT INTO items(name) VALUES ('last')")
    assert client.execute("SELECT count(*) FROM items WHERE name = 'resent'") == [(1,)]


def test_sigterm_fails_no_request(cluster: Cluster) -> None:
    owner, other_nodes = start_tenant_cluster(cluster)
    should_stop = threading.Event()

    def write_until_stopped(node: Node) -> int:
        client = node.connect("tenant")
        write_count = 0
        while not should_stop.is_set():
            client.execute("BEGIN IMMEDIATE", keeps_open=True)
            client.execute("INSERT INTO items(name) VALUES ('transaction')", keeps_open=True)
            client.execute("COMMIT")
            client.execute("INSERT INTO items(name) VALUES ('statement')")
            write_count += 2
        return write_count

    def count_rows() -> int:
        return len(other_nodes[0].connect("tenant").execute("SELECT id FROM items"))

    with ThreadPoolExecutor(4) as executor:
        writers = [executor.submit(write_until_stopped, node) for node in other_nodes * 2]
        try:
            wait_until(lambda: count_rows() > 20)
            assert owner.terminate() == 0
            row_count = count_rows()
            wait_until(lambda: count_rows() > row_count + 20 or writers[0].done())
        finally:
            should_stop.set()
    assert count_rows() == 1 + sum(writer.result() for writer in writers)


def test_node_without_the_store_forwards_its_databases(cluster: Cluster,
                                                       request: pytest.FixtureRequest) -> None:
    if not cluster.environment["COLDPAGE_STORE"].startswith("s3://tests/"):
        pytest.skip("needs the fault injection of coldpage-store")
    faults_url = cluster.environment["AWS_ENDPOINT_URL"] + "/_rig/faults"
    owner, other_nodes = start_tenant_cluster(cluster)
    assert send_request("POST", f"{owner.url}/admin/caches/drop").status == 200
    request.addfinalizer(lambda: send_request("DELETE", faults_url))
    fault = f'{{"action": "reset", "user_agent": "coldpage/{owner.node_id}"}}'
    assert send_request("POST", faults_url, fault.encode()).status == 200
    assert other_nodes[1].connect("tenant").execute("SELECT name FROM items") == [("first",)]
    wait_until(lambda: send_request("GET", f"{owner.url}/health").status == 503)
    for node in (other_nodes[0], owner):
        node.connect("tenant").execute("INSERT INTO items(name) VALUES ('x')")
    assert owner.connect("tenant").execute("SELECT count(*) FROM items") == [(3,)]


def test_idle_nodes_drop_a_killed_member(cluster: Cluster) -> None:
    killed_node, *other_nodes = cluster.start_nodes(3)
    killed_node.kill()
    wait_until(lambda: all(len(node.get_member_ids()) == 2 for node in other_nodes))


def test_cluster_command_survives_a_killed_node(cluster: Cluster, tmp_path: Path) -> None:
    arguments: list[str | Path] = [cluster.executable, "cluster", "--nodes", "2", "--profile",
                                   "instant", "--data", tmp_path / "data"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        try:
            output = "".join(itertools.takewhile(lambda line: "Ctrl-C" not in line, process.stdout))
            assert "export COLDPAGE_STORE=s3://" in output
            nodes = re.findall(r"^node-\d (\S+) pid (\d+)$", output, re.MULTILINE)
            assert send_request("PUT", f"{nodes[1][0]}/admin/databases/tenant").status == 200
            os.kill(int(nodes[0][1]), signal.SIGKILL)
            assert process.stdout.readline() == "node-0 exited\n"
            assert HranaClient(nodes[1][0], "tenant").execute("SELECT 1") == [(1,)]
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 0
    assert not any(Path(f"/proc/{pid}").exists() for pid in re.findall(r"pid (\d+)", output))
