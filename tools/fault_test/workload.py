"""Transactions of every shape, and the closed-loop workers that run them."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Protocol, Sequence

from fault_test import schema
from fault_test.local_clients import CliClient, ExtensionClient
from fault_test.node_client import LoadBalancer, NodeClient
from fault_test.record import OK, Operation, Recorder, RequestError
from fault_test.schema import Statement, Tenants

ERROR_BACKOFF_SECONDS = 0.1
SLOW_READ_PAUSE_SECONDS = 0.7

# Each kind is a list of requests, and each request is a list of statement names.
REQUESTS_BY_KIND = {
    "write": ["append"],
    "large_write": ["append"],
    "batch_write": ["begin_immediate append read_last_commit append commit"],
    "conditional_write": ["begin_immediate require_even_position append commit"],
    "interactive_write": ["begin_immediate read_head", "append", "append read_head", "commit"],
    "upgraded_write": ["begin read_head", "append", "commit"],
    "queued_write": ["begin", "read_head", "append", "commit"],
    "rolled_back_write": ["begin_immediate append", "rollback"],
    "claim": ["claim"],
    "interactive_claim": ["begin", "claim commit"],
    "read": ["read_head"],
    "unbalanced_read": ["read_head"],
    "locked_read": ["begin_immediate read_head commit"],
    "interactive_read": ["begin read_head", "read_last_commit compare_payloads",
                         "read_head commit"],
    "scan": ["begin read_head scan_accounts compare_payloads commit"],
    "slow_scan": ["begin read_head", "scan_accounts", "compare_payloads read_last_commit commit"],
}
MIXED_WEIGHTS = {"write": 40, "large_write": 0.5, "batch_write": 8, "interactive_write": 4,
                 "upgraded_write": 2, "rolled_back_write": 1, "read": 30, "locked_read": 1,
                 "interactive_read": 8, "scan": 1, "slow_scan": 0.5}
HOT_WEIGHTS = {"write": 80, "large_write": 0.05, "batch_write": 10, "rolled_back_write": 0.2,
               "read": 15, "locked_read": 1, "interactive_read": 2, "scan": 0.2, "slow_scan": 0.1}
READ_WEIGHTS = {"read": 10.0, "interactive_read": 1}
CLI_WEIGHTS = {"write": 5.0, "large_write": 1, "batch_write": 2, "read": 2, "scan": 1}


class Client(Protocol):
    def execute(self, operation: Operation, statements: Sequence[Statement], is_last: bool) -> None:
        """Adds the request and its replies to `operation`, or raises RequestError."""

    def abort(self, operation: Operation) -> None:
        """Ends the transaction after an error."""


def make_statement(operation: Operation, name: str) -> Statement:
    if name == "claim":
        operation.claim = operation.claim or [schema.generate_token(), schema.generate_token()]
        return Statement(name, [*operation.claim])
    if name == "read_head" and operation.kind == "queued_write":
        # A node stops queueing a query that also begins many read-only transactions.
        return Statement(name, prefix="WITH queued AS (SELECT 1) ")
    if name != "append":
        return Statement(name)
    token = schema.generate_token()
    operation.tokens.append(token)
    is_large = operation.kind == "large_write"
    return Statement(name, [token, schema.get_amount(token),
                            schema.LARGE_PAYLOAD_BYTES if is_large else schema.SMALL_PAYLOAD_BYTES])


def run_transaction(recorder: Recorder, client: Client, operation: Operation) -> bool:
    """Runs a transaction of `operation.kind`, and returns whether it succeeded."""
    requests = [[make_statement(operation, name) for name in names.split()]
                for names in REQUESTS_BY_KIND[operation.kind]]
    with recorder.record_operation(operation):
        for statements in requests:
            is_last = statements is requests[-1]
            try:
                client.execute(operation, statements, is_last)
            except RequestError as error:
                error.is_unknown &= is_last  # COMMIT was not sent otherwise.
                client.abort(operation)
                raise
            if operation.kind == "slow_scan" and not is_last:
                time.sleep(SLOW_READ_PAUSE_SECONDS)
    return operation.outcome == OK


@dataclass
class Worker:
    make_client: Callable[[], Client]
    tenants: list[str]  # The tenant at index i is chosen with weight 1 / (i + 3).
    kind_weights: dict[str, float]
    pause_seconds: float = 0.0

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        client = self.make_client()
        tenant_weights = list(itertools.accumulate(
            1 / (index + 3) for index in range(len(self.tenants))))
        while not stop_event.is_set():
            [tenant] = random.choices(self.tenants, cum_weights=tenant_weights)
            [kind] = random.choices(list(self.kind_weights), list(self.kind_weights.values()))
            is_successful = run_transaction(recorder, client, Operation(tenant, kind))
            time.sleep(random.uniform(0, 2 * self.pause_seconds)
                       + (0 if is_successful else ERROR_BACKOFF_SECONDS))


def make_node_workers(urls: Sequence[str], tenants: Tenants, client_count: int) -> list[Worker]:
    """Half of `client_count` use the plain tenants and half the hot ones. A few more are added."""
    balancer = LoadBalancer(urls)

    def make_client() -> Client:
        return NodeClient(balancer)

    contested_tenants = [*tenants.get_shared(), *tenants.get_replaced()]
    return [
        *[Worker(make_client, tenants.get_plain(), MIXED_WEIGHTS)] * (client_count // 2),
        *[Worker(make_client, tenants.get_hot(), HOT_WEIGHTS)] * (client_count // 2),
        *[Worker(make_client, [tenant], MIXED_WEIGHTS, 0.1) for tenant in contested_tenants],
        # These also ask nodes that are paused, cut off or shutting down, which could be stale.
        *[Worker(lambda: NodeClient(balancer, ignores_health=True), names, {"unbalanced_read": 1},
                 0.02) for names in (tenants.get_hot(), tenants.get_plain(), contested_tenants)],
    ]


def make_queued_workers(urls: Sequence[str], tenants: Tenants) -> list[Worker]:
    balancer = LoadBalancer(urls)
    return [Worker(lambda: NodeClient(balancer), [tenant], {"queued_write": 1}, 0.05)
            for tenant in tenants.get_queued() * 3]


def make_local_workers(build_directory: Path, tenants: Tenants,
                       lease_node_id: str | None) -> list[Worker]:
    def make_client() -> Client:
        return ExtensionClient(build_directory, lease_node_id)

    names = [*tenants.get_shared(), tenants.get_replaced()[0]]
    return [*[Worker(make_client, names, MIXED_WEIGHTS, 0.3)] * 2,
            Worker(make_client, names, READ_WEIGHTS, 0.02),
            Worker(lambda: CliClient(build_directory), names, CLI_WEIGHTS, 0.5)]


class Runnable(Protocol):
    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        """Runs operations until `stop_event` is set."""


def run_workers(workers: Sequence[Runnable], recorder: Recorder,
                stop_event: threading.Event) -> None:
    with ThreadPoolExecutor(len(workers)) as executor:
        for future in [executor.submit(item.run_until, recorder, stop_event) for item in workers]:
            future.result()
