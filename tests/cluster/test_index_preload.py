"""A node preloads the planning metadata of its idle databases, which never changes an answer."""

import shutil
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import send_request
from support.index_preload import (SHOP_SCRIPT, UPDATE_SQL, count_wake_rounds, get_preload_status,
                                   wait_for_preload)
from support.processes import wait_until
from support.programs import Programs, create_sqlite_file


@pytest.fixture
def store_environment(delayed_store_environment: dict[str, str]) -> dict[str, str]:
    return delayed_store_environment


@pytest.fixture(scope="module")
def shop_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return create_sqlite_file(tmp_path_factory.mktemp("shop") / "shop.db", SHOP_SCRIPT)


@pytest.fixture
def programs(build_directory: Path, store_environment: dict[str, str], shop_path: Path) -> Programs:
    created_programs = Programs(build_directory, store_environment)
    created_programs.run_command("import", shop_path, "shop")
    return created_programs


def list_preload_files(cluster: Cluster, node: Node) -> list[Path]:
    """Includes temporary files. The name of each starts with the database's id."""
    return list((cluster.work_directory / node.node_id).glob("[0-9a-f]" * 16 + "*"))


def test_unknown_join_takes_one_round_after_restart(cluster: Cluster, programs: Programs) -> None:
    node = cluster.start_node()
    wait_until(lambda: node.read_metric("coldpage_preload_loaded_databases") == 1)
    wait_until(lambda: get_preload_status(node)["state"] == "complete")
    node.kill()
    node = cluster.start_node(node_id=node.node_id)
    assert count_wake_rounds(node) == 1
    assert node.read_metric("coldpage_preloaded_wakes_total") == 1


def test_nodes_can_be_kept_cold(cluster: Cluster, programs: Programs) -> None:
    node = cluster.start_node("--drain-time", "0s")
    wait_for_preload(node)
    assert send_request("POST", f"{node.url}/admin/caches/drop").status == 200
    assert get_preload_status(node)["state"] == "stopped"
    assert not list_preload_files(cluster, node)
    wait_for_preload(node)
    node.terminate()
    node = cluster.start_node("--no-index-preload", node_id=node.node_id)
    assert get_preload_status(node)["state"] == "disabled"
    assert not list_preload_files(cluster, node)
    assert node.read_metric("coldpage_cache_disk_bytes") == 0


def test_follows_commands(cluster: Cluster, programs: Programs, shop_path: Path) -> None:
    node = cluster.start_node()
    programs.run_command("snapshot", "shop", "original")
    wait_for_preload(node)
    programs.run_command("create", "created")
    programs.run_command("import", shop_path, "imported")
    programs.run_command("fork", "shop", "forked")
    wait_until(lambda: get_preload_status(node)["loaded_databases"] == 4)
    programs.run_sql("forked", UPDATE_SQL)
    for database_name in ("shop", "imported"):
        programs.run_sql(database_name, UPDATE_SQL)
        programs.run_command("compact", database_name)
    wait_for_preload(node)
    programs.run_command("restore", "shop", "original")
    wait_for_preload(node)
    for database_name, expected_length in (("shop", 32), ("imported", 33), ("forked", 33)):
        assert count_wake_rounds(node, database_name, expected_length) == 1, database_name


def test_loads_the_databases_of_a_stopped_node(cluster: Cluster, programs: Programs) -> None:
    nodes = cluster.start_nodes(2)
    stopped_node = cluster.find_placement_node("shop", nodes[0])
    nodes.remove(stopped_node)
    wait_for_preload(nodes[0])
    assert get_preload_status(nodes[0])["placed_databases"] == 0
    stopped_node.terminate()
    wait_until(lambda: get_preload_status(nodes[0])["loaded_databases"] == 1)
    wait_for_preload(nodes[0])
    assert count_wake_rounds(nodes[0]) == 1


def test_loads_the_databases_of_a_killed_node(cluster: Cluster, programs: Programs) -> None:
    nodes = cluster.start_nodes(2)
    killed_node = cluster.find_placement_node("shop", nodes[0])
    nodes.remove(killed_node)
    killed_node.kill()
    count_wake_rounds(nodes[0])  # A failed forward reveals the failure.
    wait_for_preload(nodes[0])
    assert count_wake_rounds(nodes[0]) == 1
    assert nodes[0].read_metric("coldpage_preloaded_wakes_total") >= 1


def test_bad_files_cost_only_time(cluster: Cluster, programs: Programs) -> None:
    node = cluster.start_node()
    wait_for_preload(node)
    [path] = list_preload_files(cluster, node)
    stale_bytes = path.read_bytes()
    programs.run_sql("shop", UPDATE_SQL)
    programs.run_command("compact", "shop")
    wait_for_preload(node)
    damaged_bytes = bytearray(path.read_bytes())
    damaged_bytes[len(damaged_bytes) * 3 // 4] ^= 1
    for file_bytes in (bytes(damaged_bytes), stale_bytes, stale_bytes[:-9], b""):
        path.write_bytes(file_bytes)
        count_wake_rounds(node, expected_length=33)
        wait_for_preload(node)
        assert count_wake_rounds(node, expected_length=33) == 1
        wait_for_preload(node)
    assert node.read_metric("coldpage_stale_preloads_total") == 1
    shutil.rmtree(path.parent)
    count_wake_rounds(node, expected_length=33)
    wait_for_preload(node)
    assert list_preload_files(cluster, node) == [path]


@pytest.mark.parametrize("is_node_running", [True, False])
def test_deleted_database_leaves_no_file(cluster: Cluster, programs: Programs,
                                         is_node_running: bool) -> None:
    programs.run_command("fork", "shop", "kept")
    node = cluster.start_node()
    wait_for_preload(node)
    assert len(list_preload_files(cluster, node)) == 2
    if not is_node_running:
        node.kill()
    programs.run_command("delete", "shop")
    if is_node_running:
        wait_until(lambda: len(list_preload_files(cluster, node)) == 1)
    else:
        node = cluster.start_node(node_id=node.node_id)
    assert len(list_preload_files(cluster, node)) == 1
    assert count_wake_rounds(node, "kept") == 1
