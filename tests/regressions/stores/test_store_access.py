"""Valid credentials, permissions and store limits must work."""

import filecmp
import json
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.node_limits import make_series, run_concurrently
from support.processes import repeat_for

NOTES_SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES (1)"


@pytest.mark.slow
def test_exit_during_credential_refresh(deployment: Deployment, tmp_path: Path) -> None:
    """The credentials last 6 s, so the last statement of each program starts a refresh."""

    def issue_credentials(_: MockRequest) -> MockResponse:
        expiration = datetime.now(timezone.utc) + timedelta(seconds=6)
        return MockResponse(200, (
            "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
            "<AccessKeyId>test</AccessKeyId><SecretAccessKey>test</SecretAccessKey>"
            f"<SessionToken>test</SessionToken><Expiration>{expiration:%FT%TZ}</Expiration>"
            "</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
        ).encode())

    def run_program(index: int) -> int:
        time.sleep(index * 0.4)
        return deployment.run_python("""
            import time
            connection = connect("acme")
            connection.execute("SELECT * FROM notes").fetchall()
            time.sleep(3.2)
            connection.execute("SELECT * FROM notes").fetchall()
            connection.close()""", exit_code=None).returncode

    deployment.create_database("acme", NOTES_SCHEMA)
    token_service = deployment.start_mock(issue_credentials, uses_tls=True)
    # Loading the system's authorities makes the refresh last until the exit.
    ca_files = filter(None, [ssl.get_default_verify_paths().cafile, token_service.ca_file])
    deployment.write_files(".", {
        "token": "test", "bundle.pem": "".join(Path(path).read_text() for path in ca_files)})
    deployment.remove_access_key()
    deployment.environment |= {
        "AWS_ENDPOINT_URL_STS": token_service.url, "AWS_CA_BUNDLE": f"{tmp_path}/bundle.pem",
        "AWS_WEB_IDENTITY_TOKEN_FILE": f"{tmp_path}/token",
        "AWS_ROLE_ARN": "arn:aws:iam::000000000000:role/test"}
    assert set(run_concurrently(run_program, 20)) == {0}


def test_credential_expiration_offset(deployment: Deployment) -> None:
    expiration = datetime.now(timezone(timedelta(hours=-5))) + timedelta(hours=1)
    credentials = json.dumps({"AccessKeyId": "test", "SecretAccessKey": "test", "Token": "test",
                              "Expiration": expiration.isoformat(timespec="seconds")})
    deployment.create_database("acme", NOTES_SCHEMA)
    deployment.remove_access_key()
    deployment.environment["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = deployment.start_mock(
        lambda _: MockResponse(200, credentials.encode())).url
    assert deployment.run_sql("acme", "SELECT body FROM notes") == "1"


@pytest.mark.load
def test_key_write_limit_revokes_nodes(deployment: Deployment) -> None:
    """Like R2, the store accepts one write a second for each key."""
    last_write_times: dict[str, float] = {}
    lock = threading.Lock()

    def run_gateway(request: MockRequest) -> MockResponse:
        time.sleep(0.04)
        if request.method != "PUT":
            return forward_request(request, deployment.rig.url)
        with lock:
            if time.monotonic() < last_write_times.get(request.target, 0) + 1:
                return MockResponse(429, b"<Error><Code>TooManyRequests</Code></Error>")
            response = forward_request(request, deployment.rig.url)
            if response.status == 200:
                last_write_times[request.target] = time.monotonic()
            return response

    def write_rows(index: int) -> None:
        nodes[0].create_database(f"tenant{index}", "CREATE TABLE notes(body)")
        for _ in repeat_for(30, 0.02):
            nodes[0].send_sql(f"tenant{index}", "INSERT INTO notes VALUES (1)")

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node_id: deployment.start_node(node_id=node_id), "abc"))
        nodes = deployment.nodes
        time.sleep(3)
        writes = executor.submit(run_concurrently, write_rows, 6)
        while not writes.done():
            assert [node.node_id for node in nodes if not node.is_healthy()] == []
            time.sleep(0.1)
    writes.result()


@pytest.mark.slow
def test_slow_link_export_fails(deployment: Deployment, tmp_path: Path) -> None:
    path = deployment.import_database("acme", f"""
        CREATE TABLE files(id INTEGER PRIMARY KEY, content);
        {make_series(100_000)} INSERT INTO files SELECT n, randomblob(1000) FROM series""")
    deployment.restart_rig("--profile=instant", "--delay-ms", "30", "50", "--shared-mb-per-s=1")
    process = deployment.start_command("export", "acme", tmp_path / "output.db")
    errors = process.communicate(timeout=300)[1]
    assert process.returncode == 0, errors
    assert filecmp.cmp(path, tmp_path / "output.db", shallow=False)


@pytest.mark.slow
def test_time_read_needs_write_permission(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SCHEMA)
    time.sleep(2)
    selected_time = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
    time.sleep(35)  # Longer than the commit timeout of 20 s and the retry period of 30 s.
    deployment.rig.add_fault("error", status=403, method="PUT")
    result = deployment.run_command("sql", "acme", "SELECT body FROM notes", "--at", selected_time)
    assert result.stdout == "1\n"
