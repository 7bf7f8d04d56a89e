"""No recovery, paused run or rotation of a master key leaves data without its key."""

import itertools
import re
import signal
import threading
from contextlib import closing
from typing import Callable, Iterator

import pytest

from support.deployment import Deployment
from support.encryption import MASTER_KEY
from support.http_mock import MockRequest, MockResponse, forward_request
from support.key_servers import VaultServer
from support.programs import Programs
from support.rig import BACKUP_URL, STORE_URL

KEY_STORE_URL = "s3://bucket/keystore"
QUERY = "SELECT body FROM notes"


@pytest.fixture(autouse=True)
def set_master_key(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY


def make_notes_script(body: str) -> str:
    return f"CREATE TABLE notes AS SELECT '{body}' AS body"


def query_backup(programs: Programs, database_name: str = "acme") -> str:
    return programs.run_command("sql", database_name, QUERY, "--store", BACKUP_URL).stdout.strip()


def overwrite_keys_from_backup(deployment: Deployment, key_store_url: str) -> None:
    for path, body in deployment.rig.read_objects("/keys/", BACKUP_URL).items():
        if not path.endswith("/keys/id"):
            deployment.rig.send_request(
                "PUT", key_store_url.removeprefix("s3://") + path[path.index("/keys/"):], body)
    deployment.rig.delete_objects("key-store-id")


@pytest.fixture(params=["current", "0.4.0"])
def backup_programs(request: pytest.FixtureRequest, deployment: Deployment) -> Programs:
    """Release 0.4.0 gives a backup another branch key than its source has."""
    programs: Programs = (deployment if request.param == "current"
                          else request.getfixturevalue("release_0_4_0"))
    return programs


def test_recovery_of_one_ring_keeps_later_databases(deployment: Deployment,
                                                    backup_programs: Programs) -> None:
    backup_programs.create_database("old", make_notes_script("old"))
    backup_programs.run_command("backup", BACKUP_URL)
    deployment.create_database("signup", make_notes_script("new"))
    [ring_path] = [path for path in deployment.rig.list_objects("/keys/") if path.endswith("-old")]
    deployment.rig.delete_objects(ring_path)
    overwrite_keys_from_backup(deployment, STORE_URL)
    assert [deployment.run_sql(name, QUERY) for name in ("old", "signup")] == ["old", "new"]
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment, "signup") == "new"


def test_running_node_loses_no_database_after_key_store_recovery(
        deployment: Deployment, backup_programs: Programs) -> None:
    deployment.environment["COLDPAGE_KEY_STORE"] = KEY_STORE_URL
    backup_programs.create_database("old", make_notes_script("old"))
    node = deployment.start_node()
    node.create_database("lost")
    backup_programs.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("", KEY_STORE_URL)
    overwrite_keys_from_backup(deployment, KEY_STORE_URL)
    node.create_database("signup", make_notes_script("new"))
    assert node.terminate() == 0
    assert [deployment.run_sql(name, QUERY) for name in ("old", "signup")] == ["old", "new"]


@pytest.mark.parametrize("method", ["DELETE", "PUT"], ids=["lost", "damaged"])
def test_current_branch_object_is_restored(deployment: Deployment, method: str) -> None:
    deployment.create_database("acme", make_notes_script("saved"))
    deployment.rig.send_request(method, min(deployment.rig.list_objects("/keys/branch/")), b"")
    assert deployment.run_sql("acme", QUERY) == "saved"


def test_recovered_store_refuses_another_key_store(deployment: Deployment) -> None:
    deployment.create_database("acme")
    deployment.rig.delete_objects("key-store-id")
    deployment.run_command("verify", "acme")
    deployment.environment["COLDPAGE_KEY_STORE"] = KEY_STORE_URL
    assert "COLDPAGE_KEY_STORE" in deployment.run_command("create", "other", exit_code=1).stderr


