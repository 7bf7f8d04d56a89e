"""What a process without the master key can do in a store with keys."""

import signal

import pytest

from support.deployment import Deployment
from support.encryption import MASTER_KEY, OTHER_MASTER_KEY
from support.http_mock import MockRequest, MockResponse, forward_request
from support.processes import wait_until
from support.programs import Programs
from support.rig import BACKUP_URL

SCHEMA = "CREATE TABLE accounts AS SELECT 100 AS balance"
QUERY = "SELECT balance FROM accounts"
JOB_ARGUMENTS = ("sql", "--all", "--on-nodes", "UPDATE accounts SET balance = balance + 1")


def make_keyless_programs(deployment: Deployment) -> Programs:
    programs = Programs(deployment.build_directory, {})
    programs.environment = deployment.environment | {"COLDPAGE_MASTER_KEY": "",
                                                     "COLDPAGE_KEY_STORE": ""}
    return programs


@pytest.mark.parametrize("key_store_url", ["", "s3://bucket/keystore"], ids=["own", "separate"])
def test_keyless_process_creates_nothing_in_store_with_keys(deployment: Deployment,
                                                            key_store_url: str) -> None:
    keyless = make_keyless_programs(deployment)
    path = deployment.import_database("plain", SCHEMA)
    deployment.create_database("deleted")
    deployment.run_command("delete", "deleted")
    deployment.environment |= {"COLDPAGE_MASTER_KEY": MASTER_KEY,
                               "COLDPAGE_KEY_STORE": key_store_url}
    deployment.create_database("acme")
    deployment.environment = keyless.environment
    node = deployment.start_node()
    for arguments in (["create", "new"], ["create", "deleted"], ["import", str(path), "new"],
                      ["fork", "plain", "new"], [*JOB_ARGUMENTS, "--detach"]):
        assert "COLDPAGE_MASTER_KEY" in keyless.run_command(*arguments, exit_code=1).stderr
    keyless.run_python("connect('new').execute('CREATE TABLE notes(body)')", exit_code=1)
    assert node.send_request("PUT", "/admin/databases/new").status == 400
    assert not deployment.rig.list_objects("-new/") and not deployment.rig.list_objects("/jobs/")

    node.run_sql("plain", "UPDATE accounts SET balance = 1")
    keyless.run_command("import", path, "plain", "--force")
    keyless.run_command("undelete", "deleted")
    keyless.run_command("delete", "deleted", "--purge")


@pytest.mark.parametrize("key_store_url", ["", "s3://bucket/keystore"], ids=["own", "separate"])
def test_node_creates_databases_until_rolling_restart_reaches_it(deployment: Deployment,
                                                                 key_store_url: str) -> None:
    keyless = make_keyless_programs(deployment)
    node = deployment.start_node()
    deployment.environment |= {"COLDPAGE_MASTER_KEY": MASTER_KEY,
                               "COLDPAGE_KEY_STORE": key_store_url}
    deployment.run_command("list")
    keyless.create_database("before-first-ring")
    deployment.create_database("acme")
    node.create_database("signup", SCHEMA)
    assert deployment.run_sql("signup", QUERY) == "100"


@pytest.mark.parametrize("is_rotated", [False, True])
def test_nodes_run_no_plain_job(deployment: Deployment, release_0_4_0: Programs,
                                is_rotated: bool) -> None:
    release_0_4_0.environment = dict(deployment.environment)
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    node.process.send_signal(signal.SIGSTOP)
    release_0_4_0.run_command(*JOB_ARGUMENTS, "--detach")
    if is_rotated:
        deployment.run_command("key", "rotate", "--all")
    node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: "running" not in deployment.run_command("jobs").stdout)
    assert deployment.run_sql("acme", QUERY) == "100"
    deployment.run_command(*JOB_ARGUMENTS)
    assert deployment.run_sql("acme", QUERY) == "101"


