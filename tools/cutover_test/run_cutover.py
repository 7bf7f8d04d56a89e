"""Moves SQLite files to a running cluster while some are being written, and checks every tenant."""

import argparse
import os
import random
import resource
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import repeat
from pathlib import Path
from typing import Sequence

from support.cluster import Cluster
from support.hrana import HranaClient, HranaError, Row, SqlValue
from support.processes import ServerProcess
from support.programs import create_sqlite_file

ROW_BYTES = 250
WRITER_THREAD_COUNT = 4
CLIENT_THREAD_COUNT = 32
INSERT_SQL = "INSERT INTO entry(amount, note) VALUES (?, hex(randomblob(100)))"
SUMMARY_SQL = """
    SELECT count(*), sum(amount), (SELECT sum(amount) FROM entry INDEXED BY entry_amount),
           (SELECT total FROM balance) FROM entry NOT INDEXED"""


def create_template(path: Path, row_count: int) -> Path:
    return create_sqlite_file(path, f"""
        CREATE TABLE entry(id INTEGER PRIMARY KEY, amount INTEGER, note TEXT);
        CREATE INDEX entry_amount ON entry(amount);
        CREATE TABLE balance AS SELECT 0 AS total;
        CREATE TRIGGER add_amount AFTER INSERT ON entry
            BEGIN UPDATE balance SET total = total + new.amount; END;
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
        INSERT INTO entry SELECT i, i, hex(randomblob(40)) || hex(zeroblob(70)) FROM n""")


class Tenant:
    """A SQLite file, and the totals of its acknowledged commits."""

    def __init__(self, path: Path, template_path: Path, row_count: int) -> None:
        self.path = path
        self.generator = random.Random(path.name)
        self.row_count = row_count
        self.total_amount = row_count * (row_count + 1) // 2
        self.keeps_connection = self.generator.random() < 0.5
        self.connection: sqlite3.Connection | None = None
        shutil.copyfile(template_path, path)
        with closing(self.connect_to_file()) as connection:
            connection.execute(INSERT_SQL, [self.record_new_amount()])
            connection.execute(f"PRAGMA journal_mode={self.generator.choice(['DELETE', 'WAL'])}")

    def connect_to_file(self) -> sqlite3.Connection:
        connection = sqlite3.connect(self.path, isolation_level=None, check_same_thread=False)
        connection.execute("PRAGMA synchronous=OFF")
        return connection

    def record_new_amount(self) -> int:
        amount = self.generator.randrange(self.row_count)
        self.row_count += 1
        self.total_amount += amount
        return amount

    def write_to_file(self) -> None:
        self.connection = self.connection or self.connect_to_file()
        self.connection.execute(INSERT_SQL, [self.record_new_amount()])
        if not self.keeps_connection:
            self.connection.close()
            self.connection = None

    def execute_on_cluster(self, cluster: Cluster, sql: str, *values: SqlValue) -> list[Row]:
        """Repeats a statement that a node refuses without running it."""
        client = HranaClient(self.generator.choice(cluster.nodes).url, self.path.stem)
        deadline = time.monotonic() + 60
        while True:
            try:
                return client.execute(sql, values)
            except HranaError as error:
                if error.code != "OVERLOADED" or time.monotonic() > deadline:
                    raise
                time.sleep(0.2)

    def write_to_cluster(self, cluster: Cluster) -> None:
        self.execute_on_cluster(cluster, INSERT_SQL, self.record_new_amount())

    def check_consistency(self, cluster: Cluster) -> None:
        [(_, *totals)] = self.execute_on_cluster(cluster, SUMMARY_SQL)
        if len(set(totals)) != 1:
            raise RuntimeError(f"database {self.path.stem} has inconsistent totals {totals}")

    def has_expected_rows(self, cluster: Cluster) -> bool:
        expected_row = (self.row_count, *[self.total_amount] * 3)
        return self.execute_on_cluster(cluster, SUMMARY_SQL) == [expected_row]


