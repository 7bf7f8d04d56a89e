"""A backup replaces only its database's ancestors, and exits with 0 only if it is complete."""

import time

import pytest

from support.deployment import Deployment
from support.programs import Programs
from support.rig import BACKUP_URL

CREATE_TABLE = "CREATE TABLE t AS SELECT 1 AS x"


def query_backup(deployment: Deployment, *options: str) -> str:
    return deployment.run_command("sql", "acme", "SELECT x FROM t", "--store", BACKUP_URL,
                                  *options).stdout.strip()


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("earlier_epoch_count, later_epoch_count, is_deleted", [
    (0, 2, False), (1, 36, False), (0, 1, True), (1, 2, True)])
def test_backup_compares_history_of_old_release(
        deployment: Deployment, previous_release: Programs, is_lost: bool,
        earlier_epoch_count: int, later_epoch_count: int, is_deleted: bool) -> None:
    """Each command starts an epoch, and a manifest records the last 32."""
    def increment_value(commit_count: int) -> None:
        for _ in range(commit_count):
            previous_release.run_sql("acme", "UPDATE t SET x = x + 1")

    path = deployment.create_file("acme.db", CREATE_TABLE)
    previous_release.run_command("import", path, "acme")
    increment_value(earlier_epoch_count)
    deployment.run_command("backup", BACKUP_URL)
    if is_lost:
        deployment.rig.delete_objects("-acme/")
        previous_release.run_command("import", path, "acme")
    increment_value(later_epoch_count)
    previous_release.run_command("delete" if is_deleted else "compact", "acme")
    deployment.run_command("backup", BACKUP_URL, exit_code=int(is_lost))
    if is_lost:
        assert query_backup(deployment) == str(1 + earlier_epoch_count)


@pytest.mark.parametrize("is_changed", [False, True])
def test_unforced_backup_repairs_same_size(deployment: Deployment, is_changed: bool) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    for path, body in deployment.rig.read_objects("/objects/", BACKUP_URL).items():
        deployment.rig.send_request("PUT", path, body[::-1])
    if is_changed:
        deployment.run_sql("acme", "UPDATE t SET x = 2")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


def test_backup_fails_while_both_copies_are_damaged(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    for path, body in deployment.rig.read_objects("/objects/", BACKUP_URL).items():
        deployment.rig.send_request("PUT", path, body[::-1])
    deployment.rig.delete_objects("/objects/")
    for _ in range(2):
        assert "is missing" in deployment.run_command("backup", BACKUP_URL, exit_code=1).stderr


def test_backup_reads_no_intact_copy(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_sql("acme", "UPDATE t SET x = 2")
    deployment.rig.add_fault("error", status=403, method="GET", key="*/objects/*")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.add_fault("error", status=403, method="PUT", key="*-acme/*")
    deployment.run_command("backup", BACKUP_URL)


def test_second_recovery_keeps_preserved_versions(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    selectors = []
    for _ in range(2):
        first_version = deployment.query_json("inspect", "acme")["version"]
        deployment.run_sql("acme", "UPDATE t SET x = x + 1;" * 70)
        deployment.try_command("backup", BACKUP_URL)
        selectors += [(str(first_version + offset), str(1 + offset)) for offset in (1, 40, 70)]
        deployment.run_command("compact", "acme")
        deployment.rig.delete_objects("/objects/")
        deployment.run_command("import", path, "acme", "--force")
        deployment.run_command("backup", BACKUP_URL, "--force", exit_code=1)
    for selector, expected in selectors:
        assert query_backup(deployment, "--at", selector) == expected
    deployment.run_command("restore", "acme", selectors[0][0], "--store", BACKUP_URL)
    deployment.run_command("gc", "acme", "--reader-grace-period", "0s", "--store", BACKUP_URL)
    assert query_backup(deployment) == "2"


def test_cleanup_keeps_objects_of_lost_leaf(deployment: Deployment) -> None:
    """The leaf can be restored later, as from a versioned bucket."""
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("import", path, "acme", "--force")
    zstd_magic = bytes.fromhex("28b52ffd")
    leaf_path, leaf = max(item for item in deployment.rig.read_objects("/objects/").items()
                          if item[1].startswith(zstd_magic))
    deployment.rig.send_request("DELETE", leaf_path)
    for value in (2, 3):
        deployment.run_sql("acme", f"UPDATE t SET x = {value}")
    abandoned_path = f"{leaf_path.rpartition('/')[0]}/3-9-{0:016}"
    deployment.rig.send_request("PUT", abandoned_path, b"abandoned upload")
    time.sleep(1.2)
    assert "damaged" in deployment.run_command("gc", "acme", "--reader-grace-period", "0s").stderr
    assert abandoned_path not in deployment.rig.read_objects("/objects/")
    deployment.rig.send_request("PUT", leaf_path, leaf)
    deployment.run_command("verify", "acme")


def test_lost_history_cannot_be_expired(deployment: Deployment) -> None:
    """A lost leaf has both expired and retained versions."""
    path = deployment.import_database("acme", "CREATE TABLE items AS SELECT 1 AS id")
    deployment.run_sql("acme", "UPDATE items SET id = 2")
    time.sleep(4.5)
    deployment.run_sql("acme", "UPDATE items SET id = 3")
    deployment.run_command("compact", "acme")
    deployment.run_sql("acme", "UPDATE items SET id = 4")
    deployment.run_command("compact", "acme", "--restore-window", "1s")
    deployment.rig.delete_objects("/objects/")
    deployment.run_command("import", path, "acme", "--force")
    deployment.run_command("gc", "acme", "--restore-window", "0s", "--reader-grace-period", "0s")
    deployment.run_command("verify", "acme")
