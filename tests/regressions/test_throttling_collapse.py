"""An outage of a throttling store must not multiply the requests of cached reads."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.deployment import Deployment
from support.processes import wait_until

DATABASE_COUNT = 16
READ_COUNT = 160


def test_reads_in_outage_do_not_multiply_requests(deployment: Deployment) -> None:
    nodes = [deployment.start_node("--no-index-preload") for _ in range(2)]
    wait_until(lambda: all(len(node.get_member_ids()) == 2 for node in nodes))
    names = [f"tenant-{index}" for index in range(DATABASE_COUNT)]
    for name in names:
        nodes[0].create_database(name)
        nodes[0].run_sql(name, "CREATE TABLE t AS SELECT 7 AS value")

    with ThreadPoolExecutor(READ_COUNT) as executor:
        with deployment.rig.inject_fault("error", method="GET", status=503):
            reads = []
            for index in range(READ_COUNT):
                node = nodes[index // DATABASE_COUNT % 2]
                reads.append(executor.submit(node.run_sql, names[index % DATABASE_COUNT],
                                             "SELECT value FROM t"))
                time.sleep(0.02)
            throttled_count = deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"]
        assert [read.result() for read in reads] == [[(7,)]] * READ_COUNT
    assert throttled_count < 2 * READ_COUNT
