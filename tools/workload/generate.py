#!/usr/bin/env python3
"""Writes a seeded workload directory; tools/workload/README.md describes the applications."""

import argparse
import itertools
import json
import math
import random
from concurrent.futures import ProcessPoolExecutor
from operator import itemgetter
from pathlib import Path
from typing import Any

from application import Application, QuerySampler
from campus import CAMPUS
from chat import CHAT
from crm import CRM
from shop import SHOP
from suite import SUITE, UUID_SUITE
from tracker import TRACKER
from wiki import WIKI

# Database size in MB -> share of the tenants that wake.
SIZE_WEIGHTS = {5: 25, 12: 27, 30: 24, 80: 14, 200: 7, 600: 2.3, 2000: 0.7}
# In the "active" scenario: the mean request interval of the least active tenant, and the highest
# request rate of any tenant.
MAX_ACTIVE_INTERVAL_MS = 120_000
MAX_ACTIVE_RATE_PER_MS = 0.002
# In the "pages" scenario: the share of pages that end with a write.
WRITING_PAGE_SHARE = 0.45
APPLICATIONS = {"crm": CRM, "tracker": TRACKER, "wiki": WIKI, "shop": SHOP, "chat": CHAT,
                "campus": CAMPUS, "suite": SUITE, "suite-uuid": UUID_SUITE}


def sample_key(rng: random.Random, weights: dict[Any, Any]) -> Any:
    return rng.choices(list(weights), list(weights.values()))[0]


def compute_size_share(low_mb: float, high_mb: float) -> float:
    """Returns the share of tenants from `low_mb` to `high_mb`.

    Each weight of SIZE_WEIGHTS is spread log-uniformly over the sizes that are nearest to its key.
    """
    log_sizes = [math.log(size) for size in SIZE_WEIGHTS]
    bounds = [log_sizes[0], *(sum(pair) / 2 for pair in itertools.pairwise(log_sizes)),
              log_sizes[-1]]
    share = 0.0
    for weight, (begin, end) in zip(SIZE_WEIGHTS.values(), itertools.pairwise(bounds)):
        overlap = min(end, math.log(high_mb)) - max(begin, math.log(low_mb))
        share += weight * max(overlap, 0) / (end - begin)
    return share


def sample_size_weights(template_count: int, max_size_mb: int, seed: int) -> dict[float, float]:
    """Returns a random size from each of `template_count` log-spaced intervals, with its share."""
    rng = random.Random(f"{seed}-sizes")
    min_size_mb = min(SIZE_WEIGHTS)
    ratio = (min(max_size_mb, max(SIZE_WEIGHTS)) / min_size_mb) ** (1 / template_count)
    size_weights: dict[float, float] = {}
    for index in range(template_count):
        low_mb = min_size_mb * ratio ** index
        size = round(low_mb * ratio ** rng.random(), 2)
        size_weights[size] = size_weights.get(size, 0) + compute_size_share(low_mb, low_mb * ratio)
    return size_weights


def select_size_weights(args: argparse.Namespace) -> dict[float, float]:
    if args.size_mb:
        return {args.size_mb: 1}
    if args.templates:
        return sample_size_weights(args.templates, args.max_size_mb, args.seed)
    return {size: weight for size, weight in SIZE_WEIGHTS.items() if size <= args.max_size_mb}


def build_trace(application: Application, tenants: dict[str, QuerySampler], scenario: str,
                wakes_per_minute: int, rng: random.Random) -> list[dict[str, Any]]:
    session_weights = application.first_query_weights | application.session_weights
    first_weights = application.first_query_weights | (
        application.herd_weights if scenario == "herd" else {})
    requests = []
    wake_ms = 0.0
    for tenant, sampler in tenants.items():
        if scenario != "herd":
            wake_ms += rng.expovariate(wakes_per_minute / 60_000)
        request_count = min(200, int(4 * rng.paretovariate(1.2))) if scenario == "sessions" else 1
        at_ms = int(wake_ms)
        for request_index in range(request_count):
            query_class = sample_key(rng, session_weights if request_index else first_weights)
            requests.append({"at_ms": at_ms, "tenant": tenant, "class": query_class,
                             "first": request_index == 0,
                             "statements": sampler.sample_statements(query_class, at_ms)})
            at_ms += int(rng.expovariate(1 / 300))
    return sorted(requests, key=itemgetter("at_ms"))


def build_active_trace(application: Application, tenants: dict[str, QuerySampler],
                       duration_s: int, rng: random.Random) -> list[dict[str, Any]]:
    """Returns Poisson traffic in which each tenant has its own, Pareto-distributed rate."""
    session_weights = application.first_query_weights | application.session_weights
    requests = []
    for tenant, sampler in tenants.items():
        rate_per_ms = min(rng.paretovariate(1.2) / MAX_ACTIVE_INTERVAL_MS, MAX_ACTIVE_RATE_PER_MS)
        at_ms = first_ms = rng.randrange(MAX_ACTIVE_INTERVAL_MS)
        while at_ms < duration_s * 1000:
            is_first = at_ms == first_ms
            query_class = sample_key(
                rng, application.first_query_weights if is_first else session_weights)
            requests.append({"at_ms": at_ms, "tenant": tenant, "class": query_class,
                             "first": is_first,
                             "statements": sampler.sample_statements(query_class, at_ms)})
            at_ms += 1 + int(rng.expovariate(rate_per_ms))
    return sorted(requests, key=itemgetter("at_ms"))


