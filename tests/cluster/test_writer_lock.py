"""Which deferred transactions take the writer lock before their first read."""

from support.cluster import Cluster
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
