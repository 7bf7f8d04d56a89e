"""A statement must fail if SQLite absorbs a failed read, a refused allocation or an interrupt."""

import json
import math
import random
import sqlite3
import threading
import time
from contextlib import suppress
from typing import Any, ContextManager

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process
from support.hrana import HranaError, make_execute_request
from support.node_limits import MIB, make_series, run_concurrently
from support.streams import make_store_request

# With --no-hydration, a small database has absent pages, as a large one has by default.
RTREE_SCHEMA = """
    CREATE TABLE places(id INTEGER PRIMARY KEY, x REAL, y REAL);
    CREATE VIRTUAL TABLE place_index USING rtree(id, min_x, max_x, min_y, max_y);
    CREATE TRIGGER index_place AFTER INSERT ON places BEGIN
      INSERT INTO place_index VALUES (new.id, new.x, new.x, new.y, new.y);
    END;"""
OUTAGE_SECONDS = 70


def make_places_script(row_count: int) -> str:
    generator = random.Random(1)
    rows = (str((generator.uniform(0, 1000), generator.uniform(0, 1000))) for _ in range(row_count))
    return f"{RTREE_SCHEMA} INSERT INTO places(x, y) VALUES {','.join(rows)};"


def make_notes_script(row_count: int, expression: str) -> str:
    return f"""CREATE TABLE settings(value); CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
               {make_series(row_count)} INSERT INTO notes SELECT n, {expression} FROM series"""


def make_polygon(vertex_count: int, digit_count: int | None) -> str:
    angles = [2 * math.pi * index / vertex_count for index in [*range(vertex_count), 0]]
    return json.dumps([[round(999 * function(angle), digit_count)
                        for function in (math.cos, math.sin)] for angle in angles])


def refuse_reads(deployment: Deployment, database_name: str, **rule: Any) -> ContextManager[None]:
    return deployment.rig.inject_fault("error", method="GET", key=f"*-{database_name}/objects/*",
                                       **rule)


@pytest.mark.parametrize("rules", [
    pytest.param([{"status": 403, "count": count} for count in range(1, 7)], id="denied"),
    pytest.param([{"status": 503, "duration_seconds": seconds} for seconds in (35, 65)],
                 id="outage", marks=pytest.mark.slow)])
def test_rtree_read_error_loses_write(deployment: Deployment, rules: list[dict[str, int]]) -> None:
    path = deployment.create_file("tenant.db", make_places_script(20_000))
    for index in range(len(rules)):
        deployment.run_command("import", path, f"tenant{index}")
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--no-hydration")

    def check_insert(index: int) -> None:
        name = f"tenant{index}"
        node.run_sql(name, "INSERT INTO places VALUES (1000001, 100, 100)")
        request = make_execute_request("INSERT INTO places VALUES (?, 900, 900)", [1000002])
        with refuse_reads(deployment, name, **rules[index]):
            error_code = node.send_sql(name, request, timeout_seconds=150).error_code
        expected = {None: ["1|1"], "COMMIT_OUTCOME_UNKNOWN": ["0|0", "1|1"]}
        assert deployment.run_sql(name, """
            SELECT (SELECT count(*) FROM places WHERE id = 1000002),
                   (SELECT count(*) FROM place_index WHERE id = 1000002)
            """) in expected.get(error_code, ["0|0"])

    run_concurrently(check_insert, len(rules))


