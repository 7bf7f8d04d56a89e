"""A virtual table must not keep the state that a failed nested statement has left."""

import bisect
import textwrap

import pytest

from support.deployment import Deployment
from support.hrana import HranaError

TABLE_DEFINITIONS = {"rtree": "rtree(id, x0, x1, +name)", "geopoly": "geopoly(name)",
                     "rtree_i32": "rtree_i32(id, x0, x1)"}  # The control reports the error.
ROW_VALUES = {"rtree": "(id, x0, x1) VALUES ({}, 1, 2)",
              "rtree_i32": "(id, x0, x1) VALUES ({}, 1, 2)",
              "geopoly": "(rowid, _shape) VALUES ({}, '[[0,0],[1,0],[1,1],[0,0]]')"}
HOST_PRELUDE = """
import urllib.request
connection = connect("acme", "&hydration=off")

def try_sql(sql):
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.Error:
        return "failed"

def send_fault_request(method, body=None):
    urllib.request.urlopen(urllib.request.Request(FAULT_URL, body, method=method)).close()

def start_outage():
    send_fault_request("POST", b'{"action": "error", "status": 403}')

def end_outage():
    send_fault_request("DELETE")
"""


def make_insert_sql(module_name: str, row_id: int) -> str:
    return f"INSERT INTO sites{ROW_VALUES[module_name].format(row_id)}"


def make_schema_script(module_name: str) -> str:
    return (f"CREATE VIRTUAL TABLE sites USING {TABLE_DEFINITIONS[module_name]};"
            f"{make_insert_sql(module_name, 1)}; ANALYZE")


def run_host(deployment: Deployment, uses_bundled_sqlite: bool, program: str) -> list[str]:
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    return deployment.run_python(f"FAULT_URL = '{deployment.rig.url}/_rig/faults'" + HOST_PRELUDE
                                 + textwrap.dedent(program)).stdout.splitlines()


@pytest.mark.parametrize("fault_call", ["start_outage()", "schedule_interrupt()"])
@pytest.mark.parametrize("module_name, uses_bundled_sqlite",
                         [("rtree", False), ("rtree", True), ("geopoly", True),
                          ("rtree_i32", False), ("rtree_i32", True)])
def test_rtree_saves_rows_after_failed_lock(deployment: Deployment, module_name: str,
                                            uses_bundled_sqlite: bool, fault_call: str) -> None:
    deployment.create_database("acme", make_schema_script(module_name))
    lines = run_host(deployment, uses_bundled_sqlite, f"""
        # The authorizer selects the lock of the query on sqlite_stat1.
        def start_fault(action, table_name, *_):
            global has_started_fault
            if table_name == "sqlite_stat1" and not has_started_fault:
                has_started_fault = True
                {fault_call}
            return sqlite3.SQLITE_OK

        # The trace callback runs inside the step, just before the lock.
        def schedule_interrupt():
            connection.set_trace_callback(
                lambda sql: "sqlite_stat1" in sql and connection.interrupt())

        has_started_fault = False
        try_sql("SELECT * FROM sqlite_schema")
        connection.set_authorizer(start_fault)
        try_sql("SELECT count(*) FROM sites")
        connection.set_trace_callback(None)
        end_outage()
        print(has_started_fault, try_sql("SELECT rowid FROM sites WHERE rowid = 1"))
        connection.execute({make_insert_sql(module_name, 2)!r})""")
    assert deployment.run_sql("acme", "SELECT rowid FROM sites").split() == ["1", "2"]
    assert lines == ["True [(1,)]"]


@pytest.mark.parametrize("uses_bundled_sqlite", [False, True])
def test_rtree_saves_rows_after_failed_read(deployment: Deployment,
                                            uses_bundled_sqlite: bool) -> None:
    deployment.import_database("acme", "CREATE TABLE files AS SELECT randomblob(5000000);"
                               + make_schema_script("rtree"))
    lines = run_host(deployment, uses_bundled_sqlite, f"""
        # This cursor keeps the failed transaction open, in which only cached pages are readable.
        cursor = connection.execute("SELECT * FROM sqlite_schema")
        try_sql("PRAGMA shrink_memory")
        try_sql("SELECT * FROM sites_node")
        start_outage()
        print(try_sql("SELECT * FROM files") == "failed")
        end_outage()
        print(try_sql("SELECT id FROM sites WHERE id = 1"))
        cursor.close()
        connection.execute({make_insert_sql("rtree", 2)!r})""")
    assert deployment.run_sql("acme", "SELECT id FROM sites").split() == ["1", "2"]
    assert lines == ["True", "failed"]


@pytest.mark.slow
def test_refused_allocation_keeps_fts5_totals(deployment: Deployment) -> None:
    node = deployment.start_node("--memory-limit", "256MiB")
    node.create_database("acme", """
        CREATE VIRTUAL TABLE notes USING fts5(body);
        WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 3000)
        INSERT INTO notes SELECT 'common w' || n FROM numbers""")
    search_sql = "SELECT rowid FROM notes('common OR w7') ORDER BY rank LIMIT 1"

    def is_insert_refused(byte_count: int) -> bool:
        try:
            node.run_sql(
                "acme", f"INSERT INTO notes VALUES ('w' || length(randomblob({byte_count})))")
        except HranaError:
            return True
        return False

    assert node.run_sql("acme", search_sql) == [(7,)]
    max_byte_count = bisect.bisect(range(64 << 20), False, key=is_insert_refused)
    # Each size makes another allocation of the statement the refused one.
    refusal_count = 0
    for byte_count in range(max_byte_count - 20_000, max_byte_count + 20_000, 200):
        if refusal_count < 40 and is_insert_refused(byte_count):
            refusal_count += 1
            node.run_sql("acme", "INSERT INTO notes VALUES ('an ordinary note')")
    assert refusal_count > 0
    assert node.run_sql("acme", search_sql) == [(7,)]
    assert node.run_sql("acme", "PRAGMA integrity_check") == [("ok",)]
