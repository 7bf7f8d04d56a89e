"""A version, or the position of a replica, never means two states."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.processes import wait_until
from support.programs import Programs
from support.rig import BACKUP_URL
from support.row_feed import FeedCopy, read_changes, read_tables

GENERATION_SECONDS = 15 * 60
TAG_COUNT = 1023
NOTES_SCHEMA = "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)"
LARGE_NOTES_SCHEMA = f"""{NOTES_SCHEMA}; WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL
    SELECT id + 1 FROM ids LIMIT 3000) INSERT INTO notes SELECT id, hex(randomblob(450)) FROM ids"""
COUNT_SOURCE = """
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";

const [kind, url, path] = process.argv.slice(2);
const sql = "SELECT count(*) AS count FROM notes";
if (kind === "libsql") {
  const client = createClient({ url: `file:${path}`, syncUrl: url });
  await client.sync();
  console.log((await client.execute(sql)).rows[0].count);
} else {
  const database = await connect({ path, url });
  await database.pull();
  console.log((await (await database.prepare(sql)).get()).count);
}
process.exit(0);
"""


def count_replica_rows(deployment: Deployment, node: Node, kind: str) -> int:
    return int(deployment.run_javascript(COUNT_SOURCE, kind, f"{node.url}/db/acme/",
                                         deployment.work_directory / "replica.db"))


def get_feed_version(node: Node) -> int:
    return int(read_changes(node, "acme", "since=0")[-1]["version"])


def get_generation(node: Node) -> int:
    return int(node.send_request("GET", "/db/acme/info").parse_json()["current_generation"])


def get_sync_status(node: Node, generation: int) -> int:
    return node.send_request("GET", f"/db/acme/sync/{generation}/1/129").status


def advance_clock(deployment: Deployment, generation_second: int) -> list[str]:
    """Restarts the store at that second of the next generation. Returns the prefix for nodes."""
    deployment.kill_nodes()
    prefix = deployment.make_clock_prefix(
        GENERATION_SECONDS - int(time.time()) % GENERATION_SECONDS + generation_second)
    deployment.restart_rig(command_prefix=prefix)
    return prefix


def recover_database(deployment: Deployment, lost_path_fragment: str) -> None:
    deployment.rig.delete_objects(lost_path_fragment, deployment.environment["COLDPAGE_STORE"])
    path = deployment.work_directory / "recovered.db"
    deployment.run_command("export", "acme", path, "--store", BACKUP_URL)
    deployment.run_command("import", path, "acme", "--force")


def recover_store(deployment: Deployment, store_url: str) -> None:
    deployment.kill_nodes()
    deployment.run_command("backup", store_url, "--store", BACKUP_URL)
    deployment.environment["COLDPAGE_STORE"] = store_url


def test_recovered_name_continues_above_lost_versions(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", NOTES_SCHEMA)
    deployment.run_command("backup", BACKUP_URL)
    copy = FeedCopy()
    for _ in range(2):
        node.run_sql("acme", "INSERT INTO notes(body) VALUES ('lost')")
        copy.apply_changes(read_changes(node, "acme", f"since={copy.version}"))
        (deployment.work_directory / "recovered.db").unlink(missing_ok=True)
        recover_database(deployment, "-acme/manifest")
        for _ in range(4):
            node.run_sql("acme", "REPLACE INTO notes VALUES (9, random())")
        copy.apply_changes(read_changes(node, "acme", f"since={copy.version}"))
        assert read_tables(copy.connection)["notes"] == node.run_sql("acme", "SELECT * FROM notes")
        assert copy.version < 2**53


def test_row_feed_continues_after_plain_creation_of_lost_name(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SCHEMA)
    last_line = deployment.run_command("changes", "acme", "--since", "0").stdout.splitlines()[-1]
    deployment.rig.delete_objects("-acme/")
    deployment.create_database("acme", "CREATE TABLE other(a)")
    deployment.run_sql("acme", "INSERT INTO other VALUES (1)")
    completed = deployment.try_command("changes", "acme", "--since",
                                       str(json.loads(last_line)["version"]))
    assert completed.returncode != 0 or '"reset"' in completed.stdout


@pytest.mark.parametrize("creation", ["node", "import"])
def test_name_that_backup_lacks_skips_lost_versions(deployment: Deployment, creation: str) -> None:
    node = deployment.start_node()
    node.create_database("other")
    deployment.run_command("backup", BACKUP_URL)
    node.create_database("acme", NOTES_SCHEMA)
    node.run_sql("acme", "INSERT INTO notes(body) VALUES ('lost')")
    lost_version = get_feed_version(node)
    assert lost_version < 10
    recover_store(deployment, f"{BACKUP_URL}-recovered")
    node = deployment.start_node()
    if creation == "node":
        node.create_database("acme", NOTES_SCHEMA)
    else:
        deployment.import_database("acme", NOTES_SCHEMA)
    for _ in range(4):
        node.run_sql("acme", "INSERT INTO notes(body) VALUES ('kept')")
    assert read_changes(node, "acme", "since=0")
    response = node.send_request("GET", f"/db/acme/changes?since={lost_version}")
    assert response.status == 410 or b'"reset"' in response.body


@pytest.mark.parametrize("first_write", ["commit", "barrier"])
def test_lost_version_selects_nothing(deployment: Deployment, first_write: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", NOTES_SCHEMA)
    kept_version = get_feed_version(node)
    deployment.run_command("backup", BACKUP_URL)
    lost_versions = []
    for store_name in ("first", "second"):
        node.run_sql("acme", "INSERT INTO notes(body) VALUES ('lost')")
        lost_versions.append(get_feed_version(node))
        recover_store(deployment, f"{BACKUP_URL}-{store_name}")
        node = deployment.start_node()
        if first_write == "barrier":
            get_generation(node)
        for row_id in range(3):
            for version in lost_versions:
                assert node.send_request("GET", f"/db/acme/changes?since={version}").status == 410
                assert node.send_request("GET", f"/db/acme/dump?version={version}").status != 200
            node.run_sql("acme", f"INSERT INTO notes VALUES ({row_id}, 'kept')")
        changes = read_changes(node, "acme", f"since={kept_version}")
        assert [change["key"]["id"] for change in changes] == [0, 1, 2]
        deployment.run_command("compact", "acme")
        deployment.run_command("verify", "acme")
        assert read_changes(node, "acme", f"since={kept_version}") == changes


def test_each_recovery_ends_libsql_replicas(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SCHEMA)
    deployment.run_command("backup", BACKUP_URL)
    recover_store(deployment, f"{BACKUP_URL}-first")
    node = deployment.start_node()
    generation = get_generation(node)
    node.run_sql("acme", "INSERT INTO notes(body) VALUES ('lost')")
    assert get_sync_status(node, generation) == 200  # The first commit does not end the replica.
    # Two recoveries in one generation have equal tags with a probability of 1 / TAG_COUNT.
    statuses = []
    for store_name in ("second", "third"):
        recover_store(deployment, f"{BACKUP_URL}-{store_name}")
        statuses.append(get_sync_status(deployment.start_node(), generation))
    assert 410 in statuses


def test_recreated_name_has_another_tag(deployment: Deployment) -> None:
    node = deployment.start_node(command_prefix=advance_clock(deployment, 5))
    node.create_database("acme", f"{NOTES_SCHEMA}; INSERT INTO notes VALUES (1, 0)")
    generation = get_generation(node)
    # The delete and the creation take one version each.
    while (commit_count := 1 + TAG_COUNT - 2 - node.call_admin("GET", "acme")["version"]) > 0:
        # A compaction takes a version too, so the last commits are sent one at a time.
        node.run_sql("acme", *["UPDATE notes SET body = body + 1"] * max(commit_count // 2, 1))
    node.call_admin("DELETE", "acme")
    node.create_database("acme", NOTES_SCHEMA)
    assert get_sync_status(node, generation) == 410
    assert get_sync_status(node, get_generation(node)) == 200


def test_time_correction_ends_libsql_replicas(deployment: Deployment) -> None:
    correct_prefix = advance_clock(deployment, GENERATION_SECONDS - 200)
    deployment.start_node(command_prefix=correct_prefix).create_database("acme", NOTES_SCHEMA)
    wrong_prefix = advance_clock(deployment, GENERATION_SECONDS + 200)
    generation = get_generation(deployment.start_node(command_prefix=wrong_prefix))
    deployment.kill_nodes()
    deployment.restart_rig(command_prefix=correct_prefix)
    node = deployment.start_node(command_prefix=correct_prefix)
    node.run_sql("acme", "INSERT INTO notes(body) VALUES ('dated in the earlier generation')")
    assert get_sync_status(node, get_generation(node)) == 200
    deployment.kill_nodes()
    deployment.restart_rig(command_prefix=wrong_prefix)
    assert get_sync_status(deployment.start_node(command_prefix=wrong_prefix), generation) == 410


def test_positions_are_valid_in_both_releases(deployment: Deployment,
                                              release_0_4_0: Programs) -> None:
    release_0_4_0.create_database("acme", NOTES_SCHEMA)
    release_0_4_0.run_command("backup", BACKUP_URL)
    for programs in (deployment, release_0_4_0):
        programs.environment["COLDPAGE_STORE"] = BACKUP_URL
    for programs in (deployment, release_0_4_0, deployment):
        programs.run_sql("acme", "INSERT INTO notes(body) VALUES ('text')")
    assert len({programs.run_command("changes", "acme", "--since", "0").stdout
                for programs in (deployment, release_0_4_0)}) == 1
    assert "lacks version 1000" in deployment.try_command("changes", "acme", "--since",
                                                          "1000").stderr


def lose_objects_and_recover(deployment: Deployment) -> Node:
    deployment.run_command("backup", BACKUP_URL)
    deployment.kill_nodes()
    recover_database(deployment, "-acme/objects/")
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO notes(body) VALUES ('after the recovery')")
    return node


def test_row_feed_skips_damaged_versions(deployment: Deployment) -> None:
    deployment.import_database("acme", LARGE_NOTES_SCHEMA)
    deployment.run_sql("acme", "UPDATE notes SET body = 'changed' WHERE id = 1500")
    node = lose_objects_and_recover(deployment)
    copy = FeedCopy()
    copy.apply_changes(read_changes(node, "acme", "since=0"))
    assert len(read_tables(copy.connection)["notes"]) == 3001
    version = int(deployment.query_json("versions", "acme")[0]["version"])
    assert read_changes(node, "acme", f"since={version}")[0]["operation"] == "reset"


@needs_npm_packages
@pytest.mark.parametrize("kind", ["libsql", "turso"])
def test_replica_skips_damaged_versions(deployment: Deployment, kind: str) -> None:
    deployment.import_database("acme", LARGE_NOTES_SCHEMA)
    if kind == "turso":
        assert count_replica_rows(deployment, deployment.start_node(), kind) == 3000
    deployment.run_sql("acme", "UPDATE notes SET body = 'changed' WHERE id = 1500")
    assert count_replica_rows(deployment, lose_objects_and_recover(deployment), kind) == 3001


def test_damaged_current_version_ends_no_libsql_replica(deployment: Deployment) -> None:
    """Until the database is recovered, a replica can be the only copy of its pages."""
    node = deployment.start_node()
    node.create_database("acme", LARGE_NOTES_SCHEMA)
    sizes = deployment.rig.list_objects("-acme/objects/")
    # This commit stores the first page in an object that stays.
    node.run_sql("acme", "CREATE TABLE copies AS SELECT * FROM notes")
    deployment.run_command("compact", "acme")
    generation = get_generation(node)
    deployment.kill_nodes()
    deployment.rig.delete_objects(max(sizes, key=sizes.__getitem__))
    node = deployment.start_node()
    assert get_sync_status(node, generation) == 500
    assert get_generation(node) == generation


def import_with_page_size(deployment: Deployment, page_size: int) -> None:
    path: Path = deployment.create_file(f"{time.monotonic_ns()}.db", f"""
        PRAGMA page_size = {page_size}; {NOTES_SCHEMA}; INSERT INTO notes VALUES (1, 'text')""")
    deployment.run_command("import", path, "acme", "--force")


@needs_npm_packages
def test_libsql_replica_starts_after_page_size_change(deployment: Deployment) -> None:
    node = deployment.start_node()
    for page_size in (8192, 4096):
        import_with_page_size(deployment, page_size)
    assert count_replica_rows(deployment, node, "libsql") == 1
    node.run_sql("acme", "INSERT INTO notes VALUES (2, 'text')")
    assert count_replica_rows(deployment, deployment.start_node(), "libsql") == 2


def test_libsql_replica_restarts_after_unreadable_version(deployment: Deployment) -> None:
    node = deployment.start_node()
    import_with_page_size(deployment, 4096)
    generation = get_generation(node)
    for page_size in (8192, 4096):
        import_with_page_size(deployment, page_size)
    assert b"delete its file" in node.send_request("GET", f"/db/acme/sync/{generation}/1/129").body
    node.run_sql("acme", "INSERT INTO notes VALUES (2, 'text')")
    assert get_sync_status(node, get_generation(node)) == 200


def test_encoding_change_resets_row_feed(deployment: Deployment) -> None:
    for encoding, values in (("UTF-16le", "('kept'), ('deleted')"), ("UTF-8", "('kept')")):
        (deployment.work_directory / "acme.db").unlink(missing_ok=True)
        path = deployment.create_file("acme.db", f"""PRAGMA encoding = '{encoding}';
            CREATE TABLE notes(id TEXT PRIMARY KEY); INSERT INTO notes VALUES {values}""")
        deployment.run_command("import", path, "acme", "--update")
    copy = FeedCopy()
    copy.apply_changes(map(json.loads, deployment.run_command(
        "changes", "acme", "--since", "0").stdout.splitlines()))
    assert read_tables(copy.connection) == {"notes": [("kept",)]}


def test_owner_accepts_version_before_its_reply(deployment: Deployment) -> None:
    owner, other_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, NOTES_SCHEMA)
    deployment.rig.add_fault("lost_reply", method="PUT", key="*/manifest", count=1)
    deployment.rig.add_fault("delay", user_agent=f"coldpage/{owner.node_id}", method="GET",
                             key="*/manifest", delay_ms=1500)
    with ThreadPoolExecutor() as executor:
        executor.submit(owner.run_sql, name, "INSERT INTO notes VALUES (1, 'text')")
        wait_until(lambda: read_changes(other_node, name, "since=0")[-1]["operation"] == "insert")
        version = read_changes(other_node, name, "since=0")[-1]["version"]
        assert read_changes(owner, name, f"since={version}") == []


@pytest.mark.parametrize("statements", [["BEGIN IMMEDIATE"], ["BEGIN IMMEDIATE", "ROLLBACK"]])
def test_version_function_includes_unsaved_base(deployment: Deployment,
                                                statements: list[str]) -> None:
    node = deployment.start_node()
    node.create_database("acme", NOTES_SCHEMA)
    first_version = get_feed_version(node)
    deployment.rig.add_fault("delay", method="PUT", key="*/manifest", delay_ms=1000)
    with ThreadPoolExecutor() as executor:
        executor.submit(node.run_sql, "acme", "INSERT INTO notes VALUES (1, 'text')")
        time.sleep(0.3)
        (row_count, version), = node.run_sql(
            "acme", *statements, "SELECT count(*), coldpage_version() FROM notes")
    assert (row_count > 0) == (version != first_version)


ROWS_SOURCE = """
import { createClient } from "@libsql/client";

