"""Lost databases, incomplete backups, and deletes beside other commands."""

import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.processes import wait_until
from support.programs import Programs
from support.rig import BACKUP_URL, STORE_URL

CREATE_TABLE = "CREATE TABLE t AS SELECT 1 AS x"


def has_fault_occurred(deployment: Deployment) -> bool:
    return deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0


def wait_for_fault(deployment: Deployment) -> None:
    wait_until(lambda: has_fault_occurred(deployment))


def pause_command_at(deployment: Deployment, method: str, key: str, *arguments: str,
                     allows_exit: bool = False) -> subprocess.Popen[str]:
    deployment.rig.add_fault("error", method=method, key=key)
    process = deployment.start_command(*arguments)
    wait_until(lambda: has_fault_occurred(deployment) or allows_exit and process.poll() is not None)
    if process.returncode is None:
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
    deployment.rig.clear_faults()
    return process


def pause_command_at_delete(deployment: Deployment, *arguments: str) -> subprocess.Popen[str]:
    """Its DELETEs of objects reach the store after resume_command, and get a definite reply."""
    has_delete, is_paused = threading.Event(), threading.Event()

    def run_gateway(request: MockRequest) -> MockResponse:
        if request.method == "DELETE" and "/objects/" in request.target:
            has_delete.set()
            is_paused.wait(60)
            wait_until(lambda: ") T " not in Path(f"/proc/{process.pid}/stat").read_text(), 60)
        return forward_request(request, deployment.rig.url)

    environment = deployment.environment
    deployment.environment = environment | {
        "AWS_ENDPOINT_URL": deployment.start_mock(run_gateway).url}
    process = deployment.start_command(*arguments)
    deployment.environment = environment
    assert has_delete.wait(60)
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    is_paused.set()
    return process


def resume_command(process: subprocess.Popen[str]) -> int:
    process.send_signal(signal.SIGCONT)
    return process.wait(60)


def query_backup(deployment: Deployment, *options: str) -> str:
    return deployment.run_command("sql", "acme", "SELECT x FROM t", "--store", BACKUP_URL,
                                  *options).stdout.strip()


@pytest.mark.parametrize("damaged_offset", [None, 6, 30])
def test_nodes_adopt_recovery_at_once(deployment: Deployment, damaged_offset: int | None) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    nodes = deployment.start_nodes(2)
    for node in nodes * 5:
        node.run_sql("acme", "UPDATE t SET x = x + 1")
    deployment.run_command("backup", BACKUP_URL)
    [(key, body)] = deployment.rig.read_objects("-acme/manifest").items()
    deployment.rig.delete_objects("-acme/manifest")
    if damaged_offset is not None:
        damaged_body = bytearray(body)
        damaged_body[damaged_offset] ^= 1
        deployment.rig.send_request("PUT", key, bytes(damaged_body))
    deployment.run_command("import", path, "acme", "--force")
    for count, node in enumerate(nodes, 1):
        assert node.run_sql("acme", "SELECT x FROM t") == [(count,)]
        node.run_sql("acme", "UPDATE t SET x = x + 1")

    assert "--database acme" in deployment.run_command("backup", BACKUP_URL, exit_code=1).stderr
    assert query_backup(deployment) == "11"
    deployment.run_command("backup", "--database", "acme", BACKUP_URL, "--force")
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "3"


@pytest.mark.parametrize("preload_state", ["running", "stopped", "disabled"])
def test_owner_notices_plain_creation(deployment: Deployment, preload_state: str) -> None:
    node = deployment.start_node(*["--no-index-preload"] * (preload_state == "disabled"))
    if preload_state == "stopped":
        assert node.send_request("POST", "/admin/preload/stop").status == 200
    node.create_database("acme", CREATE_TABLE)
    deployment.rig.delete_objects("-acme/")
    deployment.create_database("acme", "CREATE TABLE t AS SELECT 2 AS x")
    wait_until(lambda: node.run_sql("acme", "SELECT x FROM t") == [(2,)], 60)


@pytest.mark.parametrize("has_preload", [True, False])
def test_owner_notices_creation_without_change_log(deployment: Deployment,
                                                   has_preload: bool) -> None:
    def has_change_log() -> bool:
        return bool(deployment.rig.list_objects("preload/changes"))

    deployment.create_database("acme", CREATE_TABLE)
    node = deployment.start_node(*["--no-index-preload"] * (not has_preload))
    wait_until(has_change_log, 60)
    node.run_sql("acme", "UPDATE t SET x = 3")
    # The node cannot create the log again before the command has looked for it.
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*preload/changes"):
        deployment.rig.delete_objects("preload/")
        deployment.rig.delete_objects("-acme/")
        deployment.create_database("acme", "CREATE TABLE t AS SELECT 2 AS x")
    wait_until(lambda: node.run_sql("acme", "SELECT x FROM t") == [(2,)], 60)


