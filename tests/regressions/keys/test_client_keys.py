"""The encryption options of @libsql/client."""

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request

SCHEMA = "CREATE TABLE notes AS SELECT 'Confidential' AS body"
REPLICA_SOURCE = """
import { createClient } from "@libsql/client";
const [syncUrl, path, encryptionKey] = process.argv.slice(2);
await createClient({ url: `file:${path}`, syncUrl, encryptionKey }).sync();
"""


def test_replica_with_encryption_key_has_no_plain_file(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.run_javascript(REPLICA_SOURCE, f"{deployment.start_node().url}/db/acme",
                              deployment.work_directory / "replica.db", "local-key")
    assert not any(b"Confidential" in path.read_bytes()
                   for path in deployment.work_directory.glob("replica.db*"))


def test_client_sends_same_requests_with_key(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    requests: list[MockRequest] = []

    def record_request(request: MockRequest) -> MockResponse:
        requests.append(request)
        return forward_request(request, node.url)

    url = f"{deployment.start_mock(record_request).url}/db/acme"
    deployment.run_javascript(REPLICA_SOURCE, url, deployment.work_directory / "first.db")
    keyless_requests = requests.copy()
    requests.clear()
    deployment.run_javascript(REPLICA_SOURCE, url, deployment.work_directory / "second.db", "key")
    assert requests and requests == keyless_requests


def test_websocket_client_with_remote_encryption_key_is_refused(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    assert deployment.run_javascript("""
        import { createClient } from "@libsql/client";
        const client = createClient({ url: process.argv[2], remoteEncryptionKey: "a2V5" });
        console.log(await client.execute("INSERT INTO notes VALUES (1)").then(
          () => "saved", () => "refused"));
        client.close();
        """, f"{deployment.start_node().url.replace('http', 'ws')}/db/acme/") == "refused"
