"""Schedules faults, and probes how soon the affected tenants are served again."""

import contextlib
import multiprocessing
import random
import subprocess
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Callable, ContextManager, Iterator, Sequence, TypeVar

from fault_test.faults import (LASTING_STORE_RULES, NODE_FAULTS, STORE_FAULTS, kill_all_nodes,
                               pause_process, terminate_node)
from fault_test.node_client import LoadBalancer, NodeClient, call_admin_api
from fault_test.owners import OwnerReader
from fault_test.record import STORE_RECOVERY_SUFFIX, Fault, Operation, Recorder
from fault_test.schema import Tenants
from fault_test.testbed import Node, Testbed
from fault_test.workload import run_transaction

PROBE_TIMEOUT_SECONDS = 60.0
PROBE_RETRY_SECONDS = 0.05
PROBED_TENANT_COUNT = 2
ISOLATED_FAULT_SECONDS = 5.0
LASTING_STORE_FAULT_SECONDS = 8.0
SETTLE_SECONDS = 3.0
OWNER_READ_SECONDS = 0.5  # The last part of SETTLE_SECONDS.
FAULT_INTERVAL_SECONDS = 0.85
MAX_OVERLAPPING_FAULT_COUNT = 64

Target = TypeVar("Target")


class LoadProcess:
    """A child that runs the `load` subcommand."""

    def __init__(self, start_process: Callable[[], "subprocess.Popen[str]"]) -> None:
        self.start_process = start_process
        self.process = start_process()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    @contextlib.contextmanager
    def restart_after_kill(self) -> Iterator[None]:
        if self.process.poll() is not None:
            raise RuntimeError(f"a load process exited with code {self.process.returncode}")
        self.kill()
        yield
        self.process = self.start_process()


