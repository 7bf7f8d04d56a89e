"""SQL that SQLite would run with another meaning than its author's is refused before it runs."""

import pytest

from support.migrations import apply_migration, create_tenant
from support.programs import Programs

UPDATE_SQL = "UPDATE item SET price = 6;"


@pytest.fixture(autouse=True)
def tenant(programs: Programs) -> None:
    create_tenant(programs)


@pytest.mark.parametrize("sql, expected_text", [
    ("\r-- Comment\rDELETE FROM item;", "comment that ends with CR"),
    ("\nDELETE FROM item -- Comment\rWHERE 0;\n", "comment that ends with CR"),
    ("\r\n/* Comment\r\nDELETE FROM item;", "comment without */"),
    ("\nUPDATE item SET price = ?", "unbound parameter ?"),
    ("\nUPDATE item SET price = $PRICE", "unbound parameter $PRICE"),
    (" EXPLAIN SELECT 1;\nSELECT * FROM item LIMIT :count", "unbound parameter :count"),
    ("\nUPDATE item SET price = 'caf\udce9'", "0xE9"),
    ("\nALTER TABLE item ADD COLUMN name\u00a0TEXT", "U+00A0"),
    ("\nALTER TABLE item ADD COLUMN name DEFAULT \u2018none\u2019", "U+2018")],
    ids=ascii)
def test_misread_sql_is_refused(programs: Programs, sql: str, expected_text: str) -> None:
    for arguments in (("sql", "tenant"), ("sql", "--all"), ("explain", "tenant")):
        message = programs.run_command(*arguments, UPDATE_SQL + sql, exit_code=1).stderr
        assert "line 2 " in message and expected_text in message
    assert programs.run_sql("tenant", "SELECT * FROM item") == "5"


@pytest.mark.parametrize("sql", [
    "SELECT\r1;\r-- Comment\r", "SELECT -- Comment?\r\r\n1", "SELECT /* -- \r ? */ 1 -- /*",
    "SELECT 1 -- caf\udce9", "\ufeffSELECT length('-- \r? /*\u00a0\u2019') > 0 AS \"a\u00a0b\"",
    "CREATE VIRTUAL TABLE note USING fts4(tokenize=simple @a); SELECT 1 AS gr\u00f6\u00dfe"],
    ids=ascii)
def test_similar_valid_sql_runs(programs: Programs, sql: str) -> None:
    assert programs.run_sql("tenant", sql) == "1"


def test_query_plan_can_have_parameters(programs: Programs) -> None:
    sql = "EXPLAIN QUERY PLAN SELECT * FROM item WHERE price = ?"
    assert "SCAN item" in programs.run_sql("tenant", sql)


@pytest.mark.parametrize("id_arguments", [(), ("--migration-id", "0042")])
@pytest.mark.parametrize("values", [("a\nb", "a \nb"), ("a \nb", "a\nb")])
def test_migration_with_other_string_is_not_skipped(
        programs: Programs, id_arguments: tuple[str, ...], values: tuple[str, str]) -> None:
    first_sql, second_sql = (f"UPDATE item SET price = price || '{value}'" for value in values)
    for sql in (first_sql, first_sql.replace("\n", "\r\n")):
        assert apply_migration(programs, *id_arguments, sql=sql) == f"5{values[0]}"
    refusal = programs.run_command("sql", "--all", second_sql, *id_arguments, exit_code=1)
    assert "other SQL" in refusal.stderr


def test_empty_migration_id_is_refused(programs: Programs) -> None:
    programs.run_command("sql", "--all", UPDATE_SQL, "--migration-id", "", exit_code=2)


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("lines, expected_text", [
    (["INSERT INTO t", "VALUES (2,", ");"], 'line 6: near ")"'),
    (["INSERT INTO t", "VALUES (1);"], "line 4: UNIQUE constraint failed"),
    (["SELECT 1", "FROM missing;"], "line 4: no such table"),
    (["SELECT 1;", "SELECT (", ""], "line 5: incomplete input")])
def test_sql_error_names_its_line(programs: Programs, line_end: str, lines: list[str],
                                  expected_text: str) -> None:
    programs.run_command("create", "lines")
    script = line_end.join(["CREATE TABLE t(x UNIQUE); INSERT INTO t VALUES (1);", "",
                            "-- A comment.", *lines])
    failed = programs.run_command("sql", "lines", "-", input_text=script, exit_code=1)
    assert expected_text in failed.stderr
