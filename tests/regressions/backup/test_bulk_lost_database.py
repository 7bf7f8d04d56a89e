"""Commands on all databases, if one database has lost its manifest."""

import pytest

from support.deployment import Deployment


@pytest.fixture(autouse=True)
def lose_manifest(deployment: Deployment) -> None:
    for name in ("acme", "other"):
        deployment.import_database(name, "CREATE TABLE notes AS SELECT 1 AS id")
    deployment.rig.delete_objects("acme/manifest")


@pytest.mark.parametrize("command", ["export", "sql", "backup"])
def test_lost_database_omitted_silently(deployment: Deployment, command: str) -> None:
    output_directory = deployment.work_directory / "output"
    output_directory.mkdir()
    arguments = {"export": ["--all", str(output_directory)], "sql": ["--all", "SELECT 1"],
                 "backup": [output_directory.as_uri()]}[command]
    completed = deployment.try_command(command, *arguments)
    assert completed.returncode in (1, 3)
    assert '"acme" has objects but no manifest' in completed.stderr
    assert "1 done" in completed.stderr
    deployment.run_command("delete", "acme", "--purge", "--force")
    deployment.run_command(command, *arguments)


@pytest.mark.slow
def test_cleanup_exit_code_hides_damage(deployment: Deployment) -> None:
    deployment.rig.add_fault("error", key="*other/manifest")
    deployment.run_command("gc", "--all", exit_code=1)
