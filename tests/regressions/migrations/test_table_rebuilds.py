"""A table rebuild or a migration must neither delete child rows nor commit an orphan."""

import json
import subprocess

import pytest

from support.deployment import Deployment
from support.javascript import MODULES_DIRECTORY, needs_npm_packages
from support.programs import COMMAND_TIMEOUT_SECONDS, Programs
from support.streams import make_sequence_request

PARENTS_SCHEMA = """
    CREATE TABLE parents(id INTEGER PRIMARY KEY);
    CREATE TABLE children(parent_id INTEGER REFERENCES parents(id) ON DELETE CASCADE);
    INSERT INTO parents VALUES ('1'), ('2');
    INSERT INTO children VALUES ('1'), ('1'), ('2')"""
REBUILD_STATEMENTS = [
    "CREATE TABLE new_parents(id INTEGER PRIMARY KEY, name TEXT)",
    "INSERT INTO new_parents(id) SELECT id FROM parents", "DROP TABLE parents",
    "ALTER TABLE new_parents RENAME TO parents"]


def generate_migration(deployment: Deployment, schema: str, *options: str) -> None:
    deployment.link_npm_packages()
    deployment.write_files(".", {
        "schema.js": 'import {sqliteTable, integer, text} from "drizzle-orm/sqlite-core";' + schema,
        "drizzle.config.json": json.dumps({"dialect": "sqlite", "schema": "schema.js"})})
    subprocess.run([MODULES_DIRECTORY / ".bin" / "drizzle-kit", "generate", *options], check=True,
                   cwd=deployment.work_directory, env=deployment.environment,
                   timeout=COMMAND_TIMEOUT_SECONDS)


def apply_migrations(deployment: Deployment, exit_code: int | None = 0) -> None:
    deployment.run_command("sql", "--all", "--migrations", deployment.work_directory / "drizzle",
                           exit_code=exit_code)


@needs_npm_packages
@pytest.mark.parametrize("migration", ["generated", "handwritten"])
def test_self_reference_rebuild_loses_rows(deployment: Deployment, migration: str) -> None:
    reference = '.references(() => comments.id, {onDelete: "cascade"})'
    schema = """
        export const attachments = sqliteTable("attachments", {commentId: integer()%s});
        export const comments = sqliteTable("comments", {
          id: integer().primaryKey(), parentId: integer()%s, body: text()});"""
    node = deployment.start_node()
    node.create_database("acme")
    generate_migration(deployment, schema % (reference, reference))
    apply_migrations(deployment)
    node.connect("acme").execute_script("""
        CREATE TRIGGER delete_comment AFTER DELETE ON comments BEGIN
          DELETE FROM reactions WHERE ownerId = old.id; END;
        INSERT INTO comments VALUES (1, NULL, 'question'), (2, 1, 'answer'), (3, 2, 'thanks');
        CREATE TABLE reactions AS SELECT id AS ownerId FROM comments""")
    if migration == "generated":
        # drizzle-kit writes PRAGMA foreign_keys=ON after the first of the two rebuilds.
        generate_migration(deployment, schema % ("", ""))
        apply_migrations(deployment, exit_code=None)
    else:
        node.send_sql("acme", make_sequence_request("""
            BEGIN; PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON;
            CREATE TABLE new_comments(id INTEGER PRIMARY KEY,
              parentId INTEGER REFERENCES new_comments(id) ON DELETE CASCADE, body TEXT NOT NULL);
            INSERT INTO new_comments SELECT * FROM comments;
            DROP TABLE comments; ALTER TABLE new_comments RENAME TO comments; COMMIT"""))
    for table_name in ("comments", "reactions"):
        assert node.run_sql("acme", f"SELECT count(*) FROM {table_name}") == [(3,)]


@needs_npm_packages
@pytest.mark.parametrize("migration", ["replace", "add_column"])
def test_drizzle_migration_differs_on_fleet(deployment: Deployment, migration: str) -> None:
    """The expected rows are those of `drizzle-kit migrate`, which turns foreign keys off."""
    schema = """
        export const stages = sqliteTable("stages", {id: integer().primaryKey(), name: text()});
        export const deals = sqliteTable("deals", {id: integer().primaryKey(),
          stageId: integer().references(() => stages.id, {onDelete: "cascade"}), %s});"""
    deployment.create_database("acme")
    generate_migration(deployment, schema % "")
    apply_migrations(deployment)
    deployment.run_sql("acme", "INSERT INTO stages VALUES (1, 'Lead');"
                               "INSERT INTO deals VALUES (1, 1), (2, 1)")
    if migration == "replace":
        generate_migration(deployment, schema % "", "--custom", "--name", "seed")
        deployment.write_files(
            "drizzle", {"0001_seed.sql": "INSERT OR REPLACE INTO stages VALUES (1, 'Prospect');"})
    else:
        column = "firstStageId: integer().notNull().default(1).references(() => stages.id)"
        generate_migration(deployment, schema % column)
    apply_migrations(deployment, exit_code=None)
    expected_rows = ["1|1", "2|1"] if migration == "replace" else ["1|1|1", "2|1|1"]
    assert deployment.run_sql("acme", "SELECT * FROM deals").split() == expected_rows


def test_drop_cascades_across_affinities(deployment: Deployment) -> None:
    """The parent's key holds text. Joins match its children, and foreign_key_check does not."""
    deployment.import_database("acme", PARENTS_SCHEMA.replace("INTEGER PRIMARY", "PRIMARY"))
    deployment.start_node().send_sql("acme", "BEGIN", "PRAGMA foreign_keys=OFF",
                                     "PRAGMA foreign_keys=ON", *REBUILD_STATEMENTS, "COMMIT")
    assert deployment.run_sql("acme", "SELECT count(*) FROM children") == "3"


@pytest.mark.parametrize("interface", ["command", "node"])
def test_release_skips_orphan_check(deployment: Deployment, interface: str) -> None:
    deployment.create_database("acme", PARENTS_SCHEMA)
    statements = ["BEGIN", "PRAGMA foreign_keys=OFF", "SAVEPOINT rebuild", *REBUILD_STATEMENTS,
                  "RELEASE rebuild", "DELETE FROM parents WHERE id = 2"]
    if interface == "command":
        deployment.try_command("sql", "acme", ";".join([*statements, "COMMIT"]))
    else:
        stream = deployment.start_node().open_stream("acme")
        for sql in statements:
            stream.run_sql(sql)
        stream.send_sql("COMMIT")
    assert deployment.run_sql("acme", "SELECT count(*) FROM pragma_foreign_key_check") == "0"


def test_baton_cascades_on_previous_release(deployment: Deployment,
                                            previous_release: Programs) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    old_node.create_database("first", "CREATE TABLE t(a)")
    new_node = deployment.start_node()
    name = new_node.find_placed_name()
    new_node.create_database(name, PARENTS_SCHEMA)
    stream = new_node.open_stream(name)
    stream.run_sql("SELECT count(*) FROM children")
    new_node.terminate()
    stream.node_url = old_node.url
    stream.send_sql(make_sequence_request(";".join(["BEGIN", *REBUILD_STATEMENTS, "COMMIT"])))
    assert old_node.run_sql(name, "SELECT count(*) FROM children") == [(3,)]
