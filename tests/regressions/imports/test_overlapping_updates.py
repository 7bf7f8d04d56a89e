"""Overlapping passes of `import --update` must succeed, and leave the current file's rows."""

import signal
import time

import pytest

from support.deployment import Deployment
from support.processes import wait_until


@pytest.mark.parametrize("is_directory", [False, True])
@pytest.mark.parametrize("delayed_key", ["*/manifest", "*-acme/import"])
def test_late_update_after_restored_path(deployment: Deployment, is_directory: bool,
                                         delayed_key: str) -> None:
    link = deployment.work_directory / "link"
    arguments = ["import", str(link), *([] if is_directory else ["acme"]), "--update"]
    paths = {name: deployment.create_file(f"{name}/acme.db", f"CREATE TABLE t AS SELECT '{name}' x")
             for name in ("current", "other")}

    def set_link_target(name: str) -> None:
        link.unlink(missing_ok=True)
        link.symlink_to(paths[name].parent if is_directory else paths[name])

    set_link_target("current")
    time.sleep(2.5)  # The metadata of a recently written file is not recorded.
    deployment.run_command(*arguments)
    set_link_target("other")
    with deployment.rig.inject_fault("error", method="PUT", key=delayed_key):
        earlier_update = deployment.start_command(*arguments)
        wait_until(lambda: deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0)
        earlier_update.send_signal(signal.SIGSTOP)
    set_link_target("current")
    deployment.run_command(*arguments)
    earlier_update.send_signal(signal.SIGCONT)
    earlier_update.wait()
    assert deployment.run_sql("acme", "SELECT x FROM t") == "current"
    # The earlier pass must not have recorded the other file's metadata for the current pages.
    set_link_target("other")
    deployment.run_command(*arguments)
    assert deployment.run_sql("acme", "SELECT x FROM t") == "other"


@pytest.mark.parametrize("has_changes", [False, True])
def test_overlapping_updates_fail(deployment: Deployment, has_changes: bool) -> None:
    path = deployment.import_database("acme", "CREATE TABLE t AS SELECT 0 x")
    deployment.rig.set_profile("reference")
    if has_changes:
        deployment.create_file("next.db", "CREATE TABLE t AS SELECT 1 x").replace(path)
    path.touch()
    updates = [deployment.start_command("import", path, "acme", "--update") for _ in range(16)]
    assert [update.wait() for update in updates] == [0] * len(updates)
    assert deployment.run_sql("acme", "SELECT x FROM t") == str(int(has_changes))
