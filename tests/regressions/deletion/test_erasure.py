"""Purged or expired rows must not stay on a node, in the store or in a backup."""

import fcntl
import json
import os
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.encryption import MASTER_KEY
from support.node_limits import run_concurrently
from support.processes import poll_until, wait_until
from support.programs import Programs
from support.rig import BACKUP_URL
from support.sockets import encode_request, start_request

ROW_MARKER = os.urandom(16)


def import_marked_rows(deployment: Deployment, database_name: str, row_count: int = 1) -> None:
    """Random bytes are stored uncompressed, so ROW_MARKER can be found in files and objects."""
    rows = (f"(x'{(os.urandom(1500) + ROW_MARKER + os.urandom(1500)).hex()}')"
            for _ in range(row_count))
    deployment.import_database(
        database_name, f"CREATE TABLE notes(body); INSERT INTO notes VALUES {','.join(rows)}")


def has_cached_rows(deployment: Deployment, node: Node) -> bool:
    for directory, _, file_names in os.walk(deployment.work_directory / node.node_id):
        for file_name in file_names:
            with suppress(FileNotFoundError):
                if ROW_MARKER in Path(directory, file_name).read_bytes():
                    return True
    return False


def list_marked_backup_objects(deployment: Deployment) -> list[str]:
    objects = deployment.rig.read_objects(store_url=BACKUP_URL)
    return [path for path, body in objects.items() if ROW_MARKER in body]


def test_purge_ignores_terminated_node(deployment: Deployment) -> None:
    owner, peer = deployment.start_nodes(2, "--cache-size", "128MiB")
    name = owner.find_placed_name()
    import_marked_rows(deployment, name, 500)
    deployment.rig.set_profile("reference")
    owner.run_sql(name, "SELECT max(body) IS NULL FROM notes")
    wait_until(lambda: has_cached_rows(deployment, owner))
    owner.terminate()
    exit_code = deployment.try_command("delete", name, "--purge").returncode
    status = peer.send_request("DELETE", f"/admin/databases/{name}?purge=true").status
    if has_cached_rows(deployment, owner):
        assert (exit_code, status) == (6, 409)


@pytest.mark.slow
def test_late_reply_survives_purge(build_directory: Path, tmp_path: Path) -> None:
    """The store applies a read at a random time within its delay, so there are 14 trials."""

    def run_trial(index: int) -> None:
        (tmp_path / str(index)).mkdir()
        with closing(Deployment(build_directory, tmp_path / str(index))) as deployment:
            deployment.restart_rig("--delay-ms", "20", "30")
            import_marked_rows(deployment, "acme", 300)
            note_paths = deployment.rig.list_objects("-acme/objects/")
            deployment.run_sql("acme", "CREATE TABLE drafts(body)")
            deployment.run_sql("acme", "INSERT INTO drafts VALUES (randomblob(300000))")
            node = deployment.start_node("--no-index-preload", "--cache-size", "128MiB")
            deployment.rig.add_fault("delay", delay_ms=9000, method="GET", key="*/frames")
            for key in (path.partition("/")[2] for path in note_paths):
                deployment.rig.add_fault("delay", delay_ms=9500, method="GET", key=key)
            node.run_sql("acme", "SELECT count(*) FROM sqlite_schema")
            time.sleep(1.2)  # Hydrated pages go to disk once the database has been active for 1 s.
            # The plan reads both tables, and the first one suffices for the result.
            node.run_sql("acme", """
                SELECT length(hex(body)) FROM drafts WHERE hex(body) > '0' UNION ALL
                SELECT length(hex(body)) FROM notes WHERE hex(body) > '0' LIMIT 1""")
            time.sleep(3)
            if deployment.try_command("delete", "acme", "--purge").returncode == 0:
                time.sleep(25)
                assert not has_cached_rows(deployment, node)

    run_concurrently(run_trial, 14)


def test_purged_data_stays_in_backup(deployment: Deployment) -> None:
    import_marked_rows(deployment, "acme")
    deployment.run_command("backup", BACKUP_URL)
    assert list_marked_backup_objects(deployment)
    deployment.run_command("delete", "acme", "--purge")
    deployment.run_command("create", "acme")
    deployment.rig.add_fault("lost_reply", method="PUT", key="*/manifest", count=1)
    for _ in range(3):
        deployment.try_command("backup", BACKUP_URL)
    assert list_marked_backup_objects(deployment) == []


