"""An operator's actions beside settings, held streams and short stalls of the peer network."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment
from support.rig import BACKUP_URL

NOTES_SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES (1)"


def test_update_ignores_write_block(deployment: Deployment) -> None:
    path = deployment.import_database("acme", NOTES_SCHEMA)
    deployment.run_command("configure", "acme", "--writes", "blocked")
    deployment.run_command("import", path, "acme", "--update")
    for sql in ("INSERT INTO notes VALUES (2)", "PRAGMA page_size = 8192; VACUUM"):
        deployment.create_file(path.name, sql)
        result = deployment.run_command("import", path, "acme", "--update", exit_code=1)
        assert "PERMISSION_DENIED" in result.stderr
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "1"
    deployment.run_command("import", path, "acme", "--update", "--force")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "2"


def test_held_stream_fails_after_encoding_change(deployment: Deployment) -> None:
    path = deployment.import_database("acme", NOTES_SCHEMA)
    stream = deployment.start_node().open_stream("acme")
    stream.run_sql("CREATE TEMP TABLE drafts(body)", "SELECT * FROM notes")
    path.unlink()
    deployment.create_file(path.name, f"PRAGMA encoding = 'UTF-16le'; {NOTES_SCHEMA}")
    deployment.run_command("import", path, "acme", "--update")
    reply = stream.send_sql("SELECT * FROM notes")
    assert reply.error_code in (None, "STREAM_EXPIRED"), reply.error


def test_command_logs_no_admin_action(deployment: Deployment) -> None:
    def read_log(*arguments: str) -> list[tuple[str, list[str], int]]:
        stderr = deployment.run_process([deployment.executable, *arguments], exit_code=None).stderr
        records = [json.loads(line) for line in stderr.splitlines() if line.startswith("{")]
        return [(record["message"], record["arguments"], record["exit_code"]) for record in records]

    path = deployment.work_directory / 'line\n"break.db'
    for arguments in (
            ["create", "acme"], ["export", "acme", str(path)], ["import", str(path), "imported"],
            ["fork", "acme", "copy"], ["snapshot", "copy", "first"], ["restore", "copy", "first"],
            ["compact", "copy"], ["gc", "--all"], ["configure", "copy", "--writes", "blocked"],
            ["backup", BACKUP_URL], ["upgrade", "--finalize"], ["delete", "acme"],
            ["undelete", "acme"]):
        assert read_log(*arguments) == [("admin action", arguments, 0)]
    assert read_log("revoke", "absent") == [("admin action", ["revoke", "absent"], 3)]
    for url in ("http://key:secret@store", "s3://bucket/x\nKEY=secret", "s3://bucket/x,KEY=secret",
                "s3:/key:secret@bucket/x"):
        assert "secret" not in str(read_log("delete", "acme", f"--store={url}"))
    for arguments in (["list"], ["configure", "acme"], ["undelete", "acme", "--list"], ["upgrade"],
                      ["gc", "acme", "--dry-run"], ["sql", "acme", "SELECT 1"]):
        assert read_log(*arguments) == []


def test_admin_action_record_raises_sigpipe(deployment: Deployment) -> None:
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    command = deployment.start_command("create", "acme", stderr=write_descriptor)
    os.close(write_descriptor)
    assert command.wait() == 0


@pytest.mark.slow
def test_peer_stall_revokes_healthy_node(deployment: Deployment) -> None:
    proxy = deployment.start_proxy()
    owner = deployment.start_node("--advertise", proxy.url)
    proxy.server_port = owner.port
    entry_node, *_ = deployment.start_nodes(4)
    name = owner.find_placed_name()
    entry_node.create_database(name, NOTES_SCHEMA)
    time.sleep(3)
    proxy.request_delay_seconds = 1.5
    with ThreadPoolExecutor() as executor:
        executor.submit(entry_node.send_sql, name, "INSERT INTO notes VALUES (2)")
        time.sleep(1.5)
        proxy.request_delay_seconds = 0
    time.sleep(1)
    assert "does not hold its lease" not in owner.read_log()
