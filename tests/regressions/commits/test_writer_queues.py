"""A writer must wait for the writer lock in order, and for no longer than its timeout."""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.javascript import needs_npm_packages
from support.node_limits import make_series
from support.processes import repeat_for
from support.streams import CLOSE_REQUEST, Stream

NOTES_SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES (0)"
READ_SQL = "SELECT body FROM notes LIMIT 1"
WRITE_SQL = "UPDATE notes SET body = body + 1"


@pytest.mark.load
@run_in_host_process
def test_busy_timeout_doubled(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SCHEMA)
    deployment.start_python('cursor = connect("acme").execute("BEGIN IMMEDIATE");input("ready\\n")')
    connection = open_database("acme", timeout=3)
    start_time = time.monotonic()
    assert try_statements(connection, WRITE_SQL) == "SQLITE_BUSY"
    assert time.monotonic() - start_time <= 4.5


@pytest.mark.load
@run_in_host_process
def test_writer_starves_after_timeout(deployment: Deployment) -> None:
    connection, long_writer = open_database("acme", timeout=1), open_database("acme", timeout=30)
    connection.executescript(NOTES_SCHEMA)
    deployment.rig.set_profile("reference")
    for _ in range(2):
        deployment.start_python(f"""
            connection = connect("acme", timeout=60)
            print("ready")
            for _ in range(1000):
                connection.execute("{WRITE_SQL}")""")
    failure_count = 0
    for _ in range(5):
        long_writer.execute("BEGIN IMMEDIATE")
        assert try_statements(connection, WRITE_SQL) == "SQLITE_BUSY"
        long_writer.execute("ROLLBACK")
        while True:
            time.sleep(0.05)
            if try_statements(connection, WRITE_SQL) == []:
                break
            failure_count += 1
            assert failure_count < 3


@pytest.mark.load
@run_in_host_process
def test_writer_lock_not_fifo(deployment: Deployment) -> None:
    parameters = f"&store=file://{deployment.work_directory}/embedded"
    connection = open_database("acme", parameters, timeout=1)
    connection.executescript(f"{NOTES_SCHEMA}; CREATE TABLE events(id)")
    deployment.start_python(f"""
        import time
        connection = connect("acme", "{parameters}", timeout=30)
        print("ready")
        for _ in range(200):
            connection.execute("BEGIN IMMEDIATE")
            connection.execute("{WRITE_SQL}")
            time.sleep(0.3)
            connection.execute("COMMIT")""")
    for _ in range(12):
        time.sleep(0.15)
        [(earlier_commit_count,)] = connection.execute(READ_SQL)
        try_statements(connection, "INSERT INTO events VALUES (1)")
        [(commit_count,)] = connection.execute(READ_SQL)
        assert commit_count - earlier_commit_count <= 2


@pytest.mark.load
def test_request_limit_refuses_commit(deployment: Deployment) -> None:
    node = deployment.start_node("--memory-limit", "256MiB")
    node.create_database("acme", NOTES_SCHEMA)
    lock_holder, *streams = (node.open_stream("acme") for _ in range(301))
    for stream in streams:
        stream.run_sql("BEGIN")
    lock_holder.run_sql("BEGIN IMMEDIATE", WRITE_SQL)
    with ThreadPoolExecutor(len(streams)) as executor:
        for stream in streams:
            executor.submit(stream.run_each, WRITE_SQL, "COMMIT")
        time.sleep(0.7)
        assert lock_holder.send_sql("COMMIT").error_code != "OVERLOADED"


def repeat_write(stream: Stream, duration_seconds: float) -> None:
    for _ in repeat_for(duration_seconds):
        stream.send_sql(WRITE_SQL)


