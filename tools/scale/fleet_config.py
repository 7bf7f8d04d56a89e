"""The configuration file of a fleet, and the timeline of a run; see README.md."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

FULL_NODE_COUNT = 200  # The amounts below are for this fleet, and scale with the node count.
FULL_SHARED_MB_PER_S = 5000
ZONE_COUNT = 3
ACTIVE_START_S = 130  # Each active tenant sends its first request within 120 s.
IDLE_S = 15  # Before each case.
FAULT_DELAY_S = 5  # From the start of a case.
FAULT_DURATION_S = 22
FAULT_WINDOW_S = 15  # The measured time after the start of a fault.
RECOVERY_S = 30  # After the end of a fault, before the idle time of another case.
HERD_DELAY_S = 1  # From the start of a fault.
SCAN_DURATION_S = 10  # After a herd.


class Load(NamedTuple):
    scenario: str  # Of tools/workload/schedule.py.
    tenant_count: int
    duration_s: int


CASE_LOADS = {"steady": Load("steady", 2250, 30), "peak": Load("steady", 10_000, 20),
              "herd": Load("herd", 1500, 0), "double_herd": Load("herd", 3000, 0),
              "quadruple_herd": Load("herd", 6000, 0), "octuple_herd": Load("herd", 12_000, 0),
              "zone_loss": Load("sessions", 1500, FAULT_DELAY_S + FAULT_WINDOW_S),
              "herd_in_zone_loss": Load("herd", 1500, 0)}


class Case(NamedTuple):
    """Its times are seconds since the start of the run."""
    name: str
    load: Load
    start_s: int  # Of `load`.
    fault_start_s: int | None
    fault_end_s: int | None
    end_s: int


@dataclass
class Run:
    build: str
    cases: list[str]
    trace_seed: str = ""
    active_tenant_count: int = 0  # For FULL_NODE_COUNT nodes.
    # Indexes into the CPUs of a node machine. Empty for all.
    node_cpus: list[int] = field(default_factory=list)
    gateway_cpus: list[int] = field(default_factory=list)
    node_arguments: list[str] = field(default_factory=list)
    fault: str = "pause"  # Or "kill", or "external" if the operator applies it.
    failed_zone: int = 0

    def __post_init__(self) -> None:
        if not set(self.cases) <= set(CASE_LOADS) or len(set(self.cases)) < len(self.cases):
            raise ValueError(f"cases {self.cases} must be distinct names of {list(CASE_LOADS)}")
        if self.fault not in ("pause", "kill", "external"):
            raise ValueError(f"fault {self.fault!r} is not pause, kill or external")
        if self.fault == "kill" and any("zone_loss" in name for name in self.cases[:-1]):
            raise ValueError(f"with fault 'kill', only the last of {self.cases} can lose a zone")

    def has_fault(self) -> bool:
        return any("zone_loss" in name for name in self.cases)


@dataclass
class Fleet:
    state_directory: str
    template_directory: str
    tools_directory: str  # The build directory of the rigs and the load generator.
    builds: dict[str, str]  # Build directories by name.
    hosts: dict[str, list[str]]  # By role: coordinator, shard, load, checker and node.
    runs: dict[str, Run]
    # The largest template of each application in MB. Applications have equal shares of the tenants.
    applications: dict[str, int] = field(default_factory=lambda: {"crm": 2000, "suite-uuid": 600})
    template_seed: int = 1
    nodes_per_machine: int = 2
    first_port: int = 8000  # Of the machine's rig. Its nodes have the next ones.
    warm_up_count: int = 200  # Of each load machine.
    time_scale: float = 1  # Shortens the timeline for a test. Rates stay the same.

    def get_role(self, host: str) -> str:
        roles = [role for role, hosts in self.hosts.items() if host in hosts]
        if len(roles) != 1:
            raise ValueError(f"host {host!r} has the roles {roles}, expected exactly one")
        return roles[0]

    def get_rig_urls(self, role: str) -> list[str]:
        return [f"http://{host}:{self.first_port}" for host in self.hosts[role]]

    def get_node_ports(self) -> range:
        return range(self.first_port + 1, self.first_port + 1 + self.nodes_per_machine)

    def get_node_urls(self, excluded_zone: int | None = None) -> list[str]:
        return [f"http://{host}:{port}" for host in self.hosts["node"]
                if self.get_zone(host) != excluded_zone for port in self.get_node_ports()]

    def get_zone(self, host: str) -> int:
        return self.hosts["node"].index(host) * ZONE_COUNT // len(self.hosts["node"])

    def get_size_ratio(self) -> float:
        return len(self.get_node_urls()) / FULL_NODE_COUNT

    def get_shared_mb_per_s(self) -> float:
        return FULL_SHARED_MB_PER_S * self.get_size_ratio()

    def scale_time(self, seconds: int) -> int:
        return max(round(seconds * self.time_scale), min(seconds, 1))

    def build_timeline(self, run: Run) -> list[Case]:
        cases = []
        time_s = self.scale_time(ACTIVE_START_S - IDLE_S) if run.active_tenant_count else 0
        for name in run.cases:
            load = CASE_LOADS[name]
            duration_s = self.scale_time(load.duration_s)
            ratio = self.get_size_ratio() * (duration_s / load.duration_s if duration_s else 1)
            start_s = time_s + self.scale_time(IDLE_S)
            end_s = start_s + (duration_s or self.scale_time(SCAN_DURATION_S))
            time_s, fault_start_s, fault_end_s = end_s, None, None
            if "zone_loss" in name:
                fault_start_s = start_s + self.scale_time(FAULT_DELAY_S)
                end_s = fault_end_s = fault_start_s + self.scale_time(FAULT_DURATION_S)
                time_s = end_s + self.scale_time(RECOVERY_S)
                if load.scenario == "herd":
                    start_s = fault_start_s + HERD_DELAY_S
            load = Load(load.scenario, round(load.tenant_count * ratio), duration_s)
            cases.append(Case(name, load, start_s, fault_start_s, fault_end_s, end_s))
        return cases

    def compute_duration_s(self, run: Run) -> int:
        """Includes the time in which paused nodes return."""
        return self.build_timeline(run)[-1].end_s + self.scale_time(FAULT_DELAY_S)


def read_fleet(path: Path) -> Fleet:
    fields = json.loads(path.read_text())
    fleet = Fleet(**fields | {"runs": {name: Run(**run) for name, run in fields["runs"].items()}})
    for name, run in fleet.runs.items():
        if run.build not in fleet.builds:
            raise ValueError(f"run {name}: build {run.build!r} is not in {list(fleet.builds)}")
    return fleet


def format_node_id(run_name: str, host: str, port: int) -> str:
    """Each run has new ids, so that no node waits for the lease of an earlier process."""
    return f"{run_name}-{host}-{port}"
