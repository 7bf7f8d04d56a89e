"""The native libsql package has one connection, whose stream can end without its knowledge."""

import json

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages

pytestmark = needs_npm_packages

PRELUDE = """
    import Database from "libsql";
    const database = new Database(process.argv[2]);
    const getCode = (run) => {
      try { run(); return "ok"; } catch (error) {
        return error.message.match(/STREAM_EXPIRED|UNSUPPORTED/)?.[0] ?? error.message;
      }
    };
    const insert = (id) =>
      getCode(() => database.prepare(`INSERT INTO items VALUES (${id})`).run());
    const expireStream = async () => {
      for (let index = 0; index < 512; ++index) {  // These replace the database's oldest stream.
        const requests = [{ type: "store_sql", sql_id: 1, sql: "SELECT 1" }];
        await (await fetch(process.argv[2] + "v3/pipeline",
                           { method: "POST", body: JSON.stringify({ requests }) })).text();
      }
    };
    const execute = (sql) => getCode(() => database.exec(sql));"""


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_native_cursor_misses_rollback(deployment: Deployment, is_forwarded: bool) -> None:
    nodes = deployment.start_nodes(2)
    name = nodes[0].find_placed_name()
    nodes[0].create_database(name, "CREATE TABLE items(id CHECK (id > 0))")
    deployment.run_javascript(PRELUDE + """
        getCode(database.transaction(() => {
          for (const id of [1, -2, 3]) {
            try {
              database.prepare("INSERT OR ROLLBACK INTO items VALUES (?) RETURNING id").get([id]);
            } catch (error) {
              if (!database.inTransaction) throw error;
            }
          }
        }));
        database.exec("INSERT INTO items VALUES (4)");""", f"{nodes[is_forwarded].url}/db/{name}/")
    assert nodes[0].run_sql(name, "SELECT id FROM items") == [(4,)]


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("sql, expected_code", [("ROLLBACK", "ok"), ("BEGIN", "STREAM_EXPIRED")])
def test_native_connection_stays_expired(deployment: Deployment, sql: str, expected_code: str,
                                         is_prepared: bool) -> None:
    nodes = deployment.start_nodes(2, "--transaction-idle-timeout", "1s")
    name = nodes[0].find_placed_name()
    nodes[0].create_database(name, "CREATE TABLE items(id)")
    output = deployment.run_javascript(PRELUDE + """
        database.exec("BEGIN; INSERT INTO items VALUES (1)");
        await new Promise(resolve => setTimeout(resolve, 1500));
        const [sql, isPrepared] = process.argv.slice(3);
        const statement = isPrepared == "True" && database.prepare(sql);
        console.log(JSON.stringify([
          insert(2), insert(3), execute("COMMIT"),
          statement ? getCode(() => statement.run()) : execute(sql),
          database.inTransaction, insert(4)]));
        """, f"{nodes[1].url}/db/{name}/", sql, str(is_prepared))
    assert json.loads(output) == ["STREAM_EXPIRED"] * 3 + [expected_code, False, "ok"]
    assert nodes[0].run_sql(name, "SELECT id FROM items") == [(4,)]


def test_native_reset_after_cursor_rollback(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id CHECK (id > 0))")
    deployment.run_javascript(PRELUDE + """
        database.exec("BEGIN; INSERT INTO items VALUES (1)");
        getCode(() => database.prepare("INSERT OR ROLLBACK INTO items VALUES (0)").get());
        await expireStream();
        for (const id of [2, 3]) if (database.inTransaction) insert(id);
        """, f"{node.url}/db/acme/")
    assert node.run_sql("acme", "SELECT id FROM items") == []


def test_native_stays_expired_outside_transaction(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id CHECK (id > 0))")
    output = deployment.run_javascript(PRELUDE + """
        database.exec("BEGIN; INSERT INTO items VALUES (1)");
        getCode(() => database.prepare("INSERT OR ROLLBACK INTO items VALUES (0)").get());
        insert(2);
        await expireStream();
        console.log(database.inTransaction, insert(3));
        """, f"{node.url}/db/acme/")
    assert output == "false ok"
    assert node.run_sql("acme", "SELECT id FROM items") == [(3,)]


def test_native_rollback_hides_commit_error(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id)")
    deployment.rig.add_fault("error", method="PUT", key="*-acme/manifest", status=500)
    output = deployment.run_javascript(
        PRELUDE + "console.log(getCode(database.transaction(() => insert(1))));",
        f"{node.url}/db/acme/")
    assert "may or may not be saved" in output


