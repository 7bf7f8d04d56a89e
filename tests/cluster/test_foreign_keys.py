"""Nodes enforce foreign keys by default, and table rebuilds keep the child rows and commit no
orphan."""

import re
import sqlite3
from typing import Callable

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, HranaError, expect_error, make_execute_request
from support.programs import Programs

SCHEMA = ("CREATE TABLE parent(id INTEGER PRIMARY KEY);"
          "CREATE TABLE child(parent_id REFERENCES parent ON DELETE {action});"
          "INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1), (2)")
INSERT_ORPHAN = "INSERT INTO child VALUES (99)"
DISABLE, ENABLE = "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON"
REBUILD = ["CREATE TABLE new_parent(id INTEGER PRIMARY KEY, name TEXT)",
           "INSERT INTO new_parent(id) SELECT id FROM parent", "DROP TABLE parent",
           "ALTER TABLE new_parent RENAME TO parent"]
COPY_BACK = ["CREATE TABLE saved AS SELECT id FROM parent", "DROP TABLE parent",
             "CREATE TABLE parent(id INTEGER PRIMARY KEY, name TEXT)",
             "INSERT INTO parent(id) SELECT id FROM saved"]
DEFERRED = "DEFERRABLE INITIALLY DEFERRED"
ACTIONS = ["CASCADE", "SET NULL", "RESTRICT", f"NO ACTION {DEFERRED}"]
SELECT_JOINED_IDS = "SELECT id FROM child JOIN parent ON id = parent_id"
MIGRATIONS = {
    "drizzle": [DISABLE, *REBUILD, ENABLE, *REBUILD],
    "prisma": ["PRAGMA defer_foreign_keys=ON", DISABLE, *REBUILD, ENABLE,
               "PRAGMA defer_foreign_keys=OFF"],
    "after_enabling": [DISABLE, ENABLE, *REBUILD],
    "copy_back": [DISABLE, ENABLE, *COPY_BACK],
    "rename_first": [DISABLE, "PRAGMA legacy_alter_table=ON",
                     "ALTER TABLE parent RENAME TO old_parent",
                     "CREATE TABLE parent(id INTEGER PRIMARY KEY, name TEXT)",
                     "INSERT INTO parent(id) SELECT id FROM old_parent", "DROP TABLE old_parent"]}
# Outside a transaction, COPY_BACK would commit orphans.
SCRIPT_MIGRATION_NAMES = [name for name in MIGRATIONS if name != "copy_back"]


def list_failed_statements(client: HranaClient, statements: list[str]) -> list[str]:
    """Runs `statements` on one stream. Each error must be that of a foreign key."""
    results = client.send_pipeline([make_execute_request(sql) for sql in statements])
    for error in [result["error"] for result in results if "error" in result]:
        assert error["code"] == "SQLITE_CONSTRAINT", error
        assert error["message"].startswith("FOREIGN KEY constraint failed")
    return [sql for sql, result in zip(statements, results) if "error" in result]


def send_as_pipeline(client: HranaClient, statements: list[str]) -> None:
    assert list_failed_statements(client, statements) == []


def send_as_transaction(client: HranaClient, statements: list[str]) -> None:
    send_as_pipeline(client, ["BEGIN", *statements, "COMMIT"])


def send_as_migrate_call(client: HranaClient, statements: list[str]) -> None:
    send_as_pipeline(client, [DISABLE, "BEGIN", *statements, "COMMIT", ENABLE])


def send_as_sequence(client: HranaClient, statements: list[str]) -> None:
    client.execute_script(";".join(statements))


def send_as_interactive_transaction(client: HranaClient, statements: list[str]) -> None:
    for sql in ["BEGIN", *statements]:
        client.execute(sql, keeps_open=True)
    client.execute("COMMIT")


def send_with_savepoints(client: HranaClient, statements: list[str]) -> None:
    steps = [step for sql in statements for step in ("SAVEPOINT s", sql, "RELEASE s")]
    send_as_pipeline(client, ["SAVEPOINT s", *steps, "RELEASE s"])


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("migration_name", MIGRATIONS)
@pytest.mark.parametrize("send_statements", [
    send_as_transaction, send_as_migrate_call, send_as_interactive_transaction,
    send_with_savepoints])
