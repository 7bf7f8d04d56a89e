"""A process that uses the extension must neither fail other writers nor crash at its exit."""

import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.http_mock import MockRequest, MockResponse, forward_request
from support.node_limits import make_series
from support.processes import wait_until

WRITER_PROGRAM = """
    connection = connect("acme")  # The default busy timeout is 5 s.
    try:
        for _ in range(12):
            connection.execute("INSERT INTO events VALUES (randomblob(20000))")
    except sqlite3.Error as error:
        print(error.sqlite_errorname, flush=True)
    os._exit(0)"""


def check_writers_succeed(deployment: Deployment, process_count: int) -> None:
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(deployment.run_python, [WRITER_PROGRAM] * process_count))
    assert [result.stdout for result in results] == [""] * process_count


@pytest.mark.load
def test_failed_flush_blocks_writers(deployment: Deployment) -> None:
    deployment.restart_rig("--delay-ms", "10", "20")
    deployment.import_database("acme", "CREATE TABLE events(body)")
    deployment.rig.add_fault("error", method="PUT", key="*/objects/*")
    check_writers_succeed(deployment, 3)


@pytest.mark.load
def test_overdue_flush_runs_compaction(deployment: Deployment) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE events(body); CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
        {make_series(120_000)} INSERT INTO notes SELECT n, randomblob(3900) FROM series""").unlink()
    deployment.run_python("""
        connection = connect("acme")
        connection.execute("UPDATE notes SET body = randomblob(3900) WHERE id % 3 = 0")
        os._exit(0)""")
    deployment.rig.set_profile("reference")
    check_writers_succeed(deployment, 2)


@pytest.mark.parametrize("inherits_connection", [False, True])
@pytest.mark.parametrize("parameters", ["", "&lease=on"])
@run_in_host_process
def test_child_inherits_lease(deployment: Deployment, inherits_connection: bool,
                              parameters: str) -> None:
    """The next writer would wait for the lease of a child that ends with _exit."""
    def insert_row() -> None:
        with closing(inherited if inherits_connection else open_database("acme", parameters)) as db:
            db.execute("INSERT INTO t VALUES (1)")

    deployment.create_database("acme", "CREATE TABLE t(x)")
    open_database("other", "&lease=on").close()
    inherited = open_database("acme", parameters)
    child = multiprocessing.get_context("fork").Process(target=insert_row)
    child.start()
    child.join()
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == "1"
    assert len(deployment.rig.list_objects("embedded-")) == (2 if parameters else 1)


@pytest.mark.slow
@pytest.mark.parametrize("module_name", ["os", "ssl"])  # Importing ssl initializes OpenSSL.
def test_exit_during_first_open(deployment: Deployment, module_name: str) -> None:
    deployment.create_database("acme", "CREATE TABLE t(x)")
    for index in range(400):
        *command, program, extension = deployment.make_python_command(f"""
            import threading, time
            threading.Thread(target=connect, args=["acme"], daemon=True).start()
            time.sleep({index % 40 * 0.0001})""")
        deployment.run_process([*command, f"import {module_name}\n{program}", extension])


@pytest.mark.load
def test_slow_rewrite_starves(deployment: Deployment) -> None:
    """A discarded flush and the next one together outlast the busy timeout."""
    deployment.restart_rig("--delay-ms", "10", "20")
    deployment.import_database("acme", "CREATE TABLE events(body)")
    deployment.rig.add_fault("delay", method="PUT", key="*/objects/*", delay_ms=3000)
    check_writers_succeed(deployment, 3)
    assert deployment.query_json("inspect", "acme")["manifest_bytes"] // 1024 <= 512


def test_discarded_flush_delays_next_flush(deployment: Deployment) -> None:
    """The uploads of the first flush never end."""
    deployment.import_database("acme", "CREATE TABLE events(body)")
    stalled_targets: set[str] = set()
    is_discarded, is_finished = threading.Event(), threading.Event()

    def run_gateway(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and "/objects/" in request.target and not is_discarded.is_set():
            stalled_targets.add(request.target)
        if request.target in stalled_targets:
            is_finished.wait(600)
            return MockResponse(503)
        return forward_request(request, deployment.rig.url)

    try:
        writer = deployment.start_python(f"""
            os.environ["AWS_ENDPOINT_URL"] = "{deployment.start_mock(run_gateway).url}"
            connection = connect("acme")
            while True:
                connection.executescript("INSERT INTO events VALUES (randomblob(20000));" * 3)
                input("ready\\n")""")
        wait_until(lambda: bool(stalled_targets))
        deployment.run_sql("acme", "DELETE FROM events")
        is_discarded.set()
        print(file=writer.stdin, flush=True)
        assert writer.stdout.readline() == "ready\n"
        wait_until(lambda: deployment.query_json("inspect", "acme")["manifest_bytes"] < 50_000)
    finally:
        is_finished.set()


@pytest.mark.load
def test_rewrite_beyond_busy_timeout_starves(deployment: Deployment) -> None:
    deployment.restart_rig("--delay-ms", "10", "20")
    deployment.import_database("acme", "CREATE TABLE events(body)")
    deployment.rig.add_fault("delay", method="PUT", key="*/objects/*", delay_ms=6000)
    check_writers_succeed(deployment, 3)
    assert deployment.query_json("inspect", "acme")["manifest_bytes"] // 1024 <= 512


@pytest.mark.load
def test_rewrite_within_busy_timeout_finishes(deployment: Deployment) -> None:
    deployment.restart_rig("--delay-ms", "10", "20")
    deployment.import_database("acme", "CREATE TABLE events(body)")
    deployment.rig.add_fault("delay", method="PUT", key="*/objects/*", delay_ms=1900)
    check_writers_succeed(deployment, 3)
    assert deployment.query_json("inspect", "acme")["manifest_bytes"] // 1024 <= 512


@pytest.mark.parametrize("first_statements", [[], ["BEGIN", "SELECT count(*) FROM events"]])
@run_in_host_process
def test_rewrite_fails_writer_with_short_timeout(deployment: Deployment,
                                                 first_statements: list[str]) -> None:
    deployment.import_database("acme", "CREATE TABLE events(body)")
    deployment.rig.add_fault("delay", method="PUT", key="*/objects/*", delay_ms=30_000)
    deployment.run_python("""
        connection = connect("acme")
        connection.executescript("INSERT INTO events VALUES (randomblob(20000));" * 20)
        os._exit(0)""")
    deployment.start_python("""
        import threading, time
        writer, reader = connect("acme", timeout=90, check_same_thread=False), connect("acme")
        threading.Thread(target=writer.execute, args=["INSERT INTO events VALUES (1)"]).start()
        while reader.execute("SELECT count(*) FROM events").fetchall() == [(20,)]:
            time.sleep(0.01)
        time.sleep(0.5)
        input("ready\\n")""")
    assert try_statements(open_database("acme", timeout=0.5), *first_statements,
                          "INSERT INTO events VALUES (2)") == []


@run_in_host_process
def test_open_waits_for_deletion_log(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE t(x)")
    deployment.rig.add_fault("error", key="*deletion*")
    start_time = time.monotonic()
    open_database("acme", f"&cache_dir={deployment.work_directory}/cache&cache_size=64MiB")
    assert time.monotonic() - start_time < 2.5


@pytest.mark.parametrize("thread, expected_code", [("exiting", "0"), ("other", "14")])
def test_first_open_during_exit(deployment: Deployment, thread: str, expected_code: str) -> None:
    """Another thread's open could use OpenSSL during the cleanup that the host has registered."""
    directory = deployment.write_files("host", {"host.cc": """
        #include <sqlite3.h>
        #include <cstdio>
        #include <cstdlib>
        #include <thread>
        void OpenDatabase() {
          sqlite3* connection = nullptr;
          std::printf("%d", sqlite3_open_v2("acme", &connection, SQLITE_OPEN_READONLY, "coldpage"));
        }
        int main(int, char** arguments) {
          std::atexit(*arguments[2] == 'e' ? OpenDatabase
                                           : [] { std::thread(OpenDatabase).join(); });
          sqlite3* loader = nullptr;
          sqlite3_open(":memory:", &loader);
          sqlite3_enable_load_extension(loader, 1);
          return sqlite3_load_extension(loader, arguments[1], nullptr, nullptr);
        }"""})
    deployment.create_database("acme", "CREATE TABLE t(x)")
    deployment.run_process(["c++", directory / "host.cc", "-o", directory / "host", "-lsqlite3"])
    completed = deployment.run_process([directory / "host", deployment.extension, thread])
    assert completed.stdout == expected_code


