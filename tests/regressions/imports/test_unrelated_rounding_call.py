"""A rounding call outside the indexed columns must not make import rebuild a full-text index."""

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text


@pytest.mark.parametrize("constraint", ["CHECK (price = round(price, 2))", ""],
                         ids=["rounding_call", "control"])
def test_unrelated_rounding_call_rebuilds_full_text(deployment: Deployment,
                                                    constraint: str) -> None:
    """The application indexes only the date of a timestamp, and no real number."""
    import_full_text(deployment, f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, created TEXT, price REAL {constraint});
        CREATE VIRTUAL TABLE f USING fts5(created, content=t, content_rowid=id);
        INSERT INTO t VALUES (1, '20240105123000', 1.5);
        INSERT INTO f(rowid, created) SELECT id, substr(created, 1, 8) FROM t""", None)
    assert deployment.run_sql("acme", "SELECT count(*) FROM f('20240105')") == "1"
