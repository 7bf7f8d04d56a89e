"""The embedded replicas of @libsql/client and @tursodatabase/sync."""

from pathlib import Path

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.rig import BACKUP_URL
from support.tokens import ADMIN_TOKEN, TOKEN_ENVIRONMENT, create_token

pytestmark = needs_npm_packages

GENERATION_SECONDS = 15 * 60

# Both clients get the functions sync, query and write. `primary` is a client of another node.
PRELUDE = """
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";

const [kind, url, primaryUrl, authToken, adminToken, directory] = process.argv.slice(2);
const primary = createClient({ url: `${primaryUrl}/db/acme/`, authToken: adminToken });
const queryClient = async (client, sql) => (await client.execute(sql)).rows.map(Object.values);

async function openReplica(options = {}) {
  const path = `${directory}/replica.db`;
  if (kind === "libsql") {
    const client = createClient({ url: `file:${path}`, syncUrl: url, authToken, ...options });
    return { sync: () => client.sync(), query: (sql) => queryClient(client, sql),
             write: (sql) => client.execute(sql) };
  }
  const database = await connect({ path, url, authToken, ...options });
  return { sync: () => database.pull(),
           query: async (sql) => (await (await database.prepare(sql)).all()).map(Object.values),
           write: async (sql) => { await database.exec(sql); await database.push(); } };
}

async function callAdmin(method, path, body) {
  const headers = { Authorization: `Bearer ${adminToken}` };
  const response = await fetch(`${primaryUrl}/admin/databases/acme${path}`,
                               { method, body, headers });
  assert.equal(response.status, 200);
  return response.json();
}

async function checkReplica(replica, sql = "SELECT id, hex(body) AS body FROM notes") {
  await replica.sync();
  assert.deepEqual(await replica.query(sql), await queryClient(primary, sql));
  assert.deepEqual(await replica.query("PRAGMA integrity_check"), [["ok"]]);
}

const insertNotes = (rowCount) => primary.execute(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL
  SELECT i + 1 FROM n LIMIT ${rowCount}) INSERT INTO notes(body) SELECT randomblob(900) FROM n`);
"""
SCHEMA = "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)"


class ReplicaTest:
    def __init__(self, deployment: Deployment, kind: str) -> None:
        deployment.environment |= TOKEN_ENVIRONMENT
        self.deployment = deployment
        self.kind = kind
        self.nodes = [deployment.start_node(), deployment.start_node()]

    def run_script(self, source: str, *token_options: str, url_suffix: str = "/") -> str:
        return self.deployment.run_javascript(
            f"{PRELUDE}{source};\nprocess.exit(0);", self.kind,
            f"{self.nodes[0].url}/db/acme{url_suffix}", self.nodes[-1].url,
            create_token(self.deployment, "acme", *token_options), ADMIN_TOKEN,
            self.deployment.work_directory)

    def get_sync_error(self, *token_options: str) -> str:
        return self.run_script("try { await (await openReplica()).sync(); }"
                               "catch (error) { console.log(error.message); }", *token_options)


@pytest.fixture(params=["libsql", "turso"])
def test(request: pytest.FixtureRequest, deployment: Deployment) -> ReplicaTest:
    return ReplicaTest(deployment, request.param)


def test_replica_follows_every_kind_of_change(test: ReplicaTest) -> None:
    test.nodes[0].create_database("acme")
    # It has the schema cookie that the database will have.
    test.deployment.create_file(
        "other.db", "CREATE TABLE other(a); INSERT INTO other VALUES (7); PRAGMA schema_version=9")
    test.run_script(f"""
        const replica = await openReplica();
        await primary.execute("{SCHEMA}");
        await insertNotes(3);
        await checkReplica(replica);
        const {{ version }} = await callAdmin("GET", "");
        await insertNotes(1500);
        for (let id = 0; id < 40; id++) await insertNotes(5);
        await checkReplica(replica);
        await replica.write("INSERT INTO notes VALUES (-1, 'from the replica')");
        assert.deepEqual(await queryClient(primary, "SELECT body FROM notes WHERE id < 0"),
                         [["from the replica"]]);
        await primary.execute("DELETE FROM notes WHERE id > 100");
        await primary.execute("VACUUM");
        await checkReplica(replica);
        await callAdmin("POST", `/restore?version=${{version}}`);
        await checkReplica(replica);
        await callAdmin("PUT", "/file?force=true", readFileSync(`${{directory}}/other.db`));
        await checkReplica(replica, "SELECT a FROM other");""")
    test.nodes[0] = test.deployment.start_node()  # It has no cached position.
    test.run_script("""await primary.execute("INSERT INTO other VALUES (8)");
        await checkReplica(await openReplica(), "SELECT a FROM other")""", "--read-only",
                    url_suffix="")


