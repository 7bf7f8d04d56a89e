"""The library must not damage its host's shared caches, descriptors, file locks or memory."""

import ctypes
import sqlite3
from contextlib import suppress
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.rig import STORE_URL

COLDPAGE_OVERWRITE = 1
DESTRUCTOR_PROGRAM = r"""
#include <sqlite3.h>
#include <string>
#include <thread>
#include <vector>

struct Batch {
  explicit Batch(const std::string& name) {
    sqlite3_open_v2(("file:" + name + "?vfs=coldpage").c_str(), &connection,
                    SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI, nullptr);
    RunSql("CREATE TABLE events(body);"
           "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 50)"
           "INSERT INTO events SELECT hex(randomblob(100)) FROM series; BEGIN");
    for (int index = 0; index < 50; ++index) {
      RunSql("INSERT INTO events VALUES (hex(randomblob(100)))");
    }
  }
  ~Batch() {
    RunSql("COMMIT");
    sqlite3_close(connection);
  }
  void RunSql(const char* sql) { sqlite3_exec(connection, sql, nullptr, nullptr, nullptr); }
  sqlite3* connection = nullptr;
};

thread_local std::vector<Batch> thread_batches;
std::vector<Batch> static_batches;

int main(int, char** arguments) {
  sqlite3* loader = nullptr;
  sqlite3_open(":memory:", &loader);
  sqlite3_enable_load_extension(loader, 1);
  if (sqlite3_load_extension(loader, arguments[1], nullptr, nullptr) != SQLITE_OK) return 2;
  if (std::string(arguments[3]) == "static") {
    static_batches.emplace_back(arguments[2]);
  } else {
    std::thread([&] { thread_batches.emplace_back(arguments[2]); }).join();
  }
}
"""


@pytest.mark.parametrize("parameter", ["version", "store"])
@run_in_host_process
def test_shared_cache_ignores_uri(deployment: Deployment, parameter: str) -> None:
    staging_url = "s3://bucket/staging"
    for store_url, body in ((staging_url, "staging"), (STORE_URL, "production")):
        deployment.environment["COLDPAGE_STORE"] = store_url
        deployment.create_database("acme", f"CREATE TABLE notes AS SELECT '{body}' AS body")
    deployment.run_command("snapshot", "acme", "one-row")
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('later')")
    with suppress(sqlite3.OperationalError):  # Each open may be refused.
        production = open_database("acme", f"&cache=shared&store={STORE_URL}")
        production.execute("SELECT body FROM notes").fetchall()
        if parameter == "version":
            past = open_database("acme", f"&cache=shared&store={STORE_URL}&version=one-row")
            assert past.execute("SELECT body FROM notes").fetchall() == [("production",)]
        else:
            staging = open_database("acme", f"&cache=shared&store={staging_url}")
            assert staging.execute("SELECT body FROM notes").fetchall() == [("staging",)]
            staging.execute("UPDATE notes SET body = 'new'")
            assert deployment.run_command("sql", "acme", "SELECT body FROM notes",
                                          "--store", staging_url).stdout == "new\n"
    assert deployment.run_sql("acme", "SELECT body FROM notes").split() == ["production", "later"]


@pytest.mark.parametrize("storage_duration", ["thread_local", "static"])
def test_use_after_free_at_thread_exit(deployment: Deployment, storage_duration: str) -> None:
    program_path = deployment.work_directory / "program"
    deployment.run_process(["g++", "-xc++", "-", "-o", program_path, "-lsqlite3", "-pthread"],
                           DESTRUCTOR_PROGRAM)
    for name in (f"tenant{index}" for index in range(20)):
        deployment.run_process(["timeout", "--signal=KILL", "60", program_path,
                                deployment.extension, name, storage_duration])
        assert deployment.run_sql(name, "PRAGMA integrity_check") == "ok"


def open_wal_file(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, isolation_level=None)
    connection.executescript(
        "PRAGMA journal_mode=WAL; CREATE TABLE notes(id); INSERT INTO notes VALUES (0)")
    return connection


def check_file_locks(deployment: Deployment, connection: sqlite3.Connection, path: Path) -> None:
    """If `connection` has lost its locks, another process deletes the WAL when it closes `path`."""
    query = ["sqlite3", str(path), "SELECT count(*) FROM notes"]
    deployment.run_process(query)
    connection.executescript("INSERT INTO notes VALUES (1);" * 9)
    assert deployment.run_process(query).stdout == "10\n"


@run_in_host_process
def test_import_drops_host_locks(deployment: Deployment, tmp_path: Path) -> None:
    library, path = ctypes.CDLL(f"{deployment.extension}.so"), tmp_path / "local.db"
    connection = open_wal_file(path)
    library.coldpage_import(None, bytes(path), b"acme", COLDPAGE_OVERWRITE)
    check_file_locks(deployment, connection, path)
    if library.coldpage_import(None, bytes(path), b"acme", COLDPAGE_OVERWRITE) == 0:
        assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "10"


@run_in_host_process
def test_export_drops_host_locks(deployment: Deployment, tmp_path: Path) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    library, path = ctypes.CDLL(f"{deployment.extension}.so"), tmp_path / "local.db"
    connection = open_wal_file(path)
    assert library.coldpage_export(None, b"acme", bytes(path), COLDPAGE_OVERWRITE) != 0
    check_file_locks(deployment, connection, path)


def test_error_log_overwrites_commit(deployment: Deployment, tmp_path: Path) -> None:
    """A transaction of over 2 MiB opens a temporary file, which can become descriptor 2."""
    deployment.environment["COLDPAGE_STORE"] = f"file://{tmp_path}/embedded"
    expected_count = deployment.run_python("""
        import contextlib
        connection = connect("acme")
        connection.execute("CREATE TABLE files(id INTEGER PRIMARY KEY, body)")
        connection.execute("INSERT INTO files VALUES (0, 'an earlier commit')")
        connection.execute("BEGIN IMMEDIATE")
        os.close(2)
        connection.executemany("INSERT INTO files(body) VALUES (?)", [["x" * 1000]] * 5999)
        with contextlib.suppress(sqlite3.OperationalError):
            connect("missing", "&mode=rw")  # Logs a warning.
        try:
            connection.execute("COMMIT")
            print(6000)
        except sqlite3.OperationalError:
            print(1)""").stdout.strip()
    assert deployment.run_sql("acme", "SELECT count(*) FROM files") == expected_count
    assert deployment.run_sql("acme", "SELECT body FROM files WHERE id = 0") == "an earlier commit"


@run_in_host_process
def test_trusted_schema_bypassed(deployment: Deployment, tmp_path: Path) -> None:
    author = sqlite3.connect(tmp_path / "uploaded.db")
    author.create_function("record_call", 1, len, deterministic=True)
    author.executescript("CREATE TABLE notes(body, flag AS (record_call(body)));"
                         "INSERT INTO notes VALUES ('stored text')")
    author.close()
    deployment.run_command("import", tmp_path / "uploaded.db", "acme")
    connection = open_database("acme")
    connection.execute("PRAGMA trusted_schema=OFF")
    call_arguments: list[str] = []
    connection.create_function("record_call", 1, call_arguments.append, deterministic=True)
    try_statements(connection, "SELECT * FROM notes")
    assert call_arguments == []
