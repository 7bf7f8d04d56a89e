"""Calls of a host after chdir, beside its own transaction and at exit."""

import time

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("parameter", ["temp_dir", "cache_dir"])
def test_relative_directory_after_chdir(deployment: Deployment, parameter: str) -> None:
    deployment.import_database(
        "acme", "CREATE TABLE items(body); INSERT INTO items VALUES (randomblob(3000000))")
    directory = deployment.work_directory / "relative"
    directory.mkdir()
    completed = deployment.run_python(f"""
        import os, time
        parameters = "&memory_cache_size=1MiB&{parameter}=relative"
        os.chdir("{deployment.work_directory}")
        connection = connect("empty", parameters)
        os.chdir("relative")
        connection.execute("CREATE TABLE items AS SELECT randomblob(9000000)")
        connect("acme", parameters).execute("SELECT * FROM items").fetchall()
        time.sleep(1)""")
    assert completed.stderr == ""
    if parameter == "cache_dir":
        assert sum(path.stat().st_size for path in directory.iterdir()) > 100_000


@pytest.mark.parametrize("call", ['coldpage_create(None, b"acme")',
                                  'coldpage_fork(None, b"source", b"acme", 0)'],
                         ids=["create", "fork"])
def test_existing_name_is_refused_during_transaction(deployment: Deployment, call: str) -> None:
    for database_name in ("acme", "source"):
        deployment.import_database(database_name, "CREATE TABLE items(id)")
    assert deployment.run_python(f"""
        import ctypes, sys
        connection = connect("acme")
        connection.executescript("BEGIN; INSERT INTO items VALUES (1)")
        print(ctypes.CDLL(sys.argv[1] + ".so").{call} == sqlite3.SQLITE_CONSTRAINT)
        connection.execute("COMMIT")""").stdout == "True\n"
    assert deployment.run_sql("acme", "SELECT id FROM items") == "1"


@pytest.mark.slow
def test_exit_waits_for_change_report(deployment: Deployment) -> None:
    deployment.rig.add_fault("blackhole", key="*/preload/*")
    host = deployment.start_python("""
        import ctypes, sys, time
        assert ctypes.CDLL(sys.argv[1] + ".so").coldpage_create(None, b"acme") == 0
        time.sleep(1.2)
        print("ready")""")
    start_time = time.monotonic()
    host.communicate()
    assert time.monotonic() - start_time < 2


def test_commit_in_static_destructor_fails(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE items(id)")
    program_path = deployment.work_directory / "host"
    deployment.run_process(["c++", "-xc++", "-", "-o", program_path, "-lsqlite3"], """
        #include <sqlite3.h>
        struct Writer {
          ~Writer() { sqlite3_exec(connection, "INSERT INTO items VALUES (1)", 0, 0, 0); }
          sqlite3* connection = nullptr;
        } writer;
        int main(int, char** arguments) {
          sqlite3* loader = nullptr;
          sqlite3_open(":memory:", &loader);
          sqlite3_enable_load_extension(loader, 1);
          return sqlite3_load_extension(loader, arguments[1], nullptr, nullptr) ||
                 sqlite3_open_v2("acme", &writer.connection, SQLITE_OPEN_READWRITE, "coldpage");
        }""")
    deployment.run_process([program_path, deployment.extension])
    assert deployment.run_sql("acme", "SELECT id FROM items") == "1"