def run_writer(tenants: Sequence[Tenant], interval_seconds: float,
               stop_event: threading.Event) -> list[float]:
    """Writes to each tenant once an interval, and once after the stop. Returns the latencies."""
    latencies: list[float] = []
    is_last_cycle = not tenants
    while not is_last_cycle:
        is_last_cycle = stop_event.is_set()
        for tenant in tenants:
            start_time = time.monotonic()
            tenant.write_to_file()
            latencies.append(time.monotonic() - start_time)
            stop_event.wait(interval_seconds / len(tenants))
    return latencies


def run_import_pass(cluster: Cluster, directory: Path, shard_count: int, label: str) -> None:
    start_time = time.monotonic()
    processes = [subprocess.Popen([cluster.executable, "import", directory, "--update", "--shard",
                                   f"{index + 1}/{shard_count}"], env=cluster.environment)
                 for index in range(shard_count)]
    exit_codes = [process.wait() for process in processes]
    if any(exit_codes):
        raise RuntimeError(f"{label} ended with exit codes {exit_codes}")
    print(f"{label}: {time.monotonic() - start_time:.1f} s")


def run_cutover(cluster: Cluster, tenants: Sequence[Tenant], arguments: argparse.Namespace) -> int:
    """Returns the number of tenants whose rows differ from their acknowledged commits."""
    directory = tenants[0].path.parent
    writing_tenants = tenants[::10]
    stop_event = threading.Event()
    with ThreadPoolExecutor(WRITER_THREAD_COUNT + CLIENT_THREAD_COUNT) as pool:
        writers = [pool.submit(run_writer, writing_tenants[index::WRITER_THREAD_COUNT],
                               arguments.write_interval, stop_event)
                   for index in range(WRITER_THREAD_COUNT)]
        try:
            for label in ("first pass", "second pass"):
                run_import_pass(cluster, directory, arguments.shards, label)
                # These reads also make the nodes own the databases during the next pass.
                list(pool.map(Tenant.check_consistency, writing_tenants, repeat(cluster)))
        finally:
            stop_event.set()
        latencies = sorted(latency for writer in writers for latency in writer.result())
        print(f"{len(latencies)} commits to {len(writing_tenants)} files: "
              f"p99 {1000 * latencies[len(latencies) * 99 // 100]:.0f} ms, "
              f"maximum {1000 * latencies[-1]:.0f} ms")
        run_import_pass(cluster, directory, arguments.shards, "last pass")
        list(pool.map(Tenant.write_to_cluster, writing_tenants, repeat(cluster)))
        return list(pool.map(Tenant.has_expected_rows, tenants, repeat(cluster))).count(False)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="a new directory for all data")
    parser.add_argument("--build-directory", type=Path, default=Path("build"), help="has bin/")
    parser.add_argument("--tenants", type=int, default=10_000, help="a tenth of them write")
    parser.add_argument("--tenant-bytes", type=int, default=1_000_000, help="size of each file")
    parser.add_argument("--write-interval", type=float, default=1.0,
                        help="seconds between the commits of a writing tenant")
    parser.add_argument("--nodes", type=int, default=3, help="query nodes")
    parser.add_argument("--shards", type=int, default=2, help="concurrent import processes")
    parser.add_argument("--profile", default="reference", help="of coldpage-store")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    directory: Path = arguments.output_directory
    (directory / "tenants").mkdir(parents=True)
    row_count = max(arguments.tenant_bytes // ROW_BYTES, 1)
    template_path = create_template(directory / "template.db", row_count)
    tenants = [Tenant(directory / "tenants" / f"tenant-{index}.db", template_path, row_count)
               for index in range(arguments.tenants)]
    with ExitStack() as stack:
        store = ServerProcess([arguments.build_directory / "bin" / "coldpage-store", "--listen",
                               "127.0.0.1:0", "--data", directory / "store", "--profile",
                               arguments.profile], os.environ, directory / "store.log")
        stack.callback(store.kill)
        cluster = Cluster(arguments.build_directory, {
            "COLDPAGE_STORE": "s3://cutover/test", "AWS_ENDPOINT_URL": store.url,
            "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test"}, directory)
        stack.callback(cluster.kill_nodes)
        cluster.start_nodes(arguments.nodes)
        mismatch_count = run_cutover(cluster, tenants, arguments)
    print(f"{mismatch_count} of {len(tenants)} tenants differ from their acknowledged commits")
    return 1 if mismatch_count else 0


if __name__ == "__main__":
    sys.exit(main())
