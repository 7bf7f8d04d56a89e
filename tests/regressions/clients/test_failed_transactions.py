"""A failed transaction saves none of the statements that its client has queued."""

import json
import signal
import time
from contextlib import ExitStack
from typing import Any

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.haproxy import run_haproxy
from support.hrana import Json, make_statement
from support.http_mock import MockRequest, MockResponse, forward_request
from support.javascript import needs_npm_packages
from support.processes import wait_until
from support.sockets import encode_request, start_request
from support.streams import make_sequence_request
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token

pytestmark = needs_npm_packages

SCHEMA_SQL = """
    CREATE TABLE entries(label UNIQUE);
    CREATE TRIGGER reject BEFORE INSERT ON entries WHEN new.label = 'rejected'
      BEGIN SELECT RAISE(ROLLBACK, 'rejected by the trigger'); END"""
API_NAMES = ["transactionAsync", "transaction", "compat"]

# Each API writes a row, waits for `pause`, and then queues `calls` and five more writes. It then
# repeats the transaction without the fault, and writes a row outside a transaction.
SOURCE = """
import { connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";
import { createClient as createLibsqlClient } from "@libsql/client";
import { setTimeout as sleep } from "node:timers/promises";
const [url, api, authToken, statesUrl] = process.argv.slice(2);
const open = { compat: createClient, libsql: createLibsqlClient }[api] ?? connect;
const requestHeaders = statesUrl ? { "Coldpage-Database-Url": url } : {};
const database = open({ url, authToken, requestHeaders });
const insert = label => `INSERT INTO entries VALUES ('${label}')`;
const wrapCompat = target => ({ run: sql => target.execute(sql), batch: sqls => target.batch(sqls),
                                exec: sql => target.executeMultiple(sql) });

async function runTransaction(body) {
  if (api === "transactionAsync") return database.transactionAsync(body)();
  if (api === "transaction") return database.transaction(() => body(database))();
  const transaction = await database.transaction("write");
  try {
    await body(wrapCompat(transaction));
    await transaction.commit();
  } finally {
    if (!transaction.closed) await transaction.rollback();
  }
}

let error = null;
await runTransaction(async target => {
  await target.run(insert("first"));
  PAUSE;
  const calls = [CALLS () => target.run(insert("run")), () => target.exec(insert("exec")),
                 () => target.batch([insert("batch")], "write"), () => target.run("SELECT 1"),
                 () => target.run(insert("last"))];
  // The compatibility layer has no queue, so its program continues after each error.
  const errors = [];
  if (api !== "compat") await Promise.all(calls.map(call => call()));
  else for (const call of calls) await call().catch(error => errors.push(error));
  if (errors.length) throw errors[0];
}).catch(caught => { error = caught.code ?? caught.message; });
await runTransaction(target => target.run(insert("repeated")));
await (open === connect ? database : wrapCompat(database)).run(insert("autocommit"));
await database.close();
console.log(JSON.stringify(error));
"""


def run_transaction(deployment: Deployment, url: str, api_name: str, pause: str = "",
                    calls: str = "", token: str = "", states_url: bool = False) -> Any:
    """Returns the code or message of the transaction's error. `pause` and `calls` are code."""
    source = SOURCE.replace("PAUSE", pause).replace("CALLS", calls)
    return json.loads(deployment.run_javascript(source, url, api_name, token, "1" * states_url))


def get_labels(node: Node, database_name: str) -> list[Any]:
    return [row[0] for row in node.run_sql(database_name, "SELECT * FROM entries ORDER BY rowid")]


def start_nodes(deployment: Deployment, *options: str) -> tuple[Node, Node, str]:
    """Returns the entry node, the owner, and the name of its database."""
    entry_node, owner = deployment.start_nodes(2, *options)
    database_name = owner.find_placed_name()
    owner.create_database(database_name, SCHEMA_SQL)
    return entry_node, owner, database_name


