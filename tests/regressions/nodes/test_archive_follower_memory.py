"""Followers that catch up from the archive need more memory as they replay a log."""

import http.client
import json
import time
from contextlib import closing, suppress

import pytest

from support.deployment import Deployment
from support.node_limits import run_concurrently

ROW_COUNT = 500
FOLLOWER_COUNT = 6


@pytest.mark.slow
def test_archive_followers_do_not_deadlock(deployment: Deployment) -> None:
    """Together they need more than the node has. One that is disconnected resumes."""
    node = deployment.start_node("--memory-limit", "256MiB")
    node.create_database("acme", "CREATE TABLE items(id INTEGER PRIMARY KEY, body)")
    for _ in range(ROW_COUNT):
        node.run_sql("acme", "INSERT INTO items VALUES (NULL, randomblob(20000))")
    deployment.rig.set_profile("reference")
    deadline = time.monotonic() + 120

    def follow_feed(_: int) -> int:
        """Returns how often a response that had begun stalled for its whole memory timeout."""
        version, row_ids, stall_count = 0, set(), 0
        while len(row_ids) < ROW_COUNT and time.monotonic() < deadline:
            line_time = None
            with closing(http.client.HTTPConnection(node.address, timeout=60)) as connection, \
                    suppress(ConnectionError, http.client.HTTPException):
                connection.request("GET", f"/db/acme/changes?since={version}&follow=true")
                response = connection.getresponse()
                assert response.status in (200, 503)
                while (response.status == 200 and len(row_ids) < ROW_COUNT
                       and (line := response.readline()).endswith(b"\n")):
                    line_time, change = time.monotonic(), json.loads(line)
                    if change["operation"] == "insert":
                        row_ids.add(change["after"]["id"])
                    if change.get("is_last"):
                        version = change["version"]
            stall_count += line_time is not None and time.monotonic() - line_time > 9
            time.sleep(0.5)
        assert len(row_ids) == ROW_COUNT
        return stall_count

    assert sum(run_concurrently(follow_feed, FOLLOWER_COUNT)) == 0
