"""A lost key ring or a damaged reply causes no write that a recovery of the keys cannot read."""

import itertools
import json
import time
from contextlib import closing

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.encryption import MASTER_KEY
from support.http_mock import MockRequest, MockResponse, forward_request
from support.key_servers import VaultServer

KEY_STORE_URL = "s3://bucket/keystore"
SCRIPT = "CREATE TABLE t AS SELECT 'saved' AS x, randomblob(500000) AS padding"
QUERY = "SELECT x FROM t LIMIT 1"


@pytest.fixture(autouse=True)
def set_master_key(deployment: Deployment) -> None:
    deployment.environment |= {"COLDPAGE_MASTER_KEY": MASTER_KEY,
                               "COLDPAGE_KEY_STORE": KEY_STORE_URL}


def read_ring(deployment: Deployment, path_fragment: str = "-acme") -> tuple[str, bytes]:
    [ring] = deployment.rig.read_objects(path_fragment, KEY_STORE_URL).items()
    return ring


def write_until_refused(node: Node) -> int:
    """Returns the count of acknowledged commits."""
    for commit_count in range(100):
        if error_code := node.send_sql("acme", "INSERT INTO t(x) VALUES ('row')").error_code:
            assert error_code == "UNSUPPORTED"
            return commit_count
        time.sleep(0.2)
    raise AssertionError("the node acknowledges commits without a stored key")


@pytest.mark.parametrize("loss", ["missing", "earlier_ring"])
def test_node_refuses_commits_until_ring_is_recovered(deployment: Deployment, loss: str) -> None:
    deployment.import_database("acme", SCRIPT)
    earlier_ring = read_ring(deployment)
    deployment.run_command("key", "rotate", "acme")
    ring = read_ring(deployment)
    node = deployment.start_node()
    assert node.run_sql("acme", QUERY) == [("saved",)]
    deployment.rig.send_request("DELETE" if loss == "missing" else "PUT", *earlier_ring)
    commit_count = write_until_refused(node)
    assert write_until_refused(node) == 0
    assert node.is_healthy()
    assert node.send_request("GET", "/admin/databases/acme/file").body.startswith(b"SQLite")
    deployment.rig.send_request("PUT", *ring)
    node.run_sql("acme", "INSERT INTO t(x) VALUES ('recovered')")
    assert node.terminate() == 0
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == str(commit_count + 2)


def test_database_without_ring_is_recovered_from_export(deployment: Deployment) -> None:
    deployment.import_database("acme", SCRIPT)
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO t(x) VALUES ('row')")
    deployment.rig.delete_objects("-acme", KEY_STORE_URL)
    commit_count = write_until_refused(node)
    path = deployment.work_directory / "export.db"
    path.write_bytes(node.send_request("GET", "/admin/databases/acme/file").body)
    deployment.rig.delete_objects("-acme/manifest")
    deployment.run_command("import", path, "acme", "--force")
    node.run_sql("acme", "INSERT INTO t(x) VALUES ('recovered')")
    assert node.terminate() == 0
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == str(commit_count + 3)


@pytest.mark.parametrize("operation", ["import", "fork", "undelete", "create"])
def test_node_creates_no_ring_for_encrypted_database(deployment: Deployment,
                                                     operation: str) -> None:
    path = deployment.import_database("source", SCRIPT)
    deployment.run_command("import", path, "acme")
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO t(x) VALUES ('row')")
    if is_deleted := operation in ("undelete", "create"):
        node.call_admin("DELETE", "acme")
    ring = read_ring(deployment)
    deployment.rig.delete_objects("-acme", KEY_STORE_URL)
    method, route, body = {"import": ("PUT", "/file?force=true", path.read_bytes()),
                           "fork": ("POST", "/fork?source=source&force=true", None),
                           "undelete": ("POST", "/undelete", None),
                           "create": ("PUT", "", None)}[operation]
    response = node.send_request(method, f"/admin/databases/acme{route}", body)
    assert response.parse_json().get("code") == "UNSUPPORTED"
    assert not deployment.rig.list_objects("-acme", KEY_STORE_URL)
    deployment.rig.send_request("PUT", *ring)
    assert node.terminate() == 0
    if is_deleted:
        deployment.run_command("undelete", "acme")
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == "2"


