"""A connection of the extension acts on no outdated schema or file size."""

from pathlib import Path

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


def test_process_wide_shared_cache_keeps_uri_parameters(programs: Programs) -> None:
    programs.run_python("""
        sqlite3.enable_shared_cache(True)
        current = connect("tenant")
        current.execute("CREATE TABLE notes(body)")
        version = current.execute("SELECT coldpage_version()").fetchone()[0]
        current.execute("INSERT INTO notes VALUES (1)")
        past = connect("tenant", f"&version={version}")
        assert past.execute("SELECT * FROM notes").fetchall() == []
        assert past.execute("PRAGMA database_list").fetchall() == [(0, "main", "tenant")]
    """)


@pytest.mark.parametrize("page_size", [1024, 4096, 8192])
@pytest.mark.parametrize("schema_name", ["main", "attached"])
def test_backup_of_empty_database_succeeds(programs: Programs, page_size: int, schema_name: str,
                                           tmp_path: Path) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant",
                     f"PRAGMA page_size={page_size}; CREATE TABLE t AS SELECT zeroblob(99999)")
    (tmp_path / "empty.db").touch()
    uri = "'file:tenant?vfs=coldpage'"
    command = f".open {uri}" if schema_name == "main" else f"ATTACH {uri} AS attached;"
    completed = programs.run_shell(f"{command}\n.restore {schema_name} {tmp_path}/empty.db")
    assert completed.stderr == ""
    assert programs.run_sql("tenant", "SELECT count(*) FROM sqlite_schema") == "0"