class Injector:
    def __init__(self, testbed: Testbed, recorder: Recorder, tenants: Tenants, seed: int) -> None:
        self.testbed = testbed
        self.recorder = recorder
        self.tenants = tenants
        self.random = random.Random(seed)
        self.balancer = LoadBalancer(testbed.get_urls())
        url = testbed.get_urls()[0]
        # Hot tenants come first, so they are among the probed ones.
        self.placements = {tenant: call_admin_api(url, "GET", f"{tenant}/placement")["node_id"]
                           for tenant in [*tenants.get_hot(), *tenants.get_all()]}
        self.owner_reader = OwnerReader(testbed.rig.url)
        # In this process, the reader's threads would stall the peer proxies, which share the GIL.
        self.reader_process = testbed.stack.enter_context(
            ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        self.reader_process.submit(self.owner_reader.read_owners)  # Imports modules and keys.
        self.owners: dict[str, str] = {}

    def make_fault(self, kind: str, node: Node, is_isolated: bool) -> Fault:
        """A tenant that no node owns belongs to its placement node, which is its next owner."""
        owners = self.owners if is_isolated else {}
        return Fault(kind, node.url, is_isolated, [
            tenant for tenant, node_id in self.placements.items()
            if owners.get(tenant, node_id) == node.node_id])

    def wait_and_read_owners(self, wait_seconds: float) -> None:
        end_time = time.monotonic() + wait_seconds
        time.sleep(wait_seconds - OWNER_READ_SECONDS)
        self.owners = self.reader_process.submit(self.owner_reader.read_owners).result()
        time.sleep(max(0, end_time - time.monotonic()))

    def select_probed_tenants(self, fault: Fault) -> set[str]:
        """Returns tenants that the target owns, and tenants that are placed on it."""
        node_ids = [node.node_id for node in self.testbed.nodes if node.url == fault.target]
        placed = [tenant for tenant, node_id in self.placements.items() if node_id in node_ids]
        return {*(fault.affected_tenants or self.tenants.get_plain())[:PROBED_TENANT_COUNT],
                *placed[:PROBED_TENANT_COUNT]}

    def probe_tenant(self, fault: Fault, tenant: str, kind: str) -> None:
        client = NodeClient(self.balancer, excluded_url=fault.target)
        while (not run_transaction(self.recorder, client,
                                   Operation(tenant, kind, fault_id=fault.id))
               and time.time() < fault.start_time + PROBE_TIMEOUT_SECONDS):
            time.sleep(PROBE_RETRY_SECONDS)

    def run_fault(self, fault: Fault, cause: ContextManager[object], duration_seconds: float,
                  release_target: Callable[[], None] = lambda: None,
                  settle_seconds: float = 0, further_tenants: Sequence[str] = ()) -> None:
        tenants = {*self.select_probed_tenants(fault), *further_tenants}
        fault.start_time = time.time()
        with ThreadPoolExecutor(2 * len(tenants)) as executor:
            with cause:
                probes = [executor.submit(self.probe_tenant, fault, tenant, kind)
                          for tenant in tenants for kind in ("read", "write")]
                time.sleep(duration_seconds)
                for probe in probes if fault.is_isolated else []:
                    probe.result()  # The tenants must recover without the target.
            release_target()
            if settle_seconds:
                self.wait_and_read_owners(settle_seconds)
            fault.end_time = time.time()
            for probe in probes:
                probe.result()
        self.recorder.write_entry(fault)

    def run_isolated_faults(self, round_count: int) -> None:
        """Kills and pauses are timed without the proxies, which add delays."""
        for index, kind in enumerate(["kill", "pause"] * round_count):
            node = self.testbed.nodes[index % len(self.testbed.nodes)]
            self.run_fault(self.make_fault(kind, node, True),
                           NODE_FAULTS[kind].apply(self.testbed, node), ISOLATED_FAULT_SECONDS,
                           settle_seconds=SETTLE_SECONDS)
        for node in self.testbed.nodes:
            self.restart_node("terminate", node)
        for node in self.testbed.nodes:
            self.testbed.add_proxy(node)
            self.restart_node("terminate_new_url", node)

    def run_lasting_store_faults(self) -> None:
        """Probes from the start of each fault, and again from its end."""
        for kind, rule in LASTING_STORE_RULES.items():
            probe_after_end = partial(self.probe_store_recovery, kind)
            self.run_fault(Fault(kind), self.testbed.apply_store_rule(rule),
                           LASTING_STORE_FAULT_SECONDS, probe_after_end,
                           settle_seconds=SETTLE_SECONDS)

    def probe_store_recovery(self, kind: str) -> None:
        self.run_fault(Fault(kind + STORE_RECOVERY_SUFFIX), contextlib.nullcontext(), 0)

    def restart_node(self, kind: str, node: Node) -> None:
        """Probes from the signal, and again from the exit, when `node` can no longer answer."""
        probe_after_exit = partial(self.run_fault, self.make_fault(f"{kind}_exit", node, True),
                                   contextlib.nullcontext(), 0)
        self.run_fault(self.make_fault(kind, node, True),
                       terminate_node(self.testbed, node, probe_after_exit), 0,
                       settle_seconds=SETTLE_SECONDS)

    def replace_nodes(self, nodes: list[Node], executable: Path) -> None:
        """Restarts each of `nodes` with `executable`, after SIGTERM or SIGKILL."""
        for node in nodes:
            node.executable = executable
            kind = self.random.choice(["kill", "terminate"])
            self.run_fault(self.make_fault(kind, node, False),
                           NODE_FAULTS[kind].apply(self.testbed, node), 0,
                           settle_seconds=SETTLE_SECONDS)

    def restart_behind_proxies(self) -> None:
        self.run_fault(Fault("kill_all_nodes"), kill_all_nodes(self.testbed), 0)

    def generate_kinds(self) -> Iterator[str]:
        """Yields every kind once, in random order, before any is repeated."""
        while True:
            kinds = [*NODE_FAULTS, *STORE_FAULTS, "kill_extension", "pause_extension"]
            yield from self.random.sample(kinds, len(kinds))

    def run_overlapping_faults(self, fault_count: int, extensions: list[LoadProcess]) -> None:
        """Each process has one fault at a time, and at least one node has none."""
        free_nodes = list(self.testbed.nodes)
        free_extensions = list(extensions)
        futures: list[Future[None]] = []
        with ThreadPoolExecutor(MAX_OVERLAPPING_FAULT_COUNT) as executor:
            for _, kind in zip(range(fault_count), self.generate_kinds()):
                if kind in STORE_FAULTS:
                    futures.append(executor.submit(
                        self.run_fault, Fault(kind),
                        self.testbed.apply_store_rule(STORE_FAULTS[kind].rule),
                        self.random.uniform(0.5, STORE_FAULTS[kind].max_seconds)))
                elif kind in NODE_FAULTS:
                    node = self.take_target(free_nodes, 1, futures)
                    definition = NODE_FAULTS[kind]
                    futures.append(executor.submit(
                        self.run_fault, self.make_fault(kind, node, False),
                        definition.apply(self.testbed, node),
                        self.random.uniform(definition.min_seconds, definition.max_seconds),
                        partial(free_nodes.append, node)))
                else:
                    extension = self.take_target(free_extensions, 0, futures)
                    cause = (extension.restart_after_kill() if kind == "kill_extension"
                             else pause_process(extension.process))
                    futures.append(executor.submit(
                        self.run_fault, Fault(kind, affected_tenants=self.tenants.get_shared()),
                        cause, self.random.uniform(1, 7),
                        partial(free_extensions.append, extension)))
                time.sleep(FAULT_INTERVAL_SECONDS)
        for future in futures:
            future.result()

    def take_target(self, free_targets: list[Target], reserved_count: int,
                    futures: list[Future[None]]) -> Target:
        """Waits until more than `reserved_count` are free. Raises the error of a failed fault."""
        while len(free_targets) <= reserved_count:
            for future in filter(Future.done, futures):
                future.result()
            time.sleep(PROBE_RETRY_SECONDS)
        return free_targets.pop(int(self.random.random() * len(free_targets)))
