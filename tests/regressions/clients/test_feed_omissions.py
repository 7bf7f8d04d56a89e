"""A feed omits no change."""

import json
import signal
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs
from support.row_feed import FeedCopy, read_changes, read_tables

EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "python" / "search_index.py"


@pytest.mark.parametrize("table_list, expected_names", [
    ("contacts, notes", ["contacts", "notes"]), (" Notes ", ["notes"]), ('" notes"', [" notes"])])
def test_table_list_ignores_white_space(deployment: Deployment, table_list: str,
                                        expected_names: list[str]) -> None:
    node = deployment.start_node()
    node.create_database("acme", ";".join(
        f'CREATE TABLE "{name}" AS SELECT 1 AS a' for name in ("contacts", "notes", " notes")))
    output = deployment.run_command("changes", "acme", "--since", "0", "--tables", table_list)
    query = "since=0&tables=" + table_list.replace(" ", "%20").replace('"', "%22")
    for changes in (map(json.loads, output.stdout.splitlines()), read_changes(node, "acme", query)):
        assert [change["table"] for change in changes if "table" in change] == expected_names


@pytest.mark.parametrize("schema_format", [1, 3, 4])
def test_descending_key_has_order_of_schema_format(deployment: Deployment,
                                                   schema_format: int) -> None:
    path = deployment.create_file(
        "source.db", "CREATE TABLE t(id, PRIMARY KEY(id DESC)) WITHOUT ROWID")
    with path.open("r+b") as file:
        file.seek(44)
        file.write(schema_format.to_bytes(4, "big"))
    deployment.run_command("import", path, "acme")
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO t VALUES (1), (2), (3), (4), (5)")
    expected_changes = {}
    # VACUUM converts the file to format 4, and so reverses the rows of the other formats.
    for sql, key in (("DELETE FROM t WHERE id = 2", 2), ("INSERT INTO t VALUES (0)", 0),
                     ("VACUUM", None), ("DELETE FROM t WHERE id = 4", 4)):
        node.run_sql("acme", sql)
        if key is not None:
            expected_changes[node.call_admin("GET", "acme")["version"]] = [{"id": key}]
    changes = read_changes(node, "acme", "since=0")
    assert {version: [change["key"] for change in changes if change["version"] == version]
            for version in expected_changes} == expected_changes
    copy = FeedCopy()
    copy.apply_changes(changes)
    assert read_tables(copy.connection) == {"t": [(0,), (1,), (3,), (5,)]}


def test_search_example_follows_schema_changes(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", """CREATE TABLE Notes(ID INTEGER PRIMARY KEY, text);
        INSERT INTO notes VALUES (1, 'kept'), (2, 'deleted');
        ALTER TABLE notes RENAME COLUMN text TO Body""")
    node.run_sql("acme", "BEGIN", "CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, Body NOT NULL)",
                 "INSERT INTO rebuilt SELECT * FROM notes WHERE id = 1", "DROP TABLE notes",
                 "ALTER TABLE rebuilt RENAME TO Notes", "COMMIT")
    index_path = deployment.work_directory / "index.db"
    deployment.run_process([sys.executable, EXAMPLE_PATH, node.url, index_path])
    with closing(sqlite3.connect(index_path)) as index:
        assert index.execute("SELECT body FROM search").fetchall() == [("kept",)]


@pytest.mark.slow
def test_keyless_reader_hides_no_commit(deployment: Deployment) -> None:
    key_environment = {"COLDPAGE_MASTER_KEY": "ab" * 32}
    deployment.environment |= key_environment
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE notes(body)")
    deployment.kill_nodes()
    del deployment.environment["COLDPAGE_MASTER_KEY"]
    wait_until(lambda: "COLDPAGE_MASTER_KEY" in deployment.try_command("changes", "--all").stderr,
               timeout_seconds=70)
    deployment.environment |= key_environment
    assert '"unknown"' in deployment.run_command("changes", "--all").stdout


@pytest.mark.slow
def test_finalization_waits_for_paused_old_node(deployment: Deployment,
                                                previous_release: Programs) -> None:
    previous_release.create_database("acme")
    node = deployment.start_node(executable=previous_release.executable)
    node.process.send_signal(signal.SIGSTOP)
    assert "nodes retire" in deployment.run_command("upgrade", "--finalize", exit_code=4).stderr
    deployment.kill_nodes()
    deployment.run_command("nodes", "retire", node.node_id)
    deployment.run_command("upgrade", "--finalize")
