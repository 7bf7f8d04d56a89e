"""Open bugs of the extension. Each test asserts the correct behavior."""

from pathlib import Path

import pytest

from support.programs import Programs, create_sqlite_file

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


def check_output(programs: Programs, program: str, expected_output: str) -> None:
    """A failure of the program itself raises AssertionError, which is not expected."""
    output = programs.run_python(program).stdout.strip()
    if output != expected_output:
        pytest.fail(f"expected {expected_output!r}, got {output!r}")


@pytest.mark.parametrize("expression, expected_output", [
    pytest.param("connection.execute('SELECT * FROM outbox').fetchall()", "[(1,)]", id="rows"),
    pytest.param("connection.in_transaction", "False", id="autocommit")])
def test_replaced_transaction_with_earlier_wal_file_is_rolled_back(
        programs: Programs, tmp_path: Path, expression: str, expected_output: str) -> None:
    check_output(programs, f"""
        import subprocess
        connection = sqlite3.connect("file:{tmp_path}/local.db", uri=True, isolation_level=None)
        connection.executescript('''
            PRAGMA journal_mode=WAL; CREATE TABLE outbox AS SELECT 1;
            ATTACH 'file:tenant?vfs=coldpage' AS tenant; CREATE TABLE tenant.notes(id);
            SAVEPOINT move; INSERT INTO notes SELECT * FROM outbox; DELETE FROM outbox''')
        subprocess.run(["{programs.executable}", "sql", "tenant", "INSERT INTO notes VALUES (2)"],
                       check=True)
        try:
            connection.execute("RELEASE move")
        except sqlite3.OperationalError:
            print({expression})
    """, expected_output)


def test_header_is_current_after_failed_rtree_write(programs: Programs) -> None:
    check_output(programs, """
        connection = connect("tenant")
        connection.execute("CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x)")
        try:
            connection.execute("INSERT INTO boxes VALUES (1, 0, 1), (1, 0, 1)")
        except sqlite3.IntegrityError:
            connect("tenant").execute("PRAGMA user_version=5")
        print(connection.execute("PRAGMA user_version").fetchone()[0])
    """, "5")


def test_two_local_files_commit_beside_coldpage(programs: Programs, tmp_path: Path) -> None:
    check_output(programs, f"""
        connection = connect("tenant")
        connection.executescript('''
            ATTACH '{tmp_path}/first.db' AS first; ATTACH '{tmp_path}/second.db' AS second;
            BEGIN; CREATE TABLE first.t(x); CREATE TABLE second.t(x)''')
        try:
            connection.commit()
        except sqlite3.OperationalError as error:
            print(error)
    """, "")


def test_serialize_in_transaction_reports_failed_read(build_directory: Path,
                                                      tmp_path: Path) -> None:
    programs = Programs(build_directory, {"COLDPAGE_STORE": f"file://{tmp_path}/store"})
    path = create_sqlite_file(tmp_path / "db", "CREATE TABLE t AS SELECT randomblob(5000000)")
    programs.run_command("import", path, "tenant")
    check_output(programs, f"""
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
    """, "failed")
