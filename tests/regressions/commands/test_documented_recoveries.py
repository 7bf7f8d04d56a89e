"""Commands and replicas work after a recovery, a short listing or an earlier error."""

import json
import re
import time

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.javascript import needs_npm_packages
from support.node_limits import run_concurrently
from support.programs import Programs
from support.rig import BACKUP_URL
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token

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


@pytest.mark.slow
def test_backup_keeps_versions_after_killed_node(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS SELECT 'deleted' AS body")
    version = str(deployment.query_json("versions", "acme")[-1]["version"])
    deployment.run_sql("acme", "DELETE FROM notes")
    deployment.run_command("backup", BACKUP_URL)
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    deployment.start_node().kill()
    prefix = deployment.make_clock_prefix(60 * 86400)
    deployment.restart_rig("--profile", "instant", command_prefix=prefix)
    deployment.environment["LD_PRELOAD"] = prefix[1].partition("=")[2]
    result = deployment.run_command("sql", "acme", "SELECT body FROM notes", "--at", version)
    assert "deleted" in result.stdout


def test_recovered_store_expires_versions_of_idle_database(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS SELECT 'deleted' AS body")
    version = str(deployment.query_json("versions", "acme")[-1]["version"])
    deployment.run_sql("acme", "DELETE FROM notes")
    deployment.run_command("backup", BACKUP_URL)
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    prefix = deployment.make_clock_prefix(60 * 86400)
    deployment.restart_rig("--profile", "instant", command_prefix=prefix)
    deployment.environment["LD_PRELOAD"] = prefix[1].partition("=")[2]
    command = ["sql", "acme", "SELECT body FROM notes", "--at", version]
    assert "deleted" in deployment.run_command(*command).stdout
    node = deployment.start_node()
    assert b"deleted" not in node.send_request("GET", "/db/acme/changes?since=0").body
    deployment.run_command(*command, exit_code=3)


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


@needs_npm_packages
@pytest.mark.slow
def test_replica_opens_during_store_fault(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS SELECT 'kept' AS body")
    source = """import { createClient } from "@libsql/client";
        try {
          const replica = createClient({ url: "file:replica.db", syncUrl: process.argv[2] });
          await replica.sync().catch((error) => console.error(error.message));
          console.log((await replica.execute("SELECT body FROM notes")).rows[0].body);
        } catch (error) { console.log(error.message); }""".replace(
        "replica.db", str(deployment.work_directory / "replica.db"))
    node = deployment.start_node()
    assert deployment.run_javascript(source, f"{node.url}/db/acme") == "kept"
    node.terminate()
    node = deployment.start_node()
    with deployment.rig.inject_fault("error", status=403, method="GET", key="*-acme/manifest"):
        assert deployment.run_javascript(source, f"{node.url}/db/acme") == "kept"
    assert deployment.run_javascript(source, f"{node.url}/db/acme") == "kept"


@pytest.mark.slow
def test_concurrent_commands_choose_different_leases(deployment: Deployment) -> None:
    """Each command needs a lease at the same time. One fails after 16 conflicts, and with one
    winner in each round, 12 commands have about 66."""
    names = [f"tenant-{index}" for index in range(12)]
    node = deployment.start_node()
    for name in names:
        node.create_database(name, "CREATE TABLE notes(body)")
    lease_statuses = []

    def forward_store_request(request: MockRequest) -> MockResponse:
        match = re.search(r"-(tenant-\d+)/manifest", request.target)
        if request.method == "PUT" and match and not lease_statuses:
            node.run_sql(match[1], "INSERT INTO notes VALUES (0)")  # Fences the command.
        elif request.method == "PUT" and "/nodes/coldpage-command-" in request.target:
            time.sleep(0.5)
            response = forward_request(request, deployment.rig.url)
            lease_statuses.append(response.status)
            return response
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(forward_store_request).url
    run_concurrently(
        lambda index: deployment.try_command("sql", names[index], "DELETE FROM notes"), len(names))
    assert lease_statuses and lease_statuses.count(412) < 3 * len(names)


def test_backup_stops_feed_of_interrupted_finalization(deployment: Deployment) -> None:
    """`restore --all` would trust that feed, which has no entry for a copied commit."""
    deployment.import_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("backup", BACKUP_URL)
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*format"):
        deployment.run_command("upgrade", "--finalize", "--store", BACKUP_URL, exit_code=1)
    deployment.run_command("backup", BACKUP_URL)
    listing = deployment.try_command("changes", "--all", "--store", BACKUP_URL)
    assert "upgrade --finalize" in listing.stderr


@pytest.mark.parametrize("uses_tls", [False, True])
def test_redirect_of_standby_vault_is_followed(deployment: Deployment, uses_tls: bool) -> None:
    """The active server has no TLS, so a standby with TLS must not be obeyed."""
    received_tokens = set()

    def run_transit(request: MockRequest) -> MockResponse:
        received_tokens.add(request.headers["x-vault-token"])
        body = json.loads(request.body)
        data = ({"ciphertext": "vault:v1:" + body["plaintext"]} if "plaintext" in body
                else {"plaintext": body["ciphertext"].rpartition(":")[2]})
        return MockResponse(200, json.dumps({"data": data}).encode())

    active_url = deployment.start_mock(run_transit).url
    standby = deployment.start_mock(
        lambda request: MockResponse(307, headers={"location": active_url + request.target}),
        uses_tls)
    deployment.environment |= {"COLDPAGE_MASTER_KEY": "vault://tenants", "VAULT_TOKEN": "test",
                               "VAULT_ADDR": standby.url}
    if uses_tls:
        deployment.environment["VAULT_CACERT"] = standby.ca_file
        assert "HTTP 307" in deployment.try_command("create", "acme").stderr
    else:
        deployment.create_database("acme", "CREATE TABLE notes(body)")
    assert received_tokens == (set() if uses_tls else {"test"})


@needs_npm_packages
def test_replica_connects_after_token_of_other_database(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node()
    node.create_items_database("acme")
    source = """import { createClient } from "@libsql/client";
        const [path, syncUrl, authToken] = process.argv.slice(2);
        try {
          await createClient({ url: "file:" + path, syncUrl, authToken }).sync();
          console.log("synced");
        } catch (error) { console.log(error.message); }"""
    arguments = [deployment.work_directory / "replica.db", f"{node.url}/db/acme"]
    deployment.run_javascript(source, *arguments, sign_database_token("other"))
    output = deployment.run_javascript(source, *arguments, sign_database_token("acme"))
    assert output.splitlines()[-1] == "synced"
