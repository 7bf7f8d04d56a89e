"""Schema changes with drizzle-kit, in the combinations that docs/guides/clients.md lists."""

import json
import subprocess
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.javascript import MODULES_DIRECTORY, SecuredCluster, needs_npm_packages

pytestmark = needs_npm_packages

SCHEMA_TEMPLATE = """
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
export const parent = sqliteTable("parent", { id: integer().primaryKey(%s), name: text()%s });
export const child = sqliteTable("child", {
  parent: integer().references(() => parent.id, { onDelete: "cascade" }),
});
"""
AUTOINCREMENT = "{ autoIncrement: true }"


class DrizzleProject:
    """A project whose database has a parent row and a child row."""

    def __init__(self, cluster: Cluster, directory: Path, dialect: str,
                 commands: list[str]) -> None:
        secured_cluster = SecuredCluster(cluster)
        self.client = secured_cluster.client
        self.environment = secured_cluster.make_environment()
        self.directory = directory
        self.commands = commands
        url = f"{secured_cluster.nodes[1].url}/db/tenant/?authToken={secured_cluster.token}"
        (directory / "node_modules").symlink_to(MODULES_DIRECTORY)
        (directory / "drizzle.config.json").write_text(json.dumps(
            {"dialect": dialect, "schema": "schema.js", "dbCredentials": {"url": url}}))
        self.client.execute("DROP TABLE items")
        self.apply_schema()
        self.client.execute_script("INSERT INTO parent VALUES (1, 'a');"
                                   "INSERT INTO child VALUES (1)")

    def apply_schema(self, key_options: str = "", name_modifiers: str = "") -> str:
        """Returns the output of drizzle-kit, whose exit code does not report every failure."""
        (self.directory / "schema.js").write_text(SCHEMA_TEMPLATE % (key_options, name_modifiers))
        return "".join(
            subprocess.run([MODULES_DIRECTORY / ".bin" / "drizzle-kit", *command.split()],
                           cwd=self.directory, env=self.environment, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, text=True, check=False, timeout=60).stdout
            for command in self.commands)

    def read_parent_sql(self) -> str:
        return str(self.client.execute("SELECT sql FROM sqlite_schema WHERE name = 'parent'")[0][0])


@pytest.mark.parametrize("dialect, commands, can_rebuild, can_change_column", [
    ("sqlite", ["generate", "migrate"], True, True),
    ("turso", ["generate", "migrate"], True, False),
    ("turso", ["push --force"], True, False),
    ("sqlite", ["push --force"], True, True)])
def test_schema_changes_keep_child_rows(cluster: Cluster, tmp_path: Path, dialect: str,
                                        commands: list[str], can_rebuild: bool,
                                        can_change_column: bool) -> None:
    project = DrizzleProject(cluster, tmp_path, dialect, commands)
    output = project.apply_schema(AUTOINCREMENT)
    assert ("AUTOINCREMENT" in project.read_parent_sql()) == can_rebuild, output
    output = project.apply_schema(AUTOINCREMENT, ".notNull().default('none')")
    assert ("DEFAULT 'none'" in project.read_parent_sql()) == can_change_column, output
    if (dialect, commands) == ("turso", ["push --force"]):
        assert 'use the dialect "sqlite"' in output
    assert project.client.execute("SELECT * FROM parent, child") == [(1, "a", 1)]
