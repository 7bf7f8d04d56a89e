"""A migration writes the root page of an index on a STORED column of a cold table."""

import pytest

from support.deployment import Deployment
from support.node_limits import make_series
from support.processes import measure_seconds

SCHEMA = f"""
    CREATE TABLE orders(id INTEGER PRIMARY KEY, price REAL, is_open, body,
                        total REAL AS (round(price, 2)) STORED);
    {make_series(3000)} INSERT INTO orders(price, is_open, body)
    SELECT random() % 100000 / 7.0, 0, randomblob(1000) FROM series;
    CREATE TABLE staging(price REAL, total REAL AS (round(price, 2)) STORED);
    CREATE INDEX open_totals ON orders(total) WHERE is_open = 1"""


@pytest.mark.slow
@pytest.mark.parametrize("writer", ["command", "node", "node_without_hydration", "extension"])
def test_migration_scans_cold_table(deployment: Deployment, writer: str) -> None:
    deployment.create_database("acme", SCHEMA)
    deployment.restart_rig("--profile", "reference")
    script = ("BEGIN; CREATE TABLE tags(name); "
              "INSERT INTO orders(price, is_open) VALUES (1, 1); COMMIT")
    if writer == "command":
        seconds = measure_seconds(deployment.run_sql, "acme", script)
    elif writer == "extension":
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
        seconds = measure_seconds(deployment.run_python,
                                  f"connect('acme').executescript({script!r})")
    else:
        node = deployment.start_node(*([] if writer == "node" else ["--no-hydration"]))
        seconds = measure_seconds(node.run_sql, "acme", *script.split("; "))
    assert seconds < 20  # One request for each leaf takes over 70 s.
