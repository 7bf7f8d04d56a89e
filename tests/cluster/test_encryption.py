"""Encrypted databases, through nodes and the CLI."""

import http.client
import random
import shutil
import sqlite3
import threading
from contextlib import closing
from pathlib import Path
from typing import Iterator

import pytest

from support.encryption import (MASTER_KEY, OTHER_MASTER_KEY, EncryptedStore, find_markers,
                                list_open_files, make_marker_script)
from support.processes import wait_until
from support.programs import Programs, create_sqlite_file

COUNT_SQL = "SELECT count(*) FROM notes WHERE length(body) > 0"


@pytest.fixture
def store(build_directory: Path, tmp_path: Path) -> Iterator[EncryptedStore]:
    with closing(EncryptedStore(build_directory, tmp_path)) as created_store:
        yield created_store


def import_notes(programs: Programs, directory: Path, name: str = "acme") -> None:
    path = create_sqlite_file(directory / f"{name}.db", make_marker_script(2000))
    programs.run_command("import", path, name)
    path.unlink()


@pytest.mark.parametrize("is_encrypted", [True, False], ids=["encrypted", "plain_control"])
def test_markers_reach_no_file(store: EncryptedStore, tmp_path: Path, is_encrypted: bool) -> None:
    master_key = MASTER_KEY if is_encrypted else ""
    cli, cluster = store.make_programs(master_key), store.make_cluster(master_key)
    import_notes(cli, tmp_path)
    node = cluster.start_node()
    node.create_database("created", make_marker_script(2000))
    upload = create_sqlite_file(tmp_path / "upload.db", make_marker_script(2000))
    body = upload.read_bytes()
    upload.unlink()
    node.call_admin("PUT", "uploaded/file", body)
    assert node.send_request("GET", "/admin/databases/uploaded/file").body[100:] == body[100:]
    for name in ("acme", "created", "uploaded"):
        cli.run_command("snapshot", name, "first")
        node.run_sql(name, "INSERT INTO notes(body) SELECT body FROM notes LIMIT 1")
        cli.run_command("compact", name)
        cli.run_command("fork", name, f"{name}-fork")
        cli.run_command("restore", name, "first")
        for copy, row_count in [(name, 2000), (f"{name}-fork", 2001)]:
            assert node.run_sql(copy, COUNT_SQL) == [(row_count,)]
            cli.run_command("verify", copy)
    cli.run_command("delete", "acme-fork")
    cli.run_command("undelete", "acme-fork")
    cli.run_command("gc", "--all")
    cli.run_command("backup", store.backup_url)
    assert cli.run_command("sql", "--store", store.backup_url, "acme-fork",
                           COUNT_SQL).stdout.split()[-1] == "2001"

    # The pages of an open transaction exceed the memory of a temporary file.
    stream = node.open_stream("acme")
    stream.send_sql("BEGIN", "INSERT INTO notes(body) SELECT a.body FROM notes a, "
                    "(SELECT 1 FROM notes LIMIT 10)").get_rows()
    unnamed_files = list_open_files(node.process.pid, tmp_path)
    assert unnamed_files and bool(find_markers(unnamed_files)) != is_encrypted
    cache_directory = tmp_path / node.node_id
    wait_until(lambda: any(path.stat().st_size > 10_000
                           for path in cache_directory.glob("*.coldpage-cache")))
    node.kill()
    for directory in (tmp_path / "store", tmp_path / "backup", cache_directory):
        assert bool(find_markers(directory.rglob("*"))) != is_encrypted, directory
    assert not find_markers(store.temporary_directory.rglob("*"))
    assert cluster.start_node(node_id=node.node_id).run_sql("acme", COUNT_SQL) == [(2000,)]


