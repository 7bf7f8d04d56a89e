"""Neither the tokens nor the cached rows of a deleted database outlive it."""

import json
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, expect_error, make_execute_request, send_request
from support.processes import wait_until
from support.programs import Programs
from support.tokens import TOKEN_ENVIRONMENT, create_token, sign_token

# Frames are compressed, and random bytes are what compression leaves readable.
FILL_SQL = ("WITH RECURSIVE series(value) AS (SELECT 2 UNION ALL SELECT value + 1 FROM series "
            "LIMIT 100) INSERT INTO items SELECT value, randomblob(2000) FROM series")


def run_command(cluster: Cluster, *arguments: str) -> None:
    subprocess.run([cluster.executable, *arguments], env=cluster.environment, check=True,
                   capture_output=True)


def create_filled_database(cluster: Cluster, database_name: str) -> None:
    run_command(cluster, "create", database_name)
    run_command(cluster, "sql", database_name,
                f"CREATE TABLE items(id INTEGER PRIMARY KEY, name); {FILL_SQL};"
                "CREATE TABLE settings AS SELECT randomblob(2000) AS name")
    run_command(cluster, "compact", database_name)


def cache_rows(node: Node, database_name: str) -> list[bytes]:
    """Reads every row on `node`, whatever the placement, and returns a part of each."""
    sql = ("SELECT hex(substr(name, 100, 32)) "
           "FROM (SELECT name FROM items UNION SELECT * FROM settings)")
    body = {"requests": [make_execute_request(sql), {"type": "close"}]}
    reply = send_request("POST", f"{node.url}/db/{database_name}/v3/pipeline",
                         json.dumps(body).encode(),
                         headers={"Coldpage-Target-Node": node.node_id,
                                  "Coldpage-Failed-Nodes": "node-0 node-1 node-2"}).parse_json()
    rows = reply["results"][0]["response"]["result"]["rows"]
    return [bytes.fromhex(row[0]["value"]) for row in rows]


def count_cached_values(cluster: Cluster, node: Node, values: list[bytes]) -> int:
    directory = cluster.work_directory / node.node_id
    paths = [*directory.glob("frames*.coldpage-cache"), *directory.glob("metadata*.coldpage-cache")]
    content = b"".join(path.read_bytes() for path in paths)
    return sum(value in content for value in values)


@pytest.mark.parametrize("interface", ["command", "node"])
def test_delete_purges_every_node(cluster: Cluster, interface: str) -> None:
    for database_name in ("deleted", "kept"):
        create_filled_database(cluster, database_name)
    nodes = cluster.start_nodes(3)
    for node in nodes:
        deleted_values, kept_values = cache_rows(node, "deleted"), cache_rows(node, "kept")
    wait_until(lambda: all(count_cached_values(cluster, node, values) > 0
                           for node in nodes for values in (deleted_values, kept_values)))
    stopped_node = nodes.pop()
    stopped_node.kill()

    if interface == "command":
        run_command(cluster, "delete", "deleted")
    else:
        nodes[0].call_admin("DELETE", "deleted")
    nodes.append(cluster.start_node(node_id=stopped_node.node_id))
    wait_until(lambda: not any(count_cached_values(cluster, node, deleted_values)
                               for node in nodes))
    assert all(count_cached_values(cluster, node, kept_values) > 0 for node in nodes)


def test_purge_follows_transaction_that_outlives_delete(cluster: Cluster) -> None:
    def has_empty_memory() -> bool:
        return not any(node.read_metric(f"coldpage_{name}")
                       for name in ("open_databases", "idle_sessions", "cache_memory_bytes"))

    create_filled_database(cluster, "deleted")
    node = cluster.start_node("--transaction-idle-timeout", "5m")
    values = cache_rows(node, "deleted")
    wait_until(lambda: count_cached_values(cluster, node, values) > 0)
    client = node.connect("deleted")
    client.execute("BEGIN", keeps_open=True)
    client.execute("SELECT count(*) FROM settings", keeps_open=True)
    node.call_admin("DELETE", "deleted")
    wait_until(lambda: count_cached_values(cluster, node, values) == 0)

    client.execute("PRAGMA shrink_memory", keeps_open=True)
    assert client.execute("SELECT count(DISTINCT name) FROM items", keeps_open=True) == [(100,)]
    assert not has_empty_memory()
    client.execute("COMMIT")
    wait_until(lambda: has_empty_memory() and count_cached_values(cluster, node, values) == 0)


