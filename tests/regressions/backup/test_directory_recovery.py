"""A forced import of a directory recovers a lost database as that of its file does."""

from support.deployment import Deployment


def test_directory_import_revokes_tokens_of_lost_database(deployment: Deployment) -> None:
    deployment.environment |= {"COLDPAGE_TOKEN": "t" * 40, "COLDPAGE_JWT_KEY": "k" * 40}
    node = deployment.start_node("--no-index-preload")
    node.create_database("acme", "CREATE TABLE t AS SELECT 'lost' AS x")
    token = deployment.run_command("token", "acme").stdout.strip()
    node.run_sql("acme", "SELECT x FROM t", token=token)
    deployment.rig.delete_objects("-acme/manifest")
    path = deployment.create_file("recovered/acme.db", "CREATE TABLE t AS SELECT 'old' AS x")
    warnings = deployment.run_command("import", path.parent, "--force").stderr
    assert node.run_sql("acme", "SELECT x FROM t") == [("old",)]
    assert node.send_sql("acme", "SELECT x FROM t", token=token).error_code == "UNAUTHORIZED"
    assert "earlier tokens are revoked" in warnings
