"""Joins the records of all machines of one run, by case."""

import json
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fleet_config import FAULT_WINDOW_S, Case, Fleet, format_node_id
from run_records import MachineRecords, StoreRequest
from wake_analysis import Wake, compute_percentile

LATENESS_BOUNDS_MS = (2, 10, 50, 200)
# The reply and the log round the server's duration differently.
DURATION_TOLERANCE_MS = 0.01
CPU_WAIT_COUNTERS = ("node_wait", "rig_wait", "steal")
HERD_WINDOW_MS = 1000  # Of a herd's store requests.


@dataclass
class CaseRecords:
    case: Case
    start_ms: float  # Of the measured window, since the start of the run.
    end_ms: float
    wakes: list[Wake] = field(default_factory=list)
    scans: list[Wake] = field(default_factory=list)
    failed_node_write_times_ms: list[float] = field(default_factory=list)
    request_count: int = 0
    new_connection_count: int = 0
    byte_count: int = 0
    late_counts: Counter[tuple[str, int]] = field(default_factory=Counter)  # By cause and bound.
    count_ages_ms: list[float] = field(default_factory=list)

    def is_herd(self) -> bool:
        return self.case.load.scenario == "herd"

    def add_request(self, request: StoreRequest) -> None:
        self.request_count += 1
        self.new_connection_count += request.connection_age_ms > 0
        self.byte_count += request.byte_count
        if request.byte_count:
            self.count_ages_ms.append(request.count_age_ms)
        if bounds := [bound for bound in LATENESS_BOUNDS_MS if request.late_ms > bound]:
            self.late_counts[request.get_lateness_cause(), bounds[-1]] += 1


