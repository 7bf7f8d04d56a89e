"""Clocks, maintenance and size limits must not leave a database unwritable."""

import http.client
import random
import string
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import pairwise

import pytest

from support.deployment import Deployment
from support.node_limits import make_series, run_concurrently
from support.processes import repeat_for
from support.streams import CLOSE_REQUEST, encode_pipeline

MAX_KEY_COUNT = 65_536


@pytest.mark.slow
def test_fast_clock_blocks_idempotency_keys(deployment: Deployment) -> None:
    client_count, write_sql = 64, "UPDATE counter SET value = value + 1"
    body = encode_pipeline(write_sql, CLOSE_REQUEST)
    node = deployment.start_node(command_prefix=deployment.make_clock_prefix(365 * 86_400))
    node.create_database("acme", "CREATE TABLE counter AS SELECT 0 AS value")

    def send_keyed_writes(client_index: int) -> None:
        with closing(http.client.HTTPConnection(node.address, timeout=60)) as connection:
            for index in range(MAX_KEY_COUNT // client_count + 16):
                connection.request("POST", "/db/acme/v3/pipeline", body,
                                   {"Idempotency-Key": f"{client_index}-{index}"})
                connection.getresponse().read()

    run_concurrently(send_keyed_writes, client_count)
    node.terminate()
    node = deployment.start_node(node_id=node.node_id)
    node.run_sql("acme", write_sql)
    time.sleep(120 + 30 + 10)  # The minimum retention of a key and of a request id, and a margin.
    assert node.send_sql("acme", write_sql, idempotency_key="new").error_code is None


@pytest.mark.slow
def test_slow_clock_stops_writes(deployment: Deployment) -> None:
    """A flush adds a grace period every half --reader-grace-period, up to a limit of 256."""
    node = deployment.start_node("--reader-grace-period", "100ms",
                                 command_prefix=deployment.make_clock_prefix(-2 * 86_400))
    node.create_database("acme", "CREATE TABLE items(id INTEGER PRIMARY KEY, data)")
    for _ in repeat_for(55, 0.05):
        # A failing flush can upload gigabytes a minute, so the test ends at the first sign of it.
        assert node.send_sql("acme", "REPLACE INTO items VALUES (1, randomblob(40000))",
                             timeout_seconds=10).error is None
        assert deployment.rig.call_api("GET", "stats")["stored_bytes"] < 2**30


@pytest.mark.load
@pytest.mark.parametrize("row_bytes", [4000, 300_000])
def test_extension_compaction_starves(deployment: Deployment, row_bytes: int) -> None:
    """A flush is due above 32 KiB of log, and a compaction above 64 delta objects."""
    deployment.restart_rig("--delay-ms", "10", "20")
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    program = f"""
        import time
        connection, deadline = connect("acme", timeout=20), time.monotonic() + 30
        for _ in range(2000):
            if time.monotonic() < deadline:
                connection.execute("INSERT INTO notes VALUES (randomblob({row_bytes}))")"""
    with ThreadPoolExecutor() as executor:
        results = executor.map(deployment.run_python, [program] * 3)
        reports = [deployment.query_json("inspect", "acme") for _ in repeat_for(30, 4.7)]
        list(results)
    if row_bytes == 4000:
        assert max(report["manifest_bytes"] for report in reports) // 1024 <= 512
    else:
        assert max(sum(role["object_count"] for role in report["roles"] if role["role"] == "delta")
                   for report in reports) <= 128


@pytest.mark.load
def test_compaction_stalls_commits(deployment: Deployment) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE events(body); CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
        {make_series(200_000)} INSERT INTO notes SELECT n, randomblob(3900) FROM series""").unlink()
    deployment.rig.set_profile("reference")
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO events VALUES (1)")
    node.run_sql("acme", "UPDATE notes SET body = randomblob(3900) WHERE id % 3 = 0")
    commit_times = [time.monotonic()]

    def write_rows(_: int) -> None:
        while time.monotonic() < commit_times[0] + 20:
            if not node.send_sql("acme", "INSERT INTO events VALUES (randomblob(12000))").error:
                commit_times.append(time.monotonic())

    run_concurrently(write_rows, 32)
    commit_times.append(time.monotonic())
    assert max(later - earlier for earlier, later in pairwise(sorted(commit_times))) <= 3


@pytest.mark.slow
def test_cleanup_fences_running_script(deployment: Deployment) -> None:
    """The cleanup marker of a compaction becomes due while the script commits."""
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--reader-grace-period", "2s", "--cleanup-interval", "1s")
    deployment.create_database("acme", "CREATE TABLE items(value)")
    deployment.run_command("compact", "acme", "--reader-grace-period", "2s")
    deployment.run_command("sql", "acme", "-", input_text="INSERT INTO items VALUES (1);" * 20_000)
    assert node.run_sql("acme", "SELECT count(*) FROM items") == [(20_000,)]


@pytest.mark.parametrize("index_options, imported_count, word_count, max_size", [
    pytest.param(", prefix='2 3'", 2000, 120, "5MiB", id="imported"),
    pytest.param("", 0, 30, "1MiB", id="inserted")])
def test_size_limit_refuses_delete(deployment: Deployment, index_options: str, imported_count: int,
                                   word_count: int, max_size: str) -> None:
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 8)))
             if imported_count else generator.randbytes(4).hex() for _ in range(5000)]

    def make_insert() -> str:
        body = " ".join(generator.choices(words, k=word_count))
        return f"INSERT INTO notes(body) VALUES ('{body}');"

    deployment.import_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);
        CREATE VIRTUAL TABLE search
          USING fts5(body, content=notes, content_rowid=id{index_options});
        CREATE TRIGGER insert_note AFTER INSERT ON notes BEGIN
          INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
        CREATE TRIGGER delete_note AFTER DELETE ON notes BEGIN
          INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body); END;
        BEGIN; {"".join(make_insert() for _ in range(imported_count))} COMMIT""")
    deployment.run_command("configure", "acme", "--max-size", max_size)
    node = deployment.start_node()
    error_codes = (node.send_sql("acme", make_insert()).error_code for _ in range(10_000))
    assert next(filter(None, error_codes)) == "LIMIT_EXCEEDED"
    [(row_count,)] = node.run_sql("acme", "SELECT count(*) FROM notes")
    conditions = (["id = 7", "id % 10 = 0", "id <= 1000", "true"] if imported_count else
                  ["id = 1", *(f"id <= {row_count!r} / {divisor}" for divisor in (10, 4, 2))])
    for condition in conditions:
        assert node.send_sql("acme", f"DELETE FROM notes WHERE {condition}").error_code is None
