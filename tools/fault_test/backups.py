"""A worker that repeats `backup` under faults, kills some runs, and reads the backup after each."""

import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from fault_test import schema
from fault_test.local_clients import COMMAND_TIMEOUT_SECONDS, CliClient
from fault_test.record import Operation, Recorder, RequestError

KILL_PROBABILITY = 0.4
MAX_KILL_DELAY_SECONDS = 4.0
PAUSE_SECONDS = 2.0
SAMPLED_TENANT_COUNT = 6
READ_TIMEOUT_SECONDS = 60.0


@dataclass
class BackupWorker:
    build_directory: Path
    backup_url: str
    tenants: list[str]

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        # The start of the last run that has copied each tenant.
        self.copy_times = dict.fromkeys(self.tenants, 0.0)
        while not stop_event.wait(PAUSE_SECONDS):
            self.run_backup()
            reads = [Operation(tenant, "backup", start_time=self.copy_times[tenant],
                               end_time=time.time())
                     for tenant in random.sample(self.tenants, SAMPLED_TENANT_COUNT)]
            with ThreadPoolExecutor(len(reads)) as executor:
                list(executor.map(lambda read: self.read_backup(recorder, read), reads))

    def run_backup(self) -> None:
        start_time = time.time()
        timeout_seconds = (random.uniform(0, MAX_KILL_DELAY_SECONDS)
                           if random.random() < KILL_PROBABILITY else COMMAND_TIMEOUT_SECONDS)
        try:
            # The restore window of a local run is shorter than the time between complete runs.
            completed = subprocess.run(
                [CliClient(self.build_directory).executable, "backup", self.backup_url,
                 "--accept-unproven-history"],
                capture_output=True, text=True, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            return
        if completed.returncode < 0:
            raise RuntimeError(f"backup got signal {-completed.returncode}: {completed.stderr}")
        if "ALREADY_EXISTS" in completed.stderr:
            raise RuntimeError(f"backup refuses a source without a rollback: {completed.stderr}")
        if " done, " in completed.stderr:  # The summary follows the last database.
            self.copy_times.update({tenant: start_time for tenant in self.tenants
                                    if f"{tenant}: " not in completed.stderr})

    def read_backup(self, recorder: Recorder, read: Operation) -> None:
        """The store's faults affect the backup too, so only a lasting error is recorded."""
        cli = CliClient(self.build_directory, store_url=self.backup_url)
        deadline = time.monotonic() + READ_TIMEOUT_SECONDS
        with recorder.record_operation(read):
            while True:
                try:
                    read.replies.clear()
                    cli.execute(read, schema.FULL_READ, is_last=True)
                    cli.run_command("verify", read.tenant)
                    return
                except RequestError as error:
                    if (schema.find_missing_state(error.code, str(error))
                            or error.code == "CRASH" or time.monotonic() > deadline):
                        raise