def test_replica_of_deleted_database_gets_no_mixed_pages(test: ReplicaTest) -> None:
    test.nodes[0].create_database("acme", SCHEMA)
    test.run_script("await insertNotes(20); await checkReplica(await openReplica())")
    test.nodes[0].call_admin("DELETE", "acme")
    test.nodes[0].create_database("acme", f"CREATE TABLE first(a); {SCHEMA}")
    test.run_script("await insertNotes(90)")
    if test.kind == "libsql":
        assert "delete its file" in test.get_sync_error()
    else:
        test.run_script("await checkReplica(await openReplica())")


def test_replica_gets_no_mixed_pages_after_recovery_from_backup(test: ReplicaTest) -> None:
    """The lost commit and the first one after the recovery change equally many pages."""
    test.nodes[0].create_database("acme", SCHEMA)
    test.deployment.run_command("backup", BACKUP_URL)
    test.run_script("await insertNotes(1); await checkReplica(await openReplica())")
    test.deployment.kill_nodes()
    test.deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    test.nodes = [test.deployment.start_node()]
    test.run_script("await insertNotes(1)")
    if test.kind == "libsql":
        assert "delete its file" in test.get_sync_error()
        for path in test.deployment.work_directory.glob("replica.db*"):
            path.unlink()
    test.run_script("await checkReplica(await openReplica())")


def test_libsql_errors_name_their_cause(deployment: Deployment) -> None:
    node = deployment.start_node("--restore-window", "0s")
    node.create_items_database("acme")
    generation = node.send_request("GET", "/db/acme/info").parse_json()["current_generation"]
    assert b"--restore-window" in node.send_request("GET", f"/db/acme/export/{generation}").body
    # Another node's clock can be in the next generation.
    assert b"was not made from" not in node.send_request(
        "GET", f"/db/acme/sync/{generation + 1}/1/129").body


def test_unsupported_replicas_are_refused(test: ReplicaTest) -> None:
    test.deployment.import_database("acme", f"PRAGMA page_size=1024; {SCHEMA}")
    assert "page_size=1024" in test.get_sync_error()
    assert "limited to some" in test.get_sync_error("--read-table", "notes")
    for path in ("export/1", "sync/1/1/129"):
        assert test.nodes[0].send_request("GET", f"/db/acme/{path}", token=create_token(
            test.deployment, "acme", "--read-table", "notes")).status == 403


def test_turso_pull_waits_for_a_commit(deployment: Deployment) -> None:
    test = ReplicaTest(deployment, "turso")
    test.nodes[0].create_database("acme", SCHEMA)
    test.run_script("""const replica = await openReplica({ longPollTimeoutMs: 20000 });
        setTimeout(() => insertNotes(1), 300);
        assert.equal(await replica.sync(), true);
        assert.deepEqual(await replica.query("SELECT id FROM notes"), [[1]])""")


@pytest.mark.slow
def test_libsql_replica_crosses_generations(deployment: Deployment, tmp_path: Path) -> None:
    test = ReplicaTest(deployment, "libsql")
    test.nodes[0].create_database("acme", SCHEMA)
    generations = set()
    for offset_seconds in (GENERATION_SECONDS, 5 * GENERATION_SECONDS, 6 * GENERATION_SECONDS):
        test.run_script("await insertNotes(9); await checkReplica(await openReplica());"
                        "await insertNotes(9)")
        generations.add((tmp_path / "replica.db-info").read_text().partition("generation")[2])
        is_deleted = offset_seconds == 5 * GENERATION_SECONDS  # At the start of four generations.
        if is_deleted:
            test.nodes[0].call_admin("DELETE", "acme")
        deployment.kill_nodes()
        prefix = deployment.make_clock_prefix(offset_seconds)
        deployment.restart_rig(command_prefix=prefix)
        test.nodes = [deployment.start_node(command_prefix=prefix)]
        if is_deleted:
            test.nodes[0].call_admin("POST", "acme/undelete")
    assert len(generations) == 3
    # A new replica of an idle database starts a generation that has no commit.
    for path in tmp_path.glob("replica.db*"):
        path.unlink()
    test.run_script("await checkReplica(await openReplica())")
