"""SQL that expects the ON DELETE actions of DROP TABLE must not duplicate the kept rows."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment
from support.streams import make_sequence_request

SCHEMA = """
    CREATE TABLE deals(id INTEGER PRIMARY KEY); INSERT INTO deals VALUES (1);
    CREATE TABLE Payments(id UNIQUE, deal REFERENCES deals ON DELETE CASCADE);
    CREATE TABLE refunds(payment REFERENCES payments(id) ON DELETE CASCADE, cents);
    CREATE TABLE notes(deal REFERENCES deals ON DELETE SET NULL, body);
    CREATE TABLE totals(payment_count); CREATE TABLE unrelated(value);
    INSERT INTO payments VALUES (1, 1), (NULL, 1); INSERT INTO refunds VALUES (1, 50);
    INSERT INTO notes VALUES (1, 'note'); INSERT INTO totals VALUES (2);
    CREATE TRIGGER count_payments AFTER DELETE ON payments BEGIN
      UPDATE totals SET payment_count = payment_count - 1; END;
    CREATE TABLE imports(cents);
    CREATE TRIGGER import_refund AFTER INSERT ON imports BEGIN
      INSERT INTO refunds VALUES (1, new.cents); END"""
ROWS_SQL = """SELECT (SELECT count(*) FROM payments), (SELECT count(*) FROM refunds),
    (SELECT group_concat(deal || body) FROM notes), (SELECT payment_count FROM totals)"""
INITIAL_ROWS = [(2, 1, "1note", 2)]
REBUILD = ["CREATE TABLE __new_deals(id INTEGER PRIMARY KEY, stage)",
           "INSERT INTO __new_deals(id) SELECT id FROM deals", "DROP TABLE deals",
           "ALTER TABLE __new_deals RENAME TO deals"]
DISABLE = "PRAGMA foreign_keys = OFF"
BACKUP = "CREATE TABLE saved AS SELECT * FROM payments"
RESTORATIONS = {
    "child": ["INSERT INTO payments VALUES (NULL, 1)"],
    "grandchild": ["REPLACE INTO main.[REFUNDS] VALUES (1, 50)"],
    "through_trigger": ["INSERT INTO imports VALUES (50)"],
    "renamed_child": ["ALTER TABLE refunds RENAME TO r", "INSERT INTO r VALUES (1, 50)"],
    "later_pragma": ["PRAGMA foreign_keys = OFF", "INSERT INTO refunds VALUES (1, 50)"],
    "undone_delete": ["SAVEPOINT s", "DELETE FROM refunds", "INSERT INTO refunds VALUES (1, 50)",
                      "ROLLBACK TO s", "INSERT INTO refunds VALUES (1, 50)"]}
REFUSAL_TEXT = "runs no ON DELETE action"


@pytest.mark.parametrize("case", RESTORATIONS)
def test_transaction_cannot_restore_kept_rows(deployment: Deployment, case: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    *statements, last_sql = REBUILD + RESTORATIONS[case]
    stream = node.open_stream("acme")
    assert stream.run_each("BEGIN", *statements) is None
    assert REFUSAL_TEXT in str(stream.send_sql(last_sql).error)
    stream.run_sql("ROLLBACK")
    script = ";".join([*statements, last_sql])
    directory = deployment.write_files("migrations", {"1_rebuild.sql": script})
    for arguments in ([f"BEGIN; {script}; COMMIT"], ["--migrations", str(directory)]):
        assert REFUSAL_TEXT in deployment.run_command("sql", "acme", *arguments, exit_code=1).stderr
    assert node.run_sql("acme", ROWS_SQL) == INITIAL_ROWS


@pytest.mark.parametrize("begin_sql, commit_sql", [
    ("", ""), ("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")])
def test_script_cannot_restore_after_commit(deployment: Deployment, begin_sql: str,
                                            commit_sql: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    script = ";".join([begin_sql, *REBUILD, commit_sql, *RESTORATIONS["child"]])
    assert REFUSAL_TEXT in str(node.send_sql("acme", make_sequence_request(script),
                                             {"type": "close"}).error)
    assert node.run_sql("acme", ROWS_SQL) == INITIAL_ROWS
    assert node.run_sql("acme", "SELECT * FROM deals") == [(1,)]


@pytest.mark.parametrize("statements", [
    [BACKUP, *REBUILD], [BACKUP, "BEGIN", DISABLE, *REBUILD, "COMMIT"],
    [BACKUP.replace("TABLE", "TEMP TABLE"), *REBUILD]], ids=["autocommit", "transaction", "temp"])
def test_copy_for_later_request_refuses_drop(deployment: Deployment, statements: list[str]) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    assert node.open_stream("acme").run_each(*statements) == "SQLITE_CONSTRAINT"
    assert node.run_sql("acme", "SELECT * FROM deals") == [(1,)]


def test_copy_with_further_column_refuses_drop_without_pragma(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"{SCHEMA}; {BACKUP}; ALTER TABLE saved ADD COLUMN saved_at")
    node.run_sql("acme", *REBUILD[:2])
    error_text = str(node.send_sql("acme", REBUILD[2]).error)
    assert "its copy saved" in error_text and "migrate instead of push" in error_text
    node.run_sql("acme", "DROP TABLE __new_deals", "BEGIN", DISABLE, *REBUILD, "COMMIT")
    assert node.run_sql("acme", ROWS_SQL) == INITIAL_ROWS


def test_copy_after_drop_allows_no_restoration(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    script = ";".join([
        "BEGIN", DISABLE, BACKUP, *REBUILD, "CREATE TABLE valid AS SELECT * FROM saved",
        "INSERT OR IGNORE INTO payments SELECT * FROM valid", "DROP TABLE saved",
        "DROP TABLE valid", "COMMIT"])
    assert "its copy valid" in deployment.try_command("sql", "acme", script).stderr
    assert deployment.run_sql("acme", ROWS_SQL) == "2|1|1note|2"


def test_archive_after_drop_allows_commit(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.run_sql("acme", ";".join([
        "BEGIN", DISABLE, *REBUILD, "CREATE TABLE archive AS SELECT * FROM payments",
        "INSERT INTO payments VALUES (7, 1)", "COMMIT"]))
    assert deployment.run_sql("acme", ROWS_SQL) == "3|1|1note|2"


def test_copy_after_refused_insert_allows_no_restoration(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    stream = node.open_stream("acme")
    assert stream.run_each("BEGIN", DISABLE, BACKUP, *REBUILD) is None
    reply = stream.send_sql("INSERT OR IGNORE INTO payments SELECT * FROM saved")
    assert "its copy saved" in str(reply.error)
    stream.run_sql("CREATE TABLE valid AS SELECT * FROM saved")
    reply = stream.send_sql("INSERT OR IGNORE INTO payments SELECT * FROM valid")
    assert "its copy valid" in str(reply.error)
    stream.run_sql("ROLLBACK")


def test_later_request_restores_copy_of_dropped_backup(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.try_command("sql", "acme", ";".join([
        "BEGIN", DISABLE, BACKUP, *REBUILD, "CREATE TABLE valid AS SELECT * FROM saved",
        "DROP TABLE saved", "COMMIT"]))
    deployment.try_command("sql", "acme", "INSERT OR IGNORE INTO payments SELECT * FROM valid")
    assert deployment.run_sql("acme", ROWS_SQL) == "2|1|1note|2"


def test_parent_and_sibling_are_no_copies(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE deals(id INTEGER PRIMARY KEY); INSERT INTO deals VALUES (1);
        CREATE TABLE won(id REFERENCES deals ON DELETE CASCADE); INSERT INTO won VALUES (1);
        CREATE TABLE paid(id REFERENCES deals ON DELETE CASCADE); INSERT INTO paid VALUES (1)""")
    deployment.run_sql("acme", ";".join(["BEGIN", DISABLE, *REBUILD, "COMMIT"]))
    assert deployment.run_sql("acme", "SELECT count(*) FROM won JOIN paid USING (id)") == "1"


