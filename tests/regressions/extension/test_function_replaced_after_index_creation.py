"""A host replaces round() while SQLite caches an index root page that the VFS never read."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("reconnects", [False, True], ids=["same_connection", "control"])
def test_function_replaced_after_index_creation(deployment: Deployment, reconnects: bool) -> None:
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database("acme", "CREATE TABLE t AS SELECT 7.0 AS a")
    deployment.run_python(f"""
        connection = connect("acme")
        connection.execute("CREATE INDEX i ON t(round(a))")
        if {reconnects}:
            connection.close()
            connection = connect("acme")
        connection.create_function("round", 1, round, deterministic=True)
        connection.execute("INSERT INTO t VALUES (2.5)")""")
    assert deployment.run_sql("acme", """SELECT count(*) FROM t WHERE round(a) = 3;
        PRAGMA integrity_check""") == "1\nok"