def test_job_runs_on_plain_databases_after_key_introduction(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    deployment.run_command(*JOB_ARGUMENTS)
    assert node.terminate() == 0
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.start_node()
    deployment.run_command(*JOB_ARGUMENTS, "--migration-id", "second")
    assert deployment.run_sql("acme", QUERY) == "102"


def test_required_encryption_refuses_plain_replacement(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    plain_objects = deployment.rig.read_objects("-acme/")
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.run_command("key", "rotate", "--all")
    deployment.environment["COLDPAGE_REQUIRE_ENCRYPTION"] = "1"
    deployment.create_database("other", SCHEMA)
    assert deployment.run_sql("acme", QUERY) == deployment.run_sql("other", QUERY) == "100"
    deployment.rig.delete_objects("-acme")
    for path, body in plain_objects.items():
        deployment.rig.send_request("PUT", path, body)
    assert "is not encrypted" in deployment.run_command("sql", "acme", QUERY, exit_code=1).stderr


def test_start_records_the_rings_of_0_4_0(deployment: Deployment, release_0_4_0: Programs) -> None:
    keyless = make_keyless_programs(deployment)
    deployment.environment |= {"COLDPAGE_MASTER_KEY": MASTER_KEY,
                               "COLDPAGE_KEY_STORE": "s3://bucket/keystore"}
    release_0_4_0.create_database("acme")
    deployment.run_command("list")
    assert "COLDPAGE_MASTER_KEY" in keyless.run_command("create", "new", exit_code=1).stderr


def test_keyless_process_creates_nothing_after_move_of_keys(deployment: Deployment) -> None:
    keyless = make_keyless_programs(deployment)
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.create_database("acme")
    deployment.rig.delete_objects("/keys/")
    assert "COLDPAGE_MASTER_KEY" in keyless.run_command("create", "new", exit_code=1).stderr


def test_purge_of_unused_name_leaves_store_plain(deployment: Deployment) -> None:
    keyless = make_keyless_programs(deployment)
    keyless.create_database("acme")
    keyless.run_command("backup", BACKUP_URL)  # It writes the object store-id.
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.run_command("delete", "mistyped", "--purge", "--force", exit_code=3)
    keyless.create_database("new")
    keyless.run_command("verify", "--all")


def test_recovery_stores_no_plain_tombstone(deployment: Deployment) -> None:
    keyless = make_keyless_programs(deployment)
    deployment.environment |= {"COLDPAGE_MASTER_KEY": MASTER_KEY,
                               "COLDPAGE_REQUIRE_ENCRYPTION": "1"}
    path = deployment.import_database("acme", SCHEMA)
    deployment.run_command("backup", BACKUP_URL)  # It writes the object store-id.
    deployment.run_command("import", path, "unused", "--force")
    deployment.try_command("delete", "mistyped", "--purge", "--force")
    deployment.run_command("create", "mistyped")
    deployment.rig.delete_objects("-acme/manifest")
    for arguments in (["import", str(path), "acme"], ["delete", "acme", "--purge"]):
        assert "MASTER_KEY" in keyless.run_command(*arguments, "--force", exit_code=1).stderr
    deployment.run_command("import", path, "acme", "--force")
    deployment.run_command("verify", "--all")


def test_empty_listing_page_admits_no_wrong_master_key(deployment: Deployment) -> None:
    def insert_empty_page(request: MockRequest) -> MockResponse:
        if "list-type" in request.target and "continuation-token" not in request.target:
            return MockResponse(200, b"<ListBucketResult><IsTruncated>true</IsTruncated>"
                                     b"<NextContinuationToken>first</NextContinuationToken>"
                                     b"</ListBucketResult>")
        request.target = request.target.replace("continuation-token=first&", "").replace(
            "&continuation-token=first", "")
        return forward_request(request, deployment.rig.url)

    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.create_database("acme")
    deployment.environment |= {"COLDPAGE_MASTER_KEY": OTHER_MASTER_KEY,
                               "AWS_ENDPOINT_URL": deployment.start_mock(insert_empty_page).url}
    assert "is the wrong key" in deployment.try_command("list").stderr
