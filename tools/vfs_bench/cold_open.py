#!/usr/bin/env python3
"""Times open, prepare and step through loadable SQLite VFSs, each query in a new process.

The queries are the read-only first requests of a workload directory. The VFSs take turns on each
query, and every answer is compared with stock SQLite. Each template must already be stored where
each VFS finds it. With --running, one process for each VFS runs all queries, and each tenant needs
a database of its own, which the URI names as {tenant}. The exit code is 1 after a wrong answer or
an error.
"""

import argparse
import json
import math
import os
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CHILD_ARGUMENT = "--child"
RESULT_PREFIX = "result "  # A VFS can write other lines.


def run_statements(uri: str, statements: list[Json]) -> tuple[float, str]:
    """Returns the milliseconds from the open to the last row, and the rows."""
    start_time = time.perf_counter()
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as connection:
        connection.execute("BEGIN")
        rows = [connection.execute(statement["sql"], statement["args"]).fetchall()
                for statement in statements]
        return (time.perf_counter() - start_time) * 1000, repr(rows)


def run_child() -> None:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(sys.argv[2])
    for job in map(json.loads, sys.stdin):
        print(RESULT_PREFIX + json.dumps(run_statements(job["uri"], job["statements"])), flush=True)


class ChildProcess:
    """A process that has loaded one VFS, and runs queries until it is closed."""

    def __init__(self, vfs: list[str], template: str) -> None:
        self.label, library, self.uri, *variables = (part.replace("{}", template) for part in vfs)
        self.process = subprocess.Popen(
            [sys.executable, __file__, CHILD_ARGUMENT, library], text=True, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | dict(variable.split("=", 1) for variable in variables))

    def close(self) -> None:
        self.process.communicate()

    def measure_query(self, query: Json, timeout_seconds: float) -> float:
        """Returns milliseconds, or infinity after a wrong answer, an error or a timeout."""
        assert self.process.stdin is not None and self.process.stdout is not None
        job = {"uri": self.uri.replace("{tenant}", query["tenant"]),
               "statements": query["statements"]}
        timer = threading.Timer(timeout_seconds, self.process.kill)
        timer.start()
        with suppress(BrokenPipeError):
            print(json.dumps(job), file=self.process.stdin, flush=True)
        line = next((line for line in self.process.stdout if line.startswith(RESULT_PREFIX)), None)
        timer.cancel()
        if line is None:
            print(f"{self.label}: {query['tenant']}: error or timeout", file=sys.stderr)
            return math.inf
        milliseconds, rows = json.loads(line.removeprefix(RESULT_PREFIX))
        if rows == query["expected_rows"]:
            return float(milliseconds)
        print(f"{self.label}: {query['tenant']}: wrong answer", file=sys.stderr)
        return math.inf


def measure_in_new_process(vfs: list[str], query: Json, timeout_seconds: float) -> float:
    with closing(ChildProcess(vfs, query["template"])) as child:
        return child.measure_query(query, timeout_seconds)


def measure_in_running_processes(arguments: argparse.Namespace,
                                 queries: list[Json]) -> list[list[float]]:
    results: list[list[float]] = []
    with ExitStack() as stack:
        children = [stack.enter_context(closing(ChildProcess(vfs, ""))) for vfs in arguments.vfs]
        for query in queries:
            results.append([])
            for child in children:
                results[-1].append(child.measure_query(query, arguments.timeout_s))
                time.sleep(arguments.pause_s)
    return results


def load_queries(directory: Path, templates: list[str], max_count: int) -> list[Json]:
    """Returns up to `max_count` queries for each template, with their expected rows."""
    with (directory / "tenants.jsonl").open() as lines:
        tenant_templates = {entry["tenant"]: entry["template"] for entry in map(json.loads, lines)}
    queries = []
    counts: Counter[str] = Counter()
    with (directory / "trace.jsonl").open() as lines:
        for query in map(json.loads, lines):
            template = tenant_templates[query["tenant"]]
            if not query["first"] or template not in templates or counts[template] == max_count:
                continue
            uri = (directory / "templates" / f"{template}.db").resolve().as_uri() + "?immutable=1"
            try:
                expected_rows = run_statements(uri, query["statements"])[1]
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode == sqlite3.SQLITE_READONLY:
                    continue
                raise
            counts[template] += 1
            queries.append(query | {"template": template, "expected_rows": expected_rows})
    return queries


def print_report(labels: list[str], queries: list[Json], results: list[list[float]]) -> None:
    samples = defaultdict(list)
    for query, times in zip(queries, results):
        for label, milliseconds in zip(labels, times):
            for group in (query["template"], query["class"], "all"):
                samples[group, label].append(milliseconds)
    print(f"{'group':<20}{'vfs':<14}{'count':>6}{'p50 ms':>9}{'p99 ms':>9}{'max ms':>9}")
    for (group, label), values in sorted(samples.items()):
        values.sort()
        percentiles = (values[math.ceil(share * len(values)) - 1] for share in (0.5, 0.99, 1))
        print(f"{group:<20}{label:<14}{len(values):>6}" + "".join(f"{p:9.0f}" for p in percentiles))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--vfs", nargs="+", action="append", required=True, metavar="TEXT",
                        help="LABEL LIBRARY URI [VARIABLE=VALUE ...]; {} is the template's name")
    parser.add_argument("--templates", nargs="+", help="default: all")
    parser.add_argument("--count", type=int, default=100, help="queries for each template, at most")
    parser.add_argument("--jobs", type=int, default=4, help="concurrent processes")
    parser.add_argument("--timeout-s", type=float, default=120)
    parser.add_argument("--running", type=int, metavar="N",
                        help="use one process for each VFS, and do not count its first N queries")
    parser.add_argument("--pause-s", type=float, default=0.5, help="after each query of --running")
    arguments = parser.parse_args()
    if any(len(vfs) < 3 for vfs in arguments.vfs):
        parser.error("--vfs needs LABEL, LIBRARY and URI")

    templates = arguments.templates or [
        path.stem for path in (arguments.workload / "templates").glob("*.db")]
    queries = load_queries(arguments.workload, templates, arguments.count)
    if arguments.running is None:
        with ThreadPoolExecutor(arguments.jobs) as executor:
            results = list(executor.map(
                lambda query: [measure_in_new_process(vfs, query, arguments.timeout_s)
                               for vfs in arguments.vfs],
                queries))
    else:
        results = measure_in_running_processes(arguments, queries)
    print_report([vfs[0] for vfs in arguments.vfs], queries[arguments.running:],
                 results[arguments.running:])
    return int(any(math.inf in times for times in results))


if __name__ == "__main__":
    if sys.argv[1:2] == [CHILD_ARGUMENT]:
        run_child()
    else:
        sys.exit(main())
