"""A node returns to normal service after a fault has ended."""

import shutil

from support.deployment import Deployment
from support.processes import poll_until


def test_removed_temporary_directory_is_created_again(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE files(data)")
    directory = deployment.work_directory / node.node_id / "temporary"
    shutil.rmtree(directory)
    assert poll_until(directory.exists, 10)
    node.run_sql("acme", "INSERT INTO files VALUES (randomblob(5000000))")
    assert directory.stat().st_mode & 0o077 == 0


def test_lease_reads_resume_after_refused_restore(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE notes(body)")
    assert node.send_request("PUT", "/admin/databases/acme/snapshot?label=start").status == 200
    node.run_sql("acme", "INSERT INTO notes VALUES (1)")
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*-acme/manifest"):
        response = node.send_request("POST", "/admin/databases/acme/restore?version=start")
    assert response.status != 200
    node.run_sql("acme", "INSERT INTO notes VALUES (2)")
    body = b'{"requests": [{"type": "execute", "stmt": {"sql": "SELECT * FROM notes"}}]}'

    def is_read_cached() -> bool:
        response = node.send_request("POST", "/db/acme/v3/pipeline", body)
        return "rounds;desc=0" in response.headers["Server-Timing"]

    assert poll_until(is_read_cached, 10)
