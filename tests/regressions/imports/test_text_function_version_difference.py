"""Import must not attribute a version difference of a text function to the application."""

import sqlite3

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                                reason="needs the text functions of 3.40.1")


@pytest.mark.parametrize("expression", [
    "substr(body, 1, 1 << 31)", "replace(length(body), '', 1)", "replace(amount, pattern, 'x')"])
def test_import_rebuilds_index_of_text_function(deployment: Deployment, expression: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(body TEXT, pattern TEXT, amount INT); CREATE INDEX i ON t({expression});
        INSERT INTO t VALUES ('abc', '', 5)""")
    assert deployment.run_sql("acme", f"""SELECT count(*) FROM t INDEXED BY i
        WHERE {expression} = (SELECT {expression} FROM t NOT INDEXED)""") == "1"
