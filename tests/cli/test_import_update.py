"""`import --update` makes a database equal to its file, and loses no write through Coldpage."""

import json
import os
import random
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any, Iterator

import pytest

from support.cluster import Cluster
from support.hrana import send_request
from support.processes import wait_until
from support.programs import Programs, create_sqlite_file

SCHEMA_SQL = """
    CREATE TABLE parent(id INTEGER PRIMARY KEY, body);
    CREATE TABLE item(id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parent, body);
    CREATE INDEX item_parent ON item(parent_id);"""
INSERT_SQL = "INSERT INTO item(parent_id, body) VALUES (1, 'new')"
COUNT_SQL = "SELECT count(*) FROM item"
SUMMARY_SQL = """SELECT count(*), sum(id * parent_id), sum(length(body)),
                        (SELECT group_concat(name) FROM pragma_table_info('item')) FROM item"""


def format_insert(row_count: int, body_bytes: int = 200) -> str:
    return f"""
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
        INSERT INTO item(parent_id, body) SELECT i * 7919 % 2000, randomblob({body_bytes}) FROM n;
        """


@pytest.fixture
def programs(build_directory: Path, store_environment: dict[str, str]) -> Programs:
    """The CLI, on the HTTP store of `cluster`."""
    return Programs(build_directory, store_environment)


@pytest.fixture
def delayed_programs(build_directory: Path, delayed_store_environment: dict[str, str]) -> Programs:
    return Programs(build_directory, delayed_store_environment)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    (tmp_path / "tenants").mkdir()
    return create_sqlite_file(tmp_path / "tenants" / "acme.db", SCHEMA_SQL + format_insert(1000))


@pytest.fixture
def connection(path: Path) -> Iterator[sqlite3.Connection]:
    with closing(sqlite3.connect(path, isolation_level=None)) as opened_connection:
        opened_connection.execute("PRAGMA synchronous=OFF")
        yield opened_connection


def run_update(programs: Programs, path: Path, *options: str, exit_code: int = 0) -> str:
    return programs.run_command("import", path, "acme", "--update", *options,
                                exit_code=exit_code).stderr


def call_rig(programs: Programs, method: str, resource: str, /, **body: Any) -> Any:
    url = f"{programs.environment['AWS_ENDPOINT_URL']}/_rig/{resource}"
    return send_request(method, url, json.dumps(body).encode() if body else None)


def read_rig_counter(programs: Programs, name: str) -> int:
    return int(call_rig(programs, "GET", "stats").parse_json()[name])


def dump_database(programs: Programs, directory: Path, *options: str) -> list[str]:
    programs.run_command("export", "acme", directory / "exported.db", "--force", *options)
    with closing(sqlite3.connect(directory / "exported.db")) as exported:
        assert exported.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return list(exported.iterdump())


def generate_change(generator: random.Random, step: int, journal_mode: str) -> str:
    selection = f"id % {generator.choice([2, 50, 400])} = {generator.randrange(2)}"
    return generator.choice([
        INSERT_SQL,
        format_insert(generator.randrange(1, 600)),
        format_insert(3, generator.randrange(30_000)),
        f"UPDATE item SET body = randomblob(length(body)) WHERE {selection}",
        f"UPDATE item SET parent_id = parent_id + 1 WHERE {selection}",
        f"DELETE FROM item WHERE {selection}",
        "DELETE FROM item WHERE id > (SELECT avg(id) FROM item); PRAGMA incremental_vacuum",
        f"ALTER TABLE item ADD COLUMN column_{step} DEFAULT {step}",
        f"DROP INDEX IF EXISTS computed; CREATE INDEX computed ON item(round(parent_id + {step}))",
        f"PRAGMA auto_vacuum={generator.randrange(3)}; VACUUM",
        f"PRAGMA journal_mode=DELETE; PRAGMA page_size={512 << generator.randrange(8)}; VACUUM;"
        f"PRAGMA journal_mode={journal_mode}",
        "PRAGMA wal_checkpoint(TRUNCATE)"])


@pytest.mark.parametrize("seed, journal_mode", enumerate(["DELETE", "WAL", "PERSIST"]))
def test_database_equals_file_after_random_changes(
        programs: Programs, cluster: Cluster, path: Path, connection: sqlite3.Connection,
        tmp_path: Path, seed: int, journal_mode: str) -> None:
    generator = random.Random(seed)
    client = cluster.start_node().connect("acme")
    connection.execute(f"PRAGMA journal_mode={journal_mode}")
    dumps_by_version = {}
    for step in range(20):
        connection.executescript(generate_change(generator, step, journal_mode))
        assert run_update(programs, path) == ""
        expected_dump = list(connection.iterdump())
        assert dump_database(programs, tmp_path) == expected_dump
        if generator.random() < 0.5:
            assert client.execute(SUMMARY_SQL) == connection.execute(SUMMARY_SQL).fetchall()
        if generator.random() < 0.25:
            dumps_by_version[programs.query_json("inspect", "acme")["version"]] = expected_dump
            programs.run_command(generator.choice(["compact", "gc"]), "acme")
    programs.run_command("verify", "acme")
    for version, expected_dump in dumps_by_version.items():
        assert dump_database(programs, tmp_path, "--at", str(version)) == expected_dump


