"""A backup discards only what the source has provably replaced."""

import shutil
from datetime import datetime, timezone

import pytest

from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.programs import Programs
from support.rig import BACKUP_URL, STORE_URL
from support.tokens import TOKEN_ENVIRONMENT, create_token

CREATE_TABLE = "CREATE TABLE t AS SELECT 1 AS x"
CREATE_LARGE_TABLE = "CREATE TABLE large AS SELECT randomblob(100000)"  # It needs an object.
# A manifest records the last 32 epochs, and each writing command starts one.
UNRECORDED_TAKEOVER_COUNT = 33


@pytest.fixture
def embedded(deployment: Deployment) -> Deployment:
    """Its source is an embedded store, in which a writing command waits for no calibration."""
    deployment.environment["COLDPAGE_STORE"] = f"file://{deployment.work_directory}/source"
    deployment.create_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    return deployment


def take_over(deployment: Deployment, takeover_count: int) -> None:
    for _ in range(takeover_count):
        deployment.run_sql("acme", "UPDATE t SET x = x + 1")


def expire_history(deployment: Deployment) -> None:
    deployment.run_command("compact", "acme", "--restore-window", "0s")


def query_backup(deployment: Deployment, *options: str) -> str:
    return deployment.run_command("sql", "acme", "SELECT x FROM t", "--store", BACKUP_URL,
                                  *options).stdout.strip()


def run_commands(deployment: Deployment, commands: list[str]) -> None:
    """FILE stands for a new database file."""
    path = deployment.create_file("new.db", "DROP TABLE IF EXISTS t; " + CREATE_TABLE)
    for command in commands:
        deployment.run_command(*(path if word == "FILE" else word for word in command.split()))


def roll_back_after_backup(embedded: Deployment, *commands: list[str],
                           takeover_count: int = UNRECORDED_TAKEOVER_COUNT + 2) -> None:
    """The source loses `commands`, which the backup has, and then its record of their epochs."""
    source, snapshot = (embedded.work_directory / name for name in ("source", "snapshot"))
    shutil.copytree(source, snapshot)
    for arguments in commands:
        embedded.run_command(*arguments)
    embedded.run_command("backup", BACKUP_URL)
    shutil.rmtree(source)
    snapshot.rename(source)
    take_over(embedded, takeover_count)


def make_update_commands(count: int) -> list[list[str]]:
    """Each changes x, and so starts an epoch. The last one sets it to 100."""
    return [["sql", "acme", f"UPDATE t SET x = {value}"] for value in range(101 - count, 101)]


def delay_object_deletes(deployment: Deployment, status_code: int) -> dict[str, MockRequest]:
    """The first DELETE of each object gets `status_code`. The caller can forward it later."""
    requests: dict[str, MockRequest] = {}

    def run_gateway(request: MockRequest) -> MockResponse:
        if (request.method == "DELETE" and "/objects/" in request.target
                and requests.setdefault(request.target, request) is request):
            return MockResponse(status_code)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    return requests


@pytest.mark.parametrize("commands", [
    [], ["compact acme", "gc acme"], ["restore acme 3"], ["import FILE acme --force"],
    ["delete acme", "undelete acme"], ["delete acme", "import FILE acme"],
    ["delete acme", "import FILE acme", "undelete acme --force"],
    ["delete acme --purge", "import FILE acme"],
    ["delete acme --purge", "import FILE acme", "delete acme", "import FILE acme"],
], ids=lambda commands: "+".join(command.split()[0] for command in commands) or "write")
def test_ordinary_schedule_needs_no_option(embedded: Deployment, commands: list[str]) -> None:
    take_over(embedded, UNRECORDED_TAKEOVER_COUNT)
    run_commands(embedded, commands)
    take_over(embedded, 1)
    embedded.run_command("backup", BACKUP_URL)
    assert query_backup(embedded) == embedded.run_sql("acme", "SELECT x FROM t")


