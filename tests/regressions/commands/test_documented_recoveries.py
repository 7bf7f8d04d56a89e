"""Commands and replicas work after a recovery, a short listing or an earlier error."""

import time

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.javascript import needs_npm_packages
from support.node_limits import run_concurrently
from support.programs import Programs
from support.rig import BACKUP_URL

KEY_ENVIRONMENT = {"COLDPAGE_MASTER_KEY": "ab" * 32}


@pytest.mark.slow
def test_recovered_store_rotates_idle_database(deployment: Deployment) -> None:
    deployment.environment |= KEY_ENVIRONMENT
    deployment.import_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("backup", BACKUP_URL)
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    deployment.start_node()
    deployment.run_command("gc", "--all")
    deployment.run_command("upgrade", "--finalize")
    rotation = deployment.try_command("key", "rotate", "--all")
    assert rotation.returncode == 0, rotation.stderr


def test_unfinished_finalization_reports_saved_change(deployment: Deployment,
                                                      previous_release: Programs) -> None:
    """The exit code 4 would mean that nothing was saved, but the format has changed."""
    path = deployment.create_file("acme.db", "CREATE TABLE notes(body)")
    previous_release.run_command("import", path, "acme")
    with deployment.rig.inject_fault("error", status=503, method="PUT", key="*-acme/manifest"):
        assert deployment.try_command("upgrade", "--finalize").returncode == 6
    assert deployment.run_command("upgrade", "--finalize").stdout == "store format 4\n"


def test_empty_listing_page_keeps_store_new(deployment: Deployment) -> None:
    def add_empty_page(request: MockRequest) -> MockResponse:
        if "delimiter=" in request.target and "prefix=prefix%2F&" in f"{request.target}&":
            if "continuation-token=second" not in request.target:
                return MockResponse(200, b"<ListBucketResult><IsTruncated>true</IsTruncated>"
                                    b"<NextContinuationToken>second</NextContinuationToken>"
                                    b"</ListBucketResult>")
            request.target = request.target.replace("continuation-token=second&", "")
        return forward_request(request, deployment.rig.url)

    deployment.environment |= KEY_ENVIRONMENT
    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(add_empty_page).url
    creation = deployment.try_command("create", "acme")
    assert creation.returncode == 0, creation.stderr


@needs_npm_packages
def test_replica_connects_after_missing_database(deployment: Deployment) -> None:
    node = deployment.start_node()
    source = """import { createClient } from "@libsql/client";
        try {
          await createClient({ url: "file:" + process.argv[2], syncUrl: process.argv[3] }).sync();
          console.log("synced");
        } catch (error) { console.log(error.message); }"""
    arguments = [deployment.work_directory / "replica.db", f"{node.url}/db/acme"]
    deployment.run_javascript(source, *arguments)
    node.create_items_database("acme")
    assert deployment.run_javascript(source, *arguments) == "synced"


@pytest.mark.slow
def test_concurrent_commands_choose_different_leases(deployment: Deployment) -> None:
    """A command fails after 16 conflicts."""
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    lease_statuses = []

    def forward_store_request(request: MockRequest) -> MockResponse:
        if request.method != "PUT" or "/nodes/" not in request.target:
            return forward_request(request, deployment.rig.url)
        time.sleep(0.3)
        response = forward_request(request, deployment.rig.url)
        lease_statuses.append(response.status)
        return response

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(forward_store_request).url
    run_concurrently(lambda _: deployment.try_command("sql", "acme", "DELETE FROM notes"), 8)
    assert lease_statuses.count(412) < 8


def test_backup_stops_feed_of_interrupted_finalization(deployment: Deployment) -> None:
    """`restore --all` would trust that feed, which has no entry for a copied commit."""
    deployment.import_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("backup", BACKUP_URL)
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*format"):
        deployment.run_command("upgrade", "--finalize", "--store", BACKUP_URL, exit_code=1)
    deployment.run_command("backup", BACKUP_URL)
    listing = deployment.try_command("changes", "--all", "--store", BACKUP_URL)
    assert "upgrade --finalize" in listing.stderr
