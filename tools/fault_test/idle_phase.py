"""Tenants go idle, change elsewhere, and wake with defective preload files and hydration copies."""

import json
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterable, TypeVar

from fault_test import audit, schema
from fault_test.derived_data import DEFECTS, DerivedData, apply_defect, find_files_with_markers
from fault_test.local_clients import CliClient
from fault_test.node_client import LoadBalancer, NodeClient, call_admin_api
from fault_test.observations import Violation, make_violation
from fault_test.record import FAILED, OK, RETRYABLE_CODES, Operation, Recorder
from fault_test.storage import CLEANUP_TIMEOUT_SECONDS, list_objects
from fault_test.testbed import RETENTION_ARGUMENTS, Testbed
from fault_test.workload import run_transaction
from support.hrana import send_request

CHANGES = ["none", "write", "large_write", "compact", "import"]
METRICS = ["cold_loads_total", "preloaded_wakes_total", "stale_preloads_total",
           "hydrated_bytes_total"]
# The store counts the requests that a rule matches.
COPY_READ_RULE = {"action": "delay", "delay_ms": 1, "method": "GET", "key": "*/sections/frames",
                  "user_agent": "coldpage/node-*"}
PRELOAD_TIMEOUT_SECONDS = 5.0
POLL_INTERVAL_SECONDS = 0.3
MAX_ATTEMPT_COUNT = 10
DISK_WRITE_DELAY_SECONDS = 1.2  # A database that is still used after 1 s is written to disk.
# Compression leaves random bytes as they are. The first value is in a frame, the last in the log.
MARKER_SQL = ("SELECT hex(substr(payload, length(payload) / 2, 16)) AS marker FROM payloads "
              "WHERE slot IN (16, (SELECT position % 16 FROM head)) ORDER BY slot DESC")

Result = TypeVar("Result")


def map_concurrently(function: Callable[[str], Result], tenants: Iterable[str]) -> list[Result]:
    with ThreadPoolExecutor(2 * audit.COMMAND_CONCURRENCY) as executor:
        return list(executor.map(function, tenants))


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
    return is_met


