"""Workers that run lifecycle and maintenance commands on tenants that are in use."""

import dataclasses
import random
import tempfile
import threading
import time
from pathlib import Path
from typing import Callable, Sequence

from fault_test import schema
from fault_test.local_clients import CliClient
from fault_test.node_client import LoadBalancer, call_admin_api
from fault_test.record import OK, Operation, Recorder
from fault_test.schema import Tenants

MAX_LABEL_COUNT = 3
MEAN_PAUSE_SECONDS = 0.7


@dataclasses.dataclass
class LifecycleWorker:
    """At most one worker may replace a given tenant, and no other may label it."""

    build_directory: Path
    balancer: LoadBalancer
    retention_arguments: Sequence[str]
    tenants: list[str]
    command_names: list[str]
    uses_cli: bool  # For half of the commands. Most CLI commands apply the default retention.
    label_reads: list[Operation] = dataclasses.field(default_factory=list)

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        self.recorder = recorder
        commands: dict[str, Callable[[str], None]] = {
            "gc": lambda tenant: self.maintain_tenant(tenant, "gc"),
            "compact": lambda tenant: self.maintain_tenant(tenant, "compact"),
            "snapshot": self.create_label, "fork": self.fork_tenant,
            "restore_label": self.restore_label, "restore_version": self.restore_version,
            "recreate": self.recreate_tenant, "import": self.import_tenant}
        while not stop_event.wait(random.uniform(0, 2 * MEAN_PAUSE_SECONDS)):
            commands[random.choice(self.command_names)](random.choice(self.tenants))
        for read in self.label_reads:
            self.read_version(Operation(read.tenant, "audit_label", label=read.label))

    def run_command(self, operation: Operation, cli_arguments: Sequence[str | Path], method: str,
                    path: str, body: bytes | None = None) -> None:
        """Runs the same command through either the CLI or a node's admin API."""
        uses_cli = (self.uses_cli or operation.kind in ("gc", "compact")) and random.random() < 0.5
        url = "cli" if uses_cli else self.balancer.choose_url()
        operation.requests.append((url, time.time(), [str(item) for item in cli_arguments]))
        if uses_cli:
            CliClient(self.build_directory).run_command(*cli_arguments)
        else:
            call_admin_api(url, method, path, body)

    def record_command(self, operation: Operation, cli_arguments: Sequence[str | Path], method: str,
                       path: str, body: bytes | None = None) -> bool:
        with self.recorder.record_operation(operation):
            self.run_command(operation, cli_arguments, method, path, body)
        return operation.outcome == OK

    def maintain_tenant(self, tenant: str, command: str) -> None:
        self.record_command(Operation(tenant, command),
                            [command, tenant, *self.retention_arguments],
                            "POST", f"{tenant}/{command}")

    def read_version(self, operation: Operation) -> bool:
        with self.recorder.record_operation(operation):
            client = CliClient(self.build_directory, "--at", operation.label or "")
            client.execute(operation, schema.FULL_READ, is_last=True)
        return operation.outcome == OK

    def create_label(self, tenant: str) -> None:
        """A label is a read of the tenant, whose result is fetched afterwards."""
        label = f"label-{schema.generate_token()}"
        with self.recorder.record_operation(Operation(tenant, "snapshot", label=label)) as read:
            self.run_command(read, ["snapshot", tenant, label],
                             "PUT", f"{tenant}/snapshot?label={label}")
            read.end_time = time.time()
            CliClient(self.build_directory, "--at", label).execute(read, schema.FULL_READ, True)
            self.label_reads.append(read)
        if len(self.label_reads) > MAX_LABEL_COUNT:
            oldest = self.label_reads.pop(0)
            self.read_version(Operation(oldest.tenant, "read_label", label=oldest.label))
            self.record_command(Operation(oldest.tenant, "delete_label"),
                                ["snapshot", oldest.tenant, oldest.label or "", "--delete"],
                                "DELETE", f"{oldest.tenant}/snapshot?label={oldest.label}")

    def fork_tenant(self, tenant: str) -> None:
        """A fork is a read of its source too. It is deleted afterwards."""
        name = f"{tenant}-fork-{schema.generate_token()}"
        with self.recorder.record_operation(Operation(tenant, "fork")) as read:
            self.run_command(read, ["fork", tenant, name], "POST", f"{name}/fork?source={tenant}")
            read.end_time = time.time()
            # The copy shares the lists of requests and replies with `read`.
            CliClient(self.build_directory).execute(dataclasses.replace(read, tenant=name),
                                                    schema.FULL_READ, is_last=True)
            call_admin_api(self.balancer.choose_url(), "DELETE", name)

    def restore_state(self, read: Operation) -> None:
        state = read.replies[0][2][1][:schema.TOKEN_LENGTH]
        self.record_command(Operation(read.tenant, "restore", new_state=state),
                            ["restore", read.tenant, read.label or ""],
                            "POST", f"{read.tenant}/restore?version={read.label}")

    def restore_label(self, tenant: str) -> None:
        if reads := [read for read in self.label_reads if read.tenant == tenant]:
            self.restore_state(random.choice(reads))

    def restore_version(self, tenant: str) -> None:
        with self.recorder.record_operation(Operation(tenant, "list_versions")) as listing:
            versions = call_admin_api(self.balancer.choose_url(), "GET", f"{tenant}/versions")
        if listing.outcome == OK:
            read = Operation(tenant, "read_label", label=str(random.choice(versions)["version"]))
            if self.read_version(read):
                self.restore_state(read)

    def recreate_tenant(self, tenant: str) -> None:
        self.label_reads = [read for read in self.label_reads if read.tenant != tenant]
        # Only a tenant with labels needs `force`.
        for path in (tenant, f"{tenant}?force=true"):
            deletion = Operation(tenant, "delete", new_state=schema.ABSENT_STATE)
            self.record_command(deletion, ["delete", tenant, "--force"], "DELETE", path)
            if deletion.error_code != "ALREADY_EXISTS":
                break
        if random.random() < 0.5:
            self.record_command(Operation(tenant, "create", new_state=schema.EMPTY_STATE),
                                ["create", tenant], "PUT", tenant)
        self.import_tenant(tenant)

    def import_tenant(self, tenant: str) -> None:
        """Repeats the import, each time with a new root token, until one succeeds."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "tenant.db"
            while not self.record_command(
                    Operation(tenant, "import", new_state=schema.create_tenant_file(path)),
                    ["import", path, tenant, "--force"],
                    "PUT", f"{tenant}/file?force=true", path.read_bytes()):
                time.sleep(MEAN_PAUSE_SECONDS)


def make_lifecycle_workers(build_directory: Path, urls: Sequence[str], tenants: Tenants,
                           retention_arguments: Sequence[str]) -> list[LifecycleWorker]:
    balancer = LoadBalancer(urls)

    def make_worker(names: list[str], command_names: str, uses_cli: bool) -> LifecycleWorker:
        return LifecycleWorker(build_directory, balancer, retention_arguments, names,
                               command_names.split(), uses_cli)

    # The other plain tenants depend on the nodes' own compaction and cleanup.
    busy_tenants = [*tenants.get_hot(), *tenants.get_plain()[:4]]
    contested_tenants = [*tenants.get_shared(), *tenants.get_replaced()]
    return [make_worker(busy_tenants, "snapshot fork", False),
            make_worker(busy_tenants, "gc compact", False),
            make_worker(tenants.get_shared(), "snapshot fork", True),
            make_worker(contested_tenants, "gc gc compact", True),
            *(make_worker([tenant], "snapshot snapshot restore_label restore_label restore_version "
                                    "fork recreate import", True)
              for tenant in tenants.get_replaced())]
