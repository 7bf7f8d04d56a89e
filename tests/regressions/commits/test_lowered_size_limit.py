"""Writes to a database that is far above its size limit."""

import pytest

from support.deployment import Deployment
from support.node_limits import make_series


def test_delete_trigger_can_fill_free_pages(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE notes(body); CREATE TABLE audit(time, body);
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 2000)
        INSERT INTO notes SELECT randomblob(500) FROM s;
        DELETE FROM notes WHERE rowid > 1700;
        CREATE TRIGGER copy_note AFTER DELETE ON notes
        BEGIN INSERT INTO audit VALUES (datetime(), old.body); END""")
    deployment.run_command("configure", "acme", "--max-size", "100000")
    deployment.run_sql("acme", "DELETE FROM notes WHERE rowid % 20 = 0")
    # The delete needs more than the free pages.
    for sql in ("INSERT INTO notes VALUES (zeroblob(9000))", "DELETE FROM notes WHERE rowid % 2"):
        assert "size limit" in deployment.run_command("sql", "acme", sql, exit_code=1).stderr


def test_any_delete_bypasses_size_limit(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE files(body); CREATE TABLE jobs(id); INSERT INTO jobs VALUES (1);
        INSERT INTO files VALUES (zeroblob(20000000)); DELETE FROM files""")
    deployment.run_command("configure", "acme", "--max-size", "1MiB")
    insert_sql = "INSERT INTO files VALUES (zeroblob(15000000))"
    assert node.send_sql("acme", insert_sql).error_code == "LIMIT_EXCEEDED"
    reply = node.send_sql("acme", "BEGIN", "DELETE FROM jobs", insert_sql, "COMMIT")
    assert reply.error_code == "LIMIT_EXCEEDED"


@pytest.mark.parametrize("trigger_sql", [
    "", "CREATE TRIGGER ignore_job AFTER DELETE ON jobs BEGIN SELECT 1; END"],
    ids=["no_trigger", "trigger"])
def test_repeated_deletes_fill_free_pages(deployment: Deployment, trigger_sql: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE files(body); CREATE TABLE jobs(body);
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 20)
        INSERT INTO jobs SELECT zeroblob(10000) FROM s;
        INSERT INTO files VALUES (zeroblob(5000000)); DELETE FROM files; {trigger_sql}""")
    deployment.run_command("configure", "acme", "--max-size", "1MiB")
    for rowid in range(1, 21):
        node.send_sql("acme", "BEGIN", f"DELETE FROM jobs WHERE rowid = {rowid}",
                      "INSERT INTO files VALUES (zeroblob(150000))", "COMMIT")
    assert node.run_sql("acme", "SELECT sum(length(body)) BETWEEN 1 AND 1 << 20 FROM files") == [
        (1,)]


@pytest.mark.parametrize("action, trigger_sql", [
    ("SET NULL", """CREATE TRIGGER set_time AFTER UPDATE OF user ON notes BEGIN
                      UPDATE notes SET time = date() WHERE id = new.id; END;"""),
    ("SET DEFAULT", "")], ids=["child_trigger", "longer_default"])
def test_size_limit_refuses_set_null_delete(deployment: Deployment, action: str,
                                            trigger_sql: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE users(id INTEGER PRIMARY KEY); CREATE TABLE jobs AS SELECT zeroblob(1000);
        CREATE TABLE notes(id INTEGER PRIMARY KEY,
                           user DEFAULT {2**62} REFERENCES "Users" ON DELETE {action}, time);
        INSERT INTO users {make_series(2000)} SELECT n FROM series UNION ALL SELECT {2**62};
        INSERT INTO notes {make_series(5000)} SELECT n, n / 3 + 1, NULL FROM series;
        {trigger_sql} CREATE TABLE padding AS SELECT zeroblob(2000000); DROP TABLE padding""")
    node.call_admin("POST", "acme/settings?max_bytes=32768")
    node.run_sql("acme", "DELETE FROM users WHERE id <= 1500")
    reply = node.send_sql("acme", "BEGIN", "DELETE FROM jobs",
                          "INSERT INTO notes(time) VALUES (zeroblob(12000))", "COMMIT")
    assert reply.error_code == "LIMIT_EXCEEDED"


