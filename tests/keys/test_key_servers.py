"""Master keys in Vault and in AWS KMS."""

import base64
import json
from contextlib import closing
from pathlib import Path
from typing import Iterator

import pytest

from support.encryption import MASTER_KEY, EncryptedStore, find_markers, make_marker_script
from support.http_mock import HttpMock, MockRequest, MockResponse
from support.key_servers import KeyServer, KmsServer, VaultServer

COUNT_SQL = "SELECT count(*) FROM notes"


@pytest.fixture
def store(build_directory: Path, tmp_path: Path) -> Iterator[EncryptedStore]:
    with closing(EncryptedStore(build_directory, tmp_path)) as created_store:
        yield created_store


@pytest.fixture(params=[VaultServer, KmsServer], ids=["vault", "kms"])
def server(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[KeyServer]:
    with closing(request.param(tmp_path)) as started_server:
        yield started_server


def test_node_outlasts_its_key_server(store: EncryptedStore, server: KeyServer) -> None:
    store.make_programs().create_database("acme", make_marker_script(200))
    cli = store.make_programs(server.master_key, **server.variables)
    store.make_programs(server.master_key, COLDPAGE_SECONDARY_MASTER_KEY=MASTER_KEY,
                        **server.variables).run_command("key", "rotate", "--all")
    if isinstance(server, VaultServer):
        server.send_json("transit/keys/tenants/rotate", {})
    assert cli.run_sql("acme", COUNT_SQL) == "200"

    secret_name = "VAULT_TOKEN" if isinstance(server, VaultServer) else "AWS_SECRET_ACCESS_KEY"
    files = store.read_database_files()
    result = store.make_programs(
        server.master_key, **server.variables | {secret_name: "wrong-secret"}).try_command(
        "sql", "acme", "DELETE FROM notes")
    assert result.returncode != 0 and "HTTP 403" in result.stderr
    assert "wrong-secret" not in result.stderr
    assert store.read_database_files() == files

    node = store.make_cluster(server.master_key, **server.variables).start_node()
    server.close()
    assert node.run_sql("acme", COUNT_SQL) == [(200,)]
    node.create_database("created", make_marker_script(200))
    assert node.send_request("POST", "/admin/caches/drop").status == 200
    assert node.run_sql("created", COUNT_SQL) == [(200,)]
    assert not find_markers((store.directory / "store").rglob("*"))
    result = cli.try_command("sql", "acme", COUNT_SQL)
    assert result.returncode != 0 and server.url in result.stderr


def test_throttled_request_is_repeated_over_tls(store: EncryptedStore, tmp_path: Path) -> None:
    requests = []

    def answer_request(request: MockRequest) -> MockResponse:
        requests.append(body := json.loads(request.body))
        if len(requests) == 1:
            return MockResponse(400, b'{"__type": "ThrottlingException"}')
        source, result = (("Plaintext", "CiphertextBlob") if "Plaintext" in body
                          else ("CiphertextBlob", "Plaintext"))
        reversed_bytes = base64.b64decode(body[source])[::-1]
        return MockResponse(200, json.dumps(
            {result: base64.b64encode(reversed_bytes).decode()}).encode())

    with HttpMock(answer_request, tmp_path) as mock:
        cli = store.make_programs(
            "aws-kms://alias/tenants", AWS_ENDPOINT_URL_KMS=mock.url, AWS_CA_BUNDLE=mock.ca_file,
            AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        cli.create_database("acme", make_marker_script(10))
        assert cli.run_sql("acme", COUNT_SQL) == "10"
    assert {request["KeyId"] for request in requests} == {"alias/tenants"}


@pytest.mark.parametrize("master_key, variables, message", [
    ("vault://tenants", {"VAULT_ADDR": ""}, "VAULT_ADDR must have the form https://"),
    ("vault://tenants", {"VAULT_ADDR": "http://vault.invalid"}, "http:// with localhost"),
    ("vault://", {}, "NAME, or by MOUNT/NAME"), ("vault://host:8200/key", {}, "is in VAULT_ADDR"),
    ("aws-kms://", {}, "alias/NAME"), ("kms://key", {}, "must be aws-kms://KEY")])
def test_bad_settings_are_refused(store: EncryptedStore, master_key: str,
                                  variables: dict[str, str], message: str) -> None:
    result = store.make_programs(master_key, **variables).try_command("create", "acme")
    assert result.returncode != 0
    assert "COLDPAGE_MASTER_KEY" in result.stderr and message in result.stderr
