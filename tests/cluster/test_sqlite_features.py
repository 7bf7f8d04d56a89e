"""Nodes run current SQL, and keep what Debian's build of SQLite provides."""

from pathlib import Path

from support.hrana import HranaClient
from support.programs import Programs


def test_current_sql(client: HranaClient) -> None:
    assert client.execute(
        "SELECT unixepoch('1970-01-01 00:00:01.5', 'subsec'), strftime('%F', '2020-01-02 03:04'),"
        "json(jsonb('[1]')), group_concat(value ORDER BY value), 1_000 FROM json_each('[2,1]')"
    ) == [(1.5, "2020-01-02", "[1]", "1,2", 1000)]


def test_limited_write_follows_schema_change(client: HranaClient) -> None:
    for key, rows in (("a", "(1, 0), (2, 0)"), ("b", "(0, 1), (0, 2)")):
        client.execute_script(f"DROP TABLE IF EXISTS t; CREATE TABLE t(a, b, PRIMARY KEY({key}))"
                              f"WITHOUT ROWID; INSERT INTO t VALUES {rows}")
        assert client.execute("DELETE FROM t RETURNING a + b + ? ORDER BY a + b DESC LIMIT ?",
                              [10, 1]) == [(12,)]


def test_compile_options_of_debian(client: HranaClient) -> None:
    client.execute_script("CREATE VIRTUAL TABLE s USING fts4(a); INSERT INTO s VALUES ('x z')")
    assert client.execute("SELECT \"text\", soundex(a), sqrt(4) FROM s WHERE s MATCH '(x OR y) z'"
                          ) == [("text", "X200", 2.0)]
    assert client.execute("SELECT ?40000", range(40_000)) == [(39_999,)]


def test_deleted_rows_are_overwritten(programs: Programs, tmp_path: Path) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", "CREATE TABLE t(a); INSERT INTO t VALUES ('a secret'), ('kept');"
                               "DELETE FROM t ORDER BY a LIMIT 1")
    programs.run_command("export", "tenant", tmp_path / "export.db")
    content = (tmp_path / "export.db").read_bytes()
    assert b"kept" in content and b"secret" not in content
