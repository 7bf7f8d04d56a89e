"""Rebuilds every tenant from the two change feeds under faults, and compares it with its export."""

import argparse
import contextlib
import json
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

from fault_test.faults import NODE_FAULTS
from fault_test.local_clients import CliClient
from fault_test.testbed import Testbed
from feed_test.consumer import Consumer
from feed_test.tenant_copy import read_file_contents
from feed_test.writers import SCHEMA, Writers
from support.programs import create_sqlite_file

FAULT_KINDS = ["kill", "pause", "full_partition", "store_partition", "peer_partition",
               "kill_late_writes", "terminate", "long_pause"]
# Longer than the lifetime of a node's records, so that its names are recovered meanwhile.
LONG_PAUSE_SECONDS = 45.0
MAX_LAG_SECONDS = 5.0
MAX_CRASH_LAG_SECONDS = 60.0
MIN_ACTIVE_TENANT_COUNT = 6
COMMAND_CONCURRENCY = 8
COMMAND_KILL_PROBABILITY = 0.2


@contextlib.contextmanager
def run_tasks(tasks: list[Callable[[threading.Event], None]]) -> Iterator[None]:
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task, stop_event) for task in tasks]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def inject_faults(testbed: Testbed, writers: Writers, generator: random.Random,
                  fault_count: int) -> Counter[str]:
    kinds = [FAULT_KINDS[index % len(FAULT_KINDS)] for index in range(fault_count)]
    writers.kill_probability = COMMAND_KILL_PROBABILITY if kinds else 0
    for kind in kinds:
        fault = NODE_FAULTS[kind.removeprefix("long_")]
        with fault.apply(testbed, generator.choice(testbed.nodes)):
            writers.retire_last_tenants(MIN_ACTIVE_TENANT_COUNT)
            time.sleep(LONG_PAUSE_SECONDS if kind == "long_pause"
                       else generator.uniform(fault.min_seconds, fault.max_seconds))
        time.sleep(generator.uniform(1, 3))
    return Counter(kinds)


def wait_for_copies(cli: CliClient, consumer: Consumer, deadline: float) -> list[str]:
    """Returns the live tenants, once their copies have their versions or `deadline` has passed."""
    names = cli.run_command("list").split()

    def read_last_version(name: str) -> int:
        return int(json.loads(cli.run_command("versions", name, "--json"))[-1]["version"])

    with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
        versions = dict(zip(names, executor.map(read_last_version, names)))
    while time.monotonic() < deadline and versions != {
            name: copy.version for name, copy in list(consumer.copies.items())}:
        time.sleep(0.2)
    return names


def compare_copies(cli: CliClient, consumer: Consumer, names: list[str],
                   directory: Path) -> list[str]:
    errors = [f"{name}: is deleted, and has a copy" for name in consumer.copies.keys() - names]
    for name in names:
        path = directory / f"{name}.db"
        cli.run_command("export", name, path)
        copy = consumer.copies.get(name)
        if copy and copy.get_contents() == read_file_contents(path):
            path.unlink()
        else:
            errors.append(f"{name}: the copy of version {copy and copy.version} is not {path}")
    return errors


def describe_lags(lags: list[float]) -> str:
    lags = sorted(lags) or [0.0]
    return f"median {lags[len(lags) // 2]:.1f} s, maximum {lags[-1]:.1f} s"


def run_test(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> list[str]:
    generator = random.Random(arguments.seed)
    cli = CliClient(arguments.build_directory)
    testbed = Testbed(stack, arguments.build_directory, arguments.directory, arguments.nodes)
    for node in testbed.nodes:
        node.retention_arguments = []
        testbed.add_proxy(node)
        testbed.start_node(node)
    template_path = create_sqlite_file(arguments.directory / "template.db", SCHEMA)
    names = [f"tenant-{index}" for index in range(arguments.tenants)]
    with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
        list(executor.map(lambda name: cli.run_command("import", template_path, name), names))
    consumer = Consumer(testbed.get_urls)
    writers = Writers(cli.executable, testbed.get_urls, names, template_path)

    def bind_generator(task: Callable[[random.Random, threading.Event], None]
                       ) -> Callable[[threading.Event], None]:
        task_generator = random.Random(generator.random())
        return lambda stop_event: task(task_generator, stop_event)

    with run_tasks([consumer.follow_fleet_feed, consumer.update_copies]):
        with run_tasks([bind_generator(writers.write_through_nodes)
                        for _ in range(arguments.clients)]):
            with run_tasks([bind_generator(writers.run_commands) for _ in range(2)]):
                start_time = time.time()
                time.sleep(arguments.quiet_s)
                quiet_lags = [lag for change_time, lag in consumer.lags if change_time > start_time]
                fault_counts = inject_faults(testbed, writers, generator, arguments.faults)
            # No node reports its last commits.
            if arguments.faults:
                for node in testbed.nodes:
                    node.kill()
            end_time = time.monotonic()
        if arguments.faults:
            for node in testbed.nodes:
                node.start()
        names = wait_for_copies(cli, consumer, end_time + MAX_CRASH_LAG_SECONDS)
        print(f"The copies were current {time.monotonic() - end_time:.1f} s after the last write.")
    for title, counts in [("Faults", fault_counts), ("Writes", writers.success_counts),
                          ("Entries", consumer.entry_counts)]:
        print(f"{title}:", ", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    print(f"Lag without faults: {describe_lags(quiet_lags)}. "
          f"In all: {describe_lags([lag for _, lag in consumer.lags])}.")
    errors = consumer.errors + compare_copies(cli, consumer, names, arguments.directory)
    if max(quiet_lags, default=0) > MAX_LAG_SECONDS and not arguments.busy_machine:
        errors.append(f"the lag without faults exceeds {MAX_LAG_SECONDS} s")
    if any(lag > MAX_CRASH_LAG_SECONDS for change_time, lag in consumer.lags
           if change_time > start_time):
        errors.append(f"the lag exceeds {MAX_CRASH_LAG_SECONDS} s")
    print(f"Compared {len(names)} tenants.")
    return errors


def main() -> int:
    parser = argparse.ArgumentParser(prog="feed_test.sh", description=__doc__)
    parser.add_argument("directory", type=Path, help="for the store and the logs")
    parser.add_argument("--build-directory", type=Path,
                        default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--tenants", type=int, default=60)
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument("--faults", type=int, default=2 * len(FAULT_KINDS))
    parser.add_argument("--quiet-s", type=float, default=20, help="the time before the first fault")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--busy-machine", action="store_true", help="do not require the lag of 5 s")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        errors = run_test(stack, arguments)
    print("\n".join(errors) or "Every copy equals its export.")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