def test_backup_continues_after_both_stores_lost_history(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_sql("acme", "UPDATE t SET x = 2")
    deployment.run_command("compact", "acme")
    deployment.rig.delete_objects("-acme/objects/")
    deployment.run_command("import", path, "acme", "--force")
    for value, options, expected in ((3, [], "1"), (4, ["--force"], "4"), (5, [], "5")):
        deployment.run_sql("acme", f"UPDATE t SET x = {value}")
        deployment.run_command("backup", BACKUP_URL, *options, exit_code=1)
        assert query_backup(deployment) == expected
    deployment.run_command("gc", "acme", "--restore-window", "0s", "--reader-grace-period", "0s")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


@pytest.mark.parametrize("path_fragment", ["/objects/", "/manifest"])
def test_forced_backup_repairs_changed_bytes(deployment: Deployment, path_fragment: str) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    for path, body in deployment.rig.read_objects(path_fragment, BACKUP_URL).items():
        deployment.rig.send_request("PUT", path, body[::-1])
    deployment.run_command("backup", BACKUP_URL, "--force")
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


def test_backup_omits_recoverable_delete(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("delete", "acme")
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*/objects/*"):
        deployment.run_command("import", path, "acme", exit_code=1)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("undelete", "acme", "--store", BACKUP_URL)
    assert query_backup(deployment) == "1"


def test_forced_backup_keeps_purged_rows(deployment: Deployment) -> None:
    deployment.create_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("compact", "acme", "--store", BACKUP_URL)
    deployment.run_command("backup", BACKUP_URL, "--force")
    deployment.run_command("delete", "acme", "--purge")
    deployment.run_command("backup", BACKUP_URL)
    assert len(deployment.rig.list_objects("-acme/", BACKUP_URL)) == 1


def test_backup_time_selects_two_versions(deployment: Deployment) -> None:
    deployment.create_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_sql("acme", "UPDATE t SET x = 2")
    commit_time = deployment.query_json("versions", "acme")[-1]["time"]
    deployment.run_command("sql", "acme", "SELECT 1", "--at", commit_time, "--store", BACKUP_URL,
                           exit_code=3)
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment, "--at", commit_time) == "2"


@pytest.mark.parametrize("key", ["*/manifest", "*/boot"])
def test_interrupted_backup_fails_recovery(deployment: Deployment, key: str) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    with deployment.rig.inject_fault("error", status=403, method="PUT", key=key):
        deployment.run_command("backup", BACKUP_URL, exit_code=1)
    deployment.run_command("gc", "--all", "--store", BACKUP_URL)
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "1"


def test_backup_run_fails_export(deployment: Deployment) -> None:
    def replace_pages() -> None:
        deployment.run_sql("acme", "UPDATE t SET x = randomblob(1e6)")
        deployment.run_command("compact", "acme")
        deployment.run_command("gc", "acme", "--reader-grace-period", "0s")

    deployment.import_database("acme", "CREATE TABLE t AS SELECT randomblob(1e6) AS x")
    replace_pages()
    deployment.run_command("backup", BACKUP_URL)
    replace_pages()
    export = pause_command_at(deployment, "GET", "*/objects/*", "export", "acme", "copy.db",
                              "--store", BACKUP_URL)
    deployment.run_command("backup", BACKUP_URL)
    assert resume_command(export) == 0
    deployment.run_command("backup", BACKUP_URL)
    assert len(deployment.rig.list_objects("/objects/", BACKUP_URL)) <= len(
        deployment.rig.list_objects("/objects/"))


@pytest.mark.parametrize("key", ["*/objects/*", "*/boot"])
def test_command_uploads_after_purge(deployment: Deployment, key: str) -> None:
    deployment.create_database("acme", CREATE_TABLE)
    compaction = pause_command_at(deployment, "PUT", key, "compact", "acme")
    deployment.run_command("delete", "acme", "--purge")
    resume_command(compaction)
    assert len(deployment.rig.list_objects("-acme/")) == 1


@pytest.mark.parametrize("options", [[], ["--purge"]])
def test_first_update_keeps_delete(deployment: Deployment, options: list[str]) -> None:
    deployment.create_file("acme.db", CREATE_TABLE)
    update = pause_command_at(deployment, "PUT", "*/objects/*", "import", "acme.db", "acme",
                              "--update")
    deployment.run_command("delete", "acme", *options)
    assert resume_command(update) != 0
    assert deployment.run_command("list").stdout == ""


def test_repeated_forced_purge_keeps_new_database(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    purge = ("delete", "acme", "--purge", "--force")
    with deployment.rig.inject_fault("error", status=403, method="DELETE", key="*/objects/*"):
        deployment.run_command(*purge, exit_code=6)
    deployment.create_database("acme", CREATE_TABLE)
    assert "ALREADY_EXISTS" in deployment.run_command(*purge, exit_code=1).stderr
    deployment.run_command("delete", "acme")
    deployment.run_command(*purge)
    deployment.create_database("acme")
    deployment.run_command("delete", "acme", "--purge")


def test_old_release_ignores_settings(deployment: Deployment, previous_release: Programs) -> None:
    deployment.create_database("acme", CREATE_TABLE)
    deployment.run_command("configure", "acme", "--writes", "blocked")
    previous_release.try_command("sql", "acme", "UPDATE t SET x = 2")
    assert deployment.run_sql("acme", "SELECT x FROM t") == "1"


@pytest.mark.parametrize("method, path", [
    ("DELETE", "acme"), ("POST", "acme/restore?version=2"),
    ("POST", "acme/settings?blocks_writes=true"), ("POST", "acme/fork?source=other&force=true")])
def test_resumed_node_repeats_admin_request(deployment: Deployment, method: str, path: str) -> None:
    nodes = deployment.start_nodes(3)
    owner = deployment.find_placement_node("acme", nodes[0])
    entry = next(node for node in nodes if node is not owner)
    entry.create_database("other")
    entry.create_database("acme", CREATE_TABLE)
    deployment.rig.add_fault("error", method="PUT", key="*-acme/manifest")
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(entry.send_request, method, f"/admin/databases/{path}")
        wait_for_fault(deployment)
        owner.pause()
        assert reply.result().parse_json()["code"] == "COMMIT_OUTCOME_UNKNOWN"
    deployment.rig.clear_faults()
    entry.call_admin(method, path)
    if method == "DELETE":
        entry.create_database("acme")
    entry.call_admin("POST", "acme/settings?blocks_writes=false")
    entry.run_sql("acme", "CREATE TABLE later AS SELECT 1 AS x")
    owner.resume()
    time.sleep(4)  # A revoked node has a new lease after 1 s.
    assert deployment.run_sql("acme", "UPDATE later SET x = x + 1 RETURNING x") == "2"


def test_recovery_loses_backup_label(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    versions = {}
    for value in ("2", "3"):
        deployment.run_sql("acme", f"UPDATE t SET x = {value}")
        snapshot = deployment.run_command("snapshot", "acme", f"audit{value}")
        versions[value] = snapshot.stdout.split()[-1]
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_sql("acme", "UPDATE t SET x = 4")
    deployment.run_command("snapshot", "acme", "lost")
    deployment.run_sql("acme", "UPDATE t SET x = 5")
    deployment.run_command("compact", "acme")
    deployment.rig.delete_objects("/objects/")
    deployment.run_command("import", path, "acme", "--force")
    for current_value, options in (("6", ["--force"]), ("7", []), ("8", [])):
        deployment.run_sql("acme", f"UPDATE t SET x = {current_value}")
        deployment.run_command("backup", BACKUP_URL, *options, exit_code=1)
        assert query_backup(deployment) == current_value
        for value, version in versions.items():
            assert query_backup(deployment, "--at", f"audit{value}") == value
            assert query_backup(deployment, "--at", version) == value
    deployment.run_command("sql", "acme", "SELECT x FROM t", "--store", BACKUP_URL, "--at", "lost",
                           exit_code=1)
    deployment.run_command("delete", "acme", "--purge", "--force")
    deployment.run_command("import", path, "acme")
    deployment.run_command("backup", BACKUP_URL)
    assert (len(deployment.rig.list_objects("/objects/", BACKUP_URL)) ==
            len(deployment.rig.list_objects("/objects/")))


def test_busy_database_fails_backup(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", CREATE_TABLE)
    deployment.rig.add_fault("delay", method="LIST", delay_ms=400)
    deployment.rig.add_fault("delay", method="PUT", delay_ms=40)
    backup = deployment.start_command("backup", BACKUP_URL)

    def insert_blobs(commit_count: int) -> None:
        for _ in range(commit_count):
            if backup.poll() is None:
                node.run_sql("acme", "INSERT INTO t VALUES (randomblob(150000))")

    with ThreadPoolExecutor() as executor:
        list(executor.map(insert_blobs, [200] * 4))
    assert backup.wait() == 0, backup.communicate()
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


def test_restore_fails_backup_export(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE t AS SELECT randomblob(1e6) AS x")
    deployment.run_command("snapshot", "acme", "first")
    deployment.run_sql("acme", "UPDATE t SET x = randomblob(1e6)")
    deployment.run_command("compact", "acme")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("restore", "acme", "first")
    time.sleep(1.2)
    deployment.run_command("gc", "acme", "--reader-grace-period", "0s")
    export = pause_command_at(deployment, "GET", "*/objects/*",
                              "export", "acme", "copy.db", "--store", BACKUP_URL)
    deployment.run_command("backup", BACKUP_URL)
    assert resume_command(export) == 0


def test_forced_backup_survives_cleanup_in_destination(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("import", path, "acme", "--store", BACKUP_URL)
    deployment.run_command("sql", "acme", "UPDATE t SET x = 2", "--store", BACKUP_URL)
    backup = pause_command_at(deployment, "PUT", "*-acme/manifest", "backup", BACKUP_URL, "--force")
    deployment.run_command("gc", "acme", "--store", BACKUP_URL)
    assert resume_command(backup) == 0
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)
    assert query_backup(deployment) == "1"


def test_paused_backups_publish_no_deleted_object(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    stale_backup = pause_command_at(deployment, "LIST", "*-acme/*", "backup", BACKUP_URL, "--force")
    deployment.run_command("import", path, "acme", "--force")
    backup = pause_command_at(deployment, "PUT", "*-acme/manifest", "backup", BACKUP_URL)
    deployment.run_command("import", path, "acme", "--force")
    time.sleep(1.2)
    deployment.run_command("gc", "acme", "--reader-grace-period", "0s", "--restore-window", "0s")
    assert resume_command(stale_backup) == 0
    assert resume_command(backup) == 0
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


def test_lost_database_cannot_be_purged(deployment: Deployment) -> None:
    node = deployment.start_node("--no-index-preload")
    node.create_database("acme", CREATE_TABLE)
    node.run_sql("acme", "INSERT INTO t VALUES ('secret')")
    deployment.rig.delete_objects("/manifest")
    purge = deployment.run_command("delete", "acme", "--purge", "--force", exit_code=3)
    assert "secret" not in str(node.send_sql("acme", "SELECT x FROM t"))
    assert "1 of 1 nodes" in purge.stderr


def test_forced_first_import_revokes_tokens(deployment: Deployment) -> None:
    deployment.environment |= {"COLDPAGE_TOKEN": "t" * 40, "COLDPAGE_JWT_KEY": "k" * 40}
    node = deployment.start_node()
    token = deployment.run_command("token", "acme").stdout.strip()
    path = deployment.create_file("acme.db", CREATE_TABLE)
    deployment.run_command("import", path, "acme", "--force")
    assert node.send_sql("acme", "SELECT x FROM t", token=token).error_code is None


def test_owner_serves_lost_database_after_plain_creation(deployment: Deployment) -> None:
    node = deployment.start_node("--no-index-preload")
    node.create_database("acme", CREATE_TABLE)
    deployment.rig.delete_objects("-acme/")
    deployment.create_database("acme", "CREATE TABLE t AS SELECT 2 AS x")
    assert node.run_sql("acme", "SELECT x FROM t") == [(2,)]


def test_backup_erases_database_recreated_by_old_release(deployment: Deployment,
                                                         previous_release: Programs) -> None:
    previous_release.create_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("-acme/")
    previous_release.create_database("acme", "CREATE TABLE t(x)")
    previous_release.run_command("sql", "acme", "INSERT INTO t VALUES (2)")
    deployment.try_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "1"


def test_lost_history_fails_cleanup(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_sql("acme", "UPDATE t SET x = 2")
    deployment.run_command("compact", "acme")
    deployment.rig.delete_objects("/objects/")
    deployment.run_command("import", path, "acme", "--force")
    deployment.run_command("gc", "acme")


def test_unforced_backup_keeps_damaged_copy(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("/objects/", BACKUP_URL)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


def test_cleanup_lists_copies_in_second_listing(deployment: Deployment) -> None:
    """A cleanup lists over 2,000 objects twice, and the backup starts during the second listing."""
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("import", path, "acme", "--store", BACKUP_URL)
    deployment.run_command("sql", "acme", "UPDATE t SET x = 2", "--store", BACKUP_URL)
    object_prefix = min(deployment.rig.read_objects("/objects/", BACKUP_URL)).rpartition("/")[0]
    for nonce in range(2001):
        deployment.rig.send_request("PUT", f"{object_prefix}/1-0-{nonce:016x}", b"dead")
    cleanup = pause_command_at(deployment, "DELETE", "*/objects/*",
                               "gc", "acme", "--store", BACKUP_URL)
    backup = pause_command_at(deployment, "PUT", "*-acme/manifest", "backup", BACKUP_URL, "--force")
    needed_objects = {key for key in deployment.rig.list_objects("/objects/", BACKUP_URL)
                      if "/1-0-" not in key}
    assert resume_command(cleanup) == 0
    assert needed_objects <= set(deployment.rig.list_objects("/objects/", BACKUP_URL))
    assert resume_command(backup) == 0


def test_paused_cleanup_damages_forced_backup(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("import", path, "acme", "--store", BACKUP_URL)
    deployment.run_command("sql", "acme", "UPDATE t SET x = 2", "--store", BACKUP_URL)
    backup = pause_command_at(deployment, "PUT", "*-acme/manifest", "backup", BACKUP_URL, "--force")
    cleanup = pause_command_at(deployment, "DELETE", "*/objects/*",
                               "gc", "acme", "--store", BACKUP_URL, allows_exit=True)
    assert resume_command(backup) == 0
    assert resume_command(cleanup) == 0
    assert not deployment.rig.list_objects("/replacement", BACKUP_URL)
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


@pytest.mark.parametrize("method, key", [
    ("PUT", "*deleting/*"), pytest.param("DELETE", "*/objects/*", marks=pytest.mark.slow)])
@pytest.mark.parametrize("command", [
    "gc acme --reader-grace-period 0s --restore-window 0s", "delete acme --purge"])
def test_earlier_cleanup_damages_forced_backup(deployment: Deployment, command: str, method: str,
                                               key: str) -> None:
    """`command` selects objects that the source still needs before the backup starts."""
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("import", path, "acme", "--force", "--store", BACKUP_URL)
    time.sleep(1.2)
    arguments = [*command.split(), "--store", BACKUP_URL]
    cleanup = (pause_command_at_delete(deployment, *arguments) if method == "DELETE"
               else pause_command_at(deployment, method, key, *arguments))
    check_forced_backup_survives(deployment, cleanup, can_be_busy=method == "DELETE")


def check_forced_backup_survives(deployment: Deployment, paused_command: subprocess.Popen[str],
                                 can_be_busy: bool) -> None:
    """The backup may fail only without a change. After `paused_command`, it then needs a new
    destination."""
    manifests = deployment.rig.read_objects("/manifest", BACKUP_URL)
    backup = deployment.try_command("backup", BACKUP_URL, "--force")
    if backup.returncode != 0:
        assert can_be_busy and "BUSY" in backup.stderr
        assert deployment.rig.read_objects("/manifest", BACKUP_URL) == manifests
    resume_command(paused_command)
    url = BACKUP_URL
    if backup.returncode != 0:
        assert not deployment.rig.list_objects("deleting/", BACKUP_URL)
        refusal = deployment.run_command("backup", BACKUP_URL, "--force", exit_code=1)
        assert "use a new destination" in refusal.stderr
        url = f"{BACKUP_URL}-new"
        deployment.run_command("backup", url)
    deployment.run_command("verify", "acme", "--store", url)
    result = deployment.run_command("sql", "acme", "SELECT x FROM t", "--store", url)
    assert result.stdout == "1\n"


@pytest.mark.slow
def test_earlier_backup_damages_forced_backup(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    earlier_objects = deployment.rig.read_objects("-acme/")
    deployment.run_command("delete", "acme", "--purge")
    backup = pause_command_at_delete(deployment, "backup", BACKUP_URL)
    for path, body in earlier_objects.items():
        deployment.rig.send_request("PUT", path, body)
    check_forced_backup_survives(deployment, backup, can_be_busy=True)


@pytest.mark.slow
def test_forced_backup_names_key_list_of_killed_cleanup(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    purge = pause_command_at(deployment, "DELETE", "*/objects/*",
                             "delete", "acme", "--purge", "--store", BACKUP_URL)
    purge.kill()
    purge.wait()
    [path] = deployment.rig.read_objects("deleting/", BACKUP_URL)
    backup = deployment.run_command("backup", BACKUP_URL, "--force", exit_code=4)
    assert path[path.index("deleting/"):] in backup.stderr
    deployment.rig.send_request("DELETE", path)
    deployment.run_command("backup", BACKUP_URL, "--force")
    assert query_backup(deployment) == "1"


def backdate_listed_objects(deployment: Deployment, key_fragment: str) -> None:
    """For later processes, listings date the objects with `key_fragment` to the year 2020."""
    pattern = rf"(?s)(<Key>[^<]*{key_fragment}.*?<LastModified>)\d+".encode()

    def run_gateway(request: MockRequest) -> MockResponse:
        response = forward_request(request, deployment.rig.url)
        if "list-type" in request.target:
            response.body = re.sub(pattern, rb"\g<1>2020", response.body)
        return response

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url


def test_key_list_of_killed_process_never_expires(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    pause_command_at(deployment, "DELETE", "*/objects/*", "delete", "acme", "--purge").kill()
    key_lists = deployment.rig.list_objects("deleting/")
    backdate_listed_objects(deployment, "deleting/")
    deployment.run_command("gc", "--all")
    assert key_lists and deployment.rig.list_objects("deleting/") == key_lists


def test_cleanup_keeps_store_in_key_list_directory(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("import", path, "kept", "--store", f"{STORE_URL}/deleting")
    objects = deployment.rig.list_objects("deleting/")
    backdate_listed_objects(deployment, "deleting/")
    deployment.run_command("gc", "--all")
    assert objects and deployment.rig.list_objects("deleting/") == objects


@pytest.mark.slow
def test_purge_paused_for_a_day_damages_forced_backup(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    purge = pause_command_at_delete(deployment, "delete", "acme", "--purge", "--store", BACKUP_URL)
    backdate_listed_objects(deployment, "deleting/")
    check_forced_backup_survives(deployment, purge, can_be_busy=True)


@pytest.mark.slow
def test_forced_backup_checks_key_lists_after_publication(deployment: Deployment) -> None:
    """The run's marker has expired, so a cleanup starts to delete the objects that it copied."""
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("import", path, "acme", "--store", BACKUP_URL)
    deployment.run_command("sql", "acme", "UPDATE t SET x = 2", "--store", BACKUP_URL)
    backup = pause_command_at(deployment, "PUT", "*-acme/manifest", "backup", BACKUP_URL, "--force")
    deployment.rig.delete_objects("/replacement", BACKUP_URL)
    cleanup = pause_command_at_delete(deployment, "gc", "acme", "--store", BACKUP_URL)
    assert resume_command(backup) == 4
    assert resume_command(cleanup) == 0
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("verify", "acme", "--store", BACKUP_URL)


@pytest.mark.slow
def test_late_delete_damages_forced_backup(deployment: Deployment) -> None:
    """A DELETE gets a gateway's timeout, and reaches the store after its retry and a backup."""
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    delayed_requests: dict[str, MockRequest] = {}

    def run_gateway(request: MockRequest) -> MockResponse:
        if (request.method == "DELETE" and "/objects/" in request.target
                and delayed_requests.setdefault(request.target, request) is request):
            return MockResponse(504)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    deployment.run_command("delete", "acme", "--purge", "--store", BACKUP_URL)
    manifests = deployment.rig.read_objects("/manifest", BACKUP_URL)
    backup = deployment.run_command("backup", BACKUP_URL, "--force", exit_code=4)
    assert delayed_requests and "use a new destination" in backup.stderr
    assert deployment.rig.read_objects("/manifest", BACKUP_URL) == manifests


def test_recovery_loses_older_unlabelled_versions(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    first_version = int(deployment.run_command("snapshot", "acme", "first").stdout.split()[-1])
    deployment.run_sql("acme", "UPDATE t SET x = x + 1;" * 80)
    deployment.run_command("backup", BACKUP_URL)
    selector = str(first_version + 10)
    expected = query_backup(deployment, "--at", selector)
    deployment.run_command("compact", "acme")
    deployment.rig.delete_objects("/objects/")
    deployment.run_command("import", path, "acme", "--force")
    deployment.try_command("backup", BACKUP_URL, "--force")
    assert query_backup(deployment, "--at", selector) == expected


def test_backup_lists_preserved_versions(deployment: Deployment) -> None:
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_sql("acme", "UPDATE t SET x = x + 1;" * 20)
    deployment.run_command("backup", BACKUP_URL)
    expected = deployment.query_json("versions", "acme", "--store", BACKUP_URL)
    deployment.run_command("compact", "acme")
    deployment.rig.delete_objects("/objects/")
    deployment.run_command("import", path, "acme", "--force")
    deployment.run_command("backup", BACKUP_URL, "--force", exit_code=1)
    expected_numbers = [entry["version"] for entry in expected]
    expected_numbers.append(deployment.query_json("inspect", "acme")["version"])
    for start_index in (0, 10):
        versions = deployment.query_json("versions", "acme", "--store", BACKUP_URL,
                                         "--from", str(expected_numbers[start_index]))
        assert [entry["version"] for entry in versions] == expected_numbers[start_index:]
    deployment.run_command("verify", "acme", "--store", BACKUP_URL, exit_code=1)


def test_purge_of_lost_name_reaches_backup(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.create_database("other")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("-acme/")
    for options in (["--force"], ["--force"], []):
        deployment.run_command("delete", "acme", "--purge", *options, exit_code=3)
        deployment.run_command("gc", "--all", "--reader-grace-period", "0s")
    assert "--database acme" in deployment.run_command("backup", BACKUP_URL, exit_code=1).stderr
    deployment.run_command("backup", BACKUP_URL, "--force", "--database", "acme")
    assert len(deployment.rig.list_objects("-acme/", BACKUP_URL)) == 1
    deployment.run_command("sql", "acme", "SELECT 1", "--store", BACKUP_URL, exit_code=3)


def test_backup_erases_recreated_database_after_many_takeovers(deployment: Deployment,
                                                               previous_release: Programs) -> None:
    """A manifest records the last 32 epochs, and each writing command starts one."""
    previous_release.create_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("-acme/")
    previous_release.create_database("acme", "CREATE TABLE t AS SELECT 2 AS x")
    for _ in range(34):
        deployment.run_sql("acme", "UPDATE t SET x = x + 1")
    deployment.run_command("delete", "acme", "--force")
    deployment.try_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "1"


def test_late_update_without_import_record(deployment: Deployment) -> None:
    """An update of release 0.2.0 writes no import record, so this test restores the earlier one."""
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.create_file("acme.db", "UPDATE t SET x = 2")
    deployment.run_command("import", path, "acme", "--update")
    deployment.create_file("acme.db", "UPDATE t SET x = 0; UPDATE t SET x = 2")
    deployment.run_command("import", path, "acme", "--update")
    [(record_path, record)] = deployment.rig.read_objects("-acme/import").items()
    deployment.create_file("acme.db", "UPDATE t SET x = 3")
    update = pause_command_at(deployment, "PUT", "*/manifest", "import", str(path), "acme",
                              "--update")
    deployment.rig.send_request("PUT", record_path, record)
    deployment.create_file("acme.db", "UPDATE t SET x = 2")
    deployment.run_command("import", path, "acme", "--update")
    resume_command(update)
    assert deployment.run_sql("acme", "SELECT x FROM t") == "2"


def lose_leaf_in_both_stores(deployment: Deployment) -> None:
    deployment.create_database("acme", f"{CREATE_TABLE}; CREATE TABLE p AS SELECT randomblob(1e5)")
    deployment.run_command("compact", "acme")
    deployment.run_command("backup", BACKUP_URL)
    copied_paths = deployment.rig.list_objects("/objects/")
    deployment.run_sql("acme", "UPDATE t SET x = 2")
    deployment.run_command("compact", "acme")
    deployment.run_sql("acme", "UPDATE t SET x = 3")
    for path, body in deployment.rig.read_objects("/objects/").items():
        if path in copied_paths:
            continue
        deployment.rig.send_request("DELETE", path)
        verification = deployment.try_command("verify", "acme")
        if "retained manifest" not in verification.stdout + verification.stderr:
            deployment.rig.send_request("PUT", path, body)
        else:
            break
    deployment.run_command("backup", BACKUP_URL, "--force", exit_code=1)


@pytest.mark.slow
def test_merged_copies_keep_every_version(deployment: Deployment) -> None:
    """Two merges cover labels, uploaded commits, and leaves that no run saw as a manifest."""
    lose_leaf_in_both_stores(deployment)
    query = "SELECT x, (SELECT hex(substr(body, -8)) FROM blobs) FROM t"
    deployment.run_sql("acme", "CREATE TABLE blobs AS SELECT x'00' AS body")
    deployment.run_command("backup", BACKUP_URL, exit_code=1)
    expected_rows = {}
    for run_index in range(132):
        selector = str(deployment.query_json("inspect", "acme")["version"])
        expected_rows[selector] = deployment.run_sql("acme", query)
        for _ in range(1 + (run_index % 7 == 0)):
            deployment.run_sql("acme", "UPDATE t SET x = x + 1")
            deployment.run_command("compact", "acme")
        if run_index % 20 == 3:
            deployment.run_sql("acme", "UPDATE blobs SET body = randomblob(2e5)")
        if run_index % 9 == 0:
            deployment.run_command("snapshot", "acme", f"label{run_index}")
            expected_rows[f"label{run_index}"] = deployment.run_sql("acme", query)
        if run_index % 3 == 0:
            deployment.run_sql("acme", "UPDATE t SET x = x + 1; UPDATE t SET x = x + 1")
        deployment.run_command("backup", BACKUP_URL, exit_code=1)
    deployment.run_command("gc", "acme", "--store", BACKUP_URL)
    for selector, expected in expected_rows.items():
        result = deployment.run_command("sql", "acme", query, "--store", BACKUP_URL,
                                        "--at", selector)
        assert result.stdout.strip() == expected


@pytest.mark.slow
def test_old_release_reads_merged_copy(deployment: Deployment, previous_release: Programs) -> None:
    previous_release.create_database("first")  # The store keeps format 3.
    lose_leaf_in_both_stores(deployment)
    version = str(deployment.query_json("inspect", "acme")["version"])
    for _ in range(66):
        deployment.run_sql("acme", "UPDATE t SET x = x + 1")
        deployment.run_command("compact", "acme")
        deployment.try_command("backup", BACKUP_URL)
    assert previous_release.run_command("sql", "acme", "SELECT x FROM t", "--store", BACKUP_URL,
                                        "--at", version).stdout == "3\n"


@pytest.mark.parametrize("run_count", [3, pytest.param(66, marks=pytest.mark.slow)])
def test_backup_drops_version_on_lost_base(deployment: Deployment, run_count: int) -> None:
    """The padding keeps all leaves on one replay chain. A manifest lists 64 preserved copies."""
    lose_leaf_in_both_stores(deployment)
    versions = {}
    for value in range(3, 3 + run_count):
        versions[value] = deployment.query_json("inspect", "acme")["version"]
        deployment.run_sql("acme", "UPDATE t SET x = x + 1")
        deployment.run_command("compact", "acme")
        deployment.run_command("backup", BACKUP_URL, exit_code=1)
    for value, version in versions.items():
        assert query_backup(deployment, "--at", str(version)) == str(value)

    def count_preserved_copies() -> int:
        return sum("-0-" in path for path in deployment.rig.list_objects("/objects/", BACKUP_URL))

    copy_count = count_preserved_copies()
    deployment.run_sql("acme", "UPDATE t SET x = x + 1")
    deployment.run_command("backup", BACKUP_URL, exit_code=1)
    assert count_preserved_copies() == copy_count


@pytest.mark.parametrize("uses_node", [False, True])
def test_backup_accepts_rolled_back_source(deployment: Deployment, uses_node: bool) -> None:
    """With a node, the source returns to an earlier version of the epoch that the backup holds."""
    deployment.create_database("acme", CREATE_TABLE)
    node = deployment.start_node("--drain-time", "0s") if uses_node else None
    run_sql = node.run_sql if node else deployment.run_sql
    run_sql("acme", "UPDATE t SET x = 2")
    earlier_objects = deployment.rig.read_objects("-acme/")
    run_sql("acme", "UPDATE t SET x = 3")
    deployment.run_command("backup", BACKUP_URL)
    if node:
        node.terminate()
    for path, body in earlier_objects.items():
        deployment.rig.send_request("PUT", path, body)
    for arguments in [["sql", "acme", "UPDATE t SET x = x + 10"]] * 3 + [["compact", "acme"]]:
        deployment.run_command(*arguments)
        deployment.run_command("backup", BACKUP_URL, exit_code=1)
        assert query_backup(deployment) == "3"
    deployment.run_command("backup", BACKUP_URL, "--force", "--database", "acme")
    assert query_backup(deployment) == "32"


def roll_back_copied_change(deployment: Deployment, change: str, uses_node: bool) -> None:
    """Backs up a "commit", "label" or "delete" of acme, and restores the source's prior objects."""
    deployment.create_database("acme", CREATE_TABLE)
    node = deployment.start_node("--drain-time", "0s") if uses_node else None
    run_sql = node.run_sql if node else deployment.run_sql
    run_sql("acme", "UPDATE t SET x = 2")
    earlier_objects = deployment.rig.read_objects("-acme/")
    if change == "commit":
        run_sql("acme", "UPDATE t SET x = 3")
    elif change == "delete":
        deployment.run_command("delete", "acme")
    elif node:
        node.call_admin("PUT", "acme/snapshot?label=audit")
    else:
        deployment.run_command("snapshot", "acme", "audit")
    deployment.run_command("backup", BACKUP_URL)
    if node:
        node.terminate()
    for path, body in earlier_objects.items():
        deployment.rig.send_request("PUT", path, body)


@pytest.mark.parametrize("change, uses_node, later_steps", [
    ("commit", False, "write+expire"), ("commit", True, "write+expire"),
    ("commit", True, "write+delete"), ("label", False, "write"), ("label", True, "write"),
    ("label", True, "backup"), ("delete", False, "write"),
    *(pytest.param(change, False, later_steps, marks=pytest.mark.slow) for change, later_steps in (
        ("commit", "backup+take_over+expire"), ("commit", "take_over+delete"),
        ("label", "take_over"), ("delete", "take_over"), ("commit", "take_over+expire")))])
def test_backup_replaces_rolled_back_change(deployment: Deployment, change: str, uses_node: bool,
                                            later_steps: str) -> None:
    """A manifest records the last 32 epochs, and each writing command starts one."""
    roll_back_copied_change(deployment, change, uses_node)
    update = ["sql", "acme", "UPDATE t SET x = x + 10"]
    step_commands = {
        "write": [update] * 3, "take_over": [update] * 34, "delete": [["delete", "acme"]],
        "backup": [["backup", BACKUP_URL]],
        "expire": [["compact", "acme"],
                   ["gc", "acme", "--restore-window", "0s", "--reader-grace-period", "0s"]]}
    for step in later_steps.split("+"):
        for arguments in step_commands[step]:
            deployment.run_command(*arguments, exit_code=int(step == "backup"))
    assert ("rollback" if later_steps == "take_over+expire" else "rolled back") in (
        deployment.run_command("backup", BACKUP_URL, exit_code=1).stderr)
    if change == "commit":
        assert query_backup(deployment) == "3"
    elif change == "label":
        assert query_backup(deployment, "--at", "audit") == "2"
    else:
        assert deployment.run_command("list", "--store", BACKUP_URL).stdout == ""
    deployment.run_command("backup", BACKUP_URL, "--force", "--database", "acme",
                           *(["--discard-labels"] if change == "label" else []))
    if "delete" in later_steps:
        deployment.run_command("undelete", "acme")
    deployment.run_sql("acme", "UPDATE t SET x = 4")
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "4"


@pytest.mark.slow
def test_backup_follows_writers_of_both_releases(deployment: Deployment,
                                                 previous_release: Programs) -> None:
    """Neither missing nor expired records of ancestors count as a rollback."""
    previous_release.create_database("acme", CREATE_TABLE)
    for writers in ([], [deployment], [previous_release], [previous_release, deployment] * 17):
        for writer in writers:
            writer.run_command("sql", "acme", "UPDATE t SET x = x + 1")
        deployment.run_command("backup", BACKUP_URL)
    for _ in range(34):
        deployment.run_sql("acme", "UPDATE t SET x = x + 1")
    deployment.run_command("compact", "acme", "--restore-window", "0s")
    deployment.run_command("backup", BACKUP_URL, "--accept-unproven-history")
    assert query_backup(deployment) == "71"


def test_failback_of_unchanged_database(deployment: Deployment) -> None:
    """The first store has a dead object, as after a killed writer's upload."""
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_sql("acme", "UPDATE t SET x = 2")
    object_prefix = min(deployment.rig.read_objects("/objects/")).rpartition("/")[0]
    deployment.rig.send_request("PUT", f"{object_prefix}/1-9-{1:016x}", b"dead")
    deployment.run_command("backup", BACKUP_URL)
    for options in (["--force"], ["--force"], []):
        deployment.run_command("backup", STORE_URL, "--store", BACKUP_URL, *options)
    assert not deployment.rig.list_objects("/replacement")
    assert deployment.run_sql("acme", "SELECT x FROM t") == "2"


def test_cleanup_deletes_new_preserved_copy(deployment: Deployment) -> None:
    lose_leaf_in_both_stores(deployment)
    version = deployment.query_json("inspect", "acme")["version"]
    deployment.run_command("gc", "acme", "--reader-grace-period", "0s")
    deployment.run_command("backup", BACKUP_URL, exit_code=1)
    deployment.run_sql("acme", "UPDATE t SET x = 4")
    deployment.run_command("compact", "acme")
    backup = pause_command_at(deployment, "PUT", "*-acme/manifest", "backup", BACKUP_URL)
    deployment.run_command("gc", "acme", "--store", BACKUP_URL)
    resume_command(backup)
    assert query_backup(deployment) == "4"
    assert query_backup(deployment, "--at", str(version)) == "3"

    time.sleep(1.2)  # The store's times have a resolution of 1 s.
    deployment.run_command("gc", "acme", "--restore-window", "0s", "--reader-grace-period", "0s")
    deployment.run_command("backup", BACKUP_URL)
    assert not any("-0-" in path for path in deployment.rig.list_objects("/objects/", BACKUP_URL))


@pytest.mark.slow
def test_cleanup_of_old_release_damages_forced_backup(deployment: Deployment,
                                                      previous_release: Programs,
                                                      monkeypatch: pytest.MonkeyPatch) -> None:
    path = deployment.create_file("acme.db", CREATE_TABLE)
    previous_release.run_command("import", path, "acme")
    deployment.run_command("backup", BACKUP_URL)
    previous_release.run_command("import", path, "acme", "--force", "--store", BACKUP_URL)
    time.sleep(1.2)
    with monkeypatch.context() as patch:
        patch.setattr(deployment, "executable", previous_release.executable)
        cleanup = pause_command_at(
            deployment, "DELETE", "*/objects/*", "gc", "acme", "--reader-grace-period", "0s",
            "--restore-window", "0s", "--store", BACKUP_URL)
    check_forced_backup_survives(deployment, cleanup, can_be_busy=True)
