"""Faults of one link, one kind of request or one role of a node. They run one at a time."""

import contextlib
import dataclasses
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import ContextManager, Iterator, Sequence

from fault_test.faults import LASTING_STORE_RULES, fail_link, kill_node, pause_process
from fault_test.injector import (ISOLATED_FAULT_SECONDS, LASTING_STORE_FAULT_SECONDS,
                                 PROBE_TIMEOUT_SECONDS, SETTLE_SECONDS, Injector)
from fault_test.node_client import NodeClient
from fault_test.observations import Violation
from fault_test.record import SLOW_STORE_KILL_KIND, STORE_RECOVERY_SUFFIX, Fault, Operation
from fault_test.schema import Statement
from fault_test.testbed import Node
from fault_test.workload import run_transaction
from support.hrana import Json, send_request
from support.processes import repeat_for

QUEUED_TRANSACTION_COUNT = 12
QUEUEING_SECONDS = 0.3
FAILED_LINK_SECONDS = 12.0
HEALTH_CHECK_SECONDS = 4.0
# Unlike `blackhole`, the removal of this rule closes no connection.
HUNG_WRITES_RULE: Json = {"action": "delay", "delay_ms": 60_000, "method": "PUT",
                          "key": "*/manifest"}
HUNG_WRITES_SECONDS = 17.0  # The timeout of a manifest write has reached its maximum by then.
REFUSED_WRITES_RULE: Json = {"action": "error", "status": 500, "method": "PUT"}


class SuspendedClient(NodeClient):
    """Sends every request to `url`, and waits for `resume_event` after each reply."""

    def __init__(self, injector: Injector, url: str, reply_event: threading.Event,
                 resume_event: threading.Event) -> None:
        super().__init__(injector.balancer)
        self.url = url
        self.reply_event = reply_event
        self.resume_event = resume_event

    def choose_url(self) -> str:
        return self.url

    def execute(self, operation: Operation, statements: Sequence[Statement], is_last: bool) -> None:
        super().execute(operation, statements, is_last)
        self.reply_event.set()
        self.resume_event.wait()


class PartialFaults:
    """The nodes must be behind the proxies.

    Release 0.4.0 misses the targets of these faults. With `has_previous_release`, each gets the
    target of an overlapping fault.
    """

    def __init__(self, injector: Injector, has_previous_release: bool) -> None:
        self.injector = injector
        self.testbed = injector.testbed
        self.has_previous_release = has_previous_release
        self.violations: list[Violation] = []

    def run_faults(self) -> list[Violation]:
        nodes = self.testbed.nodes
        self.injector.wait_and_read_owners(SETTLE_SECONDS)
        self.pause_entry_node(nodes[1])
        self.run_failed_link(nodes[-2], nodes[-1])
        self.kill_on_slow_store(nodes[2])
        self.run_store_fault("hung_writes", self.testbed.apply_store_rule(HUNG_WRITES_RULE),
                             HUNG_WRITES_SECONDS)
        self.run_store_fault("refused_writes", self.refuse_writes(), LASTING_STORE_FAULT_SECONDS)
        return self.violations

    def run_fault(self, fault: Fault, cause: ContextManager[object], duration_seconds: float,
                  settle_seconds: float = 0, further_tenants: Sequence[str] = ()) -> None:
        if self.has_previous_release:
            fault = dataclasses.replace(fault, kind=f"{fault.kind}_mixed", is_isolated=False)
        self.injector.run_fault(fault, cause, duration_seconds, settle_seconds=settle_seconds,
                                further_tenants=further_tenants)

    def pause_entry_node(self, node: Node) -> None:
        """One transaction through `node` has another node's writer lock, and the rest wait."""
        injector = self.injector
        fault = injector.make_fault("silent_entry_node", node, True)
        tenant = next(name for name in reversed(injector.tenants.get_plain())
                      if name not in fault.affected_tenants)
        reply_event, resume_event = threading.Event(), threading.Event()
        with ThreadPoolExecutor(QUEUED_TRANSACTION_COUNT) as executor:
            try:
                futures = [executor.submit(
                    run_transaction, injector.recorder,
                    SuspendedClient(injector, node.url, reply_event, resume_event),
                    Operation(tenant, "interactive_write"))
                    for _ in range(QUEUED_TRANSACTION_COUNT)]
                if not reply_event.wait(PROBE_TIMEOUT_SECONDS):
                    self.violations.append(Violation("coverage", tenant, "no BEGIN succeeded"))
                time.sleep(QUEUEING_SECONDS)
                self.run_fault(fault, pause_process(node.server.process), ISOLATED_FAULT_SECONDS,
                               SETTLE_SECONDS, [tenant])
            finally:
                resume_event.set()
        for future in futures:
            future.result()

    def run_failed_link(self, node: Node, peer: Node) -> None:
        """Only the two nodes' tenants may get errors, and only until both use relays."""
        tenants = [tenant for item in (node, peer)
                   for tenant in self.injector.make_fault("", item, True).affected_tenants]
        with contextlib.ExitStack() as stack:
            failures = stack.enter_context(fail_link(self.testbed, node, peer))
            self.run_fault(Fault("failed_link", is_isolated=True, affected_tenants=tenants),
                           contextlib.nullcontext(), ISOLATED_FAULT_SECONDS)
            # The exit of this cause repairs the link.
            self.run_fault(Fault("relayed_link", is_isolated=True), stack, FAILED_LINK_SECONDS,
                           SETTLE_SECONDS, [tenants[0], tenants[-1]])
        if not all(True in failure.is_held_by_link.values() for failure in failures):
            self.violations.append(Violation("coverage", "", "the failed link held no connection"))

    def kill_on_slow_store(self, node: Node) -> None:
        with self.testbed.apply_store_rule(LASTING_STORE_RULES["slow_store"]):
            self.injector.wait_and_read_owners(LASTING_STORE_FAULT_SECONDS)
            fault = self.injector.make_fault(SLOW_STORE_KILL_KIND, node, True)
            with kill_node(self.testbed, node):  # The tenants must recover without `node`.
                self.run_fault(dataclasses.replace(fault, is_isolated=False),
                               contextlib.nullcontext(), 0)
        time.sleep(SETTLE_SECONDS)

    def run_store_fault(self, kind: str, cause: ContextManager[None],
                        duration_seconds: float) -> None:
        """Probes from the start of the fault, and again from its end."""
        def probe_after_end() -> None:
            self.run_fault(Fault(kind + STORE_RECOVERY_SUFFIX), contextlib.nullcontext(), 0)

        self.injector.run_fault(Fault(kind), cause, duration_seconds, probe_after_end,
                                SETTLE_SECONDS)

    @contextlib.contextmanager
    def refuse_writes(self) -> Iterator[None]:
        """On exit, first checks that this fault of all nodes fails no node's /health."""
        with self.testbed.apply_store_rule(REFUSED_WRITES_RULE):
            yield
            node_ids = {node.node_id for _ in repeat_for(HEALTH_CHECK_SECONDS, interval_seconds=0.5)
                        for node in self.testbed.nodes
                        if send_request("GET", f"{node.url}/health").status != 200}
        if node_ids and not self.has_previous_release:
            self.violations.append(Violation(
                "health", "", f"{sorted(node_ids)} fail /health while the store refuses writes"))
