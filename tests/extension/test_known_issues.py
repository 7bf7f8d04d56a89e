"""Open bugs of the extension. Each test asserts the correct behavior."""

from pathlib import Path

import pytest

from support.programs import Programs

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


def check_output(programs: Programs, program: str, expected_output: str) -> None:
    """A failure of the program itself raises AssertionError, which is not expected."""
    output = programs.run_python(program).stdout.strip()
    if output != expected_output:
        pytest.fail(f"expected {expected_output!r}, got {output!r}")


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
