"""Transactions with savepoints and virtual tables, whose clients continue after every error.

Their tenants have no chain of tokens, so they are checked here instead of in the record.
"""

import contextlib
import json
import random
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Iterator, Sequence

from fault_test.local_clients import CliClient
from fault_test.node_client import LoadBalancer, NodeClient, convert_error, decode_values
from fault_test.observations import Violation
from fault_test.record import FAILED, OK, UNKNOWN, RequestError, Row
from support.hrana import Json, make_execute_request

INITIAL_ROW_COUNT = 20_000
MAX_STEP_COUNT = 5
MAX_PAUSE_SECONDS = 0.2
SCHEMA_SQL = f"""
    BEGIN;
    CREATE TABLE items(id INTEGER PRIMARY KEY, transaction_id, step, UNIQUE (transaction_id, step));
    CREATE VIRTUAL TABLE boxes USING rtree_i32(id, low, high);
    CREATE VIRTUAL TABLE search USING fts5(transaction_id);
    CREATE TRIGGER index_item AFTER INSERT ON items BEGIN
      INSERT INTO boxes VALUES (new.id, new.id * 7919 % 10007, new.id * 7919 % 10007);
      INSERT INTO search(rowid, transaction_id) VALUES (new.id, new.transaction_id);
    END;
    WITH series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {INITIAL_ROW_COUNT})
    INSERT INTO items SELECT n, 0, n FROM series;
    COMMIT"""
COUNT_SQL = """
    SELECT count(*), count(boxes.id), (SELECT count(*) FROM search('{0}'))
    FROM items LEFT JOIN boxes USING (id) WHERE transaction_id = {0}"""


@dataclass
class SavepointTransaction:
    id: int = field(default_factory=lambda: random.randrange(1, 2**53))
    outcome: str = FAILED
    # The acknowledged inserts that no acknowledged ROLLBACK TO has undone.
    expected_steps: set[int] = field(default_factory=set)
    replies: list[tuple[str, Row | str]] = field(default_factory=list)  # A string is an error code.

    def has_error(self) -> bool:
        return any(isinstance(reply, str) for _, reply in self.replies)

    def find_violations(self, tenant: str, saved_steps: set[int]) -> Iterator[Violation]:
        is_committed = self.outcome == OK or (self.outcome == UNKNOWN and bool(saved_steps))
        if saved_steps != (self.expected_steps if is_committed else set()):
            yield Violation("P1", tenant, f"saved_steps={saved_steps} after {self}")
        if any(isinstance(reply, list) and len(set(reply)) > 1 for _, reply in self.replies):
            yield Violation("P2", tenant, f"a virtual table differs from its table in {self}")


