"""A push of @tursodatabase/sync that deletes a key and inserts it again is exact, or is refused."""

import os
import random

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import run_replica_script

pytestmark = needs_npm_packages

# Pushes each list of statements, and prints whether it was refused. A refusal must save nothing,
# and the documented remedy must then give the replica's rows. The statement "pull" calls pull().
SOURCE = """
    let batch = [], replicaCount = 0;
    const recordBatch = (target, options) => {
      if (isPush(options)) {
        batch = JSON.parse(Buffer.from(options.body)).requests[0].batch.steps.slice(2, -2).map(
          ({ stmt }) => `  ${stmt.sql.slice(0, 50)}: ${stmt.args.map(({ value }) => value)}`);
      }
      return fetch(target, options);
    };
    const readRows = async (query) => {
      const rows = [];
      for (const [name] of await query(`SELECT name FROM sqlite_schema
          WHERE type = 'table' AND name NOT LIKE '%turso%' AND name NOT LIKE 'sqlite%'`)) {
        for (const row of await query(`SELECT * FROM ${name}`)) {
          rows.push(JSON.stringify([name, ...row]));
        }
      }
      return rows.sort();
    };
    const openReplica = async () => {
      const replica = await openTurso({ fetch: recordBatch }, `r${replicaCount++}`);
      await replica.exec(`PRAGMA foreign_keys = ${parameters.has_foreign_keys ? 1 : 0}`);
      return replica;
    };
    const subtractRows = (rows, otherRows) => rows.filter((row) => !otherRows.includes(row));
    const copyChangedRows = async (oldRows, newRows) => {
      const deletes = [], updates = [], inserts = [];
      const parseRows = (rows) => rows.map((row) => JSON.parse(row));
      const addedRows = parseRows(subtractRows(newRows, oldRows));
      const listColumns = (table) => queryPrimary(
        `SELECT cid, name, pk FROM pragma_table_info('${table}')`);
      for (const [table, ...values] of parseRows(subtractRows(oldRows, newRows))) {
        const columns = (await listColumns(table)).slice(0, values.length);
        const primaryKey = columns.filter(([, , pk]) => pk);
        const key = primaryKey.length > 0 ? primaryKey : columns;
        const condition = key.map(([, name]) => `${name} IS ?`).join(" AND ");
        const args = key.map(([cid]) => values[cid]);
        const index = addedRows.findIndex(([name, ...newValues]) =>
          name === table && key.every(([cid]) => newValues[cid] === values[cid]));
        if (index < 0) {
          deletes.push({ sql: `DELETE FROM ${table} WHERE ${condition}`, args });
          continue;
        }
        const [[, ...newValues]] = addedRows.splice(index, 1);
        const changed = columns.filter(([cid]) => newValues[cid] !== values[cid]);
        updates.push({
          sql: `UPDATE ${table} SET ${changed.map(([, name]) => `${name} = ?`)} WHERE ${condition}`,
          args: [...changed.map(([cid]) => newValues[cid]), ...args] });
      }
      for (const [table, ...args] of addedRows) {
        const names = (await listColumns(table)).slice(0, args.length).map(([, name]) => name);
        inserts.push({ sql: `INSERT INTO ${table}(${names}) VALUES (${args.map(() => "?")})`,
                       args });
      }
      const statements = [...deletes, ...updates, ...inserts];
      for (const statement of statements) {
        statement.args = statement.args.map((arg) => Number.isInteger(arg) ? BigInt(arg) : arg);
      }
      const { rows: triggers } = await primary.execute(
        "SELECT name, sql FROM sqlite_schema WHERE type = 'trigger'");
      await primary.migrate([...triggers.map(({ name }) => `DROP TRIGGER "${name}"`),
                             ...statements, ...triggers.map(({ sql }) => sql)]);
    };
    let replica = await openReplica();
    const readReplicaRows = () => readRows((sql) => queryTurso(replica, sql));
    const pullCommit = async () => {
      await primary.executeMultiple("CREATE TABLE other(a); DROP TABLE other");
      await replica.pull();
    };
    for (const statements of parameters.pushes) {
      const previousRows = await readReplicaRows();
      for (const sql of statements) await (sql === "pull" ? pullCommit() : replica.exec(sql));
      const replicaRows = await readReplicaRows();
      if (parameters.remote_sql) await primary.executeMultiple(parameters.remote_sql);
      const remoteRows = parameters.remote_sql ? await readRows(queryPrimary) : previousRows;
      const expectedRows = parameters.merged_rows?.map((row) => JSON.stringify(row)) ?? replicaRows;
      const checkRows = async (rows) => assert.deepEqual(
        await readRows(queryPrimary), rows,
        [...previousRows, ...statements, ...batch, "expected", ...rows, "actual",
         ...await readRows(queryPrimary)].join("\\n"));
      const error = await replica.push().catch((error) => error);
      if (error) {
        assert.match(error.message, /the push .* reuses a .* new replica/,
                     [error, ...previousRows, ...statements, ...batch].join("\\n"));
        await checkRows(remoteRows);
        for (const sql of statements) if (sql.startsWith("CREATE")) await primary.execute(sql);
        await copyChangedRows(previousRows, replicaRows);
        await replica.close();
        replica = await openReplica();
      }
      await checkRows(expectedRows);
      console.log(error ? "refused" : "saved");
    }
    await pullCommit();
    assert.deepEqual(await readReplicaRows(), await readRows(queryPrimary))"""
