"""Changes that a reader of the row feed misses, and pushes of replicas that store other rows."""

import json

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.processes import repeat_for
from support.rig import BACKUP_URL

PUSH_SOURCE = """
import { connect } from "@tursodatabase/sync";

const [url, path, concurrentSql] = process.argv.slice(2);
const database = await connect({ path, url });
await database.exec("BEGIN; INSERT INTO users VALUES (1, 'a'), (2, 'b'); COMMIT");
await fetch(`${url}v2/pipeline`, { method: "POST", body: JSON.stringify({ requests: [
  { type: "sequence", sql: concurrentSql }, { type: "close" }] }) });
await database.push().catch(() => {});
await database.pull().catch(() => {});
process.exit(0);
"""
PUSH_AGAIN_SOURCE = """
import { connect } from "@tursodatabase/sync";

const database = await connect({ path: process.argv[3], url: process.argv[2] });
await database.push();
await database.pull();
process.exit(0);
"""
SYNC_SOURCE = """
import { createClient } from "@libsql/client";

await createClient({ url: `file:${process.argv[3]}`, syncUrl: process.argv[2] }).sync();
process.exit(0);
"""
USERS_SCHEMA = "CREATE TABLE users(id INTEGER PRIMARY KEY, email UNIQUE)"


def test_row_feed_continues_after_recovery_from_backup(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_sql("acme", "INSERT INTO notes VALUES ('lost')")
    last_line = deployment.run_command("changes", "acme", "--since", "0").stdout.splitlines()[-1]
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    for body in range(3):
        deployment.run_sql("acme", f"INSERT INTO notes VALUES ({body})")
    completed = deployment.try_command("changes", "acme", "--since",
                                       str(json.loads(last_line)["version"]))
    assert completed.returncode != 0 or '"reset"' in completed.stdout


def push_users(deployment: Deployment, schema: str, concurrent_sql: str,
               source: str = PUSH_SOURCE) -> None:
    node = deployment.start_node()
    node.create_database("acme", schema)
    deployment.run_javascript(source, f"{node.url}/db/acme/",
                              deployment.work_directory / "replica.db", concurrent_sql)


@needs_npm_packages
@pytest.mark.parametrize("email", ["b", "c"])
def test_turso_push_commits_part_of_transaction(deployment: Deployment, email: str) -> None:
    push_users(deployment, USERS_SCHEMA, f"INSERT INTO users VALUES (3, '{email}')")
    assert deployment.nodes[0].run_sql("acme", "SELECT count(*) FROM users WHERE id < 3") != [(1,)]


@needs_npm_packages
def test_failed_turso_push_can_be_repeated(deployment: Deployment) -> None:
    push_users(deployment, USERS_SCHEMA, "INSERT INTO users VALUES (3, 'b')")
    node = deployment.nodes[0]
    node.run_sql("acme", "UPDATE users SET email = 'c' WHERE id = 3")
    deployment.run_javascript(PUSH_AGAIN_SOURCE, f"{node.url}/db/acme/",
                              deployment.work_directory / "replica.db")
    assert node.run_sql("acme", "SELECT * FROM users") == [(1, "a"), (2, "b"), (3, "c")]


@needs_npm_packages
def test_turso_push_adds_existing_column(deployment: Deployment) -> None:
    add_column_sql = "ALTER TABLE users ADD COLUMN name TEXT"
    source = PUSH_SOURCE.replace('"BEGIN;', f'"{add_column_sql}; BEGIN;').replace(
        "INTO users", "INTO users(id, email)")
    push_users(deployment, USERS_SCHEMA, add_column_sql, source)
    assert deployment.nodes[0].run_sql("acme", "SELECT count(*) FROM users") == [(2,)]


@needs_npm_packages
def test_turso_push_fails_with_any_trigger_message(deployment: Deployment) -> None:
    push_users(deployment, USERS_SCHEMA, """
        CREATE TRIGGER check_user BEFORE INSERT ON users WHEN new.id = 2
          BEGIN SELECT RAISE(ABORT, 'duplicate column name in a profile'); END""")
    assert deployment.nodes[0].run_sql("acme", "SELECT count(*) FROM users") == [(0,)]


@needs_npm_packages
@pytest.mark.parametrize("deferral", ["", "DEFERRABLE INITIALLY DEFERRED"])
def test_failed_turso_push_holds_no_transaction(deployment: Deployment, deferral: str) -> None:
    push_users(deployment, f"""
        CREATE TABLE emails(email TEXT PRIMARY KEY); INSERT INTO emails VALUES ('a'), ('b');
        CREATE TABLE users(id INTEGER PRIMARY KEY, email REFERENCES emails(email) {deferral})""",
               "DELETE FROM emails WHERE email = 'b'")
    assert deployment.nodes[0].read_metric("coldpage_open_streams") == 0
    assert deployment.nodes[0].run_sql("acme", "SELECT count(*) FROM users") == [(0,)]


@needs_npm_packages
def test_turso_push_repeats_trigger(deployment: Deployment) -> None:
    push_users(deployment, f"""{USERS_SCHEMA}; CREATE TABLE log(id INTEGER PRIMARY KEY, email);
        CREATE TRIGGER log_user AFTER INSERT ON users
          BEGIN INSERT INTO log(email) VALUES (new.email); END""", "SELECT 1")
    # The push is refused.
    assert deployment.nodes[0].run_sql("acme", "SELECT id FROM log UNION SELECT 0 FROM users") == []


@needs_npm_packages
@pytest.mark.parametrize("uses_owner", [True, False], ids=["owner", "other_node"])
def test_libsql_sync_ends_during_writes(deployment: Deployment, uses_owner: bool) -> None:
    owner, other_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE files(data); INSERT INTO files VALUES (0)")
    deployment.rig.add_fault("delay", delay_ms=100)
    deployment.link_npm_packages()
    path = deployment.write_files(".", {"client.mjs": SYNC_SOURCE}) / "client.mjs"
    update_sql = "UPDATE files SET data = randomblob(300000)"
    owner.run_sql(name, update_sql)
    process = deployment.start_process([
        "node", path, f"{(owner if uses_owner else other_node).url}/db/{name}/",
        deployment.work_directory / "replica.db"])
    for _ in repeat_for(60):
        if process.poll() is not None:
            break
        owner.run_sql(name, update_sql)
    assert process.poll() == 0
