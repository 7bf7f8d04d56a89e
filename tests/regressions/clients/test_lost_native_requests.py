"""The native libsql package loses no write behind a proxy that does not track batons."""

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.javascript import needs_npm_packages


@needs_npm_packages
def test_write_after_lost_rollback_is_saved(deployment: Deployment) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "60s")
    node.create_database("acme", "CREATE TABLE items(id)")

    def handle_request(request: MockRequest) -> MockResponse:
        is_lost = b"ROLLBACK" in request.body
        return MockResponse(502) if is_lost else forward_request(request, node.url)

    output = deployment.run_javascript("""import Database from "libsql";
        const database = new Database(process.argv[2]);
        for (const sql of ["BEGIN", "INSERT INTO items VALUES (1)", "ROLLBACK",
                           "INSERT INTO items VALUES (2)"]) {
          try { database.exec(sql); console.log("ok"); } catch { console.log("error"); }
        }""", f"{deployment.start_mock(handle_request).url}/db/acme")
    assert output.endswith("error") or node.run_sql("acme", "SELECT id FROM items") == [(2,)]
