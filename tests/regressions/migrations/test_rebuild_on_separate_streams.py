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


@pytest.mark.parametrize("change, is_copy_current", [
    ("", True),
    ("UPDATE users SET removed = 2", True),
    ("UPDATE users SET name = 'NAME' WHERE id = 7", False),
    ("UPDATE users SET code = NULL WHERE id = 7", False),
    ("DELETE FROM users WHERE id = 7", False),
    ("INSERT INTO users(id) VALUES (0)", False)])
def test_drop_requires_current_copy(deployment: Deployment, change: str,
                                    is_copy_current: bool) -> None:
    """The copy has other affinities. A quadratic comparison would time out."""
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE users(id INTEGER PRIMARY KEY, name COLLATE NOCASE, code TEXT, rank, removed);
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 50000)
          INSERT INTO users SELECT n, 'name', '01', nullif(n, 2), 1 FROM s;
        CREATE TABLE notes(user REFERENCES users(id)); INSERT INTO notes VALUES (1);
        CREATE TABLE __new_users(id INT UNIQUE, NAME COLLATE NOCASE, code INT, rank TEXT, added);
        INSERT INTO __new_users SELECT id, name, code, rank, 0 FROM users;
        {change}""")
    reply = node.send_sql("acme", "DROP TABLE users")
    if is_copy_current:
        assert reply.error is None
    else:
        assert "table __new_users has other rows than table users" in str(reply.error)


@pytest.mark.parametrize("copy_type", ["TEXT", "INTEGER", "REAL", "NUMERIC", "BLOB"])
@pytest.mark.parametrize("column_type", ["TEXT", "INTEGER", "REAL", "BLOB"])
def test_copy_can_change_column_type(deployment: Deployment, column_type: str,
                                     copy_type: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE users(id INTEGER PRIMARY KEY, value {column_type});
        INSERT INTO users(value) VALUES (1), (2.0), (0.1 + 0.2), (1e300), ('01'), (' 1e3 '), ('1a'),
          (''), (NULL), (x'3100'), (-0.0), (1e18);
        CREATE TABLE notes(user REFERENCES users); INSERT INTO notes VALUES (1);
        CREATE TABLE __new_users(id INTEGER PRIMARY KEY, value {copy_type});
        INSERT INTO __new_users SELECT * FROM users""")
    assert node.send_sql("acme", "DROP TABLE users").error is None
