"""The resumption and the undo of `restore --all` change only the databases of their run."""

import re
from datetime import datetime
from time import sleep

import pytest

from support.deployment import Deployment
from support.encryption import MASTER_KEY
from support.processes import wait_until
from support.programs import Programs

NAMES = ("acme", "globex", "initech")


def create_tenants(programs: Programs) -> str:
    """Returns a time after which all tenants but initech get the row 'bad'."""
    for name in NAMES:
        programs.create_database(name, "CREATE TABLE notes(body); INSERT INTO notes VALUES ('old')")
    time = str(programs.query_json("versions", NAMES[-1])[-1]["time"])
    for name in NAMES[:2]:
        programs.run_sql(name, "INSERT INTO notes VALUES ('bad')")
    return time


def read_notes(deployment: Deployment) -> list[str]:
    return [deployment.run_sql(name, "SELECT group_concat(body) FROM notes") for name in NAMES]


@pytest.mark.parametrize("has_feed", [True, False])
def test_resume_keeps_unselected_database(deployment: Deployment, has_feed: bool) -> None:
    command = ["restore", "--all", "--at", create_tenants(deployment)]
    if not has_feed:
        deployment.rig.delete_objects("/changes/")
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*-globex/objects/*"):
        run_id = deployment.run_command(*command, exit_code=1).stdout.strip()
    for name in ("acme", "initech"):
        deployment.run_sql(name, "INSERT INTO notes VALUES ('new')")
    plan = deployment.run_command(*command, "--resume", run_id, "--dry-run").stdout
    assert [line.partition(":")[0] for line in plan.splitlines()] == ["globex"]
    deployment.run_command(*command, "--resume", run_id)
    assert read_notes(deployment) == ["old,new", "old", "old,new"]


@pytest.mark.parametrize("has_feed", [True, False])
def test_resume_keeps_database_that_was_damaged(deployment: Deployment, has_feed: bool) -> None:
    command = ["restore", "--all", "--at", create_tenants(deployment)]
    deployment.run_command("restore", "globex", command[-1])
    if not has_feed:
        deployment.rig.delete_objects("/changes/")
    with deployment.rig.inject_fault("damaged_body", method="GET", key="*-globex/manifest"):
        run = deployment.run_command(*command, exit_code=1)
    assert "coldpage: globex: CORRUPT" in run.stderr
    deployment.run_sql("globex", "INSERT INTO notes VALUES ('new')")
    deployment.run_command(*command, "--resume", run.stdout.strip())
    assert read_notes(deployment) == ["old", "old,new", "old"]


def test_unreadable_history_selects_no_database(deployment: Deployment) -> None:
    command = ["restore", "--all", "--at", create_tenants(deployment)]
    node = deployment.start_node()
    for _ in range(600):  # Moves the target version from the manifest to the archive.
        node.run_sql("acme", "INSERT INTO notes VALUES ('bad')")
    deployment.run_command(*command)
    with deployment.rig.inject_fault("error", status=403, method="GET", key="*-acme/objects/*"):
        run = deployment.run_command(*command, exit_code=1)
    assert "cannot tell whether database acme has changed" in run.stderr
    assert not run.stdout and "--resume" not in run.stderr


def test_job_selects_no_damaged_database(deployment: Deployment) -> None:
    time = create_tenants(deployment)
    deployment.rig.delete_objects("/changes/")
    deployment.start_node()
    with deployment.rig.inject_fault("damaged_body", method="GET", key="*-initech/manifest"):
        run = deployment.run_command("restore", "--all", "--at", time, "--on-nodes", exit_code=1)
    assert "cannot tell whether database initech has changed" in run.stderr
    assert read_notes(deployment) == ["old,bad", "old,bad", "old"]


def test_command_without_master_key_stores_no_run(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    time = create_tenants(deployment)
    del deployment.environment["COLDPAGE_MASTER_KEY"]
    run = deployment.run_command("restore", "--all", "--at", time, exit_code=1)
    assert "COLDPAGE_MASTER_KEY" in run.stderr
    assert not deployment.rig.list_objects("jobs/restores/")


def test_resume_keeps_options_of_run(deployment: Deployment) -> None:
    time = create_tenants(deployment)
    run_id = deployment.run_command("restore", "--all", "--at", time, "--match", "a*").stdout
    command = ["restore", "--all", "--resume", run_id.strip()]
    deployment.run_command(*command, "--at", time)
    assert read_notes(deployment) == ["old", "old,bad", "old"]
    for options in (["--at", "2020-01-01T00:00:00Z"], ["--at", time, "--match", "g*"],
                    ["--at", time, "--shard", "1/2"]):
        assert f"`--at {time}`" in deployment.run_command(*command, *options, exit_code=1).stderr


def test_unknown_run_id_is_refused(deployment: Deployment) -> None:
    command = ["restore", "--all", "--at", create_tenants(deployment)]
    run_id = deployment.run_command(*command).stdout.strip()
    empty_run_id = deployment.run_command(*command).stdout.strip()
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('new')")
    unknown_id = f"{int(run_id, 16) ^ 1:016x}"
    deployment.run_command(*command, "--resume", unknown_id, exit_code=3)
    deployment.run_command("restore", "--all", "--undo", unknown_id, exit_code=3)
    deployment.run_command("restore", "--all", "--undo", empty_run_id)
    assert read_notes(deployment) == ["old,new", "old", "old"]


def test_run_with_wrong_clock_is_undone(deployment: Deployment) -> None:
    time = create_tenants(deployment)
    run = deployment.run_process([*deployment.make_clock_prefix(720), deployment.executable,
                                  "restore", "--all", "--at", time])
    assert read_notes(deployment) == ["old"] * 3
    assert abs((int(run.stdout, 16) >> 20) / 1000 - datetime.now().timestamp()) < 120
    deployment.run_command("restore", "--all", "--undo", run.stdout.strip())
    assert read_notes(deployment) == ["old,bad", "old,bad", "old"]


def test_job_selects_only_changed_databases(deployment: Deployment) -> None:
    time = create_tenants(deployment)
    deployment.rig.delete_objects("/changes/")
    deployment.start_node()
    job_id = deployment.run_command("restore", "--all", "--at", time, "--on-nodes").stdout.strip()
    assert deployment.query_json("jobs", "show", job_id)["total"] == 2


def test_run_of_previous_release_is_undone(deployment: Deployment, release_0_4_0: Programs) -> None:
    time = create_tenants(release_0_4_0)
    run_id = release_0_4_0.run_command("restore", "--all", "--at", time).stdout.strip()
    for _ in range(2):
        deployment.run_command("restore", "--all", "--undo", run_id)
        assert read_notes(deployment) == ["old,bad", "old,bad", "old"]


def test_printed_undo_of_unfinalized_store(deployment: Deployment,
                                           previous_release: Programs) -> None:
    time = create_tenants(previous_release)
    restore = deployment.run_command("restore", "--all", "--at", time, "--match", "a*")
    assert read_notes(deployment) == ["old", "old,bad", "old"]
    deployment.run_sql("initech", "INSERT INTO notes VALUES ('new')")
    for arguments in re.findall("`coldpage (restore [^`]*)`", restore.stderr):
        deployment.run_command(*arguments.split())
    assert read_notes(deployment) == ["old,bad", "old,bad", "old,new"]


@pytest.mark.parametrize("replacement", ["restore", "restore_all", "import", "update", "undelete"])
@pytest.mark.parametrize("runs_on_nodes", [False, True])
def test_resume_keeps_database_that_was_replaced(deployment: Deployment, replacement: str,
                                                 runs_on_nodes: bool) -> None:
    time = create_tenants(deployment)
    command = ["restore", "--all", "--at", time]
    if runs_on_nodes:
        deployment.start_node()
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*/objects/*"):
        run = deployment.run_command(*command, *["--on-nodes"] * runs_on_nodes, exit_code=1)
    path = deployment.create_file("globex.db", "CREATE TABLE notes AS SELECT 'old' AS body")
    if replacement == "undelete":
        deployment.run_sql("globex", "DELETE FROM notes WHERE body = 'bad'")
        deployment.run_command("delete", "globex")
    deployment.run_command(*{"restore": ["restore", "globex", time],
                             "update": ["import", path, "globex", "--update", "--force"],
                             "undelete": ["undelete", "globex"],
                             "restore_all": [*command, "--match", "globex"],
                             "import": ["import", path, "globex", "--force"]}[replacement])
    deployment.run_sql("globex", "INSERT INTO notes VALUES ('new')")
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('bad')")
    deployment.run_command("compact", "acme")  # Archives its version of the run's start.
    run_id = run.stdout.strip()
    if runs_on_nodes:
        deployment.run_command("jobs", "resume", run_id)
        wait_until(lambda: deployment.query_json("jobs", "show", run_id)["state"] == "done")
    else:
        assert "globex" not in deployment.run_command(*command, "--resume", run_id,
                                                      "--dry-run").stdout
        warnings = deployment.run_command(*command, "--resume", run_id).stderr
    assert read_notes(deployment) == ["old", "old,new", "old"]
    assert runs_on_nodes or "`coldpage restore globex " in warnings


def test_resume_restores_label_after_start_version_expires(deployment: Deployment) -> None:
    create_tenants(deployment)
    deployment.run_sql("acme", "DELETE FROM notes WHERE body = 'bad'")
    deployment.run_command("snapshot", "acme", "target")
    time = str(deployment.query_json("versions", "acme")[-1]["time"])
    command = ["restore", "--all", "--at", time]
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('bad')")
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*-acme/objects/*"):
        run_id = deployment.run_command(*command, exit_code=1).stdout.strip()
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('bad')")
    deployment.run_command("gc", "acme", "--restore-window", "0s")
    deployment.run_command(*command, "--resume", run_id)
    assert read_notes(deployment)[0] == "old"


def test_resume_keeps_undelete_after_its_history_expires(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS SELECT 'old' AS body")
    time = str(deployment.query_json("versions", "acme")[-1]["time"])
    command = ["restore", "--all", "--at", time]
    deployment.run_command("snapshot", "acme", "target")
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('bad')")
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*-acme/objects/*"):
        run_id = deployment.run_command(*command, exit_code=1).stdout.strip()
    deployment.run_command("delete", "acme", "--force")
    deployment.run_command("undelete", "acme")
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('new')")
    deployment.run_command("gc", "acme", "--restore-window", "0s")
    deployment.try_command(*command, "--resume", run_id)
    assert "new" in deployment.run_sql("acme", "SELECT group_concat(body) FROM notes")


def test_restore_with_slow_clock_follows_other_restore(deployment: Deployment) -> None:
    first_time = create_tenants(deployment)
    second_time = str(deployment.query_json("versions", "acme")[-1]["time"])
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('worse')")
    library_path = deployment.make_clock_prefix(-0.9)[1].partition("=")[2]
    sleep(2)  # Both times precede the slow clock.
    deployment.run_command("restore", "--all", "--at", second_time)
    deployment.environment["LD_PRELOAD"] = library_path
    deployment.run_command("restore", "--all", "--at", first_time)
    assert read_notes(deployment)[0] == "old"
