#!/usr/bin/env python3
"""Prints where the time of each run went, as Markdown; README.md explains the tables.

The exit code is 1 after a wrong answer, a failed check of the promises, or a missing record.
"""

import argparse
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Callable, Iterable, Sequence

from fleet_config import read_fleet
from run_analysis import LATENESS_BOUNDS_MS, CaseRecords, RunAnalysis, compute_machine_end_times
from run_records import LATENESS_CAUSES
from wake_analysis import (PHASES, TailClassifier, Wake, compute_mean_activities,
                           compute_percentile)
from wake_limit import simulate_wakes

PERCENTS = (50, 90, 99, 100)
LISTED_MACHINE_COUNT = 5
LISTED_MESSAGE_COUNT = 15
SUMMARY_HEADER = ["Run", "Case", "Wakes", "p50", "p90", "p99", "Last", "Limit p50", "Limit p99",
                  "p99 / limit", "Main cause of the slowest 1%"]


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def format_cell(cell: object) -> str:
        if not isinstance(cell, float):
            return str(cell).replace("|", "/")
        return "" if math.isnan(cell) else f"{cell:.{0 if abs(cell) >= 20 else 1}f}"

    return "".join(f"| {' | '.join(map(format_cell, row))} |\n"
                   for row in [header, ["---"] * len(header), *rows])


def compute_percentiles(values: Iterable[float],
                        percents: Sequence[float] = PERCENTS) -> list[float]:
    ordered = sorted(values)
    return [float(compute_percentile(ordered, percent)) for percent in percents]


def group_wakes(wakes: Iterable[Wake], get_key: Callable[[Wake], str]) -> dict[str, list[Wake]]:
    groups = defaultdict(list)
    for wake in wakes:
        groups[get_key(wake)].append(wake)
    return dict(sorted(groups.items()))


