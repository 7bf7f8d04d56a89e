"""An open connection must follow a replaced file, and keep a past version that it has opened."""

from pathlib import Path

import pytest

from support.deployment import Deployment


def create_numbered_files(deployment: Deployment, schema_version: int) -> list[Path]:
    """File 0 has no table. In each other file, `notes` has another root page, and one row with the
    file's index."""
    paths = [deployment.create_file("0.db", "PRAGMA user_version=1")]
    for index in (1, 2, 3):
        padding_sql = "".join(f"CREATE TABLE padding{n} AS SELECT 0;" for n in range(index))
        paths.append(deployment.create_file(f"{index}.db", f"""
            {padding_sql} CREATE TABLE notes AS SELECT {index};
            PRAGMA schema_version={schema_version}"""))
    return paths


@pytest.mark.parametrize("schema_version", [0, -1])
@pytest.mark.parametrize("indexes", [(1, 2, 3, 1), (0, 1), (1, 0, 2), (None, 1)])
def test_zero_cookie_keeps_old_schema(deployment: Deployment, schema_version: int,
                                      indexes: tuple[int | None, ...]) -> None:
    paths = create_numbered_files(deployment, schema_version)
    deployment.run_python(f"""
        import subprocess
        connection = None
        for index in {indexes}:
            if index is not None:
                subprocess.check_call(["{deployment.executable}", "import", "--force",
                                       {list(map(str, paths))}[index], "acme"])
            connection = connection or connect("acme")
            try:
                actual = connection.execute("SELECT * FROM notes").fetchall()
            except sqlite3.Error as error:
                actual = str(error)
            assert actual == ([(index,)] if index else "no such table: notes"), (index, actual)
        """)


def test_zero_cookie_keeps_old_schema_on_node(deployment: Deployment) -> None:
    paths = create_numbered_files(deployment, 0)
    node = deployment.start_node()
    node.create_database("acme")
    stream = node.open_stream("acme")
    for index in (1, 2, 3):
        held_stream = node.open_stream("acme")
        held_stream.run_sql("CREATE TEMP TABLE state(id)")
        node.call_admin("PUT", "acme/file?force=true", paths[index].read_bytes())
        assert node.run_sql("acme", "SELECT * FROM notes") == [(index,)]
        assert stream.run_sql("SELECT * FROM notes") == [(index,)]
        assert held_stream.send_sql("SELECT * FROM notes").error_code == "STREAM_EXPIRED"


@pytest.mark.parametrize("first_sql", ["", "SELECT * FROM notes", "SELECT * FROM notes; BEGIN"])
@pytest.mark.parametrize("old_page_size, new_page_size", [(4096, 8192), (8192, 1024), (None, 512)])
def test_serialize_uses_old_page_size(deployment: Deployment, first_sql: str,
                                      old_page_size: int | None, new_page_size: int) -> None:
    script = "PRAGMA page_size={}; CREATE TABLE notes AS SELECT 7"
    if old_page_size:
        deployment.import_database("acme", script.format(old_page_size))
    path = deployment.create_file("new.db", script.format(new_page_size))
    # Python's serialize() makes two calls, and ignores the result of the first.
    deployment.run_python(f"""
        import ctypes, subprocess
        library = ctypes.CDLL("libsqlite3.so.0")
        library.sqlite3_serialize.restype = ctypes.c_void_p
        handle, size = ctypes.c_void_p(), ctypes.c_int64()
        assert library.sqlite3_open_v2(b"file:acme?vfs=coldpage", ctypes.byref(handle), 0x46,
                                       None) == 0
        library.sqlite3_exec(handle, b"{first_sql}", None, None, None)
        subprocess.check_call(["{deployment.executable}", "import", "--force", "{path}", "acme"])
        address = library.sqlite3_serialize(handle, b"main", ctypes.byref(size), 0)
        if not address:
            assert "call sqlite3_serialize again" in get_last_error(), get_last_error()
            address = library.sqlite3_serialize(handle, b"main", ctypes.byref(size), 0)
        assert address and size.value == {2 * new_page_size}, size
        copy = sqlite3.connect(":memory:")
        copy.deserialize(ctypes.string_at(address, size.value))
        assert copy.execute("SELECT * FROM notes").fetchall() == [(7,)]""")


@pytest.mark.parametrize("is_purged", [False, True])
def test_forked_child_follows_moved_label(deployment: Deployment, is_purged: bool) -> None:
    deployment.create_database("acme", "CREATE TABLE notes AS SELECT 1")
    deployment.run_command("snapshot", "acme", "nightly")
    process = deployment.start_python("""
        connection = connect("acme", "&version=nightly")
        print("ready", flush=True)
        input()
        for generation in range(2):
            if os.fork() != 0:
                os.wait()
                break
            try:
                print(connection.execute("SELECT * FROM notes").fetchall(), flush=True)
            except sqlite3.Error as error:
                print(error.sqlite_errorname, flush=True)
        os._exit(0)""")
    if is_purged:
        deployment.run_command("delete", "acme", "--purge", "--force")
        deployment.create_database("acme", "CREATE TABLE notes AS SELECT 2")
    else:
        deployment.run_sql("acme", "UPDATE notes SET \"1\" = 2")
        deployment.run_command("snapshot", "acme", "nightly", "--delete")
    deployment.run_command("snapshot", "acme", "nightly")
    output, _ = process.communicate("\n", timeout=60)
    assert output.split()[-2:] == ["SQLITE_CANTOPEN" if is_purged else "[(1,)]"] * 2


def test_schema_version_rises_with_each_commit(deployment: Deployment) -> None:
    deployment.run_python("""
        connection = connect("acme")
        connection.executescript('''
            CREATE TABLE events(time); CREATE INDEX events_day ON events(date(time));
            CREATE TEMP TABLE staged AS SELECT '2027-01-01' ''')
        for _ in range(3):
            connection.execute("INSERT INTO events SELECT * FROM staged")
            assert connection.execute("PRAGMA schema_version").fetchall() == [(2,)]""")
