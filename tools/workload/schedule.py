#!/usr/bin/env python3
"""Writes one CRM trace that consists of several scenarios; see docs/scale.md."""

import argparse
import random
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

from application import QuerySampler
from crm import CRM
from generate import (MAX_ACTIVE_RATE_PER_MS, SIZE_WEIGHTS, build_active_trace, build_trace,
                      sample_key, write_jsonl)

SCENARIOS = ("steady", "sessions", "herd", "active", "zipf")
# In the zipf scenario, this share of the tenants has the highest rate, MAX_ACTIVE_RATE_PER_MS.
ZIPF_HEAD_FRACTION = 0.07


class Part(NamedTuple):
    name: str
    scenario: str
    tenant_count: int
    start_s: int
    duration_s: int


def parse_part(text: str) -> Part:
    name, scenario, *numbers = text.split(":")
    part = Part(name, scenario, *map(int, numbers))
    if scenario not in SCENARIOS or (part.duration_s <= 0 and scenario != "herd"):
        raise argparse.ArgumentTypeError(
            f"{text}: SCENARIO must be one of {SCENARIOS}, and DURATION_S positive except for herd")
    return part


def make_request(tenant: str, sampler: QuerySampler, query_class: str,
                 at_ms: float) -> dict[str, Any]:
    return {"at_ms": int(at_ms), "tenant": tenant, "class": query_class, "first": False,
            "statements": sampler.sample_statements(query_class, int(at_ms))}


def build_zipf_trace(tenants: dict[str, QuerySampler], duration_s: int,
                     rng: random.Random) -> list[dict[str, Any]]:
    """Returns Poisson traffic in which a tenant's rate is inversely proportional to its rank."""
    class_weights = CRM.first_query_weights | CRM.session_weights
    requests = []
    for rank, (tenant, sampler) in enumerate(tenants.items(), 1):
        rate_per_ms = MAX_ACTIVE_RATE_PER_MS * min(ZIPF_HEAD_FRACTION * len(tenants) / rank, 1)
        at_ms = 0.0
        while (at_ms := at_ms + rng.expovariate(rate_per_ms)) < 1000 * duration_s:
            requests.append(make_request(tenant, sampler, sample_key(rng, class_weights), at_ms))
    return requests


def build_part_trace(part: Part, tenants: dict[str, QuerySampler], warm_up_read_count: int,
                     rng: random.Random) -> list[dict[str, Any]]:
    if part.scenario == "active":
        trace = build_active_trace(CRM, tenants, part.duration_s, rng)
    elif part.scenario == "zipf":
        trace = build_zipf_trace(tenants, part.duration_s, rng)
    else:
        wakes_per_minute = max(round(60 * part.tenant_count / max(part.duration_s, 1)), 1)
        trace = build_trace(CRM, tenants, part.scenario, wakes_per_minute, rng)
    spread_s = part.duration_s if part.scenario == "herd" else 0
    for request in trace:
        request["at_ms"] += int(1000 * (part.start_s + spread_s * rng.random()))
    if part.scenario in ("active", "zipf"):
        trace += [make_request(tenant, sampler, sample_key(rng, CRM.first_query_weights),
                               1000 * part.start_s * rng.random())
                  for tenant, sampler in tenants.items() for _ in range(warm_up_read_count)]
    return trace


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the templates/ of generate.py")
    parser.add_argument("parts", type=parse_part, nargs="+",
                        metavar="NAME:SCENARIO:TENANTS:START_S:DURATION_S")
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
    template_names = {size: f"crm-{size}mb-s{args.seed}" for size in SIZE_WEIGHTS}
    samplers = {size: CRM.sampler_type(args.directory / "templates" / f"{name}.db", rng)
                for size, name in template_names.items()}
    all_sizes: dict[str, int] = {}
    trace = []
    for part in args.parts:
        sizes = {f"{part.name}.t{index:07}": sample_key(rng, SIZE_WEIGHTS)
                 for index in range(part.tenant_count)}
        trace += build_part_trace(part, {tenant: samplers[size] for tenant, size in sizes.items()},
                                  args.warm_up_reads, rng)
        all_sizes |= sizes
    aged_tenants = [tenant for tenant in all_sizes
                    for _ in range(rng.randint(0, args.max_aging_writes))]
    rng.shuffle(aged_tenants)
    write_jsonl(args.directory / "history.jsonl",
                [make_request(tenant, samplers[all_sizes[tenant]], "write",
                              1000 * index / args.aging_writes_per_s)
                 for index, tenant in enumerate(aged_tenants)])
    write_jsonl(args.directory / "tenants.jsonl",
                [{"tenant": tenant, "template": template_names[size]}
                 for tenant, size in all_sizes.items()])
    write_jsonl(args.directory / "trace.jsonl", sorted(trace, key=itemgetter("at_ms")))


if __name__ == "__main__":
    main()
