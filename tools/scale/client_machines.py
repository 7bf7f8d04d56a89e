"""The machines that send requests: the load generators, and the checker of the promises."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Sequence

from fleet_machine import TOOLS_DIRECTORY, GatewayMachine, sleep_until

TEMPLATE_MODIFICATION_TIME = 1_000_000_000
CHECKER_ROLES = ("nodes", "scripts", "keyed")
CHECKER_CLIENT_COUNT = 8
# The checker polls the health of each of its nodes, so it cannot use all of them.
CHECKER_NODE_COUNT = 24
CHECKER_TENANT_COUNT = 100  # For FULL_NODE_COUNT nodes.
CHECKER_LEAD_S = 3  # Before the first fault.


class ClientMachine(GatewayMachine):
    def start_command(self, arguments: Sequence[str | Path], build_name: str,
                      log_path: Path) -> subprocess.Popen[bytes]:
        environment = self.build_environment(build_name)
        environment["PYTHONPATH"] = os.pathsep.join(
            [str(TOOLS_DIRECTORY), str(TOOLS_DIRECTORY.parent / "tests"),
             *filter(None, [os.environ.get("PYTHONPATH")])])
        with open(log_path, "ab") as log:
            return subprocess.Popen(arguments, stdout=log, stderr=log, env=environment)

    def run_command(self, arguments: Sequence[str | Path], build_name: str, log_path: Path) -> None:
        require_success(self.start_command(arguments, build_name, log_path), log_path)


def require_success(process: subprocess.Popen[bytes], log_path: Path) -> None:
    if process.wait() != 0:
        sys.exit(f"{log_path.read_text()[-2000:]}\nexit code {process.returncode}; see {log_path}")


class LoadMachine(ClientMachine):
    def get_index(self) -> int:
        return self.fleet.hosts["load"].index(self.host)

    def create_workload_directory(self, name: str) -> Path:
        directory = self.directory / "workloads" / name
        if not directory.exists():
            directory.mkdir(parents=True)
            (directory / "templates").symlink_to(Path(self.fleet.template_directory).resolve())
        return directory

    def build_bench_command(self, executable: Path, step: str, workload_name: str, build_name: str,
                            *arguments: str) -> list[str | Path]:
        return [executable, step, self.create_workload_directory(workload_name),
                f"--store={self.build_environment(build_name)['COLDPAGE_STORE']}",
                f"--run-name={workload_name}-{self.get_index()}",
                f"--warm-up={self.fleet.warm_up_count}", *arguments]

    def fork_tenants(self, workload_name: str, build_name: str, log_path: Path) -> None:
        executable = Path(self.fleet.builds[build_name]).resolve() / "bin" / "coldpage-bench"
        self.run_command(self.build_bench_command(executable, "setup", workload_name, build_name),
                         build_name, log_path)

    def import_templates(self) -> None:
        """Every load machine generates the same templates, and the first imports them."""
        template_directory = Path(self.fleet.template_directory)
        template_directory.mkdir(parents=True, exist_ok=True)
        directory = self.create_workload_directory("templates")
        for application, max_size_mb in self.fleet.applications.items():
            subprocess.run([sys.executable, TOOLS_DIRECTORY / "workload" / "generate.py", directory,
                            f"--application={application}", f"--max-size-mb={max_size_mb}",
                            f"--seed={self.fleet.template_seed}", "--tenants=1"], check=True)
        paths = sorted(template_directory.glob("*.db"))
        for path in paths:  # The benchmark identifies a template by its path and this time.
            os.utime(path, (TEMPLATE_MODIFICATION_TIME, TEMPLATE_MODIFICATION_TIME))
        if self.get_index() > 0:
            return
        (directory / "tenants.jsonl").write_text("".join(
            json.dumps({"tenant": path.stem, "template": path.stem}) + "\n" for path in paths))
        (directory / "trace.jsonl").write_text(json.dumps(
            {"at_ms": 0, "tenant": paths[0].stem, "class": "constant", "first": False,
             "statements": [{"sql": "SELECT 1"}]}))
        for build_name in self.fleet.builds:
            self.fork_tenants("templates", build_name, directory / "log")

    def create_tenants(self, run_name: str) -> None:
        run = self.fleet.runs[run_name]
        duration_s = self.fleet.compute_duration_s(run)
        parts = [(case.name, case.load.scenario, case.load.tenant_count, case.start_s,
                  case.load.duration_s) for case in self.fleet.build_timeline(run)]
        parts.append(("active", "active",
                      round(run.active_tenant_count * self.fleet.get_size_ratio()), 0, duration_s))
        application_count = len(self.fleet.applications)
        share_count = application_count * len(self.fleet.hosts["load"])
        arguments = []
        for index, application in enumerate(self.fleet.applications):
            share_index = self.get_index() * application_count + index
            arguments += [f"{name}.{application}:{scenario}:"
                          f"{len(range(share_index, tenant_count, share_count))}:{start_s}:"
                          f"{part_duration_s}:{application}"
                          for name, scenario, tenant_count, start_s, part_duration_s in parts]
        directory = self.create_workload_directory(run_name)
        subprocess.run([sys.executable, TOOLS_DIRECTORY / "workload" / "schedule.py", directory,
                        f"--seed={self.fleet.template_seed}",
                        f"--trace-seed={run.trace_seed}-{self.get_index()}", *arguments],
                       check=True)
        # The longest sessions would outlast the run.
        trace_path = directory / "trace.jsonl"
        trace_path.write_text("".join(line for line in trace_path.read_text().splitlines(True)
                                      if json.loads(line)["at_ms"] < 1000 * duration_s))
        self.fork_tenants(run_name, run.build, self.get_run_directory(run_name) / "bench.log")

    def start_nodes(self, run_name: str) -> None:
        """Sends the warm-up wakes once the fleet is complete, and then drops the nodes' caches."""
        build_name = self.fleet.runs[run_name].build
        self.wait_for_members(run_name, self.fleet.get_node_urls())
        self.run_command(
            self.build_bench_command(self.get_tool_path("coldpage-bench"), "prepare", run_name,
                                     build_name, f"--node={','.join(self.fleet.get_node_urls())}",
                                     f"--settle-s={3 * self.fleet.time_scale}"),
            build_name, self.get_run_directory(run_name) / "bench.log")

    def measure_run(self, run_name: str, start_time: int) -> None:
        run = self.fleet.runs[run_name]
        directory = self.get_run_directory(run_name)
        entry_urls = self.fleet.get_node_urls(run.failed_zone if run.has_fault() else None)
        bench = self.start_command(
            self.build_bench_command(self.get_tool_path("coldpage-bench"), "replay", run_name,
                                     run.build, f"--node={','.join(entry_urls)}",
                                     f"--start-at={start_time}", "--no-reference-costs", "--brief",
                                     f"--json={directory / 'report.json'}"),
            run.build, directory / "bench.log")
        self.sample_run(run_name, start_time, {"bench": [bench.pid]},
                        lambda: bench.poll() is not None)
        require_success(bench, directory / "bench.log")
        print(*(line for line in (directory / "bench.log").read_text().splitlines()
                if re.match(r"\|count|\w+ requests\||.* lag, p99", line)), sep="\n")


