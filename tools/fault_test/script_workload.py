"""Workers that send scripts, follow the documented retry, and leave streams open."""

import dataclasses
import itertools
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Sequence

from fault_test import schema
from fault_test.node_client import LoadBalancer, NodeClient
from fault_test.record import (OK, PARTIALLY_SAVED_CODE, RETRYABLE_CODES, Operation, Recorder,
                               RequestError)
from fault_test.schema import Tenants
from fault_test.script_client import FORMS, CliScriptClient, ScriptClient, Transaction
from fault_test.workload import (ERROR_BACKOFF_SECONDS, REQUESTS_BY_KIND, Runnable, make_statement,
                                 run_transaction)

MAX_ATTEMPT_COUNT = 3
MAX_TRANSACTION_COUNT = 4
MAX_AUTOCOMMIT_COUNT = 24
AUTOCOMMIT_PAUSE_SECONDS = 0.5
AUTOCOMMIT_WEIGHTS = {"write": 100.0, "large_write": 0.5, "read": 10}
MAX_CLAIM_DELAY_SECONDS = 0.1  # About the duration of a commit.
ABANDON_INTERVAL_SECONDS = 5.0
CLI_PAUSE_SECONDS = 1.0
TRANSACTION_WEIGHTS = {"write": 10.0, "batch_write": 2, "rolled_back_write": 1, "read": 3,
                       "locked_read": 5}
# The read can see queued commits, and its outcome must not be confused with the later commits'.
READ_BEFORE_COMMITS = ["locked_read", "write", "write"]

# After each of these, a tokenizer other than SQLite's could classify a write as a read.
WRITE_PREFIXES = (
    "\ufeff", "\f", "; ", "/* SELECT; */", "-- SELECT\r;\n", "/*/ SELECT */",
    "WITH source AS (SELECT ';--') ", "WITH source AS (SELECT 1)\n\ufeff",
    'WITH "select"([)select]) AS (VALUES (1))/**/', "with `a'`as(select 1),\u00e9 as(select 2)")


def choose_kinds() -> list[str]:
    if random.random() < 0.25:
        return READ_BEFORE_COMMITS
    return random.choices(list(TRANSACTION_WEIGHTS), list(TRANSACTION_WEIGHTS.values()),
                          k=random.randint(1, MAX_TRANSACTION_COUNT))


def choose_autocommit_kinds() -> list[str]:
    return random.choices(list(AUTOCOMMIT_WEIGHTS), list(AUTOCOMMIT_WEIGHTS.values()),
                          k=random.randint(2, MAX_AUTOCOMMIT_COUNT))


def make_script(tenant: str, form: str, kinds: Sequence[str]) -> list[Transaction]:
    prefix = random.choice(WRITE_PREFIXES) if random.random() < 0.5 else ""
    script = []
    for kind in kinds:
        operation = Operation(tenant, kind if kind == "rolled_back_write" else f"{form}_{kind}")
        statements = [make_statement(operation, name)
                      for names in REQUESTS_BY_KIND[kind] for name in names.split()]
        for statement in statements:
            statement.prefix = prefix if statement.name in ("append", "claim") else ""
        script.append(Transaction(operation, statements))
    return script


def make_retry(script: list[Transaction]) -> list[Transaction]:
    """Repeats all of `script` after a retryable code, and its unsaved part after a partial save."""
    codes = {transaction.operation.error_code for transaction in script}
    if codes.isdisjoint(RETRYABLE_CODES):
        script = [item for item in script
                  if PARTIALLY_SAVED_CODE in codes and item.operation.outcome != OK]
    return [Transaction(Operation(item.operation.tenant, item.operation.kind, item.operation.tokens,
                                  claim=item.operation.claim), item.statements) for item in script]


def run_script(recorder: Recorder, client: ScriptClient | CliScriptClient, form: str,
               script: list[Transaction]) -> None:
    """Follows the documented retry rules."""
    for _ in range(MAX_ATTEMPT_COUNT):
        script_id = uuid.uuid4().hex
        operations = [transaction.operation for transaction in script]
        for index, operation in enumerate(operations):
            operation.script_id, operation.script_index = script_id, index
            recorder.write_entry(operation)
        try:
            client.execute_script(form, script)
        except RequestError as error:
            for operation in operations:
                operation.set_error(error)
        end_time = time.time()
        for operation in operations:
            operation.end_time = end_time
            recorder.write_entry(operation)
        if any(operation.outcome != OK for operation in operations):
            client.abort(operations[-1])  # A failed sequence can leave a transaction open.
            time.sleep(ERROR_BACKOFF_SECONDS)
        if not (script := make_retry(script)):
            return


