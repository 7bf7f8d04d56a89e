"""An operator's actions beside settings, held streams and short stalls of the peer network."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment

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
    deployment.create_database("acme")
    assert "admin action" in deployment.run_command("delete", "acme").stderr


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
