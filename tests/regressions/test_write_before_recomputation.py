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


@pytest.mark.parametrize("writer", ["migration", "node"])
def test_unrelated_unique_index_allows_stale_write(deployment: Deployment, writer: str) -> None:
    """A read cannot rebuild index e, which must not disable the recomputation for index i."""
    path = deployment.create_file("source.db", SCHEMA + INSERT_SQL + """;
        CREATE TABLE u(n); CREATE UNIQUE INDEX e ON u(round(n, 2));
        INSERT INTO u VALUES (2.675), (2.67)""")
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    sql = f"{COPY_SQL} NOT INDEXED"
    if writer == "migration":
        deployment.run_command("sql", "acme", "--migrations",
                               deployment.write_files("migrations", {"1.sql": sql}))
    else:
        client = deployment.start_node().connect("acme")
        for _ in range(2):  # The first attempt can get SQLITE_BUSY.
            client.send({"type": "sequence", "sql": "BEGIN; SELECT net FROM t"}, keeps_open=True)
            results = client.send_pipeline([{"type": "sequence", "sql": sql + "; COMMIT"}])
            if results[0]["type"] == "ok":
                break
    assert deployment.run_sql("acme", "SELECT total FROM totals") == "2.67"


@pytest.mark.parametrize("sql", [
    "SELECT optimize(f) FROM f LIMIT 1", "SELECT * FROM pragma_optimize(0x10002)"])
def test_writing_select_is_always_busy(deployment: Deployment, sql: str) -> None:
    deployment.run_python(f"""connect("acme").executescript('''{SCHEMA} {INSERT_SQL};
        CREATE VIRTUAL TABLE f USING fts4(a); INSERT INTO f VALUES ('a');
        INSERT INTO f VALUES ('b')''')""")
    deployment.start_node().run_sql("acme", sql)


@pytest.mark.slow
def test_recomputation_exceeds_query_timeout(deployment: Deployment) -> None:
    deployment.run_python(f"""connect("acme").executescript('''{SCHEMA} CREATE TABLE other(x);
        WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 1500000)
        INSERT INTO t SELECT 2.675 FROM r''')""")
    node = deployment.start_node("--query-timeout", "1s")
    node.send_sql("acme", "INSERT INTO other VALUES (1)")
    assert not node.send_sql("acme", "INSERT INTO other VALUES (1)").error


def test_read_named_optimize_recomputes(deployment: Deployment) -> None:
    deployment.run_python(f"""connect("acme").executescript('''{SCHEMA} {INSERT_SQL}''')""")
    node = deployment.start_node()
    expected_rows = node.run_sql("acme", "SELECT total FROM t NOT INDEXED")
    node.run_sql("acme", "WITH optimize(x) AS (SELECT 1) SELECT * FROM optimize")
    node.run_sql("acme", "SELECT * FROM pragma_optimize(-1)")
    assert node.run_sql("acme", "SELECT total FROM t NOT INDEXED") == expected_rows


@pytest.mark.parametrize("reader", ["command", "node"])
def test_other_uses_of_optimize_recompute_nothing(deployment: Deployment, reader: str) -> None:
    deployment.run_python(f"""connect("acme").executescript('''{SCHEMA} {INSERT_SQL};
        CREATE VIRTUAL TABLE optimize USING fts5(a)''')""")
    executor = deployment.start_node() if reader == "node" else deployment
    for sql in ("SELECT * FROM t, optimize('a')", "SELECT 1 AS pragma_optimize",
                "WITH pragma_optimize AS (SELECT 1) SELECT * FROM pragma_optimize",
                "SELECT * FROM pragma_optimize(0x10003)"):
        executor.run_sql("acme", sql)
        assert deployment.run_sql("acme", "SELECT total FROM t NOT INDEXED") == "2.68", sql


def test_read_of_table_named_pragma_optimize_recomputes(deployment: Deployment) -> None:
    deployment.run_python(f"""connect("acme").executescript('''{SCHEMA} {INSERT_SQL};
        CREATE TABLE pragma_optimize(x)''')""")
    deployment.run_sql("acme", "SELECT * FROM pragma_optimize")
    assert deployment.run_sql("acme", "SELECT total FROM t NOT INDEXED") == "2.68"


def test_optimize_dry_run_recomputes(deployment: Deployment) -> None:
    deployment.run_python(f"connect('acme').executescript({SCHEMA + INSERT_SQL!r})")
    deployment.run_sql("acme", "PRAGMA optimize(-1)")
    assert deployment.run_sql("acme", "SELECT total FROM t NOT INDEXED") == "2.68"


def test_optimize_dry_run_is_busy(deployment: Deployment) -> None:
    deployment.run_python(f"""connect("acme").executescript('''{SCHEMA} {INSERT_SQL};
        CREATE TABLE other(x UNIQUE)''')""")
    assert not deployment.start_node().send_sql(
        "acme", "SELECT net FROM t WHERE total = 1", "SELECT * FROM pragma_optimize(-1)").error
