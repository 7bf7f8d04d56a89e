"""Which deferred transactions take the writer lock before their first read."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, make_execute_request
from support.processes import wait_until


def test_moved_read_transaction_takes_no_writer_lock(cluster: Cluster) -> None:
    first_node = cluster.start_node("--transaction-idle-timeout", "1h")
    readers = [first_node.create_items_database(f"tenant-{index}") for index in range(16)]
    for reader in readers:
        reader.execute("BEGIN", keeps_open=True)
    second_node = cluster.start_node("--transaction-idle-timeout", "1h")
    wait_until(lambda: second_node.node_id in first_node.get_member_ids())
    reader = next(reader for reader in readers
                  if cluster.find_placement_node(reader.database_name, first_node) is second_node)

    # The moved stream reuses the connection of this write.
    writer = first_node.connect(reader.database_name)
    writer.execute("INSERT INTO items(name) VALUES ('second')")
    assert reader.execute("SELECT count(*) FROM items", keeps_open=True) == [(2,)]
    writer.execute("INSERT INTO items(name) VALUES ('third')")
    assert reader.execute("SELECT count(*) FROM items", keeps_open=True) == [(2,)]
    reader.execute("COMMIT")


@pytest.mark.parametrize("module", ["fts3", "fts4", "fts5", "rtree"])
@pytest.mark.parametrize("is_sequence", [False, True])
def test_deferred_write_to_virtual_table_waits_for_writer_lock(
        node: Node, client: HranaClient, module: str, is_sequence: bool) -> None:
    client.execute(f"CREATE VIRTUAL TABLE t USING {module}(id, low, high)")
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    client.execute("INSERT INTO t VALUES (1, 2, 3)", keeps_open=True)
    statements = ["BEGIN", "INSERT INTO t VALUES (4, 5, 6)", "COMMIT"]
    requests = ([{"type": "sequence", "sql": ";".join(statements)}] if is_sequence
                else [make_execute_request(sql) for sql in statements])
    with ThreadPoolExecutor(1) as executor:
        reply = executor.submit(node.connect(client.database_name).send_pipeline, requests)
        assert not wait([reply], timeout=0.3).done
        client.execute("COMMIT")
        assert {result["type"] for result in reply.result()} == {"ok"}
    assert client.execute("SELECT count(*) FROM t") == [(2,)]