@dataclasses.dataclass
class ScriptWorker:
    balancer: LoadBalancer
    tenant: str
    pause_seconds: float = 0.0
    choose_kinds: Callable[[], list[str]] = choose_kinds

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        client = ScriptClient(self.balancer)
        while not stop_event.wait(random.uniform(0, 2 * self.pause_seconds)):
            self.run_stream(recorder, client)

    def run_stream(self, recorder: Recorder, client: ScriptClient) -> None:
        """Runs up to three scripts on a new stream, and leaves some streams open."""
        client.baton = None
        is_left_open = random.random() < 0.1
        forms = [*random.choices(FORMS, k=random.randint(0, 2)),
                 random.choice([form for form in FORMS if is_left_open or form != "cursor"])]
        for index, form in enumerate(forms):
            client.stores_sql = form != "cursor" and not is_left_open and random.random() < 0.3
            client.closes_stream = index == len(forms) - 1 and not is_left_open
            run_script(recorder, client, form, make_script(self.tenant, form, self.choose_kinds()))


@dataclasses.dataclass
class CliScriptWorker:
    client: CliScriptClient
    tenants: list[str]

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        while not stop_event.wait(random.uniform(0, 2 * CLI_PAUSE_SECONDS)):
            script = make_script(random.choice(self.tenants), "cli", choose_kinds())
            run_script(recorder, self.client, "cli", script)


@dataclasses.dataclass
class ClaimWorker:
    """Races a script against an interactive transaction for one key of `claims`."""

    balancer: LoadBalancer
    tenant: str

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        script_client, competing_client = ScriptClient(self.balancer), NodeClient(self.balancer)
        with ThreadPoolExecutor(1) as executor:
            while not stop_event.is_set():
                form = random.choice(["sequence", "sequence", "pipeline", "batch"])
                script = make_script(self.tenant, form, ["write", "claim"])
                [key, _] = script[-1].operation.claim
                future = executor.submit(run_script, recorder, script_client, form, script)
                time.sleep(random.uniform(0, MAX_CLAIM_DELAY_SECONDS))
                run_transaction(recorder, competing_client, Operation(
                    self.tenant, "interactive_claim", claim=[key, schema.generate_token()]))
                future.result()


@dataclasses.dataclass
class AbandoningWorker:
    """Leaves write transactions open, which the node must roll back."""

    balancer: LoadBalancer
    tenants: list[str]

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        client = NodeClient(self.balancer)
        while not stop_event.wait(random.uniform(0, 2 * ABANDON_INTERVAL_SECONDS)):
            operation = Operation(random.choice(self.tenants), "abandoned_write")
            statements = [make_statement(operation, name) for name in ("begin", "append")]
            client.baton = None
            with recorder.record_operation(operation):
                client.execute(operation, statements, is_last=False)


def make_autocommit_workers(urls: Sequence[str], tenants: Tenants) -> list[ScriptWorker]:
    """The commits of these scripts share manifest writes, also with those of other clients."""
    balancer = LoadBalancer(urls)
    return [ScriptWorker(balancer, tenant, AUTOCOMMIT_PAUSE_SECONDS, choose_autocommit_kinds)
            for tenant in [*tenants.get_hot(), *tenants.get_plain()[-6:], *tenants.get_shared()]]


def make_script_workers(urls: Sequence[str], tenants: Tenants,
                        client_count: int) -> list[Runnable]:
    """Each script worker has one tenant, so that an unavailable tenant does not block them all."""
    balancer = LoadBalancer(urls)
    busy_tenants = list(itertools.islice(
        itertools.cycle([*tenants.get_hot(), *tenants.get_plain()[:9]]), client_count // 2))
    contested_tenants = [*tenants.get_shared(), *tenants.get_replaced()]
    return [
        *[ScriptWorker(balancer, tenant) for tenant in busy_tenants],
        *[ClaimWorker(balancer, tenant) for tenant in busy_tenants],
        *[ScriptWorker(balancer, tenant, 0.3) for tenant in contested_tenants],
        # An abandoned transaction blocks writers for 2 s, so these tenants have no timed probes.
        AbandoningWorker(balancer, contested_tenants),
    ]