class ContinuingClient:
    """Uses Hrana 2, which reports no automatic rollback, and keeps its baton after an error."""

    def __init__(self, balancer: LoadBalancer, tenant: str) -> None:
        self.client = NodeClient(balancer)
        self.tenant = tenant
        self.transactions: list[SavepointTransaction] = []

    def send_request(self, request: Json) -> Json:
        baton = self.client.baton
        try:
            reply = json.loads(self.client.send_body(
                self.client.choose_url(), f"/db/{self.tenant}/v2/pipeline",
                {"requests": [request]}))
            baton = reply["baton"]
        finally:
            self.client.baton = baton
        [result] = reply["results"]
        if result["type"] == "error":
            raise convert_error(result["error"])
        return dict(result["response"])

    def run_statement(self, sql: str) -> str:
        """Adds the reply to the last transaction, and returns the outcome."""
        replies = self.transactions[-1].replies
        try:
            result = self.send_request(make_execute_request(sql))["result"]
        except RequestError as error:
            replies.append((sql, error.code))
            return UNKNOWN if error.is_unknown else FAILED
        replies.append((sql, decode_values(result)))
        return OK

    def run_step(self, transaction: SavepointTransaction, step: int) -> None:
        if has_savepoint := random.random() < 0.5:
            self.run_statement(f"SAVEPOINT step{step}")
        if self.run_statement(f"INSERT INTO items VALUES (NULL, {transaction.id}, {step})") == OK:
            transaction.expected_steps.add(step)
        if random.random() < 0.3:  # Each table has the id 1, so this statement fails.
            self.run_statement(f"INSERT OR {random.choice(['ABORT', 'FAIL', 'ROLLBACK'])} "
                               f"INTO {random.choice(['items', 'boxes'])} VALUES (1, 0, 0)")
        if has_savepoint and random.random() < 0.5:
            if self.run_statement(f"ROLLBACK TO step{step}") == OK:
                transaction.expected_steps.discard(step)
        if has_savepoint and random.random() < 0.5:
            self.run_statement(f"RELEASE step{step}")

    def run_transaction(self) -> None:
        self.transactions.append(transaction := SavepointTransaction())
        begin_sql, commit_sql = random.choice([("BEGIN", "COMMIT"), ("BEGIN IMMEDIATE", "COMMIT"),
                                               ("SAVEPOINT root", "RELEASE root")])
        if self.run_statement(begin_sql) != OK:
            return  # Each later statement would commit by itself.
        if commit_sql != "COMMIT" and random.random() < 0.5:
            self.run_statement("PRAGMA user_version = 1")
            self.run_statement("ROLLBACK TO root")
        for step in range(random.randint(1, MAX_STEP_COUNT)):
            self.run_step(transaction, step)
        self.run_statement(COUNT_SQL.format(transaction.id))
        transaction.outcome = self.run_statement(commit_sql)

    def run_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(random.uniform(0, MAX_PAUSE_SECONDS)):
            self.run_transaction()
            with contextlib.suppress(RequestError):
                self.send_request({"type": "close"})
            self.client.baton = None

    def audit_tenant(self, cli: CliClient) -> Iterator[Violation]:
        """Compares a cold read with every transaction."""
        try:
            lines = cli.run_command("sql", self.tenant, f"""
                PRAGMA integrity_check; {COUNT_SQL.format(0)};
                SELECT transaction_id, step FROM items JOIN boxes USING (id)
                WHERE transaction_id > 0""").splitlines()
        except RequestError as error:
            lines = [str(error)]
        if lines[:2] != ["ok", "|".join([str(INITIAL_ROW_COUNT)] * 3)]:
            yield Violation("P1", self.tenant, f"the audit of the initial rows returns {lines[:2]}")
            return
        saved_steps = defaultdict(set)
        for transaction_id, step in (map(int, line.split("|")) for line in lines[2:]):
            saved_steps[transaction_id].add(step)
        for transaction in self.transactions:
            yield from transaction.find_violations(self.tenant, saved_steps[transaction.id])


@contextlib.contextmanager
def run_savepoint_clients(cli: CliClient, urls: Sequence[str],
                          tenants: Sequence[str]) -> Iterator[list[Violation]]:
    """Creates `tenants`, and writes them during the block. Its end fills the yielded list."""
    balancer, stop_event = LoadBalancer(urls), threading.Event()
    clients = [ContinuingClient(balancer, tenant) for tenant in tenants]
    violations: list[Violation] = []
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(lambda name: cli.run_command("create", name), tenants))
        list(executor.map(lambda name: cli.run_command("sql", name, SCHEMA_SQL), tenants))
        futures = [executor.submit(client.run_until, stop_event) for client in clients]
        try:
            yield violations
        finally:
            stop_event.set()
    for future, client in zip(futures, clients):
        future.result()
        violations += client.audit_tenant(cli)
    counts = Counter(item.outcome + " after an error" * (item.outcome == OK and item.has_error())
                     for client in clients for item in client.transactions)
    print("Savepoint transactions:", ", ".join(f"{name} {counts[name]}" for name in sorted(counts)))
    if not counts.keys() - {FAILED, UNKNOWN}:
        violations.append(Violation("coverage", "", "no savepoint transaction has committed"))
