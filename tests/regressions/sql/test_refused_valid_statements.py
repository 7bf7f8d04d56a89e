"""The checks of STORED columns and pragmas must not refuse valid statements."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("first_value", ["""json('["a"]')""", "0"], ids=["trigger", "control"])
def test_migration_beside_derived_json(deployment: Deployment, first_value: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE copies(a, b AS (a) STORED);
        CREATE TABLE t(a, b, c, d, e,
                       g AS (json_object('n', length(json_array(a, b, c, d, e)))) STORED);
        CREATE INDEX i ON t(g)""")
    node.run_sql("acme", f"""INSERT INTO t VALUES ({first_value}, {first_value}, '["c"]', 1, 2)""")
    assert not node.send_sql("acme", "BEGIN", "CREATE TABLE other(x)",
                             "INSERT INTO t VALUES (1, 2, 3, 4, 5)", "COMMIT").error


@pytest.mark.parametrize("sql", ["SELECT 1;; VACUUM", "SELECT 1; VACUUM"])
def test_vacuum_after_empty_statement(deployment: Deployment, sql: str) -> None:
    deployment.run_python(f"""
        connection = connect("acme")
        connection.create_function("round", 2, lambda x, _: float(int(x)), deterministic=True)
        connection.executescript('''CREATE TABLE t(p REAL, g AS (round(p, 2)) STORED);
            CREATE TABLE copies(a, b AS (a) STORED);
            CREATE INDEX i ON t(g); INSERT INTO t VALUES (1.5); {sql}''')""")


@pytest.mark.parametrize("mask", ["0x10000 | 2", "0x10002"], ids=["trigger", "control"])
def test_optimize_with_computed_mask(deployment: Deployment, mask: str) -> None:
    deployment.run_python("""connect("acme").executescript('''
        CREATE TABLE t(net, total AS (round(net, 2)) STORED); CREATE INDEX i ON t(total);
        INSERT INTO t VALUES (2.675)''')""")
    node = deployment.start_node()
    assert not node.send_sql("acme", f"SELECT * FROM pragma_optimize({mask})").error


@pytest.mark.parametrize("table_name", ["pragma_journal_mode", "other"], ids=["trigger", "control"])
def test_journal_mode_beside_temporary_table(deployment: Deployment, table_name: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE t(x)")
    assert not node.send_sql("acme", f"CREATE TEMP TABLE {table_name}(x)", "BEGIN",
                             "INSERT INTO t VALUES (1)", "PRAGMA journal_mode = TRUNCATE").error
