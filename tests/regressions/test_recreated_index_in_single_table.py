"""A re-created index keeps its SQL text, but reads an unchecked STORED column of another SQLite."""

import pytest

from support.deployment import Deployment

COLUMNS = "id INTEGER PRIMARY KEY, price REAL, note TEXT"
ROUNDED = "REAL AS (round(price, 2))"  # For 2.675, SQLite 3.40.1 gives 2.68, and 3.54.1 gives 2.67.
MIGRATIONS = {
    "column_swap": (
        f"""CREATE TABLE orders({COLUMNS}, total REAL AS (round(price)) STORED,
                                cents {ROUNDED} STORED);
            INSERT INTO orders(id, price) VALUES (7, 2.675)""",
        ["DROP INDEX by_total", "ALTER TABLE orders DROP COLUMN total",
         "ALTER TABLE orders RENAME cents TO total"]),
    "virtual_to_stored": (
        f"""CREATE TABLE orders({COLUMNS}, total {ROUNDED} VIRTUAL);
            CREATE TABLE staging({COLUMNS}, total {ROUNDED} STORED);
            INSERT INTO staging(id, price) VALUES (7, 2.675)""",
        ["DROP TABLE orders", "ALTER TABLE staging RENAME TO orders"])}


@pytest.mark.parametrize("index_name", ["by_total", "control_name"])
@pytest.mark.parametrize("migration_name", MIGRATIONS)
def test_recreated_index_finds_rows(deployment: Deployment, migration_name: str,
                                    index_name: str) -> None:
    schema, statements = MIGRATIONS[migration_name]
    deployment.import_database("acme", f"{schema}; CREATE INDEX by_total ON orders(total)")
    node = deployment.start_node()
    # A refusal of this commit is correct.
    node.send_sql("acme", "BEGIN", *statements, f"CREATE INDEX {index_name} ON orders(total)",
                  "COMMIT")
    node.run_sql("acme", "UPDATE orders SET note = 'paid'")
    query = "SELECT id FROM orders {} WHERE total = 2.67"
    expected_rows = node.run_sql("acme", query.format("NOT INDEXED"))
    assert node.run_sql("acme", query.format("")) == expected_rows
    assert node.run_sql("acme", "PRAGMA integrity_check") == [("ok",)]