@pytest.mark.parametrize("store, expected_output", [("s3", "14"), ("file", "0 0")])
def test_first_open_after_openssl_cleanup(deployment: Deployment, store: str,
                                          expected_output: str) -> None:
    """The embedded store needs OpenSSL only to request a release from a node."""
    directory = deployment.write_files("host", {"host.cc": """
        #include <openssl/ssl.h>
        #include <sqlite3.h>
        #include <cstdio>
        #include <cstdlib>
        void InsertRow() {
          sqlite3* connection = nullptr;
          int code = sqlite3_open_v2("acme", &connection, SQLITE_OPEN_READWRITE, "coldpage");
          std::printf("%d", code);
          if (code != SQLITE_OK) return;
          std::printf(" %d", sqlite3_exec(connection, "INSERT INTO t VALUES (2)", 0, 0, 0));
        }
        int main(int, char** arguments) {
          std::atexit(InsertRow);
          OPENSSL_init_ssl(0, nullptr);
          sqlite3* loader = nullptr;
          sqlite3_open(":memory:", &loader);
          sqlite3_enable_load_extension(loader, 1);
          return sqlite3_load_extension(loader, arguments[1], nullptr, nullptr);
        }"""})
    if store == "file":
        deployment.environment["COLDPAGE_STORE"] = f"file://{directory}/store"
    deployment.create_database("acme", "CREATE TABLE t(x)")
    deployment.start_node().send_sql("acme", "INSERT INTO t VALUES (1)")
    deployment.run_process(["c++", directory / "host.cc", "-o", directory / "host", "-lsqlite3",
                            "-lssl"])
    completed = deployment.run_process([directory / "host", deployment.extension])
    assert completed.stdout == expected_output, completed.stderr
