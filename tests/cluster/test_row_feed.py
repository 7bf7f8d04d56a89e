"""GET /db/NAME/changes."""

import http.client
import json
import os
import random
import sqlite3
import subprocess
import uuid
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import Json
from support.processes import wait_until
from support.row_feed import FeedCopy, read_changes, read_tables
from support.tokens import TOKEN_ENVIRONMENT, create_token


@pytest.fixture
def name(node: Node) -> str:
    database_name = f"db-{uuid.uuid4().hex}"
    node.create_database(database_name, "CREATE TABLE items(id INTEGER PRIMARY KEY, value)")
    return database_name


def get_version(node: Node, database_name: str) -> int:
    response = node.send_request("GET", f"/db/{database_name}/changes?since=now")
    assert (response.status, response.body) == (200, b"")
    return int(response.headers["Coldpage-Version"])


def summarize(changes: list[Json]) -> list[tuple[object, ...]]:
    return [(change["operation"], change.get("table"), change.get("key")) for change in changes]


def test_lines_have_keys_and_values(node: Node, name: str) -> None:
    version = get_version(node, name)
    node.run_sql(name, "INSERT INTO items VALUES (1, 'a\n'), (2, x'00ff'), (3, 1.0), "
                 "(9007199254740993, CAST(x'ff' AS TEXT))")
    node.run_sql(name, "UPDATE items SET value = NULL WHERE id = 1")
    node.run_sql(name, "DELETE FROM items WHERE id = 3")
    changes = read_changes(node, name, f"since={version}")
    assert [(change["operation"], change["before"], change["after"], "is_last" in change)
            for change in changes] == [
        ("insert", None, {"id": 1, "value": "a\n"}, False),
        ("insert", None, {"id": 2, "value": {"type": "blob", "base64": "AP8="}}, False),
        ("insert", None, {"id": 3, "value": 1.0}, False),
        ("insert", None, {"id": {"type": "integer", "value": "9007199254740993"},
                          "value": {"type": "text", "base64": "/w=="}}, True),
        ("update", {"id": 1, "value": "a\n"}, {"id": 1, "value": None}, True),
        ("delete", {"id": 3, "value": 1.0}, None, True)]
    assert changes[-1]["version"] == get_version(node, name)
    assert summarize(read_changes(node, name, f"since={changes[-2]['version']}")) == [
        ("delete", "items", {"id": 3})]


def test_added_column_and_vacuum_change_no_row(node: Node, name: str) -> None:
    node.run_sql(name, "INSERT INTO items VALUES (1, zeroblob(9000)), (2, 2)",
                 "DELETE FROM items WHERE id = 2")
    version = get_version(node, name)
    node.run_sql(name, "ALTER TABLE items ADD COLUMN price REAL DEFAULT 5", "VACUUM", "ANALYZE")
    (change,) = read_changes(node, name, f"since={version}")
    assert "table" not in change
    assert [(entry["name"], entry["keeps_rows"]) for entry in change["after"]] == [("items", True)]


@pytest.mark.parametrize("columns, values", [
    ("value, added DEFAULT CURRENT_TIME", "value, NULL"), ("value, added NOT NULL", "value, 1"),
    ("value, added AS (id * 2) STORED", "value"), ("value INTEGER", "value"),
    ("value UNIQUE", "value")])
def test_rebuilt_table_starts_empty(node: Node, name: str, columns: str, values: str) -> None:
    node.run_sql(name, "INSERT INTO items VALUES (1, '07'), (2, '07')")
    node.run_sql(name, "BEGIN", f"CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, {columns})",
                 f"INSERT OR IGNORE INTO rebuilt SELECT id, {values} FROM items",
                 "DROP TABLE items", "ALTER TABLE rebuilt RENAME TO items", "COMMIT")
    copy = FeedCopy()
    copy.apply_changes(read_changes(node, name, "since=0"))
    assert read_tables(copy.connection) == {"items": node.run_sql(name, "SELECT * FROM items")}


