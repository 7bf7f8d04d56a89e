"""A client library's transaction or schema change must be saved wholly, or fail visibly."""

from pathlib import Path

import pytest

from support.deployment import Deployment
from support.javascript import MODULES_DIRECTORY, needs_npm_packages

pytestmark = needs_npm_packages


def run_native_client(deployment: Deployment, script: str) -> str:
    """Runs `script` through a node that forwards. Returns its output, and then the stored rows."""
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, """
        CREATE TABLE items(id INTEGER PRIMARY KEY,
                           parent REFERENCES items DEFERRABLE INITIALLY DEFERRED)""")
    return deployment.run_javascript("""
        import Database from "libsql";
        const database = new Database(process.argv[2]);
        const prepareInsert = () => database.prepare("INSERT INTO items(id) VALUES (?)");
        function printError(run) {
          try { run(); } catch (error) { console.log(error.message); }
        }""" + script + """
        console.log(JSON.stringify(database.prepare("SELECT id FROM items").raw().all()));
        """, f"{entry_node.url}/db/{name}/")


def test_prepared_statement_splits_transaction(deployment: Deployment) -> None:
    error, rows = run_native_client(deployment, """
        const insert = prepareInsert();
        printError(database.transaction(() => [1, 2].map(id => insert.run(id))));
        database.transaction(() => [3, 4].map(id => prepareInsert().run(id)))();
        insert.run(5);""").splitlines()
    assert rows == "[[3],[4],[5]]"
    assert "prepare each statement after BEGIN" in error


def test_savepoint_of_native_client_is_lost(deployment: Deployment) -> None:
    error, rows = run_native_client(deployment, """
        printError(() => {
          database.exec("SAVEPOINT first");
          prepareInsert().run(1);
          database.exec("ROLLBACK TO first");
        });
        database.exec("SAVEPOINT second; INSERT INTO items(id) VALUES (2); RELEASE second");
        """).splitlines()
    assert rows == "[[2]]"
    assert "send BEGIN before SAVEPOINT" in error


def test_native_client_misses_rollback_after_failed_commit(deployment: Deployment) -> None:
    error, *lines = run_native_client(deployment, """
        database.exec("BEGIN; INSERT INTO items VALUES (1, 2)");
        printError(() => database.exec("COMMIT"));
        console.log(database.inTransaction);""").splitlines()
    assert "FOREIGN KEY" in error
    assert lines == ["false", "[]"]


@pytest.mark.parametrize("dialect, has_trigger", [
    ("sqlite", False), ("turso", False), ("sqlite", True)], ids=["sqlite", "turso", "trigger"])
def test_drizzle_push_skips_column_change(deployment: Deployment, dialect: str, has_trigger: bool,
                                          monkeypatch: pytest.MonkeyPatch) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    deployment.link_npm_packages()
    monkeypatch.chdir(deployment.work_directory)

    def push_schema(name_modifiers: str) -> None:
        Path("schema.js").write_text("""
            import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
            export const parent = sqliteTable("parent", {
              id: integer().primaryKey(), name: text()%s });
            export const child = sqliteTable("child", {
              parent: integer().references(() => parent.id, { onDelete: "cascade" }) });
            """ % name_modifiers)
        deployment.run_process(
            [MODULES_DIRECTORY / ".bin" / "drizzle-kit", "push", "--force", "--dialect", dialect,
             "--schema", "schema.js", "--url", f"{node.url}/db/acme/"], exit_code=None)

    push_schema("")
    node.run_sql("acme", "INSERT INTO parent VALUES (1, 'a')", "INSERT INTO child VALUES (1)")
    if has_trigger:
        node.run_sql("acme", "CREATE TRIGGER g AFTER DELETE ON child BEGIN DELETE FROM parent; END")
    push_schema(".default('none')")
    assert node.run_sql("acme", """
        SELECT name, sql LIKE '%none%', (SELECT count(*) FROM child) FROM sqlite_schema
        WHERE name LIKE '%parent'""") == [("parent", 1, 1)]