def test_purged_hints_stay_in_backup(deployment: Deployment, tmp_path: Path) -> None:
    deployment.environment["COLDPAGE_STORE"] = f"file://{tmp_path}/embedded"
    deployment.import_database("template", "CREATE TABLE notes(body);"
                               + "INSERT INTO notes VALUES (randomblob(3016));" * 200)
    import_marked_rows(deployment, "acme", 200)
    time.sleep(2)  # Modification times have a resolution of 1 s.
    deployment.run_command("backup", BACKUP_URL)
    assert list_marked_backup_objects(deployment)
    time.sleep(2)
    deployment.run_command("delete", "acme", "--purge")
    deployment.run_command("fork", "template", "acme")
    for _ in range(2):
        deployment.run_sql("acme", "INSERT INTO notes VALUES ('new')")
        deployment.try_command("backup", BACKUP_URL)
    assert list_marked_backup_objects(deployment) == []


def test_purge_misses_rolled_back_node(deployment: Deployment, previous_release: Programs) -> None:
    previous_release.create_database("other")
    import_marked_rows(deployment, "acme")
    node = deployment.start_node("--drain-time", "0s", "--cache-size", "128MiB")
    poll_until(lambda: has_cached_rows(deployment, node), 40, 0.5)  # Waits for the index preload.
    node.terminate()
    deployment.start_node("--cache-size", "128MiB", node_id=node.node_id,
                          executable=previous_release.executable)
    time.sleep(2)
    deployment.try_command("delete", "acme", "--purge")
    assert poll_until(lambda: not has_cached_rows(deployment, node), 12, 0.5)


@pytest.mark.slow
def test_paused_node_healthy_before_erasure(deployment: Deployment) -> None:
    deployment.rig.set_profile("reference")
    nodes = deployment.start_nodes(5, "--cache-size", "128MiB")
    for name in (f"tenant{index}" for index in range(4)):
        wait_until(lambda: not any(has_cached_rows(deployment, node) for node in nodes))
        import_marked_rows(deployment, name)
        for node in nodes:
            wait_until(node.is_healthy)
            node.send_request("GET", f"/admin/databases/{name}/file")
        wait_until(lambda: all(has_cached_rows(deployment, node) for node in nodes))
        for node in nodes:
            node.pause()
        deployment.try_command("delete", name, "--purge")
        for node in nodes:
            connections = [deployment.exit_stack.enter_context(
                start_request(node, encode_request("GET", "/health"))) for _ in range(8)]
            node.resume()
            if any(connection.recv(4096).startswith(b"HTTP/1.1 200") for connection in connections):
                assert not has_cached_rows(deployment, node)


@pytest.mark.slow
def test_failed_marker_leaves_deleted_objects(deployment: Deployment) -> None:
    import_marked_rows(deployment, "acme", 100)
    node = deployment.start_node("--restore-window", "4s", "--reader-grace-period", "1s",
                                 "--cleanup-interval", "1s")
    with deployment.rig.inject_fault("error", method="PUT", key="*/cleanup/*"):
        status = node.send_request("DELETE", "/admin/databases/acme", timeout_seconds=150).status
    if status != 200:
        assert node.send_request("DELETE", "/admin/databases/acme").status in (200, 404)
    assert poll_until(lambda: not deployment.rig.list_objects("-acme/objects/"), 35, 0.5)


def check_cleanup_after_recovery(deployment: Deployment, is_imported: bool) -> None:
    """A store is recovered from its backup, which has no cleanup markers."""
    retention_options = ["--restore-window", "12s", "--reader-grace-period", "1s"]
    node_options = [*retention_options, "--cleanup-interval", "1s", "--drain-time", "0s"]
    node = deployment.start_node(*node_options)
    if is_imported:
        import_marked_rows(deployment, "acme")
    else:
        node.create_database("acme", "CREATE TABLE notes AS SELECT randomblob(500000)")
    node.call_admin("DELETE", "acme")
    deployment.run_command("backup", BACKUP_URL)
    node.terminate()
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    deployment.start_node(*node_options)
    deployment.run_command("gc", "--all", *retention_options)
    assert poll_until(lambda: not deployment.rig.list_objects("-acme/objects/", BACKUP_URL), 45, 1)


@pytest.mark.slow
def test_gc_all_schedules_no_cleanup(deployment: Deployment) -> None:
    check_cleanup_after_recovery(deployment, is_imported=True)


@pytest.mark.slow
def test_gc_schedules_no_cleanup(deployment: Deployment) -> None:
    check_cleanup_after_recovery(deployment, is_imported=False)


def test_purge_misses_killed_rolled_back_node(deployment: Deployment,
                                              previous_release: Programs) -> None:
    previous_release.create_database("other")
    import_marked_rows(deployment, "acme")
    node = deployment.start_node("--cache-size", "128MiB")
    wait_until(lambda: has_cached_rows(deployment, node), 60)  # Waits for the index preload.
    node.kill()
    deployment.start_node("--cache-size", "128MiB", node_id=node.node_id,
                          executable=previous_release.executable)
    deployment.try_command("delete", "acme", "--purge")
    assert poll_until(lambda: not has_cached_rows(deployment, node), 12, 0.5)


