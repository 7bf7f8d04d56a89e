"""Only a definite reply of the right store proves that something is absent, intact or saved."""

import base64
import email.utils
import hashlib
import re
import time
import zlib
from contextlib import suppress
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.hrana import HranaError
from support.http_mock import MockRequest, MockResponse, forward_request
from support.node_limits import make_series
from support.rig import BACKUP_URL

NOTES_SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES (1)"


@pytest.mark.slow
@pytest.mark.parametrize("reader", ["node", "extension", "export"])
def test_empty_404_reads_as_missing(deployment: Deployment, tmp_path: Path, reader: str) -> None:
    has_route, loses_route_after_listing = True, False

    def run_gateway(request: MockRequest) -> MockResponse:
        nonlocal has_route
        if not has_route:
            return MockResponse(404)
        if loses_route_after_listing and "delimiter=" in request.target:
            has_route = False
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    for name in ("acme", "globex", "initech"):
        deployment.create_database(name, NOTES_SCHEMA)
    if reader == "node":
        node = deployment.start_node()
        has_route = False
        assert node.send_sql("acme", "SELECT body FROM notes").error_code != "NO_SUCH_DATABASE"
    elif reader == "extension":
        has_route = False
        program = 'print(connect("acme").execute("SELECT name FROM sqlite_schema").fetchall())'
        assert deployment.run_python(program, exit_code=None).stdout != "[]\n"
    else:
        loses_route_after_listing = True
        result = deployment.try_command("export", "--all", tmp_path / "output")
        assert result.returncode != 0 or len(list(tmp_path.glob("output/*.db"))) == 3


def has_wrong_digest(request: MockRequest) -> bool:
    sha256 = hashlib.sha256(request.body)
    digests = {"content-md5": hashlib.md5(request.body).digest(),
               "x-amz-checksum-crc32": zlib.crc32(request.body).to_bytes(4, "big"),
               "x-amz-checksum-sha256": sha256.digest()}
    payload_hash = request.headers.get("x-amz-content-sha256")
    return payload_hash not in (None, "UNSIGNED-PAYLOAD", sha256.hexdigest()) or any(
        name in request.headers and base64.b64decode(request.headers[name]) != digest
        for name, digest in digests.items())


def test_damaged_upload_acknowledged(deployment: Deployment) -> None:
    """A bit changes behind a TLS gateway. Like S3, the store checks each digest that it gets."""
    damages_next_manifest = False

    def run_gateway(request: MockRequest) -> MockResponse:
        nonlocal damages_next_manifest
        if damages_next_manifest and request.method == "PUT" and "/manifest" in request.target:
            damages_next_manifest = False
            request.body = request.body[:-1] + bytes([request.body[-1] ^ 1])
            if has_wrong_digest(request):
                return MockResponse(400, b"<Error><Code>BadDigest</Code></Error>")
        return forward_request(request, deployment.rig.url)

    gateway = deployment.start_mock(run_gateway, uses_tls=True)
    deployment.environment |= {"AWS_ENDPOINT_URL": gateway.url, "AWS_CA_BUNDLE": gateway.ca_file}
    node = deployment.start_node()
    node.create_database("acme", NOTES_SCHEMA)
    damages_next_manifest = True
    error = node.send_sql("acme", "INSERT INTO notes VALUES (2)").error
    node.kill()
    row_count = deployment.run_sql("acme", "SELECT count(*) FROM notes")
    assert row_count in (["1", "2"] if error else ["2"])