def start_paused_command(deployment: Deployment, arguments: list[str], method: str,
                         path_pattern: str, skipped_count: int = 0) -> Callable[[], int]:
    """Pauses a command before a matching request. The result resumes it, and returns its exit
    code."""
    has_request, is_resumed = threading.Event(), threading.Event()
    match_counter = itertools.count()

    def delay_request(request: MockRequest) -> MockResponse:
        if (request.method == method and re.search(path_pattern, request.target)
                and next(match_counter) >= skipped_count):
            has_request.set()
            is_resumed.wait(60)
        return forward_request(request, deployment.rig.url)

    process = deployment.start_process(
        ["env", f"AWS_ENDPOINT_URL={deployment.start_mock(delay_request).url}",
         deployment.executable, *arguments])
    assert has_request.wait(30)
    process.send_signal(signal.SIGSTOP)

    def resume_command() -> int:
        is_resumed.set()
        process.send_signal(signal.SIGCONT)
        process.communicate(timeout=60)
        return process.returncode

    return resume_command


def start_paused_backup(deployment: Deployment, path_pattern: str) -> Callable[[], int]:
    return start_paused_command(deployment, ["backup", BACKUP_URL], "GET", path_pattern)


@pytest.mark.parametrize("path_pattern, skipped_count", [
    (r"/keys/\w{4}-acme$", 0), (r"/keys/\w{4}-acme$", 1), (r"/keys/\w{4}-acme$", 2),
    ("-acme/manifest$", 0), ("-acme/manifest$", 2)],
    ids=["mark", "new_key", "removal", "first_purge", "second_purge"])
def test_paused_destruction_keeps_later_database(deployment: Deployment, path_pattern: str,
                                                 skipped_count: int) -> None:
    deployment.import_database("acme", make_notes_script("old"))
    arguments = ["key", "destroy", "acme", "--force"]
    resume_command = start_paused_command(deployment, arguments, "PUT", path_pattern, skipped_count)
    deployment.run_command(*arguments)
    deployment.create_database("acme", make_notes_script("new"))
    assert resume_command() == 0
    assert deployment.run_sql("acme", QUERY) == "new"
    deployment.run_command("delete", "acme")
    deployment.run_command("create", "acme")


def start_paused_destruction(deployment: Deployment, ring_write_index: int) -> Callable[[], int]:
    """Write 0 marks the keys, 1 adds a key, and 2 removes the others."""
    return start_paused_command(deployment, ["key", "destroy", "acme", "--force"], "PUT",
                                r"/keys/\w{4}-acme$", ring_write_index)


@pytest.mark.parametrize("ring_write_index", [0, 1, 2])
def test_destruction_that_starts_before_the_last_write_of_another(deployment: Deployment,
                                                                  ring_write_index: int) -> None:
    deployment.import_database("acme", make_notes_script("old"))
    resume_first = start_paused_destruction(deployment, 2)
    resume_second = start_paused_destruction(deployment, ring_write_index)
    assert resume_first() == 0
    # The second run blocks the name from its first write.
    is_created = deployment.try_command("create", "acme").returncode == 0
    assert is_created == (ring_write_index == 0)
    assert resume_second() == 0
    deployment.run_command("verify" if is_created else "create", "acme")


def recover_database_without_ring(deployment: Deployment) -> None:
    path = deployment.import_database("acme", make_notes_script("saved"))
    deployment.run_command("backup", BACKUP_URL)
    [ring_path] = [path for path in deployment.rig.list_objects("/keys/") if path.endswith("-acme")]
    deployment.rig.delete_objects(ring_path)
    deployment.rig.delete_objects("-acme/manifest")
    deployment.run_command("import", path, "acme", "--force")


