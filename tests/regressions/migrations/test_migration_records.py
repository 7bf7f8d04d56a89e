"""Which scripts get a record, and which records a pending migration must not precede."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("arguments", [
    ["DROP TABLE IF EXISTS tags"],
    ["DROP TABLE IF EXISTS tags", "--migration-id", "7"],
    ["CREATE TEMP TABLE scratch(id); DROP TABLE IF EXISTS tags", "--migration-id", "7"]],
    ids=["default_id", "explicit_id", "temporary_table"])
def test_script_without_effect_runs_again(deployment: Deployment, arguments: list[str]) -> None:
    def apply_migrations() -> None:
        deployment.run_command("sql", "--all", *arguments)
        deployment.run_command("sql", "--all", "CREATE TABLE tags(name)", "--migration-id", "8")

    deployment.create_database("acme", "CREATE TABLE notes(id)")
    apply_migrations()
    deployment.run_sql("acme", "INSERT INTO tags VALUES ('urgent')")
    apply_migrations()
    assert deployment.run_sql("acme", "SELECT name FROM tags") == "urgent"


def test_query_with_temporary_table_is_repeated(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id)")
    sql = "DROP TABLE IF EXISTS sums; CREATE TEMP TABLE sums AS SELECT 42; SELECT * FROM sums"
    for _ in range(2):
        assert deployment.try_command("sql", "--all", sql).stdout == "acme|42\n"


@pytest.mark.parametrize("pending_id, applied_id, exit_code", [
    ("V9__tags", "V10__deals", 1), ("099_tags", "100_deals", 1), ("2_tags", "150_deals", 1),
    ("0002_tags", "0003_2030_rates", 1), ("V1.2__tags", "V2__deals", 1),
    ("V10__tags", "V9__deals", 0), ("0002_tags", "2030_backfill", 0)])
def test_later_record_with_more_digits(deployment: Deployment, pending_id: str, applied_id: str,
                                       exit_code: int) -> None:
    deployment.create_database("acme")
    first = deployment.write_files("first", {f"{applied_id}.sql": "CREATE TABLE deals(id)"})
    second = deployment.write_files("second", {f"{pending_id}.sql": "CREATE TABLE tags(id)"})
    deployment.run_command("sql", "acme", "--migrations", first)
    deployment.run_command("sql", "acme", "--migrations", second, exit_code=exit_code)


@pytest.mark.parametrize("script", [
    "CREATE TEMP TABLE ids(x); DROP TABLE IF EXISTS drafts",
    "CREATE TEMP TABLE drafts(x); DROP TABLE IF EXISTS [Main].drafts"])
def test_script_with_temporary_table_runs_once(deployment: Deployment, script: str) -> None:
    deployment.create_database("acme", "CREATE TABLE t(x)")
    deployment.run_command("sql", "--all", script)
    deployment.run_sql("acme", "CREATE TABLE drafts(x); INSERT INTO drafts VALUES (1)")
    deployment.run_command("sql", "--all", script)
    assert deployment.run_sql("acme", "SELECT x FROM drafts") == "1"


def test_creation_beside_temporary_namesake_runs_once(deployment: Deployment) -> None:
    script = "CREATE TEMP TABLE drafts(x); CREATE TABLE IF NOT EXISTS drafts(x)"
    deployment.create_database("acme", "CREATE TABLE drafts(x)")
    deployment.run_command("sql", "--all", script)
    deployment.run_sql("acme", "DROP TABLE drafts")
    deployment.run_command("sql", "--all", script)
    assert deployment.run_sql("acme", "SELECT 1 FROM sqlite_schema WHERE name = 'drafts'") == ""


@pytest.mark.parametrize("script", [
    "DROP TABLE IF EXISTS temp.report",
    "CREATE TEMP TABLE r(x); CREATE TRIGGER r AFTER INSERT ON r BEGIN SELECT 1; END",
    "CREATE TABLE IF NOT EXISTS temp.r(x); CREATE UNIQUE INDEX IF NOT EXISTS i ON R(x); "
    "INSERT INTO r VALUES (1); DROP INDEX IF EXISTS i; DROP TABLE IF EXISTS [r]"])
def test_query_that_drops_temporary_table_repeats(deployment: Deployment, script: str) -> None:
    deployment.create_database("acme", "CREATE TABLE t(x)")
    for _ in range(2):
        result = deployment.run_command("sql", "--all", f"{script}; SELECT count(*) FROM t")
        assert result.stdout == "acme|0\n"


@pytest.mark.parametrize("script", [
    "ALTER TABLE r RENAME TO s; DROP TABLE IF EXISTS s",
    "ALTER TABLE temp.[R] RENAME TO 'S'; CREATE INDEX IF NOT EXISTS i ON s(x)",
    "ALTER TABLE r RENAME x TO y; DROP TABLE IF EXISTS r"], ids=["drop", "index", "column"])
def test_query_with_renamed_temporary_table_repeats(deployment: Deployment, script: str) -> None:
    deployment.create_database("acme", "CREATE TABLE t(x)")
    script = f"DROP TABLE IF EXISTS r; CREATE TEMP TABLE r(x); {script}; SELECT count(*) FROM t"
    for _ in range(2):
        assert deployment.run_command("sql", "--all", script).stdout == "acme|0\n"


def test_drop_of_former_temporary_name_runs_once(deployment: Deployment) -> None:
    test_script_with_temporary_table_runs_once(deployment, """
        CREATE TEMP TABLE drafts(x); ALTER TABLE drafts RENAME TO r; DROP TABLE IF EXISTS drafts""")


@pytest.mark.parametrize("script", [
    "CREATE TEMP TABLE drafts(x); DROP TABLE drafts",
    "CREATE TEMP TABLE r(x); ALTER TABLE r RENAME TO drafts; DROP TABLE IF EXISTS temp.drafts",
    "CREATE TEMP TRIGGER drafts AFTER INSERT ON t BEGIN SELECT 1; END"],
    ids=["dropped", "renamed", "trigger"])
def test_drop_without_temporary_table_runs_once(deployment: Deployment, script: str) -> None:
    test_script_with_temporary_table_runs_once(deployment, f"{script}; DROP TABLE IF EXISTS drafts")


@pytest.mark.parametrize("script", [
    "DROP TABLE IF EXISTS s; ALTER TABLE r RENAME TO s",
    "CREATE TRIGGER r INSERT ON r BEGIN SELECT 1; END; DROP TRIGGER r; DROP TABLE IF EXISTS r",
    "DROP TABLE r; DROP TABLE IF EXISTS r; CREATE TEMP TABLE r(y)"],
    ids=["later_rename", "trigger", "recreated"])
def test_query_that_reuses_temporary_name_repeats(deployment: Deployment, script: str) -> None:
    test_query_with_renamed_temporary_table_repeats(deployment, script)


@pytest.mark.parametrize("drop_sql", ["DROP TABLE r", "ALTER TABLE r RENAME TO s; DROP TABLE s"],
                         ids=["dropped", "renamed"])
def test_drop_of_former_temporary_index_runs_once(deployment: Deployment, drop_sql: str) -> None:
    deployment.create_database("acme", "CREATE TABLE t(x)")
    script = f"CREATE TEMP TABLE r(x); CREATE INDEX k ON r(x); {drop_sql}; DROP INDEX IF EXISTS k"
    deployment.run_command("sql", "--all", script)
    deployment.run_sql("acme", "CREATE UNIQUE INDEX k ON t(x)")
    deployment.run_command("sql", "--all", script)
    assert deployment.run_sql("acme", "SELECT count(*) FROM sqlite_schema WHERE name = 'k'") == "1"
