"""The extension in a host that forks, exits, uses threads or changes SQLite's default VFS."""

import os

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.node_limits import make_series
from support.processes import poll_until


@pytest.mark.parametrize("sql", [
    pytest.param("SELECT body FROM notes WHERE due_date = date('now')", id="select"),
    pytest.param("INSERT INTO notes(due_date) VALUES (CURRENT_TIMESTAMP)", id="insert")])
def test_crash_as_default_vfs(deployment: Deployment, sql: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, due_date TEXT, body); {make_series(30_000)}
        INSERT INTO notes SELECT n, date('now', (n % 5000) || ' days'), randomblob(500) FROM series;
        CREATE INDEX notes_due_date ON notes(due_date)""")
    deployment.rig.set_profile("reference")
    assert deployment.run_python(f"""
        import ctypes
        library = ctypes.CDLL("libsqlite3.so.0")
        library.sqlite3_vfs_find.restype = ctypes.c_void_p
        library.sqlite3_vfs_register(ctypes.c_void_p(library.sqlite3_vfs_find(b"coldpage")), 1)
        connect("acme").execute("{sql}").fetchall()""", exit_code=None).returncode == 0


@pytest.mark.slow
@pytest.mark.parametrize("method, program", [
    pytest.param("PUT", """
        connection = connect("acme", "&lease=on")
        connection.execute("CREATE TABLE files(body)")
        connection.executescript("INSERT INTO files VALUES (randomblob(20000));" * 30)
        input("ready\\n")
        connection.close()""", id="writes"),
    pytest.param("*", """
        import threading, time
        connect("acme", "&store=s3://bucket/healthy").close()
        input("ready\\n")
        threading.Thread(target=connect, args=("acme", "&lease=on"), daemon=True).start()
        time.sleep(0.3)""", id="open")])
def test_exit_waits_for_store(deployment: Deployment, method: str, program: str) -> None:
    host = deployment.start_python(program)
    deployment.rig.add_fault("blackhole", method=method, key="prefix/*")
    print(file=host.stdin, flush=True)
    poll_until(lambda: host.poll() is not None, 25)
    assert host.returncode == 0


@pytest.mark.load
def test_shared_cache_attach_race(deployment: Deployment) -> None:
    schema = "CREATE TABLE notes(id); INSERT INTO notes VALUES (1)"
    deployment.create_database("catalog", schema)
    for index in range(16):
        name = f"tenant{index}"
        deployment.create_database(name, schema)
        # SQLite orders the mutexes of shared caches by address, so the order of the opens varies.
        result = deployment.run_python(f"""
            import subprocess, time
            from concurrent.futures import ThreadPoolExecutor
            names = {sorted(["catalog", name], reverse=bool(index % 2))}
            first_connections = [connect(name, "&cache=shared") for name in names]
            connections = [connect("catalog", "&cache=shared", check_same_thread=False)
                           for _ in range(4)]
            for connection in connections:
                connection.execute("ATTACH 'file:{name}?vfs=coldpage&cache=shared' AS tenant")
            def count_rows(connection, table_name="tenant.notes"):
                try:
                    return connection.execute("SELECT count(*) FROM " + table_name).fetchall()[0][0]
                except sqlite3.Error as error:
                    return error.sqlite_errorname
            def read_repeatedly(connection, table_name, deadline=time.monotonic() + 3):
                while time.monotonic() < deadline:
                    count_rows(connection, table_name)
            with ThreadPoolExecutor(4) as executor:
                executor.map(read_repeatedly, connections, ["main.notes"] + ["tenant.notes"] * 3)
            subprocess.check_call(
                ["{deployment.executable}", "sql", "{name}", "INSERT INTO notes VALUES (2)"])
            print(*map(count_rows, connections))""", exit_code=None)
        is_refused = "unable to open database" in result.stderr
        assert is_refused or result.stdout == "2 2 2 2\n", result.stdout + result.stderr


@run_in_host_process
def test_writer_lock_outlives_holder(deployment: Deployment) -> None:
    writer = deployment.start_python("""
        import time
        connection = connect("acme")
        connection.execute("CREATE TABLE notes(id)")
        connection.execute("BEGIN IMMEDIATE")
        if os.fork() == 0:
            print("ready")
        time.sleep(60)
        os._exit(0)""")
    writer.kill()
    writer.wait()
    assert try_statements(open_database("acme", timeout=6), "INSERT INTO notes VALUES (1)") == []


@run_in_host_process
def test_child_loses_store_settings(deployment: Deployment) -> None:
    connections = [open_database("first", "&memory_cache_size=64MiB"), open_database("second")]
    for connection in connections:
        connection.execute("CREATE TABLE notes(id)")
    if (child_id := os.fork()) == 0:
        os._exit(any(try_statements(connection, "SELECT * FROM notes")
                     for connection in connections[::-1] * 2))
    assert os.waitpid(child_id, 0)[1] == 0


@pytest.mark.slow
@run_in_host_process
def test_forked_child_with_node_id(deployment: Deployment) -> None:
    connection = open_database("acme", "&lease=on&node_id=worker")
    connection.execute("CREATE TABLE notes(body)")
    if (child_id := os.fork()) == 0:
        os._exit(bool(try_statements(connection, "INSERT INTO notes VALUES ('child')")))
    os.waitpid(child_id, 0)
    try_statements(connection, "INSERT INTO notes VALUES ('parent')")
    assert deployment.run_sql("acme", "SELECT body FROM notes").split() == ["child", "parent"]


def test_forked_child_resolves_cache_directory_again(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE t(x)")
    deployment.run_python(f"""
        os.chdir("{deployment.work_directory}")
        connection = connect("acme", "&cache_dir=cache")
        os.mkdir("other")
        os.chdir("other")
        open("cache", "w").close()
        if os.fork() == 0:
            connection.execute("SELECT * FROM t")
            connect("acme", "&cache_dir=cache").execute("SELECT * FROM t")
            os._exit(0)
        assert os.wait()[1] == 0""")