def test_update_grows_above_size_limit(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE tasks(id INTEGER PRIMARY KEY, parent REFERENCES tasks ON DELETE SET NULL,
                           state, result);
        CREATE INDEX tasks_by_state ON tasks(state);
        INSERT INTO tasks {make_series(2000)} SELECT n, NULL, 'pending', NULL FROM series;
        CREATE TABLE padding AS SELECT zeroblob(1000000); DROP TABLE padding""")
    node.call_admin("POST", "acme/settings?max_bytes=32768")
    for row_id in range(1, 31):
        node.send_sql(
            "acme", f"UPDATE tasks SET state = 'done', result = zeroblob(4000) WHERE id = {row_id}")
    assert node.run_sql("acme", "SELECT total(length(result)) < 32768 FROM tasks") == [(1,)]


def test_size_limit_refuses_self_referencing_delete(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE tasks(id INTEGER PRIMARY KEY, parent REFERENCES tasks ON DELETE SET NULL,
                           time);
        INSERT INTO tasks {make_series(5000)} SELECT n, n / 10 + 1, NULL FROM series;
        CREATE TRIGGER set_time AFTER UPDATE OF parent ON tasks BEGIN
          UPDATE tasks SET time = date() WHERE id = new.id; END;
        CREATE TABLE padding AS SELECT zeroblob(3000000); DROP TABLE padding""")
    node.call_admin("POST", "acme/settings?max_bytes=32768")
    assert node.send_sql("acme", "DELETE FROM tasks WHERE id = 300").error is None


@pytest.mark.parametrize("trigger_sql", [
    """CREATE TRIGGER set_time AFTER INSERT ON tasks BEGIN
         UPDATE tasks SET time = date() WHERE id = new.id; END;""", ""], ids=["trigger", "control"])
def test_update_of_table_with_trigger_exceeds_size_limit(deployment: Deployment,
                                                         trigger_sql: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE tasks(id INTEGER PRIMARY KEY, state, result, time);
        CREATE INDEX tasks_by_state ON tasks(state);
        INSERT INTO tasks {make_series(2000)} SELECT n, 'pending', NULL, NULL FROM series;
        {trigger_sql} CREATE TABLE padding AS SELECT zeroblob(1000000); DROP TABLE padding""")
    node.call_admin("POST", "acme/settings?max_bytes=32768")
    for row_id in range(1, 31):
        node.send_sql(
            "acme", f"UPDATE tasks SET state = 'done', result = zeroblob(4000) WHERE id = {row_id}")
    assert node.run_sql("acme", "SELECT total(length(result)) FROM tasks")[0][0] < 32768


@pytest.mark.parametrize("table_name, script", [
    ("notes", """CREATE TRIGGER first AFTER DELETE ON Notes WHEN old.begin NOT NULL BEGIN
        SELECT CASE WHEN 1 THEN ';' END; INSERT OR IGNORE INTO "AUDIT"(body) VALUES ({0}); END"""),
    ("notes", """CREATE VIEW events AS SELECT 1 AS body;
        CREATE TRIGGER second INSTEAD OF INSERT ON events BEGIN
          REPLACE INTO audit(body) VALUES (new.body); END;
        CREATE TRIGGER first AFTER DELETE ON notes BEGIN INSERT INTO events VALUES ({0}); END"""),
    ("notes", """CREATE VIRTUAL TABLE Search USING fts5(body);
        CREATE TRIGGER first AFTER DELETE ON notes BEGIN INSERT INTO search VALUES ({0}); END"""),
    ("notes", """CREATE TABLE tags(id INTEGER PRIMARY KEY REFERENCES notes ON DELETE CASCADE);
        INSERT INTO tags SELECT id FROM notes;
        CREATE TRIGGER first DELETE ON tags BEGIN INSERT INTO audit(body) VALUES ({0}); END"""),
    ("notes", """CREATE TABLE names(id INTEGER PRIMARY KEY, name UNIQUE);
        CREATE TABLE tags(name REFERENCES names(name) ON UPDATE CASCADE);
        INSERT INTO names SELECT id, id FROM notes; INSERT INTO tags SELECT id FROM notes;
        CREATE TRIGGER first DELETE ON notes BEGIN
          UPDATE names SET name = {0} WHERE id = old.id; END"""),
    ("visible", """CREATE VIEW visible AS SELECT * FROM notes;
        CREATE TRIGGER first INSTEAD OF DELETE ON visible BEGIN
          DELETE FROM notes WHERE id = old.id; INSERT INTO audit(body) VALUES ({0}); END"""),
    ("tasks", """CREATE TABLE tasks(id PRIMARY KEY, parent REFERENCES tasks ON DELETE SET NULL,
                                    body) WITHOUT ROWID;
        INSERT INTO tasks SELECT id, iif(id > 500, id - 500, NULL), begin FROM notes;
        CREATE TRIGGER first AFTER UPDATE OF parent ON tasks BEGIN
          UPDATE tasks SET body = {0} WHERE id = new.id; END""")],
    ids=["indexed_table", "nested_trigger", "virtual_table", "delete_cascade", "update_cascade",
         "view", "own_table"])
def test_indirect_writes_of_delete_use_free_pages(deployment: Deployment, table_name: str,
                                                  script: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, begin);
        CREATE TABLE audit(id INTEGER PRIMARY KEY AUTOINCREMENT, body UNIQUE);
        INSERT INTO notes {make_series(1000)} SELECT n, zeroblob(50) FROM series;
        {script.format("hex(randomblob(100))")};
        CREATE TABLE padding AS SELECT zeroblob(2000000); DROP TABLE padding""")
    node.call_admin("POST", "acme/settings?max_bytes=32768")
    assert node.send_sql("acme", f"DELETE FROM {table_name} WHERE id <= 500").error is None


