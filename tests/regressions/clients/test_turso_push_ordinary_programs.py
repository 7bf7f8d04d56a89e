"""Pushes of @tursodatabase/sync from an application with the usual triggers."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import COMPARISON_SOURCE, run_replica_script

pytestmark = needs_npm_packages

SCHEMA = """
    CREATE TABLE lists(id INTEGER PRIMARY KEY, total, updated_at);
    CREATE TABLE todos(id INTEGER PRIMARY KEY, list REFERENCES lists ON DELETE CASCADE, title,
                       extra, updated_at DEFAULT CURRENT_TIMESTAMP);
    INSERT INTO lists VALUES (1, 1, NULL), (2, 2, NULL);
    INSERT INTO todos(list, title, updated_at) VALUES (1, 'a', '2020-01-01 00:00:00'),
      (2, 'b', '2020-01-01 00:00:00'), (2, 'c', '2020-01-01 00:00:00');"""


def make_trigger(event: str, body: str, name: str = "first") -> str:
    return f"CREATE TRIGGER {name} AFTER {event} BEGIN {body}; END;"


def make_row_trigger(event: str, assignment: str, name: str = "first") -> str:
    return make_trigger(f"{event} ON todos", f"UPDATE todos SET {assignment} WHERE id = new.id",
                        name)


def make_list_triggers(assignment: str) -> str:
    return "".join(
        make_trigger(f"{event} ON todos",
                     f"UPDATE lists SET {assignment} WHERE id = {row}.list", f"on_{event}")
        for event, row in (("INSERT", "new"), ("UPDATE", "new"), ("DELETE", "old")))


def make_title_trigger(*assignments: str) -> str:
    return make_trigger("UPDATE OF title ON todos", ";".join(
        f"UPDATE lists SET {assignment} WHERE id = new.list" for assignment in assignments))


def make_insert_trigger(columns: str, body: str) -> str:
    return f"CREATE TABLE items({columns});" + make_trigger("INSERT ON todos", body)


TOUCH = make_row_trigger("UPDATE", "updated_at = CURRENT_TIMESTAMP", "touch")
RECOUNT = make_list_triggers("total = (SELECT count(*) FROM todos WHERE list = lists.id)")
POSITION = make_row_trigger("INSERT", "extra = (SELECT coalesce(max(extra), 0) + 1 FROM todos)")
TOMBSTONES = "CREATE TABLE tombstones(id INTEGER PRIMARY KEY, title, at);" + make_trigger(
    "DELETE ON todos", "INSERT INTO tombstones VALUES (old.id, old.title, datetime('now'))")
ADD_SQL = "INSERT INTO todos(list, title) VALUES (2, 'd');"
EDIT_SQL = "UPDATE todos SET title = 'x y' WHERE id = 1"
REUSE_SQL = "DELETE FROM todos WHERE id = 3;" + ADD_SQL
REPLACE_SQL = "REPLACE INTO todos(id, list, title) VALUES (3, 2, 'd')"
UPSERT_SQL = """INSERT INTO todos(id, list, title) VALUES (3, 2, 'd')
    ON CONFLICT(id) DO UPDATE SET id = excluded.id, title = excluded.title"""
DELETE_LIST_SQL = "DELETE FROM lists WHERE id = 2;"
# The client sends these as the same DELETE and INSERT.
READINGS = {"reuse": REUSE_SQL, "replace": REPLACE_SQL, "upsert": UPSERT_SQL}
EQUAL_READING_TRIGGERS = {
    "updated_at": TOUCH,
    "updated_at_of_column": TOUCH.replace("UPDATE ON", "UPDATE OF title ON"),
    "created_at": make_row_trigger("INSERT", "updated_at = strftime('%Y-%m-%d %H:%M:%f', 'now')"),
    "julian_day": make_row_trigger(
        "UPDATE", "updated_at = datetime((julianday() - 2440587.5) * 86400, 'unixepoch')"),
    "recount": RECOUNT,
    "parent_updated_at": make_list_triggers("updated_at = datetime()"),
}
DIFFERENT_READING_TRIGGERS = {
    "unset_timestamp": make_row_trigger("UPDATE", "extra = CURRENT_TIMESTAMP"),
    "zero_timestamp": "UPDATE lists SET total = 0;" + make_trigger(
        "UPDATE ON todos", "UPDATE lists SET total = unixepoch()"),
    "deadline": make_row_trigger("UPDATE", "updated_at = datetime('now', '+9 days')"),
    "deadline_sum": make_row_trigger("UPDATE", "updated_at = unixepoch() + 86400"),
    "unsigned_deadline": make_row_trigger("UPDATE", "updated_at = datetime('now', '9 days')"),
    "computed_deadline": make_row_trigger("UPDATE", "updated_at = date('now', 9 || ' days')"),
    "weekday": make_row_trigger("UPDATE", "updated_at = date('now', 'weekday 5')"),
    "version": make_row_trigger("UPDATE OF title", "extra = coalesce(old.extra, 0) + 1"),
    "tombstone": TOMBSTONES,
    "row_of_upsert_only": make_trigger("UPDATE ON todos", "UPDATE lists SET total = 9"),
    "unassigned_column": (
        make_trigger("INSERT ON todos", "UPDATE lists SET total = 9") +
        make_trigger("UPDATE OF extra ON todos", "UPDATE lists SET total = 9", "second")),
    "forbidden_update": TOUCH + make_trigger("UPDATE ON todos", "SELECT RAISE(ABORT, 'locked')"),
}
# The triggers, and the replica's SQL.
SAVED_CASES = {
    "position": (POSITION, ADD_SQL + ADD_SQL),
    "position_and_updated_at": (POSITION + TOUCH, ADD_SQL),
    "positions": (POSITION, "INSERT INTO todos(title) VALUES ('d'), ('e'), ('f'), ('g')"),
    "created_at": (make_row_trigger("INSERT", "extra = coalesce(extra, datetime('now'))"), ADD_SQL),
    "completed_at": (make_row_trigger("UPDATE OF title", """extra = CASE WHEN new.title > 'x'
        THEN CURRENT_TIMESTAMP ELSE extra END"""), EDIT_SQL),
    "normalization_and_updated_at": (
        TOUCH + make_row_trigger("UPDATE OF title", "title = replace(new.title, ' ', '-')"),
        EDIT_SQL),
    "tombstones_of_cascade": (TOMBSTONES, DELETE_LIST_SQL),
    "mirror": ("CREATE TABLE search(id INTEGER PRIMARY KEY, body);" + make_trigger(
        "UPDATE ON todos",
        "DELETE FROM search WHERE id = old.id; INSERT INTO search VALUES (new.id, new.title)"),
               "UPDATE todos SET title = id"),
    "active_days": (make_insert_trigger(
        "day TEXT PRIMARY KEY", "INSERT OR IGNORE INTO items VALUES (length(date('now')))"),
                    ADD_SQL),
    "settings_of_updated_list": (
        "CREATE TABLE settings(list INTEGER PRIMARY KEY, theme);"
        "INSERT INTO settings VALUES (1, 0);" +
        make_trigger("INSERT ON lists", "INSERT INTO settings VALUES (new.id, 0)"),
        """UPDATE lists SET total = 5;
        INSERT INTO settings VALUES (1, 1) ON CONFLICT(list) DO UPDATE SET theme = 1"""),
}
REFUSED_CASES = {
    "sum_of_case": (make_row_trigger(
        "UPDATE OF title", "extra = CASE WHEN new.id = 0 THEN 0 ELSE extra END + 1") +
                    "UPDATE todos SET extra = 0", EDIT_SQL),
    "previous_value": (make_title_trigger("updated_at = total, total = new.title"), EDIT_SQL),
    "qualified_previous_value": (
        make_title_trigger("updated_at = lists.total, total = new.title"), EDIT_SQL),
    "previous_row_value": (
        make_title_trigger("(updated_at, total) = (total, new.title)"), EDIT_SQL),
    "random_value": (make_row_trigger("INSERT", "extra = coalesce(extra, hex(randomblob(8)))"),
                     ADD_SQL),
    "implicit_clock_in_key": (make_insert_trigger(
        "at PRIMARY KEY", "INSERT OR IGNORE INTO items VALUES (strftime('%J'))"), ADD_SQL),
    "replaced_automatic_id": (make_insert_trigger(
        "id INTEGER PRIMARY KEY, todo UNIQUE", "REPLACE INTO items(todo) VALUES (new.id)"),
                              ADD_SQL),
    "insert_after_other_delete": (make_insert_trigger(
        "id INTEGER PRIMARY KEY, todo UNIQUE",
        "DELETE FROM items WHERE id < 0; INSERT INTO items(todo) VALUES (new.extra)"), ADD_SQL),
    "write_before_ddl": (
        make_trigger("DELETE ON todos", "UPDATE lists SET total = total - 1"),
        "UPDATE lists SET total = 7; CREATE TABLE added(a); DELETE FROM todos WHERE id = 1"),
}
ITEM_ROWS_SQL = "INSERT INTO items(id) VALUES (1), (2), (3)"
MISREAD_CASES = {
    "random_value": (make_row_trigger("INSERT", "extra = hex(randomblob(8))"), ADD_SQL),
    "previous_value": (make_title_trigger("updated_at = total", "total = new.title"), EDIT_SQL),
    "old_value": (make_row_trigger("UPDATE", "extra = old.title"), "UPDATE todos SET title = 'x'"),
    "free_row": (make_insert_trigger("id INTEGER PRIMARY KEY, todo", """UPDATE items
        SET todo = new.id WHERE id = (SELECT min(id) FROM items WHERE todo IS NULL)""") +
                 ITEM_ROWS_SQL, ADD_SQL),
    "oldest_row": (make_insert_trigger(
        "id INTEGER PRIMARY KEY", "DELETE FROM items WHERE id = (SELECT min(id) FROM items)") +
                   ITEM_ROWS_SQL, ADD_SQL),
    "null_key": (make_insert_trigger("id INTEGER PRIMARY KEY, owner UNIQUE",
                                     "INSERT OR IGNORE INTO items(owner) VALUES (new.extra)"),
                 ADD_SQL),
    "partial_index": (make_insert_trigger("id INTEGER PRIMARY KEY, todo",
                                          "INSERT OR IGNORE INTO items(todo) VALUES (new.id)") +
                      "CREATE UNIQUE INDEX negative ON items(todo) WHERE todo < 0", ADD_SQL),
}


def count_saved_pushes(deployment: Deployment, triggers: str, sql: str,
                       **parameters: object) -> int:
    return int(run_replica_script(deployment, SCHEMA + triggers, COMPARISON_SOURCE, pushes=[[sql]],
                                  has_foreign_keys=True, allows_refusal=True, **parameters))


@pytest.mark.parametrize("reading", READINGS)
@pytest.mark.parametrize("trigger_name", EQUAL_READING_TRIGGERS)
def test_replacement_with_equal_readings_is_saved(deployment: Deployment, trigger_name: str,
                                                  reading: str) -> None:
    assert count_saved_pushes(deployment, EQUAL_READING_TRIGGERS[trigger_name],
                              READINGS[reading]) == 1


@pytest.mark.parametrize("trigger_name", DIFFERENT_READING_TRIGGERS)
def test_replacement_with_different_readings_is_refused(deployment: Deployment,
                                                        trigger_name: str) -> None:
    assert count_saved_pushes(deployment, DIFFERENT_READING_TRIGGERS[trigger_name],
                              REPLACE_SQL) == 0


def test_trial_of_replacement_leaves_no_write(deployment: Deployment) -> None:
    run_replica_script(deployment, SCHEMA + TOUCH, """
        const replica = await openTurso({ authToken: tokens.data });
        await replica.exec("REPLACE INTO todos VALUES (3, 2, 'd', 0, '2021-01-01 00:00:00')");
        await replica.push();
        await checkPrimary("SELECT * FROM todos WHERE id = 3",
                           [[3, 2, "d", 0, "2021-01-01 00:00:00"]])""")


def test_rollback_in_trial_saves_nothing(deployment: Deployment) -> None:
    run_replica_script(deployment, SCHEMA + TOUCH + make_trigger(
        "UPDATE ON todos", "SELECT RAISE(ROLLBACK, 'locked')"), """
        const replica = await openTurso();
        await replica.exec(parameters.sql);
        await assert.rejects(replica.push(), /table's triggers.*copy/);
        await checkPrimary("SELECT title FROM todos", [["a"], ["b"], ["c"]])""",
                       sql=f"{ADD_SQL} {REPLACE_SQL}; {ADD_SQL}")


@pytest.mark.parametrize("case_name", SAVED_CASES)
def test_trigger_that_writes_once_is_saved(deployment: Deployment, case_name: str) -> None:
    assert count_saved_pushes(deployment, *SAVED_CASES[case_name]) == 1


@pytest.mark.parametrize("case_name", REFUSED_CASES)
def test_trigger_that_writes_twice_is_refused(deployment: Deployment, case_name: str) -> None:
    assert count_saved_pushes(deployment, *REFUSED_CASES[case_name]) == 0


def test_tombstone_overwrites_no_other_row(deployment: Deployment) -> None:
    run_replica_script(deployment, SCHEMA + TOMBSTONES.replace("(old.id", "(NULL"), """
        const replica = await openTurso();
        await primary.execute("DELETE FROM todos WHERE id = 1");
        await replica.exec(`PRAGMA foreign_keys = ON; ${parameters.sql}`);
        await assert.rejects(replica.push(), /tombstones.*as does trigger/);
        await checkPrimary("SELECT title FROM tombstones", [["a"]])""", sql=DELETE_LIST_SQL)


def test_push_saves_reused_rowid_with_unset_timestamp(deployment: Deployment) -> None:
    assert count_saved_pushes(deployment, DIFFERENT_READING_TRIGGERS["unset_timestamp"],
                              REUSE_SQL) == 1


def test_push_saves_idempotent_read_of_assigned_column(deployment: Deployment) -> None:
    trigger = make_row_trigger("UPDATE OF title", "title = trim(title), extra = trim(title)")
    assert count_saved_pushes(deployment, trigger, EDIT_SQL) == 1


@pytest.mark.parametrize("case_name", MISREAD_CASES)
def test_second_run_of_trigger_changes_no_row(deployment: Deployment, case_name: str) -> None:
    count_saved_pushes(deployment, *MISREAD_CASES[case_name])


def test_pushed_timestamp_fires_no_audit_trigger(deployment: Deployment) -> None:
    count_saved_pushes(deployment, TOUCH + "CREATE TABLE audit(todo);" + make_trigger(
        "UPDATE ON todos", "INSERT INTO audit VALUES (new.id)"), EDIT_SQL, skipped_table="audit")


def test_pushed_recount_includes_row_of_other_client(deployment: Deployment) -> None:
    run_replica_script(deployment, SCHEMA + RECOUNT, """
        const replica = await openTurso();
        await primary.execute(parameters.sql);
        await replica.exec("DELETE FROM todos WHERE list = 2");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT total FROM lists WHERE id = 2",
                           await queryPrimary("SELECT count(*) FROM todos WHERE list = 2"))""",
                       sql=ADD_SQL)


def test_pull_before_push_fires_no_delete_trigger(deployment: Deployment) -> None:
    run_replica_script(deployment, """
        CREATE TABLE tombstones(id TEXT PRIMARY KEY, title);
        CREATE TABLE notes(id TEXT PRIMARY KEY, title); INSERT INTO notes VALUES ('a', 'a');
        CREATE TRIGGER remove AFTER DELETE ON notes
          BEGIN REPLACE INTO tombstones VALUES (old.id, old.title); END""", """
        const replica = await openTurso();
        await replica.exec("INSERT INTO notes VALUES ('a', 1) ON CONFLICT DO UPDATE SET title = 1");
        await primary.execute("CREATE TABLE other(a)");
        await replica.pull();
        await replica.push().catch(() => {});
        await checkPrimary("SELECT title FROM tombstones", [])""")
