"""The previous release shares a store until it is finalized, and then cannot parse any manifest."""

import signal
import time

import pytest

from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs

BACKUP_URL = "s3://bucket/backup"
SCHEMA = "CREATE TABLE payments(amount)"
INSERT_SQL = "INSERT INTO payments VALUES (5)"
COUNT_SQL = "SELECT count(*) FROM payments"


def read_manifests(deployment: Deployment) -> dict[str, bytes]:
    return deployment.rig.read_objects("/manifest")


def get_manifest_versions(manifests: dict[str, bytes]) -> list[int]:
    return [int.from_bytes(manifest[4:8], "little") for manifest in manifests.values()]


def create_live_and_deleted_databases(programs: Programs) -> None:
    for name in ("acme", "deleted"):
        programs.create_database(name, f"{SCHEMA}; {INSERT_SQL}")
    programs.run_command("delete", "deleted")


def test_previous_release_continues_until_finalization(deployment: Deployment,
                                                       previous_release: Programs) -> None:
    create_live_and_deleted_databases(previous_release)
    node = deployment.start_node("--drain-time", "0s")
    for _ in range(2):
        node.run_sql("acme", INSERT_SQL, idempotency_key="payment")
    deployment.run_command("configure", "acme", "--max-size", "1GiB")
    deployment.run_command("delete", "acme")
    node.create_database("signup", SCHEMA)
    node.terminate()
    assert "not finalized" in deployment.run_command("upgrade").stdout

    previous_release.run_command("undelete", "acme")
    old_node = deployment.start_node(executable=previous_release.executable)
    assert old_node.run_sql("acme", COUNT_SQL) == [(2,)]
    old_node.run_sql("signup", INSERT_SQL)
    refusal = deployment.run_command("upgrade", "--finalize", exit_code=4)
    assert f"{old_node.node_id} (0.3.0" in refusal.stderr
    old_node.run_sql("signup", INSERT_SQL)


def test_finalization_fences_every_command(deployment: Deployment,
                                           previous_release: Programs) -> None:
    create_live_and_deleted_databases(previous_release)
    deployment.run_command("upgrade", "--finalize")
    manifests = read_manifests(deployment)
    assert get_manifest_versions(manifests) == [4, 4]
    path = deployment.create_file("source.db", SCHEMA)
    for arguments in (["sql", "acme", COUNT_SQL], ["sql", "acme", INSERT_SQL], ["gc", "acme"],
                      ["import", path, "acme", "--force"], ["import", path, "acme", "--update"],
                      ["delete", "acme", "--purge"], ["undelete", "deleted"], ["gc", "deleted"],
                      ["create", "deleted"], ["create", "signup"], ["backup", BACKUP_URL]):
        assert "reads up to" in previous_release.run_command(*arguments, exit_code=1).stderr
    with pytest.raises(RuntimeError):
        deployment.start_node(executable=previous_release.executable)
    assert read_manifests(deployment) == manifests
    deployment.run_command("undelete", "deleted")
    assert [deployment.run_sql(name, COUNT_SQL) for name in ("acme", "deleted")] == ["1", "1"]


def test_finalization_fences_a_running_program(deployment: Deployment,
                                               previous_release: Programs) -> None:
    """The program holds no lease and has already read the format, so only the manifest stops it."""
    create_live_and_deleted_databases(previous_release)
    program = deployment.start_process(previous_release.make_python_command(f"""
connection = connect("acme")
connection.execute("{INSERT_SQL}")
print("ready", flush=True)
input()
connection.execute("{INSERT_SQL}")
"""))
    assert program.stdout and program.stdout.readline() == "ready\n"
    deployment.run_command("upgrade", "--finalize")
    program.communicate("\n")
    assert program.returncode == 1
    assert deployment.run_sql("acme", COUNT_SQL) == "2"


