"""GET /db/NAME/dump."""

import http.client
import random
import sqlite3
import struct
import subprocess
from pathlib import Path
from typing import Any

from support.cluster import Cluster
from support.hrana import send_request
from support.javascript import SecuredCluster
from support.tokens import ADMIN_TOKEN, create_token

SCHEMA = """
    PRAGMA user_version = 7;
    CREATE TABLE sample(value);
    CREATE TABLE "odd ""name"";\n"("select" TEXT PRIMARY KEY, rowid, [it's]);
    INSERT INTO "odd ""name"";\n"(_rowid_, "select", rowid) VALUES (40, 'key', 'text');
    CREATE TABLE pair(a INTEGER PRIMARY KEY, b) WITHOUT ROWID;
    INSERT INTO pair VALUES (1, 2);
    CREATE TABLE computed(twice AS (id * 2), id INTEGER PRIMARY KEY AUTOINCREMENT,
                          parent REFERENCES computed, next AS (id + 1) STORED);
    INSERT INTO computed VALUES (1, 2), (2, 1), (9, NULL);
    DELETE FROM computed WHERE id = 9;
    CREATE TABLE note(body);
    CREATE VIRTUAL TABLE note_search USING fts5(body, content=note);
    CREATE TRIGGER note_insert AFTER INSERT ON note BEGIN
        INSERT INTO note_search(rowid, body) VALUES (new.rowid, new.body);
    END;
    INSERT INTO note(rowid, body) VALUES (5, 'red apple'), (70, 'green pear');
    CREATE VIRTUAL TABLE "old's" USING fts4(body);
    INSERT INTO "old's" VALUES ('blue plum');
    CREATE VIRTUAL TABLE box USING rtree(id, low, high);
    INSERT INTO box VALUES (1, 2, 3);
    CREATE INDEX note_body ON note(lower(body));
    ANALYZE note;
"""
VALUES = [None, -2 ** 63, 2 ** 63 - 1, 0.1, 1 / 3, -0.0, 2.0, 1e22, float("inf"), float("-inf"),
          "", "it's", "a\r\nb", "a\n.quit\ngo\n/\n;", "a\0b", "é😀", "'" * 100_000, b"", b"\0\xff",
          bytes(range(256)) * 1000]


def read_contents(path: Path) -> list[Any]:
    connection = sqlite3.connect(path)
    connection.text_factory = lambda text: ("text", text)
    queries = ["SELECT type, name FROM sqlite_schema WHERE name != 'sqlite_stat4' ORDER BY name",
               "PRAGMA user_version", "PRAGMA integrity_check",
               'SELECT _rowid_, * FROM "odd ""name"";\n"',
               "SELECT rowid, * FROM note_search('pear')", "SELECT * FROM box WHERE low < 5",
               """SELECT * FROM "old's" WHERE body MATCH 'plum'""",
               *(f"SELECT * FROM {name}" for name in (
                   "sample", "pair", "computed", "sqlite_sequence", "sqlite_stat1", "commented"))]
    return [[("real", struct.pack("d", value)) if isinstance(value, float) else value
             for value in row] for sql in queries for row in connection.execute(sql)]


def load_dump(dump: bytes, path: Path) -> Path:
    subprocess.run(["sqlite3", "-bail", path], input=dump, check=True)
    return path


def test_dump_reloads_through_every_node(cluster: Cluster, tmp_path: Path) -> None:
    source_path = tmp_path / "source.db"
    generator = random.Random(1)
    reals = [generator.random() * 10.0 ** generator.randint(-30, 30) for _ in range(1000)]
    with sqlite3.connect(source_path) as source:
        source.executescript(SCHEMA)
        source.execute("CREATE VIEW commented AS SELECT * FROM note_search('apple') -- comment")
        source.executemany("INSERT INTO sample VALUES (?)", [(value,) for value in VALUES + reals])
        source.execute("INSERT INTO sample VALUES (CAST(x'ff' AS TEXT))")
    secured = SecuredCluster(cluster)
    assert send_request("PUT", f"{secured.nodes[0].url}/admin/databases/imported/file",
                        source_path.read_bytes(), ADMIN_TOKEN,
                        ca_file=secured.ca_file).status == 200

    token = create_token(cluster, "imported", "--read-only")
    for node in secured.nodes:
        response = send_request("GET", f"{node.url}/db/imported/dump", token=token,
                                ca_file=secured.ca_file)
        assert response.status == 200, response.body
        assert read_contents(load_dump(response.body, tmp_path / f"{node.node_id}.db")) == (
            read_contents(source_path))
    statuses = [send_request("GET", f"{secured.nodes[0].url}/db/{name}/dump", token=token,
                             ca_file=secured.ca_file).status
                for name, token in [("imported", None), ("imported", secured.token),
                                    ("missing", ADMIN_TOKEN), ("..", ADMIN_TOKEN)]]
    assert statuses == [401, 403, 404, 400]


def test_dump_keeps_row_that_fails_its_check(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster.start_node()
    node.create_items_database("tenant").execute_script("""
        CREATE TABLE booking(start_time CHECK (start_time > CURRENT_TIMESTAMP));
        PRAGMA ignore_check_constraints=ON;
        INSERT INTO booking VALUES ('2020-01-01')""")
    dump = send_request("GET", f"{node.url}/db/tenant/dump").body
    reloaded = sqlite3.connect(load_dump(dump, tmp_path / "reloaded.db"))
    assert reloaded.execute("SELECT * FROM booking").fetchall() == [("2020-01-01",)]
    node.create_database("reloaded")
    node.connect("reloaded").execute_script(dump.decode())
    assert node.connect("reloaded").execute("SELECT * FROM booking") == [("2020-01-01",)]


def test_large_dump_has_one_version_and_blocks_no_query(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster.start_node("--threads", "1")
    client = node.create_items_database("tenant")
    client.execute_script("""
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 400)
        INSERT INTO items(name) SELECT zeroblob(100000) FROM series;
        CREATE TABLE marker AS SELECT 'before' AS value""")
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
    connection.request("GET", "/db/tenant/dump")
    response = connection.getresponse()
    client.execute("UPDATE marker SET value = 'after'")
    dump = response.read()
    assert len(dump) > 64 << 20
    reloaded = sqlite3.connect(load_dump(dump, tmp_path / "reloaded.db"))
    assert reloaded.execute("SELECT value, count(*) FROM marker, items").fetchall() == [
        ("before", 401)]
