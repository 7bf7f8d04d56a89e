"""A placement node with many wakes declines further ones, which then run on their entry nodes."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterator

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import Json
from support.processes import wait_until
from support.streams import (CLOSE_REQUEST, encode_pipeline, make_sequence_request,
                             make_store_request)

SCHEMA_SQL = """CREATE TABLE counter(value); INSERT INTO counter VALUES (0);
                CREATE VIEW version_view AS SELECT * FROM pragma_data_version"""
READ_SQL = "SELECT value FROM counter"
INCREMENT_SQL = "UPDATE counter SET value = value + 1 RETURNING value"
NODE_OPTIONS = ["--threads", "1", "--no-index-preload"]
ACCEPTED_METRIC = "coldpage_accepted_wakes_total"
DECLINED_STATUS = 425

# Each read of /proc/stat adds nine ticks of steal for each busy one.
STEAL_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
FILE* fopen64(const char* path, const char* mode) {
  static long read_count = 0;
  if (strcmp(path, "/proc/stat") != 0) {
    return ((FILE* (*)(const char*, const char*))dlsym(RTLD_NEXT, "fopen64"))(path, mode);
  }
  FILE* file = tmpfile();
  ++read_count;
  fprintf(file, "cpu  %ld 0 0 0 0 0 0 %ld 0 0\n", 40 * read_count, 360 * read_count);
  rewind(file);
  return file;
}
"""

BacklogStarter = Callable[[Node, int], None]


def iterate_placed_names(node: Node, prefix: str) -> Iterator[str]:
    names = (f"{prefix}{index}" for index in range(1000))
    return (name for name in names
            if node.call_admin("GET", f"{name}/placement")["node_id"] == node.node_id)


def iterate_cold_databases(deployment: Deployment, node: Node) -> Iterator[str]:
    for name in iterate_placed_names(node, "tenant"):
        deployment.import_database(name, SCHEMA_SQL)
        yield name


@pytest.fixture
def start_backlog(deployment: Deployment) -> Iterator[BacklogStarter]:
    """Its result starts wakes that wait for the store, each with a prior cost of 5 ms."""
    deployment.rig.add_fault("blackhole", method="GET", key="*-blocked*")

    def start_wakes(node: Node, wake_count: int) -> None:
        for name, _ in zip(iterate_placed_names(node, "blocked"), range(wake_count)):
            executor.submit(node.send_sql, name, READ_SQL)
        wait_until(lambda: node.read_metric("coldpage_running_requests") == wake_count)

    with ThreadPoolExecutor(64) as executor:
        yield start_wakes
        deployment.kill_nodes()


def forward_read(node: Node, name: str, entry_backlog: str | None) -> int:
    headers = {"Coldpage-Target-Node": node.node_id}
    if entry_backlog is not None:
        headers["Coldpage-Wake-Backlog"] = entry_backlog
    return node.send_request("POST", f"/db/{name}/v3/pipeline",
                             encode_pipeline(READ_SQL, CLOSE_REQUEST), headers=headers).status


def test_node_declines_one_read_of_a_cold_database(deployment: Deployment,
                                                   start_backlog: BacklogStarter) -> None:
    node = deployment.start_node(*NODE_OPTIONS)
    names = iterate_cold_databases(deployment, node)
    assert forward_read(node, next(names), "0") == 200
    start_backlog(node, 32)
    name = next(names)
    assert [forward_read(node, name, "0") for _ in range(2)] == [DECLINED_STATUS, 200]
    # Release 0.4.0 sends no backlog.
    for entry_backlog in [None, "2000000", "-1", "99999999999999999999"]:
        assert forward_read(node, next(names), entry_backlog) == 200


def test_steal_lowers_the_number_of_accepted_wakes(deployment: Deployment,
                                                   start_backlog: BacklogStarter) -> None:
    path = deployment.work_directory / "steal.so"
    deployment.run_process(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path], STEAL_LIBRARY_SOURCE)
    node = deployment.start_node("--threads", "4", command_prefix=[
        "env", f"LD_PRELOAD={path}", "ASAN_OPTIONS=verify_asan_link_order=0"])
    # Without steal, the backlog is 20 ms, and falls with each of the following cheap wakes.
    start_backlog(node, 15)
    names = (f"absent{index}" for index in itertools.count())
    wait_until(lambda: forward_read(node, next(names), "0") == DECLINED_STATUS)


