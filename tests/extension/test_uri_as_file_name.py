"""A Coldpage URI that SQLite takes for a file name must fail, and create no local file."""

import sqlite3

import pytest

from support.deployment import Deployment
from support.javascript import BETTER_SQLITE3_DIRECTORY, needs_better_sqlite3

URIS = ["file:acme?vfs=coldpage", "file:acme?mode=rwc&vfs=coldpage", "acme?vfs=coldpage",
        "file:acme?vfs=coldpage&lease=on", "file:acme?vfs=coldpage#part", "./file:a?vfs=coldpage",
        "file:acme?vfs=coldpage&store=s3://bucket/prefix"]
LOCAL_NAMES = ["file:acme", "vfs=coldpage", "a?vfs=coldpage2", "a?myvfs=coldpage", "a?vfs=unix"]
# Debian's SQLite enables URIs by default, and Python's other builds do not.
PYTHON_PROGRAM = """
import ctypes, os, sys
SQLITE_CONFIG_URI = 17
assert ctypes.CDLL("libsqlite3.so.0").sqlite3_config(SQLITE_CONFIG_URI, 0) == 0
import sqlite3
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
os.chdir(sys.argv[2])
for name in sys.argv[4:]:
    try:
        loader.execute(sys.argv[3], [name]) if sys.argv[3] else sqlite3.connect(name)
    except sqlite3.OperationalError:
        print(loader.execute("SELECT coldpage_last_error()").fetchone()[0])
"""


@pytest.mark.parametrize("sql", ["", "ATTACH ?1 AS ?1", "VACUUM INTO ?"],
                         ids=["open", "attach", "vacuum"])
def test_python_without_uri_flag(deployment: Deployment, sql: str) -> None:
    directory = deployment.work_directory / "application"
    directory.mkdir()
    errors = deployment.run_process([
        deployment.make_python_command("")[0], "-c", PYTHON_PROGRAM, deployment.extension,
        directory, sql, *URIS, *LOCAL_NAMES]).stdout.splitlines()
    assert len(errors) == len(URIS)
    assert all(uri in error and "uri=True" in error for uri, error in zip(URIS, errors))
    assert {path.name for path in directory.iterdir()} == set(LOCAL_NAMES)


@needs_better_sqlite3
def test_better_sqlite3_without_uri_variable(deployment: Deployment) -> None:
    """A file that an earlier release has created must stay intact."""
    path = deployment.create_file("application/old", "CREATE TABLE notes AS SELECT 7")
    path = path.rename(path.with_name("file:old?vfs=coldpage"))
    completed = deployment.run_process(["node", "-e", f"""
        process.chdir("{path.parent}");
        const Database = require("{BETTER_SQLITE3_DIRECTORY}");
        new Database(":memory:").loadExtension("{deployment.extension}").close();
        for (const name of ["file:acme?vfs=coldpage", "{path.name}"]) {{
          assert.throws(() => new Database(name), {{code: "SQLITE_CANTOPEN"}});
        }}"""])
    assert "SQLITE_USE_URI=1" in completed.stderr
    assert list(path.parent.iterdir()) == [path]
    assert sqlite3.connect(path).execute("SELECT * FROM notes").fetchall() == [(7,)]
