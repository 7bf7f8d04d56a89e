"""Runs `sql --all` on a second store, during outages that last longer than the CLI's retries."""

import contextlib
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

from fault_test import audit, schema
from fault_test.local_clients import UNKNOWN_OUTCOME_EXIT_CODE, CliClient
from fault_test.record import Operation, Recorder, RequestError
from fault_test.testbed import BUCKET, Testbed
from fault_test.workload import make_statement

STORE_PREFIX = "migrations"
MAX_OUTAGE_INTERVAL_SECONDS = 8.0
POLL_INTERVAL_SECONDS = 0.1
SAVED_PATTERN = re.compile(r"(\S+): PARTIALLY_SAVED: a migration was saved after an unknown")
# Manifest writes apply, but their writer can learn that neither from the reply nor from a read.
OUTAGE_RULES = [{"action": action, "method": method, "status": 500,
                 "key": f"{STORE_PREFIX}/*/manifest"}
                for action, method in (("error", "GET"), ("error_after_write", "PUT"))]


class MigrationLoad:
    def __init__(self, cli: CliClient, recorder: Recorder, tenants: list[str]) -> None:
        self.cli = cli
        self.recorder = recorder
        self.tenants = tenants
        self.stop_event = threading.Event()
        self.failed_command_count = 0
        self.saved_tenants: set[str] = set()  # An error has reported their migration as saved.

    def run_attempt(self, arguments: list[str]) -> dict[str, RequestError]:
        """Returns an error for each tenant not in `saved_tenants`, or none after a success."""
        try:
            completed = self.cli.run_process(*arguments)
        except RequestError as error:
            return dict.fromkeys(self.tenants, error)
        if (exit_code := completed.returncode) == 0:
            return {}
        if exit_code >= UNKNOWN_OUTCOME_EXIT_CODE:
            self.saved_tenants.update(SAVED_PATTERN.findall(completed.stderr))
        # The exit code applies to the databases that the command names as failed.
        return {tenant: RequestError(f"EXIT_{exit_code}", completed.stderr,
                                     exit_code == UNKNOWN_OUTCOME_EXIT_CODE
                                     or f"{tenant}: " not in completed.stderr)
                for tenant in self.tenants if tenant not in self.saved_tenants}

    def run_migration(self) -> None:
        """Repeats the command after an unknown outcome, as the manual prescribes."""
        first = Operation(self.tenants[0], "migration")
        arguments = ["sql", "--all", make_statement(first, "append").render_sql()]
        if random.random() < 0.5:
            arguments += ["--migration-id", schema.generate_token()]
        operations = [first, *(Operation(tenant, first.kind, first.tokens)
                               for tenant in self.tenants[1:])]
        for operation in operations:
            self.recorder.write_entry(operation)
        self.saved_tenants.clear()
        is_retry = False
        while errors := self.run_attempt(arguments):
            self.failed_command_count += 1
            if any(error.code == "CRASH" or not (error.is_unknown or is_retry)
                   for error in errors.values()) or self.stop_event.is_set():
                break
            is_retry = True
        for operation in operations:
            with self.recorder.record_operation(operation):
                if error := errors.get(operation.tenant):
                    raise RequestError(error.code, str(error), error.is_unknown or is_retry)

    def repeat_migrations(self) -> None:
        while not self.stop_event.is_set():
            self.run_migration()

    def repeat_outages(self, testbed: Testbed) -> None:
        """Each outage starts at a random time, and lasts until a command has failed."""
        while not self.stop_event.wait(random.uniform(0, MAX_OUTAGE_INTERVAL_SECONDS)):
            previous_count = self.failed_command_count
            with contextlib.ExitStack() as stack:
                for rule in OUTAGE_RULES:
                    stack.enter_context(testbed.apply_store_rule(rule, affects_nodes=False))
                while self.failed_command_count == previous_count and not self.stop_event.is_set():
                    self.stop_event.wait(POLL_INTERVAL_SECONDS)


@contextlib.contextmanager
def run_migrations(testbed: Testbed, build_directory: Path, recorder: Recorder,
                   tenants: list[str]) -> Iterator[None]:
    """Creates `tenants`, migrates them repeatedly during the block, and then audits them."""
    cli = CliClient(build_directory, store_url=f"s3://{BUCKET}/{STORE_PREFIX}")
    audit.create_tenants(cli, recorder, tenants)
    load = MigrationLoad(cli, recorder, tenants)
    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(load.repeat_migrations),
                   executor.submit(load.repeat_outages, testbed)]
        try:
            yield
        finally:
            load.stop_event.set()
    for future in futures:
        future.result()
    audit.audit_tenants(cli, recorder, tenants)
