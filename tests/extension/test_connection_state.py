"""A connection of the extension acts on no outdated schema or file size."""

import pytest

from support.programs import Programs


@pytest.mark.parametrize("writer", ["extension", "command"])
def test_first_statement_sees_migration(programs: Programs, writer: str) -> None:
    programs.run_python(f"""
        import subprocess, time
        connect("tenant").execute("CREATE TABLE notes(body)")
        reader = connect("tenant")
        sql = "ALTER TABLE notes ADD author"
        if {writer!r} == "extension":
            connect("tenant").execute(sql)
        else:
            subprocess.run([{str(programs.executable)!r}, "sql", "tenant", sql], check=True)
            time.sleep(1)
        reader.execute("INSERT INTO notes VALUES ('text', 'ann')")
    """)


def test_vacuum_into_refuses_existing_database(programs: Programs) -> None:
    output = programs.run_python("""
        connect("tenant").executescript("CREATE TABLE notes(body); PRAGMA user_version=1")
        source = sqlite3.connect("file::memory:", uri=True)
        source.executescript("CREATE TABLE other(id); PRAGMA user_version=7")
        try:
            source.execute("VACUUM INTO 'file:tenant?vfs=coldpage'")
        except sqlite3.OperationalError as error:
            print(error)
    """).stdout
    assert "already exists" in output
    state = programs.run_sql("tenant", "SELECT name FROM sqlite_schema; PRAGMA user_version")
    assert state.split() == ["notes", "1"]