def test_table_rebuild_keeps_child_rows(
        client: HranaClient, send_statements: Callable[[HranaClient, list[str]], None],
        migration_name: str, action: str) -> None:
    client.execute_script(SCHEMA.format(action=action))
    send_statements(client, MIGRATIONS[migration_name])
    assert client.execute("SELECT id, name FROM child JOIN parent ON id = parent_id") == [
        (1, None), (2, None)]
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute(INSERT_ORPHAN)


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("statements", [REBUILD, [ENABLE, *REBUILD], COPY_BACK])
def test_rebuild_without_pragma_is_refused_only_for_cascade(client: HranaClient, action: str,
                                                            statements: list[str]) -> None:
    client.execute_script(SCHEMA.format(action=action))
    results = client.send_pipeline(
        [make_execute_request(sql) for sql in ["BEGIN", *statements, "COMMIT"]])
    assert ["error" in result for result in results] == [
        *[False] * (len(statements) + 1), action == "CASCADE"]
    assert client.execute(SELECT_JOINED_IDS) == [(1,), (2,)]


@pytest.mark.parametrize("migration_name", SCRIPT_MIGRATION_NAMES)
def test_table_rebuild_by_sequence_keeps_child_rows(client: HranaClient,
                                                    migration_name: str) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    send_as_sequence(client, MIGRATIONS[migration_name])
    assert client.execute(f"{SELECT_JOINED_IDS} WHERE name IS NULL") == [(1,), (2,)]


@pytest.mark.parametrize("target, migration_name", [
    *(("tenant", name) for name in SCRIPT_MIGRATION_NAMES),
    *(("--all", name) for name in MIGRATIONS)])
def test_table_rebuild_by_command_keeps_child_rows(programs: Programs, target: str,
                                                   migration_name: str) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", SCHEMA.format(action="CASCADE"))
    programs.run_command("sql", target, ";".join(MIGRATIONS[migration_name]))
    assert programs.run_sql("tenant", "SELECT count(*) FROM child") == "2"


def test_enabling_inside_transaction_undoes_disabling(client: HranaClient) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    send_as_pipeline(client, [ENABLE, "BEGIN", *MIGRATIONS["drizzle"],
                              "DELETE FROM parent WHERE id = 1", "COMMIT"])
    assert client.execute("SELECT * FROM child") == [(2,)]


@pytest.mark.parametrize("action", ["CASCADE", f"NO ACTION {DEFERRED}"])
def test_ending_deferral_keeps_violations(client: HranaClient, programs: Programs,
                                          action: str) -> None:
    statements = ["BEGIN", "PRAGMA defer_foreign_keys=ON", INSERT_ORPHAN,
                  "PRAGMA defer_foreign_keys=OFF", "COMMIT"]
    client.execute_script(SCHEMA.format(action=action))
    assert list_failed_statements(client, statements) == ["COMMIT"]
    assert client.execute("SELECT count(*) FROM child") == [(2,)]

    programs.run_command("create", "tenant")
    programs.run_sql("tenant", SCHEMA.format(action=action))
    completed = programs.run_command("sql", "tenant", ";".join(statements), exit_code=1)
    assert "FOREIGN KEY" in completed.stderr
    assert programs.run_sql("tenant", "SELECT count(*) FROM child") == "2"


def test_each_stream_starts_with_enforcement(client: HranaClient) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    send_as_pipeline(client, [DISABLE, INSERT_ORPHAN])
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute(INSERT_ORPHAN)
    # SQLite applies the pragma when it prepares it, which `describe` does too.
    client.send({"type": "describe", "sql": DISABLE}, keeps_open=True)
    client.execute("DELETE FROM parent WHERE id = 1")
    assert client.execute("SELECT * FROM child") == [(2,), (99,)]