@pytest.mark.load
def test_stale_write_fails_queued_transaction(deployment: Deployment) -> None:
    """Two transactions have read an older version, and repeat their refused write."""
    node = deployment.start_node()
    node.create_database("acme", NOTES_SCHEMA)
    stale_streams = [node.open_stream("acme") for _ in range(2)]
    for stream in stale_streams:
        assert stream.run_each("BEGIN", READ_SQL) is None
    transaction = ["BEGIN", READ_SQL, WRITE_SQL, "COMMIT"]
    assert node.open_stream("acme").run_each(*transaction) is None
    with ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as executor:
        for stream in stale_streams:
            executor.submit(repeat_write, stream, 20)
        for _ in repeat_for(20):
            stream, start_time = node.open_stream("acme"), time.monotonic()
            if error_code := stream.run_each(*transaction):
                has_lease = time.monotonic() - start_time < 0.9
                assert not (has_lease and error_code.startswith("SQLITE_BUSY"))
                stream.send_sql("ROLLBACK")


@needs_npm_packages
def test_first_transaction_busy_after_wake(deployment: Deployment) -> None:
    node = deployment.start_node()
    for name in ("first", "second", "third"):
        deployment.import_database(name, """
            CREATE TABLE notes(body); CREATE TABLE visits(time);
            CREATE VIRTUAL TABLE search USING fts5(body);
            CREATE TRIGGER insert_note AFTER INSERT ON notes BEGIN
              INSERT INTO search VALUES (new.body); END""")
        assert deployment.run_javascript("""
            import { once } from "node:events";
            import { setTimeout } from "node:timers/promises";
            import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";
            import Database from "libsql";
            const url = isMainThread ? process.argv[2] : workerData;
            const database = new Database(url, { authToken: "" });
            if (isMainThread) {
              await once(new Worker(new URL(import.meta.url), { workerData: url }), "message");
              try {
                database.transaction(() => database.prepare("INSERT INTO notes SELECT 1").run())();
              } catch (error) {
                console.log(error.message);
              }
            } else {
              database.exec("BEGIN IMMEDIATE");
              database.exec("INSERT INTO visits VALUES (1)");
              parentPort.postMessage("locked");
              await setTimeout(300);
              database.exec("COMMIT");
            }""", f"{node.url}/db/{name}/") == ""


def test_pragma_read_not_queued(deployment: Deployment) -> None:
    node = deployment.start_node("--transaction-lease-time", "5s")
    node.create_database("acme", NOTES_SCHEMA)
    for _ in range(5):
        stream = node.open_stream("acme")
        assert stream.run_each("BEGIN DEFERRED", "PRAGMA user_version") is None
        with ThreadPoolExecutor() as executor:
            executor.submit(node.run_sql, "acme", WRITE_SQL)
            time.sleep(0.2)
            assert stream.send_sql(WRITE_SQL, "COMMIT", CLOSE_REQUEST).error_code is None


@pytest.mark.load
def test_read_only_pragma_ends_transaction(deployment: Deployment) -> None:
    node = deployment.start_node()
    deployment.import_database("acme", f"""
        CREATE TABLE notes AS {make_series(200_000)} SELECT hex(randomblob(8)) AS title FROM series;
        CREATE INDEX notes_title ON notes(title)""")
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN IMMEDIATE", "INSERT INTO notes VALUES ('new')")
    for _ in repeat_for(4):
        assert node.run_sql("acme", "PRAGMA integrity_check") == [("ok",)]
    assert stream.send_sql("COMMIT").error_code is None


@needs_npm_packages
@pytest.mark.slow
def test_described_pragma_expires_stream(deployment: Deployment) -> None:
    """The client only describes the pragma. A stream with state expires after 60 s."""
    node = deployment.start_node()
    node.create_database("acme", NOTES_SCHEMA)
    assert deployment.run_javascript("""
        import { setTimeout } from "node:timers/promises";
        import Database from "libsql";
        const database = new Database(process.argv[2], { authToken: "" });
        try { database.pragma("journal_mode = WAL"); } catch {}
        database.prepare("SELECT * FROM notes").all();
        await setTimeout(63000);
        try {
          database.prepare("SELECT * FROM notes").all();
          database.prepare("INSERT INTO notes VALUES (1)").run();
        } catch (error) {
          console.log(error.message);
        }""", f"{node.url}/db/acme/") == ""
