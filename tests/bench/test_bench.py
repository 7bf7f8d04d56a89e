"""Runs each coldpage-bench subcommand on a small workload, against real processes."""

import json
import os
import sqlite3
import subprocess
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster

TENANT_COUNT = 6
FAST_STORE = ["--delay-ms", "1", "2"]
SHORT_WARM_UP = ["--warm-up", "2", "--settle-s", "0"]
READ = {"sql": "SELECT * FROM items WHERE id >= :low ORDER BY id LIMIT 5", "args": {"low": 1998}}
WRITES = [{"sql": "INSERT INTO items(price, label, data) VALUES (?, ?, ?)",
           "args": [0.1, "<é>", {"base64": "AP8="}]},
          {"sql": "UPDATE items SET price = price + 1 WHERE id = ?", "args": [1999]}]


def write_json_lines(path: Path, records: list[dict[str, Any]]) -> None:
    path.write_text("".join(json.dumps(record) + "\n" for record in records))


def write_trace(path: Path, requests: list[tuple[str, list[Any]]]) -> None:
    write_json_lines(path, [
        {"at_ms": 10 * tenant_index + index, "tenant": f"t{tenant_index}", "class": query_class,
         "label": f"request{index}", "first": index == 0, "statements": statements}
        for tenant_index in range(TENANT_COUNT)
        for index, (query_class, statements) in enumerate(requests)])


@pytest.fixture
def workload(tmp_path: Path) -> Path:
    directory = tmp_path / "workload"
    (directory / "templates").mkdir(parents=True)
    connection = sqlite3.connect(directory / "templates" / "shop.db")
    connection.execute("CREATE TABLE items(id INTEGER PRIMARY KEY, price, label, data)")
    connection.executemany("INSERT INTO items VALUES (?, ?, NULL, randomblob(200))",
                           [(index, index / 7) for index in range(2000)])
    connection.commit()
    connection.close()
    write_json_lines(directory / "tenants.jsonl",
                     [{"tenant": f"t{index}", "template": "shop"} for index in range(TENANT_COUNT)])
    write_trace(directory / "trace.jsonl", [("read", [READ]), ("write", WRITES), ("read", [READ])])
    return directory


class Bench:
    def __init__(self, build_directory: Path, workload: Path) -> None:
        self.executable = build_directory / "bin" / "coldpage-bench"
        self.workload = workload
        self.report_path = workload.parent / "report.json"
        self.environment = dict(os.environ)

    def run_command(self, command: str, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.executable, command, self.workload, "--json", self.report_path, *arguments],
            env=self.environment, capture_output=True, text=True, timeout=300)

    def get_report(self, command: str, *arguments: str | Path) -> Any:
        result = self.run_command(command, *arguments)
        assert result.returncode == 0, result.stdout + result.stderr
        return json.loads(self.report_path.read_text())


@pytest.fixture
def bench(build_directory: Path, workload: Path) -> Bench:
    return Bench(build_directory, workload)


def count_correct_samples(report: Any, series: str) -> int:
    return sum(sample["series"] == series and sample["verdict"] == "correct"
               for sample in report["samples"])


def test_replay_with_history_and_baselines_over_tls(bench: Bench) -> None:
    write_trace(bench.workload / "history.jsonl", [("write", WRITES)])
    report = bench.get_report("replay", "--nodes", "2", "--tls", "--baselines", "2",
                              *FAST_STORE, *SHORT_WARM_UP)
    assert count_correct_samples(report, "first requests") == TENANT_COUNT
    assert count_correct_samples(report, "later requests") == 2 * TENANT_COUNT
    assert count_correct_samples(report, "whole download") == 2
    # Page 1, the table's root and its last leaf.
    assert [sample["store_request_count"] for sample in report["samples"]
            if sample["series"] == "one page per request"] == [3, 3]
    assert all(sample["round_count"] >= 1 for sample in report["samples"]
               if sample["series"] == "first requests")
    assert [sample["reference_page_count"] for sample in report["samples"]
            if sample["label"] == "request2"] == [2] * TENANT_COUNT
    assert report["figures"]["PUTs per wake"] >= 1


def test_wake_limit_keeps_the_history_of_other_tenants(bench: Bench) -> None:
    write_trace(bench.workload / "history.jsonl", [("read", [READ])])
    result = bench.run_command("replay", "--nodes", "1", "--wakes", "2",
                               *FAST_STORE, *SHORT_WARM_UP)
    assert result.returncode == 0, result.stderr
    assert f"history: {TENANT_COUNT} clients" in result.stderr
    assert count_correct_samples(json.loads(bench.report_path.read_text()), "first requests") == 2


def test_replay_of_aged_tenants_with_another_build(bench: Bench) -> None:
    report = bench.get_report("replay", "--nodes", "1", "--age-commits", "30", "--floats",
                              "--bin-dir", bench.executable.parent, *FAST_STORE, *SHORT_WARM_UP)
    assert report["figures"]["shop: commits saved while aging"] == 30
    assert count_correct_samples(report, "first requests") == TENANT_COUNT


def test_data_directory_is_imported_once(bench: Bench, tmp_path: Path) -> None:
    results = [bench.run_command("replay", "--nodes", "1", "--data", tmp_path / "data",
                                 *FAST_STORE, *SHORT_WARM_UP) for _ in range(2)]
    assert [(result.returncode, "importing" in result.stderr) for result in results] == [
        (0, True), (0, False)]


