"""A rolling restart in which each node keeps its id and gets another address fails no request."""

import time

from support.deployment import Deployment


def test_restart_at_new_address(deployment: Deployment) -> None:
    nodes = deployment.start_nodes(3)
    names = [node.find_placed_name() for node in nodes]
    for name in names:
        nodes[0].create_database(name, "CREATE TABLE items(id)")
    for index in [0, 1, 2] * 3:
        assert nodes[index].terminate() == 0
        nodes[index] = deployment.start_node(node_id=nodes[index].node_id)
        time.sleep(0.5)
        for node in nodes:
            for name in names:
                stream = node.open_stream(name)
                for sql in ["BEGIN IMMEDIATE", "INSERT INTO items VALUES (1)", "COMMIT"]:
                    assert stream.send_sql(sql).error is None
