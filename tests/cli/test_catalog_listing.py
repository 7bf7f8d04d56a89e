"""Listings and shards of a store whose names need several pages."""

import json
import re

import pytest

from support.deployment import Deployment
from support.programs import Programs

NAMES = [f"tenant{index}" for index in range(12)]
BACKUP_URL = "s3://tests/backup"


def import_databases(deployment: Deployment, programs: Programs) -> None:
    for name in NAMES:
        deployment.create_file(f"files/{name}.db", "CREATE TABLE notes(body)")
    programs.run_command("import", deployment.work_directory / "files")
    deployment.rig.add_fault("list_page_limit", max_keys=3)


def list_names(programs: Programs, *options: str) -> list[str]:
    return sorted(programs.run_command("list", *options).stdout.split())


def test_listings_omit_deleted_and_unfinished_databases(deployment: Deployment) -> None:
    import_databases(deployment, deployment)
    deployment.run_command("delete", "tenant1")
    deployment.run_command("delete", "tenant10", "--purge")
    with deployment.rig.inject_fault("error", status=403, key="*-unfinished/objects/*"):
        assert deployment.try_command("fork", "tenant0", "unfinished").returncode != 0
    expected = sorted(set(NAMES) - {"tenant1", "tenant10"})
    assert list_names(deployment) == expected
    rows = deployment.run_command("sql", "--all", "--json", "--match", "tenant1*", "SELECT 1")
    assert [row["_database"] for row in json.loads(rows.stdout)] == ["tenant11"]

    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("upgrade", "--finalize", "--store", BACKUP_URL)
    deployment.run_command("delete", "tenant2")
    deployment.run_command("undelete", "tenant1")
    deployment.run_command("backup", BACKUP_URL)
    expected = sorted({*expected, "tenant1"} - {"tenant2"})
    assert list_names(deployment) == list_names(deployment, "--store", BACKUP_URL) == expected


def test_gc_shards_cover_each_database_once(deployment: Deployment) -> None:
    import_databases(deployment, deployment)
    outputs = [deployment.run_command("gc", "--all", "--jobs", "2", "--shard", f"{number}/3").stdout
               for number in (1, 2, 3)]
    counts = [int(count) for count in re.findall(r"(\d+) databases: deleted", "".join(outputs))]
    assert sum(counts) == len(NAMES) > max(counts)
    assert "--all" in deployment.run_command("gc", "tenant0", "--shard", "1/2", exit_code=2).stderr


def test_shards_of_an_upgraded_store_never_change(deployment: Deployment,
                                                  previous_release: Programs) -> None:
    import_databases(deployment, previous_release)
    previous_release.run_command("backup", BACKUP_URL, "--shard", "1/3")
    deployment.run_command("backup", BACKUP_URL, "--shard", "2/3")
    deployment.run_command("upgrade", "--finalize")
    deployment.run_command("backup", BACKUP_URL, "--shard", "3/3")
    assert list_names(deployment, "--store", BACKUP_URL) == sorted(NAMES)


def test_previous_release_refuses_a_store_with_range_shards(deployment: Deployment,
                                                            previous_release: Programs) -> None:
    import_databases(deployment, deployment)
    assert previous_release.try_command("backup", BACKUP_URL, "--shard", "1/2").returncode != 0


@pytest.mark.parametrize("is_source_upgraded", [False, True])
def test_shard_of_an_export_is_the_shard_of_an_import(
        deployment: Deployment, previous_release: Programs, is_source_upgraded: bool) -> None:
    import_databases(deployment, previous_release if is_source_upgraded else deployment)
    importer = deployment if is_source_upgraded else previous_release
    for number in (1, 2):
        directory = deployment.work_directory / f"shard{number}"
        deployment.run_command("export", "--all", directory, "--shard", f"{number}/2")
        importer.run_command("import", directory, "--shard", f"{number}/2", "--store", BACKUP_URL)
    assert list_names(deployment, "--store", BACKUP_URL) == sorted(NAMES)


def test_store_flags_are_in_the_format_number(deployment: Deployment) -> None:
    """A build of format 4 that ignored them would delete without markers, and use other shards."""
    deployment.create_database("acme")
    (content,) = deployment.rig.read_objects("/format").values()
    assert int.from_bytes(content[8:], "little") == 4 | 7 << 16
    assert "format 4" in deployment.run_command("upgrade").stdout.replace(":", "")


def test_lists_a_lost_manifest_in_a_store_of_any_size(deployment: Deployment) -> None:
    import_databases(deployment, deployment)
    deployment.rig.delete_objects("tenant1/manifest")
    assert list_names(deployment) == sorted(NAMES)
    deployment.rig.clear_faults()
    assert list_names(deployment) == sorted(NAMES)
