"""A full-text index must follow a STORED text column that an import recomputes."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("content", ["t", "labels"])
def test_full_text_index_matches_content(deployment: Deployment, content: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, amount REAL, label TEXT AS (amount || ' E') STORED);
        CREATE INDEX t_label ON t(label); CREATE VIEW labels AS SELECT id, label FROM t;
        CREATE VIRTUAL TABLE search USING fts5(label, content={content}, content_rowid=id);
        INSERT INTO t VALUES (1, 0.1 + 0.2); INSERT INTO search(search) VALUES ('rebuild')""")
    query = """SELECT count(*) FROM search((SELECT '"' || label || '"' FROM t))"""
    assert deployment.run_sql("acme", query) == "1"
