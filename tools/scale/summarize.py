#!/usr/bin/env python3
"""Summarizes concurrent `coldpage-bench replay` reports by time window; see docs/scale.md."""

import argparse
import json
import math
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

ANSWERED_VERDICTS = ("correct", "unchecked")


class Request(NamedTuple):
    start_s: float
    latency_ms: float
    kind: str  # "cold", "read" or "write".
    verdict: str
    node_id: str
    part: str  # Of tools/workload/schedule.py.
    size_mb: int
    query_class: str


def read_requests(path: Path) -> list[Request]:
    return [Request(sample["start_ms"] / 1000, sample["latency_ms"],
                    "cold" if sample["series"] == "first requests" else
                    "write" if sample["query_class"] == "write" else "read",
                    sample["verdict"], sample["placement_node_id"],
                    sample["database_name"].rpartition(".")[0].rpartition("-")[2],
                    round(sample["template_bytes"] / 1e6), sample["query_class"])
            for sample in json.loads(path.read_text())["samples"]]


def compute_percentile(requests: list[Request], percent: float) -> float:
    """A request without a correct answer has an infinite latency."""
    latencies = sorted(request.latency_ms if request.verdict in ANSWERED_VERDICTS else math.inf
                       for request in requests)
    return latencies[math.ceil(len(latencies) * percent / 100) - 1]


def print_window(requests: list[Request], start_s: float, end_s: float, node_pattern: str,
                 group_fields: list[str]) -> None:
    groups = defaultdict(list)
    for request in requests:
        if start_s <= request.start_s < end_s:
            is_selected = re.fullmatch(node_pattern, request.node_id) is not None
            values = [getattr(request, field) for field in group_fields]
            groups["selected" if is_selected else "other", request.kind, *values].append(request)
    print(f"{start_s:g} to {end_s:g} s, selected nodes: {node_pattern}")
    for labels, group in sorted(groups.items()):
        percentiles = " ".join(f"p{percent:g} {compute_percentile(group, percent):6.0f}"
                               for percent in (50, 99, 100))
        failure_times = [request.start_s + request.latency_ms / 1000 - start_s
                         for request in group if request.verdict not in ANSWERED_VERDICTS]
        last_failure = f" last failure at +{max(failure_times):.1f} s" if failure_times else ""
        verdicts = dict(Counter(request.verdict for request in group))
        print(" ", *(f"{label:8}" for label in labels), f"{percentiles} {verdicts}{last_failure}")


def write_timeline(requests: list[Request], interval_s: float, path: Path) -> None:
    intervals: dict[int, dict[str, list[Request]]] = defaultdict(lambda: defaultdict(list))
    for request in requests:
        intervals[int(request.start_s // interval_s)][request.kind].append(request)
    with open(path, "w") as output:
        for index, groups in sorted(intervals.items()):
            row = {"time": index * interval_s}
            for kind, group in groups.items():
                row |= {f"{kind}_per_s": len(group) / interval_s,
                        f"{kind}_p50_ms": compute_percentile(group, 50),
                        f"{kind}_p99_ms": compute_percentile(group, 99)}
            print(json.dumps(row), file=output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", help="with one --start-at")
    parser.add_argument("--window", nargs=3, action="append", default=[],
                        metavar=("START_S", "END_S", "NODE_ID_REGEX"),
                        help="separates the tenants that were placed on those nodes")
    parser.add_argument("--group-by", nargs="+", default=[],
                        choices=["part", "size_mb", "query_class"])
    parser.add_argument("--part", default=".*", metavar="REGEX", help="only these parts")
    parser.add_argument("--exclude-class", nargs="+", default=[])
    parser.add_argument("--timeline", type=Path, help="write percentiles as JSON lines")
    parser.add_argument("--interval-s", type=float, default=20, help="of the timeline")
    args = parser.parse_args()
    requests = [request for path in args.reports for request in read_requests(path)
                if re.fullmatch(args.part, request.part)
                and request.query_class not in args.exclude_class]
    for start_s, end_s, node_pattern in args.window or [(0, math.inf, ".*")]:
        print_window(requests, float(start_s), float(end_s), node_pattern, args.group_by)
    if args.timeline:
        write_timeline(requests, args.interval_s, args.timeline)


if __name__ == "__main__":
    main()
