"""A node must outlast a period in which the kernel refuses memory."""

import http.client
import random
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from support.cluster import Node
from support.deployment import Deployment


def write_until_exit(node: Node, database_name: str) -> None:
    while node.process.poll() is None:
        blob_bytes = random.choice([100, 30_000, 200_000, 2_000_000])
        with suppress(OSError, http.client.HTTPException):
            node.send_sql(database_name, f"REPLACE INTO items VALUES (1, randomblob({blob_bytes}))")


@pytest.mark.slow
def test_data_limit_crashes_node(deployment: Deployment) -> None:
    for index in range(6):  # A node that has just started is the most likely to crash.
        node = deployment.start_node()
        database_name = f"tenant{index}"
        node.create_database(database_name, "CREATE TABLE items(id INTEGER PRIMARY KEY, body)")
        original_limit = resource.prlimit(node.process.pid, resource.RLIMIT_DATA)
        with ThreadPoolExecutor(4) as executor:
            for _ in range(4):
                executor.submit(write_until_exit, node, database_name)
            with suppress(ProcessLookupError):
                for limit in [(1 << 20, original_limit[1]), original_limit] * 3:
                    time.sleep(0.1)
                    resource.prlimit(node.process.pid, resource.RLIMIT_DATA, limit)
            exit_code = node.process.poll()
            node.kill()
        assert exit_code is None
