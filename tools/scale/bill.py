#!/usr/bin/env python3
"""Samples a rig's requests by kind of key, and prices them for a month; see docs/scale.md."""

import argparse
import json
import os
import ssl
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

SECONDS_PER_MONTH = 730 * 3600
# S3 Standard, in dollars. A DELETE and the transfer within a region are free.
REQUEST_PRICES = {"GET": 0.0004 / 1000, "PUT": 0.005 / 1000, "LIST": 0.005 / 1000}
DATABASE_KEY_PATTERNS = ["manifest", "objects/*", "boot", "sections/frames", "sections/*", ""]
FLEET_KEY_PATTERNS = ["nodes/*", "heartbeats/*", "members*", "fleet/*", "preload/*", "deletions",
                      "cleanup/*", "quarantine/*", "changes/*", "usage/*", "catalog/*", "jobs/*",
                      "keys/*"]


def call_rig(url: str, body: object = None) -> Any:
    context = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(url, data, timeout=5, context=context) as reply:
        return json.load(reply)


def sample_rig(args: argparse.Namespace) -> None:
    patterns = [f"????-{run_name}*/{key}" for run_name in args.run_name
                for key in DATABASE_KEY_PATTERNS] + FLEET_KEY_PATTERNS + ["????-*", "*"]
    prefix = args.store.removeprefix("s3://").rstrip("/")
    call_rig(f"{args.rig}/_rig/patterns", [f"{prefix}/{pattern}" for pattern in patterns])
    while True:
        try:
            sample = {"time": time.time()} | call_rig(f"{args.rig}/_rig/stats?by=pattern")
            sample["groups"] = {pattern.removeprefix(f"{prefix}/"): counters
                                for pattern, counters in sample["groups"].items()}
            print(json.dumps(sample), flush=True)
        except OSError as error:
            print(f"no sample from {args.rig}: {error}", file=sys.stderr)
        time.sleep(args.interval_s)


def extract_counts(sample: dict[str, Any]) -> dict[tuple[str, str], float]:
    counts = {("total", f"late by {bound_ms} ms"): count
              for bound_ms, count in sample["replies_late_by_ms"].items()}
    for pattern, counters in (sample["groups"] | {"total": sample}).items():
        requests, list_count = counters["requests"], counters["list_requests"]
        counts |= {(pattern, "GET"): requests["GET"] + requests["HEAD"] - list_count,
                   (pattern, "PUT"): requests["PUT"], (pattern, "LIST"): list_count,
                   (pattern, "MB read"): counters["bytes_sent"] / 1e6,
                   (pattern, "MB written"): counters["bytes_received"] / 1e6}
    return counts


def print_report(args: argparse.Namespace) -> None:
    rates: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for path in args.samples:
        samples = [sample for sample in map(json.loads, path.read_text().splitlines())
                   if args.start <= sample["time"] <= args.end]
        if len(samples) < 2:
            sys.exit(f"{path} has {len(samples)} samples from --start to --end, expected 2 or more")
        initial_counts = extract_counts(samples[0])
        factor = args.scale / (samples[-1]["time"] - samples[0]["time"])
        for (pattern, name), count in extract_counts(samples[-1]).items():
            rates[pattern][name] += factor * (count - initial_counts.get((pattern, name), 0))
    print(f"{'keys':34} $ a month  rates a second")
    for pattern, group in sorted(rates.items()):
        cost = SECONDS_PER_MONTH * sum(group[name] * price
                                       for name, price in REQUEST_PRICES.items())
        details = ", ".join(f"{rate:.1f} {name}" for name, rate in group.items() if rate >= 0.05)
        print(f"{pattern:34} {cost:9.0f}  {details}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="print a rig's counters as JSON lines")
    sample.set_defaults(function=sample_rig)
    sample.add_argument("--store", required=True, help="s3://BUCKET/PREFIX")
    sample.add_argument("--rig", required=True, help="URL of a rig or gateway")
    sample.add_argument("--run-name", nargs="+", default=[], help="count these tenants separately")
    sample.add_argument("--interval-s", type=float, default=10)
    report = commands.add_parser("report", help="add the samples of all gateways")
    report.set_defaults(function=print_report)
    report.add_argument("samples", type=Path, nargs="+")
    report.add_argument("--start", type=float, default=0, help="Unix time")
    report.add_argument("--end", type=float, default=float("inf"), help="Unix time")
    report.add_argument("--scale", type=float, default=1, help="multiplies every rate")
    args = parser.parse_args()
    args.function(args)


if __name__ == "__main__":
    main()