def test_rotation_encrypts_a_plain_database_under_load(store: EncryptedStore,
                                                       tmp_path: Path) -> None:
    cli, plain_cli = store.make_programs(), store.make_programs("")
    import_notes(plain_cli, tmp_path)
    plain_cli.run_command("snapshot", "acme", "plain")
    plain_cli.run_command("backup", store.backup_url)
    node = store.make_cluster().start_node()
    stop_event = threading.Event()
    row_counts = [2000]
    errors: list[Exception] = []

    def insert_rows() -> None:
        try:
            while not stop_event.is_set():
                node.run_sql("acme", "INSERT INTO notes(body) SELECT body FROM notes LIMIT 3")
                row_counts.append(row_counts[-1] + 3)
        except Exception as error:
            errors.append(error)

    writer = threading.Thread(target=insert_rows)
    writer.start()
    try:
        for _ in range(2):
            cli.run_command("key", "rotate", "acme")
    finally:
        stop_event.set()
        writer.join()
    assert not errors and len(row_counts) > 1
    assert cli.run_sql("acme", COUNT_SQL).split()[-1] == str(row_counts[-1])
    assert cli.run_command("sql", "acme", "--at", "plain", COUNT_SQL).stdout.split()[-1] == "2000"
    cli.run_command("verify", "acme")
    cli.run_command("backup", store.backup_url)
    cli.run_command("verify", "--store", store.backup_url, "acme")
    assert node.terminate() == 0
    assert not find_markers(tmp_path.rglob("*"))
    assert "set COLDPAGE_MASTER_KEY" in plain_cli.run_command(
        "sql", "acme", COUNT_SQL, exit_code=1).stderr


def test_master_key_rotation(store: EncryptedStore, tmp_path: Path) -> None:
    old_cli, new_cli = store.make_programs(), store.make_programs(OTHER_MASTER_KEY)
    for name in ("acme", "deleted"):
        import_notes(old_cli, tmp_path, name)
    old_cli.run_command("delete", "deleted")
    old_cli.run_command("backup", store.backup_url)
    node = store.make_cluster(COLDPAGE_SECONDARY_MASTER_KEY=OTHER_MASTER_KEY).start_node()
    both_cli = store.make_programs(OTHER_MASTER_KEY, COLDPAGE_SECONDARY_MASTER_KEY=MASTER_KEY)
    both_cli.run_command("key", "rotate", "--all")
    both_cli.run_command("backup", store.backup_url)
    assert node.run_sql("acme", COUNT_SQL) == [(2000,)]
    new_cli.run_command("undelete", "deleted")
    new_cli.run_command("verify", "deleted")
    new_cli.run_command("verify", "--store", store.backup_url, "acme")
    assert "another master key" in old_cli.run_command("verify", "acme", exit_code=1).stderr


def test_master_key_change_reaches_rings_without_a_database(store: EncryptedStore,
                                                            tmp_path: Path) -> None:
    old_cli, new_cli = store.make_programs(), store.make_programs(OTHER_MASTER_KEY)
    for name in ("acme", "lost"):
        import_notes(old_cli, tmp_path, name)
    old_cli.run_command("backup", store.backup_url)
    shutil.rmtree(store.find_file("store", "*-lost*", is_directory=True))
    both_cli = store.make_programs(OTHER_MASTER_KEY, COLDPAGE_SECONDARY_MASTER_KEY=MASTER_KEY)
    both_cli.run_command("key", "rotate", "--all")
    both_cli.run_command("backup", store.backup_url)
    new_cli.run_command("verify", "--store", store.backup_url, "lost")
    new_cli.run_command("create", "lost")


@pytest.mark.parametrize("correct_name, wrong_name", [("keys", ""), ("", "keys"), ("keys", "typo")])
def test_wrong_key_store_gets_no_keys(store: EncryptedStore, tmp_path: Path, correct_name: str,
                                      wrong_name: str) -> None:
    cli, wrong_cli = (store.make_programs(COLDPAGE_KEY_STORE=name and f"file://{tmp_path}/{name}")
                      for name in (correct_name, wrong_name))
    cli.run_command("create", "acme")
    assert "COLDPAGE_KEY_STORE" in wrong_cli.run_command("create", "other", exit_code=1).stderr
    cli.run_command("create", "other")


