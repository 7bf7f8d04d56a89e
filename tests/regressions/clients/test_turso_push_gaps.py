"""Valid pushes of @tursodatabase/sync that resemble unsafe ones."""

import pytest

from support.deployment import Deployment
from support.replicas import run_replica_script

SCHEMA = """CREATE TABLE parents(id INTEGER PRIMARY KEY, name);
    CREATE TABLE children(id INTEGER PRIMARY KEY, parent REFERENCES parents ON DELETE {});
    INSERT INTO parents VALUES (1, 'a'), (2, 'b'); INSERT INTO children VALUES (1, 1), (2, 2);"""
CASCADE_SCHEMA = SCHEMA.format("CASCADE")
DELETE_SQL = "DELETE FROM parents WHERE id = 2"
REUSE_STATEMENTS = [DELETE_SQL, "INSERT INTO parents(name) VALUES ('c')"]
KEYS_ON_SQL = "PRAGMA foreign_keys = ON"
REUSE_CASES = {
    "set_null": (SCHEMA.format("SET NULL"), [KEYS_ON_SQL, *REUSE_STATEMENTS]),
    "trigger": (CASCADE_SCHEMA + """CREATE TRIGGER remove AFTER DELETE ON parents
        BEGIN DELETE FROM children WHERE parent = old.id; END""", REUSE_STATEMENTS),
    "unique_child": (CASCADE_SCHEMA + "CREATE UNIQUE INDEX single ON children(parent)",
                     [KEYS_ON_SQL, *REUSE_STATEMENTS, "INSERT INTO children VALUES (7, 2)"]),
}
CASES = {
    "dropped_child": (CASCADE_SCHEMA, [KEYS_ON_SQL, *REUSE_STATEMENTS, "DROP TABLE children",
                                       "CREATE TABLE children(name)"]),
    "recreated_child": (CASCADE_SCHEMA, [
        KEYS_ON_SQL, DELETE_SQL, "DROP TABLE children",
        "CREATE TABLE children(code TEXT PRIMARY KEY, rank)",
        "INSERT INTO children VALUES ('a', 1)", "UPDATE children SET rank = 2"]),
    "idempotent_trigger": (CASCADE_SCHEMA + """CREATE TRIGGER slug AFTER INSERT ON parents
        BEGIN UPDATE parents SET name = replace(new.name, ' ', '-') WHERE id = new.id; END""",
                           ["INSERT INTO parents VALUES (3, 'a b')"]),
}
SOURCE = """
const replica = await openTurso();
for (const sql of parameters.statements) {
  await replica.exec(sql);
  if (parameters.pushes_each_statement) await replica.push();
}
const expectedRows = await queryTurso(replica, "SELECT * FROM children");
await replica.push();
await checkPrimary("SELECT * FROM children", expectedRows)"""


@pytest.mark.parametrize("case_name", CASES)
def test_valid_push_is_saved_exactly(deployment: Deployment, case_name: str) -> None:
    schema, statements = CASES[case_name]
    run_replica_script(deployment, schema, SOURCE, statements=statements)


@pytest.mark.parametrize("case_name", REUSE_CASES)
def test_push_before_reuse_of_rowid_is_exact(deployment: Deployment, case_name: str) -> None:
    schema, statements = REUSE_CASES[case_name]
    run_replica_script(deployment, schema, SOURCE, statements=statements,
                       pushes_each_statement=True)


KEYLESS_CHILD_SCHEMA = CASCADE_SCHEMA + """
    CREATE TABLE tags(parent REFERENCES parents ON DELETE CASCADE, name);
    INSERT INTO tags VALUES (2, 'a'), (2, 'b'), (1, 'c')"""


def test_push_saves_cascade_in_table_without_key(deployment: Deployment) -> None:
    run_replica_script(deployment, KEYLESS_CHILD_SCHEMA, SOURCE,
                       statements=[KEYS_ON_SQL, DELETE_SQL])


def test_transform_skips_cascade_in_table_without_key(deployment: Deployment) -> None:
    run_replica_script(deployment, KEYLESS_CHILD_SCHEMA, """
        let replica = await openTurso();
        await replica.exec(parameters.sql);
        await assert.rejects(replica.push(), /tags.*transform.*skip the rows of a foreign key/);
        await replica.close();
        replica = await openTurso({ transform: ({ tableName, changeType }) =>
          tableName === "tags" && changeType === "delete" ? { operation: "skip" } : null });
        await replica.push();
        await checkPrimary("SELECT * FROM tags", [[1, "c"]])""", sql=f"{KEYS_ON_SQL}; {DELETE_SQL}")


