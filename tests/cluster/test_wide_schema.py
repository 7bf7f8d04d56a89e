"""Cold queries on a database with many tables, whose boot segment has parts."""

import re
import sqlite3
from contextlib import closing
from typing import Iterator

import pytest

from support.deployment import Deployment
from support.index_preload import WAKE_DELAY_RULE
from support.node_limits import make_series
from support.processes import wait_until

TABLE_COUNT = 100
PART_KEY_FRAGMENT = "/sections/boot."
# The keys do not compress, so each table has a join index section of several kilobytes.
WIDE_SCRIPT = "".join(
    f"CREATE TABLE t{index}(id INTEGER PRIMARY KEY, code UNIQUE, body); {make_series(900)} "
    f"INSERT INTO t{index} SELECT n, (n * {2654435761 + 7919 * index} % 2147483647) * "
    "(n * 40503 % 65521) + n, zeroblob(100) FROM series;" for index in range(TABLE_COUNT)) + f"""
    CREATE TABLE tiny AS SELECT code FROM t0 LIMIT 100;
    CREATE VIEW pairs AS SELECT t1.id, t2.code FROM t1 JOIN t2 USING (id);
    CREATE TRIGGER copy_code AFTER UPDATE ON t3 BEGIN
        UPDATE t4 SET body = new.code WHERE id = new.id; END;
    CREATE VIRTUAL TABLE words USING fts5(body);
    {make_series(2000)} INSERT INTO words SELECT 'word' || (n % 97) FROM series;
    CREATE VIRTUAL TABLE intervals USING rtree(id, low, high);
    {make_series(2000)} INSERT INTO intervals SELECT n, n, n + 5 FROM series;"""
STATEMENTS = [
    "SELECT * FROM t7 JOIN t8 USING (id) WHERE id = 500",
    "SELECT * FROM pairs WHERE id = 400",
    "UPDATE t3 SET body = 'changed' WHERE id % 100 = 0",
    "SELECT * FROM t4 WHERE id % 100 = 0",
    "SELECT rowid FROM words WHERE words MATCH 'word5' ORDER BY 1",
    "SELECT id FROM intervals WHERE low > 700 AND high < 720 ORDER BY 1",
    "DROP TABLE t9",
    "CREATE TABLE copied AS SELECT * FROM t10",
    "ALTER TABLE t11 RENAME TO renamed",
    "SELECT * FROM copied JOIN renamed USING (id) ORDER BY id",
    "PRAGMA integrity_check"]


class WideDatabase:
    """The database "wide" on a node that reads only what a statement needs, and its local copy."""

    def __init__(self, deployment: Deployment) -> None:
        self.rig = deployment.rig
        self.local = sqlite3.connect(deployment.import_database("wide", WIDE_SCRIPT),
                                     isolation_level=None)
        self.node = deployment.start_node("--no-hydration")
        self.client = self.node.connect("wide")

    def close(self) -> None:
        self.local.close()

    def compare_cold_statement(self, sql: str) -> None:
        assert self.node.send_request("POST", "/admin/caches/drop").status == 200
        assert self.client.execute(sql) == self.local.execute(sql).fetchall(), sql

    def measure_cold_statement(self, sql: str) -> dict[str, int]:
        """Returns the counts of the header Server-Timing."""
        assert self.node.send_request("POST", "/admin/caches/drop").status == 200
        with self.rig.inject_fault("delay", delay_ms=WAKE_DELAY_RULE["delay_ms"]):
            assert self.client.execute(sql) == self.local.execute(sql).fetchall(), sql
        return {name: int(count) for name, count in
                re.findall(r"(\w+);desc=(\d+)", self.client.last_headers["Server-Timing"])}

    def count_received_bytes(self) -> float:
        return self.node.read_metric("coldpage_store_received_bytes_total")

    def count_part_bytes(self) -> int:
        return sum(self.rig.list_objects(PART_KEY_FRAGMENT).values())


@pytest.fixture
def database(deployment: Deployment) -> Iterator[WideDatabase]:
    with closing(WideDatabase(deployment)) as created_database:
        yield created_database


@pytest.mark.parametrize("hint_fragment", ["", PART_KEY_FRAGMENT, "/sections/", "/boot"],
                         ids=["all_hints", "no_parts", "no_sections", "no_boot_hint"])
def test_cold_answers_equal_those_of_a_local_file(database: WideDatabase,
                                                  hint_fragment: str) -> None:
    assert database.count_part_bytes() > 0
    if hint_fragment:
        database.rig.delete_objects(hint_fragment)
    for sql in STATEMENTS:
        database.compare_cold_statement(sql)


def test_wake_reads_a_fraction_of_the_parts(database: WideDatabase) -> None:
    first_byte_count = database.count_received_bytes()
    counts = database.measure_cold_statement(STATEMENTS[0])
    assert counts["rounds"] == 2
    # This also runs the database's idle work.
    assert database.node.send_request("POST", "/admin/caches/drop").status == 200
    byte_count = database.count_received_bytes() - first_byte_count
    assert 0 < counts["bytes"] <= byte_count < database.count_part_bytes() / 4


def test_renamed_table_moves_to_the_part_of_its_name(database: WideDatabase) -> None:
    part_sizes = database.rig.list_objects(PART_KEY_FRAGMENT)
    database.compare_cold_statement("ALTER TABLE t11 RENAME TO renamed")
    wait_until(lambda: database.rig.list_objects(PART_KEY_FRAGMENT) != part_sizes)
    counts = database.measure_cold_statement("SELECT * FROM renamed WHERE id = 500")
    assert counts["rounds"] == 2
    assert counts["bytes"] < database.count_part_bytes() / 4


@pytest.mark.parametrize("script", [
    "CREATE TABLE staged AS SELECT {run}; DROP TABLE tiny; ALTER TABLE staged RENAME TO tiny",
    "BEGIN; DROP TABLE IF EXISTS run{run}; CREATE TABLE run{next_run} AS SELECT {run}; COMMIT"],
    ids=["renamed", "numbered"])
def test_job_that_replaces_a_table_causes_no_compaction(database: WideDatabase,
                                                        script: str) -> None:
    for run in range(3):
        database.client.execute_script(script.format(run=run, next_run=run + 1))
        # This waits for the due compactions.
        assert database.node.send_request("POST", "/admin/caches/drop").status == 200
    assert database.node.read_metric("coldpage_compactions_total") == 0


def test_table_on_the_pages_of_a_dropped_one_needs_no_other_part(database: WideDatabase) -> None:
    for sql in ["DROP TABLE tiny", "CREATE TABLE created(name)", "INSERT INTO created VALUES (1)"]:
        database.compare_cold_statement(sql)
    assert database.measure_cold_statement("SELECT * FROM created")["rounds"] == 1


def test_import_waits_for_the_format_of_the_store(deployment: Deployment) -> None:
    deployment.create_database("first")
    with deployment.rig.inject_fault("delay", delay_ms=1000, key="*/format"):
        deployment.import_database("wide", WIDE_SCRIPT)
    assert deployment.rig.list_objects(PART_KEY_FRAGMENT)


def test_purge_deletes_the_parts(deployment: Deployment) -> None:
    deployment.import_database("wide", WIDE_SCRIPT)
    assert deployment.rig.list_objects(PART_KEY_FRAGMENT)
    deployment.run_command("delete", "wide", "--purge")
    assert not deployment.rig.list_objects("/sections/")
