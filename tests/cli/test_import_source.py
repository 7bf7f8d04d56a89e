"""Empty files, and files that changed after their import, give an error and lose no rows."""

import os
import shutil
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import send_request
from support.programs import Programs, create_sqlite_file

CREATE_SQL = "CREATE TABLE counter(value); INSERT INTO counter VALUES (2)"
UPDATE_SQL = "UPDATE counter SET value = value + 1"
SELECT_SQL = "SELECT value FROM counter"


@pytest.fixture
def programs(build_directory: Path, store_environment: dict[str, str]) -> Programs:
    """The CLI, on the HTTP store of `cluster`."""
    return Programs(build_directory, store_environment)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    (tmp_path / "tenants").mkdir()
    return create_sqlite_file(tmp_path / "tenants" / "acme.db", CREATE_SQL)


def assert_is_skipped(programs: Programs, path: Path) -> None:
    assert "0 done, 1 skipped" in programs.run_command("import", path.parent).stderr


def assert_is_refused(programs: Programs, path: Path) -> None:
    message = programs.run_command("import", path.parent, exit_code=1).stderr
    assert "'import FILE acme --force'" in message


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
@pytest.mark.parametrize("records_source", [True, False])
def test_only_unchanged_file_is_skipped(programs: Programs, path: Path, journal_mode: str,
                                        records_source: bool) -> None:
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(f"PRAGMA journal_mode={journal_mode}; {UPDATE_SQL}")
        if records_source:
            programs.run_command("import", path.parent)
        else:  # A fork has no import source, like an import by an earlier release.
            programs.run_command("import", path, "template")
            programs.run_command("fork", "template", "acme")
        assert_is_skipped(programs, path)
    # Neither the checkpoint at the close nor a commit to the tenant changes the file's rows.
    programs.run_sql("acme", "UPDATE counter SET value = 10")
    programs.run_command("compact", "acme")
    assert_is_skipped(programs, path)
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(UPDATE_SQL)
        assert_is_refused(programs, path)
    assert_is_refused(programs, path)
    assert programs.run_sql("acme", SELECT_SQL) == "10"

    programs.run_command("import", path, "acme", "--force")
    assert_is_skipped(programs, path)
    assert programs.run_sql("acme", SELECT_SQL) == "4"


def test_file_with_same_metadata_is_not_opened(programs: Programs, path: Path) -> None:
    time.sleep(2.1)  # The metadata of a more recent file is not recorded.
    programs.run_command("import", path.parent)
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("BEGIN EXCLUSIVE")
        assert_is_skipped(programs, path)
        connection.execute(UPDATE_SQL)
        connection.execute("COMMIT")
    assert_is_refused(programs, path)


def test_database_of_other_origin_is_not_skipped(programs: Programs, path: Path) -> None:
    programs.run_command("create", "acme")
    programs.run_sql("acme", "CREATE TABLE counter(value)")
    assert_is_refused(programs, path)


def test_truncated_wal_file_in_use_is_refused(programs: Programs, path: Path) -> None:
    create_sqlite_file(path, "CREATE TABLE blobs AS SELECT randomblob(100000) AS body")
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(f"PRAGMA journal_mode=WAL; {UPDATE_SQL}")
        os.truncate(path, path.stat().st_size - 5000)
        assert "truncated" in programs.run_command("import", path.parent, exit_code=1).stderr


def test_lock_file_is_not_imported(programs: Programs, path: Path) -> None:
    for name in ("acme.db.lock", "LOCK", "unused.db"):
        (path.parent / name).touch()
    assert "unused.db: the file is empty" in programs.run_command("import", path.parent).stderr
    assert sorted(programs.run_command("list").stdout.split()) == ["acme", "unused"]
    assert "2 skipped" in programs.run_command("import", path.parent).stderr


def test_empty_file_replaces_no_rows(programs: Programs, cluster: Cluster, path: Path) -> None:
    programs.run_command("import", path, "acme")
    path.write_bytes(b"")
    for arguments in ((str(path), "acme"), (str(path.parent),)):
        refusal = programs.run_command("import", *arguments, "--force", exit_code=1)
        assert "the file is empty" in refusal.stderr
    node = cluster.start_node()
    response = send_request("PUT", f"{node.url}/admin/databases/acme/file?force=true", b"")
    assert response.status == 400 and b"the file is empty" in response.body
    assert programs.run_sql("acme", SELECT_SQL) == "2"


@pytest.mark.parametrize("suffix, sql", [("-wal", "PRAGMA journal_mode=WAL"),
                                         ("-journal", "BEGIN")])
def test_empty_file_with_journal_is_truncated(programs: Programs, path: Path, tmp_path: Path,
                                              suffix: str, sql: str) -> None:
    directory = tmp_path / "copy"
    directory.mkdir()
    (directory / "acme").touch()
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(f"{sql}; {UPDATE_SQL}")
        shutil.copy(f"{path}{suffix}", directory / f"acme{suffix}")
    assert "truncated" in programs.run_command("import", directory, exit_code=1).stderr
    assert programs.run_command("list").stdout == ""
