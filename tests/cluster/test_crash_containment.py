"""A request that crashes a node is refused afterwards, and after two crashes its database."""

import itertools
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaError, expect_error, make_execute_request
from support.processes import poll_until, wait_until

pytestmark = pytest.mark.after_cold_scans

READ_SQL = "SELECT acosh(?) FROM items"
WRITE_SQL = "UPDATE items SET name = acosh(?)"


@pytest.fixture
def crash_injector(cluster: Cluster, build_directory: Path) -> None:
    """Makes the nodes that start later load crash_injector.cc."""
    environment = cluster.environment
    environment["LD_PRELOAD"] = str(build_directory / "tests" / "libcrash_injector.so")
    # The sanitizers must neither report the injected faults nor insist on being loaded first.
    for name in ("ASAN_OPTIONS", "TSAN_OPTIONS"):
        environment[name] = environment.get(name, "") + ":handle_segv=0"
    environment["ASAN_OPTIONS"] += ":verify_asan_link_order=0"


@pytest.fixture
def placement_node(cluster: Cluster, crash_injector: None) -> Node:
    """The node of the database `tenant`, among four."""
    entry_node = cluster.start_nodes(4)[0]
    entry_node.create_items_database("tenant")
    return cluster.find_placement_node("tenant", entry_node)


def list_live_nodes(cluster: Cluster) -> list[Node]:
    return [node for node in cluster.nodes if node.process.poll() is None]


def assert_two_nodes_have_ended(cluster: Cluster) -> None:
    def count_ended_nodes() -> int:
        return len(cluster.nodes) - len(list_live_nodes(cluster))

    def has_copy_timed_out() -> bool:
        return any(re.search("suspecting node .*time", node.read_log()) for node in cluster.nodes)

    poll_until(lambda: count_ended_nodes() >= 2, 60)
    if count_ended_nodes() != 2 and has_copy_timed_out():
        pytest.xfail("a timeout is not counted as a kill, so the request ended a further node")
    assert count_ended_nodes() == 2


def retry_through_nodes(nodes: list[Node], sql: str, signal_number: int) -> None:
    for node in nodes:
        with suppress(HranaError, ConnectionError):
            node.connect("tenant").execute(sql, [int(signal_number)])


def assert_quarantine_survives_restart(cluster: Cluster, sql: str, signal_number: int) -> None:
    def assert_only_request_is_refused(node: Node) -> None:
        with expect_error("REQUEST_QUARANTINED"):
            node.connect("tenant").execute(sql, [int(signal_number)])
        assert node.connect("tenant").execute(READ_SQL, [0]) == [(0.0,)]

    for node in list_live_nodes(cluster):
        assert_only_request_is_refused(node)
    cluster.kill_nodes()
    assert_only_request_is_refused(cluster.start_node())


@pytest.mark.parametrize("sql, signal_number, is_direct", [
    (READ_SQL, signal.SIGSEGV, False), (READ_SQL, signal.SIGABRT, True),
    (WRITE_SQL, signal.SIGSEGV, True)])
def test_fatal_signal_quarantines_request(cluster: Cluster, placement_node: Node, sql: str,
                                          signal_number: int, is_direct: bool) -> None:
    nodes = sorted(cluster.nodes, key=lambda node: (node is placement_node) != is_direct)
    retry_through_nodes(nodes, sql, signal_number)
    placement_node.process.wait(60)
    assert len(list_live_nodes(cluster)) >= 2
    assert_quarantine_survives_restart(cluster, sql, signal_number)


@pytest.mark.parametrize("argument", [int(signal.SIGSEGV), -220], ids=["signal", "memory"])
def test_varied_requests_end_two_nodes(cluster: Cluster, crash_injector: None, tmp_path: Path,
                                       argument: int) -> None:
    cluster.environment["COLDPAGE_STORE"] = f"file://{tmp_path}/store"
    nodes = cluster.start_nodes(4, "--memory-limit", "256MiB")
    for database_name in ("tenant", "other"):
        nodes[0].create_items_database(database_name)
    row_limits = itertools.count(1)

    def send_varied_requests() -> bool:
        for node in nodes:
            retry_through_nodes([node], f"{READ_SQL} LIMIT {next(row_limits)}", argument)
        return len(list_live_nodes(cluster)) <= 2

    wait_until(send_varied_requests)  # A loaded node can refuse requests before it runs them.
    send_varied_requests()
    assert_two_nodes_have_ended(cluster)
    for node in (*list_live_nodes(cluster), cluster.start_node()):
        with expect_error("REQUEST_QUARANTINED"):
            node.connect("tenant").execute("SELECT 1")
        assert node.connect("other").execute("SELECT name FROM items") == [("first",)]

    def is_accepted() -> bool:
        with suppress(HranaError):
            return node.connect("tenant").execute("SELECT 1") == [(1,)]
        return False

    shutil.rmtree(tmp_path / "store" / "quarantine" / "databases" / "tenant")
    wait_until(is_accepted)


def test_request_is_not_resent_after_two_kills(cluster: Cluster, placement_node: Node) -> None:
    cluster.start_nodes(2)
    # The previous placement node owns the database until it has been idle.
    possible_owners = [placement_node, cluster.find_placement_node("tenant", placement_node)]
    entry_node = next(node for node in cluster.nodes if node not in possible_owners)
    retry_through_nodes([entry_node], READ_SQL, signal.SIGKILL)
    assert_two_nodes_have_ended(cluster)