ENDLESS_QUERY = "WITH t(n) AS (SELECT 1 UNION ALL SELECT n FROM t) SELECT count(*) FROM t"
FAULTS = {
    "idle_timeout": ("STREAM_EXPIRED", "await sleep(2500)", ""),
    "query_timeout": ("LIMIT_EXCEEDED", "", f"() => target.run('{ENDLESS_QUERY}'),"),
    "query_timeout_in_exec": ("LIMIT_EXCEEDED", "", f"() => target.exec('{ENDLESS_QUERY}'),"),
    "malformed_request": ("INVALID_ARGUMENT", "", "() => target.run('SELECT \\0'),"),
    "large_request": ("LIMIT_EXCEEDED", "", "() => target.exec(' '.repeat(33 << 20)),"),
    "or_rollback": ("SQLITE_CONSTRAINT", "",
                    "() => target.run(`INSERT OR ROLLBACK INTO entries VALUES ('first')`),"),
    "trigger_in_exec": ("SQLITE_CONSTRAINT", "", "() => target.exec(insert('rejected')),"),
    "trigger_in_batch": ("SQLITE_CONSTRAINT", "", "() => target.batch([insert('rejected')]),"),
}


@pytest.mark.parametrize("fault_name", FAULTS)
@pytest.mark.parametrize("api_name, scheme", [*((name, "http") for name in API_NAMES),
                                              ("libsql", "http"), ("libsql", "ws")])
def test_failed_transaction_saves_nothing(deployment: Deployment, api_name: str, scheme: str,
                                          fault_name: str) -> None:
    expected_code, pause, calls = FAULTS[fault_name]
    options = {"idle_timeout": ["--transaction-idle-timeout", "2s"]}.get(fault_name, [])
    if ENDLESS_QUERY in calls:
        options = ["--query-timeout", "1s"]
    entry_node, owner, name = start_nodes(deployment, *options)
    # The compatibility layer covers a request that is not forwarded.
    url = f"{(owner if api_name == 'compat' else entry_node).url}/db/{name}/"
    error = run_transaction(deployment, url.replace("http", scheme), api_name, pause, calls)
    assert get_labels(entry_node, name) == ["repeated", "autocommit"]
    # @libsql/client has its own codes for HTTP errors and closed sockets.
    assert error == expected_code or (error and api_name == "libsql")


@pytest.mark.parametrize("api_name", API_NAMES)
def test_transaction_without_fault_saves_everything(deployment: Deployment, api_name: str) -> None:
    entry_node, _, name = start_nodes(deployment)
    assert run_transaction(deployment, f"{entry_node.url}/db/{name}/", api_name) is None
    assert get_labels(entry_node, name) == [
        "first", "run", "exec", "batch", "last", "repeated", "autocommit"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM],
                         ids=["kill", "pause", "drain"])
def test_transaction_on_failed_owner_saves_nothing(deployment: Deployment,
                                                   signal_number: int) -> None:
    entry_node, owner, name = start_nodes(deployment, "--transaction-idle-timeout", "2s",
                                          "--drain-time", "0s")
    pause = f"process.kill({owner.process.pid}, {signal_number}); await sleep(2500)"
    error = run_transaction(deployment, f"{entry_node.url}/db/{name}/", "transactionAsync", pause)
    assert error in ("STREAM_EXPIRED", "COMMIT_OUTCOME_UNKNOWN")
    assert get_labels(entry_node, name) == ["repeated", "autocommit"]


