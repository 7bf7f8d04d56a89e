"""Calls of the native libsql package after a rollback that the application could not detect."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages

pytestmark = needs_npm_packages


@pytest.mark.parametrize("write_call", [
    "database.prepare(sql).get()", "database.prepare(sql).run()", "database.exec(sql)"],
    ids=["get", "run", "exec"])
@pytest.mark.parametrize("read_call", [
    "database.exec('PRAGMA defer_foreign_keys = ON')", "database.prepare('SELECT 1').run()"],
    ids=["exec", "run"])
def test_native_rollback_forgotten(deployment: Deployment, read_call: str, write_call: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id CHECK (id > 0))")
    output = deployment.run_javascript("""
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        const runChecked = (run) => {
          try { run(); } catch (error) { if (!database.inTransaction) throw error; }
        };
        try {
          database.transaction(() => {
            database.exec("INSERT INTO items VALUES (1)");
            runChecked(() => database.prepare("INSERT OR ROLLBACK INTO items VALUES (0)").get());
            for (let index = 0; index < 3; ++index) runChecked(() => READ_CALL);
            const sql = "INSERT INTO items VALUES (2)";
            for (let index = 0; index < 3; ++index) runChecked(() => WRITE_CALL);
          })();
        } catch { console.log("failed"); }
        database.exec("INSERT INTO items VALUES (3)");
        """.replace("READ_CALL", read_call).replace("WRITE_CALL", write_call),
                                       f"{node.url}/db/acme/")
    assert output == "failed"
    assert node.run_sql("acme", "SELECT id FROM items") == [(3,)]


@pytest.mark.parametrize("read_method", ["get", "run"])
@pytest.mark.parametrize("write_call", [
    "database.prepare(sql).get()", "database.prepare(sql).run()", "database.exec(sql)"],
    ids=["get", "run", "exec"])
def test_native_rollback_before_cached_read(deployment: Deployment, read_method: str,
                                            write_call: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id CHECK (id > 0))")
    output = deployment.run_javascript("""
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        const runChecked = (run) => {
          try { run(); } catch (error) { if (!database.inTransaction) throw error; }
        };
        const read = database.prepare("SELECT count(*) FROM items");
        try {
          database.transaction(() => {
            database.exec("INSERT INTO items VALUES (1)");
            runChecked(() => database.prepare("INSERT OR ROLLBACK INTO items VALUES (0)").get());
            runChecked(() => read.READ_METHOD());
            const sql = "INSERT INTO items VALUES (2)";
            for (let index = 0; index < 3; ++index) runChecked(() => WRITE_CALL);
          })();
        } catch { console.log("failed"); }
        database.exec("INSERT INTO items VALUES (3)");
        """.replace("READ_METHOD", read_method).replace("WRITE_CALL", write_call),
                                       f"{node.url}/db/acme/")
    assert output == "failed"
    assert node.run_sql("acme", "SELECT id FROM items") == [(3,)]


@pytest.mark.parametrize("cached_sql", [
    "DROP TRIGGER IF EXISTS absent", "REINDEX", "DROP TABLE IF EXISTS absent"],
    ids=["drop_trigger", "reindex", "control"])
def test_native_rollback_before_cached_noop_write(deployment: Deployment, cached_sql: str) -> None:
    """AnalyzeSql classifies `cached_sql` as a write; sqlite3_stmt_readonly only the control."""
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(id CHECK (id > 0))")
    output = deployment.run_javascript("""
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        const runChecked = (run) => {
          try { run(); } catch (error) { if (!database.inTransaction) throw error; }
        };
        const cachedStatement = database.prepare(process.argv[3]);
        try {
          database.transaction(() => {
            database.exec("INSERT INTO items VALUES (1)");
            runChecked(() => database.prepare("INSERT OR ROLLBACK INTO items VALUES (0)").get());
            runChecked(() => cachedStatement.run());
            runChecked(() => database.exec("INSERT INTO items VALUES (2)"));
          })();
        } catch { console.log("failed"); }
        """, f"{node.url}/db/acme/", cached_sql)
    assert output == "failed"
    assert node.run_sql("acme", "SELECT id FROM items") == []


@pytest.mark.parametrize("sql", [
    "INSERT OR ROLLBACK INTO items VALUES (0)", "INSERT INTO items VALUES (zeroblob(200000))"],
    ids=["earlier_rollback", "refused_commit"])
@pytest.mark.parametrize("end_call", [
    "database.exec('ROLLBACK')", "database.prepare('ROLLBACK').get()"], ids=["exec", "get"])
def test_native_cursor_misses_failed_commit(deployment: Deployment, sql: str,
                                            end_call: str) -> None:
    """inTransaction is true after the COMMIT, as after a deferred violation in SQLite."""
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(id CHECK (id > 0))")
    deployment.run_command("configure", name, "--max-size", "128KiB")
    output = deployment.run_javascript("""
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        const runQuery = (sql) => {
          try { database.prepare(sql).get(); return "ok"; } catch { return "failed"; }
        };
        database.exec("BEGIN; INSERT INTO items VALUES (1)");
        runQuery(process.argv[3]);
        console.log(...["COMMIT", "INSERT INTO items VALUES (2)", "COMMIT"].map(runQuery));
        try { END_CALL; } catch {}
        database.exec("INSERT INTO items VALUES (3)");
        """.replace("END_CALL", end_call), f"{entry_node.url}/db/{name}/", sql)
    assert output == "failed failed failed"
    assert owner.run_sql(name, "SELECT id FROM items") == [(3,)]
