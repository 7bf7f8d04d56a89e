"""The extension and release 0.3.0 on an encrypted database."""

import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from support.encryption import (MASTER_KEY, EncryptedStore, find_markers, list_open_files,
                                make_marker_script)
from support.programs import Programs, create_sqlite_file


def test_extension_creates_an_encrypted_database(build_directory: Path, tmp_path: Path) -> None:
    with closing(EncryptedStore(build_directory, tmp_path)) as store:
        programs = store.make_programs()
        programs.run_python(f"connect('acme').executescript({make_marker_script(9000)!r})")
        programs.run_command("key", "rotate", "acme")
        program = "print(connect('acme').execute('SELECT count(body) FROM notes').fetchone()[0])"
        assert programs.run_python(program).stdout == "9000\n"
        assert not find_markers(tmp_path.rglob("*"))
        expected_files = store.read_database_files()
        store.make_programs("").run_python(program, exit_code=1)
        assert store.read_database_files() == expected_files


@pytest.mark.parametrize("is_encrypted", [True, False], ids=["encrypted", "plain_control"])
def test_extension_encrypts_temporary_files(build_directory: Path, tmp_path: Path,
                                            is_encrypted: bool) -> None:
    with closing(EncryptedStore(build_directory, tmp_path)) as store:
        programs = store.make_programs(MASTER_KEY if is_encrypted else "")
        programs.create_database("acme", make_marker_script(30_000))
        command = programs.make_python_command(
            "connection = connect('acme')\n"
            "connection.executescript('VACUUM; CREATE TEMP TABLE copy AS SELECT * FROM notes')\n"
            "cursor = connection.execute('SELECT body FROM copy ORDER BY body')\n"
            "print(flush=True); input(); rows = cursor.fetchall()\n"
            "assert rows == sorted(connection.execute('SELECT body FROM notes'))")
        with subprocess.Popen(command, env=programs.environment, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            paths = list_open_files(process.pid, store.temporary_directory)
            assert len(paths) >= 2 and bool(find_markers(paths)) != is_encrypted
            process.communicate(b"\n")
        assert process.returncode == 0


def test_previous_release_refuses_an_encrypted_database(build_directory: Path, tmp_path: Path,
                                                        previous_release: Programs) -> None:
    with closing(EncryptedStore(build_directory, tmp_path)) as store:
        store.make_programs().create_database("acme", make_marker_script(2000))
        expected_files = store.read_database_files()
        previous_release.environment = {**previous_release.environment, **store.make_environment()}
        path = create_sqlite_file(tmp_path / "other.db", "CREATE TABLE other(id)")
        for arguments in (["sql", "acme", "SELECT 1 FROM notes"], ["gc", "acme"], ["gc", "--all"],
                          ["import", str(path), "acme", "--force"],
                          ["delete", "acme", "--purge", "--force"]):
            assert "UNSUPPORTED" in previous_release.run_command(*arguments, exit_code=1).stderr
        assert store.read_database_files() == expected_files
