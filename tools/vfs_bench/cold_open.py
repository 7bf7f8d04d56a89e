#!/usr/bin/env python3
"""Times open, prepare and step through loadable SQLite VFSs, each query in a new process.

The queries are the read-only first requests of a workload directory. The VFSs take turns on each
query, and every answer is compared with stock SQLite. Each template must already be stored where
each VFS finds it. The exit code is 1 after a wrong answer or an error.
"""

import argparse
import json
import math
import os
import sqlite3
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CHILD_ARGUMENT = "--child"


def run_statements(uri: str, statements: list[Json]) -> tuple[float, str]:
    """Returns the milliseconds from the open to the last row, and the rows."""
    start_time = time.perf_counter()
    with closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as connection:
        connection.execute("BEGIN")
        rows = [connection.execute(statement["sql"], statement["args"]).fetchall()
                for statement in statements]
        return (time.perf_counter() - start_time) * 1000, repr(rows)


def run_child() -> None:
    job = json.load(sys.stdin)
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(job["library"])
    print(json.dumps(run_statements(job["uri"], job["statements"])))


def measure_query(vfs: list[str], query: Json, timeout_seconds: float) -> float:
    """Returns milliseconds, or infinity after a wrong answer, an error or a timeout."""
    label, library, uri, *variables = (part.replace("{}", query["template"]) for part in vfs)
    environment = os.environ | dict(variable.split("=", 1) for variable in variables)
    job = {"library": library, "uri": uri, "statements": query["statements"]}
    try:
        output = subprocess.check_output([sys.executable, __file__, CHILD_ARGUMENT], text=True,
                                         input=json.dumps(job), env=environment,
                                         timeout=timeout_seconds)
    except subprocess.SubprocessError as error:
        print(f"{label}: {query['tenant']}: {error}", file=sys.stderr)
        return math.inf
    milliseconds, rows = json.loads(output.splitlines()[-1])
    if rows == query["expected_rows"]:
        return float(milliseconds)
    print(f"{label}: {query['tenant']}: wrong answer", file=sys.stderr)
    return math.inf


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
    arguments = parser.parse_args()
    if any(len(vfs) < 3 for vfs in arguments.vfs):
        parser.error("--vfs needs LABEL, LIBRARY and URI")

    templates = arguments.templates or [
        path.stem for path in (arguments.workload / "templates").glob("*.db")]
    queries = load_queries(arguments.workload, templates, arguments.count)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(
            lambda query: [measure_query(vfs, query, arguments.timeout_s) for vfs in arguments.vfs],
            queries))
    print_report([vfs[0] for vfs in arguments.vfs], queries, results)
    return int(any(math.inf in times for times in results))


if __name__ == "__main__":
    if sys.argv[1:] == [CHILD_ARGUMENT]:
        run_child()
    else:
        sys.exit(main())