def test_purge_erases_nodes_in_use_and_names_unconfirmed_node(cluster: Cluster,
                                                              build_directory: Path) -> None:
    def send_queries() -> None:
        body = json.dumps({"requests": [make_execute_request("SELECT count(*) FROM items")]})
        while not stop_event.is_set():
            send_request("POST", f"{node.url}/db/deleted/v3/pipeline", body.encode())

    programs = Programs(build_directory, cluster.environment)
    create_filled_database(cluster, "deleted")
    node, stopped_node = nodes = cluster.start_nodes(2, "--transaction-idle-timeout", "5m")
    values = [value for reader in nodes for value in cache_rows(reader, "deleted")]
    wait_until(lambda: all(count_cached_values(cluster, reader, values) for reader in nodes))
    stopped_node.kill()
    client = node.connect("deleted")
    client.execute("CREATE TEMP TABLE copy AS SELECT * FROM items", keeps_open=True)
    stop_event = threading.Event()
    with ThreadPoolExecutor(4) as executor:
        for _ in range(4):
            executor.submit(send_queries)
        try:
            result = programs.run_command("delete", "deleted", "--purge", "--json", exit_code=6)
        finally:
            stop_event.set()
    report = json.loads(result.stdout)
    assert report["deleted_bytes"] > 200_000 and report["confirmed_nodes"] == [node.node_id]
    assert stopped_node.node_id in result.stderr
    assert count_cached_values(cluster, node, values) == 0
    with expect_error("STREAM_EXPIRED"):
        client.execute("SELECT count(*) FROM copy")
    reply = node.call_admin("DELETE", "deleted?purge=true", expected_status=409)
    assert [entry["node_id"] for entry in reply["unconfirmed_nodes"]] == [stopped_node.node_id]

    cluster.start_node(node_id=stopped_node.node_id)
    assert count_cached_values(cluster, stopped_node, values) == 0
    wait_until(lambda: send_request(
        "DELETE", f"{node.url}/admin/databases/deleted?purge=true").status == 200)
    node.call_admin("POST", "deleted/undelete", expected_status=404)


def test_paused_node_erases_before_it_serves_again(cluster: Cluster,
                                                   rig_environment: dict[str, str]) -> None:
    def get_health_status() -> int:
        return send_request("GET", f"{node.url}/health").status

    cluster.environment |= {**rig_environment, "COLDPAGE_STORE": "s3://tests/paused-erasure"}
    create_filled_database(cluster, "deleted")
    node = cluster.start_node()
    values = cache_rows(node, "deleted")
    wait_until(lambda: count_cached_values(cluster, node, values) > 0)
    node.process.send_signal(signal.SIGSTOP)
    resume_time = time.monotonic() + 2.5
    run_command(cluster, "delete", "deleted")
    faults_url = f"{rig_environment['AWS_ENDPOINT_URL']}/_rig/faults"
    rule = {"action": "error", "status": 500, "key": "*paused-erasure/deletions"}
    assert send_request("POST", faults_url, json.dumps(rule).encode()).status == 200
    try:
        time.sleep(max(0, resume_time - time.monotonic()))
        node.process.send_signal(signal.SIGCONT)
        wait_until(lambda: get_health_status() == 503)
        time.sleep(2)  # The node has a new lease by then.
        assert get_health_status() == 503
    finally:
        send_request("DELETE", faults_url)
    wait_until(lambda: get_health_status() == 200)
    assert count_cached_values(cluster, node, values) == 0