def test_pragma_inside_transaction_ends_with_it(client: HranaClient) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute_script(f"BEGIN; {DISABLE}; DELETE FROM parent; COMMIT; {INSERT_ORPHAN}")
    assert client.execute("SELECT count(*), (SELECT count(*) FROM parent) FROM child") == [(2, 0)]


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("pragmas", [[], [ENABLE], [DISABLE, ENABLE]])
def test_parent_of_child_rows_is_not_dropped_in_autocommit(client: HranaClient, action: str,
                                                           pragmas: list[str]) -> None:
    drops = ["DROP TABLE IF EXISTS parent", "; /**/ drop table MAIN.[Parent]",
             "DROP TABLE 'parent'"]
    client.execute(drops[0])  # The node can cache the statement while it has no effect.
    client.execute_script(SCHEMA.format(action=action))
    assert list_failed_statements(client, [*pragmas, *drops]) == drops
    assert client.execute(SELECT_JOINED_IDS) == [(1,), (2,)]


@pytest.mark.parametrize("next_sql", [
    "", "CREATE TABLE parent(id INTEGER PRIMARY KEY)", "ALTER TABLE missing RENAME TO parent",
    "ALTER TABLE new_parent RENAME TO parent"])
def test_sequence_rolls_back_incomplete_rebuild(client: HranaClient, next_sql: str) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    sequence, state = client.send_pipeline([
        {"type": "sequence", "sql": f"{REBUILD[0]}; DROP TABLE parent; {next_sql}"},
        {"type": "get_autocommit"}])
    assert sequence["type"] == "error" and state["response"]["is_autocommit"]
    assert client.execute(SELECT_JOINED_IDS) == [(1,), (2,)]


def test_drop_table_finds_children_that_another_connection_created(client: HranaClient) -> None:
    client.execute("CREATE TEMP TABLE keeps_connection(x)", keeps_open=True)
    HranaClient(client.node_url, client.database_name, client.token).execute_script(
        SCHEMA.format(action="CASCADE"))
    with pytest.raises(HranaError, match="table child .* table parent; rebuild the table within"):
        client.execute("DROP TABLE IF EXISTS parent")
    assert client.execute(SELECT_JOINED_IDS) == [(1,), (2,)]


@pytest.mark.parametrize("statements", [
    ["DELETE FROM parent", "DROP TABLE parent"],
    ["UPDATE child SET parent_id = NULL", "DROP TABLE parent"],
    ["BEGIN", "DROP TABLE parent", "DROP TABLE child", "COMMIT"],
    ["ALTER TABLE parent ADD self REFERENCES parent", "UPDATE parent SET self = 1",
     "DROP TABLE child", "DROP TABLE parent"],
    [DISABLE, "DROP TABLE parent"]])
def test_parent_can_be_dropped(client: HranaClient, statements: list[str]) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    send_as_pipeline(client, statements)
    assert client.execute("PRAGMA table_info(parent)") == []


def test_temporary_table_hides_parent(client: HranaClient) -> None:
    schema = SCHEMA.format(action="CASCADE")
    client.execute_script(schema)
    assert list_failed_statements(client, [
        *schema.replace("CREATE", "CREATE TEMP").split(";"), "DROP TABLE parent",
        "DROP TABLE child", "DROP TABLE IF EXISTS parent"]) == ["DROP TABLE parent"]
    assert client.execute(SELECT_JOINED_IDS) == [(1,), (2,)]


@pytest.mark.parametrize("begin, commit", [
    ("BEGIN", "COMMIT"), ("SAVEPOINT s", "end"), ("SAVEPOINT s", "RELEASE S")])
@pytest.mark.parametrize("statements", [
    ["DROP TABLE parent"],
    [DISABLE, "DROP TABLE parent", ENABLE],
    ["PRAGMA defer_foreign_keys=ON", "DROP TABLE parent", "PRAGMA defer_foreign_keys=OFF"],
    [*REBUILD[:2], "DELETE FROM new_parent WHERE id = 1", *REBUILD[2:]],
    [*COPY_BACK[:3], "ALTER TABLE parent RENAME TO renamed"],
    ["DROP TABLE parent", "ALTER TABLE child RENAME TO renamed"],
    ["SAVEPOINT t", "DROP TABLE parent", "ROLLBACK TO t", "DROP TABLE parent"],
    [*REBUILD[:3], "SAVEPOINT t", REBUILD[3], "DELETE FROM items", "ROLLBACK TO t"]])
