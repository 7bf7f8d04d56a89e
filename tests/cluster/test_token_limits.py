"""Tokens that are limited to rows, tables, a template or admin scopes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster, Node
from support.deployment import Deployment
from support.hrana import Json, expect_error
from support.processes import wait_until
from support.programs import Programs
from support.streams import make_sequence_request
from support.tokens import (ADMIN_TOKEN, JWT_KEY, TOKEN_ENVIRONMENT, create_token,
                            sign_database_token, sign_token)

ADMIN_SECRET = "a" * 32
SCHEMA_SQL = """
    CREATE TABLE notes(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT);
    CREATE TABLE secrets(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT);
    CREATE INDEX secret_bodies ON secrets(body);
    CREATE TABLE "Lookup Values"(key PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE parents(id INTEGER PRIMARY KEY);
    CREATE TABLE children(parent REFERENCES parents ON DELETE CASCADE);
    CREATE TABLE events(body);
    CREATE TRIGGER copy_event AFTER INSERT ON events BEGIN DELETE FROM secrets; END;
    CREATE VIEW note_view AS SELECT * FROM notes; CREATE VIEW secret_view AS SELECT * FROM secrets;
    CREATE VIEW sequence_view AS SELECT * FROM sqlite_sequence;
    CREATE VIRTUAL TABLE search USING fts5(body);
    CREATE VIRTUAL TABLE secret_search USING fts5(body);
    CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
    INSERT INTO secrets VALUES (100, 'hidden'); INSERT INTO secret_search VALUES ('hidden');
    INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1)"""


@pytest.fixture(scope="module")
def nodes(module_cluster: Cluster) -> list[Node]:
    """Two nodes, so that one of them forwards."""
    module_cluster.environment |= {"COLDPAGE_TOKEN": ADMIN_SECRET, "COLDPAGE_JWT_KEY": JWT_KEY}
    started_nodes = module_cluster.start_nodes(2)
    started_nodes[0].create_database("acme", SCHEMA_SQL)
    return started_nodes


@pytest.fixture(scope="module")
def table_token(module_cluster: Cluster, nodes: list[Node]) -> str:
    return create_token(module_cluster, "--read-table", "lookup values", "--read-table", "boxes",
                        *(f"--write-table={name}" for name in ("NOTES", "search", "events",
                                                               "parents")), "acme")


@pytest.mark.parametrize("sql", [
    "SELECT 1", "; /* comment */ SELECT * FROM note_view", 'SELECT * FROM "Lookup Values"',
    "INSERT INTO notes(body) VALUES ('a') RETURNING id", "DELETE FROM notes",
    "INSERT INTO search VALUES ('a')", "SELECT snippet(search, 0, '', '', '', 5) FROM search('a')",
    "SELECT * FROM boxes, json_each('[1]')", "SELECT name FROM sqlite_master",
    "PRAGMA table_info(notes)", "EXPLAIN QUERY PLAN SELECT * FROM notes",
    "SELECT * FROM pragma_table_list AS t, pragma_table_info(t.name)",
    "INSERT INTO notes(body) VALUES ('sqlite_sequence')",
    "WITH secrets AS (SELECT 1) SELECT * FROM secrets ORDER BY 1",
    "BEGIN IMMEDIATE; SAVEPOINT a; UPDATE notes SET body = 'b'; RELEASE a; COMMIT"])
def test_listed_tables_are_usable(nodes: list[Node], table_token: str, sql: str) -> None:
    for node in nodes:
        assert node.send_sql("acme", make_sequence_request(sql), token=table_token).error is None


@pytest.mark.parametrize("sql", [
    "SELECT * FROM secrets", "SELECT count(*) FROM secrets", "SELECT max(body) FROM secrets",
    "SELECT * FROM secret_view", "WITH notes AS (SELECT * FROM secrets) SELECT * FROM notes",
    "SELECT 1 FROM (SELECT 'hidden' AS body) JOIN secrets USING (body)",
    "SELECT 1 FROM (SELECT 'hidden' AS body) NATURAL JOIN secret_search",
    "INSERT INTO notes SELECT * FROM secrets", "DELETE FROM secrets",
    "DELETE FROM notes RETURNING (SELECT body FROM secrets)", "INSERT INTO events VALUES (1)",
    "DELETE FROM parents", """INSERT INTO "Lookup Values" VALUES (1)""",
    "INSERT INTO boxes VALUES (1, 2, 3)", "SELECT * FROM secret_search_content",
    "SELECT * FROM sqlite_sequence", "UPDATE sqlite_sequence SET seq = 0", "SELECT * FROM dbstat",
    "INSERT INTO notes(body) SELECT seq FROM sequence_view",
    "INSERT INTO sqlite_sequence SELECT * FROM sqlite_sequence",
    "SELECT * FROM pragma_foreign_key_check", "PRAGMA foreign_key_check", "DROP TABLE notes"])
def test_other_tables_are_refused(nodes: list[Node], table_token: str, sql: str) -> None:
    for node in nodes:
        node.run_sql("acme", "BEGIN", sql, "ROLLBACK")  # The statement is valid, and now cached.
        with expect_error("SQLITE_AUTH"):
            node.run_sql("acme", sql, token=table_token)
    assert nodes[0].run_sql("acme", "SELECT body, parent FROM secrets, children") == [("hidden", 1)]


def sign_table_token(database_name: str, *table_names: str) -> str:
    return sign_token({"db": database_name, "access": "tables", "exp": time.time() + 3600,
                       "tables": dict.fromkeys(table_names, "rw")})


@pytest.mark.parametrize("is_in_transaction", [False, True])
@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("table_name, error_code", [("secrets", "SQLITE_AUTH"), ("notes", None)])
def test_schema_change_while_write_waits(nodes: list[Node], is_in_transaction: bool,
                                         is_cached: bool, table_name: str,
                                         error_code: str | None) -> None:
    """The write is prepared before the trigger exists, and runs after its commit."""
    name = f"race-{table_name}-{is_in_transaction:d}{is_cached:d}"
    nodes[0].create_database(name, SCHEMA_SQL)
    migration = nodes[0].open_stream(name)
    migration.run_sql("BEGIN")
    sql = "INSERT INTO notes(body) VALUES ('a')"
    statements = ["BEGIN", sql, "COMMIT"] if is_in_transaction else [sql]
    writer = nodes[0].open_stream(name, sign_table_token(name, "notes"))
    writer.run_sql("PRAGMA cache_size = 100", *statements * is_cached)  # Keeps its connection.
    migration.run_sql(
        f"CREATE TRIGGER added AFTER INSERT ON notes BEGIN DELETE FROM {table_name}; END")
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(writer.send_sql, *statements)
        wait_until(lambda: any(b"INSERT" in node.send_request("GET", "/admin/queries").body
                               for node in nodes))
        migration.run_sql("COMMIT")
    assert reply.result().error_code == error_code
    assert nodes[0].run_sql(name, "SELECT body FROM secrets") == [("hidden",)]


def test_cached_statement_is_checked_again(nodes: list[Node]) -> None:
    """Each DELETE can use the tables that the connection has stored for the previous one."""
    nodes[0].create_database("settings", SCHEMA_SQL)
    stream = nodes[0].open_stream("settings", sign_token(
        {"db": "settings", "iat": time.time(), "exp": time.time() + 3600, "access": "tables",
         "tables": {"parents": "rw", "children": "ro"}}))
    stream.run_sql("BEGIN", "PRAGMA foreign_keys = OFF", "DELETE FROM parents", "ROLLBACK")
    with expect_error("SQLITE_AUTH"):
        stream.run_sql("DELETE FROM parents")
    stream.token = sign_table_token("settings", "parents", "children")
    stream.run_sql("BEGIN", "DELETE FROM parents", "ROLLBACK")
    stream.token = sign_table_token("settings", "parents")
    with expect_error("SQLITE_AUTH"):
        stream.run_sql("DELETE FROM parents")
    assert nodes[0].run_sql("settings", "UPDATE children SET parent = 1 RETURNING 1") == [(1,)]


@pytest.mark.parametrize("begin_sql", ["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT a"])
def test_check_keeps_deferred_foreign_keys(nodes: list[Node], begin_sql: str) -> None:
    """SQLite resets the pragma when a reader ends in autocommit mode, as EXPLAIN BEGIN does."""
    name = "deferred-" + begin_sql.replace(" ", "-").lower()
    nodes[0].create_database(name, SCHEMA_SQL)
    for parent_id, token in ((2, None), (3, sign_table_token(name, "parents", "children"))):
        nodes[0].run_sql(name, "SELECT * FROM parents", "PRAGMA defer_foreign_keys = ON", begin_sql,
                         f"INSERT INTO children VALUES ({parent_id})",
                         f"INSERT INTO parents VALUES ({parent_id})", "COMMIT", token=token)
    assert nodes[0].run_sql(name, "SELECT parent FROM children") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("is_limited", [False, True])
def test_check_keeps_deferred_foreign_keys_of_single_write(nodes: list[Node],
                                                           is_limited: bool) -> None:
    name = f"restricted-{is_limited:d}"
    nodes[0].create_database(name, """CREATE TABLE parents(id INTEGER PRIMARY KEY);
        CREATE TABLE children(parent REFERENCES parents ON DELETE RESTRICT);
        INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1)""")
    nodes[0].run_sql(name, "SELECT * FROM parents", "PRAGMA defer_foreign_keys = ON",
                     "REPLACE INTO parents VALUES (1)",
                     token=sign_table_token(name, "parents", "children") if is_limited else None)


def test_failed_write_ends_its_transaction(nodes: list[Node]) -> None:
    nodes[0].create_database("full", SCHEMA_SQL)
    nodes[0].call_admin("POST", "full/settings?max_bytes=1000000")
    stream = nodes[0].open_stream("full", sign_table_token("full", "notes"))
    stream.run_sql("PRAGMA cache_size = 100")
    for sql, code in (("INSERT INTO notes VALUES (1, 'a'), (1, 'b')", "SQLITE_CONSTRAINT"),
                      ("INSERT INTO notes VALUES (1, zeroblob(2000000))", "LIMIT_EXCEEDED"),
                      ("INSERT OR FAIL INTO notes VALUES (1, 'c'), (1, 'd')", "SQLITE_CONSTRAINT")):
        assert stream.send_sql(sql).error_code == code
        nodes[0].run_sql("full", "INSERT INTO parents DEFAULT VALUES")
    assert stream.run_sql("SELECT * FROM notes") == [(1, "c")]


def test_cached_reply_needs_same_limits(nodes: list[Node]) -> None:
    """These tokens have the same issue time, as any two of one second can."""
    nodes[0].create_database("replies", SCHEMA_SQL)
    sql = "UPDATE secrets SET id = id + 1 RETURNING body"
    for node in nodes * 2:
        assert node.run_sql("replies", sql, token=sign_table_token("replies", "secrets"),
                            idempotency_key="key") == [("hidden",)]
        with expect_error("PARTIALLY_SAVED"):
            node.run_sql("replies", sql, token=sign_table_token("replies", "notes"),
                         idempotency_key="key")


def test_table_token_allows_no_dump(nodes: list[Node], table_token: str) -> None:
    assert nodes[0].send_request("GET", "/db/acme/dump", token=table_token).status == 403


@pytest.mark.parametrize("sql", [
    "CREATE TABLE other(a)", "CREATE TEMP TABLE other(a)", "DROP VIEW note_view", "VACUUM",
    "ALTER TABLE notes ADD a", "CREATE INDEX other ON notes(body)", "PRAGMA user_version = 1",
    "ANALYZE", "REINDEX", "SELECT * FROM pragma_optimize(0x10002)",
    "PRAGMA ignore_check_constraints = ON"])
def test_data_token_changes_only_rows(module_cluster: Cluster, nodes: list[Node], sql: str) -> None:
    token = create_token(module_cluster, "acme", "--data-only")
    for node in nodes:
        node.run_sql("acme", "UPDATE secrets SET body = body", token=token)
        with expect_error("SQLITE_AUTH"):
            node.run_sql("acme", sql, token=token)


@pytest.mark.parametrize("claims", [
    {"db": "acme", "access": "rw", "tables": {"notes": "rw"}}, {"db": "acme", "access": "tables"},
    {"db": "acme", "access": "tables", "tables": ["notes"]},
    {"db": "acme", "access": "tables", "tables": {"notes": "all"}},
    {"access": "create", "max_bytes": 1000}, {"access": "signup"},
    {"access": "signup", "template": "acme", "max_bytes": "1GB"},
    {"access": "admin", "sub": "ann", "scope": "read"}], ids=range(8))
def test_ambiguous_limit_is_refused(nodes: list[Node], claims: Json) -> None:
    token = sign_token(claims | {"exp": time.time() + 3600})
    assert nodes[0].send_request("GET", "/metrics", token=token).status == 401


def test_start_time_has_leeway(nodes: list[Node]) -> None:
    start_time = time.time() + 1
    nodes[0].run_sql("acme", "SELECT 1", token=sign_database_token("acme", nbf=start_time))
    assert time.time() >= start_time
    with expect_error("UNAUTHORIZED"):
        nodes[0].run_sql("acme", "SELECT 1", token=sign_database_token("acme", nbf=start_time + 60))


def test_signup_token_forks_only_its_template(module_cluster: Cluster, nodes: list[Node]) -> None:
    token = create_token(module_cluster, "--template", "acme", "--max-size", "1MiB")
    for index, node in enumerate(nodes * 2):
        def send_request(method: str, path: str) -> int:
            return node.send_request(method, f"/admin/databases/{path}", token=token).status

        name = f"signup{index}"
        for query in ("", "&max_bytes=0", "&max_bytes=1048577", "&max_bytes=1&force=true",
                      "&max_bytes=1&version=1"):
            assert send_request("POST", f"{name}/fork?source=acme{query}") == 403
        assert send_request("POST", f"{name}/fork?source=signup0&max_bytes=1") == 403
        assert (send_request("PUT", name), send_request("GET", "acme/file")) == (403, 403)
        assert send_request("POST", f"{name}/fork?source=acme&max_bytes=1048576") == 200
        assert send_request("POST", f"{name}/fork?source=acme&max_bytes=1") == 409
        assert node.call_admin("GET", f"{name}/settings")["max_bytes"] == 1048576
        assert node.run_sql(name, "SELECT body FROM secrets") == [("hidden",)]
        with expect_error("LIMIT_EXCEEDED"):
            node.run_sql(name, "INSERT INTO notes(body) VALUES (zeroblob(2000000))")


ADMIN_REQUESTS = [
    ("create", "PUT /admin/databases/scoped"), ("read", "GET /admin/databases/scoped"),
    ("read", "GET /metrics"), ("read", "GET /admin/databases"),
    ("export", "GET /admin/databases/acme/file"),
    ("write", "POST /admin/databases/scoped/fork?source=acme&force=true"),
    ("operate", "POST /admin/databases/scoped/verify"),
    ("delete", "DELETE /admin/databases/scoped"),
    (None, "POST /internal/leave"), (None, "GET /db/acme/dump"), (None, "GET /internal/probe")]


def test_admin_token_allows_only_its_scopes(module_cluster: Cluster, nodes: list[Node]) -> None:
    scopes = {scope for scope, _ in ADMIN_REQUESTS if scope}
    for scope, request in ADMIN_REQUESTS:
        for token_scopes, status in [(scopes - {scope}, 403)] + [({scope}, 200)] * bool(scope):
            token = create_token(module_cluster, "--subject", "ann",
                                 "--admin", ",".join(map(str, token_scopes)))
            assert nodes[1].send_request(*request.split(), token=token).status == status, request


def test_admin_secret_signs_no_database_token(nodes: list[Node]) -> None:
    claims = {"db": "acme", "access": "rw", "exp": time.time() + 3600}
    with expect_error("UNAUTHORIZED"):
        nodes[0].run_sql("acme", "SELECT 1", token=sign_token(claims, ADMIN_SECRET))


def test_short_admin_secret_signs_no_token(cluster: Cluster) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    token = sign_token({"access": "admin", "sub": "ann", "scope": "read",
                        "exp": time.time() + 3600}, ADMIN_TOKEN)
    assert cluster.start_node().send_request("GET", "/metrics", token=token).status == 401


def test_limits_need_finalized_store(deployment: Deployment, previous_release: Programs) -> None:
    """A node of the previous release would ignore the limits of a forwarded request."""
    previous_release.create_database("acme")
    deployment.environment |= {"COLDPAGE_TOKEN": ADMIN_SECRET, "COLDPAGE_JWT_KEY": JWT_KEY}
    node = deployment.start_node()
    reply = node.send_sql("acme", "SELECT 1", token=sign_database_token("acme", "data"))
    assert "upgrade --finalize" in str(reply.error)
    response = node.send_request("POST", "/admin/databases/copy/fork?source=acme&max_bytes=1")
    assert b"upgrade --finalize" in response.body
