"""Calls of @tursodatabase/serverless and its compatibility layer that could save wrong data."""

import json
from typing import Any

import pytest

from support.certificates import create_certificate
from support.cluster import Node
from support.deployment import Deployment
from support.hrana import Json, make_statement
from support.http_mock import MockRequest, MockResponse, forward_request
from support.javascript import needs_npm_packages
from support.programs import Programs
from support.streams import make_sequence_request
from support.tokens import TOKEN_ENVIRONMENT

pytestmark = needs_npm_packages

SCHEMA_SQL = """
    CREATE TABLE users(id INTEGER PRIMARY KEY, balance);
    CREATE TABLE notes(user_id REFERENCES users ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO users VALUES (1, 100), (2, 200)"""
PRELUDE = """
    import assert from "node:assert/strict";
    import { connect } from "@tursodatabase/serverless";
    import { createClient } from "@tursodatabase/serverless/compat";
    const url = process.argv[2];
    const [database, client] = [connect({ url }), createClient({ url })];
    const insert = id => `INSERT INTO users(id) VALUES (${id})`;"""
AUTOCOMMIT_REQUEST = {"type": "get_autocommit"}


def start_entry_node(deployment: Deployment, *options: str) -> tuple[Node, str]:
    """Returns a node and the name of a database whose requests it forwards."""
    entry_node, owner = deployment.start_nodes(2, *options)
    database_name = owner.find_placed_name()
    owner.create_database(database_name, SCHEMA_SQL)
    return entry_node, database_name


def run_program(deployment: Deployment, source: str, query: str = "SELECT id FROM users") -> Any:
    node, name = start_entry_node(deployment)
    deployment.run_javascript(PRELUDE + source, f"{node.url}/db/{name}/")
    return [row[0] for row in node.run_sql(name, query)]


def send_compact_pipeline(node: Node, database_name: str, request: Json, **options: Any) -> Any:
    body = json.dumps({"requests": [request, AUTOCOMMIT_REQUEST]}, separators=(",", ":"))
    return node.send_request("POST", f"/db/{database_name}/v3/pipeline", body.encode(),
                             **options).parse_json()


@pytest.mark.parametrize("condition", [
    None, {"type": "not", "cond": {"type": "is_autocommit"}}, {"type": "ok", "step": 0}])
def test_commit_after_rollback_never_succeeds(deployment: Deployment,
                                              condition: Json | None) -> None:
    node, name = start_entry_node(deployment)
    statements = ["INSERT INTO users(id) VALUES (3)", "INSERT OR ROLLBACK INTO users VALUES (1, 0)",
                  "COMMIT"]
    steps = [{"stmt": make_statement("BEGIN")},
             *({"stmt": make_statement(sql), "condition": condition} for sql in statements)]
    reply = send_compact_pipeline(node, name, {"type": "batch", "batch": {"steps": steps}})
    assert reply["results"][0]["response"]["result"]["step_results"][-1] is None
    assert reply["results"][1]["response"]["is_autocommit"]


def test_empty_batch_keeps_transaction_atomic(deployment: Deployment) -> None:
    assert run_program(deployment, """
        await assert.rejects(database.transactionAsync(async transaction => {
          await transaction.run(insert(3));
          await transaction.batch([]);
          await Promise.all([transaction.exec("SELECT \\0"), transaction.run(insert(4))]);
        })());
        await database.batch([]);
        await database.run(insert(5));""") == [1, 2, 5]


def test_named_parameters_are_not_bound_in_key_order(deployment: Deployment) -> None:
    assert run_program(deployment, """
        const sql = "UPDATE users SET balance = :balance WHERE id = :id";
        const args = { id: 1, balance: 2 };
        await assert.rejects(client.execute({ sql, args }), { code: "ARGS_INVALID" });
        const transaction = await client.transaction("write");
        await assert.rejects(transaction.execute(sql, args), { code: "ARGS_INVALID" });
        await transaction.batch([{ sql, args }]);
        await transaction.commit();
        await database.run(sql, args);
        for (const query of ["SELECT $1 - $2", "SELECT ?1 - ?2", "SELECT ? - ? -- :a :b"]) {
          assert.equal((await client.execute(query, [3, 1])).rows[0][0], 2);
        }
        assert.equal((await client.execute("SELECT :a + :a", { a: 1 })).rows[0][0], 2);
        """, "SELECT balance FROM users") == [2, 200]


