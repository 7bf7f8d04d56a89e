"""Forks and forced imports of a process with a master key."""

import pytest

from support.deployment import Deployment
from support.encryption import MARKER, MASTER_KEY, make_marker_script

SUM_SQL = "SELECT count(*), sum(length(hex(body))) FROM notes"


def find_largest_object(deployment: Deployment, database_name: str) -> str:
    sizes = deployment.rig.list_objects(f"-{database_name}/objects/")
    return max(sizes, key=sizes.__getitem__)


@pytest.mark.parametrize("is_source_encrypted", [False, True])
def test_fork_repeats_damaged_read(deployment: Deployment, is_source_encrypted: bool) -> None:
    if is_source_encrypted:
        deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.import_database("template", make_marker_script(5000))
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.rig.add_fault("damaged_body", method="GET", count=2,
                             key=find_largest_object(deployment, "template").partition("/")[2])
    deployment.run_command("fork", "template", "acme")
    deployment.rig.clear_faults()
    deployment.run_command("verify", "acme")
    assert deployment.run_sql("acme", SUM_SQL) == deployment.run_sql("template", SUM_SQL)


def test_fork_refuses_damaged_object(deployment: Deployment) -> None:
    deployment.import_database("template", make_marker_script(5000))
    path = find_largest_object(deployment, "template")
    body = bytearray(deployment.rig.send_request("GET", path))
    body[len(body) // 3] ^= 1
    deployment.rig.send_request("PUT", path, bytes(body))
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    result = deployment.try_command("fork", "template", "acme")
    assert result.returncode != 0 and "does not match its checksum" in result.stderr
    assert deployment.run_command("list").stdout.split() == ["template"]


@pytest.mark.parametrize("command", ["fork", "import"])
def test_replacement_of_plain_database_is_encrypted(deployment: Deployment, command: str) -> None:
    deployment.import_database("staging", "CREATE TABLE earlier AS SELECT 7 AS value")
    deployment.run_command("snapshot", "staging", "plain")
    node = deployment.start_node(command_prefix=["env", f"COLDPAGE_MASTER_KEY={MASTER_KEY}"])
    assert node.run_sql("staging", "UPDATE earlier SET value = 8 RETURNING value") == [(8,)]
    plain_paths = deployment.rig.list_objects("-staging/objects/")
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    path = deployment.import_database("production", make_marker_script(50).replace(
        "randomblob(300)", "randomblob(3000)"))
    deployment.run_command(command, "production" if command == "fork" else path, "staging",
                           "--force")
    for object_path, body in deployment.rig.read_objects("-staging/").items():
        assert MARKER not in body
        if "/objects/" in object_path and object_path not in plain_paths:
            assert b"earlier" not in body
    assert node.run_sql("staging", "SELECT count(*) FROM notes") == [(50,)]
    assert deployment.run_command("sql", "staging", "SELECT value FROM earlier", "--at",
                                  "plain").stdout.strip() == "7"
    deployment.run_command("key", "rotate", "staging")
    deployment.run_command("verify", "staging")


@pytest.mark.slow
def test_encrypted_fork_outlasts_timeout_of_store_copy(deployment: Deployment) -> None:
    """An object takes 17 s in each direction. A copy inside the store has at most 16 s.

    The rig delays the reply to an upload by that time, and an attempt ends after 20 s without one.
    """
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.import_database("template", "CREATE TABLE notes AS SELECT randomblob(8.5e6) body")
    deployment.rig.call_api("POST", "profile", {"name": "instant", "connection_mb_per_s": 0.5})
    deployment.run_command("fork", "template", "acme")
    deployment.rig.set_profile("instant")
    deployment.run_command("verify", "acme")