def test_key_store_serves_only_one_store(store: EncryptedStore, tmp_path: Path) -> None:
    cli = store.make_programs(COLDPAGE_KEY_STORE=f"file://{tmp_path}/keys")
    import_notes(cli, tmp_path)
    for arguments in (["create", "acme"], ["key", "destroy", "acme", "--force"]):
        assert "belongs to another store" in cli.run_command(
            *arguments, "--store", f"file://{tmp_path}/staging", exit_code=1).stderr
    cli.run_command("verify", "acme")


def test_backup_replaces_a_lost_key_store(store: EncryptedStore, tmp_path: Path) -> None:
    cli = store.make_programs(COLDPAGE_KEY_STORE=f"file://{tmp_path}/keys")
    import_notes(cli, tmp_path)
    cli.run_command("backup", store.backup_url)
    shutil.rmtree(tmp_path / "keys")
    assert "are missing from" in cli.run_command("verify", "acme", exit_code=1).stderr
    directory = store.find_file("backup", "keys*", is_directory=True)
    shutil.copytree(directory, tmp_path / "keys" / directory.name, dirs_exist_ok=True)
    assert "key-store-id" in cli.run_command("verify", "acme", exit_code=1).stderr
    store.find_file("keys", "id*").unlink()
    store.find_file("store", "key-store-id*").unlink()
    cli.run_command("verify", "acme")


@pytest.mark.parametrize("problem, expected_message", [
    ("no_master_key", "set COLDPAGE_MASTER_KEY"), ("wrong_master_key", "is the wrong key"),
    ("lost_data_key", "is missing from")])
def test_wrong_or_missing_key_changes_nothing(store: EncryptedStore, tmp_path: Path, problem: str,
                                              expected_message: str) -> None:
    import_notes(store.make_programs(), tmp_path)
    if problem == "lost_data_key":
        store.find_file("store", "keys/*-acme*").unlink()
    cli = store.make_programs({"no_master_key": "", "wrong_master_key": OTHER_MASTER_KEY,
                               "lost_data_key": MASTER_KEY}[problem])
    expected_files = store.read_database_files()
    path = create_sqlite_file(tmp_path / "other.db", "CREATE TABLE other(id)")
    for arguments in (["sql", "acme", COUNT_SQL], ["create", "acme"], ["gc", "acme"],
                      ["import", str(path), "acme", "--force"], ["verify", "acme"],
                      ["delete", "acme", "--purge", "--force"], ["key", "rotate", "acme"],
                      ["key", "rotate", "acme", "--force"], ["key", "destroy", "acme", "--force"]):
        completed = cli.run_command(*arguments, exit_code=1)
        if arguments[0] != "key" or problem != "no_master_key":
            assert expected_message in completed.stdout + completed.stderr, arguments
    assert store.read_database_files() == expected_files


def test_destruction_reaches_old_objects_caches_and_backups(store: EncryptedStore,
                                                            tmp_path: Path) -> None:
    variables = {"COLDPAGE_KEY_STORE": f"file://{tmp_path}/keys"}
    cli = store.make_programs(**variables)
    import_notes(cli, tmp_path)
    cli.run_command("fork", "acme", "fork")
    cli.run_command("backup", store.backup_url)
    node = store.make_cluster(**variables).start_node()
    assert node.run_sql("acme", COUNT_SQL) == [(2000,)]
    directories = [store.find_file(name, "*-acme*", is_directory=True)
                   for name in ("store", "backup")]
    for index, directory in enumerate(directories):
        shutil.copytree(directory, tmp_path / f"old-versions-{index}")
    assert "--force" in cli.run_command("key", "destroy", "acme", exit_code=1).stderr
    assert node.run_sql("acme", COUNT_SQL) == [(2000,)]
    cli.run_command("key", "destroy", "acme", "--force")
    cli.run_command("backup", store.backup_url)
    cli.run_command("undelete", "acme", exit_code=3)
    assert node.send_sql("acme", COUNT_SQL).status == 404
    assert node.run_sql("fork", COUNT_SQL) == [(2000,)]
    cli.create_database("acme", "CREATE TABLE reused(id)")
    assert node.terminate() == 0
    # A versioned bucket can bring every object back.
    for index, directory in enumerate(directories):
        shutil.copytree(tmp_path / f"old-versions-{index}", directory, dirs_exist_ok=True)
    assert "destroyed" in cli.run_command("sql", "acme", COUNT_SQL, exit_code=1).stderr
    assert "destroyed" in store.make_programs().run_command(
        "sql", "--store", store.backup_url, "acme", COUNT_SQL, exit_code=1).stderr