SCHEMA = """CREATE TABLE parents(id INTEGER PRIMARY KEY, name UNIQUE COLLATE NOCASE);
    CREATE TABLE children(id INTEGER PRIMARY KEY, parent {});
    INSERT INTO parents VALUES (1, 'a'), (2, 'b'), (0, 'z');"""
ROWS_SQL = "INSERT INTO children VALUES (1, 1), (2, 2);"
NAME_ROWS_SQL = "INSERT INTO children VALUES (1, 'a'), (2, 'b');"
CASCADE_SCHEMA = SCHEMA.format("REFERENCES parents ON DELETE CASCADE") + ROWS_SQL
SET_NULL_SCHEMA = SCHEMA.format("REFERENCES parents ON DELETE SET NULL") + ROWS_SQL
NAME_SCHEMA = (SCHEMA.format("REFERENCES parents(name) ON DELETE CASCADE ON UPDATE CASCADE") +
               NAME_ROWS_SQL)
NESTED_SCHEMA = CASCADE_SCHEMA + """
    CREATE TABLE toys(id INTEGER PRIMARY KEY, child REFERENCES children ON DELETE CASCADE);
    INSERT INTO toys VALUES (1, 2);"""
TRIGGER_SQL = """CREATE TRIGGER remove AFTER DELETE ON parents
    BEGIN DELETE FROM children WHERE parent = old.id; END"""
TRIGGER_SCHEMA = SCHEMA.format("") + ROWS_SQL + TRIGGER_SQL
DELETE_SQL = "DELETE FROM parents WHERE id = 2;"
INSERT_SQL = "INSERT INTO parents(name) VALUES ('c');"
REUSE_SQL = DELETE_SQL + INSERT_SQL
REPLACE_SQL = "REPLACE INTO parents VALUES (2, 'c');"
REPLACED_ROWS = [["parents", 0, "z"], ["parents", 1, "a"], ["parents", 2, "c"]]
UPSERT_SQL = "INSERT INTO parents VALUES (2, 'c') ON CONFLICT(id) DO UPDATE SET id = 2, name = 'c';"
UPSERT_CHILD_SQL = "INSERT INTO children VALUES (2, {0}) ON CONFLICT(id) DO UPDATE SET parent = {0}"
COMPOSITE_SCHEMA = """
    CREATE TABLE parents(a, b, PRIMARY KEY(a, b)); INSERT INTO parents VALUES (1, 1), (1, 2);
    CREATE TABLE children(id INTEGER PRIMARY KEY, a, b,
                          FOREIGN KEY(a, b) REFERENCES parents ON DELETE SET NULL);
    INSERT INTO children VALUES (1, 1, 1)"""
