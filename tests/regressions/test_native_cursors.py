"""A cursor's reply has no autocommit state, and the native libsql package does not request it."""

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