def test_node_runs_the_wake_of_a_preloaded_database(deployment: Deployment,
                                                    start_backlog: BacklogStarter) -> None:
    deployment.import_database("tenant", SCHEMA_SQL)
    node = deployment.start_node("--threads", "1")
    wait_until(lambda: node.read_metric("coldpage_preload_loaded_databases") == 1)
    start_backlog(node, 16)
    assert forward_read(node, "tenant", "0") == 200
    assert forward_read(node, "absent", "0") == DECLINED_STATUS


def test_entry_node_runs_declined_reads_but_no_writes(deployment: Deployment,
                                                      start_backlog: BacklogStarter) -> None:
    placement_node, entry_node = deployment.start_nodes(2, *NODE_OPTIONS)
    start_backlog(placement_node, 32)
    names = iterate_cold_databases(deployment, placement_node)
    assert entry_node.run_sql(next(names), INCREMENT_SQL) == [(1,)]
    assert entry_node.run_sql(next(names), "BEGIN", READ_SQL, INCREMENT_SQL, "COMMIT",
                              READ_SQL) == [(1,)]
    assert entry_node.read_metric(ACCEPTED_METRIC) == 0
    # A read also runs on its entry node after a timeout, which this metric does not count.
    while entry_node.read_metric(ACCEPTED_METRIC) == 0:
        name = next(names)
        assert entry_node.run_sql(name, READ_SQL) == [(0,)]
    assert placement_node.run_sql(name, INCREMENT_SQL) == [(1,)]
    assert entry_node.run_sql(name, READ_SQL) == [(1,)]
    assert entry_node.read_metric(ACCEPTED_METRIC) == 1


@pytest.mark.parametrize("first_request", [
    make_sequence_request("SELECT 1; PRAGMA recursive_triggers=1"),
    "EXPLAIN PRAGMA recursive_triggers=1",
    "SELECT * FROM pragma_data_version",
    "SELECT * FROM version_view",
    {"type": "describe", "sql": "CREATE TEMP TABLE scratch(value)"},
    make_store_request(READ_SQL),
], ids=["sequence", "explain", "pragma_table", "view", "describe", "stored_sql"])
def test_declined_read_leaves_no_stream_on_its_entry_node(
        deployment: Deployment, start_backlog: BacklogStarter, first_request: str | Json) -> None:
    placement_node, entry_node = deployment.start_nodes(2, *NODE_OPTIONS)
    start_backlog(placement_node, 32)
    names = iterate_cold_databases(deployment, placement_node)

    def can_stream_write() -> bool:
        name = next(names)
        stream = entry_node.open_stream(name)
        assert stream.run_sql(first_request, READ_SQL) == [(0,)]
        assert entry_node.read_metric(ACCEPTED_METRIC) == 0
        assert entry_node.run_sql(name, INCREMENT_SQL) == [(1,)]
        reply = stream.send_sql(INCREMENT_SQL)
        return reply.error_code != "STREAM_EXPIRED" and reply.get_rows() == [(2,)]

    # After a timeout of the placement node, the stream starts on the entry node, and can expire.
    wait_until(can_stream_write)
    # A stream without state is still declined.
    while entry_node.read_metric(ACCEPTED_METRIC) == 0:
        assert entry_node.open_stream(next(names)).run_sql(READ_SQL) == [(0,)]


def test_no_wake_moves_between_equally_loaded_nodes(deployment: Deployment,
                                                    start_backlog: BacklogStarter) -> None:
    placement_node, entry_node = deployment.start_nodes(2, *NODE_OPTIONS)
    start_backlog(placement_node, 16)
    start_backlog(entry_node, 16)
    name = next(iterate_cold_databases(deployment, placement_node))
    assert entry_node.run_sql(name, READ_SQL) == [(0,)]
    assert entry_node.read_metric(ACCEPTED_METRIC) == 0
