"""Pushes of @tursodatabase/sync whose triggers and actions can differ on the replica."""

import os
import random

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import COMPARISON_SOURCE, run_replica_script

pytestmark = needs_npm_packages

KEYS_ON_SQL = "PRAGMA foreign_keys = ON;"
NAMES_SCHEMA = """CREATE TABLE parents(id INTEGER PRIMARY KEY, name UNIQUE);
    CREATE TABLE children(id INTEGER PRIMARY KEY, parent REFERENCES parents(name) {}, flag);
    INSERT INTO parents VALUES (1, 'a'), (2, 'b');
    INSERT INTO children VALUES (1, 'a', 0), (2, 'a', 0), (3, 'b', 0);"""
UPDATE_CASCADE_SCHEMA = NAMES_SCHEMA.format("ON UPDATE CASCADE")
RENAME_SQL = "UPDATE parents SET name = 'c' WHERE id = 1;"
REUSE_NAME_SQL = "INSERT INTO parents VALUES (3, 'a')"
ACCOUNTS_SCHEMA = NAMES_SCHEMA.format("ON DELETE CASCADE") + """
    CREATE TABLE accounts(id INTEGER PRIMARY KEY, is_closed); INSERT INTO accounts VALUES (2, 0);
    CREATE TRIGGER remove AFTER UPDATE ON accounts
      BEGIN DELETE FROM parents WHERE id = old.id; END"""
CLOSE_SQL = "INSERT INTO accounts VALUES (2, 1) ON CONFLICT(id) DO UPDATE SET is_closed = 1;"
FLAG_SCHEMA = NAMES_SCHEMA.format("ON DELETE SET NULL") + """
    CREATE TRIGGER mark AFTER UPDATE OF parent ON children WHEN new.parent IS NULL
      BEGIN UPDATE children SET flag = 1 WHERE id = new.id; END"""
ARCHIVE_SCHEMA = NAMES_SCHEMA.format("ON DELETE CASCADE") + """
    CREATE TABLE archive(id INTEGER PRIMARY KEY);
    CREATE TRIGGER keep {} DELETE ON parents
      BEGIN REPLACE INTO archive SELECT id FROM children WHERE parent = old.name; END"""
ARCHIVE_SQL = "DELETE FROM parents WHERE id = 2; DELETE FROM children WHERE id = 3"
REPORTS_SCHEMA = NAMES_SCHEMA.format("ON DELETE CASCADE") + """
    CREATE TABLE reports(id INTEGER PRIMARY KEY, total); INSERT INTO reports VALUES (1, 0);
    CREATE TABLE events(id INTEGER PRIMARY KEY);
    CREATE TRIGGER report AFTER INSERT ON {}
      BEGIN UPDATE reports SET total = (SELECT count(*) FROM children); END"""
REPORT_SQL = """DELETE FROM parents WHERE id = 2; INSERT INTO {} VALUES (9);
    DELETE FROM children WHERE id = 3"""
TRASH_SCHEMA = """CREATE TABLE notes(id TEXT {}, title, body); {};
    INSERT INTO notes VALUES ('a', 'x', 1);
    CREATE TABLE files(id TEXT PRIMARY KEY); INSERT INTO files VALUES ('a');
    CREATE TRIGGER remove AFTER DELETE ON notes BEGIN DELETE FROM files WHERE id = old.id; END"""
EDITS_SCHEMA = """CREATE TABLE notes(id {} PRIMARY KEY, title); INSERT INTO notes VALUES (1, 'a');
    CREATE TABLE edits(id INTEGER PRIMARY KEY);
    CREATE TRIGGER log AFTER {} ON notes BEGIN REPLACE INTO edits VALUES (new.id); END"""
UPSERT_KEY_SQL = "INSERT INTO notes VALUES (1, 'b') ON CONFLICT(id) DO UPDATE SET id = 1"
TOTALS_SCHEMA = """CREATE TABLE notes(id TEXT PRIMARY KEY);
    CREATE TABLE totals(id INTEGER PRIMARY KEY, name UNIQUE, total);
    CREATE TRIGGER count_note AFTER INSERT ON notes BEGIN {}; END"""