def test_commit_refuses_orphans_of_dropped_table(client: HranaClient, begin: str, commit: str,
                                                 statements: list[str]) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    assert list_failed_statements(client, [begin, *statements, commit]) == [commit]
    assert client.execute(SELECT_JOINED_IDS) == [(1,), (2,)]


def test_transaction_continues_after_refused_commit(client: HranaClient) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    statements = ["BEGIN", DISABLE, ENABLE, *REBUILD[:3], "COMMIT", REBUILD[3], "END"]
    assert list_failed_statements(client, statements) == ["COMMIT"]
    assert client.execute(f"{SELECT_JOINED_IDS} WHERE name IS NULL") == [(1,), (2,)]


@pytest.mark.parametrize("statements", [
    REBUILD, COPY_BACK,
    [*REBUILD, "ALTER TABLE parent RENAME TO renamed"],
    [DISABLE, *REBUILD, "CREATE TABLE new_child(parent_id TEXT REFERENCES parent)",
     "INSERT INTO new_child SELECT * FROM child ORDER BY 1 DESC", "DROP TABLE child",
     "ALTER TABLE new_child RENAME TO child"],
    ["SAVEPOINT s", "DELETE FROM child WHERE parent_id = 99", "DROP TABLE parent",
     "ROLLBACK TO s"]])
def test_existing_orphans_do_not_prevent_rebuild(client: HranaClient,
                                                 statements: list[str]) -> None:
    client.execute_script(f"{SCHEMA.format(action='CASCADE')}; {DISABLE}; {INSERT_ORPHAN}")
    send_as_transaction(client, [DISABLE, ENABLE, *statements])
    assert client.execute("SELECT count(*) FROM child") == [(3,)]


def test_mismatched_key_does_not_prevent_rebuild(client: HranaClient) -> None:
    client.execute_script(f"{SCHEMA.format(action='CASCADE')}; {DISABLE};"
                          "ALTER TABLE child ADD x REFERENCES parent(missing) DEFAULT 1")
    send_as_transaction(client, [DISABLE, *REBUILD])
    assert client.execute(f"{SELECT_JOINED_IDS} WHERE name IS NULL") == [(1,), (2,)]


@pytest.mark.parametrize("collation, failed_statements", [("NOCASE", []), ("BINARY", ["COMMIT"])])
def test_check_uses_affinity_and_collation_of_parent_key(client: HranaClient, collation: str,
                                                         failed_statements: list[str]) -> None:
    columns = "(a TEXT COLLATE {}, [b c] TEXT, PRIMARY KEY([b c], a))"
    client.execute_script(
        f'CREATE TABLE [p"]{columns.format("NOCASE")}; INSERT INTO [p"] VALUES (\'x\', 1);'
        'CREATE TABLE c(i INT PRIMARY KEY, j, FOREIGN KEY(i, j) REFERENCES [p"]) WITHOUT ROWID;'
        "INSERT INTO c VALUES (1, 'X'), (2, NULL)")
    assert list_failed_statements(client, [
        "BEGIN", f"CREATE TABLE n{columns.format(collation)}", 'INSERT INTO n SELECT * FROM [p"]',
        'DROP TABLE [p"]', 'ALTER TABLE n RENAME TO [p"]', "COMMIT"]) == failed_statements


@pytest.mark.parametrize("parent_type, parent_key, child_type, child_key", [
    ("", "'1'", "INTEGER", "1"), ("TEXT", "'01'", "INTEGER", "1"), ("", "1", "TEXT", "'1'"),
    ("INTEGER", "1", "TEXT", "'01'"), ("TEXT", "'1.0'", "REAL", "1")])
