"""Workers that use the extension from several processes, and never reopen a connection."""

import sqlite3
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fault_test.local_clients import ExtensionClient
from fault_test.record import Operation, Recorder, RequestError
from fault_test.schema import Tenants
from fault_test.workload import ERROR_BACKOFF_SECONDS, MIXED_WEIGHTS, Worker, run_transaction

FINAL_WRITE_TIMEOUT_SECONDS = 60.0


class PersistentClient(ExtensionClient):
    def abort(self, operation: Operation) -> None:
        """Repeats a refused COMMIT, which must not save the transaction, and rolls back."""
        if (connection := self.connections.get(operation.tenant)) is None:
            return
        sent_names = [name for _, _, names in operation.requests for name in names]
        if connection.in_transaction and sent_names[len(operation.replies)] == "commit":
            with suppress(sqlite3.Error):
                connection.commit()
        connection.rollback()


@dataclass
class ExtensionWorker:
    build_directory: Path
    lease_node_id: str | None
    tenant: str
    pause_seconds: float

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        """After the load, the same connection must still be able to write."""
        client = PersistentClient(self.build_directory, self.lease_node_id)
        Worker(lambda: client, [self.tenant], MIXED_WEIGHTS,
               self.pause_seconds).run_until(recorder, stop_event)
        deadline = time.monotonic() + FINAL_WRITE_TIMEOUT_SECONDS
        with recorder.record_operation(Operation(self.tenant, "reuse_connection")):
            while not run_transaction(recorder, client, write := Operation(self.tenant, "write")):
                if time.monotonic() > deadline:
                    raise RequestError("UNUSABLE_CONNECTION", write.error_message)
                time.sleep(ERROR_BACKOFF_SECONDS)


def make_extension_workers(build_directory: Path, tenants: Tenants,
                           lease_node_id: str | None) -> list[ExtensionWorker]:
    """Nodes replace these writers on the shared tenant, and imports on the replaced one."""
    return [*(ExtensionWorker(build_directory, lease_node_id, name, 0.1)
              for name in tenants.get_embedded()),
            *(ExtensionWorker(build_directory, lease_node_id, name, 1.0)
              for name in (tenants.get_shared()[-1], tenants.get_replaced()[-1]))]
