"""A write whose database is owned by a node that cannot release it."""

import json
import time
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import send_request
from support.programs import Programs

RELEASE_TIMEOUT_SECONDS = 10


@pytest.fixture
def store_environment(delayed_store_environment: dict[str, str]) -> dict[str, str]:
    return delayed_store_environment


def test_busy_handler_does_not_repeat_wait(cluster: Cluster, build_directory: Path) -> None:
    cluster.start_node().create_items_database("tenant")
    rule = {"action": "error", "status": 403, "method": "PUT", "key": "*/manifest"}
    send_request("POST", f"{cluster.environment['AWS_ENDPOINT_URL']}/_rig/faults",
                 json.dumps(rule).encode())
    start_time = time.monotonic()
    failed = Programs(build_directory, cluster.environment).run_command(
        "sql", "tenant", "BEGIN; DELETE FROM items; COMMIT", exit_code=4)
    assert "did not release" in failed.stderr
    assert time.monotonic() - start_time < 4 * RELEASE_TIMEOUT_SECONDS