COMPOSITE_DELETE_SQL = "DELETE FROM parents WHERE b = 1;"
CHILD_TRIGGER_SCHEMA = CASCADE_SCHEMA + """
    CREATE TABLE files(id INTEGER PRIMARY KEY); INSERT INTO files VALUES (2);
    CREATE TRIGGER remove AFTER DELETE ON children BEGIN DELETE FROM files WHERE id = old.id; END"""
# The schema, whether the replica has foreign keys, and its statements.
REFUSED_CASES = {
    "reused_rowid": (CASCADE_SCHEMA, True, REUSE_SQL),
    "reused_rowid_set_null": (SET_NULL_SCHEMA, True, REUSE_SQL),
    "reused_rowid_trigger": (CASCADE_SCHEMA + TRIGGER_SQL, False, REUSE_SQL),
    "reused_rowid_unique_child": (
        CASCADE_SCHEMA + "CREATE UNIQUE INDEX single ON children(parent)", True,
        REUSE_SQL + "INSERT INTO children VALUES (7, 2)"),
    "reused_rowid_after_ddl": (CASCADE_SCHEMA, True, DELETE_SQL, "CREATE TABLE added(a)",
                               INSERT_SQL),
    "reused_new_rowid_after_ddl": (
        CASCADE_SCHEMA, True, "CREATE TABLE added(a)", "INSERT INTO added VALUES (1)", INSERT_SQL,
        "INSERT INTO children VALUES (3, 3); DELETE FROM parents WHERE id = 3", INSERT_SQL),
    "reused_rowid_after_move_out": (CASCADE_SCHEMA + "INSERT INTO children VALUES (3, 2)", True,
                                    "UPDATE children SET parent = 1 WHERE id = 3", REUSE_SQL),
    "reused_rowid_after_move_in": (CASCADE_SCHEMA, True, "UPDATE children SET parent = 2",
                                   REUSE_SQL),
    "reused_child_rowid": (NESTED_SCHEMA, True,
                           REUSE_SQL + "INSERT INTO children(parent) VALUES (2)"),
    "reused_child_key": (NESTED_SCHEMA, True, DELETE_SQL + "INSERT INTO children VALUES (2, 1)"),
    "update_before_its_insert": (
        NESTED_SCHEMA + """CREATE TRIGGER move AFTER INSERT ON children
          BEGIN UPDATE children SET parent = 1 WHERE id = new.id; END""", True,
        REUSE_SQL + "INSERT INTO children(parent) VALUES (2)"),
    "replacement": (CASCADE_SCHEMA, False, REPLACE_SQL),
    "replacement_set_null": (SET_NULL_SCHEMA, False, REPLACE_SQL),
    "replacement_with_keys": (CASCADE_SCHEMA, True, REPLACE_SQL),
    "replacement_by_name": (NAME_SCHEMA, False, "REPLACE INTO parents VALUES (7, 'B')"),
    "replacement_of_child": (NESTED_SCHEMA, False,
                             REPLACE_SQL + "REPLACE INTO children VALUES (2, 2)"),
    "replacement_of_child_with_trigger": (CHILD_TRIGGER_SCHEMA, False,
                                          REPLACE_SQL + "REPLACE INTO children VALUES (2, 2)"),
    "replacement_deletes_one_child": (
        CASCADE_SCHEMA + "INSERT INTO children VALUES (3, 2)", False,
        f"{DELETE_SQL} DELETE FROM children WHERE id = 3; {INSERT_SQL}"),
    "replacement_of_two_rows": (TRIGGER_SCHEMA, False, "REPLACE INTO parents VALUES (2, 'z')"),
    "replacement_of_other_row": (TRIGGER_SCHEMA, False, "REPLACE INTO parents VALUES (0, 'b')"),
    "replacement_with_insert_trigger": (TRIGGER_SCHEMA + """;
        CREATE TRIGGER normalize AFTER INSERT ON parents
          BEGIN UPDATE parents SET name = upper(new.name) WHERE id = new.id; END""", False,
                                        REPLACE_SQL),
    "child_with_key_of_parent": (SCHEMA.format("") + """
        CREATE TABLE profiles(id INTEGER PRIMARY KEY REFERENCES parents ON DELETE CASCADE);
        INSERT INTO profiles VALUES (2)""", False, REPLACE_SQL),
    "upsert": (CASCADE_SCHEMA, True, UPSERT_SQL),
    "upsert_before_pull": (CASCADE_SCHEMA, True, UPSERT_SQL.replace("id = 2, ", ""), "pull"),
    "upsert_before_rename": (NAME_SCHEMA, True, UPSERT_SQL.replace(", name = 'c'", ""),
                             "UPDATE parents SET name = 'c' WHERE id = 2"),
    "upsert_before_delete": (
        NESTED_SCHEMA + "DELETE FROM toys; INSERT INTO parents VALUES (3, 'd')", True, UPSERT_SQL,
        "INSERT INTO toys VALUES (2, 2)", "DELETE FROM parents WHERE id >= 2"),
    "upsert_of_child": (NESTED_SCHEMA, False, REPLACE_SQL, UPSERT_CHILD_SQL.format(2)),
    "upsert_moves_child": (NESTED_SCHEMA, False, DELETE_SQL, UPSERT_CHILD_SQL.format(1)),
    "upsert_of_child_with_trigger": (CHILD_TRIGGER_SCHEMA, False, DELETE_SQL,
                                     UPSERT_CHILD_SQL.format(1)),
    "updated_child": (NESTED_SCHEMA, False, REPLACE_SQL + "UPDATE children SET parent = 1"),
    "detached_child": (CASCADE_SCHEMA, False, DELETE_SQL + "UPDATE children SET parent = NULL"),
    "recreated_child": (SCHEMA.format("REFERENCES parents ON DELETE CASCADE, body") + """
        INSERT INTO children VALUES (2, 2, 'old');
        CREATE TRIGGER add_child AFTER INSERT ON parents
          BEGIN INSERT OR IGNORE INTO children VALUES (new.id, new.id, ''); END""", True,
                        DELETE_SQL + "INSERT INTO parents VALUES (4, 'd'), (2, 'e'), (5, 'f')",
                        "UPDATE children SET parent = 1 WHERE id = 2"),
    "part_of_key": (COMPOSITE_SCHEMA, False, COMPOSITE_DELETE_SQL + "UPDATE children SET b = 2"),
    "part_of_null_key": (COMPOSITE_SCHEMA, True,
                         COMPOSITE_DELETE_SQL + "UPDATE children SET b = 2"),
    "part_of_reused_key": (COMPOSITE_SCHEMA, True, COMPOSITE_DELETE_SQL,
                           "UPDATE children SET a = 1; INSERT INTO parents VALUES (1, 1)"),
    "own_child_table": (
        """CREATE TABLE children(id TEXT PRIMARY KEY, parent REFERENCES children ON DELETE CASCADE);
        INSERT INTO children VALUES ('a', NULL), ('b', 'a'), ('c', 'b')""", False,
        "REPLACE INTO children VALUES ('b', 'a')"),
    "inserting_trigger": (SCHEMA.format("") + """CREATE TABLE trash(name TEXT PRIMARY KEY);
        CREATE TRIGGER keep AFTER DELETE ON parents BEGIN INSERT INTO trash VALUES (old.name); END
        """, False, REUSE_SQL),
    "parent_deleted_by_trigger": (CASCADE_SCHEMA + """
        CREATE TABLE accounts(id INTEGER PRIMARY KEY); INSERT INTO accounts VALUES (2);
        CREATE TRIGGER remove AFTER DELETE ON accounts
          BEGIN DELETE FROM parents WHERE id = old.id; END""", False,
                                  "DELETE FROM accounts; UPDATE children SET parent = 1"),
    "child_updated_before_its_trigger": (CASCADE_SCHEMA + """
        ALTER TABLE children ADD COLUMN body; CREATE TABLE trash(id INTEGER PRIMARY KEY, body);
        CREATE TRIGGER keep AFTER DELETE ON children
          BEGIN REPLACE INTO trash VALUES (old.id, old.body); END""", True, UPSERT_SQL,
                                         "UPDATE children SET body = 'new' WHERE id = 2",
                                         "DELETE FROM children WHERE id = 2"),
    "set_default_of_primary_key": (SCHEMA.format("") + """
        CREATE TABLE members(parent DEFAULT 1 REFERENCES parents ON DELETE SET DEFAULT, team,
                             PRIMARY KEY(parent, team));
        INSERT INTO members VALUES (2, 'x')""", False, DELETE_SQL + "DELETE FROM members"),
    "null_child_key": (SCHEMA.format("") + """
        CREATE TABLE posts(id INT PRIMARY KEY, parent REFERENCES parents ON DELETE CASCADE);
        INSERT INTO posts VALUES (NULL, 2)""", True, UPSERT_SQL,
                       "INSERT INTO posts VALUES (NULL, 1)"),
    "trigger_of_replacement": (TRIGGER_SCHEMA, False, REPLACE_SQL),
    "trigger_of_reused_rowid": (TRIGGER_SCHEMA, False, REUSE_SQL),
}
SAVED_CASES = {
    "trigger_before_other_change": (
        TRIGGER_SCHEMA, False, f"{DELETE_SQL} UPDATE parents SET name = id; {INSERT_SQL}"),
    "trigger_before_other_delete": (
        TRIGGER_SCHEMA.replace("UNIQUE", ""), False,
        f"{DELETE_SQL} DELETE FROM parents WHERE id = 0; {INSERT_SQL}"),
    "trigger_without_write": (TRIGGER_SCHEMA, False, "REPLACE INTO parents VALUES (0, 'c')"),
    "no_child": (CASCADE_SCHEMA, False, "REPLACE INTO parents VALUES (0, 'c')"),
    "other_key": (CASCADE_SCHEMA, True, DELETE_SQL + "INSERT INTO parents VALUES (3, 'c')"),
    "deleted_again": (CASCADE_SCHEMA, True, REUSE_SQL + DELETE_SQL),
    "transaction": (NESTED_SCHEMA, True, f"BEGIN; {REUSE_SQL} COMMIT"),
    "reused_leaf_rowid": (CASCADE_SCHEMA, True,
                          REUSE_SQL + "INSERT INTO children(parent) VALUES (2)"),
    "update_before_omitted_cascade": (CASCADE_SCHEMA + """
        CREATE TABLE toys(id INTEGER PRIMARY KEY, child REFERENCES children ON DELETE CASCADE,
                          owner REFERENCES parents ON DELETE SET NULL);
        INSERT INTO toys VALUES (1, 2, 1), (2, 2, NULL);
        INSERT INTO children VALUES (-1, 0), (-2, 0), (-3, 0), (-4, 0)""", True,
                                      "DELETE FROM parents"),
    "part_of_deleted_key": (COMPOSITE_SCHEMA, True,
                            COMPOSITE_DELETE_SQL + "UPDATE children SET a = 1"),
    "updated_child_set_null": (SET_NULL_SCHEMA, False,
                               REPLACE_SQL + "UPDATE children SET parent = 1"),
    "replaced_child": (CASCADE_SCHEMA, False, REPLACE_SQL + "REPLACE INTO children VALUES (2, 2)"),
}

