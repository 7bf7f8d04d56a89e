"""A draining node fails no request that it accepts before its port closes."""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from support.deployment import Deployment
from support.processes import repeat_for, wait_until
from support.sockets import encode_request, start_request


@pytest.mark.parametrize("operation", ["creation", "import"])
def test_sigterm_refuses_late_signup(deployment: Deployment, operation: str) -> None:
    suffix, body = "", None
    if operation == "import":
        suffix, body = "/file", deployment.create_file("new.db", "CREATE TABLE t(a)").read_bytes()
    node, _ = deployment.start_nodes(2, "--drain-time", "1s")
    node.create_items_database(node.find_placed_name())
    deployment.rig.call_api("POST", "profile", {"name": "reference"})

    def create_database(index: int) -> bytes | None:
        """Returns the body of an error reply."""
        try:
            response = node.send_request("PUT", f"/admin/databases/signup{index}{suffix}", body)
        except (OSError, http.client.HTTPException):
            return None  # The port has closed.
        return None if response.status == 200 else response.body

    node.process.terminate()
    time.sleep(1.05)  # A request within --drain-time would postpone the shutdown.
    with ThreadPoolExecutor(10) as executor:
        futures = []
        for index in range(10):
            futures.append(executor.submit(create_database, index))
            time.sleep(0.03)
    assert [future.result() for future in futures if future.result()] == []


def test_late_upload_replaces_owned_database(deployment: Deployment) -> None:
    body = deployment.create_file("new.db", "CREATE TABLE t AS SELECT 7 AS a").read_bytes()
    node, peer = deployment.start_nodes(2, "--drain-time", "1s")
    names = [node.find_placed_name(), peer.find_placed_name()]
    for name in names:
        node.create_items_database(name)
    # An unfinished upload keeps the port open.
    with closing(http.client.HTTPConnection(node.address, timeout=30)) as connection:
        connection.request("PUT", "/admin/databases/slow/file", body[:100],
                           {"Content-Length": str(len(body))})
        node.process.terminate()
        time.sleep(1.5)
        for name in names:
            path = f"/admin/databases/{name}/file?force=true"
            assert node.send_request("PUT", path, body).status == 200
            assert peer.run_sql(name, "INSERT INTO t VALUES (8)", "SELECT a FROM t") == [(7,), (8,)]
        connection.send(body[100:])
        assert connection.getresponse().status == 200
    assert node.process.wait(30) == 0
    for name in names:
        assert peer.run_sql(name, "SELECT a FROM t") == [(7,), (8,)]


@pytest.mark.parametrize("lease_state", ["held", "ended"])
def test_draining_import_fenced(deployment: Deployment, lease_state: str) -> None:
    body = deployment.create_file(
        "new.db", "CREATE TABLE items AS SELECT randomblob(2000000) AS name").read_bytes()
    node, peer = deployment.start_nodes(2, "--drain-time", "1s")
    name, other_name = "acme", node.find_placed_name()
    peer.call_admin("PUT", f"{name}/file", body)
    peer.create_database(other_name)
    deployment.rig.set_profile("reference")
    with ThreadPoolExecutor() as executor, ExitStack() as connections:
        # An admin request keeps the lease and the port for 5 s, an unfinished query only the port.
        if lease_state == "held":
            executor.submit(node.call_admin, "POST", f"{other_name}/revoke")
        else:
            connections.enter_context(start_request(node, encode_request(
                "POST", f"/db/{name}/v3/pipeline", framing_field="Content-Length: 1")))
        time.sleep(0.3)
        node.process.terminate()
        for _ in repeat_for(2):
            peer.send_sql(name, "INSERT INTO items VALUES ('next')")
        response = executor.submit(node.send_request, "PUT",
                                   f"/admin/databases/{name}/file?force=true", body)
        while not response.done():
            peer.send_sql(name, "INSERT INTO items VALUES ('next')")
        assert response.result().status == 200


def test_forwarded_creation_times_out(deployment: Deployment) -> None:
    """The reuse of a name waits for up to 6 s after its delete."""
    node, _ = deployment.start_nodes(2, "--drain-time", "5s")
    node.create_database("acme")
    node.call_admin("DELETE", "acme")
    node.process.terminate()
    wait_until(lambda: not node.is_healthy())
    assert node.send_request("PUT", "/admin/databases/acme").status == 200
