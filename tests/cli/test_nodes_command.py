"""`coldpage nodes`, and purges after a node has left."""

import json
import os
import signal
from contextlib import suppress
from typing import Any

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs
from support.rig import STORE_URL

MARKER = os.urandom(16)


@pytest.fixture(autouse=True)
def restore_default_exit(deployment: Deployment) -> None:
    del deployment.environment["COLDPAGE_KEEP_CACHE_ON_EXIT"]


def list_nodes(deployment: Deployment) -> dict[str, dict[str, Any]]:
    rows = json.loads(deployment.run_command("nodes", "--json").stdout)
    return {row["node_id"]: row for row in rows}


def has_marker(deployment: Deployment) -> bool:
    for path in deployment.work_directory.rglob("*.coldpage-cache"):
        with suppress(FileNotFoundError):
            if MARKER in path.read_bytes():
                return True
    return False


def start_caching_node(deployment: Deployment, *options: str) -> Node:
    """Its preload file has the keys of the interior pages of database `cached`."""
    rows = (f"(x'{(os.urandom(300) + MARKER + os.urandom(300)).hex()}')" for _ in range(300))
    deployment.import_database("cached", f"""
        CREATE TABLE notes(body PRIMARY KEY) WITHOUT ROWID;
        INSERT INTO notes VALUES {','.join(rows)}""")
    node = deployment.start_node("--drain-time", "0s", *options)
    wait_until(lambda: has_marker(deployment), 30)
    return node


def test_lists_zone_state_and_load(deployment: Deployment) -> None:
    first = deployment.start_node("--zone", "us-east-1a")
    second = deployment.start_node()
    deployment.create_database("acme", "PRAGMA user_version = 1")  # A command is no node.
    nodes = list_nodes(deployment)
    assert {node_id: (row["zone"], row["state"], row["url"]) for node_id, row in nodes.items()} == {
        first.node_id: ("us-east-1a", "serving", first.url),
        second.node_id: (None, "serving", second.url)}
    assert 0 <= nodes[first.node_id]["load"]["cpu_utilization"] <= 1
    first.kill()
    line = deployment.run_command("nodes").stdout.splitlines()[1].split()
    assert line[:2] == [first.node_id, "us-east-1a"] and line[2] in ("unreachable", "stopped")


def test_refuses_invalid_zone(deployment: Deployment) -> None:
    result = deployment.run_command("serve", "--listen", "127.0.0.1:0", "--node-id", "a",
                                    "--cache-dir", deployment.work_directory / "cache",
                                    "--zone", "a\nb", exit_code=2)
    assert "--zone" in result.stderr


@pytest.mark.parametrize("options, signal_number",
                         [(["--keep-cache-on-exit"], signal.SIGTERM), ([], signal.SIGINT)])
def test_kept_cache_fails_only_purges_of_its_databases(deployment: Deployment, options: list[str],
                                                       signal_number: int) -> None:
    node = start_caching_node(deployment, *options)
    node.process.send_signal(signal_number)
    assert node.process.wait(30) == 0
    deployment.create_database("later")
    deployment.run_command("delete", "later", "--purge")
    result = deployment.run_command("delete", "cached", "--purge", exit_code=6)
    assert has_marker(deployment) and "nodes retire" in result.stderr
    assert list_nodes(deployment)[node.node_id]["state"] == "stopped"

    deployment.start_node("--drain-time", "0s", "--keep-cache-on-exit",
                          node_id=node.node_id).terminate()
    deployment.run_command("delete", "cached", "--purge")
    assert not has_marker(deployment)


def test_node_that_left_fails_no_purge(deployment: Deployment) -> None:
    node = start_caching_node(deployment)
    node.run_sql("cached", "SELECT sum(length(body)) FROM notes")
    assert node.terminate() == 0
    deployment.run_command("delete", "cached", "--purge")
    assert not list(deployment.work_directory.rglob("*.coldpage-cache"))
    assert list_nodes(deployment) == {}


def test_node_keeps_other_files_in_cache_directory(deployment: Deployment) -> None:
    other_paths = ["notes.txt", "preload/app.conf.new", "preload/cafe.new",
                   "temporary/transfer-2026.csv", "temporary/transfer-quarterly-report/notes.txt"]
    stale_paths = ["preload/00000000000000ab.new", "temporary/transfer-00000000000000ab/upload"]
    directory = deployment.write_files("shared", dict.fromkeys(other_paths + stale_paths, "text"))
    (deployment.work_directory / "node-0").symlink_to(directory)
    assert start_caching_node(deployment).terminate() == 0
    assert not list(directory.glob("*.coldpage-cache"))
    assert [path for path in other_paths + stale_paths
            if (directory / path).exists()] == other_paths


def test_node_preloads_again_after_it_erased_its_cache(deployment: Deployment) -> None:
    node = start_caching_node(deployment)
    node.terminate()
    assert not has_marker(deployment)
    deployment.start_node(node_id=node.node_id)
    wait_until(lambda: has_marker(deployment), 30)


def test_purge_during_an_exit_succeeds_only_after_the_erasure(deployment: Deployment) -> None:
    node = start_caching_node(deployment)
    node.process.terminate()
    wait_until(lambda: deployment.try_command("delete", "cached", "--purge").returncode == 0, 30)
    assert not has_marker(deployment)


def test_failed_erasure_at_exit_fails_the_purge(deployment: Deployment) -> None:
    deployment.import_database("cached", f"CREATE TABLE notes AS SELECT x'{MARKER.hex()}' AS body")
    # Root could otherwise write to a read-only directory.
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    node = deployment.start_node("--drain-time", "0s", "--no-index-preload", command_prefix=prefix)
    node.run_sql("cached", "SELECT * FROM notes")
    cache_directory = deployment.work_directory / node.node_id
    wait_until(lambda: any(path.stat().st_size > 0 for path in cache_directory.iterdir()))
    cache_directory.chmod(0o500)
    node.terminate()
    cache_directory.chmod(0o700)
    deployment.run_command("delete", "cached", "--purge", exit_code=6)


@pytest.mark.parametrize("is_previous_release", [False, True])
def test_retirement_lasts_until_the_node_returns(deployment: Deployment, is_previous_release: bool,
                                                 request: pytest.FixtureRequest) -> None:
    programs: Programs = (request.getfixturevalue("previous_release") if is_previous_release
                          else deployment)
    for name in ("first", "second"):
        programs.create_database(name)
    node = deployment.start_node(executable=programs.executable)
    result = deployment.run_command("nodes", "retire", node.node_id, exit_code=1)
    assert "is running" in result.stderr
    assert list_nodes(deployment)[node.node_id]["state"] == "serving"
    deployment.run_command("nodes", "retire", "unknown", exit_code=3)

    node.kill()
    deployment.run_command("delete", "first", "--purge", exit_code=6)
    for _ in range(2):
        deployment.run_command("nodes", "retire", node.node_id, "--store", STORE_URL)
    assert list_nodes(deployment) == {}
    deployment.run_command("delete", "first", "--purge")

    deployment.start_node(node_id=node.node_id, executable=programs.executable).kill()
    deployment.run_command("delete", "second", "--purge", exit_code=6)
