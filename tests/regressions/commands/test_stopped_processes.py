"""Stopped requests, and paused, killed or forked processes, must block and leave nothing."""

import fcntl
import os
import signal
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.encryption import list_open_files
from support.host_process import open_database, run_in_host_process, try_statements
from support.node_limits import make_series
from support.processes import repeat_for


def is_directory_locked(directory: Path) -> bool:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)
    return False


@pytest.mark.load
def test_paused_node_locks_embedded_store(deployment: Deployment, tmp_path: Path) -> None:
    def insert_rows() -> None:
        while not stop_event.is_set():
            owner.send_sql("acme", "INSERT INTO items(name) VALUES ('load')")

    deployment.environment["COLDPAGE_STORE"] = f"file://{tmp_path}/store"
    nodes = deployment.start_nodes(3)
    nodes[0].create_items_database("acme")
    owner = deployment.find_placement_node("acme", nodes[0])
    nodes.remove(owner)
    [database_directory] = tmp_path.glob("store/*-acme")
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        executor.submit(insert_rows)
        for _ in range(500):
            owner.resume()
            time.sleep(0.005)
            owner.pause()
            os.waitid(os.P_PID, owner.process.pid, os.WSTOPPED)
            if is_directory_locked(database_directory):
                break
        stop_event.set()
        start_time = time.monotonic()
        try:
            nodes[0].run_sql("acme", "INSERT INTO items(name) VALUES ('other')")
        finally:
            owner.resume()
        assert time.monotonic() - start_time < 6
    assert deployment.run_sql("acme", "SELECT count(*) FROM items WHERE name = 'other'") == "1"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_terminated_import_leaves_copy(deployment: Deployment, tmp_path: Path,
                                       signal_number: int) -> None:
    (directory := tmp_path / "temporary").mkdir()
    deployment.environment["TMPDIR"] = str(directory)
    with closing(sqlite3.connect(path := tmp_path / "acme.db")) as application:
        application.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0; PRAGMA synchronous = OFF;"
            "CREATE TABLE t AS SELECT zeroblob(7e7) AS x")
        process = deployment.start_command("import", path, "acme")
        for _ in repeat_for(60, 0.002):
            if process.poll() is not None or list_open_files(process.pid, directory):
                break
        process.send_signal(signal_number)
        assert process.wait() in (0, -signal_number)
    assert list(directory.iterdir()) == []


@pytest.mark.parametrize("keys", [["*/manifest"], ["*/boot", "*/objects/*"], ["*-acme/*"]])
def test_cold_read_obeys_timeout(deployment: Deployment, keys: list[str]) -> None:
    deployment.import_database("acme",
                               f"CREATE TABLE t AS {make_series(9000)} SELECT n FROM series")
    node = deployment.start_node("--query-timeout", "2s", "--no-index-preload")
    for key in keys:
        deployment.rig.add_fault("blackhole", method="GET", key=key)
    reply = node.send_sql("acme", "SELECT count(*) FROM t", timeout_seconds=15)
    assert reply.error_code == "LIMIT_EXCEEDED"


@run_in_host_process
def test_paused_waiter_blocks_no_writer(deployment: Deployment) -> None:
    connection = open_database("acme", timeout=0)
    connection.executescript("CREATE TABLE t(x); BEGIN IMMEDIATE")
    waiter = deployment.start_python("""
        connection = connect("acme", timeout=60)
        connection.execute("SELECT * FROM t")
        print("ready")
        connection.execute("INSERT INTO t VALUES (1)")""")
    time.sleep(0.5)
    waiter.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, waiter.pid, os.WSTOPPED)
    assert try_statements(connection, "ROLLBACK", "INSERT INTO t VALUES (2)") == []


@run_in_host_process
def test_inherited_connection_accepts_child_settings(deployment: Deployment) -> None:
    connection = open_database("first", "&memory_cache_size=64MiB")
    connection.execute("CREATE TABLE t(x)")
    if (child_id := os.fork()) == 0:
        open_database("second", "&memory_cache_size=32MiB")
        os._exit(bool(try_statements(connection, "SELECT * FROM t")))
    assert os.waitpid(child_id, 0)[1] == 0