@pytest.mark.slow
def test_rtree_read_error_loses_write_in_batch(deployment: Deployment) -> None:
    database_count = 12
    count_sql = """
        SELECT (SELECT count(*) FROM notes), (SELECT count(*) FROM places WHERE id = 500001),
               (SELECT count(*) FROM place_index WHERE id = 500001)"""
    deployment.import_database("template", f"""
        CREATE TABLE notes(body); {RTREE_SCHEMA} {make_series(400_000)}
        INSERT INTO places SELECT n, n * 7919 % 10007, n * 104729 % 9973 FROM series""")
    node = deployment.start_node("--no-hydration", "--cache-size", "128MiB")
    for index in range(database_count):
        node.call_admin("POST", f"acme{index}/fork?source=template")
        node.run_sql(f"acme{index}", count_sql)

    def insert_place(index: int) -> str | None:
        insert_sql = f"INSERT INTO places VALUES (500001, {index * 811}, {9000 - index * 677})"
        transaction = ["BEGIN IMMEDIATE", "INSERT INTO notes VALUES (1)", insert_sql, "COMMIT"]
        steps = [
            {"stmt": {"sql": sql}, "condition": {"type": "ok", "step": step - 1} if step else None}
            for step, sql in enumerate(transaction if index % 2 else [insert_sql])]
        reply = node.send_sql(f"acme{index}", {"type": "batch", "batch": {"steps": steps}},
                              protocol_version=2, timeout_seconds=2 * OUTAGE_SECONDS)
        if reply.error:
            return reply.error_code
        errors = reply.body["results"][0]["response"]["result"]["step_errors"]
        return next((error["code"] for error in errors if error), None)

    with deployment.rig.inject_fault("error", OUTAGE_SECONDS, method="GET", key="*/objects/*"):
        error_codes = run_concurrently(insert_place, database_count)
    for index, error_code in enumerate(error_codes):
        if error_code != "COMMIT_OUTCOME_UNKNOWN":
            expected_counts = (0, 0, 0) if error_code else (index % 2, 1, 1)
            assert node.run_sql(f"acme{index}", count_sql) == [expected_counts]


@pytest.mark.parametrize("access", ["write", "read"])
def test_rtree_read_error_splits_transaction(deployment: Deployment, access: str) -> None:
    search_sql = ("SELECT count(*) FROM place_index "
                  "WHERE min_x > {0} AND max_x < {0} + 2 AND min_y > {0} AND max_y < {0} + 2")
    path = deployment.create_file("tenant.db", make_places_script(20_000) + """
        CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER);
        INSERT INTO accounts VALUES (1, 100), (2, 100)""")
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--no-hydration")

    def check_transaction(index: int) -> None:
        name = f"tenant{index}"
        node.call_admin("PUT", f"{name}/file", path.read_bytes())
        node.run_sql(name, search_sql.format(100))
        stream = node.open_stream(name)
        if access == "write":
            stream.run_sql("BEGIN IMMEDIATE", "UPDATE accounts SET balance = 70 WHERE id = 1")
        else:
            stream.run_sql("BEGIN TRANSACTION READONLY", "SELECT * FROM accounts WHERE id = 1")
        with suppress(HranaError):
            with refuse_reads(deployment, name, status=403, count=index + 1):
                stream.run_sql(search_sql.format(900))
            if access == "write":
                stream.run_each("UPDATE accounts SET balance = 130 WHERE id = 2", "COMMIT")
            else:
                node.run_sql(name, "UPDATE accounts SET balance = iif(id = 1, 70, 130)")
                assert stream.run_sql("SELECT balance FROM accounts WHERE id = 2") == [(100,)]
        assert deployment.run_sql(name, "SELECT sum(balance) FROM accounts") == "200"

    run_concurrently(check_transaction, 10)


@pytest.mark.load
def test_cancelled_rtree_write_commits(deployment: Deployment) -> None:
    deployment.restart_rig("--delay-ms", "5", "8")
    deployment.import_database("template", f"""
        CREATE TABLE documents(revision, body); {make_places_script(60_000)}
        {make_series(2560)} INSERT INTO documents SELECT 2, zeroblob(3500) FROM series""")
    node = deployment.start_node("--no-hydration", "--cache-size", "128MiB")
    generator = random.Random(2)
    insert_sql = "INSERT INTO places(x, y) VALUES (500, 800), (900, 300)"
    for index in range(80):
        name, stop_delay = f"tenant{index}", generator.uniform(0.002, 0.005)
        deployment.run_command("fork", "template", name)
        stream = node.open_stream(name)
        # The rollback of this UPDATE takes longer than one store request.
        for sql in ("BEGIN IMMEDIATE", "UPDATE documents SET revision = 3",
                    "INSERT INTO places(x, y) VALUES (100, 100)"):
            stream.run_sql(sql)
        try:
            if index % 2:
                timer = threading.Timer(stop_delay, node.cancel_queries)
                timer.start()
                stream.send_sql(insert_sql)
                timer.join()
            else:
                stream.send_sql(insert_sql, timeout_seconds=stop_delay)
            stream.send_sql("ROLLBACK")
        except TimeoutError:
            time.sleep(0.2)
        assert deployment.run_sql(name, """
            SELECT (SELECT count(*) FROM places WHERE id > 60000),
                   (SELECT count(*) FROM place_index WHERE +id > 60000)""") == "0|0"


