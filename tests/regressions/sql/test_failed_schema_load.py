"""The error code of a statement whose connection cannot load its schema."""

import time

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements


@pytest.mark.parametrize("sql", ["CREATE TABLE IF NOT EXISTS notes(id)",
                                 "CREATE VIEW constants AS SELECT 1"])
@run_in_host_process
def test_failed_schema_load_keeps_error_code(deployment: Deployment, sql: str) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    connection = open_database("acme")
    deployment.run_command("delete", "acme")
    time.sleep(1.2)  # For 1 s, the connection loads the schema of the version that it opened.
    for _ in range(3):
        assert try_statements(connection, sql) == "SQLITE_CANTOPEN"
    deployment.run_command("undelete", "acme")
    assert try_statements(connection, sql) == []
