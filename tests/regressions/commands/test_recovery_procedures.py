"""Runs the recovery procedures with the commands of the guides' text, plain and encrypted.

Two nodes run meanwhile. After each step, they, a follower of the row feed and a replica of each
client must have the expected rows.
"""

import json
import re
import shutil
import time
from pathlib import Path
from typing import Iterator

import pytest

from support.deployment import Deployment
from support.encryption import MASTER_KEY, OTHER_MASTER_KEY
from support.javascript import needs_npm_packages
from support.processes import wait_until
from support.programs import Completed
from support.recovery_readers import FeedFollower, delete_replica, sync_replica
from support.rig import BACKUP_URL, STORE_URL
from support.tokens import TOKEN_ENVIRONMENT, create_token

GUIDES_DIRECTORY = Path(__file__).resolve().parents[3] / "docs" / "guides"
DRILL_URL = "s3://backup/drill"
only_encrypted = pytest.mark.parametrize("fleet", ["encrypted"], indirect=True)
pytestmark = [needs_npm_packages, pytest.mark.slow]


def read_section(guide_name: str, heading: str) -> str:
    """Returns the text from `heading` to the next heading."""
    text = (GUIDES_DIRECTORY / guide_name).read_text()
    return re.split(r"\n\n#+ ", text.split(f"# {heading}\n")[1])[0]


def read_blocks(guide_name: str, heading: str) -> list[list[str]]:
    """Returns the commands of each `sh` block of a section."""
    return [[line for line in block.splitlines() if not line.startswith("#")]
            for block in re.findall(r"(?s)```sh\n(.*?)```", read_section(guide_name, heading))]


def find_inline_command(guide_name: str, heading: str, prefix: str) -> str:
    """Returns the first code span of a section that starts with the subcommand `prefix`."""
    match = re.search(f"`(?:coldpage )?({prefix}[^`]*)`", read_section(guide_name, heading))
    assert match, f"{guide_name} has no command {prefix!r} under {heading!r}"
    return "coldpage " + " ".join(match[1].split())


class Fleet:
    """The database "acme" on two nodes, with its readers. `rows` are the expected notes."""

    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.rig = deployment.rig
        deployment.environment["PATH"] += f":{deployment.executable.parent}"
        self.placeholders = {"NAME": "acme", "FILE": "acme.db", "BACKUP": BACKUP_URL,
                             "NEW_STORE": DRILL_URL, "s3://SECOND_BUCKET/PREFIX": BACKUP_URL}
        self.nodes = deployment.start_nodes(2)
        self.nodes[0].create_database("acme", "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)")
        self.rows: list[tuple[int, str]] = []
        self.is_replica_base_erased = False  # See test_new_replica_syncs_after_erasure.
        token = create_token(deployment, "acme")
        self.follower = FeedFollower(f"{self.nodes[1].url}/db/acme/", token)
        self.follower.start()
        self.insert_note("first")

    def run_command(self, command: str, exit_code: int = 0) -> Completed:
        pattern = "|".join(map(re.escape, self.placeholders))
        command = re.sub(pattern, lambda match: self.placeholders[match[0]], command)
        return self.deployment.run_process(
            ["env", "-C", self.deployment.work_directory, "bash", "-ec", command], "", exit_code)

    def run_commands(self, commands: list[str]) -> None:
        for command in commands:
            self.run_command(command)

    def run_backup(self) -> None:
        self.run_commands(read_blocks("backup.md", "Back up a store")[0])
        self.run_command("coldpage verify --all --store BACKUP")

    def get_version_time(self) -> str:
        return str(self.deployment.query_json("versions", "acme")[-1]["time"])

    def stop_nodes(self) -> None:
        for node in self.nodes:
            node.terminate()

    def start_nodes(self) -> None:
        self.nodes = [self.deployment.start_node(node_id=node.node_id) for node in self.nodes]
        self.follower.url = f"{self.nodes[1].url}/db/acme/"

    def replace_revoked_token(self) -> None:
        for node in self.nodes:
            reply = node.send_sql("acme", "SELECT * FROM notes", token=self.follower.token)
            assert reply.error_code == "UNAUTHORIZED"
        self.follower.token = create_token(self.deployment, "acme")

    def insert_note(self, body: str) -> None:
        self.nodes[0].run_sql("acme", f"INSERT INTO notes(body) VALUES ('{body}')",
                              token=self.follower.token)
        self.check_rows([*self.rows, (len(self.rows) + 1, body)])

    def check_rows(self, rows: list[tuple[int, str]], has_new_history: bool = False) -> None:
        """Only with `has_new_history` may a libSQL replica need to be created again."""
        self.rows = rows
        url, token = self.follower.url, self.follower.token
        for node in self.nodes:
            assert node.run_sql("acme", "SELECT * FROM notes", token=token) == rows
        wait_until(lambda: self.follower.rows == rows or not self.follower.is_alive())
        assert self.follower.rows == rows
        assert sync_replica(self.deployment, "turso", url, token) == rows
        libsql_rows = sync_replica(self.deployment, "libsql", url, token)
        if has_new_history and isinstance(libsql_rows, str):
            delete_replica(self.deployment, "libsql")
            libsql_rows = sync_replica(self.deployment, "libsql", url, token)
        is_refused = self.is_replica_base_erased and "no longer retains its version" in libsql_rows
        assert is_refused or libsql_rows == rows

    def check_service(self) -> None:
        """Writes, verification, cleanup, rotation and the next backup work after a procedure."""
        self.insert_note("last")
        self.run_commands(["coldpage verify --all", "coldpage gc --all"])
        if "COLDPAGE_MASTER_KEY" in self.deployment.environment:
            self.run_command("coldpage key rotate --all")
        self.run_backup()
        self.check_rows(self.rows)


