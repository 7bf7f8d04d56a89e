"""The store and the node processes of a local run."""

import contextlib
import json
import math
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

from fault_test.peer_network import PeerNetwork
from support.hrana import Json, send_request
from support.processes import STOP_TIMEOUT_SECONDS, ServerProcess

BUCKET = "faults"
STORE_PREFIX = "fleet"
# The only settings that are not defaults: cleanup must run within the test, and within a pause.
READER_GRACE_SECONDS = 5
RESTORE_WINDOW_SECONDS = 5
RETENTION_ARGUMENTS = ["--restore-window", f"{RESTORE_WINDOW_SECONDS}s",
                       "--reader-grace-period", f"{READER_GRACE_SECONDS}s"]
CLEANUP_ARGUMENTS = ["--cleanup-interval", "2s"]
MAX_START_ATTEMPT_COUNT = 5
HEALTH_TIMEOUT_SECONDS = 30.0
STORE_UNAVAILABLE_EXIT_CODE = 4


class Node:
    """Keeps its id, address and cache directory across restarts."""

    def __init__(self, executable: Path, work_directory: Path, node_id: str, host: str) -> None:
        self.executable = executable
        self.node_id = node_id
        self.user_agent = f"coldpage/{node_id}"
        self.host = host
        self.url = f"http://{host}:0"
        self.advertise_arguments: list[str] = []
        self.limit_arguments: list[str] = []
        self.retention_arguments = RETENTION_ARGUMENTS
        self.cache_directory = work_directory / "caches" / node_id
        self.log_path = work_directory / f"{node_id}.log"
        self.unexpected_exit_codes: list[int] = []

    def start(self) -> None:
        """Retries as a supervisor would, because a node cannot start without the store."""
        # With SIGXFSZ ignored, a write past RLIMIT_FSIZE fails as it does on a full disk.
        arguments = ["env", "--ignore-signal=XFSZ", "COLDPAGE_KEEP_CACHE_ON_EXIT=1",
                     str(self.executable), "serve", "--node-id", self.node_id, "--listen",
                     self.url.removeprefix("http://"), "--cache-dir", str(self.cache_directory),
                     *self.advertise_arguments, *self.retention_arguments, *CLEANUP_ARGUMENTS,
                     *self.limit_arguments]
        for attempt in range(1, MAX_START_ATTEMPT_COUNT + 1):
            try:
                self.server = ServerProcess(arguments, os.environ, self.log_path)
                self.url = self.server.url
                return
            except RuntimeError:
                if attempt == MAX_START_ATTEMPT_COUNT:
                    raise
                time.sleep(1)

    def call_endpoint(self, method: str, path: str) -> bytes:
        response = send_request(method, self.url + path)
        if response.status != 200:
            raise RuntimeError(f"{method} {path} failed on {self.node_id}: {response.body!r}")
        return response.body

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        while (response := send_request("GET", f"{self.url}/health")).status != 200:
            if time.monotonic() > deadline:
                raise RuntimeError(f"/health fails on {self.node_id}: {response.body!r}")
            time.sleep(0.1)

    def read_metric(self, name: str) -> int:
        samples = (line.rpartition(" ")
                   for line in self.call_endpoint("GET", "/metrics").decode().splitlines())
        return int(next(float(value) for key, _, value in samples if key == name))

    def send_kill_signal(self) -> None:
        if (exit_code := self.server.process.poll()) is not None:
            self.unexpected_exit_codes.append(exit_code)
        self.server.process.kill()

    def kill(self) -> None:
        self.send_kill_signal()
        self.server.kill()


class Testbed:
    """Points the environment of this process, and so of its children, at a new store."""

    def __init__(self, stack: contextlib.ExitStack, build_directory: Path, work_directory: Path,
                 node_count: int) -> None:
        # Only this run binds these loopback addresses, so a port stays free during a restart.
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.rig = ServerProcess([build_directory / "bin" / "coldpage-store", "--listen",
                                  "127.0.0.1:0", "--data", work_directory / "store"],
                                 os.environ, work_directory / "store.log")
        stack.callback(self.rig.kill)
        for name in [name for name in os.environ if name.startswith(("AWS_", "COLDPAGE_"))]:
            del os.environ[name]
        os.environ.update(COLDPAGE_STORE=f"s3://{BUCKET}/{STORE_PREFIX}", AWS_REGION="us-east-1",
                          AWS_ENDPOINT_URL=self.rig.url, AWS_ACCESS_KEY_ID="test",
                          AWS_SECRET_ACCESS_KEY="test")
        self.stack = stack
        self.network = PeerNetwork()
        # By rule id: its `user_agent`, if any, and the time of its removal.
        self.store_rules: dict[int, tuple[str | None, float]] = {}
        self.nodes = [Node(build_directory / "bin" / "coldpage", work_directory, f"node-{index}",
                           f"{subnet}.{index + 1}") for index in range(node_count)]

    def start_node(self, node: Node) -> None:
        node.start()
        self.stack.callback(node.kill)

    @contextlib.contextmanager
    def restart_nodes(self) -> Iterator[None]:
        """Kills every node on entry, and starts them on exit."""
        for node in self.nodes:
            node.kill()
        yield
        with ThreadPoolExecutor(len(self.nodes)) as executor:
            list(executor.map(Node.start, self.nodes))

    def wait_for_exit(self, node: Node, signal_time: float) -> None:
        """The hand-over may fail only if a store rule applied to `node` after `signal_time`."""
        exit_code = node.server.process.wait(STOP_TIMEOUT_SECONDS)
        had_store_fault = any(user_agent in (None, node.user_agent) and end_time > signal_time
                              for user_agent, end_time in list(self.store_rules.values()))
        if exit_code != 0 and not (exit_code == STORE_UNAVAILABLE_EXIT_CODE and had_store_fault):
            node.unexpected_exit_codes.append(exit_code)
        node.server.kill()

    def add_proxy(self, node: Node) -> None:
        """From its next start, other nodes reach `node` through `network`, at a new URL."""
        proxy_url = self.network.add_proxy(node.host, lambda: node.url)
        node.advertise_arguments = ["--advertise", proxy_url]

    def get_urls(self) -> list[str]:
        return [node.url for node in self.nodes]

    @contextlib.contextmanager
    def apply_store_rule(self, rule: Json, affects_nodes: bool = True) -> Iterator[None]:
        response = send_request("POST", f"{self.rig.url}/_rig/faults", json.dumps(rule).encode())
        if response.status != 200:
            raise ValueError(f"the store refused the rule {rule}: {response.body!r}")
        rule_id = response.parse_json()["id"]
        user_agent = rule.get("user_agent") if affects_nodes else ""
        self.store_rules[rule_id] = user_agent, math.inf
        try:
            yield
        finally:
            send_request("DELETE", f"{self.rig.url}/_rig/faults/{rule_id}")
            self.store_rules[rule_id] = user_agent, time.time()
