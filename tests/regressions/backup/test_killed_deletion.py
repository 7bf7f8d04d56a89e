"""A process that was killed in a backup's destination blocks no later run."""

import threading

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.processes import wait_until
from support.rig import BACKUP_URL


@pytest.mark.slow
def test_backup_succeeds_after_killed_purge(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE notes AS SELECT 1")
    deployment.run_command("backup", BACKUP_URL)
    has_delete = threading.Event()

    def refuse_delete(request: MockRequest) -> MockResponse:
        if request.method == "DELETE" and "/objects/" in request.target:
            purge.kill()
            has_delete.set()
            return MockResponse(503)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(refuse_delete).url
    purge = deployment.start_command("delete", "acme", "--purge", "--store", BACKUP_URL)
    wait_until(has_delete.is_set)
    deployment.environment |= deployment.rig.environment
    assert "BUSY" not in deployment.try_command("backup", BACKUP_URL, "--force").stderr
