"""The extension and release 0.3.0 on an encrypted database."""

from contextlib import closing
from pathlib import Path

from support.encryption import EncryptedStore, find_markers, make_marker_script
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
