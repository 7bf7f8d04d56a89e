"""A node that replies again was not killed by the request that it was running."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment
from support.node_limits import count_running_requests
from support.processes import wait_until


@pytest.mark.slow
def test_repeated_pauses_fail_no_write(deployment: Deployment) -> None:
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    entry_node.run_sql(name, "INSERT INTO items VALUES (0)")
    lock_holder = owner.open_stream(name)
    lock_holder.run_sql("BEGIN IMMEDIATE")
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(entry_node.send_sql, name, "INSERT INTO items VALUES (1)")
        wait_until(lambda: count_running_requests(owner) > 0)
        for _ in range(3):
            for _ in range(5):  # A contended transaction expires after 2 s without a request.
                time.sleep(0.2)
                lock_holder.send_sql("SELECT 1")
            owner.pause()
            time.sleep(0.9)
            owner.resume()
        lock_holder.send_sql("ROLLBACK")
        assert write.result().error is None
    assert owner.run_sql(name, "SELECT sum(value) FROM items") == [(1,)]