class CaseReport:
    def __init__(self, analysis: RunAnalysis, records: CaseRecords) -> None:
        self.analysis = analysis
        self.records = records
        self.wakes = sorted(records.wakes, key=Wake.get_latency_ms)
        self.typical_wakes = self.select_wakes(40, 60)
        self.classifier = TailClassifier(self.typical_wakes)

    def select_wakes(self, low_percent: float, high_percent: float) -> list[Wake]:
        count = len(self.wakes)
        return self.wakes[int(count * low_percent / 100):math.ceil(count * high_percent / 100)]

    def build_summary_row(self) -> list[object]:
        latencies = compute_percentiles(map(Wake.get_latency_ms, self.wakes))
        # Scans are not in the percentiles, but their first two rounds use the link too.
        limits = compute_percentiles(simulate_wakes(
            [wake.sample["start_ms"] for wake in self.wakes + self.records.scans],
            self.analysis.fleet.get_shared_mb_per_s()), (50, 99))
        causes = Counter(map(self.classifier.classify_wake, self.select_wakes(99, 100)))
        return [self.analysis.run_name, self.records.case.name, len(self.wakes), *latencies,
                *limits, f"{latencies[2] / limits[1]:.2f}", causes.most_common(1)[0][0]]

    def format_groups(self) -> str:
        groups = {"all": self.wakes, "scans": self.records.scans}
        if self.records.case.fault_start_s is not None:
            groups |= group_wakes(self.wakes, lambda wake: "tenants of " + (
                "failed nodes" if wake.is_on_failed_node else "other nodes"))
        groups |= group_wakes(self.wakes, lambda wake: wake.application)
        if self.records.case.load.scenario == "steady":
            groups |= group_wakes(self.wakes,
                                  lambda wake: f"{wake.application}: {wake.sample['query_class']}")
        latencies = {name: list(map(Wake.get_latency_ms, wakes)) for name, wakes in groups.items()}
        latencies["successful writes of failed nodes' tenants"] = (
            self.records.failed_node_write_times_ms)
        return format_table(["Requests", "Count", "p50", "p90", "p99", "Last"],
                            [[name, len(values), *compute_percentiles(values)]
                             for name, values in latencies.items() if values])

    def format_phases(self) -> str:
        header = ["Phase", "A wake: p50", "p90", "p99", "Last"]
        rows: list[list[object]] = [
            [phase, *compute_percentiles(wake.phase_times_ms[phase] for wake in self.wakes
                                         if wake.host)] for phase in PHASES]
        if self.records.is_herd():
            header += ["Finished on half of the machines", "On 90%", "On the last"]
            for phase, row in zip(PHASES, rows):
                row += compute_percentiles(compute_machine_end_times(self.wakes, phase),
                                           (50, 90, 100))
        missing_count = sum(not wake.host for wake in self.wakes)
        return format_table(header, rows) + (
            f"\n{missing_count} wakes have no record of a node.\n" if missing_count else "")

    def format_activities(self) -> str:
        means = [compute_mean_activities(self.select_wakes(*bounds))
                 for bounds in ((0, 90), (40, 60), (90, 100), (99, 100))]
        total_ms = sum(means[0].values()) or math.nan
        return format_table(
            ["Critical path", "Up to p90, %", "Mean ms: typical", "Slowest 10%", "Slowest 1%"],
            [[name, 100 * means[0][name] / total_ms, *(mean[name] for mean in means[1:])]
             for name in means[0] if any(mean[name] for mean in means)])

    def compute_machine_shares(self, host: str) -> list[float]:
        """Returns percentages of the machine's CPUs."""
        totals = defaultdict(float, self.analysis.sum_cpu_samples(self.records, host))
        capacity_ms = totals["elapsed"] * self.analysis.machines[host].description["cpu_count"]
        program_cpu_ms, program_wait_ms = (
            sum(totals[f"{kind}_{name}"] for kind in ("node", "bench", "checker"))
            for name in ("cpu", "wait"))
        return [100 * time_ms / (capacity_ms or math.nan) for time_ms in (
            *(totals[state] for state in ("computing", "network", "iowait", "steal", "idle")),
            program_cpu_ms, totals["rig_cpu"], totals["sampler_cpu"], program_wait_ms,
            totals["rig_wait"])]

    def format_machines(self) -> str:
        shares = {host: self.compute_machine_shares(host)
                  for host, machine in self.analysis.machines.items() if machine.cpu_samples}
        rows: list[list[object]] = []
        for role, hosts in self.analysis.fleet.hosts.items():
            columns = list(zip(*(shares[host] for host in hosts
                                 if host in shares and not math.isnan(shares[host][0]))))
            if columns:
                rows.append([f"{role}: mean", *(sum(column) / len(column) for column in columns)])
            if columns and len(hosts) > 1:
                rows.append([f"{role}: maximum", *map(max, columns)])
        tail = self.select_wakes(90, 100)
        tail_counts = Counter(wake.host for wake in tail if wake.host in shares)
        rows += [[f"{host}, with {count} of the slowest {len(tail)}", *shares[host]]
                 for host, count in tail_counts.most_common(LISTED_MACHINE_COUNT)]
        return format_table(["% of the machine's CPUs", "Computing", "Sending", "Disk", "Steal",
                             "Idle", "CPU: nodes or clients", "Rig", "Sampler",
                             "Run queue: nodes or clients", "Rig"], rows)

    def format_tail_causes(self) -> str:
        counts = [Counter(map(self.classifier.classify_wake, self.select_wakes(percent, 100)))
                  for percent in (90, 99)]
        return format_table(["Why the last were last", "Slowest 10%", "Slowest 1%"],
                            [[cause, count, counts[1][cause]]
                             for cause, count in counts[0].most_common()])

    def format_store(self) -> str:
        records = self.records
        seconds = (records.end_ms - records.start_ms) / 1000
        distributions: dict[str, list[float]] = {
            "Copies of a fetch": [count for wake in self.wakes for count in wake.copy_counts],
            "Connection wait": [time for wake in self.wakes for time in wake.connection_waits_ms],
            "First byte": [time for wake in self.wakes for time in wake.first_byte_times_ms],
            "Age of the coordinator's counts": records.count_ages_ms}
        sent_mb = records.byte_count / 1e6
        return "\n".join([
            f"In {seconds:g} s, the store had {records.request_count} requests, of which "
            f"{records.new_connection_count} were the first of a connection. It sent "
            f"{sent_mb:.0f} MB, which needs "
            f"{sent_mb / self.analysis.fleet.get_shared_mb_per_s():.2f} s of its link.\n",
            format_table(["Store", "p50", "p90", "p99", "Last"],
                         [[name, *compute_percentiles(values)]
                          for name, values in distributions.items() if values]),
            format_table(["Late replies", *(f"From {bound} ms" for bound in LATENESS_BOUNDS_MS)],
                         [[cause, *(records.late_counts[cause, bound]
                                    for bound in LATENESS_BOUNDS_MS)]
                          for cause in LATENESS_CAUSES])])

    def format_sections(self) -> str:
        return "\n".join([f"### {self.analysis.run_name}: {self.records.case.name}\n",
                          self.format_groups(), self.format_phases(), self.format_activities(),
                          self.format_machines(), self.format_tail_causes(), self.format_store()])


