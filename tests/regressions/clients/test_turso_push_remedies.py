"""The resolutions of a refused push of @tursodatabase/sync keep all rows, with a `data` token."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import run_replica_script

pytestmark = needs_npm_packages

SCHEMA = """
    CREATE TABLE lists(id INTEGER PRIMARY KEY, name, total);
    CREATE TABLE todos(id INTEGER PRIMARY KEY, list REFERENCES lists ON DELETE CASCADE, title);
    CREATE TABLE audit(id INTEGER PRIMARY KEY, entry);
    CREATE TABLE tags(id TEXT PRIMARY KEY, color);
    INSERT INTO lists VALUES (1, 'a', 1), (2, 'b', 1);
    INSERT INTO todos VALUES (1, 1, 'a'), (2, 2, 'b');
    INSERT INTO tags VALUES ('a', 1), ('b', 2), (NULL, 3);"""
COUNTER = """CREATE TRIGGER count_todo AFTER INSERT ON todos
    BEGIN UPDATE lists SET total = total + 1 WHERE id = new.list; END;"""
AUDIT = """CREATE TRIGGER log AFTER {} ON todos
    BEGIN INSERT INTO audit(entry) VALUES ('trigger'); END;"""
ADD_SQL = "INSERT INTO todos(list, title) VALUES (2, 'c');"
EDIT_LISTS_SQL = "INSERT INTO lists VALUES (3, 'c', 0); UPDATE lists SET name = 'd' WHERE id = 1;"
REFUSAL_SOURCE = """
    const tables = ["lists", "todos", "audit", "tags"];
    const readTable = (query, table) => query(`SELECT * FROM ${table} ORDER BY id`);
    let replica = await openTurso({ authToken: tokens.data });
    await replica.exec(parameters.sql);
    const expectedRows = {};
    for (const table of tables) {
      expectedRows[table] = await readTable((sql) => queryTurso(replica, sql), table);
    }
    await assert.rejects(replica.push(), new RegExp(parameters.error));
    await replica.close();"""
CHECK_SOURCE = """
    for (const table of tables) {
      assert.deepEqual(await readTable(queryPrimary, table), expectedRows[table]);
      assert.deepEqual(await readTable((sql) => queryTurso(replica, sql), table),
                       expectedRows[table]);
    }"""
# The triggers, the replica's SQL, the error, and the option transform.
TRANSFORM_CASES = {
    "counter": (COUNTER, EDIT_LISTS_SQL + ADD_SQL,
                "never updates those columns itself, skip only the updates .* than total with",
                """({ tableName, changeType, updates }) =>
        tableName === "lists" && changeType === "update" && Object.keys(updates).join() === "total"
          ? { operation: "skip" } : null"""),
    "audit": (AUDIT.format("INSERT"), EDIT_LISTS_SQL + ADD_SQL,
              "never writes that table itself, skip only those inserts",
              """({ tableName, changeType }) =>
        tableName === "audit" && changeType === "insert" ? { operation: "skip" } : null"""),
    "update_or_replace": ("", "UPDATE OR REPLACE tags SET id = 'b' WHERE id = 'a'",
                          "assigns its primary key.*rewrite that change",
                          """({ changeType, before, after }) => changeType !== "update" ? null : {
        operation: "rewrite", stmt: { sql: "UPDATE OR REPLACE tags SET id = ? WHERE id = ?",
                                      values: [after.id, before.id] } }"""),
}
# The triggers, and the replica's SQL.
COPY_CASES = {
    "own_write_of_counter": (COUNTER, "UPDATE lists SET total = 10;" + EDIT_LISTS_SQL + ADD_SQL),
    "own_audit_row": (AUDIT.format("INSERT"), "INSERT INTO audit(entry) VALUES ('own');" + ADD_SQL),
    "reused_parent": (COUNTER, """PRAGMA foreign_keys = ON; DELETE FROM lists WHERE id = 2;
        INSERT INTO lists(name, total) VALUES ('c', 0)"""),
    "replaced_parent": (COUNTER, "REPLACE INTO lists VALUES (2, 'c', 1)"),
    "reused_rowid": (AUDIT.format("DELETE"), "DELETE FROM todos WHERE id = 2;" + ADD_SQL),
    "upsert": (AUDIT.format("UPDATE"), """INSERT INTO todos VALUES (2, 2, 'c')
        ON CONFLICT(id) DO UPDATE SET id = 2, title = 'c'"""),
    "deleting_trigger": ("""CREATE TRIGGER remove AFTER DELETE ON lists
        BEGIN DELETE FROM todos WHERE list = old.id; END""",
                         "UPDATE todos SET list = 1; DELETE FROM lists WHERE id = 2;"
                         "REPLACE INTO lists VALUES (1, 'c', 2)"),
    "changed_key": ("", "UPDATE tags SET id = 'c' WHERE id = 'a'"),
    "null_key": ("", "UPDATE tags SET color = 4 WHERE id IS NULL"),
}


@pytest.mark.parametrize("case_name", TRANSFORM_CASES)
def test_advised_transform_keeps_rows(deployment: Deployment, case_name: str) -> None:
    triggers, sql, error, transform = TRANSFORM_CASES[case_name]
    run_replica_script(deployment, SCHEMA + triggers, REFUSAL_SOURCE + """
        const transform = eval(parameters.transform);
        replica = await openTurso({ authToken: tokens.data, transform });
        await replica.push();
        await replica.pull();""" + CHECK_SOURCE, sql=sql, error=error, transform=transform)


@pytest.mark.parametrize("case_name", COPY_CASES)
def test_copy_with_triggers_keeps_rows(deployment: Deployment, case_name: str) -> None:
    """The first pass omits the table into which triggers insert, and the second corrects it."""
    triggers, sql = COPY_CASES[case_name]
    run_replica_script(deployment, SCHEMA + triggers, REFUSAL_SOURCE + """
        const remote = createClient({ url, authToken: tokens.data });
        const queryRemote = async (sql) =>
          (await remote.execute(sql)).rows.map((row) => Array.from(row));
        for (let pass = 0; pass < 2; pass++) {
          const writes = [], deletes = [];
          for (const table of tables.filter((name) => pass > 0 || name !== "audit")) {
            const { columns } = await remote.execute(`SELECT * FROM ${table}`);
            const storedRows = new Map(
              (await readTable(queryRemote, table)).map((row) => [row[0], row]));
            for (const row of expectedRows[table]) {
              const storedRow = storedRows.get(row[0]);
              storedRows.delete(row[0]);
              if (!storedRow) {
                writes.push([`INSERT INTO ${table} VALUES (${row.map(() => "?")})`, row]);
              }
              storedRow?.forEach((value, index) => value === row[index] || writes.push(
                [`UPDATE ${table} SET ${columns[index]} = ? WHERE id IS ?`, [row[index], row[0]]]));
            }
            for (const id of storedRows.keys()) {
              deletes.push([`DELETE FROM ${table} WHERE id IS ?`, [id]]);
            }
          }
          await remote.migrate([...writes, ...deletes].map(([sql, args]) => ({ sql, args })));
        }
        replica = await openTurso({ authToken: tokens.data }, "new");""" + CHECK_SOURCE,
                       sql=sql, error="copy its changed rows")
