"""The autocommit statements of one request or script share manifest writes."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, decode_rows, make_execute_request, send_request
from support.programs import Programs

INSERT_COUNT = 200
# A slow machine needs more writes, because each carries only the commits that are queued by then.
MAX_ROUND_COUNT = INSERT_COUNT // 4
INSERT_SQL = "INSERT INTO items(name) VALUES ('row') RETURNING id"


@pytest.fixture
def store_environment(delayed_store_environment: dict[str, str]) -> dict[str, str]:
    return delayed_store_environment


@pytest.fixture
def client(cluster: Cluster) -> HranaClient:
    return cluster.start_node().create_items_database("tenant")


@pytest.fixture
def programs(build_directory: Path, store_environment: dict[str, str]) -> Programs:
    created_programs = Programs(build_directory, store_environment)
    created_programs.run_command("create", "tenant")
    created_programs.run_sql("tenant", "CREATE TABLE items(id INTEGER PRIMARY KEY, name)")
    return created_programs


def get_round_count(client: HranaClient) -> int:
    return int(re.findall(r"rounds;desc=(\d+)", client.last_headers["Server-Timing"])[0])


def test_pipeline_shares_writes_and_keeps_each_outcome(client: HranaClient) -> None:
    inserts = [make_execute_request(INSERT_SQL)] * (INSERT_COUNT // 2)
    conflict = make_execute_request("INSERT INTO items VALUES (2, 'conflict')")
    results = client.send_pipeline([*inserts, conflict, *inserts])
    assert get_round_count(client) <= MAX_ROUND_COUNT
    assert results.pop(len(inserts))["error"]["code"] == "SQLITE_CONSTRAINT"
    assert [decode_rows(result["response"]["result"]) for result in results] == [
        [(row_id,)] for row_id in range(2, INSERT_COUNT + 2)]


def test_server_timing_counts_commit_of_interactive_transaction(client: HranaClient) -> None:
    for sql in ("BEGIN IMMEDIATE", INSERT_SQL, "COMMIT"):
        client.execute(sql, keeps_open=True)
    assert get_round_count(client) == 1


def test_server_timing_counts_write_shared_with_other_requests(client: HranaClient) -> None:
    clients = [HranaClient(client.node_url, "tenant") for _ in range(8)]
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(lambda writer: writer.execute(INSERT_SQL), clients))
    assert min(map(get_round_count, clients)) >= 1


def test_script_shares_writes_and_keeps_each_version(programs: Programs) -> None:
    def count_put_requests() -> int:
        stats_url = f"{programs.environment['AWS_ENDPOINT_URL']}/_rig/stats"
        return int(send_request("GET", stats_url).parse_json()["requests"]["PUT"])

    initial_put_count = count_put_requests()
    inserts = f"{INSERT_SQL};" * (INSERT_COUNT // 2)
    rows = programs.run_sql("tenant", f"{inserts} SELECT coldpage_version(); {inserts}").split()
    assert count_put_requests() - initial_put_count <= MAX_ROUND_COUNT
    version = int(rows.pop(INSERT_COUNT // 2))
    assert list(map(int, rows)) == list(range(1, INSERT_COUNT + 1))
    times = [entry["time"] for entry in programs.query_json("versions", "tenant")]
    assert len(set(times)) == len(times) > INSERT_COUNT
    for offset in (-1, 0, 1):
        assert programs.query_json("sql", "tenant", "SELECT count(*) AS count FROM items", "--at",
                                   str(version + offset)) == [{"count": INSERT_COUNT // 2 + offset}]


def test_script_prints_nothing_that_derives_from_refused_commit(programs: Programs) -> None:
    rule = {"action": "error", "status": 403, "method": "PUT", "key": "*/manifest"}
    send_request("POST", f"{programs.environment['AWS_ENDPOINT_URL']}/_rig/faults",
                 json.dumps(rule).encode())
    script = (f"SELECT 'before'; {INSERT_SQL}; SELECT zeroblob(1e6) FROM items;"
              "SELECT name FROM items; SELECT missing_column")
    failed = programs.run_command("sql", "tenant", script, exit_code=1)
    assert failed.stdout == "before\n"
    assert "PERMISSION_DENIED" in failed.stderr and "saved commits" not in failed.stderr
    assert programs.run_sql("tenant", "SELECT count(*) FROM items") == "0"
