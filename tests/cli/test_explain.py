"""The bound and the index advice of `coldpage explain`."""

from pathlib import Path

import pytest

from support.programs import Programs, create_sqlite_file

SCRIPT = """
CREATE TABLE book(id INTEGER PRIMARY KEY, shelf INTEGER, cover BLOB);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000)
INSERT INTO book SELECT i, i % 500, randomblob(1000) FROM n;
"""


def test_advised_index_lowers_the_pages_read(programs: Programs, tmp_path: Path) -> None:
    programs.run_command("import", create_sqlite_file(tmp_path / "source.db", SCRIPT), "tenant")
    sql = "SELECT cover FROM book WHERE shelf = 7"
    scan = programs.query_json("explain", "tenant", sql)
    assert 500 <= scan["page_count"] <= 510
    assert scan["stored_bytes"] == pytest.approx(2_000_000, rel=0.05)
    bound = scan["bound"]
    parts = [bound["round_ms"], bound["transfer_ms"], bound["warm_ms"]]
    assert min(parts) > 0
    assert bound["ratio"] == pytest.approx(scan["elapsed_ms"] / sum(parts))
    [advice] = scan["advised_indexes"]
    lines = programs.run_command("explain", "tenant", sql).stdout.splitlines()
    assert f"  {advice}" in lines
    assert lines[-1].startswith("4 rows in ")

    programs.run_sql("tenant", advice)
    lookup = programs.query_json("explain", "tenant", sql)
    assert lookup["page_count"] < 15
    assert lookup["advised_indexes"] == []


def test_empty_database_and_sql_that_cannot_be_repeated(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    for sql in ["SELECT 1", "CREATE TEMP TABLE t AS SELECT 1; SELECT * FROM t"]:
        result = programs.query_json("explain", "tenant", sql)
        assert (result["row_count"], result["stored_bytes"]) == (1, 0)