RANDOM_SCHEMA = """
    CREATE TABLE parents(id {key_type} PRIMARY KEY, name, code UNIQUE);
    CREATE TABLE children(id INTEGER PRIMARY KEY,
      parent {key_type} REFERENCES parents ON DELETE {action}, name);
    CREATE TABLE toys(id INTEGER PRIMARY KEY, child REFERENCES children ON DELETE {toy_action});
    CREATE TABLE labels(id {key_type} PRIMARY KEY, name);
    CREATE TABLE files(id INTEGER PRIMARY KEY);
    CREATE TABLE projects(team, number, PRIMARY KEY(team, number));
    CREATE TABLE tasks(id INTEGER PRIMARY KEY, team, number,
      FOREIGN KEY(team, number) REFERENCES projects ON DELETE {toy_action})"""
# Their writes depend only on the current rows, so a REPLACE and an update give the same result.
RANDOM_TRIGGERS = [
    "AFTER INSERT ON children BEGIN UPDATE children SET name = replace(new.name, ' ', '-') "
    "WHERE id = new.id AND new.name LIKE '% %'; END",
    "AFTER DELETE ON parents BEGIN DELETE FROM labels WHERE id = old.id; END",
    "AFTER DELETE ON children BEGIN DELETE FROM files WHERE id = old.id; END",
    "AFTER INSERT ON parents WHEN new.id + 0 < 9 AND new.name NOT LIKE 'upsert%' "
    "BEGIN INSERT INTO children VALUES (new.id, new.id, '') ON CONFLICT DO NOTHING; END"]