def test_backup_by_0_4_0_keeps_marked_key(deployment: Deployment, release_0_4_0: Programs) -> None:
    def refuse_purge(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and "-acme/" in request.target:
            return MockResponse(403, b"")
        return forward_request(request, deployment.rig.url)

    recover_database_without_ring(deployment)
    deployment.run_command("backup", BACKUP_URL, "--force")
    deployment.run_process(
        ["env", f"AWS_ENDPOINT_URL={deployment.start_mock(refuse_purge).url}",
         deployment.executable, "key", "destroy", "acme", "--force"], exit_code=1)
    release_0_4_0.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "saved"
    release_0_4_0.run_command("key", "destroy", "acme", "--force")
    deployment.run_command("create", "acme")


def test_refused_backup_marks_no_key_of_its_copy(deployment: Deployment) -> None:
    recover_database_without_ring(deployment)
    deployment.run_command("key", "destroy", "acme", "--force")
    deployment.run_command("backup", BACKUP_URL, exit_code=1)
    deployment.run_command("delete", "acme", "--store", BACKUP_URL)
    deployment.run_command("create", "acme", "--store", BACKUP_URL)


@pytest.mark.parametrize("has_refused_run", [False, True])
def test_destruction_reaches_key_from_before_a_recovery(deployment: Deployment,
                                                        has_refused_run: bool) -> None:
    recover_database_without_ring(deployment)
    old_objects = deployment.rig.read_objects("-acme/", BACKUP_URL)
    deployment.run_command("key", "destroy", "acme", "--force")
    if has_refused_run:
        deployment.run_command("backup", BACKUP_URL, exit_code=1)
    deployment.run_command("backup", BACKUP_URL, "--force")
    for path, body in old_objects.items():
        deployment.rig.send_request("PUT", path, body)
    assert "destroyed" in deployment.run_command(
        "sql", "acme", QUERY, "--store", BACKUP_URL, exit_code=1).stderr


def test_destruction_reaches_backup_after_loss_of_ring(deployment: Deployment) -> None:
    deployment.import_database("acme", make_notes_script("destroyed"))
    deployment.run_command("backup", BACKUP_URL)
    old_objects = deployment.rig.read_objects("-acme/", BACKUP_URL)
    deployment.run_command("key", "destroy", "acme", "--force")
    [ring_path] = [path for path in deployment.rig.list_objects("/keys/") if path.endswith("-acme")]
    deployment.rig.delete_objects(ring_path)
    deployment.rig.delete_objects("-acme/manifest")
    path = deployment.create_file("new.db", make_notes_script("new"))
    deployment.run_command("import", path, "acme", "--force")
    deployment.run_command("backup", BACKUP_URL, "--force")
    assert query_backup(deployment) == "new"
    for object_path, body in old_objects.items():
        deployment.rig.send_request("PUT", object_path, body)
    assert deployment.try_command("sql", "acme", QUERY, "--store", BACKUP_URL).stdout == ""


@pytest.mark.parametrize("command", ["backup", "import", "destroy"])
def test_forced_command_replaces_manifest_with_destroyed_key(deployment: Deployment,
                                                             command: str) -> None:
    deployment.import_database("acme", make_notes_script("destroyed"))
    deployment.run_command("backup", BACKUP_URL)
    store_url = BACKUP_URL if command == "backup" else STORE_URL
    old_objects = deployment.rig.read_objects("-acme/", store_url)
    deployment.run_command("key", "destroy", "acme", "--force")
    deployment.run_command("backup", BACKUP_URL)
    for object_path, body in old_objects.items():
        deployment.rig.send_request("PUT", object_path, body)
    assert "destroyed" in deployment.run_command(
        "sql", "acme", QUERY, "--store", store_url, exit_code=1).stderr
    if command == "destroy":
        deployment.run_command("key", "destroy", "acme", "--force")
    path = deployment.create_file("new.db", make_notes_script("new"))
    deployment.run_command("import", path, "acme", "--force")
    if command == "backup":
        assert "--force" in deployment.run_command("backup", BACKUP_URL, exit_code=1).stderr
        deployment.run_command("backup", BACKUP_URL, "--force")
    assert deployment.run_command("sql", "acme", QUERY, "--store", store_url).stdout == "new\n"
    deployment.run_command("verify", "acme", "--store", store_url)


@pytest.mark.parametrize("method", ["DELETE", "PUT"], ids=["lost", "damaged"])
@pytest.mark.parametrize("object_key", ["key-store-id", "keys/id"])
def test_forced_backup_repairs_its_binding(deployment: Deployment, method: str,
                                           object_key: str) -> None:
    deployment.create_database("acme", make_notes_script("saved"))
    deployment.run_command("backup", BACKUP_URL)
    [path] = deployment.rig.list_objects(object_key, BACKUP_URL)
    deployment.rig.send_request(method, path, b"x")
    assert "--force" in deployment.run_command("backup", BACKUP_URL, exit_code=1).stderr
    deployment.run_command("backup", BACKUP_URL, "--force")
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "saved"


def test_creation_needs_no_write_of_a_branch_key(deployment: Deployment,
                                                 release_0_4_0: Programs) -> None:
    def refuse_branch_write(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and "/keys/branch/" in request.target:
            return MockResponse(403, b"")
        return forward_request(request, deployment.rig.url)

    release_0_4_0.create_database("old")
    release_0_4_0.run_command("backup", BACKUP_URL)
    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(refuse_branch_write).url
    deployment.create_database("acme", make_notes_script("saved"))
    deployment.run_command("key", "rotate", "--all")
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "saved"


def test_paused_backup_stores_no_encrypted_row_as_plaintext(deployment: Deployment) -> None:
    keyless = Programs(deployment.build_directory, {})
    keyless.environment = deployment.environment | {"COLDPAGE_MASTER_KEY": ""}
    keyless.create_database("acme", make_notes_script("plain"))
    resume_backup = start_paused_backup(deployment, r"^/backup/prefix/\w{4}-acme/manifest$")
    deployment.run_command("key", "rotate", "acme")
    deployment.run_sql("acme", "UPDATE notes SET body = 'encrypted'")
    assert resume_backup() == 0
    assert query_backup(deployment) == "encrypted"
    keyless.run_command("sql", "acme", QUERY, "--store", BACKUP_URL, exit_code=1)


def test_key_store_is_no_destination_and_no_store(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_KEY_STORE"] = KEY_STORE_URL
    deployment.create_database("acme")
    expected_objects = deployment.rig.read_objects("", KEY_STORE_URL)
    for options in ([], ["--force"]):
        deployment.run_command("backup", KEY_STORE_URL, *options, exit_code=1)
    del deployment.environment["COLDPAGE_KEY_STORE"]
    assert "COLDPAGE_KEY_STORE" in deployment.run_command(
        "create", "other", "--store", KEY_STORE_URL, exit_code=1).stderr
    assert deployment.rig.read_objects("", KEY_STORE_URL) == expected_objects


def test_key_store_can_be_the_url_of_its_store(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_KEY_STORE"] = STORE_URL
    deployment.create_database("acme", make_notes_script("saved"))
    del deployment.environment["COLDPAGE_KEY_STORE"]
    assert deployment.run_sql("acme", QUERY) == "saved"


def test_backup_accepts_no_separate_key_store(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_KEY_STORE"] = KEY_STORE_URL
    deployment.create_database("acme")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("/keys/id", KEY_STORE_URL)
    deployment.rig.delete_objects("key-store-id", BACKUP_URL)
    assert "unset COLDPAGE_KEY_STORE" in deployment.run_command(
        "list", "--store", BACKUP_URL, exit_code=1).stderr


def test_refused_backup_writes_no_key(deployment: Deployment) -> None:
    deployment.create_database("acme")
    deployment.run_process(["env", "COLDPAGE_MASTER_KEY=", deployment.executable, "create", "other",
                            "--store", BACKUP_URL])
    assert "ALREADY_EXISTS" in deployment.try_command("backup", BACKUP_URL).stderr
    assert not deployment.rig.list_objects("/key", BACKUP_URL)


def test_forced_backup_replaces_damaged_rings(deployment: Deployment) -> None:
    deployment.create_database("acme", make_notes_script("saved"))
    deployment.run_command("backup", BACKUP_URL)
    for path, body in deployment.rig.read_objects("/keys/", BACKUP_URL).items():
        if path.endswith(("-acme", "/fleet")):
            deployment.rig.send_request("PUT", path, body[:-1])
    assert "is damaged" in deployment.try_command("backup", BACKUP_URL).stderr
    deployment.run_command("backup", BACKUP_URL, "--force")
    assert query_backup(deployment) == "saved"


def test_recovered_ring_accepts_plain_objects_of_its_source(deployment: Deployment) -> None:
    del deployment.environment["COLDPAGE_MASTER_KEY"]
    deployment.import_database("acme", "CREATE TABLE notes AS SELECT randomblob(900000) AS body")
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    deployment.run_command("delete", "acme")
    deployment.run_command("create", "acme")
    deployment.run_command("backup", BACKUP_URL)
    deployment.rig.delete_objects("/keys/")
    overwrite_keys_from_backup(deployment, STORE_URL)
    deployment.run_command("undelete", "acme", "--force")
    deployment.run_command("verify", "acme")


@pytest.mark.parametrize("path_pattern", [r"^/backup/prefix/keys/\w{4}-acme$",
                                          r"^/backup/prefix/\w{4}-acme/manifest$"],
                         ids=["before_merge", "after_merge"])
def test_paused_backup_leaves_reused_name_readable(deployment: Deployment,
                                                   path_pattern: str) -> None:
    deployment.import_database("acme", make_notes_script("old"))
    resume_backup = start_paused_backup(deployment, path_pattern)
    deployment.run_command("key", "destroy", "acme", "--force")
    deployment.create_database("acme", make_notes_script("new"))
    deployment.run_command("backup", BACKUP_URL)
    resume_backup()
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "new"


def test_backup_repairs_ring_whose_current_key_is_destroyed(deployment: Deployment,
                                                            release_0_4_0: Programs) -> None:
    executable, deployment.executable = deployment.executable, release_0_4_0.executable
    deployment.import_database("acme", make_notes_script("old"))
    resume_backup = start_paused_backup(deployment, r"^/backup/prefix/keys/\w{4}-acme$")
    deployment.run_command("key", "destroy", "acme", "--force")
    deployment.create_database("acme", make_notes_script("new"))
    deployment.run_command("backup", BACKUP_URL)
    resume_backup()
    deployment.executable = executable
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == query_backup(release_0_4_0) == "new"


@pytest.mark.parametrize("first_programs_name", ["deployment", "release_0_4_0"])
def test_trimmed_vault_key_version_loses_nothing(request: pytest.FixtureRequest,
                                                 deployment: Deployment,
                                                 first_programs_name: str) -> None:
    first_programs: Programs = request.getfixturevalue(first_programs_name)
    with closing(VaultServer(deployment.work_directory)) as vault:
        deployment.environment |= {"COLDPAGE_MASTER_KEY": vault.master_key, **vault.variables}
        first_programs.create_database("acme", make_notes_script("saved"))
        first_programs.run_command("backup", BACKUP_URL)
        vault.rotate_key()
        deployment.run_command("backup", BACKUP_URL)
        vault.trim_key(2)
        for programs in (deployment, first_programs):
            assert programs.run_sql("acme", QUERY) == query_backup(programs) == "saved"


@pytest.fixture
def vault(deployment: Deployment) -> Iterator[VaultServer]:
    with closing(VaultServer(deployment.work_directory)) as server:
        deployment.environment |= {"COLDPAGE_MASTER_KEY": server.master_key, **server.variables}
        yield server


def test_each_state_of_vault_opens_store_and_backup(deployment: Deployment, vault: VaultServer,
                                                    backup_programs: Programs) -> None:
    def check_databases() -> None:
        for programs in (deployment, backup_programs):
            assert programs.run_sql("acme", QUERY) == query_backup(programs) == "saved"

    backup_programs.create_database("acme", make_notes_script("saved"))
    backup_programs.run_command("backup", BACKUP_URL)
    first_state = vault.export_key()
    trimmed_states = []
    for _ in range(2):  # Each pass creates another version 2.
        vault.rotate_key()
        deployment.run_command("backup", BACKUP_URL)
        vault.trim_key(2)
        trimmed_states.append(vault.export_key())
        vault.restore_key(first_state)
        check_databases()
    for state in trimmed_states:
        vault.restore_key(state)
        check_databases()


def test_first_backup_gets_earlier_wrappings(deployment: Deployment, vault: VaultServer) -> None:
    deployment.create_database("acme", make_notes_script("saved"))
    first_state = vault.export_key()
    vault.rotate_key()
    deployment.run_command("backup", BACKUP_URL)
    vault.restore_key(first_state)
    assert query_backup(deployment) == "saved"


def test_running_node_follows_vault_rotation(deployment: Deployment, vault: VaultServer) -> None:
    nodes = [deployment.start_node(), deployment.start_node()]
    deployment.create_database("acme", make_notes_script("saved"))
    vault.rotate_key()
    vault.trim_key(2)
    assert [node.terminate() for node in nodes] == [0, 0]
    assert deployment.run_sql("acme", QUERY) == "saved"
    assert len(deployment.rig.list_objects("/keys/branch/")) == 3


@pytest.mark.parametrize("reuses_version", [False, True])
def test_running_node_follows_vault_restore(deployment: Deployment, vault: VaultServer,
                                            reuses_version: bool) -> None:
    first_state = vault.export_key()
    vault.rotate_key()
    deployment.create_database("acme", make_notes_script("saved"))
    nodes = [deployment.start_node(), deployment.start_node()]
    vault.restore_key(first_state)
    if reuses_version:
        vault.rotate_key()
    assert [node.terminate() for node in nodes] == [0, 0]
    assert deployment.run_sql("acme", QUERY) == "saved"
    assert len(deployment.rig.list_objects("/keys/branch/")) == 3


@pytest.mark.slow
def test_stalled_key_store_delays_exit_by_one_timeout(deployment: Deployment,
                                                      vault: VaultServer) -> None:
    is_stalled, is_finished = threading.Event(), threading.Event()

    def stall_branch_request(request: MockRequest) -> MockResponse:
        if is_stalled.is_set() and "/keys/branch/" in request.target:
            is_finished.wait(90)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(stall_branch_request).url
    node = deployment.start_node()
    vault.rotate_key()
    is_stalled.set()
    node.process.terminate()
    try:
        assert node.process.wait(28) == 0
    finally:
        is_finished.set()


def test_trim_of_secondary_key_follows_successful_rotation(deployment: Deployment,
                                                           vault: VaultServer) -> None:
    deployment.environment |= {"COLDPAGE_MASTER_KEY": MASTER_KEY,
                               "COLDPAGE_SECONDARY_MASTER_KEY": vault.master_key}
    deployment.create_database("acme", make_notes_script("saved"))
    vault.send_json("sys/policies/acl/decrypt", {
        "policy": 'path "transit/decrypt/tenants" { capabilities = ["update"] }'})
    vault.send_json("auth/token/create", {"id": "decrypt-token", "policies": ["decrypt"]})
    deployment.environment["VAULT_TOKEN"] = "decrypt-token"
    vault.rotate_key()
    assert "COLDPAGE_SECONDARY_MASTER_KEY" in deployment.run_command(
        "key", "rotate", "--all", exit_code=1).stderr
    assert deployment.run_sql("acme", QUERY) == "saved"
    deployment.environment |= vault.variables
    deployment.run_command("key", "rotate", "--all")
    vault.trim_key(2)
    deployment.environment["VAULT_TOKEN"] = "decrypt-token"
    deployment.run_command("key", "rotate", "--all")
    assert deployment.run_sql("acme", QUERY) == "saved"


def test_secondary_key_needs_no_encrypt_permission(deployment: Deployment,
                                                   vault: VaultServer) -> None:
    deployment.create_database("acme", make_notes_script("saved"))
    vault.send_json("transit/keys/next", {})
    vault.send_json("sys/policies/acl/change", {"policy": "\n".join(
        f'path "transit/{path}" {{ capabilities = ["update"] }}'
        for path in ("decrypt/tenants", "decrypt/next", "encrypt/next"))})
    vault.send_json("auth/token/create", {"id": "change-token", "policies": ["change"]})
    deployment.environment |= {"VAULT_TOKEN": "change-token", "COLDPAGE_MASTER_KEY": "vault://next",
                               "COLDPAGE_SECONDARY_MASTER_KEY": vault.master_key}
    deployment.run_command("key", "rotate", "--all")
    del deployment.environment["COLDPAGE_SECONDARY_MASTER_KEY"]
    assert deployment.run_sql("acme", QUERY) == "saved"


def test_vault_token_that_only_decrypts_fails_only_the_rotation(deployment: Deployment) -> None:
    with closing(VaultServer(deployment.work_directory)) as vault:
        deployment.environment |= {"COLDPAGE_MASTER_KEY": vault.master_key, **vault.variables}
        deployment.create_database("acme", make_notes_script("saved"))
        vault.send_json("sys/policies/acl/decrypt", {
            "policy": 'path "transit/decrypt/tenants" { capabilities = ["update"] }'})
        vault.send_json("auth/token/create", {"id": "decrypt-token", "policies": ["decrypt"]})
        deployment.environment["VAULT_TOKEN"] = "decrypt-token"
        deployment.run_command("backup", BACKUP_URL)
        assert query_backup(deployment) == "saved"
        assert "newest version" in deployment.run_command(
            "key", "rotate", "--all", exit_code=1).stderr


@pytest.mark.parametrize("has_backup", [False, True])
def test_destruction_reaches_removed_database(deployment: Deployment, has_backup: bool) -> None:
    deployment.import_database("acme", make_notes_script("old"))
    if has_backup:
        deployment.run_command("backup", BACKUP_URL)
    old_objects = deployment.rig.read_objects("-acme/")
    deployment.rig.delete_objects("-acme/")
    deployment.run_command("key", "destroy", "acme", "--force")
    deployment.create_database("acme", make_notes_script("new"))
    for path, body in old_objects.items():
        deployment.rig.send_request("PUT", path, body)
    assert "destroyed" in deployment.run_command("sql", "acme", QUERY, exit_code=1).stderr


def test_name_is_refused_until_its_key_destruction_ends(deployment: Deployment) -> None:
    path = deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(1e6)")
    with deployment.rig.inject_fault("error", method="DELETE", status=403):
        assert deployment.try_command("key", "destroy", "acme", "--force").returncode != 0
    assert "key destroy acme" in deployment.run_command("create", "acme", exit_code=1).stderr
    assert "key destroy acme" in deployment.run_command("import", path, "acme", exit_code=1).stderr
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("key", "destroy", "acme", "--force")
    deployment.create_database("acme", make_notes_script("new"))
    deployment.run_command("backup", BACKUP_URL)
    assert query_backup(deployment) == "new"


@pytest.mark.parametrize("damaged_offset", [0, 4, 8, None],
                         ids=["magic", "version", "key_id", "empty"])
def test_forced_import_replaces_manifest_with_damaged_header(deployment: Deployment,
                                                             damaged_offset: int | None) -> None:
    path = deployment.import_database("acme", make_notes_script("saved"))
    [(manifest_path, body)] = deployment.rig.read_objects("-acme/manifest").items()
    damaged_body = bytearray() if damaged_offset is None else bytearray(body)
    if damaged_offset is not None:
        damaged_body[damaged_offset] ^= 1
    deployment.rig.send_request("PUT", manifest_path, bytes(damaged_body))
    deployment.run_command("import", path, "acme", "--force")
    assert deployment.run_sql("acme", QUERY) == "saved"
