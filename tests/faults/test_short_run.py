"""Short runs of tools/fault_test on real processes. No assertion depends on timing."""

import subprocess
from pathlib import Path
from typing import Mapping

from fault_test.faults import NODE_FAULTS, STORE_FAULTS
from fault_test.record import read_records
from support.cluster import Cluster

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "tools" / "fault_test" / "fault_test.sh"


def run_script(*arguments: str | Path, environment: Mapping[str, str] | None = None) -> None:
    completed = subprocess.run([SCRIPT_PATH, *arguments], env=environment, text=True,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert completed.returncode == 0, completed.stdout


def test_every_fault_kind_keeps_the_promises(build_directory: Path, tmp_path: Path) -> None:
    kinds = {*NODE_FAULTS, *STORE_FAULTS, "kill_extension", "pause_extension"}
    run_script("run", tmp_path, "--build-directory", build_directory, "--nodes", "4", "--clients",
               "16", "--tenants", "6", "--isolated-rounds", "0", "--faults", str(len(kinds)),
               "--script-clients", "8", "--min-commits", "1", "--idle-s", "0", "--burst-s", "1",
               "--busy-machine")
    assert {fault.kind for fault in read_records([tmp_path])[1]} == {*kinds, "kill_all_nodes"}


def test_load_and_check_use_running_nodes(cluster: Cluster, build_directory: Path,
                                          tmp_path: Path) -> None:
    urls = [node.url for node in cluster.start_nodes(2)]
    options: list[str | Path] = ["--build-directory", build_directory, "--tenants", "2"]
    load_arguments = ["load", "--duration-s", "3", "--clients", "4", "--node", *urls]
    for command, *extra_options in (["setup"], load_arguments, ["audit"]):
        run_script(command, tmp_path / "records" / command, *options, *extra_options,
                   environment=cluster.environment)
    run_script("check", tmp_path / "records")