def test_stalled_readers_delay_no_query(cluster: Cluster) -> None:
    """A tenant can keep at most two more CPU slots than the node has CPUs."""
    node = cluster.start_node(
        command_prefix=["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))])
    client = node.create_items_database("acme")
    client.execute("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 400) "
                   "INSERT INTO items(name) SELECT zeroblob(30000) FROM n")
    with ExitStack() as exit_stack:
        for _ in range(5):
            connection = exit_stack.enter_context(
                closing(http.client.HTTPConnection(node.address, timeout=20)))
            connection.request("GET", "/db/acme/changes?since=0")
            assert exit_stack.enter_context(connection.getresponse()).status == 200
        assert client.execute("SELECT count(*) FROM items") == [(401,)]


def test_shadow_tables_and_other_tables_are_omitted(node: Node, name: str) -> None:
    version = get_version(node, name)
    node.run_sql(name, "CREATE VIRTUAL TABLE docs USING fts5(body)", "CREATE TABLE docs_stat(a)",
                 "INSERT INTO docs VALUES ('x')", "INSERT INTO docs_stat VALUES (1)",
                 "INSERT INTO items VALUES (7, 0)")
    changes = read_changes(node, name, f"since={version}")
    assert [change["after"][0]["name"] for change in changes[:2]] == ["docs", "docs_stat"]
    assert summarize(changes[2:]) == [("insert", "docs_stat", {"rowid": 1}),
                                      ("insert", "items", {"id": 7})]
    assert summarize(read_changes(node, name, f"since={version}&tables=ITEMS,later")) == [
        ("insert", "items", {"id": 7})]


def test_restore_and_new_database_give_reset(node: Node, name: str) -> None:
    node.run_sql(name, "INSERT INTO items VALUES (1, 1)")
    restored_version = get_version(node, name)
    node.run_sql(name, "INSERT INTO items VALUES (2, 2)")
    version = get_version(node, name)
    node.call_admin("POST", f"{name}/restore?version={restored_version}")
    assert summarize(read_changes(node, name, f"since={version}")) == [
        ("reset", None, None), ("schema", None, None), ("insert", "items", {"id": 1})]

    node.call_admin("DELETE", name)
    assert node.send_request("GET", f"/db/{name}/changes?since=0").status == 404
    node.create_database(name, "CREATE TABLE other(a)")
    assert [change["operation"] for change in read_changes(node, name, f"since={version}")] == [
        "reset", "schema"]

    version = get_version(node, name)
    node.call_admin("POST", f"{name}/undelete?force=true")
    assert summarize(read_changes(node, name, f"since={version}")) == [
        ("reset", None, None), ("schema", None, None), ("insert", "items", {"id": 1})]


def test_command_prints_the_same_lines(module_cluster: Cluster, node: Node, name: str) -> None:
    node.run_sql(name, "CREATE TABLE other(a)", "INSERT INTO items VALUES (1, 'é')")
    command = [module_cluster.executable, "changes", name, "--since", "0", "--tables", "items,b"]
    expected_body = node.send_request("GET", f"/db/{name}/changes?since=0&tables=items,b").body
    assert subprocess.check_output(command, env=module_cluster.environment) == expected_body
    with subprocess.Popen([*command, "--follow"], env=module_cluster.environment,
                          stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.read(len(expected_body)) == expected_body
            node.run_sql(name, "DELETE FROM items")
            assert json.loads(process.stdout.readline())["operation"] == "delete"
        finally:
            process.terminate()


def test_future_version_has_expired(node: Node, name: str) -> None:
    response = node.send_request("GET", f"/db/{name}/changes?since=999")
    assert response.status == 410
    assert "has not reached version 999" in response.parse_json()["message"]


@pytest.mark.parametrize("query, message", [
    ("", "0 for all rows"), ("since=yesterday", "0 for all rows"),
    ("since=0&follow=yes", "follow"), ("since=0&cursor=1", "no parameter")])
def test_bad_parameters_are_refused(node: Node, name: str, query: str, message: str) -> None:
    response = node.send_request("GET", f"/db/{name}/changes?{query}")
    assert response.status == 400
    assert message in response.parse_json()["message"]


def test_expired_version_is_refused(cluster: Cluster) -> None:
    node = cluster.start_node("--restore-window", "0s")
    client = node.create_items_database("acme")
    version = get_version(node, "acme")
    client.execute("CREATE TABLE other(a)")
    response = node.send_request("GET", f"/db/acme/changes?since={version}")
    assert response.status == 410
    assert "since=0" in response.parse_json()["message"]
    assert read_changes(node, "acme", "since=0")[0]["operation"] == "schema"


def create_random_statement(generator: random.Random, table_names: list[str], index: int) -> str:
    table = generator.choice(table_names)
    condition = f"abs(k) % {generator.randint(2, 9)} = 1"
    kind = generator.randrange(20)
    if kind == 0:
        return f"ALTER TABLE {table} ADD COLUMN c{index} REAL DEFAULT {index}"
    if kind == 1:
        table_names[table_names.index(table)] = f"t{index}"
        return f"ALTER TABLE {table} RENAME TO t{index}"
    if kind == 2:
        return "VACUUM"
    if kind < 6:
        return f"DELETE FROM {table} WHERE {condition}"
    if kind < 11:
        return f"UPDATE {table} SET flag = {generator.randint(2, 99)} WHERE {condition}"
    return (f"WITH RECURSIVE n(k) AS (SELECT {generator.randrange(60)} UNION ALL SELECT k + 1 "
            f"FROM n LIMIT {generator.randint(1, 20)}) REPLACE INTO {table}(k, body, flag) "
            f"SELECT k, randomblob({generator.choice([5, 500, 12000])}), 2 FROM n")


@pytest.mark.parametrize("seed", range(2))
def test_copy_from_feed_equals_export(node: Node, name: str, seed: int, tmp_path: Path) -> None:
    """The commits cause flushes and uploads, so the feed reads the archive too."""
    generator = random.Random(seed)
    node.run_sql(name, "CREATE TABLE a(k INTEGER PRIMARY KEY, body, flag)",
                 "CREATE TABLE b(k TEXT PRIMARY KEY, body, flag)", "CREATE TABLE c(k, body, flag)",
                 "CREATE TABLE d(body, k PRIMARY KEY, flag) WITHOUT ROWID")
    first_version = get_version(node, name)
    table_names = list("abcd")
    copy = FeedCopy()
    for index in range(80):
        node.run_sql(name, create_random_statement(generator, table_names, index))
        if index == 20:
            node.call_admin("POST", f"{name}/restore?version={first_version}")
            table_names = list("abcd")
        if index == 50:
            node.call_admin("POST", f"{name}/compact")
        if generator.randrange(8) == 0 or index == 79:
            copy.apply_changes(read_changes(node, name, f"since={copy.version}"))
    late_copy = FeedCopy()
    late_copy.apply_changes(read_changes(node, name, "since=0"))
    path = tmp_path / "export.db"
    path.write_bytes(node.send_request("GET", f"/admin/databases/{name}/file").body)
    with closing(sqlite3.connect(path)) as exported:
        assert read_tables(copy.connection) == read_tables(exported)
        assert read_tables(late_copy.connection) == read_tables(exported)


def test_followers_on_any_node_end_with_their_token(cluster: Cluster) -> None:
    cluster.environment |= TOKEN_ENVIRONMENT
    nodes = cluster.start_nodes(2, "--allow-origin", "https://app.example")
    nodes[0].create_database("acme", "CREATE TABLE items(a); CREATE TABLE secrets(a)")
    token = create_token(cluster, "acme", "--read-table", "items")
    for path in ("acme/changes?since=0&tables=secrets", "other/changes?since=0"):
        assert nodes[0].send_request("GET", f"/db/{path}", token=token).status == 403
    assert b"secrets" not in nodes[0].send_request("GET", "/db/acme/changes?since=0",
                                                   token=token).body
    responses = []
    for node in nodes:
        connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=60)
        connection.request("GET", "/db/acme/changes?since=now&follow=true", headers={
            "Authorization": f"Bearer {token}", "Origin": "https://app.example"})
        responses.append(connection.getresponse())
        assert responses[-1].headers["Access-Control-Allow-Origin"] == "https://app.example"
    for value in range(2):
        nodes[0].run_sql("acme", "INSERT INTO secrets VALUES (0)",
                         f"INSERT INTO items VALUES ({value})")
        for response in responses:
            assert json.loads(response.readline())["after"] == {"a": value}

    nodes[0].call_admin("POST", "acme/revoke")
    nodes[0].run_sql("acme", "INSERT INTO items VALUES (2)")
    for response in responses:
        assert response.read().strip() == b""
    wait_until(lambda: nodes[1].send_request("GET", "/db/acme/changes?since=0",
                                             token=token).status == 401)


def test_drain_ends_only_followers(cluster: Cluster) -> None:
    node = cluster.start_node("--drain-time", "60s")
    node.create_database("acme", "CREATE TABLE items(value); INSERT INTO items VALUES ('saved')")
    with closing(http.client.HTTPConnection(node.url.removeprefix("http://"))) as connection:
        connection.request("GET", "/db/acme/changes?since=now&follow=true")
        follower = connection.getresponse()
        node.process.terminate()
        assert follower.read() == b""
    wait_until(lambda: not node.is_healthy())
    generation = node.send_request("GET", "/db/acme/info").parse_json()["current_generation"]
    for method, path in [("GET", "changes?since=0"), ("POST", "pull-updates"),
                         ("GET", f"sync/{generation}/1/129")]:
        response = node.send_request(method, f"/db/acme/{path}")
        assert response.status == 200 and b"saved" in response.body, path
    node.kill()
