"""A slow node hands its tenants over under the load, and receives them again after a restart."""

import contextlib
import time
from typing import Iterator

from fault_test.faults import slow_down_node
from fault_test.injector import SETTLE_SECONDS, Injector
from fault_test.observations import Violation
from fault_test.record import Fault
from fault_test.testbed import Node

HANDOVER_TIMEOUT_SECONDS = 40.0
METRIC_POLL_SECONDS = 0.5


@contextlib.contextmanager
def wait_for_handovers(node: Node, metric_name: str, expected_count: int,
                       violations: list[Violation]) -> Iterator[None]:
    """On exit, waits until the counter has increased by `expected_count` since the entry."""
    initial_count = node.read_metric(metric_name)
    deadline = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
    yield
    while (count := node.read_metric(metric_name) - initial_count) < expected_count:
        if time.monotonic() > deadline:
            if count == 0:
                violations.append(Violation("coverage", "", f"{metric_name} did not increase"))
            return
        time.sleep(METRIC_POLL_SECONDS)


def run_handovers(injector: Injector) -> list[Violation]:
    """Both are isolated faults. The second has no target, so no request may fail."""
    violations: list[Violation] = []
    node = injector.testbed.nodes[0]
    # The other tenants of the node can be idle, and are then released without a handover.
    expected_count = 1 + list(injector.placements.values()).count(node.node_id) // 3

    @contextlib.contextmanager
    def slow_down_until_handovers() -> Iterator[None]:
        with (slow_down_node(injector.testbed, node),
              wait_for_handovers(node, "coldpage_sent_handovers_total", expected_count,
                                 violations)):
            yield

    injector.run_fault(injector.make_fault("slow_node", node, True), slow_down_until_handovers(), 0,
                       settle_seconds=SETTLE_SECONDS)
    injector.restart_node("terminate", node)
    injector.run_fault(Fault("handover", is_isolated=True),
                       wait_for_handovers(node, "coldpage_received_handovers_total", expected_count,
                                          violations), 0, settle_seconds=SETTLE_SECONDS)
    return violations
