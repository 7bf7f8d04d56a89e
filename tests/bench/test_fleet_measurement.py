"""Tests the scripts of tools/scale, and the rig's request log that they read."""

import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

import pytest

from support.hrana import send_request
from support.processes import ServerProcess, wait_until
from support.rig import Rig

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "tools" / "scale"
sys.path.append(str(SCRIPT_DIRECTORY))

import wake_analysis  # noqa: E402
from cpu_sampler import sample_cpus  # noqa: E402
from fleet_config import Fleet, Run  # noqa: E402
from run_records import StoreRequest, parse_request  # noqa: E402
from wake_analysis import TailClassifier, Wake, compute_percentile  # noqa: E402
from wake_limit import simulate_wakes  # noqa: E402

SERVER_START_MS = 1_000_000.0
PAUSE_S = 0.4


def make_request(key: str, arrival_ms: float, delay_ms: float, late_ms: float = 0) -> StoreRequest:
    """Its body takes 5 ms, and a shard causes `late_ms`."""
    return StoreRequest(SERVER_START_MS + arrival_ms, "GET", "tenant", key, "", 1000, 0, delay_ms,
                        delay_ms + late_ms, delay_ms + 5 + late_ms, late_ms, (0, 0, late_ms, 0), 0)


def make_wake(late_ms: float = 0, dispatch_ms: float = 0, log_delay_ms: float = 0) -> Wake:
    """The two rounds of the wake start at 2 and at 100 ms. `late_ms` is in the second."""
    duration_ms = 200 + late_ms + dispatch_ms
    wake = Wake({"latency_ms": duration_ms + 10, "send_lag_ms": 3, "verdict": "correct",
                 "round_count": 2, "store_bytes": 3000}, "crm", False)
    wake.add_server_record("host", {
        "time_ms": SERVER_START_MS + duration_ms + log_delay_ms, "duration_ms": duration_ms,
        "cpu_ms": 12, "fetches": [{"key": "pages", "offset": 0, "start_ms": 100}],
        "rounds": [{"start_ms": 2, "end_ms": 90}, {"start_ms": 100, "end_ms": duration_ms - 8}]},
        [make_request("manifest", 2, 50), make_request("boot", 2, 140), make_request("boot", 4, 80),
         make_request("pages", 101 + dispatch_ms, 85, late_ms),
         make_request("pages", 101 + dispatch_ms, 95, late_ms)])
    return wake


@pytest.mark.parametrize("log_delay_ms", [0, 30])
def test_wake_follows_the_fastest_copy_of_each_last_fetch(log_delay_ms: float) -> None:
    wake = make_wake(late_ms=20, log_delay_ms=log_delay_ms)
    assert list(wake.phase_times_ms.values()) == [3, 7, 2, 88, 10, 112, 0, 8]
    assert wake.activity_times_ms == {
        wake_analysis.SEND_LAG: 3, wake_analysis.FORWARDING: 7, wake_analysis.COMPUTING: 12,
        wake_analysis.NODE_WAIT: 8, wake_analysis.DISPATCH: 2 + 1,
        wake_analysis.STORE_DELAY: 80 + 85, wake_analysis.SENDING: 5 + 5,
        wake_analysis.RIG_LATENESS: 20, wake_analysis.RECEIPT: 1 + 1,
        wake_analysis.UNMATCHED: 0}
    assert (wake.copy_counts, wake.connection_waits_ms) == ([2, 1, 2], [1])


def test_classifier_separates_the_rig_from_a_starved_machine() -> None:
    classifier = TailClassifier([make_wake()])
    assert classifier.classify_wake(make_wake(late_ms=90)) == "waiting: rig's lateness (shard)"
    wake = make_wake(dispatch_ms=90)
    assert classifier.classify_wake(wake) == f"waiting: {wake_analysis.DISPATCH}"
    wake.cpu_wait_ms = 200
    assert classifier.classify_wake(wake) == f"slower machine: {wake_analysis.DISPATCH}"


def test_limit_of_a_herd_is_the_delay_and_then_the_link() -> None:
    assert 235 < compute_percentile(simulate_wakes([0] * 1500, 5000), 99) < 255
    link_time_ms = 6000 * 400 / 5000
    assert link_time_ms < max(simulate_wakes([0] * 6000, 5000)) < link_time_ms + 150


def test_timeline_of_200_nodes_has_the_full_load() -> None:
    fleet = Fleet("", "", "", {}, {"node": [f"host{index}" for index in range(100)]}, {})
    steady, peak, herd = fleet.build_timeline(Run("", ["steady", "peak", "herd_in_zone_loss"]))
    assert [60 * case.load.tenant_count / case.load.duration_s
            for case in (steady, peak)] == [4500, 30_000]
    assert (herd.load.tenant_count, herd.fault_start_s) == (1500, herd.start_s - 1)
    assert (len(fleet.get_node_urls(excluded_zone=0)), fleet.get_shared_mb_per_s()) == (132, 5000)


