"""A comment that changes what another tool runs refuses its file. Ordinary comments do not."""

import pytest

from support.deployment import Deployment

SCHEMA = "CREATE TABLE notes(body); INSERT INTO notes VALUES ('in use')"
LIQUIBASE_HEADER = "--liquibase formatted sql\n\n"
DELETE_SQL = "DELETE FROM notes;\n"
CHECKED_DROP_SQL = """CREATE TEMP TABLE precondition(is_met CHECK (is_met));
INSERT INTO precondition SELECT count(*) = 1 FROM notes;
-- cleanup
DROP TABLE precondition;"""


def run_migration(deployment: Deployment, text: str, exit_code: int) -> str:
    deployment.create_database("acme", SCHEMA)
    directory = deployment.write_files("migrations", {"20300102090000_change.sql": text})
    return deployment.run_command("sql", "acme", "--migrations", directory,
                                  exit_code=exit_code).stderr


@pytest.mark.parametrize("text, expected_text", [
    ("-- atlas:txtar\n\n-- checks.sql --\nSELECT count(*) = 0 FROM notes;\n\n"
     "-- migration.sql --\nDROP TABLE notes;", "line 1 has the unsupported directive atlas:txtar"),
    (f"\ufeff--atlas:checkpoint\r\n{DELETE_SQL}", "atlas:checkpoint"),
    (f"-- atlas:import seed.sql\n{DELETE_SQL}", "atlas:import"),
    *((f"{LIQUIBASE_HEADER}--changeset ann:1 {attribute}\n{DELETE_SQL}", attribute.lower())
      for attribute in ["context:test", "contextFilter:!prod", "labels:demo", "dbms:mysql,h2",
                        "dbms:!sqlite", "ignore:true", "runAlways:true"]),
    (f"{LIQUIBASE_HEADER}-- changeset ann:{'1' * 300} context:test\n{DELETE_SQL}", "context:test"),
    (f"{LIQUIBASE_HEADER}--changeset ann:1\n--preconditions onFail:HALT\n"
     f"--precondition-sql-check expectedResult:0 SELECT count(*) FROM notes\n{DELETE_SQL}",
     "line 5 has the unsupported directive precondition-sql-check"),
    (f"{LIQUIBASE_HEADER}--changeset ann:1\n--ignoreLines:1\n{DELETE_SQL}", "ignorelines:1"),
    (f"{LIQUIBASE_HEADER}--changeset ann:1\nUPDATE notes SET body = '${{body}}'", "placeholder"),
    ("-- // Set\nUPDATE notes SET body = '${body}';\n-- //@UNDO\n", "line 2 has a placeholder"),
    (f"INSERT INTO notes VALUES (1);\n-- unapply\n{DELETE_SQL}", "line 2 may start a down section"),
    ("CREATE TABLE tags(name); CREATE INDEX i ON tags(name); INSERT INTO tags VALUES (1);\n"
     "/* zurück */\nDROP INDEX IF EXISTS i; DROP TABLE main.[Tags]", "line 2 may start"),
    ("BEGIN; ALTER TABLE notes ADD COLUMN size; UPDATE notes SET size = length(body); COMMIT;\n"
     "-- @@ 2\nBEGIN; ALTER TABLE notes DROP size; COMMIT", "line 2 may start")])
def test_comment_refuses_file(deployment: Deployment, text: str, expected_text: str) -> None:
    assert expected_text in run_migration(deployment, text, exit_code=1)
    assert deployment.run_sql("acme", "SELECT * FROM notes") == "in use"


@pytest.mark.parametrize("text", [
    f"-- atlas:txmode none\n-- atlas:nolint destructive\n{DELETE_SQL}",
    f"-- Written without atlas:txtar\n-- changeset 7 context:none\n--\n{DELETE_SQL}",
    "UPDATE notes SET body = '\n-- atlas:txtar\n${body}'",
    f"{LIQUIBASE_HEADER}--changeset context:1 dbms:h2,sqlite runOnChange:true ignore:false\n"
    f"--comment: context:test\n{DELETE_SQL}--rollback empty\n",
    f"-- migrate:up\n{DELETE_SQL}-- migrate:down\n-- atlas:assert\nSELECT 1",
    CHECKED_DROP_SQL,
    "CREATE TABLE sizes AS SELECT 1 AS size;\nUPDATE notes SET body = (SELECT size FROM sizes);\n"
    "-- cleanup\nDROP TABLE sizes",
    "ALTER TABLE notes ADD title; UPDATE notes SET title = body;\n"
    "-- old\nALTER TABLE notes DROP body",
    "CREATE TABLE kept(body); INSERT INTO kept SELECT * FROM notes;\n-- old\nDROP TABLE notes",
    "INSERT INTO notes VALUES (1);\n-- old\nDELETE FROM notes WHERE body = 'in use'",
    f"{DELETE_SQL}-- unused\nDROP TABLE notes",
    "DROP INDEX IF EXISTS i;\n-- new\nCREATE INDEX i ON notes(body)",
    "CREATE TABLE checked(n CHECK (n)); INSERT INTO checked VALUES (1);\n"
    "-- unused\nDROP TABLE checked; DROP TABLE notes",
    "CREATE TABLE checked(n); -- A test of permissions.\nDROP TABLE checked"])
def test_ordinary_comment_allows_file(deployment: Deployment, text: str) -> None:
    run_migration(deployment, text, exit_code=0)


@pytest.mark.parametrize("setting, is_refused", [
    ("shouldExecute = ${environment}==test", True), ("shouldExecute=false", True),
    ("shouldExecute=true", False), ("# shouldExecute=false\nexecuteInTransaction=false", False)])
def test_flyway_condition_refuses_file(deployment: Deployment, setting: str,
                                       is_refused: bool) -> None:
    deployment.create_database("acme", SCHEMA)
    directory = deployment.write_files("migrations", {
        "V1__reset.sql": DELETE_SQL, "V1__reset.sql.conf": f"{setting}\r\n"})
    error_text = deployment.try_command("sql", "acme", "--migrations", directory).stderr
    assert ("unsupported setting shouldExecute" in error_text) == is_refused
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == str(int(is_refused))