def test_changed_or_moved_bytes_give_an_error(store: EncryptedStore, tmp_path: Path) -> None:
    cli = store.make_programs()
    for name in ("acme", "other"):
        import_notes(cli, tmp_path, name)
    for path in store.find_file("store", "*-acme*", is_directory=True).rglob("*"):
        if path.is_file() and "objects" not in str(path) and "manifest" not in path.name:
            path.unlink()  # Hints hold copies of some frames.
    generator = random.Random(1)
    for pattern in ("manifest*", "objects*/*"):
        path = store.find_file("store", f"*-acme*/{pattern}")
        original = path.read_bytes()
        start = original.index(b"CPMF")
        index = generator.randrange(start + 28, len(original) // 2)
        variants = [original[:index] + bytes([original[index] ^ 1]) + original[index + 1:],
                    store.find_file("store", f"*-other*/{pattern}").read_bytes()]
        if len(original) > 5 * 4140:
            blocks = [original[start + number * 4140:][:4140] for number in (1, 2)]
            variants.append(original.replace(b"".join(blocks), b"".join(reversed(blocks))))
        for variant in variants:
            path.write_bytes(variant)
            completed = cli.run_command("sql", "acme", "SELECT max(body) FROM notes", exit_code=1)
            assert not completed.stdout
        path.write_bytes(original)
    cli.run_command("export", "acme", tmp_path / "export.db")
    with closing(sqlite3.connect(tmp_path / "export.db")) as connection:
        assert connection.execute(COUNT_SQL).fetchall() == [(2000,)]


@pytest.mark.parametrize("is_encrypted", [True, False], ids=["encrypted", "plain_control"])
def test_transfers_leave_no_marker_on_the_node(store: EncryptedStore, tmp_path: Path,
                                               is_encrypted: bool) -> None:
    node = store.make_cluster(MASTER_KEY if is_encrypted else "").start_node()
    # The reply of the export exceeds the sockets' buffers.
    body = create_sqlite_file(tmp_path / "upload.db", make_marker_script(60_000)).read_bytes()

    def check_transfer_file() -> None:
        def list_files() -> list[Path]:
            return list((tmp_path / node.node_id).rglob("database.db"))

        wait_until(lambda: any(path.stat().st_size > len(body) // 4 for path in list_files()))
        assert bool(find_markers(list_files())) != is_encrypted

    with closing(http.client.HTTPConnection(node.url.removeprefix("http://"))) as connection:
        connection.request("PUT", "/admin/databases/acme/file", body[:-1],
                           {"Content-Length": str(len(body))})
        check_transfer_file()
        connection.send(body[-1:])
        response = connection.getresponse()
        assert (response.status, response.read()) == (200, b"{}")
        connection.request("GET", "/admin/databases/acme/file")
        response = connection.getresponse()
        check_transfer_file()
        assert response.read()[100:] == body[100:]


def test_jobs_store_no_sql_text(store: EncryptedStore, tmp_path: Path) -> None:
    cli = store.make_programs()
    import_notes(cli, tmp_path)
    store.make_cluster().start_node()
    cli.run_command("sql", "--all", "--on-nodes", "INSERT INTO notes(body) VALUES ('a secret')")
    cli.run_command("key", "rotate", "--all")
    cli.run_command("jobs")
    assert "is encrypted" in store.make_programs("").run_command("jobs", exit_code=1).stderr
    paths = [path for path in (tmp_path / "store" / "jobs").rglob("*") if path.is_file()]
    assert paths and all(b"CPMF" in path.read_bytes() and b"a secret" not in path.read_bytes()
                         for path in paths)
    assert cli.run_sql("acme", COUNT_SQL).split()[-1] == "2001"
