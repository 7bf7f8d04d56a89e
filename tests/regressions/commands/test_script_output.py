"""An output error stops a script before later statements delete more rows."""

from support.deployment import Deployment


def test_returning_batches_lose_rows(deployment: Deployment) -> None:
    deployment.create_database("tenant", "CREATE TABLE t(id); INSERT INTO t VALUES (0), (1), (2)")
    sql = "".join(f"DELETE FROM t WHERE id = {index} RETURNING *;" for index in range(3))
    deployment.rig.set_profile("reference")
    with open("/dev/full", "w") as output:
        assert deployment.start_command("sql", "tenant", sql, stdout=output).wait(60) == 1
    assert deployment.run_sql("tenant", "SELECT count(*) FROM t") == "2"
