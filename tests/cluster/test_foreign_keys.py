"""Nodes enforce foreign keys by default, and table rebuilds keep the child rows."""

import re
import sqlite3
from typing import Callable

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, expect_error, make_execute_request
from support.programs import Programs

SCHEMA = ("CREATE TABLE parent(id INTEGER PRIMARY KEY);"
          "CREATE TABLE child(parent_id REFERENCES parent ON DELETE {action});"
          "INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1), (2)")
INSERT_ORPHAN = "INSERT INTO child VALUES (99)"
DISABLE, ENABLE = "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON"
REBUILD = ["CREATE TABLE new_parent(id INTEGER PRIMARY KEY, name TEXT)",
           "INSERT INTO new_parent(id) SELECT id FROM parent", "DROP TABLE parent",
           "ALTER TABLE new_parent RENAME TO parent"]
MIGRATIONS = {
    "drizzle": [DISABLE, *REBUILD, ENABLE, *REBUILD],
    "prisma": ["PRAGMA defer_foreign_keys=ON", DISABLE, *REBUILD, ENABLE,
               "PRAGMA defer_foreign_keys=OFF"],
    "no_pragma": REBUILD,
    "rename_first": [DISABLE, "PRAGMA legacy_alter_table=ON",
                     "ALTER TABLE parent RENAME TO old_parent",
                     "CREATE TABLE parent(id INTEGER PRIMARY KEY, name TEXT)",
                     "INSERT INTO parent(id) SELECT id FROM old_parent", "DROP TABLE old_parent"]}


def send_as_pipeline(client: HranaClient, statements: list[str]) -> None:
    results = client.send_pipeline([make_execute_request(sql) for sql in statements])
    assert [result.get("error") for result in results] == [None] * len(statements)


def send_as_transaction(client: HranaClient, statements: list[str]) -> None:
    send_as_pipeline(client, ["BEGIN", *statements, "COMMIT"])


def send_as_migrate_call(client: HranaClient, statements: list[str]) -> None:
    send_as_pipeline(client, [DISABLE, "BEGIN", *statements, "COMMIT", ENABLE])


def send_as_sequence(client: HranaClient, statements: list[str]) -> None:
    client.execute_script(";".join(statements))


def send_on_one_stream(client: HranaClient, statements: list[str]) -> None:
    for sql in statements:
        client.execute(sql, keeps_open=True)
    client.send_pipeline([])


def send_on_separate_streams(client: HranaClient, statements: list[str]) -> None:
    for sql in statements:
        client.execute(sql, keeps_open="legacy_alter_table" in sql)


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "RESTRICT"])
@pytest.mark.parametrize("migration_name", MIGRATIONS)
@pytest.mark.parametrize("send_statements", [
    send_as_transaction, send_as_migrate_call, send_as_sequence, send_on_one_stream,
    send_on_separate_streams])
def test_table_rebuild_keeps_child_rows(
        client: HranaClient, send_statements: Callable[[HranaClient, list[str]], None],
        migration_name: str, action: str) -> None:
    client.execute_script(SCHEMA.format(action=action))
    send_statements(client, MIGRATIONS[migration_name])
    assert client.execute("SELECT id, name FROM child JOIN parent ON id = parent_id") == [
        (1, None), (2, None)]
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute(INSERT_ORPHAN)


@pytest.mark.parametrize("migration_name", MIGRATIONS)
@pytest.mark.parametrize("target", ["tenant", "--all"])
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


def test_drop_table_cascades_after_explicit_pragma(client: HranaClient) -> None:
    client.execute_script(f"{SCHEMA.format(action='CASCADE')}; {ENABLE}; DROP TABLE parent")
    assert client.execute("SELECT * FROM child") == []


def test_option_turns_enforcement_off(cluster: Cluster) -> None:
    client = cluster.start_node("--foreign-keys", "off").create_items_database("tenant")
    client.execute_script(SCHEMA.format(action="CASCADE"))
    with expect_error("SQLITE_CONSTRAINT"):
        client.execute_script(f"{ENABLE}; {INSERT_ORPHAN}")
    client.execute(INSERT_ORPHAN)
    assert client.execute("PRAGMA foreign_keys") == [(0,)]
    send_on_one_stream(client, MIGRATIONS["drizzle"])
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

    client = cluster.start_node().connect("tenant")
    client.execute(f"INSERT INTO child VALUES ({', '.join(['1000'] * len(table_names))})")
    round_count = int(re.findall(r"rounds;desc=(\d+)", client.last_headers["Server-Timing"])[0])
    assert 2 <= round_count < len(table_names)
