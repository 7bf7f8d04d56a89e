"""An index that one transaction drops and creates again, on STORED values of another SQLite."""

import pytest

from support.deployment import Deployment

COLUMNS = "(id INTEGER PRIMARY KEY, price REAL, note TEXT, total REAL AS (round(price, 2)) STORED)"
RELOAD_SCRIPTS = {
    "bulk_load": "DROP INDEX by_total; INSERT INTO orders SELECT * FROM staging",
    "table_swap": "DROP TABLE orders; ALTER TABLE staging RENAME TO orders"}


@pytest.mark.parametrize("index_name", ["by_total", "control_name"])
@pytest.mark.parametrize("script_name", RELOAD_SCRIPTS)
def test_recreated_index_finds_rows(deployment: Deployment, script_name: str,
                                    index_name: str) -> None:
    # SQLite 3.40.1 stores 2.68, and 3.54.1 computes 2.67.
    deployment.import_database("acme", f"""
        CREATE TABLE orders{COLUMNS}; CREATE INDEX by_total ON orders(total);
        CREATE TABLE staging{COLUMNS}; INSERT INTO staging(id, price) VALUES (7, 2.675)""")
    node = deployment.start_node()
    # A refusal of this commit is correct.
    node.send_sql("acme", "BEGIN", *RELOAD_SCRIPTS[script_name].split("; "),
                  f"CREATE INDEX {index_name} ON orders(total)", "COMMIT")
    node.run_sql("acme", "UPDATE orders SET note = 'paid'")
    query = "SELECT id FROM orders {} WHERE total = 2.67"
    assert node.run_sql("acme", query.format("")) == node.run_sql("acme",
                                                                  query.format("NOT INDEXED"))
    assert node.run_sql("acme", "PRAGMA integrity_check") == [("ok",)]