class CheckerMachine(ClientMachine):
    """Runs the clients of tools/fault_test during a run's faults. One clock times all of them."""

    def build_checker_command(self, step: str, run_name: str, *arguments: str) -> list[str | Path]:
        command: list[str | Path] = [sys.executable, "-u", "-m", "fault_test", step,
                                     self.get_run_directory(run_name) / "operations", *arguments]
        if step == "check":
            return command
        tenant_count = max(round(CHECKER_TENANT_COUNT * self.fleet.get_size_ratio()), 2)
        build_directory = Path(self.fleet.builds[self.fleet.runs[run_name].build]).resolve()
        return [*command, f"--build-directory={build_directory}", f"--prefix={run_name}-checker",
                f"--tenants={tenant_count}"]

    def run_checker_step(self, step: str, run_name: str) -> None:
        self.run_command(self.build_checker_command(step, run_name),
                         self.fleet.runs[run_name].build,
                         self.get_run_directory(run_name) / "checker.log")

    def create_tenants(self, run_name: str) -> None:
        if self.fleet.runs[run_name].has_fault():
            self.run_checker_step("setup", run_name)

    def measure_run(self, run_name: str, start_time: int) -> None:
        run = self.fleet.runs[run_name]
        if not run.has_fault():
            return
        directory = self.get_run_directory(run_name)
        load_start_s = min(case.fault_start_s for case in self.fleet.build_timeline(run)
                           if case.fault_start_s is not None) - CHECKER_LEAD_S
        urls = self.fleet.get_node_urls()
        sleep_until(start_time + load_start_s)
        clients = [self.start_command(self.build_checker_command(
            "load", run_name, f"--role={role}", f"--clients={CHECKER_CLIENT_COUNT}",
            f"--duration-s={self.fleet.compute_duration_s(run) - load_start_s}", "--node",
            *urls[::max(len(urls) // CHECKER_NODE_COUNT, 1)]), run.build, directory / "checker.log")
            for role in CHECKER_ROLES]
        self.sample_run(run_name, start_time, {"checker": [client.pid for client in clients]})
        for client in clients:
            require_success(client, directory / "checker.log")
        self.run_checker_step("audit", run_name)
        self.run_checker_step("check", run_name)
        (directory / "checker.passed").touch()
        print(*(directory / "checker.log").read_text().splitlines()[-2:], sep="\n")