def generate_statement(generator: random.Random, name: str, has_foreign_keys: bool) -> str:
    """The statement leaves no orphan, also without foreign keys."""
    def select_rows() -> str:
        return f"id % 4 {generator.choice(['=', '=', '>='])} {generator.randrange(4)}"

    key = generator.randint(1, 4)
    insert_parent = f"INSERT OR IGNORE INTO parents VALUES ({key}, '{name}', '{name}')"
    insert_children = (f"INSERT INTO children(parent, name) SELECT id, '{name} c' FROM parents "
                       f"WHERE {select_rows()}")
    delete_parents = f"DELETE FROM parents WHERE {select_rows()}"
    delete_children = f"DELETE FROM children WHERE {select_rows()}"
    delete_projects = f"DELETE FROM projects WHERE number = {key}"
    upsert_children = ("INSERT INTO children SELECT id, (SELECT max(id) FROM parents), name "
                       "FROM children WHERE {} ON CONFLICT(id) DO UPDATE SET "
                       "parent = excluded.parent")
    if not has_foreign_keys:
        is_orphan = "parent NOT IN (SELECT id FROM parents)"
        delete_projects += (f"; UPDATE tasks SET number = (SELECT max(number) FROM projects) "
                            f"WHERE number = {key}")
        delete_toys = "; DELETE FROM toys WHERE child NOT IN (SELECT id FROM children)"
        delete_children += delete_toys
        delete_parents += generator.choice([
            f"; DELETE FROM children WHERE {is_orphan}{delete_toys}",
            f"; UPDATE children SET parent = NULL WHERE {is_orphan}",
            "; " + upsert_children.format(is_orphan)])
    return generator.choice([
        insert_parent, insert_parent, insert_children, insert_children, delete_parents,
        delete_children, f"DELETE FROM parents WHERE id = {key}; {insert_parent}",
        f"INSERT INTO toys(child) SELECT id FROM children WHERE {select_rows()}",
        f"INSERT OR IGNORE INTO labels VALUES ({key}, '{name}')",
        f"INSERT OR IGNORE INTO files SELECT id FROM children WHERE {select_rows()}",
        f"INSERT OR IGNORE INTO projects VALUES (1, {key}); "
        f"INSERT INTO tasks(team, number) VALUES (1, {key})",
        delete_projects, f"{delete_projects}; UPDATE tasks SET team = 1 WHERE {select_rows()}",
        upsert_children.format(select_rows()),
        f"REPLACE INTO parents VALUES ({key}, '{name}', '{name}')",
        f"INSERT OR IGNORE INTO parents VALUES (9, '', '{name}'); REPLACE INTO parents "
        f"SELECT id, '{name}', '{name}' FROM parents WHERE id = {key}",
        f"REPLACE INTO children SELECT id, parent, '{name}' FROM children WHERE {select_rows()}",
        f"INSERT INTO parents VALUES ({key}, 'upsert {name}', '{name}') "
        "ON CONFLICT(id) DO UPDATE SET id = excluded.id, name = excluded.name",
        f"UPDATE children SET name = '{name}' WHERE {select_rows()}",
        f"UPDATE children SET parent = (SELECT max(id) FROM parents) WHERE {select_rows()}"])


