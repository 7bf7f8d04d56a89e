"""No reply with a 5xx status proves that the store has refused a commit."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("status", [500, 501, 502, 503, 505])
def test_applied_commit_with_server_error_is_acknowledged(deployment: Deployment,
                                                          status: int) -> None:
    deployment.import_database("acme", "CREATE TABLE t(x)")
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO t VALUES (1)")
    deployment.rig.add_fault("error_after_write", status=status, method="PUT",
                             key="*-acme/manifest", count=1)
    node.run_sql("acme", "INSERT INTO t VALUES (2)")
    assert node.run_sql("acme", "SELECT x FROM t") == [(1,), (2,)]
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == "2"