class RunAnalysis:
    def __init__(self, fleet: Fleet, run_name: str, archive_paths: dict[str, Path]) -> None:
        """`archive_paths` is by host."""
        self.fleet = fleet
        self.run_name = run_name
        self.run = fleet.runs[run_name]
        self.cases = {case.name: self.create_case_records(case)
                      for case in fleet.build_timeline(self.run)}
        self.failed_node_ids = {format_node_id(run_name, host, port) for host in fleet.hosts["node"]
                                if fleet.get_zone(host) == self.run.failed_zone
                                for port in fleet.get_node_ports()}
        self.machines: dict[str, MachineRecords] = {}
        self.missing_hosts = []
        self.start_ms = 0.0  # Unix time.
        self.clock_offsets_ms: dict[str, float] = defaultdict(float)  # From the load machines.
        self.verdict_counts: Counter[str] = Counter()
        self.failed_samples: list[dict[str, Any]] = []
        self.message_counts: Counter[str] = Counter()  # Of the nodes' warnings and errors.
        self.wakes_by_database: dict[str, Wake] = {}
        for role in ("load", "node", "shard", "coordinator", "checker"):
            for host in fleet.hosts.get(role, []):
                if host not in archive_paths:
                    self.missing_hosts.append(host)
                    continue
                machine = self.machines[host] = MachineRecords(archive_paths[host])
                if role == "load":
                    self.add_load_machine(host, machine)
                elif role == "node":
                    self.add_node_machine(host, machine)
                if role != "checker":
                    machine.texts.clear()  # Those of all machines would not fit in memory.

    def create_case_records(self, case: Case) -> CaseRecords:
        if case.load.scenario == "herd":
            return CaseRecords(case, 1000 * case.start_s, 1000 * case.start_s + HERD_WINDOW_MS)
        if case.fault_start_s is None:
            return CaseRecords(case, 1000 * case.start_s, 1000 * case.end_s)
        return CaseRecords(case, 1000 * case.fault_start_s,
                           1000 * (case.fault_start_s + self.fleet.scale_time(FAULT_WINDOW_S)))

    def add_load_machine(self, host: str, machine: MachineRecords) -> None:
        if "report.json" not in machine.texts:
            self.missing_hosts.append(host)
            return
        self.start_ms = 1000 * machine.description["start_time"]
        name_pattern = re.compile(rf"{re.escape(self.run_name)}-\d+-(\w+)\.([\w-]+)\.t\d+")
        for sample in json.loads(machine.texts["report.json"])["samples"]:
            self.verdict_counts[sample["verdict"]] += 1
            if sample["verdict"] not in ("correct", "unchecked"):
                self.failed_samples.append(sample)
            is_on_failed_node = sample["placement_node_id"] in self.failed_node_ids
            match = name_pattern.fullmatch(sample["database_name"])
            for records in self.cases.values():
                has_fault = records.case.fault_start_s is not None
                is_in_window = records.start_ms <= sample["start_ms"] < records.end_ms
                if (has_fault and is_in_window and is_on_failed_node
                        and sample["query_class"] == "write" and sample["verdict"] == "correct"):
                    records.failed_node_write_times_ms.append(sample["latency_ms"])
                if (match and match[1] == records.case.name and sample["series"] == "first requests"
                        and (is_in_window or not has_fault)):
                    wake = Wake(sample, match[2], has_fault and is_on_failed_node)
                    is_scan = sample["query_class"].startswith("scan")
                    (records.scans if is_scan else records.wakes).append(wake)
                    self.wakes_by_database[sample["database_name"]] = wake

    def add_node_machine(self, host: str, machine: MachineRecords) -> None:
        requests = machine.parse_requests()
        requests_by_database = defaultdict(list)
        for request in requests:
            requests_by_database[request.database].append(request)
        offsets_ms = []
        for record in machine.parse_node_logs():
            if record["message"] != "slow query":
                if record["level"] not in ("debug", "info") and not record["message"].startswith(
                        "listening on"):
                    text = re.sub(r"[\w.:/-]*\d[\w.:/-]*", "N", record["message"])
                    self.message_counts[f"{record['level']}: {text[:120]}"] += 1
                continue
            wake = self.wakes_by_database.get(record["database"])
            if not wake or wake.host or abs(
                    record["duration_ms"] - wake.sample["server_total_ms"]) > DURATION_TOLERANCE_MS:
                continue
            wake.add_server_record(host, record, requests_by_database[record["database"]])
            totals = machine.sum_cpu_samples(wake.server_start_ms, record["time_ms"])
            wake.cpu_wait_ms = sum(totals.get(name, 0) for name in CPU_WAIT_COUNTERS)
            forwarding_ms = wake.phase_times_ms["client and forwarding"]
            send_ms = self.start_ms + wake.sample["start_ms"] + wake.sample["send_lag_ms"]
            offsets_ms.append((forwarding_ms, wake.server_start_ms - send_ms - forwarding_ms / 2))
        if offsets_ms:  # As in NTP, the shortest round trip gives the best estimate.
            self.clock_offsets_ms[host] = min(offsets_ms)[1]
        for records in self.cases.values():
            start_ms = self.start_ms + self.clock_offsets_ms[host]
            for request in requests:
                if records.start_ms <= request.arrival_ms - start_ms < records.end_ms:
                    records.add_request(request)

    def sum_cpu_samples(self, records: CaseRecords, host: str) -> dict[str, float]:
        """Covers the measured window, or a herd until 90% of the machines have finished."""
        end_ms = records.end_ms
        if records.is_herd() and (end_times_ms := compute_machine_end_times(records.wakes, None)):
            end_ms = records.start_ms + compute_percentile(end_times_ms, 90)
        start_ms = self.start_ms + self.clock_offsets_ms.get(host, 0)
        return self.machines[host].sum_cpu_samples(start_ms + records.start_ms, start_ms + end_ms)

    def has_passed_checker(self) -> bool:
        return any("checker.passed" in machine.texts for machine in self.machines.values())


def compute_machine_end_times(wakes: list[Wake], last_phase: str | None) -> list[float]:
    """Returns the time at which each machine's wakes had all ended `last_phase`, or all phases."""
    end_times_ms: dict[str, float] = defaultdict(float)
    for wake in wakes:
        time_ms = 0.0
        for phase, phase_ms in wake.phase_times_ms.items():
            time_ms += phase_ms
            end_times_ms[wake.host] = max(end_times_ms[wake.host], time_ms)
            if phase == last_phase:
                break
    return list(end_times_ms.values())