@pytest.mark.parametrize("prefix", ["$", ":", "@"])
def test_numbered_names_are_not_swapped(deployment: Deployment, prefix: str) -> None:
    assert run_program(deployment, """
        const sql = "UPDATE users SET balance = #2 WHERE id = #1", args = { 1: 1, 2: 2 };
        for (const call of [() => client.execute({ sql, args }), () => database.run(sql, args),
                            () => database.batch([{ sql, args }]),
                            () => database.batch([{ sql, args }], "write"),
                            () => client.batch([{ sql, args }], "write"),
                            () => client.execute("SELECT #a - #1", { a: 3, 1: 1 })]) {
          await assert.rejects(call(), { code: "ARGS_INVALID" });
        }
        for (const query of ["SELECT #1 - #2 + #1 - #1", "SELECT #9 - #10", "SELECT -?2 + ?1"]) {
          assert.equal((await client.execute(query, [3, 1])).rows[0][0], 2);
        }""".replace("#", prefix), "SELECT balance FROM users") == [100, 200]


@pytest.mark.parametrize("script", [
    "BEGIN; ${insert(3)}; ${insert(1)}; COMMIT", "SAVEPOINT a; ${insert(1)}; RELEASE a",
    "BEGIN; INSERT INTO notes VALUES (9); COMMIT", "BEGIN; SELEC; END; ${insert(3)}",
    "BEGIN; SELECT 'O'Brien'; COMMIT", "BEGIN; ${insert(3)} COMMIT", "BEGIN; ${insert(3)}; COMIT",
    "BEGIN; ${insert(1)}; SELECT '; COMMIT"])
def test_failed_script_loses_no_later_write(deployment: Deployment, script: str) -> None:
    assert run_program(deployment, f"""
        await client.execute("CREATE TEMP TABLE kept(id)");
        await assert.rejects(client.executeMultiple(`{script}`), {{ code: /^SQLITE/ }});
        await assert.rejects(client.execute(insert(4)), {{ code: "TRANSACTION_CLOSED" }});
        await client.execute("ROLLBACK");
        await client.execute("SELECT * FROM kept");
        await client.execute(insert(5));""") == [1, 2, 5]


def test_failed_script_keeps_transaction_of_other_calls(deployment: Deployment) -> None:
    assert run_program(deployment, """
        await database.exec(`BEGIN; ${insert(3)}`);
        await assert.rejects(database.exec(`${insert(4)}; ${insert(1)}; COMMIT`));
        await database.exec("COMMIT");""") == [1, 2, 3, 4]


@pytest.mark.parametrize("uses_tls, headers, is_refused", [
    (False, {}, False),  # nginx sends this Host for every client by default.
    (False, {"Host": "localhost:{port}"}, False),
    (False, {"Host": "[::1]:{port}"}, False),
    (True, {}, False),
    (False, {"Host": "localhost:81"}, True),
    (False, {"Host": "db.test:{port}"}, True),
    (True, {"Host": "db.test:{port}"}, True),
    (False, {"Host": "db.test", "X-Forwarded-Proto": "https"}, True),
    (False, {"X-Forwarded-For": "127.0.0.1"}, True),
    (True, {"Host": "user@db.test/path"}, True),
])
def test_url_is_never_derived(deployment: Deployment, uses_tls: bool, headers: dict[str, str],
                              is_refused: bool) -> None:
    """A proxy can route the derived URL to another deployment."""
    deployment.import_database("acme", SCHEMA_SQL)
    deployment.environment |= TOKEN_ENVIRONMENT
    options = create_certificate(deployment.work_directory, "127.0.0.1") if uses_tls else []
    node = deployment.start_node(*options, waits_for_health=not uses_tls)
    port = node.address.rpartition(":")[2]
    headers = {name: value.format(port=port) for name, value in headers.items()}
    reply = send_compact_pipeline(node, "acme", make_sequence_request("BEGIN"), headers=headers,
                                  ca_file=str(options[-1]) if uses_tls else None)
    assert reply["base_url"] is None
    assert ("Coldpage-Database-Url" in str(reply["results"][0])) == is_refused


