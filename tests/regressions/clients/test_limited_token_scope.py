"""A `tables` token neither reads an unlisted table nor writes a read-only one."""

import time

from support.deployment import Deployment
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


def test_optimize_function_keeps_read_only_table(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node()
    node.create_database("acme", """CREATE TABLE notes(body); CREATE VIRTUAL TABLE help USING fts4;
        INSERT INTO help VALUES ('first'); INSERT INTO help VALUES ('second')""")
    node.send_sql("acme", "SELECT optimize(help) FROM help LIMIT 1",
                  token=sign_tables_token(notes="rw", help="ro"))
    assert node.run_sql("acme", "SELECT count(*) FROM help_segdir") == [(2,)]
