"""A node that finds a member silent tells the others, and each checks that for itself."""

from support.cluster import Cluster
from support.processes import wait_until


def test_members_learn_of_a_paused_node_from_a_report(cluster: Cluster) -> None:
    paused_node, entry_node, *other_nodes = cluster.start_nodes(8)
    name = paused_node.find_placed_name()
    paused_node.create_database(name, "CREATE TABLE items(id)")
    paused_node.pause()
    assert entry_node.run_sql(name, "SELECT count(*) FROM items") == [(0,)]
    wait_until(lambda: all(paused_node.node_id not in node.get_member_ids()
                           for node in other_nodes))
    assert sum(node.read_metric("coldpage_reported_suspicions_total") for node in other_nodes) > 0
    paused_node.resume()
    wait_until(lambda: all(paused_node.node_id in node.get_member_ids() for node in other_nodes))


def test_report_of_unknown_nodes_or_of_its_receiver_is_ignored(cluster: Cluster) -> None:
    node = cluster.start_node()
    report = f"{node.node_id} unknown \0\xff".encode()
    assert node.send_request("POST", "/internal/silent-nodes", report).status == 200
    assert node.get_member_ids() == {node.node_id}
