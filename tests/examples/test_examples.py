"""Runs the scripts in examples/. tests/packaging builds the C and C++ examples."""

import sqlite3
import sys
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.processes import wait_until
from support.programs import Programs

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


def require_npm_package(name: str) -> None:
    if not (EXAMPLES / "javascript" / "node_modules" / name).is_dir():
        pytest.skip(f"{name} is not installed: run scripts/install_npm_packages.sh")


def test_python(programs: Programs) -> None:
    script = EXAMPLES / "python" / "notes.py"
    arguments = [sys.executable, str(script), str(programs.extension), "tenant"]
    assert [programs.run_process(arguments).stdout for _ in range(2)] == ["1 notes\n", "2 notes\n"]


def test_search_index(build_directory: Path, cluster: Cluster, tmp_path: Path) -> None:
    programs = Programs(build_directory, cluster.environment)
    node = cluster.start_node()
    index_path = tmp_path / "index.db"

    def wait_for_matches(*expected_matches: str) -> None:
        def has_expected_matches() -> bool:
            programs.run_process([sys.executable, EXAMPLES / "python" / "search_index.py",
                                  node.url, index_path])
            with closing(sqlite3.connect(index_path)) as index:
                return expected_matches == tuple(match for match, in index.execute(
                    "SELECT tenant || ' ' || note_id FROM notes JOIN search "
                    "ON search.rowid = notes.id WHERE search MATCH 'invoice' ORDER BY 1"))

        wait_until(has_expected_matches)

    for name in ("a", "b"):
        node.create_database(name, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);"
                                   "INSERT INTO notes VALUES (1, 'an invoice'), (2, 'a letter')")
    wait_for_matches("a 1", "b 1")
    node.call_admin("PUT", "a/snapshot?label=first")
    node.run_sql("a", "ALTER TABLE notes ADD COLUMN author")
    node.run_sql("a", "UPDATE notes SET body = 'another invoice' WHERE id = 2")
    programs.run_sql("b", "DELETE FROM notes WHERE id = 1")
    wait_for_matches("a 1", "a 2")
    node.call_admin("POST", "a/restore?version=first")
    node.call_admin("POST", "c/fork?source=a")
    wait_for_matches("a 1", "c 1")
    node.call_admin("DELETE", "c")
    wait_for_matches("a 1")
    with closing(sqlite3.connect(index_path)) as index, index:
        index.execute("UPDATE cursor SET value = '0123456789abcdef-0-0'")  # It has expired.
    node.run_sql("a", "DROP TABLE notes")
    wait_for_matches()


def test_better_sqlite3(programs: Programs) -> None:
    require_npm_package("better-sqlite3")
    script = EXAMPLES / "javascript" / "better_sqlite3.js"
    assert programs.run_process(["node", script, programs.extension, "t"]).stdout == "1 notes\n"
    assert programs.run_sql("t", "SELECT body FROM notes") == "from better-sqlite3"


@pytest.mark.parametrize("script_name", ["libsql_client.js", "drizzle.js"])
def test_node_client(build_directory: Path, cluster: Cluster, script_name: str) -> None:
    require_npm_package("@libsql/client")
    programs = Programs(build_directory, cluster.environment)
    programs.run_command("create", "tenant")
    script = EXAMPLES / "javascript" / script_name
    outputs = [programs.run_process(["node", script, f"{node.url}/db/tenant/"]).stdout
               for node in cluster.start_nodes(2)]
    assert outputs == ["1 notes\n", "2 notes\n"]
