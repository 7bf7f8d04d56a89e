"""A client and a node must agree on whether a transaction is open."""

import json
import time

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse
from support.javascript import find_vector_extension, needs_npm_packages
from support.node_limits import make_series
from support.streams import make_store_request

ACCOUNTS_SCHEMA = """CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER);
                     INSERT INTO accounts VALUES (1, 100), (2, 100);"""
# A transfer that runs other code between its two writes, and ignores the errors after the first.
TRANSFER_TEMPLATE = """
    import { setTimeout } from "node:timers/promises";
    import { createClient } from "@libsql/client/http";
    const [nodeUrl, name, ...options] = process.argv.slice(2);
    const transaction = await createClient({ url: `${nodeUrl}/db/${name}/` }).transaction("write");
    const trySql = (sql) => transaction.execute(sql).catch(() => {});
    await transaction.execute("UPDATE accounts SET balance = balance - 10 WHERE id = 1");
    %s
    await trySql("UPDATE accounts SET balance = balance + 10 WHERE id = 2");
    await transaction.commit().catch(() => {});"""


@needs_npm_packages
@pytest.mark.parametrize("scheme", ["http", "ws"])
def test_commit_after_undetected_rollback(deployment: Deployment, scheme: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE contacts(email TEXT);
        CREATE TRIGGER check_email BEFORE INSERT ON contacts WHEN new.email NOT LIKE '%@%'
        BEGIN SELECT RAISE(ROLLBACK, 'invalid email'); END""")
    acknowledged_emails = json.loads(deployment.run_javascript("""
        import { createClient } from "@libsql/client";
        import { drizzle } from "drizzle-orm/libsql";
        import { sqliteTable, text } from "drizzle-orm/sqlite-core";
        const client = createClient({ url: process.argv[2] });
        const contacts = sqliteTable("contacts", { email: text() });
        console.log(JSON.stringify(await drizzle(client).transaction(async (transaction) => {
          const insertedEmails = [];
          for (const email of ["a@example.com", "b@example.com", "invalid", "c@example.com"]) {
            try {
              await transaction.transaction((nested) => nested.insert(contacts).values({ email }));
              insertedEmails.push(email);
            } catch {}
          }
          return insertedEmails;
        }).catch(() => [])));
        client.close();""", f"{scheme}://{node.address}/db/acme/"))
    assert deployment.run_sql("acme", "SELECT email FROM contacts").split() == acknowledged_emails


@needs_npm_packages
@pytest.mark.slow
def test_expired_stream_stays_open(deployment: Deployment) -> None:
    proxy = deployment.start_proxy()
    owner = deployment.start_node("--advertise", proxy.url)
    proxy.server_port = owner.port
    entry_node = deployment.start_node()
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE notes(body TEXT)")

    def control_proxy(request: MockRequest) -> MockResponse:
        (proxy.refuse_connections if request.target == "/refuse" else proxy.accept_connections)()
        return MockResponse(200)

    errors = json.loads(deployment.run_javascript("""
        import Database from "libsql";
        const [databaseUrl, controlUrl] = process.argv.slice(2);
        const database = new Database(databaseUrl, {});
        function trySql(sql) {
          try { database.exec(sql); return null; } catch (error) { return error.message; }
        }
        database.exec("BEGIN");
        database.exec("INSERT INTO notes VALUES ('draft 1')");
        await fetch(`${controlUrl}/refuse`);
        trySql("INSERT INTO notes VALUES ('draft 2')");
        const errors = { rollback: trySql("ROLLBACK") };
        await fetch(`${controlUrl}/accept`);
        for (const body of "abc") errors[body] = trySql(`INSERT INTO notes VALUES ('${body}')`);
        console.log(JSON.stringify(errors));
        """, f"{entry_node.url}/db/{name}/", deployment.start_mock(control_proxy).url))
    time.sleep(12)  # Longer than --transaction-idle-timeout.
    rows = entry_node.run_sql(name, "SELECT body FROM notes")
    assert ("draft 1",) not in rows
    # Another error of ROLLBACK does not state that the transaction has ended.
    if errors["rollback"] is None or "STREAM_EXPIRED" in errors["rollback"]:
        assert rows == [(body,) for body in "abc" if errors[body] is None]


@pytest.mark.slow
def test_stream_expired_without_rollback(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    proxy = deployment.start_proxy()
    owner = deployment.start_node("--advertise", proxy.url)
    proxy.server_port = owner.port
    owner.create_database("acme", "CREATE TABLE entries(amount)")
    stream = owner.open_stream("acme")
    stream.node_url = deployment.start_node().url
    stream.run_sql("BEGIN IMMEDIATE", "INSERT INTO entries VALUES (-100)")
    proxy.refuse_connections()
    stream.send_sql("INSERT INTO entries VALUES (100)")
    proxy.accept_connections()
    stream.send_sql("COMMIT")
    assert owner.run_sql("acme", "SELECT total(amount) FROM entries") == [(0,)]


@needs_npm_packages
@pytest.mark.slow
def test_null_baton_in_transaction(deployment: Deployment) -> None:
    deployment.import_database("template", f"""
        {ACCOUNTS_SCHEMA} CREATE TABLE files(id INTEGER PRIMARY KEY, content BLOB);
        {make_series(20_000)} INSERT INTO files SELECT n, randomblob(1000) FROM series""")
    node = deployment.start_node("--no-hydration", "--cache-size", "128MiB")
    # The store refuses page reads, so that the check is running at its cancellation.
    source = TRANSFER_TEMPLATE % """
        const [storeUrl, delay] = options;
        const rule = { action: "error", method: "GET", key: `*-${name}/objects/*` };
        await fetch(`${storeUrl}/_rig/faults`, { method: "POST", body: JSON.stringify(rule) });
        const check = trySql("PRAGMA quick_check");
        await setTimeout(Number(delay));
        for (const query of (await (await fetch(`${nodeUrl}/admin/queries`)).json()).queries) {
          await fetch(`${nodeUrl}/admin/queries/${query.id}`, { method: "DELETE" });
        }
        await setTimeout(500);
        await fetch(`${storeUrl}/_rig/faults`, { method: "DELETE" });
        await check;"""
    # The outcome depends on the phase of the node's cancellation checks, which are 200 ms apart.
    for delay_milliseconds in range(400, 600, 5):
        name = f"acme{delay_milliseconds}"
        node.call_admin("POST", f"{name}/fork?source=template")
        deployment.run_javascript(source, node.url, name, deployment.rig.url,
                                  str(delay_milliseconds))
        assert node.run_sql(name, "SELECT sum(balance) FROM accounts") == [(200,)]


@needs_npm_packages
@pytest.mark.load
def test_vector_timeout_splits_transaction(deployment: Deployment) -> None:
    node = deployment.start_node("--load-extension", find_vector_extension(),
                                 "--query-timeout", "1s")
    node.create_database(
        "acme", f"{ACCOUNTS_SCHEMA} CREATE VIRTUAL TABLE vectors USING vec0(embedding float[2])")
    source = TRANSFER_TEMPLATE % f"""await trySql(`{make_series(10**8)}
        INSERT INTO vectors(rowid, embedding) SELECT n, '[1, 2]' FROM series`);"""
    for _ in range(12):
        deployment.run_javascript(source, node.url, "acme")
        assert node.run_sql("acme", "SELECT sum(balance) FROM accounts") == [(200,)]


def test_refused_request_keeps_stream(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE entries(amount)")
    stream = deployment.start_node().open_stream("acme")
    stream.run_sql("BEGIN", "INSERT INTO entries VALUES (-100)")
    stream.send_sql({"type": "execute", "stmt": {
        "sql": "INSERT INTO entries VALUES (?)", "args": [{"type": "integer", "value": "100.0"}]}})
    stream.send_sql("COMMIT")
    assert deployment.run_sql("acme", "SELECT ifnull(sum(amount), 0) FROM entries") == "0"


@pytest.mark.slow
def test_moved_stream_loses_stored_sql(deployment: Deployment) -> None:
    proxy = deployment.start_proxy(deployment.rig.port)
    owner = deployment.start_node(command_prefix=["env", f"AWS_ENDPOINT_URL={proxy.url}"])
    peer, _ = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE entries(amount)")
    stream = owner.open_stream(name)
    stream.run_sql(make_store_request("INSERT INTO entries VALUES (-100)"))
    time.sleep(4)
    proxy.refuse_connections()
    reply = stream.send_sql("BEGIN", {"type": "execute", "stmt": {"sql_id": 1}},
                            "INSERT INTO entries VALUES (100)", "COMMIT")
    assert peer.run_sql(name, "SELECT total(amount) FROM entries") == [(0,)]
    assert reply.error_code != "INVALID_ARGUMENT"
