"""A backup that succeeds must be complete and intact, and must not change another live store."""

import time

from support.deployment import Deployment
from support.programs import Programs
from support.rig import BACKUP_URL

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


def test_backup_keeps_damaged_copy(deployment: Deployment) -> None:
    for name in ("damaged", "missing"):
        deployment.import_database(name, "CREATE TABLE notes(body)")
    deployment.run_command("backup", BACKUP_URL)
    for path in deployment.rig.list_objects("-damaged/objects/", BACKUP_URL):
        deployment.rig.send_request("PUT", path, b"")
    deployment.rig.delete_objects("-missing/objects/", BACKUP_URL)
    deployment.run_sql("damaged", "INSERT INTO notes VALUES ('row')")
    deployment.try_command("backup", BACKUP_URL)
    if deployment.try_command("backup", BACKUP_URL, "--force").returncode == 0:
        for name in ("damaged", "missing"):
            deployment.run_command("verify", name, "--store", BACKUP_URL)


def test_backup_stores_damaged_reply(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("backup", f"{BACKUP_URL}-other")
    with deployment.rig.inject_fault("damaged_body", method="GET", key="prefix/store-id", count=1):
        deployment.try_command("backup", f"{BACKUP_URL}-new")
    for _ in range(2):
        deployment.run_command("backup", f"{BACKUP_URL}-new")


def test_backup_stores_damaged_reply_for_format(deployment: Deployment) -> None:
    backup_url = f"{BACKUP_URL}-other"  # The fault applies only to the source's key.
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("backup", backup_url)
    expected_objects = deployment.rig.read_objects("/format", backup_url)
    for reply_count in (1, 2, 3, 4):
        with deployment.rig.inject_fault("damaged_body", method="GET", key="prefix/format",
                                         count=reply_count):
            deployment.try_command("backup", backup_url)
        assert deployment.rig.read_objects("/format", backup_url) == expected_objects
    for command in (["revoke"], ["configure", "--max-size", "1GiB"], ["delete"]):
        deployment.run_command(*command, "acme", "--store", backup_url)


def test_backup_accepts_swapped_leaf(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    for _ in range(4):
        deployment.run_sql("acme", "INSERT INTO notes VALUES (randomblob(3000))")
        deployment.run_command("compact", "acme")
    *_, (path, _), (_, last_leaf) = (
        (path, body) for path, body in deployment.rig.read_objects("-acme/objects/").items()
        if body.startswith(ZSTD_MAGIC) and b"CPMF" in body[:40])
    deployment.rig.send_request("PUT", path, last_leaf)
    if deployment.try_command("backup", BACKUP_URL).returncode == 0:
        deployment.run_command("verify", "acme", "--store", BACKUP_URL)


def test_forced_backup_keeps_owner(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS SELECT 1 AS id")
    deployment.run_command("backup", BACKUP_URL)
    node = deployment.start_node("--store", BACKUP_URL, "--drain-time", "0s")
    for _ in range(10):  # A node takes over a database that it keeps reading.
        node.run_sql("acme", "SELECT * FROM notes")
        time.sleep(0.3)
    node.terminate()
    deployment.try_command("backup", BACKUP_URL, "--force")
    deployment.run_sql("acme", "INSERT INTO notes VALUES (2)")
    deployment.try_command("backup", BACKUP_URL)
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "2"


def test_backup_finalizes_live_destination(deployment: Deployment,
                                           previous_release: Programs) -> None:
    def read_format() -> str:
        return deployment.run_command("upgrade", "--store", BACKUP_URL).stdout.splitlines()[0]

    node = deployment.start_node("--store", BACKUP_URL, executable=previous_release.executable)
    node.create_database("tenant")
    deployment.create_database("acme")
    expected_format = read_format()
    deployment.try_command("backup", BACKUP_URL)
    assert read_format() == expected_format