def test_killed_fork_keeps_purged_rows(deployment: Deployment, tmp_path: Path) -> None:
    """A lock on the destination's directory stops the fork after it has staged its link."""
    store_path = tmp_path / "embedded"
    deployment.environment["COLDPAGE_STORE"] = f"file://{store_path}"
    import_marked_rows(deployment, "acme")
    import_marked_rows(deployment, "copy")
    deployment.run_command("delete", "copy", "--purge")
    descriptor = os.open(next(store_path.glob("*-copy/objects")), os.O_RDONLY)
    deployment.exit_stack.callback(os.close, descriptor)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fork = deployment.start_command("fork", "acme", "copy")
    source_paths = list(store_path.glob("*-acme/objects/*"))
    wait_until(lambda: all(path.stat().st_nlink > 1 for path in source_paths))
    fork.kill()
    fork.wait()
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    for name in ("copy", "acme"):
        deployment.run_command("delete", name, "--purge")
    assert not [path for path in store_path.rglob("*")
                if path.is_file() and ROW_MARKER in path.read_bytes()]


def test_purge_names_stopped_node_of_previous_release(deployment: Deployment,
                                                      previous_release: Programs) -> None:
    previous_release.create_database("acme")
    node = deployment.start_node("--drain-time", "0s", executable=previous_release.executable)
    node.terminate()
    program = "connect('acme', '&lease=on{}').execute('PRAGMA user_version = 1').connection.close()"
    previous_release.run_python(program.format(""))
    deployment.run_python(program.format("&node_id=worker"))
    purge = deployment.run_command("delete", "acme", "--purge", "--json", exit_code=6)
    assert len(json.loads(purge.stdout)["unconfirmed_nodes"]) == 1
    assert node.node_id in purge.stderr


@pytest.mark.parametrize("command", ["gc", "compact"])
def test_gc_window_erases_other_databases(deployment: Deployment, command: str) -> None:
    for name in ("acme", "deleted"):
        import_marked_rows(deployment, name)
    deployment.run_sql("acme", "DELETE FROM notes")
    deployment.run_command("compact", "acme")
    deployment.run_command("delete", "deleted")
    marker_prefix = min(deployment.rig.list_objects("/cleanup/")).partition("/cleanup/")[0]
    deployment.rig.send_request("PUT", f"{marker_prefix}/cleanup/{1:015}/deleted", b"")
    time.sleep(1.2)  # Modification times have whole seconds.
    deployment.run_command(command, "acme", "--restore-window", "0s", "--reader-grace-period", "0s")
    deployment.run_command("undelete", "deleted")


def test_interrupted_key_destruction_reports_remaining_keys(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(1e6) AS data")
    arguments = ["key", "destroy", "acme", "--force"]
    with deployment.rig.inject_fault("error", method="DELETE", status=403):
        assert "keys are not destroyed" in deployment.run_command(*arguments, exit_code=6).stderr
    assert "is unfinished" in deployment.run_command("create", "acme", exit_code=1).stderr
    deployment.run_command(*arguments)


def test_failed_key_destruction_reports_its_purge(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    arguments = ["key", "destroy", "acme", "--force"]
    with deployment.rig.inject_fault("error", method="PUT", key="*/keys/*", status=403):
        assert "keys are not destroyed" in deployment.run_command(*arguments, exit_code=1).stderr
    deployment.run_command("inspect", "acme")
    # This run marks the keys, so that the next one writes the ring only after its purge.
    with deployment.rig.inject_fault("error", method="PUT", key="*-acme/manifest", status=403):
        assert "keys are not destroyed" in deployment.run_command(*arguments, exit_code=1).stderr
    with deployment.rig.inject_fault("error", method="PUT", key="*/keys/*", status=403):
        assert "is purged" in deployment.run_command(*arguments, exit_code=6).stderr
    deployment.run_command("inspect", "acme", exit_code=3)
    deployment.run_command(*arguments)


def test_name_gets_new_keys_after_interrupted_key_destruction(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(1e6) AS data")
    [(ring_key, old_ring)] = [(key, body) for key, body
                              in deployment.rig.read_objects("keys/").items() if "acme" in key]
    with deployment.rig.inject_fault("error", method="DELETE", status=403):
        deployment.try_command("key", "destroy", "acme", "--force")
    if deployment.try_command("create", "acme").returncode == 0:
        assert deployment.rig.read_objects("keys/")[ring_key] != old_ring
