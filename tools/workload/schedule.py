#!/usr/bin/env python3
"""Writes one trace that consists of several scenarios; see docs/scale.md."""

import argparse
import random
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

from application import Application, QuerySampler
from generate import (APPLICATIONS, MAX_ACTIVE_RATE_PER_MS, SIZE_WEIGHTS, build_active_trace,
                      build_trace, sample_key, write_jsonl)

SCENARIOS = ("steady", "sessions", "herd", "active", "zipf")
# In the zipf scenario, this share of the tenants has the highest rate, MAX_ACTIVE_RATE_PER_MS.
ZIPF_HEAD_FRACTION = 0.07


class Part(NamedTuple):
    name: str
    scenario: str
    tenant_count: int
    start_s: int
    duration_s: int
    application_name: str = "crm"


def parse_part(text: str) -> Part:
    name, scenario, tenant_count, start_s, duration_s, *application_names = text.split(":")
    part = Part(name, scenario, int(tenant_count), int(start_s), int(duration_s),
                *application_names)
    if part.application_name not in APPLICATIONS:
        raise argparse.ArgumentTypeError(f"{text}: APPLICATION must be one of {list(APPLICATIONS)}")
    if scenario not in SCENARIOS or (part.duration_s <= 0 and scenario != "herd"):
        raise argparse.ArgumentTypeError(
            f"{text}: SCENARIO must be one of {SCENARIOS}, and DURATION_S positive except for herd")
    return part


def make_request(tenant: str, sampler: QuerySampler, query_class: str,
                 at_ms: float) -> dict[str, Any]:
    return {"at_ms": int(at_ms), "tenant": tenant, "class": query_class, "first": False,
            "statements": sampler.sample_statements(query_class, int(at_ms))}


def build_zipf_trace(application: Application, tenants: dict[str, QuerySampler], duration_s: int,
                     rng: random.Random) -> list[dict[str, Any]]:
    """Returns Poisson traffic in which a tenant's rate is inversely proportional to its rank."""
    class_weights = application.first_query_weights | application.session_weights
    requests = []
    for rank, (tenant, sampler) in enumerate(tenants.items(), 1):
        rate_per_ms = MAX_ACTIVE_RATE_PER_MS * min(ZIPF_HEAD_FRACTION * len(tenants) / rank, 1)
        at_ms = 0.0
        while (at_ms := at_ms + rng.expovariate(rate_per_ms)) < 1000 * duration_s:
            requests.append(make_request(tenant, sampler, sample_key(rng, class_weights), at_ms))
    return requests


def build_part_trace(part: Part, tenants: dict[str, QuerySampler], warm_up_read_count: int,
                     rng: random.Random) -> list[dict[str, Any]]:
    application = APPLICATIONS[part.application_name]
    if part.scenario == "active":
        trace = build_active_trace(application, tenants, part.duration_s, rng)
    elif part.scenario == "zipf":
        trace = build_zipf_trace(application, tenants, part.duration_s, rng)
    else:
        wakes_per_minute = max(round(60 * part.tenant_count / max(part.duration_s, 1)), 1)
        trace = build_trace(application, tenants, part.scenario, wakes_per_minute, rng)
    spread_s = part.duration_s if part.scenario == "herd" else 0
    for request in trace:
        request["at_ms"] += int(1000 * (part.start_s + spread_s * rng.random()))
    if part.scenario in ("active", "zipf"):
        trace += [make_request(tenant, sampler, sample_key(rng, application.first_query_weights),
                               1000 * part.start_s * rng.random())
                  for tenant, sampler in tenants.items() for _ in range(warm_up_read_count)]
    return trace


def find_templates(directory: Path, application_name: str, seed: int) -> dict[Path, float]:
    """Returns the application's templates of the default sizes, with their shares."""
    weights = {directory / f"{application_name}-{size}mb-s{seed}.db": weight
               for size, weight in SIZE_WEIGHTS.items()}
    if not any(path.exists() for path in weights):
        raise SystemExit(f"{directory} has no template of {application_name} with --seed {seed}")
    return {path: weight for path, weight in weights.items() if path.exists()}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the templates/ of generate.py")
    parser.add_argument("parts", type=parse_part, nargs="+",
                        metavar="NAME:SCENARIO:TENANTS:START_S:DURATION_S[:APPLICATION]")
    parser.add_argument("--seed", type=int, default=1, help="of the templates")
    parser.add_argument("--trace-seed", default="")
    parser.add_argument("--max-aging-writes", type=int, default=0,
                        help="the history gives each tenant a uniform number of writes up to this")
    parser.add_argument("--aging-writes-per-s", type=float, default=500)
    parser.add_argument("--warm-up-reads", type=int, default=0,
                        help="of each active tenant, before START_S")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    rng = random.Random(f"{args.seed}-schedule{args.trace_seed}")
    samplers: dict[Path, QuerySampler] = {}
    all_paths: dict[str, Path] = {}
    trace = []
    for part in args.parts:
        weights = find_templates(args.directory / "templates", part.application_name, args.seed)
        samplers |= {path: APPLICATIONS[part.application_name].sampler_type(path, rng)
                     for path in weights if path not in samplers}
        paths = {f"{part.name}.t{index:07}": sample_key(rng, weights)
                 for index in range(part.tenant_count)}
        trace += build_part_trace(part, {tenant: samplers[path] for tenant, path in paths.items()},
                                  args.warm_up_reads, rng)
        all_paths |= paths
    aged_tenants = [tenant for tenant in all_paths
                    for _ in range(rng.randint(0, args.max_aging_writes))]
    rng.shuffle(aged_tenants)
    write_jsonl(args.directory / "history.jsonl",
                [make_request(tenant, samplers[all_paths[tenant]], "write",
                              1000 * index / args.aging_writes_per_s)
                 for index, tenant in enumerate(aged_tenants)])
    write_jsonl(args.directory / "tenants.jsonl",
                [{"tenant": tenant, "template": path.stem} for tenant, path in all_paths.items()])
    write_jsonl(args.directory / "trace.jsonl", sorted(trace, key=itemgetter("at_ms")))


if __name__ == "__main__":
    main()
