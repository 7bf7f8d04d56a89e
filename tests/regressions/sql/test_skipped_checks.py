"""Neither a large schema nor a limited token disables a check."""

import sqlite3

import pytest

from support.deployment import Deployment
from support.hrana import HranaError
from support.programs import Programs
from support.tokens import TOKEN_ENVIRONMENT, create_token

UPSERT_SCHEMA = """CREATE TABLE t(code UNIQUE, body);
    CREATE TRIGGER delete_row BEFORE UPDATE ON t BEGIN DELETE FROM t WHERE code = old.code; END;
    INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);"""


def make_views(first_index: int, end_index: int) -> str:
    """Each view has 1 MB."""
    return "".join(f"CREATE VIEW v{index} AS SELECT '{'x' * 1_000_000}' AS a;"
                   for index in range(first_index, end_index))


def test_schema_cannot_grow_beyond_limit(deployment: Deployment) -> None:
    path = deployment.create_file("large.db", make_views(0, 17))
    assert "schema exceeds" in deployment.run_command("import", path, "large", exit_code=1).stderr
    deployment.import_database("acme", make_views(0, 16))
    node = deployment.start_node()
    with pytest.raises(HranaError, match="schema exceeds the limit of 16777216 bytes"):
        node.run_sql("acme", make_views(16, 17))
    assert node.run_sql("acme", "SELECT count(*) FROM sqlite_schema") == [(16,)]


def test_stored_schema_above_limit_is_checked(deployment: Deployment,
                                              release_0_4_0: Programs) -> None:
    release_0_4_0.run_command("import", deployment.create_file("acme.db", make_views(0, 19) + """
        CREATE TABLE prices(id INTEGER PRIMARY KEY, price REAL);
        CREATE INDEX prices_text ON prices(CAST(price AS TEXT));
        INSERT INTO prices VALUES (1, 1 / 3.0), (2, 2.5);""" + UPSERT_SCHEMA), "acme")
    node = deployment.start_node()
    assert node.run_sql("acme", """SELECT id FROM prices
        WHERE CAST(price AS TEXT) = CAST(1 / 3.0 AS TEXT)""") == [(1,)]
    with pytest.raises(HranaError, match="out of order"):
        node.run_sql("acme", """INSERT INTO t VALUES (2, 0), (4, 0)
            ON CONFLICT(code) DO UPDATE SET body = NULL""")
    version = node.call_admin("GET", "acme")["version"]
    node.run_sql("acme", "INSERT INTO t VALUES (9, 0)", "DROP VIEW v0")
    assert b'"code":9' in node.send_request("GET", f"/db/acme/changes?since={version}").body
    with pytest.raises(HranaError, match="schema exceeds"):
        node.run_sql("acme", "CREATE TABLE more(id)")
    deployment.run_command("compact", "acme")
    deployment.run_command("export", "acme", deployment.work_directory / "export.db")
    connection = sqlite3.connect(deployment.work_directory / "export.db")
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (4,)


@pytest.mark.parametrize("options", [["--data-only"], ["--write-table", "users"]])
def test_limited_token_cannot_change_like(deployment: Deployment, options: list[str]) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.import_database("acme", "CREATE TABLE users(role CHECK (role NOT LIKE 'admin%'))")
    node = deployment.start_node()
    stream = node.open_stream("acme", create_token(deployment, "acme", *options))
    stream.send_sql("SELECT count(*) FROM users").get_rows()
    with pytest.raises(HranaError, match="does not allow a change of PRAGMA case_sensitive_like"):
        stream.send_sql("PRAGMA case_sensitive_like = ON").get_rows()
    with pytest.raises(HranaError, match="CHECK constraint failed"):
        stream.send_sql("INSERT INTO users VALUES ('Admin')").get_rows()
