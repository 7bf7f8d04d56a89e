"""SQLite's table_list ignores the error of a virtual table that cannot connect."""

import pytest

from support.deployment import Deployment
from support.node_limits import make_series

# The rank setting has overflow pages, which no earlier statement reads.
SCHEMA = f"""
    CREATE TABLE notes(body); INSERT INTO notes VALUES (1);
    CREATE TABLE padding AS {make_series(8000)} SELECT randomblob(3000) FROM series;
    CREATE VIRTUAL TABLE search USING fts5(body); CREATE VIEW matches AS SELECT * FROM search;
    INSERT INTO search(search, rank) VALUES ('rank', 'bm25(1.0' || printf('%900000s', '') || ')')"""


@pytest.mark.parametrize("has_store_error", [True, False], ids=["store_error", "no_error"])
def test_table_list_function_counts_columns(deployment: Deployment, has_store_error: bool) -> None:
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python("""
        connection = connect("acme", "&hydration=off&prefetch=off")
        connection.execute("BEGIN")
        connection.execute("SELECT * FROM notes").fetchall()
        print("ready")
        input()
        try:
            print(connection.execute("SELECT * FROM pragma_table_list WHERE ncol = 0").fetchall())
        except sqlite3.OperationalError:
            print("error")""")
    if has_store_error:
        deployment.rig.add_fault("error", method="GET", status=403)
    assert process.communicate("\n")[0] in ("[]\n", "error\n" if has_store_error else None)
