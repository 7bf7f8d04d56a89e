"""An import that succeeds must equal what a SQLite reader of the file sees."""

import os
import shutil
import sqlite3
import time
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.node_limits import make_series


def copy_database(source_path: Path, destination_path: Path, journal_suffix: str) -> None:
    for suffix in ("", journal_suffix):
        shutil.copy(f"{source_path}{suffix}", f"{destination_path}{suffix}")


def test_wal_commits_omitted(deployment: Deployment) -> None:
    """Before 3.50.2, SQLite leaves invalid WAL checksums when it rolls back a large statement."""
    path = deployment.create_file("tenants/acme.db", "PRAGMA journal_mode = WAL")
    application = sqlite3.connect(path, isolation_level=None)
    application.executescript("""
        CREATE TABLE notes(body); CREATE TABLE contacts(id INTEGER PRIMARY KEY, email TEXT UNIQUE);
        INSERT INTO notes VALUES ('before the first pass')""")
    deployment.run_command("import", path.parent, "--update")
    application.executescript("BEGIN; INSERT INTO notes VALUES ('contact upload')")
    with pytest.raises(sqlite3.IntegrityError):
        application.execute(f"""{make_series(20_001)} INSERT INTO contacts(email)
            SELECT printf('%080d@example.com', n % 20000 * 2654435761 % 4294967296) FROM series""")
    application.execute("COMMIT")
    application.executescript("INSERT INTO notes VALUES ('later');" * 20)
    deployment.run_command("import", path.parent, "--update")
    deployment.run_command("import", path, "copy")
    for name in ("acme", "copy"):
        assert deployment.run_sql(name, "SELECT count(*) FROM notes") == "22"


def test_exclusive_wal_commits_omitted(deployment: Deployment, tmp_path: Path) -> None:
    application = sqlite3.connect(tmp_path / "acme.db", isolation_level=None)
    application.executescript(f"""
        PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0;
        PRAGMA cache_size = 20; CREATE TABLE notes(body); CREATE TABLE attachments(data);
        BEGIN; INSERT INTO notes VALUES (0); SAVEPOINT upload;
        {make_series(2000)} INSERT INTO attachments SELECT randomblob(1000) FROM series;
        UPDATE attachments SET data = randomblob(1000) WHERE rowid > 1000;
        ROLLBACK TO upload; COMMIT; {"INSERT INTO notes VALUES (1);" * 20}""")
    if deployment.try_command("import", tmp_path / "acme.db", "acme").returncode == 0:
        assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "21"
    else:
        assert deployment.run_command("list").stdout == ""


def test_wal_uncommitted_imported(deployment: Deployment, tmp_path: Path) -> None:
    """The writer is usually killed while it syncs a commit that the WAL index does not have."""
    path = tmp_path / "acme.db"
    reader = sqlite3.connect(path, isolation_level=None)
    reader.executescript("PRAGMA journal_mode = WAL; CREATE TABLE payments(id INTEGER PRIMARY KEY)")
    for _ in range(20):
        writer = deployment.start_python("""
            connection = sqlite3.connect("acme.db", isolation_level=None)
            for index in range(100_000):
                connection.execute("INSERT INTO payments DEFAULT VALUES")
                if index == 0:
                    print("ready")""")
        time.sleep(0.02)
        writer.kill()
        writer.wait()
        deployment.run_command("import", path, "acme", "--update")
        [(expected_count,)] = reader.execute("SELECT count(*) FROM payments")
        assert int(deployment.run_sql("acme", "SELECT count(*) FROM payments")) == expected_count


def test_truncated_wal_file(deployment: Deployment, tmp_path: Path) -> None:
    source_path, path = tmp_path / "source.db", tmp_path / "tenants" / "acme.db"
    application = sqlite3.connect(source_path, isolation_level=None)
    application.executescript(f"""
        PRAGMA journal_mode = WAL; CREATE TABLE settings(name); CREATE TABLE notes(body TEXT);
        {make_series(2000)} INSERT INTO notes SELECT printf('%0500d', n) FROM series;
        PRAGMA wal_checkpoint(TRUNCATE)""")
    path.parent.mkdir()
    shutil.copy(source_path, path)
    deployment.run_command("import", path.parent, "--update")
    application.execute("INSERT INTO settings VALUES ('theme')")
    copy_database(source_path, path, "-wal")
    os.truncate(path, path.stat().st_size - 10 * 4096)
    assert deployment.try_command("import", path.parent, "--update").returncode != 0
    assert deployment.run_sql("acme", "SELECT sum(length(body)) FROM notes") == "1000000"


def test_truncated_file_with_hot_journal(deployment: Deployment, tmp_path: Path) -> None:
    application = sqlite3.connect(tmp_path / "source.db", isolation_level=None)
    application.executescript(f"""
        CREATE TABLE notes AS {make_series(1000)} SELECT randomblob(3000) AS body FROM series;
        PRAGMA cache_size = 10; BEGIN;
        UPDATE notes SET body = randomblob(3000) WHERE rowid <= 50""")
    copy_database(tmp_path / "source.db", tmp_path / "copy.db", "-journal")
    os.truncate(tmp_path / "copy.db", 500 * 4096)
    assert deployment.try_command("import", tmp_path / "copy.db", "acme").returncode != 0
    assert deployment.run_command("list").stdout == ""


def test_sampled_import_skips_other_file(deployment: Deployment) -> None:
    first_path, second_path = (deployment.create_file(f"{balance}/acme.db", f"""
        CREATE TABLE accounts AS SELECT 1000 AS balance;
        CREATE TABLE documents AS SELECT zeroblob(400000) AS body;
        UPDATE accounts SET balance = {balance}""") for balance in (2000, 3000))
    time.sleep(2)  # Import does not record the metadata of a newer file.
    deployment.run_command("import", first_path.parent)
    deployment.run_command("snapshot", "acme", "imported")
    deployment.run_sql("acme", "DELETE FROM accounts")
    deployment.run_command("restore", "acme", "imported")
    is_imported = deployment.try_command("import", second_path.parent).returncode == 0
    balance = deployment.run_sql("acme", "SELECT balance FROM accounts")
    assert balance == ("3000" if is_imported else "2000")


def test_update_other_path(deployment: Deployment) -> None:
    old_path, first_path, second_path = (
        deployment.create_file(name, "CREATE TABLE notes(body);"
                               + "INSERT INTO notes VALUES (1);" * row_count)
        for row_count, name in enumerate(["tenants/acme.db", "first.db", "second.db"], 1))
    deployment.run_command("import", old_path.parent, "--update")
    deployment.run_command("import", first_path, "acme", "--force")
    deployment.try_command("import", old_path.parent, "--update")
    deployment.run_command("import", second_path, "acme", "--force", "--update")
    deployment.try_command("import", old_path.parent, "--update")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "3"
