"""The recovery of a database that was lost, damaged or deleted."""

import sqlite3
import time
from contextlib import suppress

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process
from support.hrana import HranaError
from support.node_limits import make_series
from support.processes import poll_until
from support.programs import Programs
from support.rig import BACKUP_URL
from support.tokens import TOKEN_ENVIRONMENT, create_token

NOTES_SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES ('original')"


def recover_from_backup(deployment: Deployment) -> None:
    """Follows docs/guides/backup.md."""
    path = deployment.work_directory / "exported.db"
    deployment.run_command("export", "acme", path, "--store", BACKUP_URL)
    deployment.run_command("import", path, "acme", "--force")


def test_backup_erases_lost_database(deployment: Deployment) -> None:
    for name in ("acme", "other"):
        deployment.import_database(
            name, f"CREATE TABLE notes AS {make_series(1000)} SELECT 'old' AS body FROM series")
    deployment.run_command("snapshot", "acme", "audit")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("-acme/")
    for _ in range(2):  # The extension creates a missing database at its first write.
        deployment.run_python("""
            connection = connect("acme")
            connection.execute("CREATE TABLE IF NOT EXISTS notes(body)")
            connection.executescript("INSERT INTO notes VALUES ('new');" * 5)
            connection.close()""")
    deployment.try_command("backup", BACKUP_URL)
    query = ["sql", "acme", "SELECT count(*) FROM notes WHERE body = 'old'", "--store", BACKUP_URL]
    assert "1000\n" in (deployment.try_command(*query).stdout,
                        deployment.try_command(*query, "--at", "audit").stdout)