def test_replacement_of_child_is_no_copy(deployment: Deployment) -> None:
    deployment.create_database("acme", f"{SCHEMA}; DROP TABLE imports")
    deployment.run_sql("acme", ";".join([
        "BEGIN", DISABLE, "CREATE TABLE new_refunds AS SELECT * FROM refunds", *REBUILD,
        "DROP TABLE refunds", "ALTER TABLE new_refunds RENAME TO refunds",
        "INSERT INTO refunds VALUES (1, 60)", "COMMIT"]))
    assert deployment.run_sql("acme", "SELECT cents FROM refunds") == "50\n60"


def test_sibling_without_cascade_is_no_copy(deployment: Deployment) -> None:
    deployment.create_database("acme", """
        CREATE TABLE deals(id INTEGER PRIMARY KEY); INSERT INTO deals VALUES (1);
        CREATE TABLE won(id REFERENCES deals ON DELETE CASCADE); INSERT INTO won VALUES (1);
        CREATE TABLE paid(id REFERENCES deals); INSERT INTO paid VALUES (1)""")
    deployment.run_sql("acme", ";".join(["BEGIN", DISABLE, *REBUILD, "COMMIT"]))
    assert deployment.run_sql("acme", "SELECT count(*) FROM won JOIN paid USING (id)") == "1"