def find_problems(analysis: RunAnalysis) -> list[str]:
    problems = [f"no records of {host}" for host in analysis.missing_hosts]
    if analysis.verdict_counts["wrong"]:
        problems.append(f"{analysis.verdict_counts['wrong']} wrong answers")
    if analysis.run.has_fault() and not analysis.has_passed_checker():
        problems.append("the check of the promises has not passed; see checker.log")
    return [f"{analysis.run_name}: {problem}" for problem in problems]


def format_run(analysis: RunAnalysis) -> str:
    max_offset_ms = max((abs(offset) for offset in analysis.clock_offsets_ms.values()), default=0)
    sections = [f"## {analysis.run_name}\n\nBuild {analysis.run.build}. Answers: "
                + ", ".join(f"{count} {name}" for name, count in analysis.verdict_counts.items())
                + f". Node machines' clocks were within {max_offset_ms:.0f} ms of the clients'.\n"]
    sections += [f"Promises: {line}.\n" for machine in analysis.machines.values()
                 for line in machine.get_lines("checker.log")
                 if " operations, " in line or " violations" in line]
    failures = defaultdict(list)
    for sample in analysis.failed_samples:
        code = sample["problem"].partition(":")[2 if sample["problem"].startswith("HTTP") else 0]
        failures[sample["verdict"], sample["query_class"], code[:40]].append(sample)
    if failures:
        sections.append(format_table(
            ["Failure", "Class", "Count", "Sent from, s", "To", "First error"],
            [[verdict, query_class, len(samples),
              *(f"{select(sample['start_ms'] for sample in samples) / 1000:.2f}"
                for select in (min, max)), samples[0]["problem"][:200]]
             for (verdict, query_class, _), samples in failures.items()]))
    if analysis.message_counts:
        sections.append(format_table(["Nodes' most frequent messages", "Count"],
                                     analysis.message_counts.most_common(LISTED_MESSAGE_COUNT)))
    return "\n".join(sections)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("configuration", type=Path)
    parser.add_argument("directory", type=Path, help="has the runs' archives, at any depth")
    parser.add_argument("run_names", nargs="*", help="default: all that have an archive")
    args = parser.parse_args()
    fleet = read_fleet(args.configuration)
    summary_rows, sections, problems = [], [], []
    for run_name in args.run_names or fleet.runs:
        paths = {path.name.removeprefix(f"{run_name}.").removesuffix(".tar.xz"): path
                 for path in args.directory.rglob(f"{run_name}.*.tar.xz")}
        if not paths and not args.run_names:
            continue
        analysis = RunAnalysis(fleet, run_name, paths)
        reports = [CaseReport(analysis, records) for records in analysis.cases.values()
                   if records.wakes]
        summary_rows += [report.build_summary_row() for report in reports]
        sections += [format_run(analysis), *(report.format_sections() for report in reports)]
        problems += find_problems(analysis)
    if not summary_rows:
        problems.append(f"{args.directory} has no wakes")
    print(f"{len(fleet.get_node_urls())} nodes. Times are in ms.\n",
          *(f"**{problem}.**\n" for problem in problems),
          format_table(SUMMARY_HEADER, summary_rows), *sections, sep="\n", end="")
    sys.exit("\n".join(problems) or 0)


if __name__ == "__main__":
    main()
