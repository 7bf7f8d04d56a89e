"""A node must outlast a period in which the kernel refuses memory."""

import http.client
import random
import resource
import subprocess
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


@pytest.mark.parametrize("limit_option", ["--data", "--as"])
def test_low_mapping_limit_refuses_start(deployment: Deployment, limit_option: str) -> None:
    process = deployment.start_process(
        ["prlimit", f"{limit_option}={3 << 30}", deployment.executable, "serve", "--listen",
         "127.0.0.1:0", "--node-id", "refused", "--cache-dir", deployment.work_directory / "cache"],
        stderr=subprocess.STDOUT)
    assert process.stdout and "allows 3072 MiB" in process.stdout.readline()
    assert process.wait(60) == 1
    node = deployment.start_node("--memory-limit", "256MiB",
                                 command_prefix=["prlimit", f"{limit_option}={3 << 30}"])
    node.create_database("acme", "CREATE TABLE items(body)")
