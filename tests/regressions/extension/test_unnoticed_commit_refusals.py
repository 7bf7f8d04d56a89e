"""Refused commits that a reservation does not prevent, or that it causes."""

import os
import sqlite3
import time

import pytest

from support.deployment import Deployment
from support.host_process import run_in_host_process, try_statements

SCHEMA = "CREATE TABLE notes(body); CREATE TABLE events(id);"
COMPETING_SQL = "INSERT INTO events VALUES (1)"


@pytest.mark.parametrize("cause, blob_bytes", [
    ("takeover", 1), ("takeover", 40_000_000), ("size_limit", 1), ("size_limit", 100_000)],
    ids=["no_spill", "spill", "below_limit", "above_limit"])
@run_in_host_process
def test_large_refused_commit_saves_earlier_wal_file(deployment: Deployment, cause: str,
                                                     blob_bytes: int) -> None:
    deployment.create_database("acme", SCHEMA)
    if cause == "size_limit":
        deployment.run_command("configure", "acme", "--max-size=64KiB")
    path = deployment.create_file("local.db", "PRAGMA journal_mode=WAL; CREATE TABLE sent(id)")
    connection = sqlite3.connect(f"file:{path}", uri=True, isolation_level=None)
    error = try_statements(connection, "ATTACH 'file:acme?vfs=coldpage' AS tenant", "BEGIN",
                           "INSERT INTO sent VALUES (1)",
                           f"INSERT INTO notes VALUES (zeroblob({blob_bytes}))")
    if cause == "takeover":
        deployment.run_sql("acme", COMPETING_SQL)
    assert (error or try_statements(connection, "COMMIT")) == "SQLITE_IOERR_WRITE"
    connection.rollback()
    [(local_count,)] = connection.execute("SELECT count(*) FROM sent")
    assert local_count == int(deployment.run_sql("acme", "SELECT count(*) FROM notes"))


@pytest.mark.parametrize("template", ["BEGIN;\n{}\nCOMMIT;\n", "{}\n"],
                         ids=["transaction", "autocommit"])
def test_shell_import_reports_takeover(deployment: Deployment, template: str) -> None:
    """The first rows exceed the pipe's capacity, so the shell writes before the takeover."""
    deployment.create_database("acme", SCHEMA)
    producer = f"seq 50000; {deployment.executable} sql acme '{COMPETING_SQL}' >/dev/null"
    script = f".load {deployment.extension}\n.open file:acme?vfs=coldpage\n"
    script += template.format(f'.import --csv "|{producer}" notes')
    result = deployment.run_process(["sqlite3", "-bail"], script, exit_code=None)
    expected_count = 50_000 if result.returncode == 0 else 0
    assert int(deployment.run_sql("acme", "SELECT count(*) FROM notes")) == expected_count


@pytest.mark.parametrize("command", [".clone file:copy?vfs=coldpage", ".import --csv {} notes"],
                         ids=["clone", "import"])
@pytest.mark.parametrize("is_refused", [False, True], ids=["saved", "refused"])
def test_shell_exits_with_result_of_last_commit(deployment: Deployment, command: str,
                                                is_refused: bool) -> None:
    """Only a large commit writes an object besides the manifest."""
    deployment.import_database("acme", "CREATE TABLE notes AS SELECT randomblob(9e6) AS body")
    path = deployment.work_directory / "notes.csv"
    path.write_text(os.urandom(9_000_000).hex())
    if is_refused:
        deployment.rig.add_fault("error", status=403, method="PUT", key="*/objects/*")
    script = f".load {deployment.extension}\n.open file:acme?vfs=coldpage\n{command.format(path)}\n"
    deployment.run_process(["sqlite3"], script, exit_code=int(is_refused))


def test_shell_clone_fails_without_any_saved_write(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.rig.add_fault("error", status=403, method="PUT", key="*-copy/manifest")
    deployment.run_process(["sqlite3"], f""".load {deployment.extension}
.open file:acme?vfs=coldpage
.clone file:copy?vfs=coldpage
""", exit_code=1)


@pytest.mark.slow
@pytest.mark.parametrize("pause_seconds", [2, 0], ids=["pause", "no_pause"])
def test_consecutive_reservations_starve_takeover(deployment: Deployment,
                                                  pause_seconds: float) -> None:
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    deployment.start_python(f"""
        import contextlib, time
        connection = connect("acme")
        connection.create_function("sleep", 1, time.sleep)
        connection.execute("INSERT INTO notes VALUES (1) RETURNING 1").fetchall()
        print("ready")
        while True:
            with contextlib.suppress(sqlite3.OperationalError):
                connection.execute("INSERT INTO notes VALUES (sleep(1.3)) RETURNING 1").fetchall()
            time.sleep({pause_seconds})""")
    for _ in range(3):
        time.sleep(0.3)
        assert node.send_sql("acme", COMPETING_SQL).error is None