@pytest.mark.load
def test_memory_limit_stores_null(deployment: Deployment) -> None:
    node = deployment.start_node("--memory-limit", "512MiB")
    deployment.create_database("acme", "CREATE TABLE shapes(polygon); CREATE TABLE areas(area);"
                                       f"INSERT INTO shapes VALUES ('{make_polygon(60_000, 3)}')")
    # The blob uses most of the stream's 64 MiB during geopoly_area. A number sorts before a blob.
    for blob_size in range(56 * MIB, 64 * MIB, MIB // 4):
        node.send_sql("acme", f"INSERT INTO areas SELECT min(randomblob({blob_size}), "
                              "geopoly_area(polygon)) FROM shapes")
    assert deployment.run_sql("acme", "SELECT count(*) FROM areas WHERE area IS NULL") == "0"


def test_overload_wrong_answer(deployment: Deployment) -> None:
    node = deployment.start_node("--memory-limit", "256MiB")
    node.create_database("acme", f"""
        CREATE VIRTUAL TABLE regions USING geopoly(name);
        INSERT INTO regions VALUES (geopoly_regular(0, 0, 50, 4), 'center');
        CREATE TABLE searches AS SELECT '{make_polygon(20_000, None)}' AS outline""")
    expected_rows = {sql: node.run_sql("acme", sql) for sql in (
        "SELECT name FROM regions, searches WHERE geopoly_overlap(_shape, outline)",
        "SELECT round(geopoly_area(outline)) FROM searches")}
    # Held streams with stored SQL fill the memory share of the database.
    for byte_count in [MIB] * 43 + [MIB // 16] * 160:
        node.open_stream("acme").send_sql(make_store_request(" " * byte_count))
        for sql, rows in expected_rows.items():
            with suppress(HranaError):
                assert node.run_sql("acme", sql) == rows


@pytest.mark.slow
def test_integrity_check_store_error(deployment: Deployment) -> None:
    deployment.import_database("acme", make_notes_script(20_000, "randomblob(1000)"))
    node = deployment.start_node("--no-hydration")
    node.run_sql("acme", "SELECT * FROM settings")
    with refuse_reads(deployment, "acme", duration_seconds=OUTAGE_SECONDS), suppress(HranaError):
        assert node.run_sql("acme", "PRAGMA integrity_check", protocol_version=2,
                            timeout_seconds=2 * OUTAGE_SECONDS) == [("ok",)]
    assert node.run_sql("acme", "PRAGMA integrity_check") == [("ok",)]


@pytest.mark.slow
def test_integrity_check_reports_outage(deployment: Deployment) -> None:
    deployment.import_database("acme", make_notes_script(30_000, "randomblob(1000)"))
    deployment.rig.set_profile("reference")
    stream = deployment.start_node("--no-hydration").open_stream("acme")
    stream.run_sql("BEGIN", "SELECT id FROM notes LIMIT 1")
    with deployment.rig.inject_fault("error", OUTAGE_SECONDS):
        reply = stream.send_sql("PRAGMA integrity_check", timeout_seconds=2 * OUTAGE_SECONDS)
    assert reply.error or reply.get_rows() == [("ok",)]


def test_integrity_check_reports_read_error(deployment: Deployment) -> None:
    path = deployment.create_file("tenant.db", make_notes_script(5000, "hex(randomblob(40))"))
    deployment.rig.set_profile("reference")
    node = deployment.start_node("--no-hydration")

    def check_integrity(index: int) -> None:
        name = f"tenant{index}"
        deployment.run_command("import", path, name)
        with refuse_reads(deployment, name, status=403, count=2 << index), suppress(HranaError):
            assert node.run_sql(name, "PRAGMA integrity_check") == [("ok",)]

    run_concurrently(check_integrity, 5)


@run_in_host_process
def test_serialize_returns_zero_pages(deployment: Deployment) -> None:
    deployment.import_database("acme", make_notes_script(30_000, "randomblob(500)"))
    connection = open_database("acme", "&hydration=off&prefetch=off")
    with refuse_reads(deployment, "acme", status=403, count=1), suppress(sqlite3.Error):
        image = connection.serialize()
        zero_page_count = sum(image[offset:offset + 4096] == bytes(4096)
                              for offset in range(0, len(image), 4096))
        assert zero_page_count == 0