def test_inserts_into_trigger_target_fill_free_pages(deployment: Deployment) -> None:
    test_repeated_deletes_fill_free_pages(deployment, """
        CREATE TRIGGER log_job AFTER DELETE ON jobs BEGIN INSERT INTO files VALUES (1); END""")


def test_updated_row_counts_as_removed(deployment: Deployment, suffix: str = "") -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, time, body) {suffix};
        INSERT INTO notes VALUES (1, NULL, zeroblob(100000)), (2, NULL, 'x');
        CREATE TRIGGER set_time AFTER INSERT ON notes BEGIN
          UPDATE notes SET time = date() WHERE id = new.id; END;
        CREATE TABLE padding AS SELECT zeroblob(2000000); DROP TABLE padding""")
    node.call_admin("POST", "acme/settings?max_bytes=131072")
    reply = node.send_sql("acme", "BEGIN", "DELETE FROM notes WHERE id = 2",
                          "UPDATE notes SET body = zeroblob(1600000) WHERE id = 1", "COMMIT")
    assert reply.error_code == "LIMIT_EXCEEDED"


def test_updated_row_without_rowid_counts_as_removed(deployment: Deployment) -> None:
    test_updated_row_counts_as_removed(deployment, "WITHOUT ROWID")


@pytest.mark.slow
def test_size_check_reads_leaves_in_batches(deployment: Deployment) -> None:
    """With auto_vacuum, DROP TABLE moves another table's root, so all its leaves are compared."""
    deployment.restart_rig("--profile", "reference")
    deployment.import_database("acme", """
        PRAGMA auto_vacuum=2; CREATE TABLE unused(a); CREATE TABLE log(a);
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
        WITH s(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM s LIMIT 300000)
        INSERT INTO notes SELECT i, printf('%.200c', i) FROM s;
        CREATE TRIGGER audit AFTER DELETE ON notes BEGIN
          INSERT INTO log VALUES (hex(old.body)); END;
        CREATE TABLE padding AS SELECT zeroblob(9000000); DROP TABLE padding""")
    deployment.run_command("configure", "acme", "--max-size", "1MiB")
    process = deployment.start_command(
        "sql", "acme", "BEGIN; DELETE FROM notes WHERE id < 3000; DROP TABLE unused; COMMIT")
    assert process.wait(timeout=45) == 0