@run_in_host_process
def test_restarted_manifest_reuses_lineage(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE jobs(body); CREATE TABLE invoices(body)")
    connection = open_database("acme")
    connection.execute("SELECT * FROM jobs").fetchall()
    deployment.rig.delete_objects("-acme/")
    deployment.create_database("acme", "CREATE TABLE invoices(body); CREATE TABLE jobs(body);"
                               + "INSERT INTO invoices VALUES (1);" * 10)
    with suppress(sqlite3.Error):
        connection.execute("DELETE FROM jobs")
    assert deployment.run_sql("acme", "SELECT count(*) FROM invoices") == "10"


@pytest.mark.slow
def test_recovered_database_stale_on_nodes(deployment: Deployment) -> None:
    nodes = deployment.start_nodes(3)
    nodes[0].create_database("acme", NOTES_SCHEMA)
    nodes[0].call_admin("POST", "acme/compact")
    deployment.run_command("backup", BACKUP_URL)
    for index in range(10):
        nodes[0].run_sql("acme", f"UPDATE notes SET body = 'lost-{index}'")
    deployment.rig.delete_objects("-acme/")
    recover_from_backup(deployment)
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('later')")
    time.sleep(5)
    for node in nodes:
        with suppress(HranaError):
            assert node.run_sql("acme", "SELECT body FROM notes") == [("original",), ("later",)]
    assert poll_until(lambda: not nodes[0].send_sql("acme", "DELETE FROM notes").error, 20, 1)


def test_recovered_database_not_backed_up(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE notes(body)")
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('original')")
    deployment.run_command("compact", "acme")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("-acme/objects/")
    recover_from_backup(deployment)
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('later')")
    deployment.try_command("gc", "acme")
    deployment.try_command("backup", BACKUP_URL)
    deployment.try_command("backup", BACKUP_URL, "--force")
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    assert deployment.run_sql("acme", "SELECT body FROM notes").split() == ["original", "later"]


def test_damaged_manifest_unrecoverable(deployment: Deployment) -> None:
    deployment.import_database("acme", NOTES_SCHEMA)
    deployment.run_command("backup", BACKUP_URL)
    [(path, manifest)] = deployment.rig.read_objects("-acme/manifest").items()
    damaged_manifest = bytearray(manifest)
    damaged_manifest[len(manifest) // 2] ^= 1
    deployment.rig.send_request("PUT", path, bytes(damaged_manifest))
    recover_from_backup(deployment)
    assert deployment.run_sql("acme", "SELECT body FROM notes") == "original"


def test_recovery_revives_revoked_token(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.import_database("acme", NOTES_SCHEMA)
    token = create_token(deployment, "acme")
    deployment.run_command("revoke", "acme")
    deployment.run_command("configure", "acme", "--writes", "blocked")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("-acme/")
    recover_from_backup(deployment)
    reply = deployment.start_node().send_sql("acme", "SELECT body FROM notes", token=token)
    assert reply.error_code == "UNAUTHORIZED"


@pytest.mark.slow
def test_repeated_purge_erases_new_database(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node, stopped_node = deployment.start_nodes(2)
    node.create_database("acme", NOTES_SCHEMA)
    stopped_node.kill()
    deployment.run_command("delete", "acme", "--purge", exit_code=6)
    deployment.start_node(node_id=stopped_node.node_id, address=stopped_node.address)
    token = create_token(deployment, "--create-only")
    if node.send_request("PUT", "/admin/databases/acme", token=token).status == 200:
        node.run_sql("acme", "CREATE TABLE notes AS SELECT 'new' AS body")
        deployment.try_command("delete", "acme", "--purge")
        deployment.try_command("undelete", "acme")
    else:  # The name may be refused until its purge is complete.
        deployment.run_command("delete", "acme", "--purge")
        node.create_database("acme", "CREATE TABLE notes AS SELECT 'new' AS body")
    assert deployment.run_sql("acme", "SELECT body FROM notes") == "new"


def test_delete_ignores_node_restore_window(deployment: Deployment) -> None:
    options = ["--restore-window", "30d", "--cleanup-interval", "1s", "--drain-time", "0s"]
    node = deployment.start_node(*options)
    for name in ("collected", "reused"):
        deployment.import_database(name, NOTES_SCHEMA)
        deployment.try_command("delete", name)
    node.terminate()
    clock_prefix = deployment.make_clock_prefix(8 * 86_400)
    deployment.environment["LD_PRELOAD"] = clock_prefix[-1].partition("=")[2]
    deployment.restart_rig("--profile", "instant", command_prefix=clock_prefix)
    deployment.start_node(*options, node_id=node.node_id)
    time.sleep(4)  # The node processes the cleanup markers of the deletes.
    deployment.run_command("create", "reused")
    deployment.run_command("gc", "collected")
    for name in ("collected", "reused"):
        deployment.run_command("undelete", name, "--force")
        assert deployment.run_sql(name, "SELECT body FROM notes") == "original"


def check_delete_is_refused_or_reversible(deployment: Deployment) -> None:
    if deployment.try_command("delete", "acme").returncode == 0:
        deployment.run_command("undelete", "acme")
    assert deployment.run_sql("acme", "SELECT body FROM notes") == "original"


@pytest.mark.slow
def test_delete_irreversible_without_force(deployment: Deployment) -> None:
    path = deployment.create_file("earlier.db", "CREATE TABLE notes AS SELECT 'earlier' AS body")
    for index in range(64):
        # A creation waits until 5 s after the last delete, so each iteration advances the clocks.
        clock_prefix = deployment.make_clock_prefix(10 * index)
        deployment.environment["LD_PRELOAD"] = clock_prefix[-1].partition("=")[2]
        deployment.restart_rig("--profile", "instant", command_prefix=clock_prefix)
        deployment.run_command("import", path, "acme")
        deployment.run_command("delete", "acme")
    deployment.create_database("acme", NOTES_SCHEMA)
    check_delete_is_refused_or_reversible(deployment)


def test_delete_irreversible_without_force_before_finalization(deployment: Deployment,
                                                               previous_release: Programs) -> None:
    previous_release.create_database("acme", NOTES_SCHEMA)
    check_delete_is_refused_or_reversible(deployment)