@pytest.mark.parametrize("case_name", REFUSED_CASES | SAVED_CASES)
def test_push_is_refused_only_if_ambiguous(deployment: Deployment, case_name: str) -> None:
    schema, has_foreign_keys, *statements = (REFUSED_CASES | SAVED_CASES)[case_name]
    output = run_replica_script(deployment, schema, SOURCE, pushes=[statements],
                                has_foreign_keys=has_foreign_keys)
    assert output.split() == ["refused" if case_name in REFUSED_CASES else "saved"]


def test_remedy_keeps_rows_of_other_client(deployment: Deployment) -> None:
    output = run_replica_script(
        deployment, CASCADE_SCHEMA + TRIGGER_SQL, SOURCE, pushes=[[REPLACE_SQL]],
        remote_sql="INSERT INTO children VALUES (9, 2)",
        merged_rows=[["children", 1, 1], ["children", 2, 2], ["children", 9, 2], *REPLACED_ROWS])
    assert output.split() == ["refused"]


def test_remedy_keeps_column_of_other_client(deployment: Deployment) -> None:
    output = run_replica_script(
        deployment, CASCADE_SCHEMA + "ALTER TABLE children ADD COLUMN body", SOURCE,
        pushes=[["UPDATE children SET parent = 0 WHERE id = 1", REUSE_SQL]], has_foreign_keys=True,
        remote_sql="UPDATE children SET body = 'remote' WHERE id = 1",
        merged_rows=[["children", 1, 0, "remote"], *REPLACED_ROWS])
    assert output.split() == ["refused"]


