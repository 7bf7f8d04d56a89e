"""Commands whose erasure overlaps a fault or another command."""

import os
import threading

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request


def create_notes_script(body: bytes) -> str:
    values = ",".join(f"(x'{body[offset:offset + 1000].hex()}')"
                      for offset in range(0, len(body), 1000))
    return f"CREATE TABLE notes(body); INSERT INTO notes VALUES {values}"


@pytest.mark.parametrize("command_name", ["import", "fork"])
def test_late_hint_of_purged_database_is_erased_under_reused_name(deployment: Deployment,
                                                                  command_name: str) -> None:
    purged_body = os.urandom(150_000)
    path = deployment.create_file("old.db", create_notes_script(purged_body))
    if command_name == "fork":
        deployment.run_command("import", path, "source")
    upload_event, reuse_event = threading.Event(), threading.Event()

    def delay_hydration_copy(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and request.target.endswith("-acme/sections/frames"):
            upload_event.set()
            reuse_event.wait(60)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(delay_hydration_copy).url
    command = deployment.start_command(command_name, "source" if command_name == "fork" else path,
                                       "acme")
    deployment.environment["AWS_ENDPOINT_URL"] = deployment.rig.url
    assert upload_event.wait(60)
    deployment.run_command("delete", "acme", "--purge")
    deployment.import_database("acme", create_notes_script(os.urandom(150_000)))
    reuse_event.set()
    command.communicate()
    fragments = [purged_body[offset:offset + 32] for offset in range(0, len(purged_body), 3000)]
    assert not [key for key, body in deployment.rig.read_objects("-acme/").items()
                if any(fragment in body for fragment in fragments)]
    deployment.run_command("verify", "acme")


def test_gc_reports_saved_expiry(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE notes AS SELECT randomblob(300000) AS body")
    deployment.run_command("delete", "acme")
    command = ["gc", "acme", "--restore-window", "0s", "--reader-grace-period", "0s"]
    with deployment.rig.inject_fault("error", status=403, method="DELETE", key="*-acme/*"):
        assert "expiry" in deployment.run_command(*command, exit_code=6).stderr
    deployment.run_command(*command)
    assert not deployment.rig.list_objects("-acme/objects/")
