#!/usr/bin/env python3
"""Runs the first-query benchmarks of docs/benchmarks.md, and prints one line for each.

A line has the latency in ms, the cost of a wake, and the p99 of the two slowest query classes.
To compare two builds, alternate runs with and without --bin-dir. They share the workloads.
"""

import argparse
import json
import math
import os
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
OWN_BIN_DIRECTORY = REPOSITORY / "build" / "bin"
MASTER_KEY = "0" * 64  # Constant, because a store outlives its run.

# Arguments of tools/workload/generate.py. Any other workload must already be in the directory.
WORKLOADS = {
    "herd": "--scenario herd --tenants 510",
    "wide-herd": "--application suite-uuid --scenario herd --tenants 510 --max-size-mb 200",
    "full-herd": "--scenario herd",
    # Encrypted forks share no bytes in the rig, so these suit --encrypt.
    "small": "--tenants 500 --max-size-mb 30",
    "small-herd": "--scenario herd --tenants 510 --max-size-mb 30",
    "first": "--tenants 800",
    "wide": "--application suite-uuid --tenants 1000",
    "peak": "--tenants 1200 --wakes-per-minute 600",
    "large": "--tenants 300 --size-mb 2000 --wakes-per-minute 750",
    "capacity": "--tenants 3900 --wakes-per-minute 7800 --max-size-mb 200",
    # The share of 12 nodes in 4,500 wakes a minute on 200 nodes. The trace uses the first tenants.
    "new-fleet": "--tenants 1500 --wakes-per-minute 270 --max-size-mb 200",
    "fleet": "--tenants 1",
}
# Arguments of tools/workload/schedule.py, which replaces the trace of these workloads.
SCHEDULES = {
    # The share of 45 nodes in the same wakes, beside Zipf traffic.
    "fleet": "--warm-up-reads 1 active:zipf:450:20:50 wakes:steady:844:20:50",
}


@dataclass(frozen=True)
class Scenario:
    subcommand: str
    workload: str
    arguments: str
    cpu_count: int = 6


def format_rule(action: str, **fields: Any) -> str:
    """Returns a fault rule of the rig, without spaces."""
    return json.dumps({"action": action, **fields}, separators=(",", ":"))


def format_partition_limits(node_count: int) -> str:
    """Returns the options that give `node_count` of 200 nodes their share of one S3 partition."""
    return " ".join(
        "--fault=" + format_rule("slow_down", method=method, prefix_length=1,
                                 requests_per_second=rate * node_count / 200)
        for method, rate in (("GET", 5500), ("PUT", 3500)))


HERD = "--node-arg=--threads=2"
STEADY = "--nodes 4 --warm-up 100 --settle-s 2"
ONE_CORE = "--nodes 1 --node-cpus 1 --settle-s 1"
# Renewing the idle TLS connections of 45 nodes takes about 5 CPUs, on both of their ends.
FLEET_CPU_COUNT = 13
FAILURE_TIME_S = 40
FAILURE_WINDOW_S = 15
FLEET = (f"--nodes 45 --fail-at-s {FAILURE_TIME_S} --window-s {FAILURE_WINDOW_S} {HERD} "
         "--exclude-class scan_deals --node-arg=--cache-size=32MiB --node-arg=--memory-limit=1GiB")
SCENARIOS = {
    "third-killed": Scenario("node-loss", "fleet", f"{FLEET} --failed-nodes 15 --failure kill",
                             FLEET_CPU_COUNT),
    "third-paused": Scenario("node-loss", "fleet", f"{FLEET} --failed-nodes 15 --failure pause",
                             FLEET_CPU_COUNT),
    "third-cut-off": Scenario("node-loss", "fleet",
                              f"{FLEET} --failed-nodes 15 --failure store-partition",
                              FLEET_CPU_COUNT),
    "tenth-paused": Scenario("node-loss", "fleet", f"{FLEET} --failed-nodes 5 --failure pause",
                             FLEET_CPU_COUNT),
    "store-outage": Scenario("node-loss", "fleet",
                             f"{FLEET} --failed-nodes 0 {format_partition_limits(45)} "
                             f"--window-fault={format_rule('error')}", FLEET_CPU_COUNT),
    "store-errors": Scenario("replay", "first",
                             f"{STEADY} --fault={format_rule('error', probability=0.1)}"),
    "new-fleet": Scenario("replay", "new-fleet",
                          "--nodes 12 --wakes 400 --warm-up 100 --settle-s 2 "
                          f"{HERD} --preloading {format_partition_limits(12)}"),
    "herd": Scenario("herd", "herd", HERD),
    "small-herd": Scenario("herd", "small-herd", HERD),
    "herd-1s": Scenario("herd", "herd", f"{HERD} --spread-s 1"),
    "herd-5s": Scenario("herd", "herd", f"{HERD} --spread-s 5"),
    "herd-preloaded": Scenario("herd", "herd", f"{HERD} --preloaded"),
    "wide-herd": Scenario("herd", "wide-herd", HERD),
    "wide-herd-1s": Scenario("herd", "wide-herd", f"{HERD} --spread-s 1"),
    "wide-herd-5s": Scenario("herd", "wide-herd", f"{HERD} --spread-s 5"),
    "wide-herd-preloaded": Scenario("herd", "wide-herd", f"{HERD} --preloaded"),
    "full-herd": Scenario("replay", "full-herd", "--nodes 16 --node-cpus 2", 32),
    # The share of 4 nodes in 30,000 wakes a minute and 5 GB/s on 200 nodes, for two minutes.
    "peak": Scenario("replay", "peak", f"{STEADY} {HERD} --shared-mb-per-s 100"),
    "steady": Scenario("replay", "first", STEADY),
    "small": Scenario("replay", "small", STEADY),
    "steady-preloaded": Scenario("replay", "first", f"{STEADY} --preloaded"),
    "correlated": Scenario("replay", "first", f"{STEADY} --profile correlated"),
    "realistic": Scenario("replay", "first", f"{STEADY} --profile realistic"),
    "wide": Scenario("replay", "wide", STEADY),
    "large": Scenario("replay", "large", "--nodes 3 --warm-up 40 --settle-s 1"),
    "one-core-130": Scenario("replay", "capacity", ONE_CORE, 4),
    "one-core-200": Scenario("replay", "capacity", f"{ONE_CORE} --speed 1.539", 4),
    "application": Scenario("replay", "application", "--nodes 2 --speed 0.5 --wakes 800 "
                            "--warm-up 60 --history-speed 2 --settle-s 2"),
    "application-pages": Scenario("replay", "application-pages",
                                  "--nodes 2 --wakes 60 --warm-up 10 --history-speed 8"),
}