@pytest.mark.parametrize("commands", [
    ["undelete acme"], ["import FILE acme"], ["import FILE acme", "undelete acme --force"],
], ids=["undelete", "import", "import+undelete"])
def test_copied_delete_needs_no_option(embedded: Deployment, commands: list[str]) -> None:
    embedded.run_command("delete", "acme")
    embedded.run_command("backup", BACKUP_URL)
    run_commands(embedded, commands)
    take_over(embedded, UNRECORDED_TAKEOVER_COUNT)
    embedded.run_command("backup", BACKUP_URL)
    assert query_backup(embedded) == "34"


@pytest.mark.parametrize("commands", [
    ["delete acme", "undelete acme"], ["delete acme", "import FILE acme", "undelete acme --force"],
    ["delete acme", "import FILE acme", "undelete acme --force", "delete acme"],
], ids=["undelete", "forced_undelete", "forced_undelete+delete"])
def test_undone_delete_hides_no_rollback(embedded: Deployment, commands: list[str]) -> None:
    roll_back_after_backup(embedded, ["sql", "acme", "UPDATE t SET x = 100"])
    run_commands(embedded, commands)
    assert "rolled back" in embedded.run_command("backup", BACKUP_URL, exit_code=1).stderr
    assert query_backup(embedded) == "100"


def test_restore_hides_no_rollback_of_delete(embedded: Deployment) -> None:
    roll_back_after_backup(embedded, ["sql", "acme", "UPDATE t SET x = 100"], ["delete", "acme"])
    embedded.run_command("restore", "acme", "10")
    assert "rolled back" in embedded.run_command("backup", BACKUP_URL, exit_code=1).stderr
    embedded.run_command("undelete", "acme", "--store", BACKUP_URL)
    assert query_backup(embedded) == "100"


def check_backup_is_unproven(embedded: Deployment) -> None:
    refusal = embedded.run_command("backup", BACKUP_URL, exit_code=1)
    assert "--accept-unproven-history" in refusal.stderr


@pytest.mark.parametrize("commands", [
    ["delete acme"], ["delete acme", "import FILE acme"],
    ["delete acme", "import FILE acme", "undelete acme --force"],
], ids=["delete", "import", "forced_undelete"])
def test_delete_hides_rollback_after_expiry(embedded: Deployment, commands: list[str]) -> None:
    roll_back_after_backup(embedded, ["sql", "acme", "UPDATE t SET x = 100"])
    expire_history(embedded)
    run_commands(embedded, commands)
    check_backup_is_unproven(embedded)
    assert query_backup(embedded) == "100"


@pytest.mark.parametrize("commands", [
    ["delete acme --purge", "import FILE acme", "import FILE acme --force",
     "import FILE acme --update", "delete acme", "undelete acme"],
    ["delete acme", "import FILE acme"],
], ids=["purge", "expired_delete"])
def test_irreversible_delete_proves_expired_history(embedded: Deployment,
                                                    commands: list[str]) -> None:
    run_commands(embedded, commands)
    take_over(embedded, UNRECORDED_TAKEOVER_COUNT)
    expire_history(embedded)
    embedded.run_command("backup", BACKUP_URL)
    assert query_backup(embedded) == "34"


def test_undelete_by_old_release_hides_no_rollback(deployment: Deployment,
                                                   previous_release: Programs) -> None:
    """That release leaves the `creation_version` of the later database in the manifest."""
    deployment.environment["COLDPAGE_STORE"] = f"file://{deployment.work_directory}/source"
    previous_release.create_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    roll_back_after_backup(deployment, ["sql", "acme", "UPDATE t SET x = 100"])
    expire_history(deployment)
    run_commands(deployment, ["delete acme", "import FILE acme"])
    previous_release.run_command("undelete", "acme", "--force")
    check_backup_is_unproven(deployment)
    assert query_backup(deployment) == "100"


