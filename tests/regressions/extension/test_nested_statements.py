"""Checks that the extension makes inside a statement must not fail an ordinary one."""

import sqlite3
import threading

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements


@run_in_host_process
def test_authorizer_fails_schema_pragma(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    connection = open_database("acme")
    connection.execute("PRAGMA synchronous=NORMAL")
    connection.set_authorizer(lambda action, table, *_: sqlite3.SQLITE_DENY if (
        action == sqlite3.SQLITE_READ and table != "notes") else sqlite3.SQLITE_OK)
    assert try_statements(connection, "PRAGMA quick_check") == [("ok",)]


@run_in_host_process
def test_removed_write_block_persists(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS VALUES (1), (2), (3)")
    deployment.run_command("configure", "acme", "--writes=blocked")
    connection = open_database("acme")
    cursor = connection.execute("SELECT * FROM notes")
    deployment.run_command("configure", "acme", "--writes=allowed")
    results = [try_statements(connection, "INSERT INTO notes VALUES (4)") for _ in range(3)]
    cursor.close()
    assert results[1:] == [[], []]


@run_in_host_process
def test_returning_crashes_after_vacuum(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    deployment.run_command("configure", "acme", "--max-size=1MiB")
    connection = open_database("acme")
    insert_sql = "INSERT INTO notes VALUES (1) RETURNING id"
    saved_count = 0
    for index in range(40):
        assert try_statements(connection, insert_sql,
                              f"VACUUM INTO '{deployment.work_directory}/{index}.db'") == []
        deployment.rig.add_fault("error", status=403, method="GET", key="*/manifest",
                                 probability=0.5)
        saved_count += 1 + (try_statements(connection, insert_sql) == [(1,)])
        deployment.rig.clear_faults()
    assert try_statements(connection, "SELECT count(*) FROM notes") == [(saved_count,)]


@run_in_host_process
def test_returning_leaves_max_page_count(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    deployment.run_command("configure", "acme", "--max-size=1MiB")
    connection = open_database("acme")
    connection.create_function("interrupt", 0, connection.interrupt)
    sql = "INSERT INTO notes VALUES (interrupt()), (2), (3) RETURNING id"
    assert try_statements(connection, sql) == "SQLITE_INTERRUPT"
    assert try_statements(connection, "PRAGMA max_page_count=5",
                          "INSERT INTO notes VALUES (zeroblob(100000))") == "SQLITE_FULL"


@pytest.mark.parametrize("auto_vacuum", ["NONE", "FULL"])
@pytest.mark.parametrize("clause", ["", "RETURNING id"])
@run_in_host_process
def test_returning_refuses_shrinking_update(deployment: Deployment, auto_vacuum: str,
                                            clause: str) -> None:
    connection = open_database("acme")
    connection.executescript(f"""PRAGMA auto_vacuum={auto_vacuum};
        CREATE TABLE files AS SELECT 1 AS id, randomblob(600000) AS body""")
    deployment.run_command("configure", "acme", "--max-size=1MiB")
    assert try_statements(connection, f"UPDATE files SET body = randomblob(500000) {clause}",
                          "SELECT length(body) FROM files") == [(500000,)]


@run_in_host_process
def test_write_beside_cursor_crashes_after_vacuum(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    connection = open_database("acme")
    insert_sql = "INSERT INTO notes VALUES (?)"
    connection.execute(insert_sql, [0])
    connection.execute(f"VACUUM INTO '{deployment.work_directory}/copy.db'")
    for row in connection.execute("VALUES (1), (2), (3)"):
        connection.execute(insert_sql, row)
    assert try_statements(connection, "SELECT count(*) FROM notes") == [(4,)]


@pytest.mark.parametrize("source", ["temp.ids", "json_each('[1, 2, 3]')"])
@run_in_host_process
def test_write_beside_cursor_ignores_busy_timeout(deployment: Deployment, source: str) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    holder = open_database("acme", check_same_thread=False)
    connection = open_database("other", timeout=30)
    connection.executescript("""ATTACH 'file:acme?vfs=coldpage' AS tenant;
                                CREATE TEMP TABLE ids AS VALUES (1), (2), (3)""")
    holder.executescript("BEGIN IMMEDIATE; INSERT INTO notes VALUES (0)")
    timer = threading.Timer(0.5, holder.commit)
    timer.start()
    results = []
    for _ in connection.execute(f"SELECT * FROM {source}"):
        results.append(try_statements(connection, "INSERT INTO notes VALUES (1)"))
        timer.join()
    assert results == [[], [], []]