def test_sampler_sees_processes_wait_for_one_cpu(tmp_path: Path) -> None:
    processes = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(2)]
    try:
        for process in processes:
            os.sched_setaffinity(process.pid, {min(os.sched_getaffinity(0))})
        end_time = time.monotonic() + 1.5
        sample_cpus(tmp_path / "cpu.jsonl", {"node": [process.pid for process in processes]},
                    lambda: time.monotonic() > end_time)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    samples = [json.loads(line) for line in (tmp_path / "cpu.jsonl").read_text().splitlines()]
    elapsed_ms, cpu_ms, wait_ms = (sum(sample[name] for sample in samples)
                                   for name in ("elapsed", "node_cpu", "node_wait"))
    assert 0 < cpu_ms < 1.2 * elapsed_ms
    assert 0.5 * elapsed_ms < wait_ms < 2.5 * elapsed_ms


@pytest.fixture
def rigs(build_directory: Path, tmp_path: Path) -> Iterator[list[ServerProcess]]:
    """A gateway, its shard and its coordinator."""
    processes: list[ServerProcess] = []
    try:
        for name in ("shard", "coordinator"):
            (tmp_path / name).mkdir()
            processes.append(Rig(build_directory, tmp_path / name, "--profile=instant"))
        processes.insert(0, ServerProcess(
            [build_directory / "bin" / "coldpage-store", "--listen=127.0.0.1:0", "--delay-ms", "20",
             "20", f"--shards={processes[0].url}", f"--bandwidth-coordinator={processes[1].url}",
             f"--request-log={tmp_path / 'requests.tsv'}"], os.environ, tmp_path / "gateway.log"))
        yield processes
    finally:
        for process in processes:
            process.kill()


def test_request_log_names_a_paused_shard_and_old_counts(rigs: list[ServerProcess],
                                                         tmp_path: Path) -> None:
    gateway, shard, coordinator = rigs
    url = f"{gateway.url}/bucket/prefix/00ff-tenant/boot"
    assert send_request("PUT", url, bytes(1000)).status == 200
    coordinator.pause()
    shard.pause()
    with ThreadPoolExecutor() as executor:
        response = executor.submit(send_request, "GET", url)
        wait_until(lambda: any("01" == line.split()[3] and not line.split()[4].endswith(":00000000")
                               for line in Path("/proc/net/tcp").read_text().splitlines()
                               if line.split()[1].endswith(f":{shard.port:04X}")))
        time.sleep(PAUSE_S)  # From the arrival of the request in the shard's socket.
        shard.resume()
    assert response.result().status == 200
    assert gateway.terminate() == 0
    write, read = sorted(map(parse_request, (tmp_path / "requests.tsv").read_text().splitlines()))
    assert (write.method, read.database, read.byte_count) == ("PUT", "tenant", 1000)
    assert abs(read.arrival_ms / 1000 - time.time()) < 60
    assert 20 <= read.delay_ms <= 30 < 1000 * PAUSE_S <= read.first_byte_ms <= read.end_ms
    assert read.late_ms == pytest.approx(read.end_ms - read.delay_ms, abs=1)
    assert read.get_lateness_cause() == "shard"
    assert read.count_age_ms >= 1000 * PAUSE_S


@pytest.mark.slow
def test_emulated_fleet_yields_a_table(build_directory: Path, tmp_path: Path) -> None:
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    roles = ["coordinator", "shard", "load", "checker", "node", "node", "node"]
    configuration: dict[str, Any] = {
        "state_directory": str(tmp_path / "state"), "tools_directory": str(build_directory),
        "template_directory": str(tmp_path / "templates"), "builds": {"new": str(build_directory)},
        "hosts": {role: [f"{subnet}.{index}" for index, name in enumerate(roles, 1) if name == role]
                  for role in roles},
        "applications": {"crm": 5, "suite-uuid": 5}, "nodes_per_machine": 1, "first_port": 23000,
        "warm_up_count": 2, "time_scale": 0.1,
        "runs": {"run1": {"build": "new", "cases": ["herd", "herd_in_zone_loss"],
                          "gateway_cpus": [0]}}}
    path, records = tmp_path / "fleet.json", tmp_path / "records"
    path.write_text(json.dumps(configuration))
    subprocess.run([sys.executable, SCRIPT_DIRECTORY / "emulate_fleet.py", path, records],
                   check=True, stdout=sys.stderr)
    command: list[str | Path] = [sys.executable, SCRIPT_DIRECTORY / "time_table.py", path, records]
    table = subprocess.check_output(command, text=True)
    for expected in ("| run1 | herd |", "| run1 | herd_in_zone_loss |", "Promises: 0 violations",
                     "| suite-uuid |", "| Connection wait |", "| store's delay |",
                     "| shard: mean |", "suspecting node"):
        assert expected in table
    (records / f"run1.{subnet}.7.tar.xz").unlink()
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (1, f"run1: no records of {subnet}.7\n")