NOTE_SQL = "INSERT INTO notes VALUES ('a')"
TITLES_SCHEMA = """CREATE TABLE notes(id INTEGER PRIMARY KEY, title, body);
    INSERT INTO notes VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
    CREATE TRIGGER normalize AFTER UPDATE ON notes
      BEGIN UPDATE notes SET title = {} WHERE id = {}; END"""
# The schema, and the replica's SQL.
REFUSED_CASES = {
    "update_cascade": (UPDATE_CASCADE_SCHEMA, RENAME_SQL + REUSE_NAME_SQL),
    "update_set_null": (NAMES_SCHEMA.format("ON UPDATE SET NULL"), RENAME_SQL + REUSE_NAME_SQL),
    "update_cascade_of_upsert": (UPDATE_CASCADE_SCHEMA, f"""
        INSERT INTO parents VALUES (1, '') ON CONFLICT(id) DO UPDATE SET name = 'c';
        {REUSE_NAME_SQL}"""),
    "swapped_names": (UPDATE_CASCADE_SCHEMA, RENAME_SQL + """
        UPDATE parents SET name = 'a' WHERE id = 2; UPDATE parents SET name = 'b' WHERE id = 1"""),
    "delete_by_update_trigger": (ACCOUNTS_SCHEMA, CLOSE_SQL + "UPDATE children SET parent = 'a'"),
    "trigger_of_set_null": (
        FLAG_SCHEMA, "DELETE FROM parents WHERE id = 2; UPDATE children SET parent = 'a'"),
    "delete_trigger_reads_key": (UPDATE_CASCADE_SCHEMA + """CREATE TABLE trash(parent);
        CREATE TRIGGER keep AFTER DELETE ON children WHEN old.parent = 'c'
          BEGIN INSERT INTO trash VALUES (old.id); END""", RENAME_SQL + "DELETE FROM children"),
    "trigger_competes_with_action": (NAMES_SCHEMA.format("ON DELETE SET NULL") + """
        CREATE TRIGGER remove AFTER DELETE ON parents
          BEGIN DELETE FROM children WHERE parent = old.name; END""",
                                     "DELETE FROM parents WHERE id = 2"),
    "parent_trigger_reads_children": (ARCHIVE_SCHEMA.format("AFTER"), ARCHIVE_SQL),
    "other_trigger_reads_children": (REPORTS_SCHEMA.format("events"), REPORT_SQL.format("events")),
    "nocase_replacement": (TRASH_SCHEMA.format("COLLATE NOCASE PRIMARY KEY", "SELECT 1"),
                           "REPLACE INTO notes VALUES ('A', 'y', 2)"),
    "replacement_by_index": (
        TRASH_SCHEMA.format("PRIMARY KEY", "CREATE UNIQUE INDEX t ON notes(title COLLATE NOCASE)"),
        "REPLACE INTO notes VALUES ('b', 'X', 2)"),
    "upsert_with_insert_trigger": (EDITS_SCHEMA.format("INTEGER", "INSERT"), UPSERT_KEY_SQL),
    "upsert_with_update_trigger": (EDITS_SCHEMA.format("INTEGER", "UPDATE"), UPSERT_KEY_SQL),
    "automatic_key": (TOTALS_SCHEMA.format("INSERT OR IGNORE INTO totals(total) VALUES (1)"),
                      NOTE_SQL),
    "null_key": (TOTALS_SCHEMA.format("REPLACE INTO totals VALUES (NULL, NULL, 1)"), NOTE_SQL),
    "random_key": (TOTALS_SCHEMA.format("REPLACE INTO totals(name) SELECT hex(randomblob(8))"),
                   NOTE_SQL),
    "count_in_values": (TOTALS_SCHEMA.format("""REPLACE INTO totals
        VALUES (1, 'a', 1 + coalesce((SELECT total FROM totals WHERE id = 1), 0))"""), NOTE_SQL),
    "count_in_select": (TOTALS_SCHEMA.format(
        "REPLACE INTO totals SELECT 1, 'a', count(*) + total(total) + 1 FROM totals"), NOTE_SQL),
    "growing_replace": (TITLES_SCHEMA.format("replace(new.title, 'a', 'aa')", "new.id"),
                        "UPDATE notes SET title = 'a'"),
    "toggle": (TITLES_SCHEMA.format("CASE WHEN new.title THEN 0 ELSE 1 END", "new.id"),
               "UPDATE notes SET title = 1"),
    "bounded_counter": (TITLES_SCHEMA.format("min(title + 1, 3)", "new.id"),
                        "UPDATE notes SET body = 0 WHERE id = 1"),
    "bounded_counter_of_other_row": (TITLES_SCHEMA.format("min(title + 1, 3)", "1"),
                                     "UPDATE notes SET title = 3 WHERE id = 2"),
}
SAVED_CASES = {
    "update_cascade": (UPDATE_CASCADE_SCHEMA, KEYS_ON_SQL + "UPDATE parents SET name = name || 1"),
    "name_reused_after_cascade": (UPDATE_CASCADE_SCHEMA, KEYS_ON_SQL + RENAME_SQL + REUSE_NAME_SQL),
    "children_moved_after_rename": (
        UPDATE_CASCADE_SCHEMA, RENAME_SQL + "UPDATE children SET parent = 'b';" + REUSE_NAME_SQL),
    "child_before_its_parent": (UPDATE_CASCADE_SCHEMA, f"""{RENAME_SQL}
        UPDATE children SET parent = 'd'; UPDATE children SET parent = 'b';
        INSERT INTO parents VALUES (3, 'd')"""),
    "delete_by_update_trigger": (ACCOUNTS_SCHEMA, KEYS_ON_SQL + CLOSE_SQL),
    "trigger_of_set_null": (FLAG_SCHEMA, KEYS_ON_SQL + "DELETE FROM parents"),
    "parent_trigger_reads_children": (ARCHIVE_SCHEMA.format("BEFORE"), ARCHIVE_SQL),
    "insert_of_other_values": (
        TRASH_SCHEMA.format("PRIMARY KEY", "CREATE UNIQUE INDEX t ON notes(title, body)"),
        "DELETE FROM notes; INSERT INTO notes VALUES ('A', 'x', 2)"),
    "replacement_of_text_key": (EDITS_SCHEMA.format("TEXT", "INSERT"),
                                "REPLACE INTO notes VALUES ('1', 'b')"),
    "fixed_key": (TOTALS_SCHEMA.format("""INSERT OR IGNORE INTO totals(name, total)
        VALUES (new.id, (SELECT count(*) + 1 FROM totals))"""), NOTE_SQL),
    "recomputed_row": (TOTALS_SCHEMA.format(
        "REPLACE INTO totals SELECT 1, 'a', count(*) + 1 FROM notes"), NOTE_SQL),
    "replace": (TITLES_SCHEMA.format("replace(new.title, ' ', '-')", "new.id"),
                "UPDATE notes SET title = 'a b' WHERE id = 1; UPDATE notes SET title = id || ' c'"),
    "case": (TITLES_SCHEMA.format("CASE WHEN title < 0 THEN 0 ELSE title END", "old.id"),
             "UPDATE notes SET title = title - 2"),
}

