"""A stale full-text index whose checksum equals the correct one, with non-numeric tokens."""

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text


@pytest.mark.parametrize("tokenizer", ["unicode61 tokenchars '.'", "trigram"],
                         ids=["decimal_point", "trigram"])
@pytest.mark.parametrize("row_ids", [[2, 4], [1, 3], [2]], ids=["even", "odd", "control"])
def test_import_ignores_differing_tokens(deployment: Deployment, tokenizer: str,
                                         row_ids: list[int]) -> None:
    rows = ", ".join(f"({row_id}, 2.675)" for row_id in row_ids)
    import_full_text(deployment, f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, net REAL, total AS (round(net, 2)));
        CREATE VIRTUAL TABLE f USING fts5(total, content=t, tokenize="{tokenizer}");
        INSERT INTO t VALUES {rows}; INSERT INTO f(f) VALUES ('rebuild')""", "rebuild")
    match_count = int(deployment.run_sql("acme", """SELECT count(*) FROM f('"2.67"')"""))
    assert match_count == len(row_ids)