@pytest.fixture(params=["plain", "encrypted"])
def fleet(deployment: Deployment, request: pytest.FixtureRequest) -> Iterator[Fleet]:
    deployment.environment |= TOKEN_ENVIRONMENT
    if request.param == "encrypted":
        deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    fleet = Fleet(deployment)
    yield fleet
    fleet.follower.stop_event.set()


def damage_manifest(fleet: Fleet, damage: str) -> None:
    for path in fleet.rig.list_objects("-acme/manifest"):
        if damage == "lost":
            fleet.rig.send_request("DELETE", path)
        else:
            fleet.rig.send_request("PUT", path, b"damaged" * 20)


@pytest.mark.parametrize("is_drill", [False, True])
def test_whole_store_is_recovered(fleet: Fleet, is_drill: bool) -> None:
    section = ("backup.md", "The whole store")
    deployment = fleet.deployment
    for name in ("idle", "purged"):
        fleet.nodes[0].create_database(name, "CREATE TABLE notes AS SELECT 1")
    fleet.run_backup()
    saved_rows = fleet.rows
    fleet.insert_note("lost")
    fleet.run_command("coldpage delete purged --purge")
    if is_drill:
        fleet.run_command(find_inline_command(*section, "backup"))
    fleet.stop_nodes()
    for node in fleet.nodes:
        shutil.rmtree(deployment.work_directory / node.node_id)
    fleet.rig.delete_objects("")
    time.sleep(1)  # The recovery revokes the tokens of earlier seconds.
    deployment.environment["COLDPAGE_STORE"] = DRILL_URL if is_drill else BACKUP_URL
    fleet.run_command("coldpage delete purged --purge")
    fleet.start_nodes()
    fleet.replace_revoked_token()
    fleet.run_commands([find_inline_command(*section, name) for name in ("gc", "upgrade")])
    fleet.check_rows(saved_rows, has_new_history=True)
    assert sorted(deployment.run_command("list").stdout.split()) == ["acme", "idle"]
    fleet.placeholders |= dict.fromkeys(["BACKUP", "s3://SECOND_BUCKET/PREFIX"], STORE_URL)
    fleet.check_service()
    wait_until(lambda: "acme" in deployment.run_command("changes", "--all").stdout)


@pytest.mark.parametrize("damage", ["lost", "damaged", "objects"])
def test_one_database_is_recovered(fleet: Fleet, damage: str) -> None:
    fleet.run_command("coldpage compact acme")
    fleet.run_backup()
    saved_rows = fleet.rows
    fleet.insert_note("lost")
    if damage == "objects":
        fleet.rig.delete_objects("-acme/objects/")
    else:
        damage_manifest(fleet, damage)
    fleet.run_commands(read_blocks("backup.md", "One database")[0])
    if damage != "objects":
        fleet.replace_revoked_token()
    fleet.check_rows(saved_rows, has_new_history=True)
    if damage == "objects":
        fleet.is_replica_base_erased = True
        fleet.run_command(read_blocks("backup.md", "Deletions in the destination")[0][1])
        fleet.check_rows(saved_rows, has_new_history=True)
    fleet.check_service()


@pytest.mark.parametrize("damage", ["lost", "damaged"])
def test_database_without_manifest_is_erased(fleet: Fleet, damage: str) -> None:
    section = ("backup.md", "One database")
    fleet.run_command("coldpage compact acme")
    fleet.run_backup()
    damage_manifest(fleet, damage)
    fleet.run_command(find_inline_command(*section, "delete"))
    fleet.run_command(find_inline_command(*section, "backup BACKUP"))
    for store_url in (STORE_URL, BACKUP_URL):
        assert not fleet.rig.list_objects("-acme/objects/", store_url)
    fleet.nodes[0].create_database("acme", """CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
        INSERT INTO notes VALUES (1, 'other')""")
    fleet.replace_revoked_token()
    fleet.check_rows([(1, "other")], has_new_history=True)
    fleet.check_service()