def test_wrong_answer_fails_the_run(bench: Bench) -> None:
    write_trace(bench.workload / "trace.jsonl", [("random", [{"sql": "SELECT random()"}])])
    result = bench.run_command("replay", "--nodes", "1", "--warm-up", "0", "--settle-s", "0",
                               *FAST_STORE)
    assert result.returncode == 1
    assert json.loads(bench.report_path.read_text())["summaries"][0]["wrong_count"] == TENANT_COUNT


def test_invalid_trace_line_is_named(bench: Bench) -> None:
    (bench.workload / "trace.jsonl").write_text('\n{"at_ms": 0}\n')
    result = bench.run_command("replay")
    assert result.returncode == 1
    assert "trace.jsonl:2" in result.stderr and "tenant" in result.stderr


@pytest.mark.parametrize("arguments, series, minimum_count", [
    (["warm-reads", "--tenants", "2", "--clients", "2", "--duration-s", "0.5"], "warm reads", 2),
    (["warm-reads", "--tenants", "3", "--clients", "2", "--duration-s", "0.5", "--queries", "2",
      "--nodes", "2", "--forwarded", "--zipf", "--read-rate", "40"], "warm reads", 20),
    (["commits", "--commits", "10", "--warm"], "commits", 10),
    (["hot-tenant", "--commits", "64", "--clients", "16"], "commits", 64),
    (["scan", "--sql", "SELECT sum(length(data)) FROM items"], "cold scans", 1),
    (["overload", "--capacity", "10", "--multiples", "2", "--duration-s", "0.5",
      "--recovery-s", "0.5"], "2 times capacity", 10),
    (["isolation", "--scan-sql", "SELECT sum(length(data)) FROM items", "--clients", "1",
      "--tenants", "1", "--read-rate", "20", "--wake-rate", "4", "--duration-s", "0.5"],
     "endless-query: warm reads", 10)])
def test_experiment(bench: Bench, arguments: list[str], series: str, minimum_count: int) -> None:
    report = bench.get_report(*arguments, *FAST_STORE)
    assert count_correct_samples(report, series) >= minimum_count


@pytest.mark.parametrize("options", [[], ["--keep-disk-cache"], ["--preloaded"]])
def test_running_nodes_are_preloaded_only_on_request(
        bench: Bench, cluster: Cluster, store_environment: dict[str, str],
        options: list[str]) -> None:
    bench.environment.update(store_environment)
    node = cluster.start_node()
    # Unless it is stopped, the preload finishes within --settle-s.
    report = bench.get_report("replay", "--store", store_environment["COLDPAGE_STORE"], "--node",
                              node.url, "--warm-up", "0", "--settle-s", "5", *options)
    assert count_correct_samples(report, "first requests") == TENANT_COUNT
    expected_count = TENANT_COUNT if "--preloaded" in options else 0
    assert node.read_metric("coldpage_preloaded_wakes_total") == expected_count
    assert ("7 of 7 databases" in json.dumps(report["settings"])) == (expected_count > 0)


def test_shards_on_running_nodes_cover_the_trace(bench: Bench, cluster: Cluster,
                                                 store_environment: dict[str, str]) -> None:
    write_trace(bench.workload / "history.jsonl", [("write", WRITES)])
    bench.environment.update(store_environment)
    common = ["--store", store_environment["COLDPAGE_STORE"], "--run-name", "run", *SHORT_WARM_UP]
    assert bench.run_command("setup", *common).returncode == 0
    common += ["--node", cluster.start_node().url]
    assert bench.run_command("prepare", *common).returncode == 0
    paths = [bench.report_path.with_name(f"shard-{index}.json") for index in range(2)]
    for index, path in enumerate(paths):
        bench.get_report("replay", "--shards", "2", "--shard", str(index), *common)
        bench.report_path.rename(path)
    subprocess.run([bench.executable, "merge", *paths, "--json", bench.report_path], check=True)
    merged_report = json.loads(bench.report_path.read_text())
    assert count_correct_samples(merged_report, "first requests") == TENANT_COUNT


def test_herds_have_their_share_of_the_bandwidth(bench: Bench) -> None:
    """Each herd is one read and one scan, which downloads 400 kB at 1 MB/s."""
    scan = {"sql": "SELECT max(data) FROM items", "args": []}
    write_json_lines(bench.workload / "trace.jsonl", [
        {"at_ms": 0, "tenant": f"t{index}", "class": "scan" if index < 2 else "read",
         "first": True, "statements": [scan if index < 2 else READ]}
        for index in range(TENANT_COUNT)])
    report = bench.get_report("herd", "--nodes=1", "--wakes-per-node=2", "--mb-per-s-per-node=1",
                              "--idle-s=0", *FAST_STORE, *SHORT_WARM_UP)
    assert report["figures"]["herds"] == 2
    assert count_correct_samples(report, "first requests") == 2
    assert count_correct_samples(report, "scans") == 2
    assert all(sample["latency_ms"] > 300 for sample in report["samples"]
               if sample["series"] == "scans")


def test_herd_needs_enough_tenants(bench: Bench) -> None:
    result = bench.run_command("herd")
    assert result.returncode == 1
    assert "needs 34 first requests, but the trace has 6" in result.stderr