def test_refused_token_saves_nothing(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    entry_node, _, name = start_nodes(deployment)
    calls = "() => target.run('SELECT 1', { requestHeaders: { Authorization: 'Bearer invalid' } }),"
    assert run_transaction(deployment, f"{entry_node.url}/db/{name}/", "transaction", calls=calls,
                           token=sign_database_token(name)) == "UNAUTHORIZED"
    assert get_labels(entry_node, name) == ["repeated", "autocommit"]


def test_failed_commit_keeps_its_error(deployment: Deployment) -> None:
    entry_node, owner, name = start_nodes(deployment)
    owner.call_admin("POST", f"{name}/settings?max_bytes=100000")
    calls = "() => target.run('CREATE TABLE large AS SELECT randomblob(1000000)'),"
    assert run_transaction(deployment, f"{entry_node.url}/db/{name}/", "transaction",
                           calls=calls) == "LIMIT_EXCEEDED"
    assert get_labels(entry_node, name) == ["repeated", "autocommit"]


ABORTED_CONNECTION_SOURCE = """
import assert from "node:assert/strict";
import { connect } from "@tursodatabase/serverless";
const database = connect({ url: process.argv[2] });
const insert = "INSERT INTO entries VALUES (random())";
const endings = [() => database.exec("ROLLBACK"), () => database.run("rollback;"),
                 () => database.batch(["ROLLBACK"]),
                 async () => (await database.prepare("ROLLBACK")).run(),
                 () => database.exec("BEGIN").then(() => database.exec("COMMIT"), () => {})];
for (const failure of ["SELECT \\0", "INSERT INTO entries VALUES ('rejected')"]) {
  for (const endTransaction of endings) {
    await database.run("BEGIN");
    await database.run(insert);
    await assert.rejects(database.run(failure));
    for (const sql of ["COMMIT", "SAVEPOINT a", "ROLLBACK TO a", insert]) {
      await assert.rejects(database.exec(sql));
      await assert.rejects(database.run(sql));
      assert.equal(database.inTransaction, true);
    }
    await endTransaction();
    assert.equal(database.inTransaction, false);
    await database.run(insert);
  }
}
"""


def test_only_rollback_and_begin_end_aborted_transaction(deployment: Deployment) -> None:
    entry_node, _, name = start_nodes(deployment)
    deployment.run_javascript(ABORTED_CONNECTION_SOURCE, f"{entry_node.url}/db/{name}/")
    assert len(get_labels(entry_node, name)) == 10


def test_other_request_with_marked_baton_gets_http_error(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    body: Json = {"requests": [make_sequence_request("BEGIN"), {"type": "get_autocommit"}]}
    compact_body = json.dumps(body, separators=(",", ":")).encode()
    baton = node.send_request("POST", "/db/acme/v3/pipeline", compact_body).parse_json()["baton"]
    assert node.send_sql("acme", "COMMIT", baton=baton).error is None
    reply = node.send_sql("acme", "COMMIT", baton=baton)
    assert (reply.status, reply.error_code) == (400, "STREAM_EXPIRED")


class DriverStream:
    """Begins a transaction with the requests of version 1.2, whose cursors have no probe."""

    def __init__(self, node: Node, database_name: str,
                 requests_autocommit_state: bool = True) -> None:
        self.node, self.database_name = node, database_name
        self.baton = None
        state_requests = [{"type": "get_autocommit"}] * requests_autocommit_state
        self.send_request("pipeline",
                          {"requests": [make_sequence_request("BEGIN"), *state_requests]})

    def send_request(self, endpoint: str, body: Json) -> bytes:
        response = self.node.send_request(
            "POST", f"/db/{self.database_name}/v3/{endpoint}",
            json.dumps({"baton": self.baton, **body}, separators=(",", ":")).encode())
        assert response.status == 200, response.body
        self.baton = json.loads(response.body.splitlines()[0])["baton"]
        return response.body

    def send_cursor(self, sql: str) -> bytes:
        return self.send_request("cursor", {"batch": {"steps": [{"stmt": make_statement(sql)}]}})


def test_cursor_without_probe_continues_marked_transaction(deployment: Deployment) -> None:
    entry_node, _, name = start_nodes(deployment)
    stream = DriverStream(entry_node, name)
    assert b"error" not in stream.send_cursor("INSERT INTO entries VALUES (1)")
    assert b"INVALID_ARGUMENT" in stream.send_cursor("SELECT \0")
    assert b"STREAM_EXPIRED" in stream.send_cursor("INSERT INTO entries VALUES (2)")
    assert get_labels(entry_node, name) == []


def test_serverless_driver_1_1_is_recognized(deployment: Deployment) -> None:
    entry_node, _, name = start_nodes(deployment)
    stream = DriverStream(entry_node, name, requests_autocommit_state=False)
    assert b"SQLITE_CONSTRAINT" in stream.send_cursor("INSERT INTO entries VALUES ('rejected')")
    stream.send_cursor("INSERT INTO entries VALUES (1)")
    assert get_labels(entry_node, name) == []


def test_overload_aborts_transaction(deployment: Deployment) -> None:
    node = deployment.start_node("--memory-limit", "256MiB", "--transaction-idle-timeout", "1m")
    node.create_database("acme", SCHEMA_SQL)
    stream = DriverStream(node, "acme")
    # Dumps whose body never arrives take the database's share of the running requests.
    request = encode_request("GET", "/db/acme/dump", framing_field="Content-Length: 1")
    with ExitStack() as connections:
        for _ in range(200):
            connections.enter_context(start_request(node, request))
        wait_until(lambda: node.send_sql("acme", "SELECT 1").error_code == "OVERLOADED")
        assert b"OVERLOADED" in stream.send_cursor("INSERT INTO entries VALUES (1)")
    wait_until(lambda: b"STREAM_EXPIRED" in stream.send_cursor("INSERT INTO entries VALUES (2)"))
    wait_until(lambda: b"error" not in stream.send_cursor("ROLLBACK"))
    assert get_labels(node, "acme") == []


@pytest.mark.parametrize("api_name", API_NAMES)
@pytest.mark.parametrize("is_killed", [False, True])
def test_killed_entry_node_behind_haproxy_saves_nothing(deployment: Deployment, api_name: str,
                                                        is_killed: bool) -> None:
    entry_node, owner, name = start_nodes(deployment, "--transaction-idle-timeout", "3s")
    deployment.environment["NODE_EXTRA_CA_CERTS"] = f"{deployment.work_directory}/certificate.pem"
    # Round-robin balancing sends one of the next two requests to the paused node.
    process_id = entry_node.process.pid
    pause = (f"process.kill({process_id}, 'SIGSTOP');"
             f"setTimeout(() => process.kill({process_id}, 'SIGKILL'), 500)")
    with run_haproxy([entry_node, owner], deployment.work_directory, uses_tls=True,
                     has_affinity=False) as url:
        error = run_transaction(deployment, f"{url}/db/{name}/", api_name, pause * is_killed)
    assert (error is not None) == is_killed
    first_labels = [] if is_killed else ["first", "run", "exec", "batch", "last"]
    assert get_labels(owner, name) == [*first_labels, "repeated", "autocommit"]


@pytest.mark.parametrize("api_name", ["transactionAsync", "transaction"])
@pytest.mark.parametrize("call, expected_error", [
    ("target.run(insert('lost_request'))", "HTTP error! status: 502"),
    ("target.exec(insert('lost_reply'))", "HTTP error! status: 502"),
    ("target.run(insert('late_reply'), { queryTimeout: 100 })", "TIMEOUT"),
], ids=["lost_request", "lost_reply", "client_timeout"])
def test_missing_reply_with_stated_url_saves_nothing(deployment: Deployment, api_name: str,
                                                     call: str, expected_error: str) -> None:
    entry_node, _, name = start_nodes(deployment, "--transaction-idle-timeout", "2s")

    def handle_request(request: MockRequest) -> MockResponse:
        request.target = request.target.replace("/prefix", f"/db/{name}")
        if b"lost_request" in request.body:
            return MockResponse(502)
        response = forward_request(request, entry_node.url)
        if b"late_reply" in request.body:
            time.sleep(2)
        return MockResponse(502) if b"lost_reply" in request.body else response

    # The batch is the first request without a baton, so the driver wraps it in a transaction.
    calls = f"() => {call}, () => target.batch([insert('wrapped')], 'write'),"
    url = f"{deployment.start_mock(handle_request).url}/prefix/"
    assert run_transaction(deployment, url, api_name, calls=calls,
                           states_url=True) == expected_error
    assert get_labels(entry_node, name) == ["repeated", "autocommit"]


STATED_URL_SOURCE = """
import { connect } from "@tursodatabase/serverless";
const [url, statedUrl] = process.argv.slice(2);
const database = connect({ url, requestHeaders: { "Coldpage-Database-Url": statedUrl } });
const insert = () => database.run("INSERT INTO entries VALUES (random())");
await database.transaction(insert)().catch(() => {});
await insert().catch(() => {});
"""


@pytest.mark.parametrize("stated_name, row_count", [("acme", 2), ("other", 0)])
def test_stated_url_redirects_no_write(deployment: Deployment, stated_name: str,
                                       row_count: int) -> None:
    node = deployment.start_node()
    for name in ("acme", "other"):
        node.create_database(name, SCHEMA_SQL)
    deployment.run_javascript(STATED_URL_SOURCE, f"{node.url}/db/acme/",
                              f"{node.url}/db/{stated_name}/")
    assert (len(get_labels(node, "acme")), get_labels(node, "other")) == (row_count, [])


@pytest.mark.parametrize("stated_url, status", [
    ("libsql://127.0.0.1/db/acme/", 200), ("https://127.0.0.1/db/prefix/acme", 200),
    ("https://127.0.0.1", 200), ("127.0.0.1/db/acme", 400), ("/", 400),
    ("https://127.0.0.1/db/acme?tls=1", 400), ("https://127.0.0.1/db/other", 400)])
def test_stated_url_is_validated(deployment: Deployment, stated_url: str, status: int) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    body = {"requests": [make_sequence_request("BEGIN"), {"type": "get_autocommit"}]}
    response = node.send_request("POST", "/db/acme/v3/pipeline",
                                 json.dumps(body, separators=(",", ":")).encode(),
                                 headers={"Coldpage-Database-Url": stated_url})
    assert (response.status, b"Coldpage-Database-Url" in response.body) == (status, status == 400)


@pytest.mark.parametrize("host", ["kept", "replaced"])
def test_serverless_request_is_lost_in_proxy(deployment: Deployment, host: str) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "2s")
    node.create_database("acme", SCHEMA_SQL)

    def handle_request(request: MockRequest) -> MockResponse:
        if host == "replaced":
            request.headers = {**request.headers, "host": node.address}
        return MockResponse(502) if b"lost" in request.body else forward_request(request, node.url)

    # With the proxy's Host, the node refuses BEGIN, so no request of the transaction can be lost.
    error = json.loads(deployment.run_javascript("""
        import { connect } from "@tursodatabase/serverless";
        const database = connect({ url: process.argv[2] });
        const insert = label => `INSERT INTO entries VALUES ('${label}')`;
        const error = await database.transactionAsync(async transaction => {
          await transaction.run(insert("first"));
          await Promise.all([
            transaction.run("SELECT 'lost'"), transaction.run(insert("run")),
            transaction.exec(insert("exec")), transaction.batch([insert("batch")], "write")]);
        })().then(() => null, caught => `${caught.code}: ${caught.message}`);
        await database.run(insert("autocommit"));
        console.log(JSON.stringify(error));
        """, f"{deployment.start_mock(handle_request).url}/db/acme/"))
    if host == "kept":
        assert error.startswith("UNSUPPORTED") and "Coldpage-Database-Url" in error
    else:
        assert "HTTP error! status: 502" in error
    assert get_labels(node, "acme") == ["autocommit"]
