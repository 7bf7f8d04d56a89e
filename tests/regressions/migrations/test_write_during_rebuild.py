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
