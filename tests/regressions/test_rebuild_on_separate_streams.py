"""A table rebuild with one stream for each statement, as drizzle-kit's push sends it."""

import pytest

from support.deployment import Deployment

SCRIPT = """
    CREATE TABLE Users(id INTEGER PRIMARY KEY, manager REFERENCES Users ON DELETE CASCADE);
    CREATE TABLE notes(user REFERENCES Users ON DELETE CASCADE);
    INSERT INTO Users VALUES (1, NULL), (2, 1); INSERT INTO notes VALUES (1), (2);
    CREATE TABLE __new_Users(id INTEGER PRIMARY KEY, manager REFERENCES Users ON DELETE CASCADE);
    INSERT INTO __new_Users SELECT * FROM Users;
"""


def test_child_rows_have_parent_between_drop_and_rename(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCRIPT)
    for sql in ("DROP TABLE `Users`;", "ALTER TABLE `__new_Users` RENAME TO `Users`;"):
        assert node.send_sql("acme", sql).error is None
        assert node.run_sql("acme", "PRAGMA foreign_key_check") == []
        reply = node.send_sql("acme", "INSERT INTO notes VALUES (3)")
        assert reply.error_code == "SQLITE_CONSTRAINT"
    assert node.run_sql("acme", "SELECT name FROM sqlite_schema WHERE instr(sql, '__new')") == []
    assert node.run_sql("acme", "DELETE FROM Users WHERE id = 2", "SELECT * FROM notes") == [(1,)]


@pytest.mark.parametrize("script", [
    "DELETE FROM __new_Users WHERE id = 2; DROP TABLE Users",
    "DROP TABLE Users; CREATE TABLE Users(id INTEGER PRIMARY KEY)"])
def test_unsuitable_copy_allows_no_drop(deployment: Deployment, script: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCRIPT)
    schema = node.run_sql("acme", "SELECT * FROM sqlite_schema")
    reply = node.send_sql("acme", {"type": "sequence", "sql": script})
    assert reply.error_code == "SQLITE_CONSTRAINT"
    assert node.run_sql("acme", "SELECT * FROM sqlite_schema") == schema