@pytest.mark.parametrize("action", ["CASCADE", "SET NULL"])
def test_rebuild_keeps_children_of_other_affinity(client: HranaClient, parent_type: str,
                                                  parent_key: str, child_type: str, child_key: str,
                                                  action: str) -> None:
    client.execute_script(
        f"{DISABLE}; CREATE TABLE parent(id {parent_type} PRIMARY KEY);"
        f"CREATE TABLE child(parent_id {child_type} REFERENCES parent ON DELETE {action});"
        f"INSERT INTO parent VALUES ({parent_key}); INSERT INTO child VALUES ({child_key})")
    send_as_transaction(client, [DISABLE, ENABLE, *REBUILD])
    assert client.execute(SELECT_JOINED_IDS) == [(1,)]


def test_rebuild_commits_no_orphan_of_self_reference(client: HranaClient) -> None:
    client.execute_script("CREATE TABLE tree(id INTEGER PRIMARY KEY, parent_id REFERENCES tree);"
                          "INSERT INTO tree VALUES (1, NULL), (2, 1)")
    assert list_failed_statements(client, [
        "BEGIN", DISABLE, "CREATE TABLE copy(id INTEGER PRIMARY KEY, parent_id REFERENCES copy)",
        "INSERT INTO copy SELECT * FROM tree WHERE id = 2", "DROP TABLE tree",
        "ALTER TABLE copy RENAME TO tree", "COMMIT"]) == ["COMMIT"]


def test_unenforced_write_after_enforced_write_is_checked(client: HranaClient) -> None:
    client.execute_script(SCHEMA.format(action="CASCADE"))
    assert list_failed_statements(client, [
        "BEGIN", *REBUILD, "DELETE FROM items", DISABLE, "DELETE FROM parent",
        "COMMIT"]) == ["COMMIT"]


@pytest.mark.parametrize("parent_columns, reference, statements", [
    ("id, PRIMARY KEY(id COLLATE NOCASE)", "parent", []),
    ("id COLLATE NOCASE PRIMARY KEY", "parent(id)", ["CREATE VIEW parent AS SELECT 'A' AS id"])])
def test_check_finds_parent_rows_as_sqlite_does(client: HranaClient, parent_columns: str,
                                                reference: str, statements: list[str]) -> None:
    client.execute_script(f"CREATE TABLE parent({parent_columns}); INSERT INTO parent VALUES ('a');"
                          f"CREATE TABLE child(parent_id REFERENCES {reference});"
                          "INSERT INTO child VALUES ('A')")
    assert list_failed_statements(
        client, ["BEGIN", "DROP TABLE parent", *statements, "COMMIT"]) == ["COMMIT"]


def test_conditional_drop_ignores_missing_schema(client: HranaClient) -> None:
    assert client.execute("DROP TABLE IF EXISTS missing.items") == []


def test_restored_parent_rows_do_not_hide_other_violations(client: HranaClient) -> None:
    client.execute_script(f"{SCHEMA.format(action=f'NO ACTION {DEFERRED}')};"
                          f"CREATE TABLE other(item_id REFERENCES items {DEFERRED})")
    assert list_failed_statements(client, [
        "BEGIN", *COPY_BACK[:3], "INSERT INTO other VALUES (98), (99)", COPY_BACK[3],
        "COMMIT"]) == ["COMMIT"]


@pytest.mark.parametrize("action, statements, failed_statements", [
    ("NO ACTION", COPY_BACK, ["COMMIT"]),
    ("NO ACTION", [*COPY_BACK, "INSERT INTO parent(id) VALUES (99)"], []),
    ("CASCADE", ["DROP TABLE child"], []),
    ("CASCADE", [DISABLE, "DROP TABLE parent", "INSERT INTO parent VALUES (99)"],
     [DISABLE, "DROP TABLE parent"])])
def test_deferred_violations_stay_counted(client: HranaClient, action: str, statements: list[str],
                                          failed_statements: list[str]) -> None:
    client.execute_script(SCHEMA.format(action=f"{action} {DEFERRED}"))
    assert list_failed_statements(
        client, ["BEGIN", INSERT_ORPHAN, *statements, "COMMIT"]) == failed_statements
    assert client.execute("PRAGMA foreign_key_check") == []


