"""A burst of clients on cold nodes with low limits. Refusals are allowed, wrong answers are not."""

import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_test.availability import TARGET_SECONDS_BY_KIND
from fault_test.node_client import LoadBalancer, NodeClient
from fault_test.record import OK, Operation, Recorder
from fault_test.testbed import Testbed
from fault_test.workload import ERROR_BACKOFF_SECONDS, run_transaction

# Such a node runs 256 requests at a time.
LIMIT_ARGUMENTS = ["--threads", "1", "--memory-limit", "256MiB"]
CLIENT_COUNT_PER_TENANT = 28
KINDS = ["scan", "write", "read", "batch_write", "scan", "interactive_read", "large_write"]


def run_burst(testbed: Testbed, recorder: Recorder, tenants: list[str], duration_seconds: float,
              checks_recovery: bool) -> tuple[dict[str, int], list[str]]:
    """Returns event counts, and the tenants that accept no write soon after the burst."""
    with testbed.restart_nodes():
        for node in testbed.nodes:
            node.limit_arguments = LIMIT_ARGUMENTS
            shutil.rmtree(node.cache_directory)
    urls = testbed.get_urls()
    balancers = [LoadBalancer(urls), LoadBalancer(urls[:1])]
    client_count = CLIENT_COUNT_PER_TENANT * len(tenants)
    barrier = threading.Barrier(client_count)

    def run_client(index: int) -> list[str]:
        client = NodeClient(balancers[index % 4 > 0])  # Three in four use one node.
        results: list[str] = []
        barrier.wait()
        end_time = time.monotonic() + duration_seconds
        while time.monotonic() < end_time:
            operation = Operation(tenants[index // CLIENT_COUNT_PER_TENANT],
                                  KINDS[(index + len(results)) % len(KINDS)])
            if not run_transaction(recorder, client, operation):
                time.sleep(ERROR_BACKOFF_SECONDS)
            results.append(operation.error_code or OK)
        return results

    def is_served(tenant: str) -> bool:
        deadline = time.monotonic() + TARGET_SECONDS_BY_KIND["write"]
        while (not run_transaction(recorder, NodeClient(balancers[0]), Operation(tenant, "write"))
               and time.monotonic() < deadline):
            time.sleep(ERROR_BACKOFF_SECONDS)
        return time.monotonic() < deadline

    with ThreadPoolExecutor(client_count) as executor:
        counts = Counter(result for results in executor.map(run_client, range(client_count))
                         for result in results)
        served = executor.map(is_served, tenants if checks_recovery else [])
        return ({"burst_successes": counts[OK], "burst_refusals": counts["OVERLOADED"]},
                [tenant for tenant, is_successful in zip(tenants, served) if not is_successful])
