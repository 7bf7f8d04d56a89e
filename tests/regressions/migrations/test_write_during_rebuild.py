"""A write of another client during drizzle-kit's push, which sends no transaction."""

import pytest

from support.deployment import Deployment

REBUILD_STATEMENTS = [
    "PRAGMA foreign_keys=OFF",
    "CREATE TABLE `__new_users` (`id` integer PRIMARY KEY, `name` text NOT NULL)",
    'INSERT INTO `__new_users`("id", "name") SELECT "id", "name" FROM `users`',
    "DROP TABLE `users`",
    "ALTER TABLE `__new_users` RENAME TO `users`",
    "PRAGMA foreign_keys=ON"]


@pytest.mark.parametrize("write_index", [2, 3], ids=["before_copy", "after_copy"])
def test_rebuild_drops_concurrent_write(deployment: Deployment, write_index: int) -> None:
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO users VALUES (1, 'a')""")
    for sql in REBUILD_STATEMENTS[:write_index]:
        node.run_sql("acme", sql)
    is_acknowledged = node.send_sql("acme", "INSERT INTO users VALUES (2, 'b')").error is None
    for sql in REBUILD_STATEMENTS[write_index:]:
        if node.send_sql("acme", sql).error:
            break
    assert node.run_sql("acme", "SELECT count(*) FROM users") == [(1 + is_acknowledged,)]


@pytest.mark.parametrize("foreign_keys", ["on", "off"])
@pytest.mark.parametrize("initial_sql, write_sql", [
    ("", "INSERT INTO users VALUES (1, 'b')"),
    ("INSERT INTO users VALUES (1, 'a')", "UPDATE users SET name = 'b'"),
    ("INSERT INTO users VALUES (1, 'a')", "DELETE FROM users")], ids=["insert", "update", "delete"])
def test_refused_rebuild_can_be_repeated(deployment: Deployment, foreign_keys: str,
                                         initial_sql: str, write_sql: str) -> None:
    node = deployment.start_node("--foreign-keys", foreign_keys)
    node.create_database("acme", f"CREATE TABLE users(id INTEGER PRIMARY KEY, name); {initial_sql}")
    for sql in [*REBUILD_STATEMENTS[:3], write_sql]:
        node.run_sql("acme", sql)
    expected_rows = node.run_sql("acme", "SELECT * FROM users")
    reply = node.send_sql("acme", REBUILD_STATEMENTS[3])
    assert "drop table __new_users and repeat the rebuild" in str(reply.error)
    assert "use generate and migrate instead of push" in str(reply.error)
    for sql in ["DROP TABLE __new_users", *REBUILD_STATEMENTS]:
        node.run_sql("acme", sql)
    assert node.run_sql("acme", "SELECT * FROM users") == expected_rows


def test_transaction_can_change_copied_rows(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE users(id, name); INSERT INTO users VALUES (1, 'a')")
    node.run_sql("acme", "BEGIN", *REBUILD_STATEMENTS[:3], "UPDATE __new_users SET name = 'A'",
                 *REBUILD_STATEMENTS[3:], "COMMIT")
    assert node.run_sql("acme", "SELECT * FROM users") == [(1, "A")]


def test_empty_table_needs_no_common_column(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE users(a); CREATE TABLE __new_users(b NOT NULL)")
    assert node.send_sql("acme", "DROP TABLE users").error is None