def test_creation_replaces_no_lost_fleet_ring(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCRIPT)
    deployment.run_command("sql", "--all", "--on-nodes", "DELETE FROM t")
    assert node.terminate() == 0
    ring = read_ring(deployment, "keys/fleet")
    deployment.rig.delete_objects("keys/fleet", KEY_STORE_URL)
    assert "keys/fleet" in deployment.run_command("create", "other", exit_code=1).stderr
    assert not deployment.rig.list_objects("keys/fleet", KEY_STORE_URL)
    deployment.rig.send_request("PUT", *ring)
    deployment.run_command("create", "other")


@pytest.mark.parametrize("fault_count", [5, 12, 1000])
def test_damaged_replies_erase_no_encrypted_database(deployment: Deployment,
                                                     fault_count: int) -> None:
    path = deployment.import_database("acme", SCRIPT)
    deployment.run_command("snapshot", "acme", "before")
    with deployment.rig.inject_fault("damaged_body", method="GET", key="*/manifest",
                                     count=fault_count):
        deployment.start_command("import", path, "acme", "--force").communicate()
    assert deployment.run_command("sql", "acme", QUERY, "--at", "before").stdout == "saved\n"


def damage_plaintext(fields: dict[str, str]) -> None:
    text = fields["plaintext"]
    fields["plaintext"] = ("B" if text[0] == "A" else "A") + text[1:]


@pytest.mark.parametrize("operation, is_first_start",
                         [("decrypt", True), ("decrypt", False), ("encrypt", False)])
def test_damaged_vault_message_loses_no_key(deployment: Deployment, operation: str,
                                            is_first_start: bool) -> None:
    with closing(VaultServer(deployment.work_directory)) as vault:
        deployment.environment |= {"COLDPAGE_MASTER_KEY": vault.master_key, **vault.variables}
        if not is_first_start:
            deployment.import_database("old", SCRIPT)
            vault.rotate_key()
        match_counter = itertools.count()

        def damage_first_message(request: MockRequest) -> MockResponse:
            is_damaged = f"/{operation}/" in request.target and next(match_counter) == 0
            if is_damaged and operation == "encrypt":
                damage_plaintext(fields := json.loads(request.body))
                request.body = json.dumps(fields).encode()
                del request.headers["content-length"]
            response = forward_request(request, vault.variables["VAULT_ADDR"])
            reply = json.loads(response.body)
            if is_damaged and operation == "decrypt":
                damage_plaintext(reply["data"])
            return MockResponse(response.status, json.dumps(reply).encode())

        deployment.environment["VAULT_ADDR"] = deployment.start_mock(damage_first_message).url
        deployment.import_database("acme", SCRIPT)
        assert next(match_counter) > 0
        assert deployment.run_sql("acme", QUERY) == "saved"


def test_process_starts_if_vault_refuses_most_requests(deployment: Deployment) -> None:
    with closing(VaultServer(deployment.work_directory)) as vault:
        deployment.environment |= {"COLDPAGE_MASTER_KEY": vault.master_key, **vault.variables}
        deployment.import_database("acme", SCRIPT)
        request_counter = itertools.count()

        def limit_decryptions(request: MockRequest) -> MockResponse:
            if "/decrypt/" in request.target and next(request_counter) % 3 != 0:
                return MockResponse(429, b"{}")
            return forward_request(request, vault.variables["VAULT_ADDR"])

        deployment.environment["VAULT_ADDR"] = deployment.start_mock(limit_decryptions).url
        assert deployment.run_sql("acme", QUERY) == "saved"
