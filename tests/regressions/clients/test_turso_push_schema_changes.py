"""Pushes of @tursodatabase/sync whose rows were changed under another schema."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import run_replica_script

pytestmark = needs_npm_packages

NOTES_SCHEMA = """CREATE TABLE notes(id TEXT PRIMARY KEY, body, title);
    INSERT INTO notes VALUES ('a', 'body', 'title'), ('b', 'body', 'title');"""
ROWID_SCHEMA = """CREATE TABLE notes(body, id INTEGER PRIMARY KEY, title);
    INSERT INTO notes VALUES (2, 1, 'title'), (1, 2, 'title');"""
MOVED_KEY_SCHEMA = ROWID_SCHEMA.replace("INTEGER", "INT")
DROP_BODY_SQL = "ALTER TABLE notes DROP COLUMN body"
DROP_TITLE_SQL = "ALTER TABLE notes DROP COLUMN title"
INSERT_SQL = "INSERT INTO notes VALUES ('c', 1, 2);"
UPDATE_SQL = "UPDATE notes SET body = 'new' WHERE id = 'a';"
DELETE_SQL = "DELETE FROM notes WHERE id IN ('b', 1);"
DROP_TABLE_SQL = "DROP TABLE notes;"
PUSH_SOURCE = """
    const readRows = async (query) => {
      const tables = {};
      for (const [name] of await query(`SELECT name FROM sqlite_schema
          WHERE type = 'table' AND name NOT LIKE '%turso%' AND name NOT LIKE 'sqlite%'`)) {
        tables[name] = await query(`SELECT * FROM ${name} ORDER BY 1, 2`);
      }
      return tables;
    };
    const previousRows = await readRows(queryPrimary);
    const replica = await openTurso();
    await replica.exec(parameters.sql);
    if (parameters.error) {
      await assert.rejects(replica.push(), new RegExp(`${parameters.error}.*new replica`));
      assert.deepEqual(await readRows(queryPrimary), previousRows);
    } else {
      await replica.push();
      assert.deepEqual(await readRows(queryPrimary),
                       await readRows((sql) => queryTurso(replica, sql)));
    }"""
# The schema, the replica's SQL, and the expected error.
CASES = {
    "update_before_drop_column": (NOTES_SCHEMA, UPDATE_SQL + DROP_BODY_SQL, "drops its column"),
    "delete_before_move_of_key": (MOVED_KEY_SCHEMA, DELETE_SQL + DROP_BODY_SQL, "drops its column"),
    "delete_before_move_of_rowid": (ROWID_SCHEMA, DELETE_SQL + DROP_BODY_SQL, None),
    "delete_before_drop_column": (NOTES_SCHEMA, DELETE_SQL + DROP_BODY_SQL, None),
    "update_before_drop_of_last_column": (NOTES_SCHEMA, UPDATE_SQL + DROP_TITLE_SQL, None),
    "update_of_unmoved_column": (NOTES_SCHEMA + "ALTER TABLE notes ADD COLUMN rank",
                                 UPDATE_SQL + DROP_TITLE_SQL, None),
    "update_before_recreation_of_column": (
        NOTES_SCHEMA,
        f"UPDATE notes SET title = 'new'; {DROP_BODY_SQL}; ALTER TABLE notes ADD body",
        "drops its column"),
    "update_after_drop_column": (
        NOTES_SCHEMA, f"{DROP_BODY_SQL}; UPDATE notes SET title = 'new'", None),
    "delete_before_drop_table": (NOTES_SCHEMA, "DELETE FROM notes;" + DROP_TABLE_SQL, None),
    "delete_before_recreation": (
        NOTES_SCHEMA, f"""{DELETE_SQL} {DROP_TABLE_SQL}
        CREATE TABLE notes(code TEXT PRIMARY KEY, body, title);
        INSERT INTO notes VALUES ('b', 1, 2)""", None),
    "delete_before_drop_of_table_with_trigger": (
        NOTES_SCHEMA + """
        CREATE TABLE trash(id TEXT PRIMARY KEY, body);
        CREATE TRIGGER keep AFTER DELETE ON notes
          BEGIN REPLACE INTO trash VALUES (old.id, old.body); END""",
        DELETE_SQL + DROP_TABLE_SQL, "replica has dropped it"),
    "delete_before_drop_of_other_table": (
        "CREATE TABLE notes(id, body); INSERT INTO notes VALUES (1, 1); CREATE TABLE other(a, b)",
        DELETE_SQL + "DROP TABLE other", "has no primary key"),
    "insert_before_drop_table": (NOTES_SCHEMA, INSERT_SQL + UPDATE_SQL + DROP_TABLE_SQL, None),
    "insert_into_temporary_copy": (NOTES_SCHEMA, f"""CREATE TABLE copy(id, body, title);
        INSERT INTO copy SELECT * FROM notes; {UPDATE_SQL} DROP TABLE copy""", None),
    "insert_before_drop_of_table_with_trigger": (
        NOTES_SCHEMA + """CREATE TRIGGER clear AFTER INSERT ON notes BEGIN SELECT 1; END""",
        INSERT_SQL + DROP_TABLE_SQL, "without their columns"),
    "insert_before_drop_column": (NOTES_SCHEMA, INSERT_SQL + DROP_TITLE_SQL,
                                  "without their columns"),
    "update_of_dropped_column": (
        NOTES_SCHEMA, f"UPDATE notes SET body = 1, title = 'b'; {DROP_TITLE_SQL}",
        "without their columns"),
    "insert_before_rename": (NOTES_SCHEMA, INSERT_SQL + "ALTER TABLE notes RENAME TO other",
                             "without their columns"),
    "trigger_with_double_quoted_string": (NOTES_SCHEMA + """
        CREATE TRIGGER validate BEFORE UPDATE ON notes WHEN new.body = "invalid"
          BEGIN SELECT RAISE(ABORT, 'invalid body'); END""", UPDATE_SQL, None),
}


@pytest.mark.parametrize("case_name", CASES)
def test_push_with_ddl_is_exact_or_refused(deployment: Deployment, case_name: str) -> None:
    schema, sql, error = CASES[case_name]
    run_replica_script(deployment, schema, PUSH_SOURCE, sql=sql, error=error)


def test_push_saves_insert_before_drop(deployment: Deployment) -> None:
    run_replica_script(deployment, NOTES_SCHEMA, PUSH_SOURCE, sql=INSERT_SQL + DROP_TITLE_SQL)


@pytest.mark.parametrize("is_local", [False, True], ids=["remote", "local"])
@pytest.mark.parametrize("sql", ["UPDATE notes SET body = 'new' WHERE {} = 'a'",
                                 "DELETE FROM notes WHERE {} = 'a'"], ids=["update", "delete"])
def test_push_with_renamed_key_is_refused(deployment: Deployment, sql: str, is_local: bool) -> None:
    replica_name, database_name = ("code", "id") if is_local else ("id", "code")
    run_replica_script(deployment, NOTES_SCHEMA, """
        const { is_local, sql, replica_name, database_name } = parameters;
        const replica = await openTurso();
        const previousRows = await queryPrimary("SELECT * FROM notes");
        const renameSql = "ALTER TABLE notes RENAME COLUMN id TO code";
        await (is_local ? replica.exec(renameSql) : primary.execute(renameSql));
        await replica.exec(sql);
        await assert.rejects(replica.push(), new RegExp(`no key column.*${replica_name}.*rename`));
        await checkPrimary("SELECT * FROM notes", previousRows);
        await primary.execute(`ALTER TABLE notes RENAME ${database_name} TO ${replica_name}`);
        await replica.push();
        await checkPrimary("SELECT * FROM notes", await queryTurso(replica, "SELECT * FROM notes"))
        """, is_local=is_local, sql=sql.format(replica_name), replica_name=replica_name,
                       database_name=database_name)


@pytest.mark.parametrize("sql", [
    f"ALTER TABLE notes RENAME body TO old_body; ALTER TABLE notes ADD COLUMN body; {UPDATE_SQL}",
    "CREATE TABLE archive AS SELECT * FROM notes; DELETE FROM notes"],
    ids=["rename_column", "create_as_select"])
def test_push_omits_effect_of_ddl(deployment: Deployment, sql: str) -> None:
    run_replica_script(deployment, NOTES_SCHEMA, PUSH_SOURCE, sql=sql)