class IdlePhase:
    def __init__(self, testbed: Testbed, cli: CliClient, recorder: Recorder, tenants: list[str],
                 seed: int) -> None:
        audit.create_tenants(cli, recorder, tenants)
        self.testbed = testbed
        self.cli = cli
        self.recorder = recorder
        self.tenants = list(tenants)
        self.random = random.Random(f"idle {seed}")
        self.balancer = LoadBalancer(testbed.get_urls())
        self.data = DerivedData(testbed)
        self.event_counts: Counter[str] = Counter()
        self.violations: list[Violation] = []

    def post_to_nodes(self, path: str) -> None:
        for node in self.testbed.nodes:
            node.call_endpoint("POST", path)

    def read_metrics(self) -> dict[str, int]:
        return {name: sum(node.read_metric(f"coldpage_{name}") for node in self.testbed.nodes)
                for name in METRICS}

    def wait_for_preload(self) -> None:
        """Preload is optional work, so a timeout shows only in `event_counts`."""
        self.post_to_nodes("/admin/preload/start")
        wait_until(lambda: all(
            json.loads(node.call_endpoint("GET", "/admin/preload"))["state"] == "complete"
            for node in self.testbed.nodes), PRELOAD_TIMEOUT_SECONDS)

    def run_on_nodes(self, tenant: str, *kinds: str) -> None:
        """Defective derived data may cost time, but must not cause a permanent error."""
        for kind in kinds:
            for _ in range(MAX_ATTEMPT_COUNT):
                operation = Operation(tenant, kind)
                if run_transaction(self.recorder, NodeClient(self.balancer), operation) or (
                        operation.outcome == FAILED
                        and operation.error_code not in RETRYABLE_CODES):
                    break
                time.sleep(POLL_INTERVAL_SECONDS)
            if operation.outcome != OK:
                self.violations.append(make_violation("availability", operation,
                                                      operation.error_message, "failed_wake"))

    def change_tenant(self, tenant: str, change: str) -> None:
        """Uses the CLI, so that no node sees the new pages."""
        if change == "import":
            with tempfile.TemporaryDirectory() as directory:
                path = Path(directory) / "tenant.db"
                with self.recorder.record_operation(
                        Operation(tenant, "import", new_state=schema.create_tenant_file(path))):
                    self.cli.run_command("import", path, tenant, "--force")
        elif change == "compact":
            self.change_tenant(tenant, "large_write")
            with self.recorder.record_operation(Operation(tenant, "compact")):
                self.cli.run_command("compact", tenant, *RETENTION_ARGUMENTS)
        elif change != "none":
            run_transaction(self.recorder, self.cli, Operation(tenant, change))

    def run_round(self, read_content: Callable[[str], bytes],
                  write_content: Callable[[str, bytes], None], drop_path: str) -> None:
        """25 tenants cover each pair of a change and a defect."""
        self.random.shuffle(self.tenants)
        seed = self.random.random()
        old_contents = map_concurrently(read_content, self.tenants)
        map_concurrently(lambda tenant: self.change_tenant(
            tenant, CHANGES[self.tenants.index(tenant) % len(CHANGES)]), self.tenants)
        self.post_to_nodes(drop_path)
        self.event_counts.subtract(self.read_metrics())

        def wake_tenant(tenant: str) -> None:
            index = self.tenants.index(tenant)
            generator = random.Random(f"{seed} {tenant}")
            defect = DEFECTS[(index // len(CHANGES) - index) % len(DEFECTS)]
            write_content(tenant, apply_defect(defect, old_contents[index], old_contents[index - 1],
                                               read_content(tenant), generator))
            self.run_on_nodes(tenant, *generator.sample(["read", "scan", "write"], 3), "scan")

        map_concurrently(wake_tenant, self.tenants)
        self.event_counts.update(self.read_metrics())

    def list_remnants(self, tenants: list[str], markers: list[bytes]) -> dict[str, list[str]]:
        return {
            "objects": [key for name, key, _ in list_objects(self.testbed.rig.url)
                        if name in tenants and not key.endswith("/manifest")],
            "preload_files": [str(path) for tenant in tenants
                              for path in self.data.list_preload_files(tenant)],
            "cache_files": [str(path) for node in self.testbed.nodes
                            for path in find_files_with_markers(node.cache_directory, markers)]}

    def cache_markers(self, tenant: str) -> list[bytes]:
        """Returns random bytes of the tenant's rows, after a node has read them."""
        self.change_tenant(tenant, "compact")
        self.change_tenant(tenant, "write")
        self.run_on_nodes(tenant, "scan")
        time.sleep(DISK_WRITE_DELAY_SECONDS)
        self.run_on_nodes(tenant, "scan")
        rows = json.loads(self.cli.run_command("sql", tenant, MARKER_SQL, "--json"))
        return [bytes.fromhex(row["marker"]) for row in rows]

    def check_deletion(self, tenants: list[str], markers: list[bytes], is_purge: bool) -> None:
        """Deletes one tenant with the CLI and one through a node, and then imports them again."""
        command = "purge" if is_purge else "delete"
        for kind, names in self.list_remnants(tenants, markers).items():
            self.event_counts[f"{kind}_before_{command}"] = len(names)
        for tenant in tenants:
            with self.recorder.record_operation(
                    Operation(tenant, command, new_state=schema.ABSENT_STATE)):
                if tenant == tenants[0]:
                    self.cli.run_command("delete", tenant, *(["--purge"] if is_purge else []))
                else:
                    call_admin_api(self.balancer.choose_url(), "DELETE",
                                   f"{tenant}?purge=true" if is_purge else tenant)
        if not wait_until(lambda: not any(self.list_remnants(tenants, markers).values()),
                          0 if is_purge else CLEANUP_TIMEOUT_SECONDS):
            self.violations += [
                Violation("deletion", " or ".join(tenants), f"{name} remains after {command}", kind)
                for kind, names in self.list_remnants(tenants, markers).items() for name in names]

        def import_again(tenant: str) -> None:
            run_transaction(self.recorder, NodeClient(self.balancer), Operation(tenant, "read"))
            self.change_tenant(tenant, "import")
            self.run_on_nodes(tenant, "scan")

        map_concurrently(import_again, tenants)

    def check_deletions(self) -> None:
        groups = [self.tenants[:2], self.tenants[2:4]]
        markers = dict(zip(self.tenants, map_concurrently(self.cache_markers, self.tenants[:4])))
        self.post_to_nodes("/admin/caches/drop?keep=disk")
        self.wait_for_preload()
        for tenants in groups:
            self.run_on_nodes(tenants[0], "scan")  # The other tenant stays closed.
        with ThreadPoolExecutor(len(groups)) as executor:
            list(executor.map(self.check_deletion, groups,
                              [markers[first] + markers[second] for first, second in groups],
                              [False, True]))

    def write_and_wait(self, idle_seconds: float) -> None:
        self.wait_for_preload()
        map_concurrently(lambda tenant: self.run_on_nodes(tenant, "write"), self.tenants)
        time.sleep(idle_seconds)

    def run_rounds(self) -> None:
        data = self.data
        self.run_round(data.read_preload_file, data.write_preload_files,
                       "/admin/caches/drop?keep=disk")
        with self.testbed.apply_store_rule(COPY_READ_RULE):
            self.run_round(data.read_copy, data.write_copy, "/admin/caches/drop")
            reply = send_request("GET", f"{self.testbed.rig.url}/_rig/faults").parse_json()
            self.event_counts["hydration_copy_reads"] = reply["faults"][0]["hit_count"]
        self.check_deletions()
