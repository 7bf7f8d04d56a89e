"""The ways to authenticate to Azure Blob Storage, and its use for backups and keys.

Run with: AZURITE_TLS=1 tests/support/with_azurite.sh python3 -m pytest tests/azure
"""

import json
import os
import time
import urllib.parse
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import Cluster
from support.encryption import MASTER_KEY
from support.hrana import send_request
from support.http_mock import HttpMock, MockRequest, MockResponse
from support.programs import Programs
from support.tokens import sign_token

CONNECTION_VARIABLE = "AZURE_STORAGE_CONNECTION_STRING"
# Too large for the manifest, so a fork copies objects.
SCRIPT = "CREATE TABLE t AS SELECT 'marker' AS name, randomblob(2000000) AS data"
QUERY = "SELECT name || length(data) FROM t"
EXPECTED_ROW = "marker2000000"

pytestmark = pytest.mark.skipif(
    not os.environ.get("COLDPAGE_TEST_STORE", "").startswith("az://"),
    reason="needs tests/support/with_azurite.sh")


def get_connection_field(name: str) -> str:
    return dict(field.split("=", 1) for field in os.environ[CONNECTION_VARIABLE].split(";"))[name]


def make_endpoint_variables() -> dict[str, str]:
    return {CONNECTION_VARIABLE: "",
            "AZURE_STORAGE_SERVICE_ENDPOINT": get_connection_field("BlobEndpoint")}


def issue_token(request: MockRequest) -> MockResponse:
    form = dict(urllib.parse.parse_qsl(request.body.decode()))
    if request.target != "/tenant/oauth2/v2.0/token" or form != {
            "grant_type": "client_credentials", "client_id": "client",
            "scope": "https://storage.azure.com/.default", "client_assertion": "assertion",
            "client_assertion_type": "urn:ietf:params:oauth:client-assertion-type:jwt-bearer"}:
        return MockResponse(401, b'{"error": "invalid_client"}')
    # Azurite checks these claims, but not the signature.
    now = int(time.time())
    token = sign_token({"aud": "https://storage.azure.com", "iss": "https://sts.windows.net/t/",
                        "iat": now - 60, "nbf": now - 60, "exp": now + 3600})
    return MockResponse(200, json.dumps({"access_token": token, "expires_in": 3600}).encode())


@pytest.fixture(params=["key", "sas", "workload_identity"])
def credential_variables(request: pytest.FixtureRequest,
                         tmp_path: Path) -> Iterator[dict[str, str]]:
    variables = make_endpoint_variables()
    if request.param == "key":
        yield {**variables, "AZURE_STORAGE_ACCOUNT": get_connection_field("AccountName"),
               "AZURE_STORAGE_KEY": get_connection_field("AccountKey")}
    elif request.param == "sas":
        yield {**variables, "AZURE_STORAGE_SAS_TOKEN": os.environ["COLDPAGE_TEST_SAS_TOKEN"]}
    elif get_connection_field("BlobEndpoint").startswith("https://"):
        (tmp_path / "token").write_text("assertion\n")
        with HttpMock(issue_token) as authority:
            yield {**variables, "AZURE_AUTHORITY_HOST": authority.url, "AZURE_TENANT_ID": "tenant",
                   "AZURE_CLIENT_ID": "client", "AZURE_FEDERATED_TOKEN_FILE": f"{tmp_path}/token"}
    else:
        pytest.skip("needs AZURITE_TLS=1")


def test_cli_node_and_extension_share_a_store(
        build_directory: Path, cluster: Cluster, credential_variables: dict[str, str]) -> None:
    cluster.environment |= credential_variables
    programs = Programs(build_directory, cluster.environment)
    programs.create_database("source.", SCRIPT)
    programs.run_command("fork", "source.", "copy")
    assert programs.run_command("list").stdout.split() == ["copy", "source."]
    cluster.start_node().run_sql("copy", "UPDATE t SET name = 'changed'")
    program = f"""
        for name in ("source.", "copy"):
            print(connect(name).execute({QUERY!r}).fetchone()[0])"""
    assert programs.run_python(program).stdout.split() == [EXPECTED_ROW, "changed2000000"]


def test_wrong_key_is_reported(programs: Programs) -> None:
    programs.environment |= {**make_endpoint_variables(), "AZURE_STORAGE_KEY": "d3Jvbmc=",
                             "AZURE_STORAGE_ACCOUNT": get_connection_field("AccountName")}
    assert "PERMISSION_DENIED" in programs.run_command("create", "a", exit_code=1).stderr


def test_missing_container_is_not_an_empty_store(programs: Programs) -> None:
    programs.environment["COLDPAGE_STORE"] = "az://missing-container/prefix"
    for arguments in (["list"], ["create", "a"], ["sql", "a", "SELECT 1"]):
        assert "ContainerNotFound" in programs.run_command(*arguments, exit_code=1).stderr


def test_backup_uses_the_variables_of_its_profile(build_directory: Path, store_url: str,
                                                  tmp_path: Path) -> None:
    source = Programs(build_directory, {
        "COLDPAGE_STORE": f"file://{tmp_path}/store", CONNECTION_VARIABLE: "invalid",
        f"{CONNECTION_VARIABLE}_DR": os.environ[CONNECTION_VARIABLE]})
    source.create_database("a", SCRIPT)
    source.run_command("backup", store_url, "--profile", "DR")
    backup = Programs(build_directory, {"COLDPAGE_STORE": store_url})
    assert backup.run_sql("a", QUERY) == EXPECTED_ROW


def test_key_store_holds_the_keys_of_another_store(build_directory: Path, store_url: str,
                                                   tmp_path: Path) -> None:
    programs = Programs(build_directory, {
        "COLDPAGE_STORE": f"file://{tmp_path}/store", "COLDPAGE_KEY_STORE": store_url,
        "COLDPAGE_MASTER_KEY": MASTER_KEY})
    programs.create_database("a", SCRIPT)
    assert programs.run_sql("a", QUERY) == EXPECTED_ROW
    programs.environment["COLDPAGE_KEY_STORE"] += "-empty"
    assert "key" in programs.run_command("sql", "a", QUERY, exit_code=1).stderr


def test_destruction_fails_while_the_ring_has_an_old_version(
        build_directory: Path, store_url: str, tmp_path: Path) -> None:
    """Azurite has no soft delete, which would store such a snapshot at each write."""
    programs = Programs(build_directory, {
        "COLDPAGE_STORE": f"file://{tmp_path}/store", "COLDPAGE_KEY_STORE": store_url,
        "COLDPAGE_MASTER_KEY": MASTER_KEY})
    programs.create_database("a", SCRIPT)
    [database_directory] = (tmp_path / "store").glob("*-a")
    ring_url = (f"{get_connection_field('BlobEndpoint')}/{store_url.removeprefix('az://')}/keys/"
                f"{database_directory.name}?{os.environ['COLDPAGE_TEST_SAS_TOKEN']}")
    ca_file = os.environ.get("REQUESTS_CA_BUNDLE")
    snapshot = send_request("PUT", f"{ring_url}&comp=snapshot", b"", ca_file=ca_file)
    assert "old versions" in programs.run_command(
        "key", "destroy", "a", "--force", exit_code=6).stderr
    snapshot_url = f"{ring_url}&snapshot={snapshot.headers['x-ms-snapshot']}"
    assert send_request("DELETE", snapshot_url, ca_file=ca_file).status == 202
    programs.run_command("key", "destroy", "a", "--force")
