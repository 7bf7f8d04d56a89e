"""The kinds of fault. Each is a context manager: entry causes the fault, and exit repairs it."""

import contextlib
import os
import random
import resource
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Callable, ContextManager, Iterator

from fault_test.peer_network import LinkFailure, Partition
from fault_test.testbed import Node, Testbed
from support.hrana import Json

DAMAGE_INTERVAL_BYTES = 64 * 1024
FULL_DISK_FILE_BYTES = 1000
SLOW_NODE_PAUSE_SECONDS = 0.12
SLOW_NODE_RUN_SECONDS = 0.04


def damage_files(directory: Path) -> None:
    """Overwrites bytes throughout every file, and truncates some of the files."""
    for path in (path for path in directory.rglob("*") if path.is_file()):
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            size = file.seek(0, os.SEEK_END)
            for offset in range(0, size, DAMAGE_INTERVAL_BYTES):
                length = min(DAMAGE_INTERVAL_BYTES, size - offset)
                os.pwrite(file.fileno(), os.urandom(1), offset + random.randrange(length))
            if random.random() < 0.3:
                file.truncate(random.randint(0, size))


@contextlib.contextmanager
def kill_node(testbed: Testbed, node: Node,
              change_cache: Callable[[Path], None] = lambda directory: None) -> Iterator[None]:
    node.send_kill_signal()  # The probes do not wait for the exit, which can take a second.
    yield
    node.server.kill()
    change_cache(node.cache_directory)
    node.start()


@contextlib.contextmanager
def kill_all_nodes(testbed: Testbed) -> Iterator[None]:
    """The nodes return with new advertised URLs, behind proxies."""
    for node in testbed.nodes:
        node.kill()
    yield
    for node in testbed.nodes:
        testbed.add_proxy(node)
        node.start()


@contextlib.contextmanager
def terminate_node(testbed: Testbed, node: Node,
                   run_after_exit: Callable[[], None] = lambda: None) -> Iterator[None]:
    signal_time = time.time()
    node.server.process.terminate()
    yield
    testbed.wait_for_exit(node, signal_time)
    run_after_exit()
    node.start()


@contextlib.contextmanager
def pause_process(process: "subprocess.Popen[str]") -> Iterator[None]:
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def slow_down_node(testbed: Testbed, node: Node) -> Iterator[None]:
    """Repeats pauses that are too short for a revocation."""
    stop_event = threading.Event()

    def repeat_pauses() -> None:
        while not stop_event.wait(SLOW_NODE_RUN_SECONDS):
            with pause_process(node.server.process):
                time.sleep(SLOW_NODE_PAUSE_SECONDS)

    thread = threading.Thread(target=repeat_pauses)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@contextlib.contextmanager
def partition_node(testbed: Testbed, node: Node, holds_sent: bool = True,
                   holds_received: bool = True) -> Iterator[None]:
    testbed.network.partitions[node.url] = Partition(node.url, node.server.process.pid, holds_sent,
                                                     holds_received)
    yield
    del testbed.network.partitions[node.url]


@contextlib.contextmanager
def fail_link(testbed: Testbed, node: Node, peer: Node) -> Iterator[list[LinkFailure]]:
    """`node` and `peer` reach everything but each other."""
    failures = [LinkFailure(source.server.process.pid, destination.url)
                for source, destination in [(node, peer), (peer, node)]]
    testbed.network.partitions.update({item.destination_url: item for item in failures})
    yield failures
    del testbed.network.partitions[node.url], testbed.network.partitions[peer.url]


@contextlib.contextmanager
def truncate_peer_replies(testbed: Testbed, node: Node,
                          choose_size: Callable[[int], int] = random.randrange) -> Iterator[None]:
    testbed.network.reply_faults[node.url] = choose_size
    yield
    del testbed.network.reply_faults[node.url]


def apply_node_rule(testbed: Testbed, node: Node, rule: Json) -> ContextManager[None]:
    return testbed.apply_store_rule({**rule, "user_agent": node.user_agent})


@contextlib.contextmanager
def isolate_node(testbed: Testbed, node: Node) -> Iterator[None]:
    """Only clients still reach the node."""
    with partition_node(testbed, node), apply_node_rule(testbed, node, {"action": "blackhole"}):
        yield


@contextlib.contextmanager
def kill_with_late_writes(testbed: Testbed, node: Node) -> Iterator[None]:
    """The node's last writes reach the store after another node could have taken over."""
    with apply_node_rule(testbed, node, {"action": "late_write", "method": "PUT",
                                         "delay_ms": random.randint(2000, 7000)}):
        yield
        node.kill()
    node.start()