@pytest.mark.parametrize("target", ["tenant", "--all"])
def test_command_enforces_foreign_keys(programs: Programs, target: str) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", SCHEMA.format(action="CASCADE"))
    for sql in (INSERT_ORPHAN, "DROP TABLE parent"):
        result = programs.run_command("sql", target, sql, exit_code=1)
        assert "FOREIGN KEY constraint failed" in result.stderr
    programs.run_command("sql", target, "DELETE FROM parent WHERE id = 1")
    programs.run_command("sql", target, f"{DISABLE}; DROP TABLE parent")
    assert programs.run_sql("tenant", "SELECT group_concat(parent_id) FROM child") == "2"


def test_option_turns_enforcement_off(cluster: Cluster) -> None:
    client = cluster.start_node("--foreign-keys", "off").create_items_database("tenant")
    client.execute_script(SCHEMA.format(action="CASCADE"))
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute_script(f"{ENABLE}; {INSERT_ORPHAN}")
    client.execute(INSERT_ORPHAN)
    assert client.execute("PRAGMA foreign_keys") == [(0,)]
    send_as_sequence(client, MIGRATIONS["drizzle"])
    assert client.execute("SELECT count(*) FROM child") == [(3,)]


def test_cold_write_prefetches_parent_rows(cluster: Cluster,
                                           delayed_store_environment: dict[str, str]) -> None:
    table_names = [f"parent_{index}" for index in range(8)]
    database = sqlite3.connect(":memory:")
    for name in table_names:
        database.execute(f"CREATE TABLE {name}(id INTEGER PRIMARY KEY, body)")
        database.executemany(f"INSERT INTO {name}(body) VALUES (randomblob(500))", [()] * 2000)
    columns = ", ".join(f"{name}_id REFERENCES {name}" for name in table_names)
    database.execute(f"CREATE TABLE child({columns})")
    database.commit()
    cluster.environment |= delayed_store_environment
    importing_node = cluster.start_node()
    importing_node.call_admin("PUT", "tenant/file", database.serialize())
    importing_node.kill()

    client = cluster.start_node("--no-index-preload").connect("tenant")
    client.execute(f"INSERT INTO child VALUES ({', '.join(['1000'] * len(table_names))})")
    round_count = int(re.findall(r"rounds;desc=(\d+)", client.last_headers["Server-Timing"])[0])
    assert 2 <= round_count < len(table_names)


def test_cold_rebuild_fetches_only_child_keys(cluster: Cluster) -> None:
    database = sqlite3.connect(":memory:")
    database.executescript(f"{SCHEMA.format(action='CASCADE')}; ALTER TABLE child ADD body;"
                           "CREATE INDEX child_parent ON child(parent_id)")
    database.executemany("INSERT INTO child VALUES (1, randomblob(900))", [()] * 10_000)
    database.commit()
    file_bytes = database.serialize()
    importing_node = cluster.start_node()
    importing_node.call_admin("PUT", "tenant/file", file_bytes)
    importing_node.kill()

    client = cluster.start_node("--no-index-preload").connect("tenant")
    send_as_transaction(client, MIGRATIONS["drizzle"])
    byte_count = int(re.findall(r"bytes;desc=(\d+)", client.last_headers["Server-Timing"])[0])
    assert byte_count < len(file_bytes) / 10


def test_failed_insert_keeps_no_row_after_deferral_has_ended(client: HranaClient) -> None:
    client.execute_script("CREATE TABLE team(id INTEGER PRIMARY KEY); INSERT INTO team VALUES (1);"
                          "CREATE TABLE player(team_id REFERENCES team)")
    insert_sql = "INSERT INTO player VALUES (?)"
    results = client.send_pipeline([
        make_execute_request(insert_sql, [1]), make_execute_request("BEGIN"),
        make_execute_request("PRAGMA defer_foreign_keys = ON"),
        make_execute_request(insert_sql, [1]), make_execute_request("COMMIT"),
        make_execute_request("BEGIN"), make_execute_request(insert_sql, [2]),
        make_execute_request("COMMIT")])
    assert results[-2]["error"]["code"] == "SQLITE_CONSTRAINT"
    assert client.execute("SELECT * FROM player") == [(1,), (1,)]