RANDOM_SCHEMA = """
    CREATE TABLE parents(id {key_type} PRIMARY KEY, name TEXT {collation} UNIQUE, title);
    CREATE TABLE children(id INTEGER PRIMARY KEY, flag,
      parent TEXT REFERENCES parents(name) ON DELETE {delete_action} ON UPDATE {update_action});
    CREATE TABLE accounts(id INTEGER PRIMARY KEY, state);
    CREATE TABLE files(id INTEGER PRIMARY KEY);
    CREATE TABLE marks(id INTEGER PRIMARY KEY, mark);
    CREATE TABLE audit(entry);
    INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0), (4, 0)"""
MARK_SQL = "INSERT INTO marks VALUES (new.id, '{0}') ON CONFLICT(id) DO UPDATE SET mark = '{0}'"
RANDOM_TRIGGERS = [
    ("AFTER UPDATE ON accounts", "DELETE FROM parents WHERE id = old.id"),
    ("AFTER DELETE ON parents", "DELETE FROM files WHERE id = old.id"),
    ("AFTER INSERT ON parents", MARK_SQL.format("inserted")),
    ("AFTER UPDATE OF name ON parents", MARK_SQL.format("updated")),
    ("AFTER UPDATE OF title ON parents",
     "UPDATE parents SET title = replace(new.title, ' ', '-') WHERE id = new.id"),
    ("AFTER UPDATE OF parent ON children WHEN new.parent IS NULL",
     "UPDATE children SET flag = 1 WHERE id = new.id"),
    ("AFTER DELETE ON children", "INSERT INTO marks VALUES (old.id + 4, old.parent) "
                                 "ON CONFLICT(id) DO UPDATE SET mark = excluded.mark"),
    ("AFTER UPDATE OF parent ON children", "INSERT OR IGNORE INTO audit VALUES (new.id)"),
]


