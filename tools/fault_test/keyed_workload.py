"""Clients that repeat each write under its `Idempotency-Key`. Each attempt is one operation."""

import random
import threading
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Sequence

from fault_test import schema
from fault_test.key_checks import is_confirmation, is_final_failure
from fault_test.node_client import LoadBalancer, NodeClient
from fault_test.record import Operation, Recorder
from fault_test.workload import ERROR_BACKOFF_SECONDS, REQUESTS_BY_KIND, make_statement

KIND_WEIGHTS = {"write": 20, "batch_write": 10, "large_write": 1, "conditional_write": 6}
MAX_ATTEMPT_COUNT = 20
RETAINED_REQUEST_COUNT = 50  # For each worker. A database remembers 4,096 keys.
MEAN_PAUSE_SECONDS = 0.1
WORKER_COUNT_PER_TENANT = 3


class KeyedRequest:
    """One transaction, whose body is the same in every attempt."""

    def __init__(self, tenant: str, kind: str, key: str) -> None:
        self.key = key
        self.template = Operation(tenant, kind)
        [names] = REQUESTS_BY_KIND[kind]
        self.statements = [make_statement(self.template, name) for name in names.split()]

    def send_attempt(self, recorder: Recorder, client: NodeClient, kind: str) -> bool:
        """Returns whether the reply says that the request is saved, or never will be."""
        attempt = Operation(self.template.tenant, kind, self.template.tokens,
                            idempotency_key=self.key)
        client.headers["Idempotency-Key"] = self.key
        with recorder.record_operation(attempt):
            client.execute(attempt, self.statements, is_last=True)
        return is_confirmation(attempt) or is_final_failure(attempt)


@dataclass
class KeyedWorker:
    balancer: LoadBalancer
    tenant: str

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        generator = random.Random()
        client = NodeClient(self.balancer)
        concurrent_client = NodeClient(self.balancer, ignores_health=True)
        requests: deque[KeyedRequest] = deque(maxlen=RETAINED_REQUEST_COUNT)

        def send_duplicate(request: KeyedRequest, sender: NodeClient, kind: str) -> None:
            if generator.random() < 0.25:
                request, kind = KeyedRequest(self.tenant, "write", request.key), "keyed_other_body"
            request.send_attempt(recorder, sender, kind)

        with ThreadPoolExecutor(1) as executor:
            while not stop_event.wait(generator.uniform(0, 2 * MEAN_PAUSE_SECONDS)):
                [kind] = generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
                request = KeyedRequest(self.tenant, kind, schema.generate_token())
                requests.append(request)
                duplicate = (executor.submit(send_duplicate, request, concurrent_client,
                                             "keyed_concurrent")
                             if generator.random() < 0.3 else None)
                # The concurrent request can commit another body, and then no retry succeeds.
                for index in range(2 if duplicate else MAX_ATTEMPT_COUNT):
                    if (request.send_attempt(recorder, client,
                                             "keyed_retry" if index else "keyed_write")
                            or stop_event.wait(ERROR_BACKOFF_SECONDS)):
                        break
                if duplicate:
                    duplicate.result()
                if generator.random() < 0.5:
                    send_duplicate(generator.choice(requests), client, "keyed_repetition")


def make_keyed_workers(urls: Sequence[str], tenants: schema.Tenants) -> list[KeyedWorker]:
    balancer = LoadBalancer(urls)
    return [KeyedWorker(balancer, name) for name in tenants.get_keyed() * WORKER_COUNT_PER_TENANT]