@pytest.mark.parametrize("interface", ["transaction", "script", "migration"])
@pytest.mark.parametrize("remedy, expected_count", [(DISABLE, 2), ("DELETE FROM deals", 1)])
def test_rebuild_must_choose_to_keep_or_delete_rows(deployment: Deployment, interface: str,
                                                    remedy: str, expected_count: int) -> None:
    def run_rebuild(name: str, statements: list[str]) -> str:
        deployment.create_database(name, f"{SCHEMA}; UPDATE payments SET deal = NULL WHERE id = 1")
        script = ";".join(statements)
        directory = deployment.write_files(name, {"1.sql": script})
        arguments = {"transaction": [f"BEGIN; {script}; COMMIT"], "script": [script],
                     "migration": ["--migrations", str(directory)]}[interface]
        return deployment.try_command("sql", name, *arguments).stderr

    error_text = run_rebuild("refused", REBUILD)
    assert "add PRAGMA foreign_keys=OFF" in error_text and "add DELETE FROM deals" in error_text
    assert deployment.run_sql("refused", "SELECT * FROM deals") == "1"
    assert deployment.run_sql("refused", ROWS_SQL) == "2|1|1note|2"
    run_rebuild("corrected", [*REBUILD[:2], remedy, *REBUILD[2:]])
    assert deployment.run_sql("corrected", "SELECT id FROM deals WHERE stage IS NULL") == "1"
    assert deployment.run_sql("corrected", "SELECT count(*) FROM payments") == str(expected_count)


@pytest.mark.parametrize("statements", [
    ["DROP TABLE deals", "DROP TABLE payments", "DROP TABLE refunds", "DROP TABLE notes"],
    ["DELETE FROM payments", *REBUILD]], ids=["children_dropped", "only_set_null"])
def test_drop_without_kept_rows_needs_no_pragma(deployment: Deployment,
                                                statements: list[str]) -> None:
    deployment.create_database("acme", f"{SCHEMA}; DROP TABLE imports")
    deployment.run_sql("acme", ";".join(["BEGIN", *statements, "COMMIT"]))


@pytest.mark.parametrize("remedy", ["DROP TABLE saved", "ALTER TABLE saved ADD COLUMN is_archived"])
def test_backup_of_earlier_migration_refuses_rebuild(deployment: Deployment, remedy: str) -> None:
    deployment.create_database("acme", SCHEMA)
    directory = deployment.write_files("migrations", {
        "1.sql": BACKUP, "2.sql": ";".join([DISABLE, *REBUILD])})
    command = ["sql", "acme", "--migrations", str(directory)]
    assert "its copy saved" in deployment.run_command(*command, exit_code=1).stderr
    deployment.write_files("migrations", {"2.sql": ";".join([remedy, DISABLE, *REBUILD])})
    deployment.run_command(*command)
    assert deployment.run_sql("acme", ROWS_SQL) == "2|1|1note|2"


