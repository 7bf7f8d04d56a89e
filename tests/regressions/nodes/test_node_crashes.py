"""No SQL of a tenant may end a node."""

import http.client
import random
import sqlite3
import struct
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import HranaError, make_execute_request
from support.javascript import find_vector_extension, needs_npm_packages
from support.node_limits import MIB, run_concurrently
from support.processes import poll_until
from support.streams import make_store_request
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token


@contextmanager
def expect_no_crash(*nodes: Node) -> Iterator[None]:
    try:
        yield
    except (OSError, http.client.HTTPException) as error:
        raise AssertionError(f"no reply: {error!r}") from error
    poll_until(lambda: not all(node.is_running() for node in nodes), 1)
    assert [node.process.poll() for node in nodes] == [None] * len(nodes)


@pytest.mark.parametrize("statements", [
    pytest.param(["SELECT * FROM notes, fts5"], id="missing_table"),
    pytest.param(["CREATE VIRTUAL TABLE temp.fts5 USING fts5(body)", "DROP TABLE temp.fts5"],
                 id="temporary_table")])
def test_planner_frees_fts5_module(deployment: Deployment, statements: list[str]) -> None:
    deployment.import_database("acme", """
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);
        CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('hello world')""")
    deployment.rig.set_profile("reference")
    statements = ["SELECT rowid FROM search WHERE search MATCH 'hello'", *statements]
    exit_code = deployment.try_command("sql", "acme", "; ".join(statements)).returncode
    node = deployment.start_node()
    with expect_no_crash(node):
        node.send_sql("acme", *statements)
    assert exit_code >= 0


@pytest.mark.load
def test_cache_size_overload_crash(deployment: Deployment) -> None:
    generator = random.Random(1)

    def make_query() -> str:
        columns = [f"id + {generator.randrange(10**6)}" for _ in range(generator.randint(1, 20))]
        body = "x" * generator.randrange(6000)
        return f"SELECT {', '.join(columns)} FROM notes WHERE body = '{body}'"

    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node("--memory-limit", "256MiB")
    node.create_database("acme", "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)")
    token = sign_database_token("acme", "ro")
    # Held streams with stored SQL fill the memory share of the database.
    for byte_count in [MIB] * 100 + [MIB // 16] * 100:
        node.open_stream("acme", token).send_sql(make_store_request(" " * byte_count))
    with expect_no_crash(node):
        for _ in range(1000):
            pairs = [(make_query(), "PRAGMA cache_size = 500") for _ in range(50)]
            node.send_sql("acme", *(sql for pair in pairs for sql in pair), token=token)


def test_fts4_query_crash(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    nodes = deployment.start_nodes(3)
    nodes[0].create_database("acme", f"""
        CREATE VIRTUAL TABLE notes USING fts4(body);
        INSERT INTO notes VALUES ('file{"0" * 4000} file{"0" * 12000}');
        INSERT INTO notes VALUES ('bill bill sent to a client today')""")
    search_sql = ("SELECT matchinfo(notes) FROM notes WHERE notes MATCH "
                  "'(bill NOT (sent NEAR sent)) AND ((today NEAR sent) AND bill)'")
    with expect_no_crash(*nodes):
        for row_limit in (10, 10, 11, 12):
            nodes[0].send_sql("acme", f"{search_sql} LIMIT {row_limit}",
                              token=sign_database_token("acme", "ro"))


@needs_npm_packages
@pytest.mark.load
def test_vector_search_overload_crash(deployment: Deployment, tmp_path: Path) -> None:
    generator = random.Random(1)
    vectors = [struct.pack("3072f", *(generator.random() for _ in range(3072)))
               for _ in range(1000)]
    with closing(sqlite3.connect(tmp_path / "passages.db")) as connection, connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(find_vector_extension()))
        connection.execute("CREATE VIRTUAL TABLE passages USING vec0(embedding float[3072])")
        connection.executemany("INSERT INTO passages(rowid, embedding) VALUES (?, ?)",
                               enumerate(vectors, 1))
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--load-extension", find_vector_extension())

    def check_search(index: int) -> None:
        request = make_execute_request(
            "SELECT rowid FROM passages WHERE embedding MATCH ? AND k = 1", [vectors[index]])
        with suppress(HranaError):
            assert node.run_sql(name, request) == [(index + 1,)]

    for name in (f"tenant{index}" for index in range(6)):
        deployment.run_command("import", tmp_path / "passages.db", name)
        with expect_no_crash(node):
            run_concurrently(check_search, 64)


@needs_npm_packages
def test_vector_table_rename_crash(deployment: Deployment) -> None:
    node = deployment.start_node("--load-extension", find_vector_extension())
    node.create_database("acme", "CREATE VIRTUAL TABLE drafts USING vec0(embedding float[2]);"
                                 "INSERT INTO drafts(rowid, embedding) VALUES (1, '[3, 4]')")
    error = node.send_sql("acme", "ALTER TABLE drafts RENAME TO vectors").error
    table_name = "drafts" if error else "vectors"
    with expect_no_crash(node):
        node.send_sql("acme", f"SELECT rowid FROM {table_name} WHERE rowid = 1")
