"""Imports and exports beside other commands and users."""

import os
import signal

import pytest

from support.deployment import Deployment
from support.processes import wait_until


def wait_for_fault_hit(deployment: Deployment) -> None:
    wait_until(lambda: deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0)


def test_first_update_keeps_concurrent_import(deployment: Deployment) -> None:
    old_path, new_path = (deployment.create_file(name, f"CREATE TABLE t AS SELECT '{name}' AS x")
                          for name in ("old", "new"))
    with deployment.rig.inject_fault("blackhole", method="PUT", key="*/objects/*", count=1):
        update = deployment.start_command("import", old_path, "acme", "--update")
        wait_for_fault_hit(deployment)
        deployment.run_command("import", new_path, "acme", "--force")
    update.wait()
    assert deployment.run_sql("acme", "SELECT x FROM t") == "new"


@pytest.mark.parametrize("journal_mode, row_count", [("DELETE", 1), ("WAL", 1), ("WAL", 1000)])
def test_late_update_after_last_pass(deployment: Deployment, journal_mode: str,
                                     row_count: int) -> None:
    path = deployment.import_database("acme", f"""
        PRAGMA journal_mode = {journal_mode}; CREATE TABLE t(state, padding);
        INSERT INTO t VALUES {", ".join(["('open', zeroblob(200))"] * row_count)}""")
    deployment.create_file("acme.db", "UPDATE t SET state = 'paid'")
    with deployment.rig.inject_fault("error", method="PUT", key="*/manifest"):
        earlier_update = deployment.start_command("import", path, "acme", "--update")
        wait_for_fault_hit(deployment)
        earlier_update.send_signal(signal.SIGSTOP)
    deployment.create_file("acme.db", "UPDATE t SET state = 'open'")
    deployment.run_command("import", path, "acme", "--update")
    earlier_update.send_signal(signal.SIGCONT)
    earlier_update.wait()
    assert deployment.run_sql("acme", "SELECT DISTINCT state FROM t") == "open"


def test_permanent_failure_sets_exit_code(deployment: Deployment) -> None:
    directory = deployment.write_files("tenants", {"a.db": "not a database" * 100})
    deployment.create_file("tenants/b.db", "CREATE TABLE t(x)")
    with deployment.rig.inject_fault("blackhole", method="PUT", key="*/objects/*"):
        process = deployment.start_command("import", directory, "--jobs", "1")
        wait_for_fault_hit(deployment)
        deployment.run_command("create", "b")
    assert "b.db: FENCED" in process.communicate()[1]
    assert process.returncode == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user id")
def test_export_keeps_owner_or_fails(deployment: Deployment) -> None:
    path = deployment.import_database("acme", "CREATE TABLE t(x)")
    os.chown(path, 60001, 60001)
    deployment.run_process(["setpriv", "--bounding-set=-chown", "--inh-caps=-chown",
                            deployment.executable, "export", "acme", path, "--force"], exit_code=1)
    assert path.stat().st_uid == 60001