def generate_workload(options: argparse.Namespace, name: str) -> None:
    output_directory = options.directory / "workloads" / name
    if (output_directory / "trace.jsonl").exists():
        return
    if name not in WORKLOADS:
        sys.exit(f"{output_directory} has no trace.jsonl; tools/README.md describes its format")
    output_directory.mkdir(parents=True, exist_ok=True)
    (options.directory / "workloads" / "templates").mkdir(exist_ok=True)
    (output_directory / "templates").unlink(missing_ok=True)
    (output_directory / "templates").symlink_to("../templates")
    subprocess.run([sys.executable, REPOSITORY / "tools/workload/generate.py", output_directory,
                    f"--seed={options.seed}", *WORKLOADS[name].split()],
                   check=True, stdout=subprocess.DEVNULL)
    if name in SCHEDULES:
        subprocess.run([sys.executable, REPOSITORY / "tools/workload/schedule.py", output_directory,
                        f"--seed={options.seed}", *SCHEDULES[name].split()], check=True)


def format_ms(value: float | None) -> str:
    return "inf" if value is None else f"{value:.0f}"


def get_latency_ms(sample: dict[str, Any]) -> float:
    is_answered = sample["verdict"] in ("correct", "unchecked")
    return float(sample["latency_ms"]) if is_answered else math.inf


def format_latencies(latencies: list[float]) -> str:
    """Returns "P50/P99", or "-" if `latencies` is empty."""
    return "/".join(format_ms(sorted(latencies)[math.ceil(quantile * len(latencies)) - 1])
                    for quantile in (0.5, 0.99)) if latencies else "-"


def format_failure_report(report: dict[str, Any]) -> str:
    """Returns p50/p99 for the first requests of each period, and for the failed nodes' writes.

    `recovery_s` is the time from the window's end to the last request that failed or took over 1 s.
    """
    samples = report["samples"]
    line = ""
    for name, pattern in (("before", "1.*first requests"), ("window", "2.*failed*first requests"),
                          ("after", "3.*failed*first requests"), ("writes", "2.*failed*writes"),
                          ("others", "*other tenants: first requests")):
        line += f"{name}=" + format_latencies([get_latency_ms(sample) for sample in samples
                                               if fnmatch(sample["series"], pattern)]) + " "
    verdicts = Counter(sample["verdict"] for sample in samples)
    last_time_ms = max((sample["start_ms"] for sample in samples if get_latency_ms(sample) > 1000),
                       default=0)
    recovery_s = max(last_time_ms / 1000 - FAILURE_TIME_S - FAILURE_WINDOW_S, 0)
    return (f"{line}errors={verdicts['error'] + verdicts['refused']} wrong={verdicts['wrong']} "
            f"recovery_s={recovery_s:.1f}")


def format_page_times(samples: list[dict[str, Any]]) -> str:
    """Returns p50/p99 for the pages of each template. A page ends with its tenant's last reply."""
    times: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for sample in samples:
        pages, name = times[sample["template_name"]], sample["database_name"]
        pages[name] = max(pages[name], get_latency_ms(sample))
    return "".join(f" {template_name}={format_latencies(list(pages.values()))}"
                   for template_name, pages in sorted(times.items()))