def test_transfers_only_changes_and_keeps_two_rounds(
        delayed_programs: Programs, path: Path, connection: sqlite3.Connection) -> None:
    connection.executescript(format_insert(60_000)
                             + "INSERT INTO parent SELECT id, body FROM item LIMIT 2000")
    delayed_programs.run_command("import", path, "acme")
    delayed_programs.run_command("gc", "acme", "--reader-grace-period", "0s")
    for sql in (INSERT_SQL, "UPDATE item SET parent_id = 7 WHERE id % 2000 = 0"):
        connection.execute(sql)
        counters = {name: read_rig_counter(delayed_programs, name)
                    for name in ("bytes_sent", "bytes_received")}
        run_update(delayed_programs, path)
        for name, start_value in counters.items():
            assert read_rig_counter(delayed_programs, name) - start_value < (
                path.stat().st_size / (50 if name == "bytes_received" else 4))
        report = delayed_programs.run_command("explain", "acme", """
            SELECT length(item.body || parent.body) FROM parent JOIN item ON parent_id = parent.id
            WHERE parent.id IN (1, 7)""").stdout
        assert ": 2 rounds" in report, report


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_unchanged_file_gets_no_version(programs: Programs, path: Path, journal_mode: str,
                                        connection: sqlite3.Connection) -> None:
    connection.executescript(f"PRAGMA journal_mode={journal_mode}; {INSERT_SQL}")
    run_update(programs, path)
    expected_info = programs.query_json("inspect", "acme")
    connection.close()
    path.touch()
    assert "0 done, 1 skipped" in programs.run_command("import", path.parent, "--update").stderr
    assert programs.query_json("inspect", "acme") == expected_info


def test_change_with_same_size_and_modification_time(programs: Programs, path: Path,
                                                     connection: sqlite3.Connection) -> None:
    time.sleep(2.1)  # The metadata of a more recent file is not used.
    run_update(programs, path)
    status = path.stat()
    connection.execute("DELETE FROM item WHERE id = 1")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    time.sleep(2.1)
    run_update(programs, path)
    assert programs.run_sql("acme", COUNT_SQL) == "999"


@pytest.mark.parametrize("operation", ["write", "restore", "fork", "import", "recreate"])
def test_refuses_database_that_changed_through_coldpage(
        programs: Programs, path: Path, connection: sqlite3.Connection, tmp_path: Path,
        operation: str) -> None:
    other_path = create_sqlite_file(tmp_path / "other.db", SCHEMA_SQL)
    commands: dict[str, list[list[Any]]] = {
        "write": [["sql", "acme", "DELETE FROM item WHERE id = 500"], ["compact", "acme"]],
        "restore": [["snapshot", "acme", "first"], ["restore", "acme", "first"]],
        "fork": [["import", other_path, "other"], ["fork", "other", "acme", "--force"]],
        "import": [["import", other_path, "acme", "--force"]],
        "recreate": [["delete", "acme"], ["create", "acme"]]}
    run_update(programs, path)
    for command in commands[operation]:
        programs.run_command(*command)
    expected_dump = dump_database(programs, tmp_path)
    assert "--force" in run_update(programs, path, exit_code=1)
    assert dump_database(programs, tmp_path) == expected_dump
    run_update(programs, path, "--force")
    connection.execute(INSERT_SQL)
    run_update(programs, path)
    assert dump_database(programs, tmp_path) == list(connection.iterdump())


@pytest.mark.parametrize("options", [[], ["--purge"]], ids=["delete", "purge"])
def test_deleted_database_stays_deleted(programs: Programs, path: Path, options: list[str]) -> None:
    run_update(programs, path)
    programs.run_command("delete", "acme", *options)
    assert "has been deleted" in run_update(programs, path, exit_code=1)
    assert programs.run_command("list").stdout == ""
    run_update(programs, path, "--force")
    run_update(programs, path)
    assert programs.run_sql("acme", COUNT_SQL) == "1000"


def test_failed_first_import_resumes_after_cleanup(delayed_programs: Programs, path: Path) -> None:
    programs = delayed_programs
    rule = call_rig(programs, "POST", "faults", action="error", status=403, method="PUT",
                    key="*/objects/*").parse_json()
    try:
        run_update(programs, path, exit_code=1)
    finally:
        call_rig(programs, "DELETE", f"faults/{rule['id']}")
    time.sleep(2.1)  # The grace period, and the resolution of the store's clock.
    programs.run_command("gc", "acme", "--reader-grace-period", "1s")
    run_update(programs, path)
    assert programs.run_sql("acme", COUNT_SQL) == "1000"


