"""One whole run on this machine: store, nodes, load, faults, cleanup and audit."""

import argparse
import contextlib
import os
import secrets
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_test import audit
from fault_test.change_feed import FeedFollower
from fault_test.handovers import run_handovers
from fault_test.idle_phase import IdlePhase
from fault_test.injector import Injector, LoadProcess
from fault_test.key_rotations import KeyRotator
from fault_test.local_clients import CliClient
from fault_test.migrations import run_migrations
from fault_test.observations import Violation
from fault_test.overload import run_burst
from fault_test.partial_faults import PartialFaults
from fault_test.record import Recorder, RequestError
from fault_test.savepoint_workload import run_savepoint_clients
from fault_test.schema import Tenants
from fault_test.storage import check_storage
from fault_test.testbed import BUCKET, RETENTION_ARGUMENTS, Testbed

WARM_UP_SECONDS = 4.0
LOAD_STOP_TIMEOUT_SECONDS = 180.0
CLIENT_COUNT_PER_PROCESS = 80
SAVEPOINT_TENANT_COUNT = 4


class LocalRun:
    def __init__(self, stack: contextlib.ExitStack, arguments: argparse.Namespace) -> None:
        self.stack = stack
        self.arguments = arguments
        self.start_time = time.monotonic()
        self.tenants = Tenants(arguments.prefix, arguments.tenants)
        previous_directory = arguments.previous_build_directory
        self.starts_on_0_3_0 = bool(previous_directory) and CliClient(
            previous_directory).run_command("--version").startswith("coldpage 0.3.0")
        if self.starts_on_0_3_0 and arguments.encrypt:
            sys.exit("--encrypt requires release 0.4.0 or later in --previous-build-directory")
        self.recorder = Recorder(arguments.directory)
        self.cli = CliClient(arguments.build_directory)
        stack.callback(shutil.rmtree, arguments.directory / "caches", ignore_errors=True)
        self.testbed = Testbed(stack, arguments.build_directory, arguments.directory,
                               arguments.nodes)
        self.loads: list[LoadProcess] = []

    def print_phase(self, name: str) -> None:
        print(f"{time.monotonic() - self.start_time:4.0f} s, load average "
              f"{os.getloadavg()[0]:3.0f}: {name}")

    def start_load(self, *options: str, build_directory: Path | None = None) -> LoadProcess:
        arguments = self.arguments
        command = [sys.executable, "-m", "fault_test", "load", arguments.directory, "--prefix",
                   arguments.prefix, "--tenants", str(arguments.tenants), "--build-directory",
                   build_directory or arguments.build_directory, "--node",
                   *self.testbed.get_urls(), *options]
        log_file = self.stack.enter_context((arguments.directory / "load.log").open("ab"))
        self.loads.append(LoadProcess(
            lambda: subprocess.Popen(command, stderr=log_file, text=True)))
        self.stack.callback(self.loads[-1].kill)
        return self.loads[-1]

    def stop_loads(self) -> None:
        for load in self.loads:
            load.process.terminate()
        for load in self.loads:
            if (exit_code := load.process.wait(LOAD_STOP_TIMEOUT_SECONDS)) != 0:
                raise RuntimeError(f"a load process exited with code {exit_code}: see load.log")

    def run_upgrade_and_rollback(self, injector: Injector) -> None:
        for phase, directory in [("upgrade", self.arguments.build_directory),
                                 ("rollback", self.arguments.previous_build_directory)]:
            self.print_phase(phase)
            injector.replace_nodes(self.testbed.nodes, directory / "bin" / "coldpage")
        self.print_phase("second upgrade")

    def run_upgrade_from_0_3_0(self, injector: Injector) -> None:
        self.run_upgrade_and_rollback(injector)
        injector.replace_nodes(self.testbed.nodes, self.cli.executable)
        self.cli.run_command("upgrade", "--finalize")
        self.print_phase("finalized")

    def run_upgrade_from_0_4_0(self, injector: Injector,
                               extensions: list[LoadProcess]) -> list[Violation]:
        """The previous release's CLI and extension keep running until the load stops."""
        violations = []
        for role in ("local", "extension"):
            self.start_load("--role", role, build_directory=self.arguments.previous_build_directory)
        self.run_upgrade_and_rollback(injector)
        injector.replace_nodes(self.testbed.nodes[::2], self.cli.executable)
        self.print_phase("overlapping faults on nodes of both releases")
        injector.run_overlapping_faults(self.arguments.faults, extensions)
        if self.arguments.isolated_rounds:
            self.print_phase("partial faults on nodes of both releases")
            violations = PartialFaults(injector, has_previous_release=True).run_faults()
        injector.replace_nodes(self.testbed.nodes[1::2], self.cli.executable)
        self.print_phase("upgraded")
        return violations

    def start_roles(self, *roles: str) -> None:
        for role in roles:
            self.start_load("--role", role)

    def inject_faults(self) -> list[Violation]:
        arguments = self.arguments
        for first in range(0, arguments.clients, CLIENT_COUNT_PER_PROCESS):
            client_count = min(CLIENT_COUNT_PER_PROCESS, arguments.clients - first)
            self.start_load("--clients", str(client_count))
        self.start_load("--role", "scripts", "--clients", str(arguments.script_clients))
        injector = Injector(self.testbed, self.recorder, self.tenants, arguments.seed)
        self.start_roles("autocommit", "queued")
        phase_violations = []
        if arguments.isolated_rounds:
            time.sleep(WARM_UP_SECONDS)
            self.print_phase("isolated faults and rolling restarts")
            injector.run_isolated_faults(arguments.isolated_rounds)
            print(f"The peer proxies stalled for up to "
                  f"{self.testbed.network.max_stall_seconds:.2f} s")
            self.print_phase("lasting store faults")
            injector.run_lasting_store_faults()
            if not self.starts_on_0_3_0:  # That release has no handovers.
                self.print_phase("a slow node, and handovers")
                phase_violations += run_handovers(injector)
            if not arguments.previous_build_directory:
                self.print_phase("partial faults")
                phase_violations += PartialFaults(injector, has_previous_release=False).run_faults()
        self.print_phase("overlapping faults")
        injector.restart_behind_proxies()
        self.start_load("--role", "lifecycle", f"--retention={' '.join(RETENTION_ARGUMENTS)}")
        self.start_load("--role", "history")
        extensions = [self.start_load("--role", "local"),
                      self.start_load("--role", "local", "--lease-node-id", "embedded")]
        with run_migrations(self.testbed, arguments.build_directory, self.recorder,
                            self.tenants.get_migrated()):
            self.start_roles("websocket", "deletions", "extension", "extension")
            self.start_load("--role", "backup", "--backup-store", f"s3://{BUCKET}/backup")
            names = [f"{arguments.prefix}-savepoints-{index}"
                     for index in range(SAVEPOINT_TENANT_COUNT)]
            with run_savepoint_clients(self.cli, self.testbed.get_urls(), names) as violations:
                if self.starts_on_0_3_0:  # In that release, the failure of a key is not final.
                    self.run_upgrade_from_0_3_0(injector)
                self.start_roles("keyed")
                if arguments.previous_build_directory and not self.starts_on_0_3_0:
                    phase_violations += self.run_upgrade_from_0_4_0(injector, extensions)
                injector.run_overlapping_faults(arguments.faults, extensions)
        time.sleep(WARM_UP_SECONDS)
        self.stop_loads()
        return phase_violations + violations

    def prepare_idle_phase(self) -> IdlePhase:
        phase = IdlePhase(self.testbed, self.cli, self.recorder, self.tenants.get_idle(),
                          self.arguments.seed)
        phase.write_and_wait(self.arguments.idle_s)
        return phase

    def run_idle_and_overload_phases(self, phase: IdlePhase) -> list[Violation]:
        arguments, names = self.arguments, self.tenants.get_idle()
        self.print_phase("idle tenants")
        phase.run_rounds()
        self.print_phase("overload")
        counts, unavailable_tenants = run_burst(self.testbed, self.recorder, names,
                                                arguments.burst_s, not arguments.busy_machine)
        counts = {**phase.event_counts, **counts}
        print("Coverage:", ", ".join(f"{name} {count}" for name, count in counts.items()))
        # These count the files in which a tenant's row bytes are found.
        plain_counts = {name: counts.pop(name) for name in list(counts)
                        if arguments.encrypt and name.startswith("cache_files_before_")}
        return [*phase.violations,
                *(Violation("encryption", "", f"{name} is {count}")
                  for name, count in plain_counts.items() if count > 0),
                *(Violation("recovery", name, "is not served after the burst")
                  for name in unavailable_tenants),
                *(Violation("coverage", "", f"{name} is 0") for name, count in counts.items()
                  if count == 0 and not arguments.busy_machine)]

    def run_phases(self) -> list[Violation]:
        """Returns the violations that the record does not show."""
        self.print_phase("setup")
        setup_cli = CliClient(self.arguments.previous_build_directory
                              or self.arguments.build_directory)
        names = self.tenants.get_loaded()
        plain_names = names[::2] if self.arguments.encrypt else []
        audit.create_tenants(setup_cli, self.recorder, plain_names)
        if self.arguments.encrypt:
            os.environ["COLDPAGE_MASTER_KEY"] = secrets.token_hex(32)
        for node in self.testbed.nodes:
            node.executable = setup_cli.executable
            self.testbed.start_node(node)
        audit.create_tenants(setup_cli, self.recorder,
                             [name for name in names if name not in plain_names])
        rotator = self.arguments.encrypt and self.stack.enter_context(
            contextlib.closing(KeyRotator(self.cli, names)))
        follower = self.stack.enter_context(contextlib.closing(
            FeedFollower(self.cli, requires_finalization=self.starts_on_0_3_0)))
        violations = self.inject_faults()
        if rotator:
            violations += rotator.check_tenants(self.testbed.rig.url)
        self.print_phase("cleanup")
        executor = self.stack.enter_context(ThreadPoolExecutor(2))
        idle_phase = executor.submit(self.prepare_idle_phase)  # Waiting would extend the cleanup.
        feed_check = executor.submit(follower.check_tenants, self.tenants.get_loaded())
        try:
            violations += check_storage(self.testbed, self.cli, self.tenants)
        except RequestError as error:
            violations += [Violation("storage", "", f"a command failed without a fault: {error}")]
        violations += feed_check.result()
        follower.close()
        violations += self.run_idle_and_overload_phases(idle_phase.result())
        self.stack.callback(self.print_phase, "check")
        self.print_phase("audit")
        for node in self.testbed.nodes:
            node.kill()
        audit.audit_tenants(self.cli, self.recorder,
                            [*self.tenants.get_loaded(), *self.tenants.get_idle()])
        return violations + [Violation("crash", "", f"{node.node_id} exited with code {exit_code}")
                             for node in self.testbed.nodes
                             for exit_code in node.unexpected_exit_codes]
