"""Compares seeded client sessions on three nodes with the same sessions on stock SQLite.

Exits with 1 after a difference, for which it prints the seed and a minimized session.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import sys
import time
from collections import Counter
from pathlib import Path

from session_test.fault_generator import FaultSessionGenerator
from session_test.generator import SessionGenerator
from session_test.minimizer import Minimizer
from session_test.session import Session
from session_test.testbed import Testbed


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="session_test.sh", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build-directory", type=Path, help="has the programs and their SQLite",
                        default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--statements", type=int, default=20_000,
                        help="sessions start until this many statements have run")
    parser.add_argument("--first-seed", type=int, default=0, help="the seed of the first session")
    parser.add_argument("--jobs", type=int, default=1,
                        help="parallel processes, each with its own store and nodes")
    parser.add_argument("--store-profile", default="instant", help="a profile of coldpage-store")
    parser.add_argument("--faults", action="store_true",
                        help="run sessions with cold first statements, failed page reads and "
                             "refused allocations instead")
    parser.add_argument("--max-differences", type=int, default=1,
                        help="a process stops after this many failed sessions")
    parser.add_argument("--minimize-timeout-s", type=float, default=60,
                        help="the time limit for minimizing one failed session")
    arguments = parser.parse_args()
    if min(arguments.statements, arguments.jobs, arguments.max_differences) < 1:
        parser.error("--statements, --jobs and --max-differences must be at least 1")
    return arguments


def run_session(testbed: Testbed, seed: int, arguments: argparse.Namespace) -> Counter[str]:
    session = Session(testbed)
    generator = (FaultSessionGenerator if arguments.faults else SessionGenerator)(seed, session)
    difference = session.find_difference(generator.generate_events())
    if difference is not None:
        minimizer = Minimizer(testbed, session.events, difference, arguments.minimize_timeout_s)
        minimizer.minimize_session()
        print("\n".join([f"FAILED: --first-seed {seed} --statements 1", *map(str, minimizer.events),
                         f"difference at: {minimizer.difference}\n"]))
    return session.counts + Counter(sessions=1, differences=int(difference is not None))


def run_job(arguments: argparse.Namespace, job_index: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    seeds = itertools.count(arguments.first_seed + job_index, arguments.jobs)
    with contextlib.ExitStack() as stack:
        testbed = Testbed(stack, arguments.build_directory.resolve(), arguments.store_profile,
                          arguments.faults)
        while (counts["statements"] * arguments.jobs < arguments.statements
               and counts["differences"] < arguments.max_differences):
            seed = next(seeds)
            try:
                counts += run_session(testbed, seed, arguments)
            except Exception as error:
                raise RuntimeError(f"the session with seed {seed} did not finish") from error
    return counts


def main() -> int:
    arguments = parse_arguments()
    start_time = time.monotonic()
    counts = Counter(differences=0)
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as executor:
        for job_counts in executor.map(run_job, itertools.repeat(arguments), range(arguments.jobs)):
            counts.update(job_counts)
    print(*(f"{name}={count}" for name, count in sorted(counts.items())),
          f"seconds={time.monotonic() - start_time:.0f}")
    return int(counts["differences"] > 0)


if __name__ == "__main__":
    sys.exit(main())
