"""A backup must keep its label after a recovery, also if the database was compacted before."""

import pytest

from support.deployment import Deployment
from support.rig import BACKUP_URL


@pytest.mark.parametrize("has_archive", [False, True])
def test_preserved_version_has_invalid_level(deployment: Deployment, has_archive: bool) -> None:
    path = deployment.import_database("acme", "CREATE TABLE t AS SELECT 1 AS x")
    if has_archive:
        deployment.run_sql("acme", "UPDATE t SET x = 0")
        deployment.run_command("compact", "acme")
    deployment.run_sql("acme", "UPDATE t SET x = 2")
    deployment.run_command("snapshot", "acme", "audit")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_sql("acme", "UPDATE t SET x = 3")
    deployment.run_command("compact", "acme")
    deployment.rig.delete_objects("/objects/")
    deployment.run_command("import", path, "acme", "--force")
    deployment.run_command("backup", BACKUP_URL, "--force", exit_code=None)
    query = deployment.run_command("sql", "acme", "SELECT x FROM t", "--at", "audit",
                                   "--store", BACKUP_URL, exit_code=None)
    assert query.stdout == "2\n", query.stderr
