"""Which requests wait for a deferred transaction that has read."""

import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, expect_error

COUNT_SQL = "SELECT count(*) FROM items"
INSERT_SQL = "INSERT INTO items(name) VALUES ('next')"
LEASE_SECONDS = 1.0
MAX_READ_ONLY_COUNT = 16


@pytest.fixture(scope="module")
def node(module_cluster: Cluster) -> Node:
    return module_cluster.start_node("--transaction-idle-timeout", "1h")


def begin_and_read(client: HranaClient, begin_sql: str = "BEGIN") -> HranaClient:
    reader = HranaClient(client.node_url, client.database_name)
    reader.execute(begin_sql, keeps_open=True)
    reader.execute(COUNT_SQL, keeps_open=True)
    return reader


def test_writer_proceeds_after_lease_of_idle_reader(client: HranaClient) -> None:
    start_time = time.monotonic()
    reader = begin_and_read(client)
    client.execute(INSERT_SQL)
    assert LEASE_SECONDS <= time.monotonic() - start_time < 8 * LEASE_SECONDS
    assert reader.execute(COUNT_SQL, keeps_open=True) == [(1,)]
    with expect_error("SQLITE_BUSY"):
        reader.execute(INSERT_SQL)


@pytest.mark.parametrize("scripts", [[f"{INSERT_SQL}; BEGIN; {COUNT_SQL}"],
                                     [f"BEGIN; {INSERT_SQL}", f"COMMIT; BEGIN; {COUNT_SQL}"],
                                     [f"{INSERT_SQL}; SAVEPOINT first", COUNT_SQL]],
                         ids=["autocommit", "commit", "savepoint"])
def test_transaction_after_write_is_queued(cluster: Cluster, scripts: list[str]) -> None:
    node = cluster.start_node("--transaction-lease-time", "20s")
    client = node.create_items_database("tenant")
    for sql in scripts:
        client.send({"type": "sequence", "sql": sql}, keeps_open=True)
    with ThreadPoolExecutor() as executor:
        other_write = executor.submit(node.connect("tenant").execute, INSERT_SQL)
        time.sleep(0.5)
        client.execute_script(f"{INSERT_SQL}; COMMIT")
        other_write.result()


def test_write_then_read_keeps_queue_position(cluster: Cluster) -> None:
    node = cluster.start_node("--transaction-lease-time", "20s")
    client = node.create_items_database("tenant")
    client.send({"type": "sequence", "sql": f"BEGIN; {INSERT_SQL}"}, keeps_open=True)
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(begin_and_read, client)
        time.sleep(0.5)
        client.send({"type": "sequence", "sql": f"COMMIT; BEGIN; {COUNT_SQL}"}, keeps_open=True)
        time.sleep(0.5)
        client.execute_script(f"{INSERT_SQL}; COMMIT")
        reader.result().execute_script(f"{INSERT_SQL}; COMMIT")


@pytest.mark.parametrize("begin_sql, earlier_count", [("BEGIN TRANSACTION READONLY", 0),
                                                      ("BEGIN", MAX_READ_ONLY_COUNT)])
def test_read_only_transaction_takes_no_lease(client: HranaClient, begin_sql: str,
                                              earlier_count: int) -> None:
    for _ in range(earlier_count):
        begin_and_read(client).execute("COMMIT")
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        begin_and_read(client, begin_sql)
        client.execute(INSERT_SQL)
        durations.append(time.monotonic() - start_time)
    assert min(durations) < LEASE_SECONDS


def test_query_that_has_preceded_write_keeps_its_lease(cluster: Cluster) -> None:
    client = cluster.start_node("--transaction-lease-time", "1m").create_items_database("tenant")

    def read_then_write(_: int) -> None:
        begin_and_read(client).execute_script(f"{INSERT_SQL}; COMMIT")

    read_then_write(0)
    for _ in range(2 * MAX_READ_ONLY_COUNT):
        begin_and_read(client).execute("COMMIT")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(read_then_write, range(24)))
    assert client.execute(COUNT_SQL) == [(26,)]


def test_reader_waits_for_writers_that_exceed_one_lease_together(client: HranaClient) -> None:
    writer_count = 10

    def write_slowly() -> None:
        writer = begin_and_read(client, "BEGIN IMMEDIATE")
        time.sleep(LEASE_SECONDS / 5)
        writer.execute_script(f"{INSERT_SQL}; COMMIT")

    with ThreadPoolExecutor(writer_count) as executor:
        writes = [executor.submit(write_slowly) for _ in range(writer_count)]
        next(as_completed(writes)).result()
        begin_and_read(client).execute_script(f"{INSERT_SQL}; COMMIT")
    assert client.execute(COUNT_SQL) == [(writer_count + 2,)]


def test_abandoned_writer_fails_no_later_transaction(node: Node) -> None:
    node.create_items_database("abandoned")
    for _ in range(2):  # The first client never commits.
        client = node.connect("abandoned")
        for sql in ("BEGIN", "SELECT count(*) FROM items", "INSERT INTO items VALUES (2, 'next')"):
            client.execute(sql, keeps_open=True)
    client.execute("COMMIT")
    assert client.execute("SELECT count(*) FROM items") == [(2,)]


def test_reader_does_not_roll_back_idle_writer(client: HranaClient) -> None:
    writer = begin_and_read(client)
    writer.execute(INSERT_SQL, keeps_open=True)
    begin_and_read(client).execute("COMMIT")
    writer.execute("COMMIT")
    assert client.execute(COUNT_SQL) == [(2,)]