def generate_statement(generator: random.Random, number: int) -> str:
    """Names come from a small set, so that parents reuse them."""
    key = generator.randint(1, 4)
    name = generator.choice("abcdeAB")
    rows = f"id % 4 {generator.choice(['=', '=', '>='])} {generator.randrange(4)}"
    is_unused = f"NOT EXISTS (SELECT 1 FROM parents WHERE name = '{name}')"
    # OR IGNORE would override the triggers' upserts, as in
    # test_push_omits_conflict_policy_of_trigger.
    insert_parent = (f"INSERT INTO parents SELECT {key}, '{name}', '' "
                     f"WHERE {is_unused} AND {key} NOT IN (SELECT id FROM parents)")
    insert_children = f"INSERT INTO children(parent) SELECT name FROM parents WHERE {rows}"
    rename = f"UPDATE parents SET name = '{name}' WHERE id = {key} AND {is_unused}"
    upsert = (f"INSERT INTO parents SELECT {key}, '{name}', '' WHERE {is_unused} "
              "ON CONFLICT(id) DO UPDATE SET name = excluded.name")
    return generator.choice([
        insert_parent, insert_parent, insert_children, insert_children, rename, rename, upsert,
        f"{upsert}, id = excluded.id", f"UPDATE parents SET name = id || '.{number}' WHERE {rows}",
        f"REPLACE INTO parents VALUES ({key}, '{name}', '')", f"DELETE FROM parents WHERE {rows}",
        f"UPDATE parents SET title = 't {number}' WHERE {rows}",
        f"INSERT INTO accounts VALUES ({key}, 0) ON CONFLICT(id) DO UPDATE SET state = {number}",
        f"INSERT OR IGNORE INTO files VALUES ({key})", f"DELETE FROM children WHERE {rows}",
        f"UPDATE children SET parent = (SELECT max(name) FROM parents) WHERE {rows}"])


def generate_orphan_repair(generator: random.Random) -> str:
    is_orphan = "NOT EXISTS (SELECT 1 FROM parents WHERE name = parent) AND parent NOTNULL"
    return generator.choice([
        f"DELETE FROM children WHERE {is_orphan}",
        f"UPDATE children SET parent = NULL WHERE {is_orphan}",
        f"UPDATE children SET parent = (SELECT min(name) FROM parents) WHERE {is_orphan}"])


@pytest.mark.parametrize("case_name", REFUSED_CASES)
def test_ambiguous_push_is_refused(deployment: Deployment, case_name: str) -> None:
    schema, sql = REFUSED_CASES[case_name]
    saved_count = run_replica_script(deployment, schema, COMPARISON_SOURCE, pushes=[[sql]],
                                     allows_refusal=True)
    assert int(saved_count) == 0


@pytest.mark.parametrize("case_name", SAVED_CASES)
def test_unambiguous_push_is_saved(deployment: Deployment, case_name: str) -> None:
    schema, sql = SAVED_CASES[case_name]
    run_replica_script(deployment, schema, COMPARISON_SOURCE, pushes=[[sql]])