@pytest.mark.parametrize("is_replacement", [False, True])
def test_import_continues_during_finalization(deployment: Deployment, previous_release: Programs,
                                              is_replacement: bool) -> None:
    previous_release.create_database("acme" if is_replacement else "other")
    path = deployment.create_file("source.db", f"{SCHEMA}; {INSERT_SQL}")
    manifests = read_manifests(deployment)
    with deployment.rig.inject_fault("error", method="PUT", key="*/objects/*", status=503):
        command = deployment.start_command("import", path, "acme", "--force")
        wait_until(lambda: read_manifests(deployment) != manifests)
        command.send_signal(signal.SIGSTOP)
    deployment.run_command("upgrade", "--finalize")
    command.send_signal(signal.SIGCONT)
    _, error_text = command.communicate()
    assert command.returncode == 0, error_text
    assert deployment.run_sql("acme", COUNT_SQL) == "1"
    assert set(get_manifest_versions(read_manifests(deployment))) == {4}


def test_status_shows_an_unfinished_finalization(deployment: Deployment,
                                                 previous_release: Programs) -> None:
    create_live_and_deleted_databases(previous_release)
    with deployment.rig.inject_fault("error", method="PUT", key="*acme/manifest", status=403):
        assert "finalize again" in deployment.run_command(
            "upgrade", "--finalize", exit_code=1).stderr
    assert "was interrupted" in deployment.run_command("upgrade").stdout
    assert deployment.run_command("upgrade", "--finalize").stdout == "store format 4\n"


def test_backup_carries_the_fence(deployment: Deployment, previous_release: Programs) -> None:
    create_live_and_deleted_databases(previous_release)
    previous_release.run_command("backup", BACKUP_URL)
    deployment.run_command("backup", BACKUP_URL)
    assert previous_release.run_command(
        "sql", "acme", COUNT_SQL, "--store", BACKUP_URL).stdout == "1\n"
    deployment.run_command("upgrade", "--finalize")
    deployment.run_command("backup", BACKUP_URL)
    assert get_manifest_versions(deployment.rig.read_objects("/manifest", BACKUP_URL)) == [4, 4]
    assert "store format 4" in deployment.run_command("upgrade", "--store", BACKUP_URL).stdout


def test_finalized_backup_continues_and_stays_fenced(deployment: Deployment,
                                                     previous_release: Programs) -> None:
    create_live_and_deleted_databases(previous_release)
    previous_release.run_command("backup", BACKUP_URL)
    deployment.run_command("upgrade", "--finalize", "--store", BACKUP_URL)
    for expected_count in ("1\n", "2\n"):
        deployment.run_command("backup", BACKUP_URL)
        assert get_manifest_versions(deployment.rig.read_objects("/manifest", BACKUP_URL)) == [4, 4]
        assert deployment.run_command(
            "sql", "acme", COUNT_SQL, "--store", BACKUP_URL).stdout == expected_count
        deployment.run_sql("acme", INSERT_SQL)


def test_node_joins_previous_release_on_format_2(deployment: Deployment,
                                                 previous_release: Programs) -> None:
    create_live_and_deleted_databases(previous_release)
    deployment.rig.delete_objects("/format")  # Release 0.1.0 wrote no such object.
    old_node = deployment.start_node(executable=previous_release.executable)
    assert "store format 2" in deployment.run_command("upgrade").stdout
    nodes = [old_node, deployment.start_node()]
    assert "store format 3" in deployment.run_command("upgrade").stdout
    write_count = 0

    def write_until_format_is_adopted() -> bool:
        nonlocal write_count
        for node in nodes:
            node.run_sql("acme", INSERT_SQL, idempotency_key=f"payment-{write_count}")
        write_count += 1
        time.sleep(0.1)
        assert nodes[0].get_member_ids() == nodes[1].get_member_ids()
        return old_node.read_metric("coldpage_store_format") == 3

    wait_until(write_until_format_is_adopted, 30)
    assert deployment.run_sql("acme", COUNT_SQL) == str(1 + write_count)
