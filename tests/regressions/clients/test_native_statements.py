"""Statements whose meaning the native libsql package changes."""

import json
from typing import Any

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import run_replica_script

pytestmark = needs_npm_packages

PRELUDE = """
    import assert from "node:assert/strict";
    import Database from "libsql";
    const database = new Database(process.argv[2]);
    const selectValues = sql => database.prepare(sql).raw().all().flat();"""


def run_program(deployment: Deployment, source: str) -> Any:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE users(id INTEGER PRIMARY KEY);"
                                 "CREATE TABLE changes(user_id); INSERT INTO users VALUES (1), (2)")
    return json.loads(deployment.run_javascript(PRELUDE + source, f"{node.url}/db/acme/"))


def test_native_refuses_counters_of_closed_stream(deployment: Deployment) -> None:
    assert run_program(deployment, """
        const insertUser = "INSERT INTO users VALUES (NULL)";
        const insertChange = "INSERT INTO changes(user_id) VALUES (last_insert_rowid())";
        for (const call of [() => database.prepare(insertChange).run(),
                            () => database.exec(insertChange),
                            () => selectValues("SELECT changes()"),
                            () => selectValues("SELECT total_changes()")]) {
          database.prepare(insertUser).run();
          assert.throws(call, /UNSUPPORTED/);
        }
        database.exec(`${insertUser}; ${insertChange}`);
        database.transaction(() => [insertUser, insertChange].map(sql => database.exec(sql)))();
        selectValues(`${insertUser} RETURNING id`);
        database.prepare(insertChange).run();
        database.exec(`CREATE TRIGGER log AFTER INSERT ON users BEGIN ${insertChange}; END`);
        database.exec(insertUser);
        console.log(JSON.stringify(selectValues("SELECT * FROM changes")));""") == [7, 8, 9, 10]


def test_native_refuses_comma_in_limit(deployment: Deployment) -> None:
    assert run_program(deployment, """
        const checkRefusals = () => {
          for (const sql of ["SELECT id FROM users LIMIT 0, 1", "SELECT 1 limit (?), ?",
                             "DELETE FROM users WHERE id IN (SELECT id FROM users LIMIT 1, 0)"]) {
            assert.throws(() => database.prepare(sql), /LIMIT b OFFSET a/);
          }
        };
        checkRefusals();
        database.transaction(() => {
          database.exec("INSERT INTO users VALUES (3)");
          checkRefusals();
          database.exec("INSERT INTO users VALUES (4)");
        })();
        console.log(JSON.stringify(selectValues(`SELECT (SELECT 0 LIMIT 1) + id AS "limit", 'a, b'
          FROM users LIMIT max(1, 2) OFFSET 2`)));""") == [3, "a, b", 4, "a, b"]


def test_native_accepts_comma_after_limit(deployment: Deployment) -> None:
    assert run_program(deployment, """
        const upsert = "ON CONFLICT(id) DO UPDATE SET id = 1, id = 2";
        const makeInsert = (id) => `INSERT INTO users SELECT ${id} WHERE true LIMIT`;
        for (const sql of [`${makeInsert(3)} 1 RETURNING id, id`, `${makeInsert(4)} 1 ${upsert}`,
            `${makeInsert(5)} 1 OFFSET 0 ON CONFLICT DO NOTHING RETURNING id, id`,
            "WITH a AS (SELECT 1 LIMIT 1), b AS (SELECT 2) SELECT * FROM a, b",
            `CREATE TRIGGER copy AFTER DELETE ON users BEGIN
               ${makeInsert(6)} 1 ${upsert}; SELECT 1 LIMIT 1; SELECT 1, 2; END`]) {
          database.prepare(sql).all();
        }
        for (const clause of ["RETURNING id", upsert]) {
          assert.throws(() => database.prepare(`${makeInsert(7)} 0, 1 ${clause}`), /LIMIT b OFF/);
        }
        console.log(JSON.stringify(selectValues("SELECT id FROM users")));""") == [1, 2, 3, 4, 5]


def test_libsql_replica_refuses_comma_in_limit_of_write(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE t(id); INSERT INTO t VALUES (1), (2), (3)", """
        const replica = openLibsql(), query = "SELECT id FROM t LIMIT 2, 1";
        const sql = `DELETE FROM t WHERE id IN (${query})`;
        await assert.rejects(replica.execute(sql), /LIMIT b OFFSET a/);
        await assert.rejects(replica.batch(["DELETE FROM t", sql], "write"), /LIMIT b OFFSET a/);
        await replica.execute("INSERT INTO t VALUES (4)");
        await checkPrimary("SELECT id FROM t", [[1], [2], [3], [4]]);
        assert.deepEqual((await replica.execute(query)).rows.map((row) => row.id), [3]);
        assert.deepEqual(await queryPrimary(query), [[3]])""")


def test_native_script_swaps_limit_and_offset(deployment: Deployment) -> None:
    assert run_program(deployment, """
        database.exec("INSERT INTO changes SELECT id FROM users LIMIT 0, 1");
        console.log(JSON.stringify(selectValues("SELECT * FROM changes")));""") == [1]


def test_native_script_error_ends_enclosing_transaction(deployment: Deployment) -> None:
    assert run_program(deployment, """
        database.exec("BEGIN");
        assert.throws(() => database.exec("INSERT INTO users VALUES (1); COMMIT"));
        console.log(database.inTransaction);""")


def test_native_transaction_refuses_earlier_counters(deployment: Deployment) -> None:
    """One of the nodes forwards the requests."""
    nodes = deployment.start_nodes(2)
    nodes[0].create_database("acme", """CREATE TABLE users(id INTEGER PRIMARY KEY);
        CREATE TABLE log(user_id); CREATE VIEW latest AS SELECT last_insert_rowid() AS id;
        CREATE TRIGGER copy AFTER INSERT ON users
        BEGIN INSERT INTO log VALUES (last_insert_rowid()); END""")
    for node in nodes:
        deployment.run_javascript(PRELUDE + """
            const insertUser = "INSERT INTO users VALUES (NULL)";
            for (const mode of ["deferred", "immediate"]) {
              database.exec(insertUser);
              assert.throws(() => selectValues("SELECT * FROM latest"), /UNSUPPORTED/);
              database.transaction(() => {
                for (const sql of ["SELECT changes()", "SELECT * FROM latest",
                                   "INSERT INTO log VALUES (last_insert_rowid())"]) {
                  assert.throws(() => database.prepare(sql).run(), /UNSUPPORTED/);
                }
                database.exec("DELETE FROM log WHERE user_id = 0");
                assert.deepEqual(selectValues("SELECT changes()"), [0]);
              })[mode]();
              database.transaction(() => {
                const ids = selectValues(`${insertUser} RETURNING last_insert_rowid()`);
                assert.deepEqual(selectValues("SELECT * FROM latest"), ids);
              })[mode]();
            }""", f"{node.url}/db/acme/")
    assert nodes[0].run_sql("acme", "SELECT * FROM log") == [(index,) for index in range(1, 9)]
    assert nodes[1].run_sql("acme", "SELECT * FROM latest") == [(0,)]


def test_native_trigger_loses_earlier_rowid(deployment: Deployment) -> None:
    assert run_program(deployment, """
        database.exec(`CREATE TRIGGER log AFTER DELETE ON users
                       BEGIN INSERT INTO changes VALUES (last_insert_rowid()); END`);
        database.exec("INSERT INTO users VALUES (3)");
        database.exec("DELETE FROM users WHERE id = 1");
        console.log(JSON.stringify(selectValues("SELECT * FROM changes")));""") == [3]