@pytest.mark.parametrize("row_count", [300, 3000], ids=["commit", "replacement"])
def test_write_during_upload_is_not_lost(delayed_programs: Programs, path: Path, row_count: int,
                                         connection: sqlite3.Connection) -> None:
    run_update(delayed_programs, path)
    connection.executescript(format_insert(row_count))
    call_rig(delayed_programs, "POST", "faults", action="blackhole", method="PUT",
             key="*/objects/*")
    with ThreadPoolExecutor() as pool:
        update = pool.submit(run_update, delayed_programs, path, exit_code=1)
        wait_until(lambda: b'"hit_count":0' not in call_rig(delayed_programs, "GET", "faults").body)
        delayed_programs.run_sql("acme", "INSERT INTO item DEFAULT VALUES")
        call_rig(delayed_programs, "DELETE", "faults")
        assert "written through Coldpage" in update.result()
    assert delayed_programs.run_sql("acme", COUNT_SQL) == "1001"


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_file_is_not_locked_during_upload(delayed_programs: Programs, path: Path, journal_mode: str,
                                          connection: sqlite3.Connection) -> None:
    connection.executescript(f"PRAGMA journal_mode={journal_mode}; {INSERT_SQL};"
                             "PRAGMA busy_timeout=0")
    with ThreadPoolExecutor() as pool:
        update = pool.submit(run_update, delayed_programs, path)
        while not update.done():
            connection.execute(INSERT_SQL)
            time.sleep(0.1)
        assert update.result() == ""


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_stores_only_committed_versions(programs: Programs, path: Path, journal_mode: str,
                                        connection: sqlite3.Connection) -> None:
    def update_and_check() -> None:
        for _ in range(5):
            run_update(programs, path)
            assert programs.run_sql("acme", """PRAGMA integrity_check;
                SELECT count(DISTINCT parent_id), min(parent_id) >= 0 FROM item""") == "ok\n1|1"

    connection.executescript(f"""PRAGMA journal_mode={journal_mode}; PRAGMA cache_size=5;
        PRAGMA wal_autocheckpoint=100; {format_insert(3000)} UPDATE item SET parent_id = 0""")
    with ThreadPoolExecutor() as pool:
        updates = pool.submit(update_and_check)
        while not updates.done():
            connection.executescript("""UPDATE item SET parent_id = parent_id + 1;
                INSERT INTO item SELECT NULL, parent_id, randomblob(5000) FROM item LIMIT 1;
                BEGIN; UPDATE item SET parent_id = -1; ROLLBACK""")
            time.sleep(0.002)
        updates.result()


def test_node_reloads_schema_with_equal_cookie(programs: Programs, cluster: Cluster,
                                               tmp_path: Path) -> None:
    client = cluster.start_node().connect("acme")
    for index, (columns, encoding) in enumerate([("a, b", "UTF8"), ("b, a", "UTF8"),
                                                 ("a, b", "UTF16")]):
        run_update(programs, create_sqlite_file(tmp_path / f"{index}.db", f"""
            PRAGMA encoding={encoding}; CREATE TABLE t({columns});
            INSERT INTO t(a, b) VALUES ('a{index}', 'b')"""))
        assert client.execute("SELECT a FROM t") == [(f"a{index}",)]


def test_rebuilds_mismatched_index_in_each_update(programs: Programs, path: Path,
                                                  connection: sqlite3.Connection) -> None:
    run_update(programs, path)
    connection.executescript("""
        CREATE INDEX computed ON item(round(parent_id + 1)); PRAGMA writable_schema=ON;
        UPDATE sqlite_schema SET sql = replace(sql, '+ 1', '+ 2'); PRAGMA writable_schema=RESET""")
    for sql, is_rebuilt in ((INSERT_SQL, True), (INSERT_SQL, True), ("REINDEX computed", False)):
        connection.execute(sql)
        assert ("rebuilt index" in run_update(programs, path)) == is_rebuilt
        assert programs.run_sql("acme", "PRAGMA integrity_check") == "ok"


def test_refuses_empty_or_truncated_file(programs: Programs, path: Path) -> None:
    run_update(programs, path)
    for size, cause in ((8192, "truncated"), (0, "the file is empty")):
        os.truncate(path, size)
        assert cause in run_update(programs, path, "--force", exit_code=1)
    assert programs.run_sql("acme", COUNT_SQL) == "1000"


def test_ignores_outdated_page_checksums(build_directory: Path, path: Path, tmp_path: Path) -> None:
    programs = Programs(build_directory, {"COLDPAGE_STORE": f"file://{tmp_path}/store"})
    run_update(programs, path)
    [hint_path] = (tmp_path / "store").rglob("*checksums*")
    original_files = {file_path: file_path.read_bytes() for file_path in (path, hint_path)}
    run_update(programs, create_sqlite_file(path, "DELETE FROM item WHERE id = 500"))
    for file_path, content in original_files.items():
        file_path.write_bytes(content)
    run_update(programs, path)
    assert programs.run_sql("acme", f"{COUNT_SQL}; PRAGMA integrity_check") == "1000\nok"
