"""`--baseline` must skip a database that has none of the application's tables."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("script", ["DROP INDEX IF EXISTS old", "ANALYZE", "SELECT 'control'"])
def test_baseline_skips_database_without_tables(deployment: Deployment, script: str) -> None:
    deployment.import_database("imported", "CREATE TABLE notes(body)")
    deployment.create_database("signup")
    directory = deployment.write_files("migrations", {"1_init.sql": "CREATE TABLE notes(body);"})
    deployment.run_command("sql", "--all", script)
    deployment.run_command("sql", "--all", "--migrations", directory, "--baseline", "1_init")
    deployment.run_command("sql", "--all", "--migrations", directory)
    assert deployment.run_sql("signup", "SELECT count(*) FROM notes") == "0"