def test_push_fires_trigger_of_omitted_set_null(deployment: Deployment) -> None:
    run_replica_script(deployment, SCHEMA.format("SET NULL") + """
        CREATE TRIGGER prune AFTER UPDATE ON children WHEN new.parent IS NULL
          BEGIN DELETE FROM children WHERE id = new.id; END""", """
        const replica = await openTurso();
        await replica.exec("DELETE FROM parents WHERE id = 2; UPDATE children SET parent = 1");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT id FROM children", [[1], [2]])""")


def test_push_omits_conflict_policy_of_trigger(deployment: Deployment) -> None:
    run_replica_script(deployment, CASCADE_SCHEMA + """
        CREATE TABLE events(id INTEGER PRIMARY KEY);
        CREATE TRIGGER ensure AFTER INSERT ON events
          BEGIN INSERT OR IGNORE INTO parents VALUES (new.id, ''); END""", SOURCE,
                       statements=[KEYS_ON_SQL, "REPLACE INTO events VALUES (3), (2), (4)"])


def test_transform_accepts_push_with_ddl(deployment: Deployment) -> None:
    run_replica_script(deployment, CASCADE_SCHEMA, """
        const replica = await openTurso({ transform: () => null });
        await replica.exec("CREATE TABLE added(a)");
        await replica.push()""")


MOVE_SQL = "UPDATE children SET parent = 1 WHERE id = 2"
NAMES_SCHEMA = """CREATE TABLE parents(id INTEGER PRIMARY KEY, name UNIQUE);
    CREATE TABLE children(parent REFERENCES parents(name) ON UPDATE CASCADE, id, PRIMARY KEY({}));
    INSERT INTO parents VALUES (1, 'a'); INSERT INTO children VALUES ('a', 1)"""
RENAME_SQL = "UPDATE parents SET name = 'b'"
# The schema, the replica's SQL, and its pushOperationsThreshold.
MISREAD_CASES = {
    "divided_push": (CASCADE_SCHEMA, f"{DELETE_SQL}; {MOVE_SQL}", 1),
    "update_or_replace": ("""CREATE TABLE children(id TEXT PRIMARY KEY, body);
        INSERT INTO children VALUES ('a', 1), ('b', 2)""",
                          "UPDATE OR REPLACE children SET id = 'b', body = 3 WHERE id = 'a'", None),
}


@pytest.mark.parametrize("case_name", MISREAD_CASES)
def test_acknowledged_push_equals_replica(deployment: Deployment, case_name: str) -> None:
    schema, sql, threshold = MISREAD_CASES[case_name]
    run_replica_script(deployment, schema, """
        const replica = await openTurso({
          pushOperationsThreshold: parameters.threshold ?? undefined });
        await replica.exec(parameters.sql);
        const expectedRows = await queryTurso(replica, "SELECT * FROM children");
        const error = await replica.push().catch((error) => error);
        if (!error) await checkPrimary("SELECT * FROM children", expectedRows)""",
                       sql=sql, threshold=threshold)


def test_push_saves_cascade_to_primary_key(deployment: Deployment) -> None:
    run_replica_script(deployment, NAMES_SCHEMA.format("parent, id"), SOURCE,
                       statements=[KEYS_ON_SQL, RENAME_SQL])


def test_transform_skips_cascade_to_primary_key(deployment: Deployment) -> None:
    run_replica_script(deployment, NAMES_SCHEMA.format("parent, id"), """
        let replica = await openTurso();
        await replica.exec(parameters.sql);
        await assert.rejects(replica.push(), /children.*ON UPDATE CASCADE.*skip it.*transform/);
        await replica.close();
        replica = await openTurso({ transform: ({ tableName, changeType, before, after }) =>
          tableName === "children" && changeType === "update" && before.parent !== after.parent
            ? { operation: "skip" } : null });
        await replica.push();
        await checkPrimary("SELECT * FROM children", [["b", 1]])""",
                       sql=f"{KEYS_ON_SQL}; {RENAME_SQL}")
