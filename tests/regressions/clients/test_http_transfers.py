"""Request framing, dumps, slow downloads and disconnects."""

import http.client
import sqlite3
import time
from contextlib import suppress
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.node_limits import make_series
from support.processes import measure_seconds, repeat_for
from support.sockets import WebSocketStream, encode_request, start_request
from support.streams import CLOSE_REQUEST, encode_pipeline, make_sequence_request

PIPELINE_PATH = "/db/acme/v3/pipeline"


@pytest.mark.parametrize("coding", ["gzip", "identity", "chunked, gzip"],
                         ids=["gzip", "identity", "chunked_gzip"])
def test_unknown_transfer_coding_runs_body(deployment: Deployment, coding: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE notes(body)")
    body = encode_request("POST", PIPELINE_PATH, encode_pipeline("INSERT INTO notes VALUES (1)"))
    with start_request(node, encode_request(
            "POST", PIPELINE_PATH, body, framing_field=f"Transfer-Encoding: {coding}")) as client:
        time.sleep(1)
        assert client.recv(65536).count(b"HTTP/1.1 ") == 1
    assert node.run_sql("acme", "SELECT body FROM notes") == []


def test_dump_sqlite_sequence(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme")
    directory = deployment.write_files("migrations", {"0001_notes.sql": "CREATE TABLE notes(id);"})
    deployment.run_command("sql", "--all", "--migrations", directory)
    node.run_sql("acme", "INSERT INTO notes VALUES (1)")
    connection = sqlite3.connect(":memory:")
    try:
        connection.executescript(node.send_request("GET", "/db/acme/dump").body.decode())
    except sqlite3.Error as error:
        raise AssertionError(f"the dump does not load: {error}") from error
    assert connection.execute("SELECT id FROM notes").fetchall() == [(1,)]


def test_dump_after_migration(deployment: Deployment, tmp_path: Path) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(id); INSERT INTO notes VALUES (1)")
    deployment.run_sql("--all", "ALTER TABLE notes ADD COLUMN pinned")
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    deployment.run_process(["sqlite3", tmp_path / "copy.db"], dump)
    deployment.create_database("copy", dump)
    assert deployment.run_sql("copy", "SELECT id FROM notes") == "1"


@pytest.mark.slow
def test_steady_download_truncated(deployment: Deployment) -> None:
    """The client reads at 100 kB/s for 25 s."""
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE files AS SELECT randomblob(8000000)")
    body = encode_pipeline("SELECT * FROM files", CLOSE_REQUEST)
    with start_request(node, encode_request("POST", PIPELINE_PATH, body)) as connection:
        response = http.client.HTTPResponse(connection)
        response.begin()
        byte_count = sum(len(response.read(5000)) for _ in repeat_for(25, 0.05))
        while chunk := response.read(5000):
            byte_count += len(chunk)
    assert byte_count == int(response.headers["Content-Length"]) > 8_000_000


@pytest.mark.slow
def test_slow_dump_blocks_shutdown(deployment: Deployment) -> None:
    """The client reads the dump of one 20 MB blob at 300 kB/s."""
    node = deployment.start_node("--query-timeout", "5s", "--drain-timeout", "2s")
    deployment.create_database("acme", "CREATE TABLE files AS SELECT zeroblob(20000000)")
    with start_request(node, encode_request("GET", "/db/acme/dump")) as connection:
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        node.process.terminate()
        for _ in repeat_for(30, 0.1):
            if not node.is_running():
                break
            with suppress(ConnectionError):
                connection.recv(30_000)
        assert node.process.poll() == 0


@pytest.mark.load
def test_forwarded_disconnect_commits(deployment: Deployment) -> None:
    def make_slow_query(row_count: float) -> str:
        return f"{make_series(int(row_count))} SELECT count(*) FROM series"

    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE events(time REAL)")
    rows_per_second = 3e6 / measure_seconds(owner.run_sql, name, make_slow_query(3e6))
    for query_seconds in (1.4, 1.8, 2.2):
        stream = WebSocketStream(entry_node, name)
        stream.send_request(make_sequence_request(f"""
            BEGIN; {make_slow_query(query_seconds * rows_per_second)};
            INSERT INTO events VALUES (unixepoch('subsec')); COMMIT"""))
        time.sleep(0.1)
        stream.close()
        stop_deadline = time.time() + 1
        time.sleep(4)
        assert owner.run_sql(name, f"SELECT * FROM events WHERE time > {stop_deadline}") == []
