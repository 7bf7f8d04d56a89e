"""A `tables` token neither reads an unlisted table nor writes a read-only one."""

import time

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.javascript import find_vector_extension, needs_npm_packages
from support.node_limits import make_series
from support.tokens import TOKEN_ENVIRONMENT, sign_token


def sign_tables_token(**access_by_table: str) -> str:
    return sign_token({"db": "acme", "access": "tables", "tables": access_by_table,
                       "iat": time.time(), "exp": time.time() + 3600})


def test_query_plan_hides_values_of_unlisted_table(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node()
    node.create_database("acme", f"""CREATE TABLE notes(body); CREATE TABLE salaries(amount UNIQUE);
        {make_series(100)} INSERT INTO salaries SELECT n FROM series; ANALYZE""")
    low_reply, high_reply = (
        node.send_sql("acme", f"EXPLAIN QUERY PLAN SELECT * FROM salaries WHERE amount < {bound}",
                      token=sign_tables_token(notes="ro")) for bound in (0, 1000))
    assert low_reply.error or low_reply.get_rows() == high_reply.get_rows()


@needs_npm_packages
def test_functions_of_loaded_extension_are_allowed(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node("--load-extension", find_vector_extension())
    node.create_database("acme", """CREATE TABLE points(position CHECK (vec_length(position) = 2));
        CREATE VIRTUAL TABLE places USING rtree(id, low, high)""")
    token = sign_tables_token(points="rw")
    node.run_sql("acme", "INSERT INTO points VALUES ('[3,4]')", token=token)
    query = "SELECT vec_distance_L2(position, '[0,0]') FROM points"
    assert node.run_sql("acme", query, token=token) == [(5.0,)]
    reply = node.send_sql("acme", "SELECT rtreecheck('places')", token=token)
    assert reply.error_code == "SQLITE_AUTH"


def test_optimize_function_keeps_read_only_table(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node()
    node.create_database("acme", """CREATE TABLE notes(body); CREATE VIRTUAL TABLE help USING fts4;
        INSERT INTO help VALUES ('first'); INSERT INTO help VALUES ('second')""")
    node.send_sql("acme", "SELECT optimize(help) FROM help LIMIT 1",
                  token=sign_tables_token(notes="rw", help="ro"))
    assert node.run_sql("acme", "SELECT count(*) FROM help_segdir") == [(2,)]


@pytest.fixture
def node(deployment: Deployment) -> Node:
    deployment.environment |= TOKEN_ENVIRONMENT
    started_node = deployment.start_node()
    started_node.create_database("acme", """CREATE TABLE notes(body); CREATE TABLE salaries(amount);
        CREATE VIEW salary_view AS SELECT * FROM salaries;
        CREATE VIRTUAL TABLE help USING fts4; INSERT INTO help VALUES ('first');
        INSERT INTO help VALUES ('second'); CREATE VIRTUAL TABLE search USING fts5(body);
        CREATE VIRTUAL TABLE boxes USING rtree(id, low, high); INSERT INTO boxes VALUES (1, 2, 3);
        CREATE VIRTUAL TABLE shapes USING geopoly; CREATE VIRTUAL TABLE hidden USING fts5(body)""")
    return started_node


def send_limited_sql(node: Node, sql: str) -> str | None:
    """Returns the error code."""
    token = sign_tables_token(notes="rw", help="ro", search="rw", shapes="rw")
    return node.send_sql("acme", sql, token=token).error_code


def test_indirect_use_of_table_is_refused(node: Node) -> None:
    for sql in ("EXPLAIN SELECT * FROM salaries", "; explain /**/ query plan DELETE FROM salaries",
                "EXPLAIN QUERY PLAN SELECT * FROM salary_view", "SELECT rtreecheck('boxes')",
                "SELECT \"OPTIMIZE\"(help) FROM help LIMIT 1",
                "SELECT 1 FROM notes WHERE body = (SELECT max(rtreecheck('main', 'boxes')))",
                "PRAGMA quick_check(boxes)", "PRAGMA integrity_check(hidden)",
                "SELECT * FROM pragma_quick_check('boxes')", "SELECT * FROM dbstat('main')"):
        node.run_sql("acme", "BEGIN", sql, "ROLLBACK")  # The statement is valid, and now cached.
        assert send_limited_sql(node, sql) == "SQLITE_AUTH", sql
    assert node.run_sql("acme", "SELECT count(*) FROM help_segdir") == [(2,)]


def test_functions_and_plans_of_listed_tables_are_allowed(node: Node) -> None:
    for sql in ("EXPLAIN DELETE FROM help", "EXPLAIN BEGIN", "EXPLAIN QUERY PLAN SELECT 1",
                "SELECT snippet(help), offsets(help), matchinfo(help) FROM help('first')",
                "SELECT bm25(search), highlight(search, 0, '', '') FROM search('a')",
                "INSERT INTO search(search) VALUES ('optimize')", "PRAGMA quick_check(notes)",
                "INSERT INTO shapes(_shape) VALUES (geopoly_regular(0, 0, 1, 3))",
                "SELECT coldpage_version(), UPPER('a') LIKE 'a', '[1]' ->> 0, current_time",
                "SELECT sum(body), rank() OVER (), lag(body) OVER (), median(body) FROM notes"):
        assert send_limited_sql(node, sql) is None, sql