@pytest.mark.slow
def test_peer_serves_another_store(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    owner, peer, _ = deployment.start_nodes(3)
    name = owner.find_placed_name()
    peer.create_database(name, NOTES_SCHEMA)
    deployment.run_command("backup", BACKUP_URL)
    peer.run_sql(name, "INSERT INTO notes VALUES (2)")
    owner.terminate()
    with suppress(RuntimeError):  # The node may refuse to start.
        deployment.start_node("--store", BACKUP_URL, node_id=owner.node_id, address=owner.address,
                              waits_for_health=False)
    saved_bodies = {1, 2}
    for body in range(3, 23):
        time.sleep(0.5)
        with suppress(HranaError):
            assert saved_bodies <= {row[0] for row in peer.run_sql(name, "SELECT * FROM notes")}
        if not peer.send_sql(name, f"INSERT INTO notes VALUES ({body})").error:
            saved_bodies.add(body)
    assert saved_bodies <= set(map(int, deployment.run_sql(name, "SELECT * FROM notes").split()))


@pytest.mark.slow
@pytest.mark.parametrize("command", ["export", "backup", "sql"])
def test_damaged_listing_omits_database(deployment: Deployment, tmp_path: Path,
                                        command: str) -> None:
    """The store damages a random byte. Long names make it likely to be in a name."""
    names = {f"tenant-{index:02}-7c9e6679-7425-40de-944b-e07fc1f90ae7" for index in range(12)}
    for name in names:
        deployment.import_database(name, NOTES_SCHEMA)
    for index in range(40):
        output_directory, backup_url = tmp_path / f"export-{index}", f"{BACKUP_URL}-{index}"
        arguments = {"export": ["--all", str(output_directory)], "backup": [backup_url],
                     "sql": ["--all", f"CREATE TABLE table_{index}(id)"]}[command]
        with deployment.rig.inject_fault("damaged_body", method="LIST", key="prefix/", count=1):
            if deployment.try_command(command, *arguments).returncode != 0:
                continue
        if command == "export":
            assert {path.stem for path in output_directory.glob("*.db")} == names
        elif command == "backup":
            listing = deployment.run_command("list", "--store", backup_url).stdout
            assert names <= set(listing.split())
        else:
            sql = f"SELECT 1 FROM sqlite_schema WHERE name = 'table_{index}'"
            assert len(deployment.run_sql("--all", sql).split()) == len(names)


@pytest.mark.slow
def test_acknowledged_without_sync(deployment: Deployment, tmp_path: Path) -> None:
    deployment.environment["COLDPAGE_STORE"] = f"file://{tmp_path}/embedded"
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    [manifest_directory] = tmp_path.glob("embedded/*-acme")
    result = deployment.run_process([
        "strace", "-f", "-qq", "-P", manifest_directory, "-e", "trace=fsync",
        "-e", "inject=fsync:error=EIO", *deployment.make_python_command("""
            try:
                connect("acme").execute("INSERT INTO notes VALUES (1)")
            except sqlite3.OperationalError as error:
                print(error.sqlite_errorname, flush=True)
            os._exit(0)""")])
    assert "INJECTED" in result.stderr
    assert result.stdout.startswith("SQLITE_")


def forbids_caching(headers: dict[str, str]) -> bool:
    directives = headers.get("cache-control", "") + headers.get("pragma", "")
    return "authorization" in headers or bool(re.search("no-cache|no-store|max-age=0", directives))


def test_caching_proxy_stale_read(deployment: Deployment) -> None:
    """RFC 9111 lets a proxy keep a reply for a tenth of its age. Here, objects seem a day older."""
    cached_responses: dict[str, tuple[MockResponse, float]] = {}

    def run_proxy(request: MockRequest) -> MockResponse:
        if request.method != "GET":
            cached_responses.pop(request.target, None)
        is_cacheable = (request.method == "GET" and "range" not in request.headers
                        and not forbids_caching(request.headers))
        entry = cached_responses.get(request.target)
        if is_cacheable and entry and time.time() < entry[1]:
            return entry[0]
        response = forward_request(request, deployment.rig.url)
        date = response.headers.get("last-modified")
        if is_cacheable and response.status == 200 and date:
            age_seconds = time.time() - email.utils.parsedate_to_datetime(date).timestamp() + 86_400
            if not forbids_caching(response.headers):
                cached_responses[request.target] = response, time.time() + age_seconds / 10
        return response

    deployment.remove_access_key()
    deployment.create_database("acme", NOTES_SCHEMA)
    query = ["env", f"http_proxy={deployment.start_mock(run_proxy).url}",
             "AWS_ENDPOINT_URL=http://store.test",
             str(deployment.executable), "sql", "acme", "SELECT body FROM notes"]
    deployment.run_process(query)
    deployment.run_sql("acme", "UPDATE notes SET body = 2")
    assert deployment.run_process(query).stdout == "2\n"


def test_verify_reports_damaged_replies(deployment: Deployment) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, revision, body);
        {make_series(3000)} INSERT INTO notes SELECT n, 2, randomblob(3000) FROM series""")
    deployment.run_sql("acme", "".join(f"UPDATE notes SET revision = 3 WHERE id = {row_id};"
                                       for row_id in range(1, 3000, 10)))
    deployment.rig.add_fault("damaged_body", method="GET", key="*/objects/*", probability=0.02)
    for _ in range(5):
        result = deployment.try_command("verify", "acme")
        assert "CORRUPT" not in result.stdout + result.stderr


def test_damaged_format_allows_unknown_format(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SCHEMA)
    # The XXH3 checksum, with seed 1, of the format number, followed by that number.
    deployment.rig.send_request("PUT", "bucket/prefix/format",
                                bytes.fromhex("83eb5136bbc0668c05000000"))
    assert "has format 5" in deployment.try_command("create", "other").stderr
    deployment.rig.add_fault("damaged_body", method="GET", key="*/format", count=1)
    deployment.try_command("sql", "acme", "DELETE FROM notes")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "1"
