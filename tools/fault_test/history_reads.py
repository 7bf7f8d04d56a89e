"""Workers that commit through a node, and then select that moment with `sql --at`."""

import math
import random
import threading
import time
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Sequence

from fault_test import schema
from fault_test.local_clients import CliClient
from fault_test.node_client import LoadBalancer, NodeClient
from fault_test.record import Operation, Recorder
from fault_test.schema import Tenants
from fault_test.workload import run_transaction

MAX_READ_DELAY_SECONDS = 2.5  # Half of a local run's restore window.


@dataclass
class HistoryWorker:
    build_directory: Path
    balancer: LoadBalancer
    tenants: list[str]

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        client = NodeClient(self.balancer)
        while not stop_event.is_set():
            write = Operation(random.choice(self.tenants), "write")
            run_transaction(recorder, client, write)
            time.sleep(random.uniform(0.01, MAX_READ_DELAY_SECONDS))
            self.read_at_time(recorder, write.tenant, math.ceil(write.end_time * 1000) / 1000)

    def read_at_time(self, recorder: Recorder, tenant: str, selected_time: float) -> None:
        text = datetime.fromtimestamp(selected_time, timezone.utc).isoformat("T", "milliseconds")
        read = Operation(tenant, "read_at_time", selected_time=selected_time)
        with recorder.record_operation(read):
            CliClient(self.build_directory, "--at", text).execute(read, schema.FULL_READ, True)


def make_history_workers(build_directory: Path, urls: Sequence[str],
                         tenants: Tenants) -> list[HistoryWorker]:
    balancer = LoadBalancer(urls)
    return [HistoryWorker(build_directory, balancer, names) for names in (
        tenants.get_hot(), tenants.get_hot(), tenants.get_plain()[:8], tenants.get_shared(),
        tenants.get_replaced())]