def test_later_request_restores_rows_without_copy(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    stream = node.open_stream("acme")
    stream.run_each("BEGIN", *REBUILD, "COMMIT", *RESTORATIONS["child"])
    assert node.run_sql("acme", "SELECT count(*) FROM payments WHERE id IS NULL") == [(1,)]


def test_trigger_restores_rows_after_commit(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.try_command("sql", "acme", ";".join(REBUILD + RESTORATIONS["through_trigger"]))
    assert deployment.run_sql("acme", "SELECT count(*) FROM refunds") == "1"


RESTORATION = "INSERT INTO payments SELECT * FROM saved"


@pytest.mark.parametrize("statements", [
    [BACKUP, "DELETE FROM deals", *REBUILD, "INSERT INTO deals(id) VALUES (1)", RESTORATION],
    [BACKUP, *REBUILD, "DELETE FROM payments", RESTORATION, "INSERT INTO payments VALUES (7, 1)",
     "DELETE FROM notes"],
    ["SAVEPOINT s", *REBUILD, "ROLLBACK TO s", *RESTORATIONS["child"]],
    [*REBUILD, "INSERT INTO unrelated VALUES (1)", "INSERT INTO deals(id) VALUES (2)"],
    [*REBUILD, "UPDATE refunds SET cents = 60", "UPDATE notes SET body = 'new'"],
    ["CREATE TABLE saved AS SELECT * FROM notes", *REBUILD,
     "UPDATE notes SET deal = (SELECT deal FROM saved WHERE body = notes.body)"],
    [*REBUILD, "INSERT OR REPLACE INTO deals(id) VALUES (2)", "INSERT INTO totals VALUES (0)"],
    [*REBUILD, "WITH q(id) AS (VALUES (2)) DELETE FROM payments WHERE id IN q"],
], ids=["explicit_delete", "emptied_child", "undone_drop", "other_tables", "child_backfill",
        "set_null_restoration", "targets_of_actions", "delete_after_with"])
def test_unambiguous_transaction_commits(deployment: Deployment, statements: list[str]) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    is_emptied = "DELETE FROM deals" in statements or "DELETE FROM payments" in statements
    pragmas = [] if is_emptied or "SAVEPOINT s" in statements else [DISABLE]
    node.run_sql("acme", "BEGIN", *pragmas, *statements, "COMMIT")
    with closing(sqlite3.connect(":memory:")) as connection:
        # The actions of DROP TABLE are the only ones that a node omits.
        connection.executescript(";".join([SCHEMA, "PRAGMA foreign_keys = ON"]))
        if not is_emptied:
            connection.execute("PRAGMA foreign_keys = OFF")
        connection.executescript(";".join(["BEGIN", *statements, "COMMIT"]))
        assert node.run_sql("acme", ROWS_SQL) == connection.execute(ROWS_SQL).fetchall()


@pytest.mark.parametrize("begin_sql, commit_sql", [("", ""), ("BEGIN", "COMMIT")])
def test_earlier_off_pragma_allows_writes(deployment: Deployment, begin_sql: str,
                                          commit_sql: str) -> None:
    """Drizzle's files turn foreign keys on again after their first rebuild."""
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    node.run_sql("acme", make_sequence_request(";".join([
        begin_sql, "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON", *REBUILD,
        "INSERT INTO refunds VALUES (1, 60)", commit_sql])))
    assert node.run_sql("acme", ROWS_SQL) == [(2, 2, "1note", 2)]


@pytest.mark.parametrize("pragma_sql", ["PRAGMA foreign_keys = OFF",
                                        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON"])
@pytest.mark.parametrize("table_name", ["payments", "refunds"])
def test_off_pragma_allows_no_restoration_of_copy(deployment: Deployment, pragma_sql: str,
                                                  table_name: str) -> None:
    """SQLite and D1 ignore the pragma in a transaction, so such a file works there."""
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    script = ";".join([pragma_sql, f"CREATE TABLE saved AS SELECT * FROM {table_name}", *REBUILD,
                       f"INSERT OR IGNORE INTO {table_name} SELECT * FROM saved"])
    directory = deployment.write_files("migrations", {"1_rebuild.sql": script})
    assert REFUSAL_TEXT in str(node.send_sql(
        "acme", make_sequence_request(f"BEGIN; {script}; COMMIT"), {"type": "close"}).error)
    assert REFUSAL_TEXT in deployment.try_command("sql", "acme", "--migrations", directory).stderr
    assert node.run_sql("acme", ROWS_SQL) == INITIAL_ROWS


def test_script_updates_child_after_rebuild(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.run_sql("acme", ";".join([DISABLE, "PRAGMA foreign_keys = ON", *REBUILD,
                                         "UPDATE refunds SET cents = cents + 1"]))
    assert deployment.run_sql("acme", "SELECT cents FROM refunds") == "51"


@pytest.mark.parametrize("column_count, row_count", [(1, 200_000), (1500, 1)])
def test_large_copy_without_index_is_found(deployment: Deployment, column_count: int,
                                           row_count: int) -> None:
    """A quadratic comparison would time out."""
    columns = ",".join(f"value{index}" for index in range(column_count))
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE deals(id INTEGER PRIMARY KEY); INSERT INTO deals VALUES (1);
        CREATE TABLE payments(deal REFERENCES deals ON DELETE CASCADE, {columns});
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT {row_count})
          INSERT INTO payments(deal, value0) SELECT 1, n FROM s;
        {BACKUP}""")
    reply = node.send_sql("acme", "BEGIN", DISABLE, *REBUILD, "COMMIT")
    assert "its copy saved" in str(reply.error)


@pytest.mark.parametrize("insert_sql, is_refused", [
    ("INSERT INTO refunds VALUES (1, 60)", False),
    ("INSERT INTO refunds SELECT id, 60 FROM deals", False),
    ("INSERT INTO refunds SELECT payment, cents FROM [History]", True),
    ("INSERT INTO refunds SELECT * FROM old_refunds", True)])
def test_off_pragma_allows_new_rows_beside_history(deployment: Deployment, insert_sql: str,
                                                   is_refused: bool) -> None:
    """A history with one version of each row equals a copy."""
    node = deployment.start_node()
    node.create_database("acme", f"""{SCHEMA};
        CREATE TABLE history AS SELECT 1 AS version, * FROM refunds;
        CREATE VIEW old_refunds AS SELECT payment, cents FROM history""")
    script = ";".join(["PRAGMA foreign_keys = OFF", *REBUILD, "INSERT INTO refunds VALUES (1, 70)",
                       insert_sql])
    directory = deployment.write_files("migrations", {"1_rebuild.sql": script})
    stderr = deployment.try_command("sql", "acme", "--migrations", directory).stderr
    assert (REFUSAL_TEXT in stderr) == is_refused
    assert node.run_sql("acme", "SELECT count(*) FROM refunds") == [(1 if is_refused else 3,)]


@pytest.mark.parametrize("event, firing_sql", [
    ("INSERT ON unrelated", "INSERT INTO unrelated VALUES (1)"),
    ("UPDATE ON refunds", "UPDATE refunds SET cents = cents")], ids=["other_table", "same_table"])
@pytest.mark.parametrize("has_copy", [True, False], ids=["copy", "no_copy"])
def test_off_pragma_allows_no_trigger_to_restore_copy(deployment: Deployment, event: str,
                                                      firing_sql: str, has_copy: bool) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA)
    script = ";".join([
        "PRAGMA foreign_keys = OFF",
        f"CREATE TABLE saved AS SELECT payment, cents + {int(not has_copy)} AS cents FROM refunds",
        *REBUILD, f"""CREATE TRIGGER restore_refunds AFTER {event} BEGIN
          INSERT INTO refunds SELECT * FROM saved; END""", firing_sql])
    reply = node.send_sql("acme", make_sequence_request(f"BEGIN; {script}"))
    assert (REFUSAL_TEXT in str(reply.error)) == has_copy
    directory = deployment.write_files("migrations", {"1_rebuild.sql": script})
    stderr = deployment.try_command("sql", "acme", "--migrations", directory).stderr
    assert (REFUSAL_TEXT in stderr) == has_copy
    assert node.run_sql("acme", "SELECT count(*) FROM refunds") == [(1 if has_copy else 2,)]


@pytest.mark.parametrize("statements", [
    ["COMMIT", "INSERT INTO unrelated VALUES (1)"],
    ["INSERT INTO refunds VALUES (1, 70)", "ALTER TABLE saved RENAME TO renamed",
     "INSERT INTO refunds SELECT * FROM renamed", "COMMIT"]], ids=["trigger", "rename"])
def test_off_pragma_hides_indirect_restoration(deployment: Deployment,
                                               statements: list[str]) -> None:
    deployment.create_database("acme", f"""{SCHEMA};
        CREATE TABLE saved AS SELECT * FROM refunds;
        CREATE TRIGGER restore_refunds AFTER INSERT ON unrelated BEGIN
          INSERT INTO refunds SELECT * FROM saved; END""")
    deployment.try_command(
        "sql", "acme", ";".join(["BEGIN", "PRAGMA foreign_keys = OFF", *REBUILD, *statements]))
    assert deployment.run_sql("acme", "SELECT count(*) FROM refunds WHERE cents = 50") == "1"


def test_off_pragma_hides_restoration_without_copy(deployment: Deployment) -> None:
    """SQLite ignores this pragma, so the insert restores a deleted row there."""
    deployment.create_database("acme", SCHEMA)
    deployment.try_command("sql", "acme", ";".join([
        "BEGIN", DISABLE, *REBUILD, *RESTORATIONS["child"], "COMMIT"]))
    assert deployment.run_sql("acme", "SELECT count(*) FROM payments WHERE id IS NULL") == "1"