def format_report(report: dict[str, Any]) -> str:
    total, *groups = report["summaries"]
    failure_count = sum(sample["verdict"] != "correct" for sample in report["samples"])
    figures = report["figures"]
    line = (f"n={total['request_count']} p50={format_ms(total['p50_ms'])} "
            f"p99={format_ms(total['p99_ms'])} failed={failure_count} "
            f"requests={figures['store requests per wake']:.1f} "
            f"kB={figures['kB downloaded per wake']:.0f} "
            f"cpu={figures['ms of node CPU per wake']:.1f}")
    classes = [group for group in groups
               if (group["series"], group["grouping"]) == (total["series"], "class")]
    for group in sorted(classes, key=lambda group: -(group["p99_ms"] or math.inf))[:2]:
        line += f" {group['group']}={format_ms(group['p99_ms'])}"
    for group in groups:
        if (group["series"], group["grouping"]) == ("scans", "all"):
            line += f" slowest_scan={format_ms(group['max_ms'])}"
    if "preload: loaded databases" in figures:
        line += f" preloaded={figures['preload: loaded databases']:.0f}"
    return line


def run_lane(options: argparse.Namespace, names: list[str], cpus: list[int]) -> bool:
    """Runs the scenarios `names` in sequence. Returns whether all of them succeeded."""
    succeeded = True
    for name in names:
        scenario = SCENARIOS[name]
        output_directory = options.directory / options.label / name
        output_directory.mkdir(parents=True, exist_ok=True)
        report_path = output_directory / "report.json"
        report_path.unlink(missing_ok=True)
        # The stored format depends on the build, and a store serves one benchmark at a time.
        store_directory = options.directory / options.label / f"store-{names[0]}"
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus[:scenario.cpu_count])),
                   OWN_BIN_DIRECTORY / "coldpage-bench", scenario.subcommand,
                   options.directory / "workloads" / scenario.workload, "--tls",
                   "--data", store_directory, "--json", report_path,
                   *scenario.arguments.split()]
        if scenario.subcommand == "herd":
            command += ["--idle-s", str(options.idle_s)]
        if options.bin_dir:
            command += ["--bin-dir", options.bin_dir]
        environment = {**os.environ, "COLDPAGE_MASTER_KEY": MASTER_KEY if options.encrypt else ""}
        with open(output_directory / "output.txt", "w") as output:
            exit_code = subprocess.run(command, stdout=output, stderr=output,
                                       env=environment).returncode
        # A failure can leave a commit with an unknown outcome, and an outage refuses requests.
        succeeded &= exit_code == 0 or (scenario.subcommand == "node-loss" and report_path.exists()
                                        and '"verdict":"wrong"' not in report_path.read_text())
        if report_path.exists():
            report = json.loads(report_path.read_text())
            is_failure = scenario.subcommand == "node-loss"
            line = format_failure_report(report) if is_failure else format_report(report)
            if name.endswith("-pages"):
                line += format_page_times(report["samples"])
            print(name, line, flush=True)
        else:
            print(name, "failed:", (output_directory / "output.txt").read_text()[-300:], flush=True)
    return succeeded


def parse_lane(text: str) -> list[str]:
    for name in text.split(","):
        if name not in SCENARIOS:
            raise argparse.ArgumentTypeError(f"{name!r} is not one of {', '.join(SCENARIOS)}")
    return text.split(",")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog=f"Scenarios: {', '.join(SCENARIOS)}.")
    parser.add_argument("directory", type=Path, help="keeps workloads, stores and reports")
    parser.add_argument("lanes", type=parse_lane, nargs="+", metavar="SCENARIO[,SCENARIO...]",
                        help="each argument runs concurrently, on CPUs of its own")
    parser.add_argument("--bin-dir", type=Path, help="measure the coldpage of another build")
    parser.add_argument("--encrypt", action="store_true",
                        help="use a master key; each tenant then takes its full size in the store")
    parser.add_argument("--label", help="names the build's stores; default: own, or other")
    parser.add_argument("--seed", type=int, default=23, help="of workloads that do not exist yet")
    parser.add_argument("--idle-s", type=float, default=15, help="before each herd")
    parser.add_argument("--generate-only", action="store_true")
    options = parser.parse_args()
    options.label = options.label or ("other" if options.bin_dir else "own")
    options.label += "-encrypted" if options.encrypt else ""

    for names in options.lanes:
        for name in names:
            generate_workload(options, SCENARIOS[name].workload)
    if options.generate_only:
        return 0

    free_cpus = sorted(os.sched_getaffinity(0))
    lane_cpus = []
    for names in options.lanes:
        cpu_count = max(SCENARIOS[name].cpu_count for name in names)
        if cpu_count > len(free_cpus):
            parser.error(f"{','.join(names)} needs {cpu_count} CPUs, but {len(free_cpus)} are left")
        lane_cpus.append(free_cpus[:cpu_count])
        del free_cpus[:cpu_count]
    with ThreadPoolExecutor(len(options.lanes)) as executor:
        results = list(executor.map(lambda names, cpus: run_lane(options, names, cpus),
                                    options.lanes, lane_cpus))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
