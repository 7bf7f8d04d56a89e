"""Connections of the extension in a host that forks."""

import multiprocessing
import os
import signal
import sqlite3
import threading
import time

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements


@run_in_host_process
def test_forked_child_recreates_deleted_database(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    connection = open_database("acme")
    deployment.run_command("delete", "acme")

    def check_write_fails() -> None:
        sql = "CREATE TABLE IF NOT EXISTS notes(id)"
        assert try_statements(connection, sql) == "SQLITE_CANTOPEN"

    check_write_fails()
    child = multiprocessing.get_context("fork").Process(target=check_write_fails)
    child.start()
    child.join()
    assert child.exitcode == 0


@run_in_host_process
def test_forked_child_writes_other_attachment(deployment: Deployment) -> None:
    connection = open_database("application")
    for name in ("acme", "archive"):
        deployment.create_database(name, "CREATE TABLE notes AS SELECT 1")
        connection.execute(f"ATTACH 'file:{name}?vfs=coldpage' AS {name}")

    def delete_after_store_error() -> None:
        deployment.rig.add_fault("error", key="*acme*", status=403)
        assert try_statements(connection, "SELECT * FROM missing") != []
        deployment.rig.clear_faults()
        assert try_statements(connection, "DELETE FROM notes") == []

    child = multiprocessing.get_context("fork").Process(target=delete_after_store_error)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert try_statements(connection, "SELECT * FROM archive.notes") == [(1,)]


@run_in_host_process
def test_write_monitor_deadlocks_fork(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    writer, reader = (sqlite3.connect("file:jobs?mode=memory&cache=shared", uri=True,
                                      check_same_thread=False) for _ in range(2))
    writer.executescript("""CREATE TABLE jobs AS SELECT 1; ATTACH 'file:acme?vfs=coldpage' AS acme;
                            BEGIN; INSERT INTO notes VALUES (1)""")
    reader.create_function("sleep", 1, time.sleep)
    thread = threading.Thread(target=reader.execute, args=["SELECT sleep(1) FROM jobs"])
    thread.start()
    time.sleep(0.4)
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(10)
    if os.fork() == 0:
        os._exit(0)
    os.wait()
    thread.join()


@run_in_host_process
def test_fork_during_read_takeover(deployment: Deployment) -> None:
    names = [f"tenant-{index}" for index in range(10)]
    for name in names:
        deployment.import_database(name, "CREATE TABLE notes AS SELECT 1")
    signal.alarm(120)  # Ends a deadlocked host.
    for name in names:
        connection = open_database(name, "&lease=on")
        assert try_statements(connection, "SELECT * FROM notes") == [(1,)]
        deadline = time.monotonic() + 0.2
        while time.monotonic() < deadline:
            child_id = os.fork()
            if child_id == 0:
                os._exit(0)
            assert os.waitpid(child_id, 0)[1] == 0