def test_destination_is_kept_after_its_purge(fleet: Fleet) -> None:
    fleet.run_command("coldpage compact acme")
    fleet.run_backup()
    fleet.run_command("coldpage delete acme --purge --store BACKUP")
    fleet.is_replica_base_erased = True
    assert "ALREADY_EXISTS" in fleet.run_command("coldpage backup BACKUP --force", 1).stderr
    fleet.run_commands(read_blocks("backup.md", "Deletions in the destination")[0])
    fleet.run_command("coldpage backup BACKUP --force")
    fleet.check_rows(fleet.rows, has_new_history=True)
    fleet.check_service()


def test_past_version_is_restored(fleet: Fleet) -> None:
    by_time, by_label = read_blocks("restore.md", "Read and restore past versions")
    saved_rows = fleet.rows
    fleet.placeholders["2027-01-07T09:00:00Z"] = fleet.get_version_time()
    fleet.insert_note("bad")
    fleet.run_backup()
    fleet.run_commands(by_time)
    fleet.check_rows(saved_rows)
    fleet.run_command(by_label[0])
    fleet.insert_note("bad again")
    fleet.run_commands(by_label[1:])
    fleet.check_rows(saved_rows)
    fleet.check_service()


@pytest.mark.parametrize("mode", ["command", "resumed", "on_nodes"])
def test_every_database_is_restored_and_undone(fleet: Fleet, mode: str) -> None:
    dry_run, restore, undo = (command.partition(" #")[0] for command in
                              read_blocks("restore.md", "Restore every database")[0])
    saved_rows = fleet.rows
    fleet.placeholders["2030-01-31T12:00:00Z"] = fleet.get_version_time()
    fleet.insert_note("bad")
    replaced_rows = fleet.rows
    assert "acme: would undo 1 commit," in fleet.run_command(dry_run).stdout
    option = " --on-nodes" if mode == "on_nodes" else ""
    if mode == "resumed":
        with fleet.rig.inject_fault("error", status=403, method="PUT", key="*-acme/objects/*"):
            restore += " --resume " + fleet.run_command(restore, 1).stdout.strip()
    fleet.placeholders["1b7f0c2e9a4d03c1"] = fleet.run_command(restore + option).stdout.strip()
    fleet.check_rows(saved_rows)
    fleet.run_command(undo + option)
    fleet.check_rows(replaced_rows)
    fleet.check_service()


def test_rows_are_erased_without_waiting(fleet: Fleet) -> None:
    *commands, cleanup = read_blocks("deletion.md", "Erase rows")[0]
    fleet.placeholders["contacts WHERE id = 77"] = "notes WHERE id = 2"
    kept_rows = fleet.rows
    fleet.insert_note("erased")
    fleet.is_replica_base_erased = True
    fleet.run_backup()
    fleet.run_commands([*commands, f"{cleanup} --restore-window 0s --reader-grace-period 0s"])
    fleet.check_rows(kept_rows, has_new_history=True)
    fleet.check_service()


@only_encrypted
def test_new_replica_syncs_after_erasure(fleet: Fleet) -> None:
    fleet.run_commands(["coldpage compact acme",
                        "coldpage gc acme --restore-window 0s --reader-grace-period 0s"])
    delete_replica(fleet.deployment, "libsql")
    fleet.insert_note("later")


@only_encrypted
def test_info_keeps_history_after_short_gc(fleet: Fleet) -> None:
    def read_history_tag() -> int:
        reply = fleet.nodes[0].send_request("GET", "/db/acme/info")
        return int(json.loads(reply.body)["current_generation"]) >> 22

    history_tag = read_history_tag()
    fleet.run_command("coldpage gc acme --restore-window 0s")
    fleet.nodes[0].run_sql("acme", "INSERT INTO notes(body) VALUES ('later')")
    assert read_history_tag() == history_tag


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_deleted_database_is_undeleted(fleet: Fleet, is_name_reused: bool) -> None:
    delete, undelete, _ = (command.partition(" #")[0] for command in
                           read_blocks("deletion.md", "Delete, undelete and purge")[0])
    saved_rows = fleet.rows
    fleet.run_command(delete)
    fleet.run_backup()
    if is_name_reused:
        fleet.nodes[0].create_database("acme", """CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
            INSERT INTO notes VALUES (1, 'other')""")
        fleet.replace_revoked_token()
        fleet.check_rows([(1, "other")], has_new_history=True)
        fleet.run_command(undelete + " --force")
        fleet.replace_revoked_token()
    else:
        fleet.run_command(undelete)
    fleet.check_rows(saved_rows, has_new_history=is_name_reused)
    fleet.check_service()


