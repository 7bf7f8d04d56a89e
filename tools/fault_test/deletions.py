"""Workers that delete, undelete and purge tenants that are in use."""

import random
import threading
import time
from pathlib import Path
from typing import Sequence

from fault_test import schema
from fault_test.lifecycle import LifecycleWorker
from fault_test.local_clients import PARTIALLY_SAVED_EXIT_CODE
from fault_test.node_client import LoadBalancer, NodeClient
from fault_test.record import OK, PARTIALLY_SAVED_CODE, Operation, Recorder, RequestError
from fault_test.workload import ERROR_BACKOFF_SECONDS, MIXED_WEIGHTS, Runnable, Worker

MAX_PAUSE_SECONDS = 4.0
MAX_DELETED_SECONDS = 1.5
PURGE_PROBABILITY = 0.2


class DeletionWorker(LifecycleWorker):
    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        self.recorder = recorder
        [tenant] = self.tenants
        while not stop_event.wait(random.uniform(0, MAX_PAUSE_SECONDS)):
            if random.random() >= PURGE_PROBABILITY:
                self.delete_tenant(tenant)
                time.sleep(random.uniform(0, MAX_DELETED_SECONDS))
                if self.undelete_tenant(tenant):
                    continue
            # After the purge, no earlier delete of this name is recoverable.
            is_forced = False
            while (purge := self.purge_tenant(tenant, is_forced)).outcome != OK:
                if stop_event.is_set():
                    break
                time.sleep(ERROR_BACKOFF_SECONDS)
                # A database that followed an unconfirmed purge needs a delete and force.
                if "ALREADY_EXISTS" in f"{purge.error_code} {purge.error_message}":
                    self.delete_tenant(tenant)
                    is_forced = True
            self.undelete_tenant(tenant)
            self.import_tenant(tenant)

    def delete_tenant(self, tenant: str) -> None:
        self.record_command(Operation(tenant, "delete", new_state=schema.ABSENT_STATE),
                            ["delete", tenant], "DELETE", tenant)

    def undelete_tenant(self, tenant: str) -> bool:
        return self.record_command(Operation(tenant, "undelete", new_state=schema.UNDELETED_STATE),
                                   ["undelete", tenant], "POST", f"{tenant}/undelete")

    def purge_tenant(self, tenant: str, is_forced: bool) -> Operation:
        """A purge that a node has not confirmed counts as an acknowledged delete."""
        purge = Operation(tenant, "purge", new_state=schema.ABSENT_STATE)
        with self.recorder.record_operation(purge):
            try:
                self.run_command(purge, ["delete", tenant, "--purge"] + ["--force"] * is_forced,
                                 "DELETE", f"{tenant}?purge=true" + "&force=true" * is_forced)
            except RequestError as error:
                if error.code not in (PARTIALLY_SAVED_CODE, f"EXIT_{PARTIALLY_SAVED_EXIT_CODE}"):
                    raise
        return purge


def make_deletion_workers(build_directory: Path, urls: Sequence[str],
                          tenants: schema.Tenants) -> list[Runnable]:
    balancer = LoadBalancer(urls)
    names = tenants.get_undeleted()
    return [*(DeletionWorker(build_directory, balancer, [], [name], [], True) for name in names),
            *(Worker(lambda: NodeClient(balancer), [name], MIXED_WEIGHTS, 0.1)
              for name in names * 2)]
