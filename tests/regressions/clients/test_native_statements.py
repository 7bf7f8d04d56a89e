"""Statements whose meaning the native libsql package changes."""

import json
from typing import Any

from support.deployment import Deployment
from support.javascript import needs_npm_packages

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


def test_native_swaps_limit_and_offset(deployment: Deployment) -> None:
    assert run_program(deployment, """
        console.log(JSON.stringify(selectValues("SELECT id FROM users LIMIT 0, 1")));""") == [1]


def test_native_script_error_ends_enclosing_transaction(deployment: Deployment) -> None:
    assert run_program(deployment, """
        database.exec("BEGIN");
        assert.throws(() => database.exec("INSERT INTO users VALUES (1); COMMIT"));
        console.log(database.inTransaction);""")


def test_native_transaction_loses_earlier_rowid(deployment: Deployment) -> None:
    assert run_program(deployment, """
        database.exec("INSERT INTO users VALUES (3)");
        const readRowid = database.transaction(() => selectValues("SELECT last_insert_rowid()"));
        console.log(JSON.stringify(readRowid()));""") == [3]
