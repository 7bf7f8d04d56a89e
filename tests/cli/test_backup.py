"""`coldpage backup`, and the recovery of a fleet from it."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import send_request
from support.programs import Programs, create_sqlite_file

LARGE_INSERT = "INSERT INTO t VALUES (randomblob(300000))"


class Store(Programs):
    """An embedded store, whose objects are files."""

    def __init__(self, build_directory: Path, directory: Path) -> None:
        self.directory = directory
        self.url = f"file://{directory}"
        super().__init__(build_directory, {"COLDPAGE_STORE": self.url})

    def list_objects(self) -> set[Path]:
        return set(self.directory.glob("*/objects/*"))

    def count_rows(self, *options: str) -> int:
        return int(self.run_command("sql", "tenant", "SELECT count(*) FROM t", *options).stdout)


@pytest.fixture
def source(build_directory: Path, tmp_path: Path) -> Store:
    store = Store(build_directory, tmp_path / "source")
    store.run_command("create", "tenant")
    store.run_sql("tenant", f"CREATE TABLE t(body); {LARGE_INSERT}")
    return store


@pytest.fixture
def backup(build_directory: Path, tmp_path: Path, source: Store) -> Store:
    store = Store(build_directory, tmp_path / "backup")
    source.run_command("backup", store.url)
    return store


def test_copies_only_changes_and_keeps_history(source: Store, backup: Store) -> None:
    assert "0 done, 1 skipped" in source.run_command("backup", backup.url).stderr
    inodes = {path: path.stat().st_ino for path in backup.list_objects()}
    source.run_command("snapshot", "tenant", "first")
    source.run_sql("tenant", LARGE_INSERT)
    source.run_command("backup", backup.url)
    assert inodes and inodes == {path: path.stat().st_ino for path in inodes}
    assert (backup.count_rows(), backup.count_rows("--at", "first")) == (2, 1)
    backup.run_command("verify", "tenant")


def test_deletes_what_has_expired(source: Store, backup: Store) -> None:
    source.run_sql("tenant", "DELETE FROM t; VACUUM")
    for command in ("compact", "gc"):
        source.run_command(command, "tenant", "--restore-window", "0s",
                           "--reader-grace-period", "0s")
    source.run_command("backup", backup.url)
    assert sum(path.stat().st_size for path in backup.list_objects()) < 100_000
    backup.run_command("verify", "tenant")


def test_deleted_database_can_be_undeleted_from_backup(source: Store, build_directory: Path,
                                                       tmp_path: Path) -> None:
    source.run_command("snapshot", "tenant", "first")
    source.run_sql("tenant", LARGE_INSERT)
    source.run_command("delete", "tenant", "--force")
    backup = Store(build_directory, tmp_path / "backup")
    source.run_command("backup", backup.url)
    backup.run_command("inspect", "tenant", exit_code=3)
    backup.run_command("undelete", "tenant")
    assert (backup.count_rows(), backup.count_rows("--at", "first")) == (2, 1)
    backup.run_command("verify", "tenant")


def test_purge_reaches_backup_also_after_an_interruption(source: Store, backup: Store) -> None:
    path = min(backup.list_objects())
    source.run_command("delete", "tenant", "--purge")
    source.run_command("backup", backup.url)
    assert not backup.list_objects()
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(b"an interrupted run did not delete this object")
    source.run_command("backup", backup.url)
    assert not backup.list_objects()
    backup.run_command("undelete", "tenant", exit_code=3)


def test_purge_reaches_backup_behind_unfinished_import(
        build_directory: Path, tmp_path: Path, delayed_store_environment: dict[str, str]) -> None:
    primary = Programs(build_directory, delayed_store_environment)
    second = Store(build_directory, tmp_path / "second")
    path = create_sqlite_file(tmp_path / "tenant.db", "CREATE TABLE t(body)")
    primary.run_command("import", path, "tenant")
    primary.run_command("backup", second.url)
    primary.run_command("delete", "tenant", "--purge")
    send_request("POST", f"{delayed_store_environment['AWS_ENDPOINT_URL']}/_rig/faults",
                 b'{"action": "error", "status": 403, "method": "PUT", "key": "*/objects/*"}')
    primary.run_command("import", path, "tenant", exit_code=1)
    primary.run_command("backup", second.url)
    assert not second.list_objects()
    second.run_command("sql", "tenant", "SELECT 1", exit_code=3)


def test_damaged_source_leaves_previous_copy(source: Store, backup: Store) -> None:
    previous_paths = source.list_objects()
    source.run_sql("tenant", LARGE_INSERT)
    path = max(source.list_objects() - previous_paths, key=lambda path: path.stat().st_size)
    path.write_bytes(path.read_bytes()[:-8] + b"damaged!")
    assert "damaged" in source.run_command("backup", backup.url, exit_code=1).stderr
    assert backup.count_rows() == 1
    backup.run_command("verify", "tenant")


def test_refuses_to_replace_other_writes(source: Store, backup: Store) -> None:
    backup.run_sql("tenant", LARGE_INSERT)
    assert "--force" in source.run_command("backup", backup.url, exit_code=1).stderr
    assert backup.count_rows() == 2
    source.run_command("backup", backup.url, "--force")
    assert backup.count_rows() == 1


def test_refuses_wrong_source(source: Store, backup: Store) -> None:
    source.run_command("backup", source.url + "/", "--force", exit_code=1)
    shutil.rmtree(source.directory)
    source.run_command("backup", backup.url, exit_code=3)
    source.run_command("create", "tenant")
    assert "another store" in source.run_command("backup", backup.url, exit_code=1).stderr
    assert backup.count_rows() == 1


def test_profile_selects_destination(source: Store, build_directory: Path, tmp_path: Path,
                                     store_environment: dict[str, str]) -> None:
    if store_environment["COLDPAGE_STORE"].startswith("az://"):
        pytest.skip("tests/azure has the profiles of Azure")
    destination = Programs(build_directory, store_environment)
    variables = destination.environment
    (tmp_path / "config").write_text(
        f"[profile second]\nendpoint_url = {variables['AWS_ENDPOINT_URL']}\nregion = us-east-1\n"
        f"aws_access_key_id = {variables['AWS_ACCESS_KEY_ID']}\n"
        f"aws_secret_access_key = {variables['AWS_SECRET_ACCESS_KEY']}\n")
    source.environment |= {"AWS_CONFIG_FILE": f"{tmp_path}/config", "AWS_ENDPOINT_URL": "invalid",
                           "AWS_EC2_METADATA_DISABLED": "true"}
    source.run_command("backup", variables["COLDPAGE_STORE"], "--profile", "second")
    assert destination.run_sql("tenant", "SELECT count(*) FROM t") == "1"


def test_fleet_recovers_from_backups_under_load(
        cluster: Cluster, build_directory: Path, tmp_path: Path,
        store_environment: dict[str, str]) -> None:
    nodes = cluster.start_nodes(2, "--restore-window", "1s", "--reader-grace-period", "5s",
                                "--cleanup-interval", "1s")
    primary = Programs(build_directory, store_environment)
    second = Store(build_directory, tmp_path / "second")
    saved_counts = dict.fromkeys(("a", "b", "c"), 0)
    for name in saved_counts:
        primary.run_command("create", name)
        primary.run_sql(name, """CREATE TABLE t(body); CREATE TABLE audit(id);
            CREATE TRIGGER log AFTER INSERT ON t BEGIN INSERT INTO audit VALUES (new.rowid); END""")
    is_writing = True

    def write_rows(name: str) -> None:
        while is_writing and saved_counts[name] < 300:
            nodes[0].connect(name).execute("INSERT INTO t VALUES (randomblob(20000))")
            saved_counts[name] += 1

    with ThreadPoolExecutor(5) as executor:
        writers = [executor.submit(write_rows, name) for name in saved_counts]
        try:
            list(executor.map(lambda _: primary.run_command("backup", second.url), range(6)))
            min_counts = dict(saved_counts)
            primary.run_command("backup", second.url)
        finally:
            is_writing = False
    assert not any(writer.exception() for writer in writers)
    cluster.kill_nodes()

    cluster.environment["COLDPAGE_STORE"] += "-recovered"
    primary.run_command("backup", cluster.environment["COLDPAGE_STORE"], "--store", second.url)
    node = cluster.start_node()
    for name, min_count in min_counts.items():
        second.run_command("verify", name)
        assert node.connect(name).execute(
            "SELECT count(*) >= ?, count(*) = (SELECT count(*) FROM audit),"
            "(SELECT * FROM pragma_integrity_check) FROM t", [min_count]) == [(1, 1, "ok")]
