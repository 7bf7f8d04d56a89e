"""An intact file must import, also while its application or its database is in use."""

import os
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.host_process import try_statements
from support.node_limits import make_series
from support.processes import repeat_for

COUNTERS_SCHEMA = "CREATE TABLE counters(value); INSERT INTO counters VALUES (0)"


@pytest.mark.load
def test_subdirectory_listing_race(deployment: Deployment, tmp_path: Path) -> None:
    """Each commit creates and deletes a journal file."""
    paths = [str(deployment.create_file(f"tenants/tenant-{index}/data.db", COUNTERS_SCHEMA))
             for index in range(10)]
    for writer_index in range(2):
        deployment.start_python(f"""
            import random, time
            connections = [sqlite3.connect(path, timeout=60, isolation_level=None)
                           for path in {paths[writer_index::2]}]
            for connection in connections:
                connection.execute("PRAGMA synchronous = OFF")
            print("ready")
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                random.choice(connections).execute("UPDATE counters SET value = value + 1")""")
    for _ in repeat_for(60):
        deployment.run_command("import", tmp_path / "tenants", "--subdirectories", "--update")


@pytest.mark.load
def test_super_journal_listed(deployment: Deployment, tmp_path: Path) -> None:
    for name in ("acme", "shared"):
        deployment.create_file(f"tenants/{name}.db", COUNTERS_SCHEMA)
    deployment.start_python("""
        import time
        connection = sqlite3.connect("tenants/acme.db", timeout=60, isolation_level=None)
        connection.execute("ATTACH 'tenants/shared.db' AS other")
        print("ready")
        for _ in range(1000):
            connection.executescript("BEGIN; UPDATE main.counters SET value = value + 1;"
                                     "UPDATE other.counters SET value = value + 1; COMMIT")
            time.sleep(0.01)""")
    for _ in repeat_for(10):
        deployment.run_command("import", tmp_path / "tenants", "--update")


@pytest.mark.load
def test_growing_file_locked(deployment: Deployment) -> None:
    """Import must not lock a small file with pauses between its commits, each of which grows it."""
    idle_path, written_path = (deployment.create_file(
        name, f"CREATE TABLE notes AS {make_series(count)} SELECT printf('%01000d', n) FROM series")
        for name, count in (("idle.db", 20_000), ("tenants/written.db", 5000)))
    for index in range(40):
        os.link(idle_path, written_path.with_name(f"idle-{index}.db"))
    deployment.rig.set_profile("reference")
    application = sqlite3.connect(written_path, isolation_level=None, timeout=0)
    process = deployment.start_command("import", "tenants", "--rate", "100")
    for _ in repeat_for(80, 0.1):
        if process.poll() is not None:
            break
        assert try_statements(application, "INSERT INTO notes VALUES (hex(randomblob(2500)))") == []
    assert process.poll() == 0


def test_collation_import_refused(deployment: Deployment, tmp_path: Path) -> None:
    def compare_ignoring_case(left: str, right: str) -> int:
        return (left.casefold() > right.casefold()) - (left.casefold() < right.casefold())

    with closing(sqlite3.connect(tmp_path / "acme.db")) as application:
        application.create_collation("UNICODE_NOCASE", compare_ignoring_case)
        application.executescript("""
            CREATE TABLE tasks(status TEXT COLLATE UNICODE_NOCASE, due_at TEXT);
            CREATE INDEX open_tasks ON tasks(date(due_at)) WHERE status = 'open';
            INSERT INTO tasks VALUES ('Open', '2030-01-31 12:00')""")
    deployment.run_command("import", tmp_path / "acme.db", "acme")


@pytest.mark.parametrize("schema", [
    pytest.param("CREATE TABLE notes(body); CREATE TABLE users(name CHECK (lower(name, 'tr_TR')))",
                 id="check_constraint"),
    pytest.param("CREATE VIRTUAL TABLE notes USING fts4(body, compress=pack, uncompress=pack)",
                 id="fts4_compress")])
def test_schema_check_omissions(deployment: Deployment, tmp_path: Path, schema: str) -> None:
    """Import promises a warning for each object that needs a function of the application."""
    with closing(sqlite3.connect(tmp_path / "acme.db")) as application:
        application.create_function("lower", 2, lambda text, _: text.lower(), deterministic=True)
        application.create_function("pack", 1, lambda text: text[::-1], deterministic=True)
        application.executescript(f"{schema}; INSERT INTO notes VALUES ('text')")
    warnings = deployment.try_command("import", tmp_path / "acme.db", "acme").stderr
    assert warnings or deployment.run_sql("acme", "SELECT body FROM notes") == "text"


def test_repeated_update_refused(deployment: Deployment) -> None:
    deployment.create_file("acme.db", f"CREATE TABLE counters AS {make_series(1000)} "
                                      "SELECT 0 AS value, zeroblob(200) FROM series")
    for _ in range(135):
        path = deployment.create_file("acme.db", "UPDATE counters SET value = value + 1")
        deployment.run_command("import", path, "acme", "--update")
    assert deployment.run_sql("acme", "SELECT DISTINCT value FROM counters") == "135"


@pytest.mark.load
def test_busy_tenant_fences_import(deployment: Deployment) -> None:
    path = deployment.import_database("acme", f"""
        CREATE TABLE events(body); CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
        {make_series(60_000)} INSERT INTO notes SELECT n, randomblob(3000) FROM series""")
    deployment.rig.set_profile("reference")
    node = deployment.start_node()
    stop_event = threading.Event()

    def write_rows() -> None:
        for _ in range(120):
            node.send_sql("acme", "INSERT INTO events VALUES (1)")
            if stop_event.wait(1):
                return

    with ThreadPoolExecutor() as executor:
        executor.submit(write_rows)
        is_imported = any(deployment.try_command("import", path, "acme", "--force").returncode == 0
                          for _ in range(6))
        stop_event.set()
    assert is_imported


def test_unchanged_file_read_again(deployment: Deployment) -> None:
    """Closing a WAL database checkpoints it, and changes no page."""
    path = deployment.create_file("tenants/acme.db", "PRAGMA journal_mode = WAL")
    application = sqlite3.connect(path)
    application.execute("CREATE TABLE notes(body)")
    for _ in range(2):
        time.sleep(2.5)  # Import does not record the metadata of a newer file.
        deployment.run_command("import", path.parent, "--update")
        application.close()
    deployment.run_command("import", path.parent, "--update")
    deployment.rig.call_api("POST", "patterns", ["*/sections/checksums"])
    deployment.run_command("import", path.parent, "--update")
    groups = deployment.rig.call_api("GET", "stats?by=pattern")["groups"]
    assert "*/sections/checksums" not in groups
