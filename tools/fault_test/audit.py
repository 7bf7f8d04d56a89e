"""Creates the tenants before a run, and reads and verifies them cold after it."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_test import schema
from fault_test.local_clients import CliClient
from fault_test.record import OK, Operation, Recorder

COMMAND_CONCURRENCY = 16


def create_tenants(cli: CliClient, recorder: Recorder, tenants: list[str]) -> None:
    """Gives each tenant its own root token, so that another tenant's data is detected."""
    def create_tenant(tenant: str) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "tenant.db"
            operation = Operation(tenant, "import", new_state=schema.create_tenant_file(path))
            with recorder.record_operation(operation):
                cli.run_command("import", path, tenant)
        if operation.outcome != OK:
            raise RuntimeError(f"cannot import {tenant}: {operation.error_message}")

    with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
        list(executor.map(create_tenant, tenants))


def audit_tenants(cli: CliClient, recorder: Recorder, tenants: list[str]) -> None:
    def audit_tenant(tenant: str) -> None:
        with recorder.record_operation(Operation(tenant, "audit")) as operation:
            cli.execute(operation, schema.AUDIT_READ, is_last=True)
        with recorder.record_operation(Operation(tenant, "verify")):
            cli.run_command("verify", tenant)

    with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
        list(executor.map(audit_tenant, tenants))
