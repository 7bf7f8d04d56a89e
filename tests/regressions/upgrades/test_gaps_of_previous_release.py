"""Promises that do not hold until release 0.3.0 has left the store."""

import threading

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.processes import poll_until, wait_until
from support.programs import Programs
from support.streams import CLOSE_REQUEST, encode_pipeline

INSERT_SQL = "INSERT INTO payments VALUES (100)"


@pytest.mark.parametrize("entry_release", ["previous", "current"])
def test_final_error_of_old_node_ends_key(deployment: Deployment, previous_release: Programs,
                                          entry_release: str) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    old_node.create_database("acme")
    node = deployment.start_node()
    name = old_node.find_placed_name()
    old_node.create_database(name, f"CREATE TABLE payments(amount UNIQUE); {INSERT_SQL}")
    entry_node = old_node if entry_release == "previous" else node
    first_reply = entry_node.send_sql(name, INSERT_SQL, idempotency_key="key")
    old_node.terminate()
    node.run_sql(name, "DELETE FROM payments")
    node.send_sql(name, INSERT_SQL, idempotency_key="key")
    assert (first_reply.error_code, node.run_sql(name, "SELECT * FROM payments")) != (
        "SQLITE_CONSTRAINT", [(100,)])


def test_old_node_reads_selected_version(deployment: Deployment,
                                         previous_release: Programs) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    old_node.create_database("acme", "CREATE TABLE t AS SELECT 'past' AS state")
    version = old_node.call_admin("GET", "acme")["version"]
    deployment.run_sql("acme", "UPDATE t SET state = 'present'")
    response = old_node.send_request("POST", f"/db/acme/v3/pipeline?version={version}",
                                     encode_pipeline("SELECT state FROM t", CLOSE_REQUEST))
    assert b"present" not in response.body


@pytest.mark.slow
def test_feed_names_creation_that_outlasts_finalization(deployment: Deployment,
                                                        previous_release: Programs) -> None:
    previous_release.create_database("other")
    delayed_writes: list[MockRequest] = []
    is_killed = threading.Event()

    def delay_manifest_write(request: MockRequest) -> MockResponse:
        if request.method != "PUT" or not request.target.endswith("-acme/manifest"):
            return forward_request(request, deployment.rig.url)
        delayed_writes.append(request)
        is_killed.wait(60)
        return MockResponse(503)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(delay_manifest_write).url
    creation = deployment.start_command("create", "acme")
    deployment.environment |= deployment.rig.environment
    wait_until(lambda: bool(delayed_writes))
    creation.kill()
    is_killed.set()
    deployment.run_command("upgrade", "--finalize")
    forward_request(delayed_writes[0], deployment.rig.url)
    deployment.run_command("inspect", "acme")
    assert poll_until(lambda: "acme" in deployment.run_command("changes", "--all").stdout, 70, 5)
