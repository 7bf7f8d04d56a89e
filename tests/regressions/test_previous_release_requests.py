"""Requests and commands that begin on the previous release and overlap with this one."""

import signal

from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs


def test_old_node_repeats_first_idempotency_key(deployment: Deployment,
                                                previous_release: Programs) -> None:
    previous_release.create_database("acme", "CREATE TABLE payments(amount)")
    deployment.run_command("upgrade", "--finalize")
    node = deployment.start_node(executable=previous_release.executable)
    for _ in range(2):
        node.send_sql("acme", "INSERT INTO payments VALUES (5)", idempotency_key="payment")
    assert int(deployment.run_sql("acme", "SELECT count(*) FROM payments")) <= 1


def test_late_update_after_import_record_deletion(deployment: Deployment) -> None:
    """Emulates an earlier release's cleanup, which deletes an import record after 10 minutes."""
    path = deployment.import_database("acme", "CREATE TABLE t AS SELECT 'open' AS state")
    deployment.create_file("acme.db", "UPDATE t SET state = 'paid'")
    with deployment.rig.inject_fault("error", method="PUT", key="*/manifest"):
        earlier_update = deployment.start_command("import", path, "acme", "--update")
        wait_until(lambda: deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0)
        earlier_update.send_signal(signal.SIGSTOP)
    deployment.rig.delete_objects("sections/import")
    deployment.create_file("acme.db", "UPDATE t SET state = 'open'")
    deployment.run_command("import", path, "acme", "--update")
    earlier_update.send_signal(signal.SIGCONT)
    earlier_update.wait()
    assert deployment.run_sql("acme", "SELECT state FROM t") == "open"


def test_old_baton_after_foreign_keys_off_and_on(deployment: Deployment,
                                                 previous_release: Programs) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    old_node.create_database("acme", "CREATE TABLE t(a)")
    stream = old_node.open_stream("acme")
    stream.run_sql("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON")
    old_node.terminate()
    stream.node_url = deployment.start_node().url
    assert stream.run_sql("PRAGMA foreign_keys") == [(1,)]