@pytest.mark.parametrize("states_url", [False, True])
def test_transaction_ends_on_release_0_4_0(deployment: Deployment, release_0_4_0: Programs,
                                           states_url: bool) -> None:
    """The driver must not stay at the transaction's URL, where a null baton counts as aborted."""
    node = deployment.start_node()
    previous_node = deployment.start_node(executable=release_0_4_0.executable)
    node.create_database("acme", SCHEMA_SQL)
    url = f"{node.url}/db/acme"
    headers = {"Coldpage-Database-Url": url} if states_url else {}
    baton = None
    for entry_node, sql in [(node, "BEGIN"), (node, "DELETE FROM users"),
                            (previous_node, "COMMIT"), (node, "SELECT 1")]:
        body = {"baton": None if sql == "SELECT 1" else baton,
                "requests": [make_sequence_request(sql), AUTOCOMMIT_REQUEST]}
        reply = entry_node.send_request("POST", f"{url.removeprefix(node.url)}/v3/pipeline",
                                        json.dumps(body, separators=(",", ":")).encode(),
                                        headers=headers).parse_json()
        assert reply["results"][0]["type"] == "ok", reply
        baton, url = reply["baton"], reply["base_url"] or url


def test_transaction_without_url_saves_nothing(deployment: Deployment) -> None:
    node, name = start_entry_node(deployment)

    def handle_request(request: MockRequest) -> MockResponse:
        request.headers = {**request.headers, "x-forwarded-for": "192.0.2.1"}
        return forward_request(request, node.url)

    deployment.run_javascript(PRELUDE + """
        const refusal = { code: "UNSUPPORTED", message: /Coldpage-Database-Url/ };
        await assert.rejects(database.transactionAsync(target => target.run(insert(3)))(), refusal);
        await assert.rejects(client.transaction("write"), refusal);
        for (const sql of ["BEGIN", "SAVEPOINT a"]) {
          await database.prepare(sql);
          for (const attempt of [1, 2]) {
            const [begin] = await Promise.allSettled([database.run(sql), database.run(insert(4))]);
            assert.match(begin.reason.message, refusal.message);
          }
          await database.exec("ROLLBACK");
        }
        await database.batch([insert(5)], "write");
        await database.exec(`BEGIN; ${insert(6)}; COMMIT`);
        await connect({ url, requestHeaders: { "Coldpage-Database-Url": url } })
          .transactionAsync(target => target.run(insert(7)))();
        """, f"{deployment.start_mock(handle_request).url}/db/{name}/")
    assert [row[0] for row in node.run_sql(name, "SELECT id FROM users")] == [1, 2, 5, 6, 7]


def test_serverless_statement_is_queued_after_rollback(deployment: Deployment) -> None:
    assert run_program(deployment, """
        let lateInsert;
        await assert.rejects(database.transactionAsync(transaction => {
          const failure = transaction.run(insert(1));
          lateInsert = transaction.run(insert(3)).then(() => transaction.run(insert(4)));
          return Promise.all([failure, lateInsert]);
        })());
        await lateInsert.catch(() => {});""") == [1, 2]


def test_compat_migrate_cascades(deployment: Deployment) -> None:
    assert run_program(deployment, """
        await client.execute("INSERT INTO notes VALUES (1)");
        await client.migrate(["REPLACE INTO users SELECT * FROM users"]);
        """, "SELECT * FROM notes") == [1]


def test_compat_batch_turns_foreign_keys_off(deployment: Deployment) -> None:
    assert run_program(deployment, """
        await client.execute("INSERT INTO notes VALUES (1)");
        await client.execute("PRAGMA foreign_keys=OFF");
        await client.migrate(["REPLACE INTO users SELECT * FROM users"]);
        await client.execute("PRAGMA foreign_keys=ON");""", "SELECT * FROM notes") == [1]


@pytest.mark.parametrize("expression, expected", [
    ("(await orm.batch([orm.select().from(users)]))[0]", [{"id": 1}, {"id": 2}]),
    ("await orm.all(sql`SELECT id FROM users`)", [{"id": 1}, {"id": 2}]),
    ("String((await client.execute('SELECT 9007199254740993')).rows[0][0])", "9007199254740993"),
], ids=["batch", "all", "integer"])
def test_compat_returns_wrong_values(deployment: Deployment, expression: str,
                                     expected: Any) -> None:
    node, name = start_entry_node(deployment)
    assert expected == json.loads(deployment.run_javascript(PRELUDE + f"""
        import {{ sql }} from "drizzle-orm";
        import {{ drizzle }} from "drizzle-orm/libsql";
        import {{ integer, sqliteTable }} from "drizzle-orm/sqlite-core";
        const [orm, users] = [drizzle(client), sqliteTable("users", {{ id: integer() }})];
        console.log(JSON.stringify({expression}));""", f"{node.url}/db/{name}/"))