def build_page_trace(application: Application, tenants: dict[str, QuerySampler], read_count: int,
                     wakes_per_minute: int, rng: random.Random) -> list[dict[str, Any]]:
    """Returns one page for each tenant: `read_count` reads of different classes, and often a write.

    The requests of a page have the same time, so each is sent when the previous one has its reply,
    and the latency of the last one is the time of the page.
    """
    write_weights = {query_class: weight
                     for query_class, weight in application.session_weights.items()
                     if query_class.startswith("write")}
    requests = []
    wake_ms = 0.0
    for tenant, sampler in tenants.items():
        wake_ms += rng.expovariate(wakes_per_minute / 60_000)
        query_classes: list[str] = []
        unused_weights: dict[str, int] = {}
        for _ in range(read_count):
            unused_weights = unused_weights or dict(application.first_query_weights)
            query_classes.append(sample_key(rng, unused_weights))
            del unused_weights[query_classes[-1]]
        if rng.random() < WRITING_PAGE_SHARE:
            query_classes.append(sample_key(rng, write_weights))
        requests += [{"at_ms": int(wake_ms), "tenant": tenant, "class": query_class,
                      "first": request_index == 0,
                      "statements": sampler.sample_statements(query_class, int(wake_ms))}
                     for request_index, query_class in enumerate(query_classes)]
    return requests


def write_jsonl(path: Path, records: list[dict[str, Any]]) -> None:
    path.write_text("".join(json.dumps(record) + "\n" for record in records))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--application", choices=list(APPLICATIONS), default="crm")
    parser.add_argument("--scenario", choices=["steady", "herd", "sessions", "active", "pages"],
                        default="steady")
    parser.add_argument("--page-reads", type=int, default=6,
                        help="dependent reads of each page in the pages scenario")
    parser.add_argument("--duration-s", type=int, default=900, help="of the active scenario")
    parser.add_argument("--tenants", type=int, default=1500)
    parser.add_argument("--wakes-per-minute", type=int, default=1500)
    parser.add_argument("--max-size-mb", type=int, default=2000)
    size_options = parser.add_mutually_exclusive_group()
    size_options.add_argument("--size-mb", type=int, help="give every tenant this size")
    size_options.add_argument("--templates", type=int, default=0,
                              help="replace the fixed sizes by this many random, log-spaced sizes")
    parser.add_argument("--extra-tables", type=int, default=0,
                        help="add this many indexed tables that no query reads to each template")
    parser.add_argument("--history-wakes", type=int, default=0, help="earlier wakes of each tenant")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trace-seed", default="", help="varies the trace, and not the templates")
    args = parser.parse_args()
    if args.templates < 0 or args.extra_tables < 0:
        parser.error("--templates and --extra-tables must not be negative")
    if args.page_reads < 1:
        parser.error("--page-reads must be at least 1")
    if args.templates and args.max_size_mb <= min(SIZE_WEIGHTS):
        parser.error(f"--templates requires --max-size-mb above {min(SIZE_WEIGHTS)}")
    return args


def main() -> None:
    args = parse_arguments()
    application = APPLICATIONS[args.application]

    size_weights = select_size_weights(args)
    template_directory = args.output_directory / "templates"
    template_directory.mkdir(parents=True, exist_ok=True)
    suffix = f"-t{args.extra_tables}" if args.extra_tables else ""
    paths = {size: template_directory / f"{args.application}-{size}mb-s{args.seed}{suffix}.db"
             for size in size_weights}
    with ProcessPoolExecutor() as executor:
        for future in [executor.submit(application.build_template, path, size, args.seed,
                                       args.extra_tables)
                       for size, path in paths.items() if not path.exists()]:
            future.result()

    rng = random.Random(f"{args.seed}-{args.scenario}{args.trace_seed}")
    samplers = {size: application.sampler_type(path, rng) for size, path in paths.items()}
    sizes = {f"t{index:07}": sample_key(rng, size_weights) for index in range(args.tenants)}
    tenants = {tenant: samplers[size] for tenant, size in sizes.items()}
    write_jsonl(args.output_directory / "tenants.jsonl",
                [{"tenant": tenant, "template": paths[size].stem}
                 for tenant, size in sizes.items()])
    if args.scenario == "active":
        trace = build_active_trace(application, tenants, args.duration_s, rng)
    elif args.scenario == "pages":
        trace = build_page_trace(application, tenants, args.page_reads, args.wakes_per_minute, rng)
    else:
        trace = build_trace(application, tenants, args.scenario, args.wakes_per_minute, rng)
    write_jsonl(args.output_directory / "trace.jsonl", trace)

    history: list[dict[str, Any]] = []
    for _ in range(args.history_wakes):
        offset_ms = history[-1]["at_ms"] + 1000 if history else 0
        history += [request | {"at_ms": request["at_ms"] + offset_ms}
                    for request in build_trace(application, tenants, "steady",
                                               args.wakes_per_minute, rng)]
    history_path = args.output_directory / "history.jsonl"
    history_path.unlink(missing_ok=True)
    if history:
        write_jsonl(history_path, history)


if __name__ == "__main__":
    main()