def test_cascade_keeps_column_that_replica_lacks(deployment: Deployment) -> None:
    output = run_replica_script(
        deployment, CASCADE_SCHEMA, SOURCE, pushes=[[UPSERT_SQL, UPSERT_CHILD_SQL.format(1)]],
        has_foreign_keys=True,
        remote_sql="ALTER TABLE children ADD COLUMN body; UPDATE children SET body = 'remote'",
        merged_rows=[["children", 1, 1, "remote"], ["children", 2, 1, "remote"], *REPLACED_ROWS])
    assert output.split() == ["refused"]


@pytest.mark.parametrize("seed", range(int(os.environ.get("PUSH_SEED_COUNT", "6"))))
def test_random_push_with_reused_keys_is_exact(deployment: Deployment, seed: int) -> None:
    generator = random.Random(seed)
    has_foreign_keys = seed % 2 == 0
    actions = ["CASCADE", "CASCADE", "SET NULL"]
    schema = RANDOM_SCHEMA.format(key_type=generator.choice(["INTEGER", "INTEGER", "TEXT"]),
                                  action=generator.choice(actions),
                                  toy_action=generator.choice(actions))
    schema += "".join(f"; CREATE TRIGGER t{index} {trigger}"
                      for index, trigger in enumerate(RANDOM_TRIGGERS) if generator.random() < 0.4)
    pushes = []
    for push_index in range(40):
        statements = [generate_statement(generator, f"n{push_index}.{index}", has_foreign_keys)
                      for index in range(generator.randint(1, 5))]
        pushes.append(["BEGIN", *statements, "COMMIT"] if generator.random() < 0.3 else statements)
        # A pull repeats the changes without foreign keys, and would leave orphans on the replica.
        if not has_foreign_keys and generator.random() < 0.2:
            pushes[-1].append("pull")
    output = run_replica_script(deployment, schema, SOURCE, pushes=pushes,
                                has_foreign_keys=has_foreign_keys)
    print(output.count("refused"), "pushes were refused")
    assert output.count("saved") >= len(pushes) / 3