def test_kills_quarantine_nothing(cluster: Cluster, placement_node: Node) -> None:
    sql = "SELECT acosh(name) FROM items"
    placement_node.connect("tenant").execute("UPDATE items SET name = ?", [int(signal.SIGKILL)])
    entry_node = next(node for node in cluster.nodes if node is not placement_node)
    with pytest.raises((HranaError, ConnectionError)):
        entry_node.connect("tenant").execute(sql)
    assert_two_nodes_have_ended(cluster)
    list_live_nodes(cluster)[0].connect("tenant").execute("UPDATE items SET name = 0")
    for node in list_live_nodes(cluster):
        assert node.connect("tenant").execute(sql) == [(0.0,)]


@pytest.mark.parametrize("setup_sql", ["SELECT 1", "CREATE TEMP TABLE state(value)"])
def test_crash_of_stored_sql_quarantines_only_that_text(cluster: Cluster, placement_node: Node,
                                                        setup_sql: str) -> None:
    entry_node = next(node for node in cluster.nodes if node is not placement_node)

    def run_stored_sql(sql: str) -> None:
        client = entry_node.connect("tenant")
        client.send_pipeline([make_execute_request(setup_sql),
                              {"type": "store_sql", "sql_id": 1, "sql": sql}], keeps_open=True)
        client.send({"type": "execute", "stmt": {
            "sql_id": 1, "args": [{"type": "integer", "value": str(int(signal.SIGSEGV))}]}})

    with pytest.raises(HranaError):
        run_stored_sql(READ_SQL)
    placement_node.process.wait(60)
    run_stored_sql("SELECT ? FROM items")
    with expect_error("REQUEST_QUARANTINED"):
        run_stored_sql(READ_SQL)


@pytest.mark.parametrize("is_direct", [False, True])
def test_request_waiting_during_two_kills_is_not_quarantined(
        cluster: Cluster, placement_node: Node, is_direct: bool) -> None:
    sql = "INSERT INTO items(name) VALUES ('waiting') RETURNING name"
    node = placement_node
    for _ in range(2):
        other_node = next(item for item in list_live_nodes(cluster) if item is not node)
        lock_holder = node.connect("tenant")
        lock_holder.send(make_execute_request("BEGIN IMMEDIATE"), keeps_open=True)
        with ThreadPoolExecutor() as executor:
            entry_node = node if is_direct else other_node
            rows = executor.submit(entry_node.connect("tenant").execute, sql)
            wait_until(lambda: node.read_metric("coldpage_running_requests") > 0)
            time.sleep(1)  # Longer than the delay of the announcement.
            node.kill()
            assert isinstance(rows.exception(), ConnectionError) if is_direct else rows.result()
        assert other_node.connect("tenant").execute("SELECT 1") == [(1,)]
        node = cluster.find_placement_node("tenant", other_node)
    assert node.connect("tenant").execute(sql) == [("waiting",)]


def test_crash_in_commit_quarantines_only_that_transaction(cluster: Cluster,
                                                           placement_node: Node) -> None:
    entry_node = next(node for node in cluster.nodes if node is not placement_node)

    def run_transaction(signal_number: int) -> None:
        client = entry_node.connect("tenant")
        client.send_pipeline([make_execute_request("BEGIN IMMEDIATE"),
                              make_execute_request("UPDATE items SET name = ?", [signal_number])],
                             keeps_open=True)
        client.send(make_execute_request("SELECT 1"), keeps_open=True)
        # COMMIT calls no SQL function, so the signal is raised by a statement in the same text.
        client.execute_script("COMMIT; SELECT acosh(name) FROM items")

    with expect_error("COMMIT_OUTCOME_UNKNOWN"):
        run_transaction(int(signal.SIGSEGV))
    run_transaction(0)
    with expect_error("REQUEST_QUARANTINED"):
        run_transaction(int(signal.SIGSEGV))
    assert len(list_live_nodes(cluster)) == 3


@pytest.mark.parametrize("failure", ["crash of another request", "external signal", "three kills"])
def test_read_in_flight_on_failed_node_succeeds(cluster: Cluster, placement_node: Node,
                                                failure: str) -> None:
    row_count = 5_000_000
    slow_sql = ("WITH RECURSIVE series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series "
                "LIMIT ?) SELECT count(*) FROM series")
    entry_node, *other_nodes = [node for node in cluster.nodes if node is not placement_node]
    with ThreadPoolExecutor() as executor:
        rows = executor.submit(entry_node.connect("tenant").execute, slow_sql, [row_count])
        wait_until(lambda: rows.done()
                   or placement_node.read_metric("coldpage_running_requests") > 0)
        if failure == "crash of another request":
            retry_through_nodes([entry_node], READ_SQL, signal.SIGSEGV)
        elif failure == "external signal":
            placement_node.process.send_signal(signal.SIGSEGV)
        else:
            for node in (*other_nodes, placement_node):
                node.kill()
        assert rows.result() == [(row_count,)]
    placement_node.process.wait(60)
