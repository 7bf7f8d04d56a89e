"""A push of @tursodatabase/sync that deletes a key and inserts it again is exact, or is refused."""

import os
import random

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import run_replica_script

pytestmark = needs_npm_packages

# Pushes each list of statements, and prints whether it was refused. A refusal must save nothing,
# and its documented remedy must then give the replica's rows.
SOURCE = """
    let batch = [], remedy = null;
    const recordBatch = (target, options) => {
      if (isPush(options)) {
        batch = JSON.parse(Buffer.from(options.body)).requests[0].batch.steps.slice(2, -2).map(
          ({ stmt }) => `  ${stmt.sql.slice(0, 50)}: ${stmt.args.map(({ value }) => value)}`);
      }
      return fetch(target, options);
    };
    const transform = ({ tableName, changeType, before }) => {
      if (changeType !== "delete" || !remedy?.tables.includes(tableName)) return null;
      const stmt = { sql: `DELETE FROM main.${tableName} WHERE id = ?`, values: [before.id] };
      return { operation: remedy.operation, stmt };
    };
    const readRows = async (query) => {
      const rows = [];
      for (const [name] of await query(`SELECT name FROM sqlite_schema
          WHERE type = 'table' AND name NOT LIKE '%turso%' AND name NOT LIKE 'sqlite%'`)) {
        for (const row of await query(`SELECT * FROM ${name}`)) {
          rows.push(name + JSON.stringify(row));
        }
      }
      return rows.sort();
    };
    const replica = await openTurso({
      fetch: recordBatch, transform: parameters.remedy?.tables && transform });
    await replica.exec(`PRAGMA foreign_keys = ${parameters.has_foreign_keys ? 1 : 0}`);
    const readReplicaRows = () => readRows((sql) => queryTurso(replica, sql));
    for (const statements of parameters.pushes) {
      const previousRows = await readReplicaRows();
      for (const sql of statements) await replica.exec(sql);
      const expectedRows = await readReplicaRows();
      const checkRows = async (rows) => assert.deepEqual(
        await readRows(queryPrimary), rows,
        [...previousRows, ...statements, ...batch, "expected", ...rows, "actual",
         ...await readRows(queryPrimary)].join("\\n"));
      const error = await replica.push().catch((error) => error);
      if (error) {
        assert.match(error.message, /deletes the row .* reuses a deleted key.* transform/,
                     [error, ...previousRows, ...statements, ...batch].join("\\n"));
        await checkRows(previousRows);
        remedy = parameters.remedy;
        if (remedy.sql) await replica.exec(remedy.sql);
        if (remedy.remote_sql) await primary.execute(remedy.remote_sql);
        await replica.push();
        remedy = null;
      }
      await checkRows(expectedRows);
      console.log(error ? "refused" : "saved");
    }
    await primary.execute("CREATE TABLE other(a)");
    await replica.pull();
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
UPSERT_SQL = "INSERT INTO parents VALUES (2, 'c') ON CONFLICT(id) DO UPDATE SET id = 2, name = 'c';"
UPDATE_REMEDY = {"sql": "UPDATE children SET parent = parent"}
REWRITE_REMEDY = {"tables": ["parents"], "operation": "rewrite"}
REMOTE_REMEDY = {"remote_sql": DELETE_SQL}
SKIP_REMEDY = {"tables": ["parents"], "operation": "skip"}
# The schema, whether the replica has foreign keys, its SQL, and the remedy if the push is refused.
CASES = {
    "reused_rowid": (CASCADE_SCHEMA, True, REUSE_SQL, REWRITE_REMEDY),
    "reused_rowid_set_null": (SET_NULL_SCHEMA, True, REUSE_SQL, REWRITE_REMEDY),
    "reused_rowid_trigger": (CASCADE_SCHEMA + TRIGGER_SQL, False, REUSE_SQL, REWRITE_REMEDY),
    "reused_rowid_unique_child": (
        CASCADE_SCHEMA + "CREATE UNIQUE INDEX single ON children(parent)", True,
        REUSE_SQL + "INSERT INTO children VALUES (7, 2)", REWRITE_REMEDY),
    "reused_rowid_after_ddl": (CASCADE_SCHEMA, True,
                               f"{DELETE_SQL} CREATE TABLE added(a); {INSERT_SQL}", REMOTE_REMEDY),
    "reused_rowid_remote": (SET_NULL_SCHEMA, True, REUSE_SQL, REMOTE_REMEDY),
    "replacement": (CASCADE_SCHEMA, False, REPLACE_SQL, UPDATE_REMEDY),
    "replacement_skipped": (CASCADE_SCHEMA, False, REPLACE_SQL, SKIP_REMEDY),
    "replacement_set_null": (SET_NULL_SCHEMA, False, REPLACE_SQL, UPDATE_REMEDY),
    "replacement_with_keys": (CASCADE_SCHEMA, True, REPLACE_SQL, REWRITE_REMEDY),
    "replacement_by_name": (NAME_SCHEMA, False, "REPLACE INTO parents VALUES (7, 'B')",
                            UPDATE_REMEDY),
    "replacement_of_child": (NESTED_SCHEMA, False,
                             REPLACE_SQL + "REPLACE INTO children VALUES (2, 2)",
                             {"sql": "UPDATE toys SET child = child"}),
    "replacement_deletes_one_child": (
        CASCADE_SCHEMA + "INSERT INTO children VALUES (3, 2)", False,
        f"{DELETE_SQL} DELETE FROM children WHERE id = 3; {INSERT_SQL}", UPDATE_REMEDY),
    "upsert": (CASCADE_SCHEMA, True, UPSERT_SQL, UPDATE_REMEDY),
    "upsert_before_rename": (NAME_SCHEMA, True,
                             UPSERT_SQL.replace(", name = 'c'", "") +
                             "UPDATE parents SET name = 'c' WHERE id = 2", None),
    "own_child_table": (
        """CREATE TABLE children(id TEXT PRIMARY KEY, parent REFERENCES children ON DELETE CASCADE);
        INSERT INTO children VALUES ('a', NULL), ('b', 'a'), ('c', 'b')""", False,
        "REPLACE INTO children VALUES ('b', 'a')", UPDATE_REMEDY),
    "inserting_trigger": (SCHEMA.format("") + """CREATE TABLE trash(name TEXT PRIMARY KEY);
        CREATE TRIGGER keep AFTER DELETE ON parents BEGIN INSERT INTO trash VALUES (old.name); END
        """, False, REUSE_SQL, REMOTE_REMEDY),
    "trigger_of_replacement": (TRIGGER_SCHEMA, False, REPLACE_SQL, SKIP_REMEDY),
    "trigger_of_reused_rowid": (TRIGGER_SCHEMA, False, REUSE_SQL, REWRITE_REMEDY),
    "trigger_before_other_change": (
        TRIGGER_SCHEMA, False, f"{DELETE_SQL} UPDATE parents SET name = id; {INSERT_SQL}", None),
    "trigger_without_write": (TRIGGER_SCHEMA, False, "REPLACE INTO parents VALUES (0, 'c')", None),
    "no_child": (CASCADE_SCHEMA, False, "REPLACE INTO parents VALUES (0, 'c')", None),
    "other_key": (CASCADE_SCHEMA, True, DELETE_SQL + "INSERT INTO parents VALUES (3, 'c')", None),
    "deleted_again": (CASCADE_SCHEMA, True, REUSE_SQL + DELETE_SQL, None),
    "transaction": (NESTED_SCHEMA, True, f"BEGIN; {REUSE_SQL} COMMIT", None),
    "reused_child_rowid": (NESTED_SCHEMA, True,
                           REUSE_SQL + "INSERT INTO children(parent) VALUES (2)", None),
    "update_before_its_insert": (
        NESTED_SCHEMA + """CREATE TRIGGER move AFTER INSERT ON children
          BEGIN UPDATE children SET parent = 1 WHERE id = new.id; END""", True,
        REUSE_SQL + "INSERT INTO children(parent) VALUES (2)", None),
    "update_before_omitted_cascade": (CASCADE_SCHEMA + """
        CREATE TABLE toys(id INTEGER PRIMARY KEY, child REFERENCES children ON DELETE CASCADE,
                          owner REFERENCES parents ON DELETE SET NULL);
        INSERT INTO toys VALUES (1, 2, 1), (2, 2, NULL);
        INSERT INTO children VALUES (-1, 0), (-2, 0), (-3, 0), (-4, 0)""", True,
                                      "DELETE FROM parents", None),
    "part_of_key": (
        """CREATE TABLE parents(a, b, PRIMARY KEY(a, b)); INSERT INTO parents VALUES (1, 1), (1, 2);
        CREATE TABLE children(id INTEGER PRIMARY KEY, a, b,
                              FOREIGN KEY(a, b) REFERENCES parents ON DELETE SET NULL);
        INSERT INTO children VALUES (1, 1, 1)""", False,
        "DELETE FROM parents WHERE b = 1; UPDATE children SET b = 2", None),
    "updated_child": (NESTED_SCHEMA, False, REPLACE_SQL + "UPDATE children SET parent = 1", None),
    "replaced_child": (CASCADE_SCHEMA, False,
                       REPLACE_SQL + "REPLACE INTO children VALUES (2, 2)", None),
}

RANDOM_SCHEMA = """
    CREATE TABLE parents(id {key_type} PRIMARY KEY, name);
    CREATE TABLE children(id INTEGER PRIMARY KEY,
      parent {key_type} REFERENCES parents ON DELETE {action}, name);
    CREATE TABLE toys(id INTEGER PRIMARY KEY, child REFERENCES children ON DELETE {toy_action});
    CREATE TABLE labels(id {key_type} PRIMARY KEY, name)"""
# Their writes depend only on the current rows, so a REPLACE and an update give the same result.
RANDOM_TRIGGERS = [
    "AFTER INSERT ON children BEGIN UPDATE children SET name = replace(new.name, ' ', '-') "
    "WHERE id = new.id AND new.name LIKE '% %'; END",
    "AFTER DELETE ON parents BEGIN DELETE FROM labels WHERE id = old.id; END"]


def generate_statement(generator: random.Random, name: str, has_foreign_keys: bool) -> str:
    """The statement leaves no orphan, also without foreign keys."""
    def select_rows() -> str:
        return f"id % 4 {generator.choice(['=', '=', '>='])} {generator.randrange(4)}"

    key = generator.randint(1, 4)
    insert_parent = f"INSERT OR IGNORE INTO parents VALUES ({key}, '{name}')"
    insert_children = (f"INSERT INTO children(parent, name) SELECT id, '{name} c' FROM parents "
                       f"WHERE {select_rows()}")
    delete_parents = f"DELETE FROM parents WHERE {select_rows()}"
    delete_children = f"DELETE FROM children WHERE {select_rows()}"
    if not has_foreign_keys:
        delete_toys = "; DELETE FROM toys WHERE child NOT IN (SELECT id FROM children)"
        delete_children += delete_toys
        delete_parents += generator.choice([
            f"; DELETE FROM children WHERE parent NOT IN (SELECT id FROM parents){delete_toys}",
            "; UPDATE children SET parent = NULL WHERE parent NOT IN (SELECT id FROM parents)"])
    return generator.choice([
        insert_parent, insert_parent, insert_children, insert_children, delete_parents,
        delete_children, f"DELETE FROM parents WHERE id = {key}; {insert_parent}",
        f"INSERT INTO toys(child) SELECT id FROM children WHERE {select_rows()}",
        f"INSERT OR IGNORE INTO labels VALUES ({key}, '{name}')",
        f"REPLACE INTO parents VALUES ({key}, '{name}')",
        f"REPLACE INTO children SELECT id, parent, '{name}' FROM children WHERE {select_rows()}",
        f"INSERT INTO parents VALUES ({key}, '{name}') "
        "ON CONFLICT(id) DO UPDATE SET id = excluded.id, name = excluded.name",
        f"UPDATE children SET name = '{name}' WHERE {select_rows()}",
        f"UPDATE children SET parent = (SELECT max(id) FROM parents) WHERE {select_rows()}"])


@pytest.mark.parametrize("case_name", CASES)
def test_push_is_refused_only_if_ambiguous(deployment: Deployment, case_name: str) -> None:
    schema, has_foreign_keys, sql, remedy = CASES[case_name]
    output = run_replica_script(deployment, schema, SOURCE, pushes=[[sql]], remedy=remedy,
                                has_foreign_keys=has_foreign_keys)
    assert output.split() == ["refused" if remedy else "saved"]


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
    # The rewritten statements run all actions and triggers, and the others restore what remains.
    remedy = {"tables": ["parents", "children"], "operation": "rewrite", "sql": """
        UPDATE children SET parent = parent; UPDATE toys SET child = child;
        REPLACE INTO labels SELECT * FROM labels"""}
    output = run_replica_script(deployment, schema, SOURCE, pushes=pushes, remedy=remedy,
                                has_foreign_keys=has_foreign_keys)
    print(output.count("refused"), "pushes were refused")
    assert output.count("saved") >= len(pushes) / 3
