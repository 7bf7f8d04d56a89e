"""Commands whose input, output or store fails: what they save, print and exit with."""

import os
import re
import shutil
import socket
import sqlite3
import struct
import subprocess
import time
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.node_limits import make_series
from support.processes import repeat_for, wait_until

SCRIPT_LINES = [b"DELETE FROM notes\n", b"WHERE id = 2;\n"]


def start_with_late_pipe(deployment: Deployment) -> subprocess.Popen[str]:
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", buffering=0) as writer:
        writer.write(SCRIPT_LINES[0])
        process = deployment.start_command("sql", "acme", "-", stdin=reader)
        time.sleep(1)
        writer.write(SCRIPT_LINES[1])
    return process


def start_with_reset_socket(deployment: Deployment) -> subprocess.Popen[str]:
    with (socket.create_server(("127.0.0.1", 0)) as listener,
          socket.create_connection(listener.getsockname()) as sender,
          listener.accept()[0] as receiver):
        process = deployment.start_command("sql", "acme", "-", stdin=receiver)
        sender.sendall(SCRIPT_LINES[0])
        time.sleep(1)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return process


@pytest.mark.parametrize("source", ["pipe", "socket"])
def test_stdin_read_error(deployment: Deployment, source: str) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id); INSERT INTO notes VALUES (1), (2)")
    process = (start_with_late_pipe if source == "pipe" else start_with_reset_socket)(deployment)
    expected_ids = ["1"] if process.wait(60) == 0 else ["1", "2"]
    assert deployment.run_sql("acme", "SELECT id FROM notes").split() == expected_ids


def test_output_error_continues(deployment: Deployment) -> None:
    deployment.create_database("acme", f"CREATE TABLE events AS {make_series(2000)} "
                                       "SELECT printf('%01000d', n) FROM series")
    with open("/dev/full", "w") as output:
        process = deployment.start_command(
            "sql", "acme", "BEGIN; SELECT * FROM events; DELETE FROM events; COMMIT", stdout=output)
    assert process.wait(60) > 0
    assert deployment.run_sql("acme", "SELECT count(*) FROM events") == "2000"


@pytest.mark.slow
def test_returning_rows_dropped(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE outbox AS SELECT 'mail' AS body")
    rig = deployment.rig
    rig.add_fault("lost_reply", method="PUT", key="*-acme/manifest")
    rig.add_fault("delay", delay_ms=4000, method="PUT", key="*-acme/manifest")
    process = deployment.start_command("sql", "--all", "DELETE FROM outbox RETURNING body")
    wait_until(lambda: re.search(rb'"hit_count": ?[1-9]', rig.send_request("GET", "_rig/faults"))
               is not None)
    rig.add_fault("reset", method="GET", key="*-acme/manifest")
    time.sleep(26)  # Longer than the commit timeout.
    rig.clear_faults()
    output = process.communicate(timeout=90)[0]
    assert process.returncode != 0 or output == "acme|mail\n"


def test_failed_export_removes_wal(deployment: Deployment, tmp_path: Path) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS SELECT 'new' AS body")
    application = sqlite3.connect(tmp_path / "source.db")
    application.executescript(
        "CREATE TABLE notes(body); PRAGMA journal_mode = WAL; INSERT INTO notes VALUES ('old')")
    for suffix in ("", "-wal"):
        shutil.copy(tmp_path / f"source.db{suffix}", tmp_path / f"acme.db{suffix}")
    trace = deployment.run_process(
        ["strace", "-f", "-e", "trace=/^rename", "-e", "inject=/^rename:error=ENOSPC:when=1",
         deployment.executable, "export", "acme", tmp_path / "acme.db", "--force"],
        exit_code=None).stderr
    assert "+++ exited" in trace
    rows = sqlite3.connect(tmp_path / "acme.db").execute("SELECT body FROM notes").fetchall()
    assert rows in ([("old",)], [("new",)])


@pytest.mark.slow
def test_full_log_disk_abort(deployment: Deployment) -> None:
    for index in range(24):
        deployment.create_database(f"tenant-{index}")
    with open("/dev/full", "w") as log:
        # With --rate 2, the migration lasts past its first progress line.
        for arguments in (["--all", "CREATE TABLE t(a)", "--rate", "2"], ["missing", "SELECT 1"]):
            assert deployment.start_command("sql", *arguments, stderr=log).wait(60) in range(7)


def test_migration_pragma_crash(deployment: Deployment) -> None:
    deployment.create_database("acme")
    script = "PRAGMA empty_result_callbacks = ON; CREATE TABLE notes(body)"
    assert deployment.try_command("sql", "--all", script).returncode in (0, 1)


@pytest.mark.slow
def test_migrations_exit_code(deployment: Deployment) -> None:
    """The first migration fits in the manifest, and the second needs an upload."""
    deployment.create_database("acme", "CREATE TABLE deals(amount); INSERT INTO deals VALUES (25)")
    directory = deployment.write_files("migrations", {
        "0001_cents.sql": "UPDATE deals SET amount = amount * 100;",
        "0002_files.sql": "CREATE TABLE files AS SELECT randomblob(1000000);"})
    with deployment.rig.inject_fault("error", method="PUT", key="*-acme/objects/*"):
        exit_code = deployment.start_command("sql", "acme", "--migrations", directory).wait(300)
    assert (exit_code, deployment.run_sql("acme", "SELECT amount FROM deals")) != (4, "2500")


def test_partial_script_no_line(deployment: Deployment, tmp_path: Path) -> None:
    deployment.create_database("acme", f"""
        CREATE TABLE audit(body); CREATE TABLE accounts(id INTEGER PRIMARY KEY, credit);
        {make_series(4000)} INSERT INTO accounts SELECT 2 * n, 0 FROM series""")
    deployment.rig.set_profile("reference")  # The script lasts until another writer replaces it.
    (tmp_path / "script.sql").write_text("".join(
        f"UPDATE accounts SET credit = credit + 10 WHERE id = {line_index % 8000};\n"
        for line_index in range(80_000)))
    with (tmp_path / "script.sql").open() as script:
        process = deployment.start_command("sql", "acme", "-", stdin=script)
    wait_until(lambda: deployment.run_sql("acme", "SELECT max(credit) FROM accounts") != "0")
    for _ in repeat_for(60):
        if process.poll() is not None:
            break
        deployment.try_command("sql", "acme", "INSERT INTO audit VALUES ('other writer')")
    errors = process.communicate(timeout=60)[1]
    assert process.returncode == 6 and re.search(r"\bline \d+", errors), errors


@pytest.mark.slow
def test_unreadable_manifest_stops_all(deployment: Deployment, tmp_path: Path) -> None:
    names = [f"tenant-{index}" for index in range(10)]
    for name in names:
        deployment.create_database(name, "CREATE TABLE notes(body)")
    with deployment.rig.inject_fault("error", status=500, key=f"*-{names[0]}/manifest"):
        for process in [deployment.start_command("sql", "--all", "INSERT INTO notes VALUES (1)"),
                        deployment.start_command("export", "--all", "output")]:
            process.communicate(timeout=200)
    for name in names[1:]:
        assert deployment.run_sql(name, "SELECT count(*) FROM notes") == "1"
        assert (tmp_path / "output" / f"{name}.db").exists()
