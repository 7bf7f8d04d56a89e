"""A write reaches stale STORED columns that the start of its request has not recomputed."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the rounding of 3.40.1")

SCHEMA = "CREATE TABLE t(net, total AS (round(net, 2)) STORED); CREATE INDEX i ON t(total);"
INSERT_SQL = "INSERT INTO t VALUES (2.675)"
COPY_SQL = "CREATE TABLE IF NOT EXISTS totals AS SELECT total FROM t"


def create_database_without_index_version(deployment: Deployment) -> None:
    """The header is like that of a file that a23bdae has imported."""
    path = deployment.create_file("source.db", SCHEMA + INSERT_SQL)
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")


@pytest.mark.parametrize("has_node", [False, True])
def test_migration_recomputes_without_index_version(deployment: Deployment, has_node: bool) -> None:
    create_database_without_index_version(deployment)
    if has_node:
        assert deployment.start_node().run_sql("acme", "SELECT total FROM t") == [(2.68,)]
    directory = deployment.write_files("migrations", {"1_totals.sql": COPY_SQL})
    deployment.run_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT total FROM totals") == "2.67"


def test_applied_migration_recomputes_nothing(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    directory = deployment.write_files("migrations", {"1_totals.sql": COPY_SQL})
    deployment.run_command("sql", "acme", "--migrations", directory)
    deployment.run_python(f"connect('acme').executescript({INSERT_SQL!r})")
    deployment.run_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT total FROM t") == "2.68"


@pytest.mark.slow
def test_host_stores_stale_value_during_request(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA)
    node = deployment.start_node()
    slow_query = """WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 20000000)
        SELECT count(*) FROM r"""
    with ThreadPoolExecutor() as executor:
        executor.submit(node.send_sql, "acme", slow_query, COPY_SQL)
        deployment.run_python(f"connect('acme').executescript({INSERT_SQL!r})")
        node.run_sql("acme", "SELECT net FROM t")  # The node reads the host's manifest.
    node.run_sql("acme", COPY_SQL)
    assert node.run_sql("acme", "SELECT total FROM totals WHERE total != 2.67") == []


@pytest.mark.parametrize("writer", ["command", "node"])
def test_write_follows_unsaved_recomputation(deployment: Deployment, writer: str) -> None:
    create_database_without_index_version(deployment)
    node = deployment.start_node() if writer == "node" else None
    deployment.rig.add_fault("error", status=403, method="PUT", key="*-acme/manifest", count=1)
    if node:
        node.send_sql("acme", COPY_SQL)
    else:
        deployment.try_command("sql", "acme", COPY_SQL)
    (node or deployment).run_sql("acme", COPY_SQL)
    assert deployment.run_sql("acme", "SELECT total FROM totals") == "2.67"