try {
  const client = createClient({ url: `file:${process.argv[3]}`, syncUrl: process.argv[2] });
  await client.sync();
  const { rows } = await client.execute("SELECT * FROM notes UNION ALL SELECT * FROM tags");
  console.log(JSON.stringify(rows.map(Object.values)));
} catch (error) {
  console.log(JSON.stringify(error.message));
}
process.exit(0);
"""


@pytest.mark.slow
@needs_npm_packages
@pytest.mark.parametrize("seed", [1, 2])
def test_readers_equal_database_after_random_breaks(deployment: Deployment, seed: int) -> None:
    generator = random.Random(seed)
    schema = f"{NOTES_SCHEMA}; CREATE TABLE tags(id INTEGER PRIMARY KEY, body)"
    node = deployment.start_node()
    node.create_database("acme", schema)
    deployment.run_command("backup", BACKUP_URL)
    copy = FeedCopy()
    replica_generation, is_recovered = 0, False

    def sync_replica(is_new: bool) -> object:
        for path in deployment.work_directory.glob("replica.db*") if is_new else []:
            path.unlink()
        return json.loads(deployment.run_javascript(ROWS_SOURCE, f"{node.url}/db/acme/",
                                                    deployment.work_directory / "replica.db"))

    for step in range(14):
        action = generator.choice(["store", "manifest", "recreate", "undelete", "restore", "none"])
        if action == "store":
            recover_store(deployment, f"{BACKUP_URL}-{step}")
            node = deployment.start_node()
        elif action == "manifest":
            (deployment.work_directory / "recovered.db").unlink(missing_ok=True)
            recover_database(deployment, "-acme/manifest")
        elif action == "restore":
            node.call_admin("POST", f"acme/restore?version={get_feed_version(node)}")
        elif action != "none":
            node.call_admin("DELETE", "acme")
            if action == "undelete":
                node.call_admin("POST", "acme/undelete")
            else:
                node.create_database("acme", schema)
        is_recovered |= action in ("store", "manifest")
        for _ in range(generator.randrange(4)):
            node.run_sql("acme", f"REPLACE INTO {generator.choice(['notes', 'tags'])} "
                                 f"VALUES ({generator.randrange(3)}, {generator.getrandbits(30)})")
        if generator.random() < 0.3:
            continue
        tables = {name: node.run_sql("acme", f"SELECT * FROM {name}") for name in ("notes", "tags")}
        if node.send_request("GET", f"/db/acme/changes?since={copy.version}").status == 410:
            copy = FeedCopy()
        copy.apply_changes(read_changes(node, "acme", f"since={copy.version}"))
        assert read_tables(copy.connection) == tables
        # A recovery that cannot know the replica's tag repeats it once in TAG_COUNT times.
        generation = get_generation(node)
        rows = sync_replica(is_new=is_recovered and generation == replica_generation)
        if isinstance(rows, str):
            assert "delete its file" in rows
            rows = sync_replica(is_new=True)
        assert rows == [list(row) for row in tables["notes"] + tables["tags"]]
        replica_generation, is_recovered = generation, False