def test_undone_delete_hides_no_rollback_of_deleted_database(embedded: Deployment) -> None:
    """Both deletes have one version number, which selects nothing in the source."""
    roll_back_after_backup(embedded, ["sql", "acme", "UPDATE t SET x = 100"], ["delete", "acme"],
                           takeover_count=1)
    run_commands(embedded, ["delete acme", "undelete acme"])
    take_over(embedded, UNRECORDED_TAKEOVER_COUNT)
    check_backup_is_unproven(embedded)
    embedded.run_command("undelete", "acme", "--store", BACKUP_URL)
    assert query_backup(embedded) == "100"


def rotate_labels(embedded: Deployment, label_count: int) -> None:
    """A label and its removal are takeovers that change no page."""
    for _ in range(label_count):
        run_commands(embedded, ["snapshot acme hourly", "snapshot acme hourly --delete"])


@pytest.mark.parametrize("commands", [
    [], ["restore acme 2"], ["delete acme", "import FILE acme"],
], ids=["current", "replaced", "deleted"])
def test_takeovers_hide_rollback_of_label(embedded: Deployment, commands: list[str]) -> None:
    """The source records the removal of other labels with the name and version of the lost one."""
    rotate_labels(embedded, 1)
    roll_back_after_backup(embedded, ["snapshot", "acme", "hourly"], takeover_count=0)
    rotate_labels(embedded, UNRECORDED_TAKEOVER_COUNT // 2 + 1)
    run_commands(embedded, commands)
    check_backup_is_unproven(embedded)
    assert query_backup(embedded, "--at", "hourly") == "1"


@pytest.mark.parametrize("commands", [
    ["snapshot acme audit --delete"], ["snapshot acme audit --delete", "restore acme 2"],
    ["delete acme --force", "import FILE acme"], ["delete acme --force", "undelete acme"],
    ["delete acme --force --purge", "import FILE acme"],
], ids=["removal", "removal+restore", "delete", "undelete", "purge"])
def test_copied_label_needs_no_option(embedded: Deployment, commands: list[str]) -> None:
    run_commands(embedded, ["snapshot acme audit", f"backup {BACKUP_URL}", *commands])
    rotate_labels(embedded, UNRECORDED_TAKEOVER_COUNT // 2 + 1)
    embedded.run_command("backup", BACKUP_URL)
    versions = embedded.run_command("versions", "acme", "--store", BACKUP_URL).stdout
    assert ("audit" in versions) == ("undelete acme" in commands)


@pytest.mark.slow
def test_undone_rollback_copies_no_listed_key(embedded: Deployment) -> None:
    """The source's later state descends from the copy, and needs objects that a run deleted."""
    source, earlier, later = (
        embedded.work_directory / name for name in ("source", "earlier", "later"))
    shutil.copytree(source, earlier)
    run_commands(embedded, ["import FILE acme --force"])
    embedded.run_command("backup", BACKUP_URL)
    source.rename(later)
    earlier.rename(source)
    delayed_requests = delay_object_deletes(embedded, 504)
    for _ in range(2):
        embedded.run_command("backup", BACKUP_URL, "--force")
    assert delayed_requests
    shutil.rmtree(source)
    later.rename(source)
    backup = embedded.try_command("backup", BACKUP_URL)
    for request in delayed_requests.values():
        forward_request(request, embedded.rig.url)
    embedded.run_command("verify", "acme", "--store", BACKUP_URL)
    assert "BUSY" in backup.stderr


@pytest.mark.parametrize("lost_epoch_count", [1, UNRECORDED_TAKEOVER_COUNT + 10])
def test_rollback_past_expiry_needs_new_destination(embedded: Deployment,
                                                    lost_epoch_count: int) -> None:
    """The source needs objects that an ordinary run has deleted in the destination."""
    expiry_options = ["--restore-window", "0s", "--reader-grace-period", "0s"]
    embedded.run_command("compact", "acme")
    roll_back_after_backup(
        embedded, *make_update_commands(lost_epoch_count), ["backup", BACKUP_URL],
        ["compact", "acme"], ["gc", "acme", *expiry_options], takeover_count=1)
    for _ in range(2):
        refusal = embedded.run_command("backup", BACKUP_URL, "--force", exit_code=1)
        assert "use a new destination" in refusal.stderr
    assert query_backup(embedded) == "100"
    embedded.run_command("backup", f"{BACKUP_URL}-new")
    embedded.run_command("verify", "acme", "--store", f"{BACKUP_URL}-new")
    embedded.run_sql("acme", CREATE_LARGE_TABLE)
    run_commands(embedded, [  # The manual's steps that keep the destination.
        "export acme FILE --force", "import FILE acme --force",
        " ".join(["gc acme", *expiry_options]), f"backup {BACKUP_URL} --force"])
    assert query_backup(embedded) == "2"


def record_object_deletes(deployment: Deployment) -> list[MockRequest]:
    """The caller can forward them again, as a proxy does that has sent a DELETE twice."""
    deletes: list[MockRequest] = []

    def run_gateway(request: MockRequest) -> MockResponse:
        if request.method == "DELETE" and "/objects/" in request.target:
            deletes.append(request)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    return deletes


@pytest.mark.parametrize("is_manifest_lost", [False, True], ids=["tombstone", "lost_manifest"])
def test_repeated_delete_damages_forced_backup(embedded: Deployment,
                                               is_manifest_lost: bool) -> None:
    run_commands(embedded, ["compact acme", f"backup {BACKUP_URL}"])
    deletes = record_object_deletes(embedded)
    embedded.run_command("delete", "acme", "--purge", "--store", BACKUP_URL)
    if is_manifest_lost:
        embedded.rig.delete_objects("-acme/manifest", BACKUP_URL)
    embedded.try_command("backup", BACKUP_URL, "--force")
    for request in deletes:
        forward_request(request, embedded.rig.url)
    assert "CORRUPT" not in embedded.try_command("verify", "acme", "--store", BACKUP_URL).stderr


@pytest.mark.slow
def test_undone_rollback_copies_no_deleted_key(embedded: Deployment) -> None:
    """Each DELETE of the forced run succeeds, and is applied again after the next run."""
    source, earlier, later = (
        embedded.work_directory / name for name in ("source", "earlier", "later"))
    shutil.copytree(source, earlier)
    run_commands(embedded, ["import FILE acme --force", f"backup {BACKUP_URL}"])
    source.rename(later)
    earlier.rename(source)
    deletes = record_object_deletes(embedded)
    for _ in range(2):
        embedded.run_command("backup", BACKUP_URL, "--force")
    assert deletes
    shutil.rmtree(source)
    later.rename(source)
    backup = embedded.try_command("backup", BACKUP_URL, "--force")
    for request in deletes:
        forward_request(request, embedded.rig.url)
    embedded.run_command("verify", "acme", "--store", BACKUP_URL)
    assert "use a new destination" in backup.stderr


@pytest.mark.parametrize("lost_epoch_count", [6, UNRECORDED_TAKEOVER_COUNT + 10])
def test_forced_backup_copies_objects_of_repeated_epochs(embedded: Deployment,
                                                         lost_epoch_count: int) -> None:
    roll_back_after_backup(embedded, *make_update_commands(lost_epoch_count), takeover_count=1)
    embedded.run_sql("acme", CREATE_LARGE_TABLE)
    run_commands(embedded, ["compact acme", f"backup {BACKUP_URL} --force"])
    embedded.run_command("verify", "acme", "--store", BACKUP_URL)
    assert query_backup(embedded) == "2"


def test_failback_repairs_lost_objects(deployment: Deployment) -> None:
    """Both stores have written objects in the same epochs since the backup."""
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    take_over(deployment, 4)
    deployment.rig.delete_objects("/objects/")
    deployment.run_command("sql", "acme", "UPDATE t SET x = 100", "--store", BACKUP_URL)
    deployment.run_command("compact", "acme", "--store", BACKUP_URL)
    deployment.run_command("backup", STORE_URL, "--store", BACKUP_URL, "--force")
    deployment.run_command("verify", "acme")
    assert deployment.run_sql("acme", "SELECT x FROM t") == "100"


@pytest.mark.slow
def test_listed_key_blocks_only_while_source_needs_it(embedded: Deployment) -> None:
    run_commands(embedded, ["compact acme", f"backup {BACKUP_URL}"])
    delay_object_deletes(embedded, 503)
    embedded.run_command("delete", "acme", "--purge", "--store", BACKUP_URL)
    assert "BUSY" in embedded.run_command("backup", BACKUP_URL, "--force", exit_code=4).stderr
    run_commands(embedded, [
        "export acme FILE --force", "import FILE acme --force",
        "gc acme --restore-window 0s --reader-grace-period 0s", f"backup {BACKUP_URL} --force"])
    embedded.run_command("verify", "acme", "--store", BACKUP_URL)
    assert query_backup(embedded) == "1"


def test_purge_reaches_backup_after_many_takeovers(embedded: Deployment) -> None:
    take_over(embedded, UNRECORDED_TAKEOVER_COUNT)
    embedded.run_command("delete", "acme", "--purge")
    embedded.run_command("backup", BACKUP_URL)
    assert len(embedded.rig.list_objects("-acme/", BACKUP_URL)) == 1


def test_recorded_takeovers_prove_expired_history(deployment: Deployment) -> None:
    """The copy is of the middle of an epoch, whose last write identifies no ancestor."""
    node = deployment.start_node("--drain-time", "0s")
    node.create_database("acme", CREATE_TABLE)
    deployment.run_command("backup", BACKUP_URL)
    node.run_sql("acme", "UPDATE t SET x = 2")
    node.terminate()
    expire_history(deployment)
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "2"


def test_unproven_history_needs_option(embedded: Deployment) -> None:
    take_over(embedded, UNRECORDED_TAKEOVER_COUNT)
    expire_history(embedded)
    for _ in range(2):
        refusal = embedded.run_command("backup", BACKUP_URL, exit_code=1)
        assert "--accept-unproven-history" in refusal.stderr
    assert query_backup(embedded) == "1"
    embedded.run_command("backup", BACKUP_URL, "--accept-unproven-history")
    assert query_backup(embedded) == "34"
    embedded.run_command("verify", "acme", "--store", BACKUP_URL)
    assert "0 done, 1 skipped" in embedded.run_command("backup", BACKUP_URL).stderr
    take_over(embedded, 1)
    embedded.run_command("backup", BACKUP_URL)


@pytest.mark.slow
def test_barriers_hide_no_rollback(deployment: Deployment) -> None:
    """Each `--at` a recent time takes a version number, until the lost ones are all taken."""
    node = deployment.start_node("--drain-time", "0s")
    node.create_database("acme", CREATE_TABLE)
    earlier_objects = deployment.rig.read_objects("-acme/")
    node.run_sql("acme", "UPDATE t SET x = 2")
    deployment.run_command("backup", BACKUP_URL)
    node.terminate()
    for path, body in earlier_objects.items():
        deployment.rig.send_request("PUT", path, body)
    for _ in range(3):
        now = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
        deployment.run_command("sql", "acme", "SELECT 1", "--at", now)
    deployment.run_sql("acme", "UPDATE t SET x = 3")
    expire_history(deployment)
    refusal = deployment.run_command("backup", BACKUP_URL, "--accept-unproven-history", exit_code=1)
    assert "rolled back" in refusal.stderr
    assert query_backup(deployment) == "2"


def test_recovery_discards_labels_only_on_request(deployment: Deployment) -> None:
    """The new database has a label with the name and version number of the lost one's."""
    path = deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("snapshot", "acme", "audit")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("-acme/")
    deployment.create_file("acme.db", "UPDATE t SET x = 2")
    deployment.run_command("import", path, "acme")
    deployment.run_command("snapshot", "acme", "audit")
    refusal = deployment.run_command("backup", BACKUP_URL, "--force", exit_code=1)
    assert '"audit"' in refusal.stderr and "--discard-labels" in refusal.stderr
    assert query_backup(deployment, "--at", "audit") == "1"
    deployment.run_command("backup", BACKUP_URL, "--discard-labels", exit_code=2)
    deployment.run_command("backup", BACKUP_URL, "--force", "--discard-labels")
    assert query_backup(deployment, "--at", "audit") == "2"


def test_failback_keeps_labels_without_option(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("snapshot", "acme", "audit")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("sql", "acme", "UPDATE t SET x = 2", "--store", BACKUP_URL)
    deployment.run_command("backup", STORE_URL, "--store", BACKUP_URL, "--force")
    assert deployment.run_sql("acme", "SELECT x FROM t") == "2"
    assert deployment.run_command("sql", "acme", "SELECT x FROM t", "--at", "audit").stdout == "1\n"


def test_key_list_keeps_only_unanswered_deletes(deployment: Deployment) -> None:
    deployment.import_database("acme", CREATE_TABLE)
    deployment.run_command("compact", "acme")
    keys = [path.split("/", 2)[2] for path in deployment.rig.list_objects("/objects/")]
    statuses = [504]

    def run_gateway(request: MockRequest) -> MockResponse:
        if request.method == "DELETE" and request.target.endswith(keys[0]) and statuses:
            return MockResponse(statuses.pop())
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(run_gateway).url
    deployment.run_command("delete", "acme", "--purge")
    deployment.run_command("gc", "--all")
    assert not deployment.rig.list_objects("/objects/")
    [key_list] = deployment.rig.read_objects("deleting/").values()
    assert len(keys) > 1 and [key for key in keys if key.encode() in key_list] == keys[:1]


def test_store_recovery_revives_no_token_or_database(deployment: Deployment) -> None:
    """Follows docs/guides/backup.md."""
    deployment.environment |= TOKEN_ENVIRONMENT
    for name in ("acme", "deleted"):
        deployment.import_database(name, CREATE_TABLE)
    revoked_token = create_token(deployment, "acme")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("revoke", "acme")
    deployment.run_command("delete", "deleted")

    deployment.environment |= {"COLDPAGE_STORE": BACKUP_URL, "COLDPAGE_JWT_KEY": "n" * 40}
    deployment.run_command("delete", "deleted")
    node = deployment.start_node()
    for token, error_code in ((revoked_token, "UNAUTHORIZED"),
                              (create_token(deployment, "acme"), None)):
        assert node.send_sql("acme", "SELECT x FROM t", token=token).error_code == error_code
    assert deployment.run_command("list").stdout == "acme\n"


@pytest.mark.parametrize("uses_old_delete", [True, False], ids=["old_delete", "new_delete"])
def test_undeleted_label_of_old_release_needs_no_option(
        deployment: Deployment, previous_release: Programs, uses_old_delete: bool) -> None:
    """That release gives the label no nonce, and its delete records no removal."""
    deployment.environment["COLDPAGE_STORE"] = f"file://{deployment.work_directory}/source"
    previous_release.create_database("acme", CREATE_TABLE)
    previous_release.run_command("snapshot", "acme", "audit")
    deployment.run_command("backup", BACKUP_URL)
    (previous_release if uses_old_delete else deployment).run_command("delete", "acme", "--force")
    deployment.run_command("undelete", "acme")
    take_over(deployment, UNRECORDED_TAKEOVER_COUNT)
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment, "--at", "audit") == "1"
