"""A cursor's reply has no autocommit state, and the native libsql package does not request it."""

import pytest

from support.deployment import Deployment


def test_native_begin_in_cursor_is_undetected(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id NOT NULL)")
    deployment.run_javascript("""
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        const runSql = (sql) => database.prepare(sql).all();
        try {
          ["BEGIN", "INSERT INTO items VALUES (NULL)", "COMMIT"].forEach(runSql);
        } catch {
          if (database.inTransaction) runSql("ROLLBACK");
        }
        runSql("INSERT INTO items VALUES (1)");""", f"{node.url}/db/acme/")
    assert deployment.run_sql("acme", "SELECT id FROM items") == "1"


@pytest.mark.parametrize("node_index", [0, 1], ids=["local", "forwarded"])
def test_native_cursor_refuses_only_start_of_transaction(deployment: Deployment,
                                                         node_index: int) -> None:
    nodes = deployment.start_nodes(2)
    name = nodes[0].find_placed_name()
    nodes[0].create_database(name, "CREATE TABLE items(id)")
    deployment.run_javascript("""
        import assert from "assert";
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        for (const sql of ["BEGIN", "/* comment */ begin immediate", "SAVEPOINT first"]) {
          const statement = database.prepare(sql);
          assert(!statement.reader);  // Kysely and Knex therefore call run().
          assert.throws(() => statement.get(), /send BEGIN through exec/);
          assert.throws(() => statement.all(), /send BEGIN through exec/);
        }
        const runSql = (sql) => database.prepare(sql).all();
        ["EXPLAIN BEGIN", "CREATE TRIGGER inserted AFTER INSERT ON items BEGIN SELECT 1; END",
         "INSERT INTO items VALUES (1)"].forEach(runSql);
        database.prepare("BEGIN").run();
        ["SAVEPOINT first", "INSERT INTO items VALUES (2)", "SAVEPOINT second",
         "INSERT INTO items VALUES (3)", "ROLLBACK TO second", "COMMIT"].forEach(runSql);
        """, f"{nodes[node_index].url}/db/{name}/")
    assert nodes[0].run_sql(name, "SELECT id FROM items") == [(1,), (2,)]
