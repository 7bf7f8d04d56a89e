"""Commands that succeed although their result is incomplete."""

import os

from support.deployment import Deployment
from support.processes import wait_until
from support.rig import BACKUP_URL


def test_backup_finds_damage_under_same_etag(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE t AS SELECT randomblob(100000)")
    deployment.run_command("backup", BACKUP_URL)
    backup_prefix = BACKUP_URL.removeprefix("s3://").partition("/")[2]
    deployment.rig.add_fault("damaged_body", method="GET", key=f"{backup_prefix}/*/objects/*")
    assert (deployment.try_command("backup", BACKUP_URL).returncode != 0 or
            deployment.try_command("verify", "acme", "--store", BACKUP_URL).returncode == 0)


def test_restore_includes_database_changed_after_selection(deployment: Deployment) -> None:
    for name in ("acme", "globex"):
        deployment.create_database(name, "CREATE TABLE notes AS SELECT 'old' AS body")
    time = deployment.query_json("versions", "globex")[-1]["time"]
    deployment.run_sql("acme", "UPDATE notes SET body = 'bad'")
    with deployment.rig.inject_fault("error", method="PUT", key="*-acme/objects/*"):
        restore = deployment.start_command("restore", "--all", "--at", time)
        wait_until(lambda: deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0)
        deployment.run_sql("globex", "UPDATE notes SET body = 'bad'")
    assert restore.wait() != 0 or deployment.run_sql("globex", "SELECT * FROM notes") == "old"


def test_usage_includes_last_minute_of_killed_node(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO notes VALUES ('saved')")
    node.kill()
    deployment.start_node(node_id=node.node_id)
    assert deployment.query_json("usage", "acme")["rows_written"] == 1


def test_resumed_node_counts_no_abandoned_read(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body); INSERT INTO notes VALUES (1)")
    nodes = deployment.start_nodes(2)
    placement_node = deployment.find_placement_node("acme", nodes[0])
    entry_node = next(node for node in nodes if node is not placement_node)
    entry_node.run_sql("acme", "INSERT INTO notes VALUES (2)")
    placement_node.pause()
    os.waitid(os.P_PID, placement_node.process.pid, os.WSTOPPED)  # SIGSTOP is asynchronous.
    entry_node.run_sql("acme", "SELECT * FROM notes")
    placement_node.resume()
    wait_until(lambda: placement_node.node_id in entry_node.get_member_ids())
    assert entry_node.call_admin("GET", "acme/usage")["rows_read"] == 2