@contextlib.contextmanager
def fill_disk(testbed: Testbed, node: Node) -> Iterator[None]:
    process_id = node.server.process.pid
    limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE)
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (FULL_DISK_FILE_BYTES, limits[1]))
    yield
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)


@contextlib.contextmanager
def damage_cache(testbed: Testbed, node: Node) -> Iterator[None]:
    damage_files(node.cache_directory)
    yield


@dataclass
class NodeFault:
    apply: Callable[[Testbed, Node], ContextManager[None]]
    min_seconds: float
    max_seconds: float


@dataclass
class StoreFault:
    """A rule of the store that applies to every process."""

    rule: Json
    max_seconds: float = 4.0


# A lease lasts 3.5 s, so the durations fall on both sides of it.
NODE_FAULTS = {
    "kill": NodeFault(kill_node, 0, 5),
    "kill_empty_cache": NodeFault(partial(kill_node, change_cache=shutil.rmtree), 0, 5),
    "kill_damaged_cache": NodeFault(partial(kill_node, change_cache=damage_files), 0, 2),
    "kill_late_writes": NodeFault(kill_with_late_writes, 0.3, 1),
    "terminate": NodeFault(terminate_node, 0, 1),
    "pause": NodeFault(lambda testbed, node: pause_process(node.server.process), 3.6, 9),
    "short_pause": NodeFault(lambda testbed, node: pause_process(node.server.process), 0.3, 3.6),
    "slow_node": NodeFault(slow_down_node, 6, 10),
    "peer_partition": NodeFault(partition_node, 1, 6),
    "peer_partition_sent": NodeFault(partial(partition_node, holds_received=False), 1, 6),
    "peer_partition_received": NodeFault(partial(partition_node, holds_sent=False), 1, 6),
    "truncated_peer_replies": NodeFault(truncate_peer_replies, 2, 6),
    "lost_peer_replies": NodeFault(partial(truncate_peer_replies, choose_size=lambda size: 0),
                                   2, 6),
    "store_partition": NodeFault(partial(apply_node_rule, rule={"action": "blackhole"}), 2, 7),
    "store_partition_replies": NodeFault(partial(apply_node_rule, rule={"action": "lost_reply"}),
                                         2, 7),
    # The node keeps answering, so its clients learn the outcome of the commits that are fenced.
    "store_writes_refused": NodeFault(
        partial(apply_node_rule, rule={"action": "error", "method": "PUT"}), 4, 8),
    "full_partition": NodeFault(isolate_node, 3, 8),
    "full_disk": NodeFault(fill_disk, 2, 5),
    "damaged_cache": NodeFault(damage_cache, 0, 0),
}

# Each of these runs by itself, and lasts longer than a lease.
LASTING_STORE_RULES: dict[str, Json] = {
    "slow_store": {"action": "delay", "delay_ms": 750},
    "throttled_store": {"action": "slow_down", "requests_per_second": 100, "prefix_length": 1},
    "throttled_leases": {"action": "error", "status": 503, "key": "*nodes/*"},
    "status_503_outage": {"action": "error", "status": 503},
    "silent_outage": {"action": "blackhole"},
}

STORE_FAULTS = {
    "store_outage": StoreFault({"action": "reset"}, 5),
    "lost_replies": StoreFault({"action": "lost_reply", "probability": 0.1}),
    "late_writes": StoreFault({"action": "late_write", "method": "PUT", "delay_ms": 1500,
                               "probability": 0.1}),
    "very_late_writes": StoreFault({"action": "late_write", "method": "PUT", "status": 500,
                                    "delay_ms": 8000, "probability": 0.1}),
    "errors_after_write": StoreFault({"action": "error_after_write", "status": 500,
                                      "probability": 0.1}),
    "status_409": StoreFault({"action": "error", "method": "PUT", "status": 409,
                              "probability": 0.2}),
    "status_429": StoreFault({"action": "key_write_limit", "requests_per_second": 3}),
    "status_503": StoreFault({"action": "error", "status": 503, "probability": 0.2}),
    "damaged_bodies": StoreFault({"action": "damaged_body", "probability": 0.1}),
    "short_bodies": StoreFault({"action": "short_body", "probability": 0.1}),
    "slow_requests": StoreFault({"action": "delay", "delay_ms": 2500, "probability": 0.05}),
}
