"""A failed page read reaches the application as an error."""

from pathlib import Path

import pytest

from support.programs import Programs, create_sqlite_file


@pytest.mark.parametrize("sql", ["PRAGMA integrity_check(1)", "SELECT * FROM pragma_quick_check"])
def test_integrity_check_returns_no_row(build_directory: Path, tmp_path: Path, sql: str) -> None:
    programs = Programs(build_directory, {"COLDPAGE_STORE": f"file://{tmp_path}/store"})
    path = create_sqlite_file(tmp_path / "db", "CREATE TABLE t AS SELECT randomblob(5000000)")
    programs.run_command("import", path, "tenant")
    output = programs.run_python(f"""
        import pathlib
        connection = connect("tenant", "&hydration=off")
        for path in pathlib.Path({str(tmp_path)!r}).glob("store/**/objects*/**/*"):
            if path.is_file():
                path.unlink()
        try:
            connection.execute({sql!r})  # This runs until the first row.
        except sqlite3.OperationalError:
            print("failed")
    """).stdout
    assert output == "failed\n"


def test_serialize_in_transaction_reports_failed_read(build_directory: Path,
                                                      tmp_path: Path) -> None:
    programs = Programs(build_directory, {"COLDPAGE_STORE": f"file://{tmp_path}/store"})
    path = create_sqlite_file(tmp_path / "db", "CREATE TABLE t AS SELECT randomblob(5000000)")
    programs.run_command("import", path, "tenant")
    output = programs.run_python(f"""
        import pathlib
        connection = connect("tenant", "&hydration=off")
        connection.executescript("BEGIN; PRAGMA user_version")
        for path in pathlib.Path("{tmp_path}").glob("store/**/objects*/**/*"):
            if path.is_file():
                path.unlink()
        try:
            print(len(connection.serialize()))
        except sqlite3.OperationalError:
            print("failed")
    """).stdout
    assert output.strip() == "failed"
