#!/usr/bin/python3
"""Runs `coldpage-bench replay --tls` for each variant of cold wakes; prints a table."""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

VARIANTS = {
    "default": "",
    "repeat": "--repeat --history-speed 4",
    "disk-cache": "--repeat --history-speed 4 --keep-disk-cache --node-arg=--no-learning",
    "correlated": "--profile correlated",
    "heavy-tail": "--profile heavy-tail",
    "floats": "--floats",
    "no-fleet-state": "--no-fleet-state",
    "no-join-index": "--node-arg=--no-join-index",
    "no-prefetch": "--node-arg=--prefetch=off --timeout-s 300",
    "no-learning": "--node-arg=--no-learning",
    "copies-1": "--node-arg=--max-copies=1",
    "copies-2": "--node-arg=--max-copies=2",
    "budget-10": "--node-arg=--request-budget=10",
    "budget-14": "--node-arg=--request-budget=14",
}
HEDGING_VARIANTS = ["copies-1", "budget-10", "copies-2", "budget-14", "default"]
FIGURE_NAMES = ["store requests per wake", "kB downloaded per wake", "kB uploaded per wake",
                "new store connections per wake", "ms of node CPU per wake"]


def run_variant(name: str, arguments: argparse.Namespace) -> Any:
    report_path = arguments.output_directory / f"{name}.json"
    with report_path.with_suffix(".txt").open("w") as log_file:
        subprocess.run([arguments.bench, "replay", arguments.workload, "--tls",
                        "--json", report_path, *VARIANTS[name].split(), *arguments.bench_arguments],
                       stdout=log_file, stderr=log_file, check=False)
    return json.loads(report_path.read_text())


def format_row(name: str, report: Any) -> str:
    summary = report["summaries"][0]
    # A percentile that falls on a failed request is null.
    values = [summary[key] or float("inf") for key in ("p50_ms", "p99_ms", "p99_server_cpu_ms")]
    values += [report["figures"][figure_name] for figure_name in FIGURE_NAMES]
    failure_count = sum(summary[key] for key in ("wrong_count", "error_count", "refusal_count"))
    return f"| {name} | {' | '.join(f'{value:.1f}' for value in values)} | {failure_count} |"


def plot_hedging(reports: dict[str, Any], plot_path: Path) -> None:
    from matplotlib import rc_context  # type: ignore[import]
    from matplotlib.figure import Figure  # type: ignore[import]

    figure = Figure(figsize=(6.4, 3.6), layout="tight")
    axes = figure.subplots()
    for name in HEDGING_VARIANTS:
        request_count = reports[name]["figures"][FIGURE_NAMES[0]]
        latencies_ms = [reports[name]["summaries"][0][key] for key in ("p50_ms", "p99_ms")]
        axes.plot([request_count] * 2, latencies_ms, "o-", label=name)
    axes.axhline(300, color="gray", linestyle="--")
    axes.set(xlabel="Store requests per wake", ylabel="First query, p50 to p99, ms")
    axes.update_datalim([(0, 0)])
    axes.autoscale()
    axes.grid(alpha=0.3)
    axes.legend(loc="lower left")
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(plot_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--bench", type=Path, default=Path("build/bin/coldpage-bench"))
    parser.add_argument("--variants", nargs="+", choices=list(VARIANTS), default=list(VARIANTS))
    parser.add_argument("--jobs", type=int, default=1, help="variants that run at the same time")
    parser.add_argument("--plot", type=Path, help="latency against requests; needs matplotlib")
    parser.add_argument("--bench-arguments", nargs=argparse.REMAINDER, default=[])
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {name: executor.submit(run_variant, name, arguments)
                   for name in arguments.variants}
    reports = {name: future.result() for name, future in futures.items()}
    print(f"| Variant | p50 ms | p99 ms | CPU p99 ms | {' | '.join(FIGURE_NAMES)} | Failures |")
    for name, report in reports.items():
        print(format_row(name, report))
    if arguments.plot:
        plot_hedging(reports, arguments.plot)


if __name__ == "__main__":
    main()