def test_upsert_repeated_by_pull_has_effects_of_replica(deployment: Deployment) -> None:
    run_replica_script(deployment, EDITS_SCHEMA.format("TEXT", "INSERT"), """
        const replica = await openTurso();
        await replica.exec("INSERT INTO notes VALUES ('1', 1) ON CONFLICT DO UPDATE SET title = 2");
        await primary.execute("CREATE TABLE other(a)");
        await replica.pull();
        await replica.push();
        await checkPrimary("SELECT * FROM edits", await queryTurso(replica, "SELECT * FROM edits"))
        """)


def test_row_of_unfired_trigger_overwrites_nothing(deployment: Deployment) -> None:
    run_replica_script(deployment, """
        CREATE TABLE notes(id TEXT PRIMARY KEY, is_done); INSERT INTO notes VALUES ('n', 0);
        CREATE TABLE audit(id INTEGER PRIMARY KEY, entry);
        CREATE TRIGGER finish AFTER UPDATE ON notes WHEN NOT old.is_done
          BEGIN INSERT INTO audit(entry) VALUES (new.is_done); END""", """
        const replica = await openTurso();
        await primary.execute("UPDATE notes SET is_done = 1");
        await replica.exec("UPDATE notes SET is_done = 2");
        await assert.rejects(replica.push(), /audit.*finish.*overwrite.*transform/);
        await checkPrimary("SELECT entry FROM audit", [[1]])""")


def test_push_overwrites_counter_of_unfired_trigger(deployment: Deployment) -> None:
    run_replica_script(deployment, """
        CREATE TABLE notes(id INTEGER PRIMARY KEY, is_done);
        INSERT INTO notes VALUES (1, 0), (2, 0);
        CREATE TABLE totals(id INTEGER PRIMARY KEY, total); INSERT INTO totals VALUES (1, 0);
        CREATE TRIGGER finish AFTER UPDATE ON notes WHEN NOT old.is_done
          BEGIN UPDATE totals SET total = total + 1; END""", """
        const replica = await openTurso();
        await primary.execute("UPDATE notes SET is_done = 1");
        await replica.exec("UPDATE notes SET is_done = 1 WHERE id = 1");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT total FROM totals", [[2]])""")


def test_push_omits_setting_of_foreign_keys(deployment: Deployment) -> None:
    run_replica_script(deployment, REPORTS_SCHEMA.format("children"), COMPARISON_SOURCE,
                       pushes=[[REPORT_SQL.format("children(id)")]], allows_refusal=True)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PUSH_SEED_COUNT", "6"))))
def test_random_push_with_update_actions_is_exact(deployment: Deployment, seed: int) -> None:
    generator = random.Random(seed)
    has_foreign_keys = seed % 2 == 0
    schema = RANDOM_SCHEMA.format(key_type=generator.choice(["INTEGER", "INT"]),
                                  collation=generator.choice(["", "COLLATE NOCASE"]),
                                  delete_action=generator.choice(["CASCADE", "SET NULL"]),
                                  update_action=generator.choice(["CASCADE", "SET NULL"]))
    schema += "".join(f"; CREATE TRIGGER t{index} {event} BEGIN {body}; END" for index, (
        event, body) in enumerate(RANDOM_TRIGGERS) if generator.random() < 0.4)
    pushes = []
    for push_index in range(40):
        statements = [generate_statement(generator, push_index * 10 + index)
                      for index in range(generator.randint(1, 5))]
        if not has_foreign_keys:
            statements.append(generate_orphan_repair(generator))
        pushes.append(["BEGIN", *statements, "COMMIT"] if generator.random() < 0.3 else statements)
    saved_count = run_replica_script(deployment, schema, COMPARISON_SOURCE, pushes=pushes,
                                     has_foreign_keys=has_foreign_keys, allows_refusal=True)
    print(int(saved_count), "pushes were saved")
    assert int(saved_count) >= len(pushes) / 3