@only_encrypted
@pytest.mark.parametrize("lost_prefix", ["keys/", "-acme"], ids=["key_store", "ring"])
def test_keys_are_recovered(fleet: Fleet, lost_prefix: str) -> None:
    fleet.run_backup()
    fleet.insert_note("after the backup")
    for path in fleet.rig.list_objects("prefix/keys/"):
        if lost_prefix in path:
            fleet.rig.send_request("DELETE", path)
    for path, body in fleet.rig.read_objects("prefix/keys/", BACKUP_URL).items():
        target_path = path.replace("backup/", "bucket/", 1)
        if not path.endswith("/keys/id") and not fleet.rig.list_objects(target_path):
            fleet.rig.send_request("PUT", target_path, body)
    if not fleet.rig.list_objects("/keys/id"):
        fleet.rig.delete_objects("/key-store-id")
    fleet.check_rows(fleet.rows)
    fleet.check_service()
    fleet.stop_nodes()
    fleet.start_nodes()
    fleet.check_rows(fleet.rows)


@only_encrypted
def test_database_without_backup_of_its_ring_is_exported(fleet: Fleet) -> None:
    fleet.rig.delete_objects(next(path for path in fleet.rig.list_objects("prefix/keys/")
                                  if path.endswith("-acme")))
    assert "`GET /admin/databases/NAME/file`" in read_section("encryption.md", "Keys")
    node = fleet.deployment.find_placement_node("acme", fleet.nodes[0])
    export = node.send_request("GET", "/admin/databases/acme/file")
    assert export.status == 200, export.body
    (fleet.deployment.work_directory / "acme.db").write_bytes(export.body)
    damage_manifest(fleet, "lost")
    fleet.run_command(read_blocks("backup.md", "One database")[0][1])
    fleet.replace_revoked_token()
    fleet.check_rows(fleet.rows, has_new_history=True)
    fleet.check_service()
    fleet.stop_nodes()
    fleet.start_nodes()
    fleet.check_rows(fleet.rows)


@only_encrypted
def test_lost_fleet_ring_is_given_up(fleet: Fleet) -> None:
    fleet.run_command("coldpage verify --all --on-nodes")
    fleet.rig.delete_objects("/keys/fleet")
    for prefix in ("prefix/fleet/", "prefix/jobs/"):
        for path in fleet.rig.list_objects(prefix):
            fleet.rig.send_request("DELETE", path)
    fleet.check_service()
    fleet.run_command("coldpage verify --all --on-nodes")
    fleet.stop_nodes()
    fleet.start_nodes()
    fleet.run_command("coldpage verify --all --on-nodes")
    fleet.check_rows(fleet.rows)


@only_encrypted
def test_database_with_lost_newer_ring_is_given_up(fleet: Fleet) -> None:
    fleet.run_backup()
    saved_rows = fleet.rows
    fleet.run_command("coldpage key rotate acme")
    fleet.insert_note("lost")
    for path, body in fleet.rig.read_objects("prefix/keys/", BACKUP_URL).items():
        if path.endswith("-acme"):
            fleet.rig.send_request("PUT", path.replace("backup/", "bucket/", 1), body)
    damage_manifest(fleet, "lost")
    fleet.run_commands(read_blocks("backup.md", "One database")[0])
    fleet.replace_revoked_token()
    fleet.check_rows(saved_rows, has_new_history=True)
    fleet.check_service()
    fleet.stop_nodes()
    fleet.start_nodes()
    fleet.check_rows(fleet.rows)


@only_encrypted
def test_master_key_is_changed(fleet: Fleet) -> None:
    environment = fleet.deployment.environment
    fleet.run_backup()
    for keys in ((MASTER_KEY, OTHER_MASTER_KEY), (OTHER_MASTER_KEY, MASTER_KEY)):
        environment["COLDPAGE_MASTER_KEY"], environment["COLDPAGE_SECONDARY_MASTER_KEY"] = keys
        fleet.stop_nodes()
        fleet.start_nodes()
        fleet.insert_note("restarted")
    fleet.run_command(find_inline_command("encryption.md", "Change the master key", "key rotate"))
    fleet.run_backup()
    del environment["COLDPAGE_SECONDARY_MASTER_KEY"]
    fleet.stop_nodes()
    fleet.start_nodes()
    fleet.check_service()