def test_undelete_restores_tokens_unless_the_name_was_reused(cluster: Cluster,
                                                             build_directory: Path) -> None:
    def read_names(token: str) -> object:
        return HranaClient(second_node.url, "tenant", token).execute("SELECT name FROM items")

    cluster.environment |= TOKEN_ENVIRONMENT
    programs = Programs(build_directory, cluster.environment)
    node, second_node = cluster.start_nodes(2)
    node.create_items_database("tenant").execute("UPDATE items SET name = 'original'")
    tokens = [create_token(cluster, "tenant")]
    node.call_admin("PUT", "tenant/snapshot?label=audit")
    assert "audit" in node.call_admin("DELETE", "tenant", expected_status=409)["message"]
    node.call_admin("DELETE", "tenant?force=true")
    second_node.call_admin("POST", "tenant/undelete")
    assert read_names(tokens[0]) == [("original",)]

    second_node.call_admin("DELETE", "tenant?force=true")
    node.create_items_database("tenant")
    tokens.append(create_token(cluster, "tenant"))
    [deletion] = node.call_admin("GET", "tenant/deletions")
    assert programs.query_json("undelete", "tenant", "--list") == [deletion]
    assert list(programs.query_json("inspect", "tenant")) == list(node.call_admin("GET", "tenant"))
    node.call_admin("POST", "tenant/undelete", expected_status=409)
    node.call_admin("POST", "tenant/undelete?force=true&version=audit", expected_status=400)
    node.call_admin("POST", f"tenant/undelete?force=true&version={deletion['version']}")
    assert read_names(create_token(cluster, "tenant")) == [("original",)]
    for token in tokens:
        with expect_error("UNAUTHORIZED"):
            read_names(token)


def test_token_from_before_delete_is_refused(cluster: Cluster) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    nodes = cluster.start_nodes(2)
    claims = {"db": "tenant", "access": "rw", "exp": int(time.time()) + 3600}
    old_tokens = [create_token(cluster, "tenant"), sign_token(claims),
                  sign_token({**claims, "iat": int(time.time())})]
    nodes[0].create_items_database("tenant")
    old_clients = [HranaClient(node.url, "tenant", token) for node in nodes for token in old_tokens]
    for client in old_clients:
        assert client.execute("SELECT count(*) FROM items", keeps_open=True) == [(1,)]

    nodes[0].call_admin("DELETE", "tenant")
    nodes[0].create_items_database("tenant")
    new_tokens = [sign_token({**claims, "iat": int(time.time())}), create_token(cluster, "tenant")]
    for client in old_clients:
        for sql in ("SELECT * FROM items", "DELETE FROM items"):  # On the old and a new stream.
            with expect_error("UNAUTHORIZED"):
                client.execute(sql)
    for node in nodes:
        for token in new_tokens:
            assert HranaClient(node.url, "tenant", token).execute(
                "UPDATE items SET name = 'new' RETURNING id") == [(1,)]


def test_token_is_not_used_before_its_issue_time(cluster: Cluster) -> None:
    def connect(issue_time: float) -> HranaClient:
        return HranaClient(node.url, "tenant", sign_token(
            {"db": "tenant", "access": "rw", "exp": time.time() + 7200, "iat": issue_time}))

    cluster.environment |= TOKEN_ENVIRONMENT
    node = cluster.start_node()
    node.create_items_database("tenant")
    clients = [connect(value) for value in (time.time() + 3600, time.time() * 1000, 1e300)]
    for client in clients:
        with expect_error("UNAUTHORIZED"):
            client.execute("SELECT count(*) FROM items")
    clients.append(connect(time.time() + 2))  # The issuer's clock is slightly ahead.
    assert clients[-1].execute("SELECT count(*) FROM items") == [(1,)]

    node.call_admin("DELETE", "tenant")
    node.create_items_database("tenant")
    for client in clients:
        with expect_error("UNAUTHORIZED"):
            client.execute("SELECT count(*) FROM items")