@pytest.mark.parametrize("call", ["query.get()", "database.prepare('SELECT 1')",
                                  "database.exec('SELECT 1')"], ids=["get", "prepare", "exec"])
def test_native_connection_survives_end_of_idle_stream(deployment: Deployment, call: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id)")
    output = deployment.run_javascript(PRELUDE + f"""
        const query = database.prepare("SELECT 1");
        database.pragma("data_version");
        await expireStream();
        console.log(JSON.stringify([getCode(() => {call}), getCode(() => {call})]));
        """, f"{node.url}/db/acme/")
    assert json.loads(output) == ["STREAM_EXPIRED", "ok"]


def test_native_exec_ignores_foreign_keys_off(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE users(id INTEGER PRIMARY KEY); INSERT INTO users VALUES (1);
        CREATE TABLE notes(user REFERENCES users ON DELETE CASCADE);
        INSERT INTO notes VALUES (1)""")
    deployment.run_javascript(PRELUDE + """
        if (execute("PRAGMA foreign_keys = OFF") == "ok") execute("REPLACE INTO users VALUES (1)");
        """, f"{node.url}/db/acme/")
    assert node.run_sql("acme", "SELECT user FROM notes") == [(1,)]


CASCADE_SCHEMA_SQL = """
    CREATE TABLE users(id INTEGER PRIMARY KEY); INSERT INTO users VALUES (1);
    CREATE TABLE notes(user REFERENCES users ON DELETE CASCADE); INSERT INTO notes VALUES (1)"""


@pytest.mark.parametrize("setting, expected_code", [("on", "UNSUPPORTED"), ("off", "ok")])
def test_native_refuses_only_unused_foreign_keys_off(deployment: Deployment, setting: str,
                                                     expected_code: str) -> None:
    nodes = deployment.start_nodes(2, "--foreign-keys", setting)
    name = nodes[0].find_placed_name()
    nodes[0].create_database(name, CASCADE_SCHEMA_SQL)
    output = deployment.run_javascript(PRELUDE + """
        const [off, replace] = ["PRAGMA foreign_keys=OFF;", "REPLACE INTO users VALUES (1);"];
        console.log(JSON.stringify([
          getCode(() => database.prepare(off).run()),
          ...["pragma main.foreign_keys(0)", "PRAGMA foreign_keys='no'; SELECT 1", replace + off,
              off + replace, off + "BEGIN; COMMIT", off + "PRAGMA foreign_keys=ON",
              "PRAGMA foreign_keys='on'", "PRAGMA foreign_keys=+1", "PRAGMA foreign_keys",
              "BEGIN", off, replace, replace, "COMMIT"].map(execute)]));
        """, f"{nodes[1].url}/db/{name}/")
    assert json.loads(output) == [expected_code] * 4 + ["ok"] * 11
    assert nodes[0].run_sql(name, "SELECT user FROM notes") == [(1,)]


def test_native_pragma_ends_after_one_write(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", CASCADE_SCHEMA_SQL)
    deployment.run_javascript(PRELUDE + """
        getCode(() => {
          database.pragma("foreign_keys = OFF");
          database.exec("INSERT INTO users VALUES (2)");
          database.exec("REPLACE INTO users VALUES (1)");
        });""", f"{node.url}/db/acme/")
    assert node.run_sql("acme", "SELECT user FROM notes") == [(1,)]


@pytest.mark.parametrize("calls", [
    ["exec(`BEGIN; ${off} ${replace} COMMIT`)"],
    ["exec('BEGIN')", "exec(`${off} ${replace} COMMIT`)"],
    ["exec(`SAVEPOINT a; ${off} ${replace} RELEASE a`)"],
    ["pragma('foreign_keys=OFF')", "exec('BEGIN')", "exec(replace)", "exec('COMMIT')"],
    ["pragma('foreign_keys=OFF')", "exec(replace)"]],
    ids=["one_exec", "after_begin", "savepoint", "before_begin", "before_write"])
def test_native_keeps_foreign_keys_off_for_transaction(deployment: Deployment,
                                                       calls: list[str]) -> None:
    node = deployment.start_node()
    node.create_database("acme", CASCADE_SCHEMA_SQL)
    deployment.run_javascript(PRELUDE + """
        const [off, replace] = ["PRAGMA foreign_keys=OFF;", "REPLACE INTO users VALUES (1), (2);"];
        """ + "".join(f"database.{call};" for call in [*calls, "pragma('foreign_keys=ON')"]),
                              f"{node.url}/db/acme/")
    assert node.run_sql("acme", "SELECT user, max(id) FROM notes, users") == [(1, 2)]
