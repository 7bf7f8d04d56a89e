"""Open connections and stored objects after another process has deleted the database."""

import pytest

from support.deployment import Deployment
from support.processes import wait_until

SCHEMA_SQL = "CREATE TABLE entries(body); INSERT INTO entries VALUES (zeroblob(50000))"
PROGRAM_PREFIX = """
connection = sqlite3.connect('file:acme?vfs=coldpage&mode=rw', uri=True, isolation_level=None)
connection.execute('SELECT * FROM sqlite_schema').fetchall()
def wait_for_input():
    print('ready')
    input()
"""


@pytest.mark.parametrize("has_schema", [False, True])
def test_failed_schema_check_reports_lock_error(deployment: Deployment, has_schema: bool) -> None:
    deployment.run_command("create", "acme")
    if has_schema:
        deployment.run_command("sql", "acme", SCHEMA_SQL)
    process = deployment.start_python(PROGRAM_PREFIX + """
wait_for_input()
for _ in range(3):
    try:
        print(connection.execute('SELECT value FROM added').fetchall())
    except sqlite3.Error as error:
        print(error)
    input()
""")

    def run_query() -> str:
        assert process.stdin and process.stdout
        print(file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    script = "CREATE TABLE added AS SELECT 7 AS value"
    deployment.run_command("sql", "acme", script)
    deployment.run_command("delete", "acme")
    assert [run_query(), run_query()] == ["unable to open database file"] * 2
    deployment.run_command("undelete", "acme")
    assert run_query() == "[(7,)]"


@pytest.mark.parametrize("step_page_count", [1, 4])
def test_backup_fails_after_source_is_deleted(deployment: Deployment, step_page_count: int) -> None:
    deployment.create_database("acme", SCHEMA_SQL)
    process = deployment.start_python(PROGRAM_PREFIX + f"""
destination = sqlite3.connect(':memory:')
destination.execute('CREATE TABLE original(body)')
callbacks = [wait_for_input]
try:
    connection.backup(destination, pages={step_page_count},
                      progress=lambda *_: callbacks and callbacks.pop()())
except sqlite3.Error as error:
    print(error, destination.execute('SELECT name FROM sqlite_schema').fetchall())
""")
    deployment.run_command("delete", "acme")
    output, _ = process.communicate("\n", timeout=60)
    assert output == "unable to open database file [('original',)]\n"


def test_node_retention_applies_to_delete_by_command(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA_SQL)
    deployment.start_node("--restore-window", "1s", "--reader-grace-period", "1s",
                          "--cleanup-interval", "1s")

    def list_object_keys() -> list[str]:
        return [key for key in deployment.rig.list_objects("-acme/")
                if not key.endswith("/manifest")]

    assert list_object_keys()
    deployment.run_command("delete", "acme")
    wait_until(lambda: not list_object_keys())
