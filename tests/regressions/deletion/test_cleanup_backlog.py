"""A database's due cleanup markers must not delay the cleanup of other databases."""

from support.deployment import Deployment
from support.processes import poll_until
from support.rig import STORE_URL


def test_due_markers_share_one_cleanup(deployment: Deployment) -> None:
    """A cleanup for each marker, four at a time, takes at least 100 s."""
    deployment.import_database("acme", "CREATE TABLE notes AS SELECT 1")
    store_path = STORE_URL.removeprefix("s3://")
    for due_time in range(1, 401):
        deployment.rig.send_request("PUT", f"{store_path}/cleanup/{due_time:015}/acme", b"")
    deployment.rig.add_fault("delay", method="LIST", key="*-acme/*", delay_ms=1000)
    deployment.start_node("--cleanup-interval", "1s")
    assert poll_until(lambda: not deployment.rig.list_objects("/cleanup/0000"), 40)
    assert deployment.run_sql("acme", "SELECT * FROM notes") == "1"
