"""One request takes down at most two nodes, and other requests do not fail because of it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaError, expect_error, make_execute_request
from support.node_limits import make_series
from support.processes import wait_until
from support.tcp_proxy import TcpProxy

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


@pytest.fixture
def peer_proxies(cluster: Cluster) -> Iterator[dict[Node, TcpProxy]]:
    """Four nodes with the database `tenant`, and the proxy through which peers reach each."""
    proxies = {}
    with ExitStack() as stack:
        for _ in range(4):
            proxy = stack.enter_context(TcpProxy())
            node = cluster.start_node("--advertise", proxy.url)
            proxy.server_port = int(node.url.rpartition(":")[2])
            proxies[node] = proxy
        node.create_items_database("tenant")
        yield proxies


def list_live_nodes(cluster: Cluster) -> list[Node]:
    return [node for node in cluster.nodes if node.process.poll() is None]


def is_running_request(node: Node) -> bool:
    return node.read_metric("coldpage_running_requests") > 0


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


@pytest.mark.parametrize("entry_index", range(3))
def test_second_sigkill_quarantines_forwarded_request(cluster: Cluster, placement_node: Node,
                                                      entry_index: int) -> None:
    entry_node = [node for node in cluster.nodes if node is not placement_node][entry_index]
    retry_through_nodes([entry_node, *cluster.nodes], READ_SQL, signal.SIGKILL)
    wait_until(lambda: len(list_live_nodes(cluster)) <= 2)
    assert len(list_live_nodes(cluster)) == 2
    assert_quarantine_survives_restart(cluster, READ_SQL, signal.SIGKILL)


@pytest.mark.parametrize("statement", ["SELECT", "UPDATE items SET name ="])
def test_second_sigkill_quarantines_slow_direct_request(cluster: Cluster, placement_node: Node,
                                                        statement: str) -> None:
    sql = f"{make_series(10**15)} {statement} (SELECT count(*) FROM series)"
    node = placement_node
    for _ in range(2):
        # This waits until the node owns the database.
        node.connect("tenant").execute("INSERT INTO items(name) VALUES ('next')")
        with ThreadPoolExecutor() as executor:
            rows = executor.submit(node.connect("tenant").execute, sql)
            wait_until(lambda: node.read_metric("coldpage_running_requests") > 0)
            time.sleep(3)  # Ten times the delay of the announcement.
            node.kill()
            assert isinstance(rows.exception(), ConnectionError)
        entry_node = list_live_nodes(cluster)[0]
        assert entry_node.connect("tenant").execute("SELECT 1") == [(1,)]
        node = cluster.find_placement_node("tenant", entry_node)
    for node in list_live_nodes(cluster):
        with expect_error("REQUEST_QUARANTINED"):
            node.connect("tenant").execute(sql)


@pytest.mark.parametrize("has_completed", [False, True])
def test_refusal_after_two_kills_lasts_an_hour(
        cluster: Cluster, placement_node: Node, has_completed: bool) -> None:
    sql = "SELECT acosh(name) FROM items"
    client = next(node for node in cluster.nodes if node is not placement_node).connect("tenant")
    if has_completed:
        client.execute("UPDATE items SET name = 0")
        assert client.execute(sql) == [(0.0,)]
    client.execute("UPDATE items SET name = ?", [int(signal.SIGKILL)])
    with pytest.raises(HranaError, match=r"refused for 3\d{3} s"):
        client.execute(sql)


@pytest.mark.parametrize("is_direct", [False, True])
def test_sigkill_after_wait_quarantines_write(cluster: Cluster, placement_node: Node,
                                              is_direct: bool) -> None:
    entry_node = next(node for node in cluster.nodes if node is not placement_node)
    retry_through_nodes([entry_node], WRITE_SQL, signal.SIGKILL)
    placement_node.process.wait(60)
    next_node = cluster.find_placement_node("tenant", entry_node)
    # The retry waits for the lease of `placement_node` to expire before it raises the signal.
    nodes = sorted(list_live_nodes(cluster), key=lambda node: (node is next_node) != is_direct)
    retry_through_nodes(nodes, WRITE_SQL, signal.SIGKILL)
    next_node.process.wait(60)
    assert len(list_live_nodes(cluster)) == 2
    assert_quarantine_survives_restart(cluster, WRITE_SQL, signal.SIGKILL)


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
            assert isinstance(rows.exception(), ConnectionError if is_direct else HranaError)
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
            for node in (placement_node, *other_nodes):
                node.process.kill()
        assert rows.result() == [(row_count,)]
    placement_node.process.wait(60)


@pytest.mark.parametrize("is_direct, fault", [
    (False, "resets"), (True, "resets"), (True, "resets and exit"), (False, "resets and pause")])
def test_node_that_did_not_crash_is_no_second_death(
        cluster: Cluster, peer_proxies: dict[Node, TcpProxy], is_direct: bool, fault: str) -> None:
    row_count = 10_000_000
    sql = f"{make_series(row_count)} SELECT count(*) FROM series"

    def wait_for_announcement(node: Node) -> None:
        wait_until(lambda: node.read_metric("coldpage_running_requests") > 0)
        time.sleep(0.4)

    first_node = cluster.find_placement_node("tenant", cluster.nodes[0])
    with ThreadPoolExecutor() as executor:
        executor.submit(first_node.connect("tenant").execute, sql)
        wait_for_announcement(first_node)
        first_node.kill()
        for node in list_live_nodes(cluster):
            assert node.connect("tenant").execute("SELECT 1") == [(1,)]
        second_node = cluster.find_placement_node("tenant", node)
        other_nodes = [node for node in list_live_nodes(cluster) if node is not second_node]
        entry_node = second_node if is_direct else other_nodes[0]
        rows = executor.submit(entry_node.connect("tenant").execute, sql)
        wait_for_announcement(second_node)
        if fault == "resets and pause":
            second_node.pause()
        peer_proxies[second_node].is_closing_connections = True
        if fault == "resets and pause":
            time.sleep(1)
            peer_proxies[second_node].is_closing_connections = False
            # No node can verify that `second_node` is alive until it resumes.
            with expect_error("UNAVAILABLE"):
                rows.result()
            second_node.resume()
            rows = executor.submit(entry_node.connect("tenant").execute, sql)
        elif fault == "resets and exit":
            # No peer receives the end of the request, or the announcement of the exit.
            for node in other_nodes:
                peer_proxies[node].is_closing_connections = True
            assert second_node.terminate() == 0
        retries = [executor.submit(node.connect("tenant").execute, sql) for node in other_nodes]
        for reply in (rows, *retries):
            assert reply.result() == [(row_count,)]


@pytest.mark.parametrize("restarts_node", [False, True])
def test_retry_during_verification_kills_no_third_node(cluster: Cluster, placement_node: Node,
                                                       restarts_node: bool) -> None:
    entry_node = next(node for node in cluster.nodes if node is not placement_node)
    with ThreadPoolExecutor() as executor:
        executor.submit(retry_through_nodes, [entry_node], READ_SQL, signal.SIGKILL)
        wait_until(lambda: len(list_live_nodes(cluster)) == 2)
        wait_until(lambda: "is held" in entry_node.read_log())
        if restarts_node:
            [node] = set(cluster.nodes) - {placement_node, *list_live_nodes(cluster)}
            cluster.start_node(node_id=node.node_id, address=node.url.removeprefix("http://"))
        for node in cluster.nodes[:4]:
            executor.submit(retry_through_nodes, [node], READ_SQL, signal.SIGKILL)
    assert len(list_live_nodes(cluster)) == 2 + restarts_node
    assert_quarantine_survives_restart(cluster, READ_SQL, signal.SIGKILL)


@pytest.mark.parametrize("observer_signal", [signal.SIGSTOP, signal.SIGKILL])
def test_observer_failure_during_verification_kills_no_third_node(
        cluster: Cluster, placement_node: Node, observer_signal: int) -> None:
    cluster.start_nodes(4)
    placement_node = cluster.find_placement_node("tenant", placement_node)
    observer = next(node for node in cluster.nodes if node is not placement_node)
    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        executor.submit(retry_through_nodes, [observer], READ_SQL, signal.SIGKILL)
        wait_until(lambda: "is held" in observer.read_log() and len(list_live_nodes(cluster)) == 6)
        other_nodes = set(list_live_nodes(cluster)) - {observer}
        observer.process.send_signal(observer_signal)
        for node in other_nodes:
            executor.submit(retry_through_nodes, [node], READ_SQL, signal.SIGKILL)
        time.sleep(2)
        observer.resume()
    assert set(list_live_nodes(cluster)) - {observer} == other_nodes
    assert_quarantine_survives_restart(cluster, READ_SQL, signal.SIGKILL)


@pytest.mark.parametrize("restarts_accused_node", [False, True])
def test_stored_hold_is_verified_after_all_nodes_are_killed(
        cluster: Cluster, placement_node: Node, restarts_accused_node: bool) -> None:
    observer = next(node for node in cluster.nodes if node is not placement_node)
    with ThreadPoolExecutor() as executor:
        executor.submit(retry_through_nodes, [observer], READ_SQL, signal.SIGKILL)
        wait_until(lambda: "is held" in observer.read_log())
        time.sleep(1)  # Longer than the PUT of the hold, and shorter than the verification.
        [accused_node] = set(cluster.nodes) - {placement_node, *list_live_nodes(cluster)}
        cluster.kill_nodes()
    node = cluster.start_node(node_id=accused_node.node_id if restarts_accused_node else "new")
    with expect_error("REQUEST_QUARANTINED"):
        node.connect("tenant").execute(READ_SQL, [int(signal.SIGKILL)])


def test_lost_hold_message_is_repeated(cluster: Cluster, crash_injector: None,
                                       peer_proxies: dict[Node, TcpProxy]) -> None:
    sql = f"{make_series(3_000_000)} SELECT acosh(? + count(*) * 0) FROM series"
    first_node = cluster.find_placement_node("tenant", cluster.nodes[0])
    observer, *other_nodes = [node for node in cluster.nodes if node is not first_node]
    with ThreadPoolExecutor(1) as executor:
        executor.submit(retry_through_nodes, [observer], sql, signal.SIGKILL)
        first_node.process.wait()
        wait_until(lambda: any(map(is_running_request, other_nodes)))
        [last_node] = [node for node in other_nodes if not is_running_request(node)]
        peer_proxies[last_node].is_closing_connections = True
        wait_until(lambda: "is held" in observer.read_log())
        peer_proxies[last_node].is_closing_connections = False
        time.sleep(1.5)  # Several repetitions, and less than the verification takes.
        retry_through_nodes([last_node], sql, signal.SIGKILL)
    assert len(list_live_nodes(cluster)) == 2
