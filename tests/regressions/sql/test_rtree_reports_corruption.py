"""A failed page read must not be reported as a corrupt database."""

import pytest

from support.deployment import Deployment

# sqlite_schema has several pages.
SCHEMA = "".join(f"CREATE TABLE other_{index}(value);" for index in range(100)) + """
    CREATE TABLE items(value);
    CREATE VIRTUAL TABLE boxes USING rtree(id, min_x, max_x);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 50000)
    INSERT INTO boxes SELECT n, n, n + 1 FROM series"""


def check_read_error(deployment: Deployment, first_sql: str, failing_sql: str) -> None:
    deployment.import_database("acme", SCHEMA)
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    output = deployment.run_python(f"""
        import urllib.request

        def send_fault_request(method, body=None):
            url = "{deployment.rig.url}/_rig/faults"
            urllib.request.urlopen(urllib.request.Request(url, body, method=method)).close()

        connection = connect("acme", "&hydration=off&prefetch=off")
        connection.executescript("BEGIN; {first_sql}")
        # This evicts the pages of sqlite_schema from SQLite's default cache of 2 MB.
        connection.execute("INSERT INTO items VALUES (zeroblob(5000000))")
        send_fault_request("POST", b'{{"action": "error", "status": 403}}')
        try:
            connection.execute("{failing_sql}").fetchall()
        except sqlite3.Error as error:
            print(error)
        send_fault_request("DELETE")
        print(connection.in_transaction)
        connection.executescript("CREATE TABLE tags(id); INSERT INTO boxes VALUES (0, 0, 1)")
        """).stdout
    assert deployment.run_sql("acme", """
        SELECT count(*) FROM items; SELECT count(*) FROM boxes; SELECT count(id) FROM tags;
        PRAGMA integrity_check""").split() == ["0", "50001", "0", "ok"]
    assert output.splitlines() == ["disk I/O error", "False"]


@pytest.mark.parametrize("failing_sql", ["SELECT sum(min_x) FROM boxes",
                                         "DELETE FROM boxes WHERE min_x > 0"],
                         ids=["select", "delete"])
@pytest.mark.parametrize("write_sql", ["CREATE TABLE tags(name)", "INSERT INTO items VALUES (1)"],
                         ids=["schema_change", "control"])
def test_rtree_read_error_keeps_its_code(deployment: Deployment, write_sql: str,
                                         failing_sql: str) -> None:
    check_read_error(deployment, f"{write_sql}; SELECT * FROM boxes WHERE id = 1", failing_sql)
