"""The store and the three nodes of one worker process."""

import contextlib
import http.client
import itertools
import json
import os
import shutil
import tempfile
from pathlib import Path
from typing import ContextManager, Iterator

from support.cluster import Cluster, Node
from support.hrana import REQUEST_TIMEOUT_SECONDS, HttpResponse, send_request
from support.processes import ServerProcess, repeat_for, wait_until

NODE_COUNT = 3
# No stream may expire on a slow machine, also on a node that is shutting down. One thread
# runs all streams of a session, so a stream that waits for a lease waits until it expires.
NODE_OPTIONS = ["--threads", "2", "--cache-size", "64MiB", "--transaction-idle-timeout", "10m",
                "--drain-timeout", "10m", "--transaction-lease-time", "20ms"]
STREAM_MEMORY_BYTES = 64 * 2**20  # An eighth of the memory limit.
# With these, a small database has absent pages, which SQLite requests one at a time.
FAULT_OPTIONS = ["--memory-limit", str(8 * STREAM_MEMORY_BYTES), "--no-hydration",
                 "--no-index-preload", "--prefetch", "off"]


class NodeConnection:
    """One persistent HTTP connection."""

    def __init__(self, node: Node) -> None:
        self.connection = http.client.HTTPConnection(node.url.removeprefix("http://"),
                                                     timeout=REQUEST_TIMEOUT_SECONDS)

    def post_request(self, path: str, body: bytes) -> HttpResponse:
        self.connection.request("POST", path, body)
        response = self.connection.getresponse()
        return HttpResponse(response.status, response.headers, response.read())

    def close(self) -> None:
        self.connection.close()


class Testbed:
    def __init__(self, stack: contextlib.ExitStack, build_directory: Path,
                 store_profile: str, has_faults: bool) -> None:
        self.node_options = NODE_OPTIONS + FAULT_OPTIONS * has_faults
        self.library_path = build_directory / "lib" / "coldpage" / "libsqlite3.so.0"
        self.work_directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="coldpage-session-test-")))
        self.rig = ServerProcess(
            [build_directory / "bin" / "coldpage-store", "--listen", "127.0.0.1:0", "--threads",
             "2", "--data", self.work_directory / "store", "--profile", store_profile],
            os.environ, self.work_directory / "store.log")
        stack.callback(self.rig.kill)
        self.cluster = Cluster(build_directory, {
            "COLDPAGE_STORE": "s3://tests/sessions", "AWS_ENDPOINT_URL": self.rig.url,
            "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"
        }, self.work_directory)
        stack.callback(self.cluster.kill_nodes)
        self.nodes = self.cluster.start_nodes(NODE_COUNT, *self.node_options)
        self.draining_nodes: list[Node] = []
        self.database_numbers = itertools.count()

    def create_database(self) -> str:
        database_name = f"session{next(self.database_numbers)}"
        self.nodes[0].create_database(database_name)
        return database_name

    def drop_caches(self) -> None:
        for node in self.nodes:
            response = send_request("POST", f"{node.url}/admin/caches/drop")
            assert response.status == 200, response.body

    def replace_placement_node(self, database_name: str) -> None:
        """The replaced node keeps running until its streams have moved or closed."""
        # A node's member list can include a replaced node again, until it probes that one.
        for _ in repeat_for(REQUEST_TIMEOUT_SECONDS, 0.05):
            old_node = self.cluster.find_placement_node(database_name, self.nodes[0])
            if old_node in self.nodes:
                break
        else:
            raise TimeoutError(f"{database_name} is still placed on {old_node.node_id}")
        old_node.process.terminate()
        self.draining_nodes.append(old_node)
        self.nodes[self.nodes.index(old_node)] = self.cluster.start_node(*self.node_options)
        node_ids = {node.node_id for node in self.nodes}
        wait_until(lambda: all(node.get_member_ids() == node_ids for node in self.nodes))

    def check_node_exits(self) -> None:
        """Raises RuntimeError if a node has crashed. Deletes the caches of drained nodes."""
        for node in self.nodes + self.draining_nodes:
            if (exit_code := node.process.poll()) is None:
                continue
            if exit_code != 0 or node in self.nodes:
                raise RuntimeError(f"{node.node_id} exited with code {exit_code}: "
                                   f"{node.read_log()[-2000:]}")
            self.draining_nodes.remove(node)
            node.kill()
            shutil.rmtree(self.work_directory / node.node_id, ignore_errors=True)

    def refuse_commits(self, database_name: str) -> ContextManager[None]:
        return self.refuse_requests(method="PUT", key=f"*-{database_name}/manifest")

    def refuse_reads(self, database_name: str, count: int) -> ContextManager[None]:
        if count == 0:
            return contextlib.nullcontext()
        return self.refuse_requests(method="GET", key=f"*-{database_name}/objects/*", count=count)

    @contextlib.contextmanager
    def refuse_requests(self, **conditions: object) -> Iterator[None]:
        rule = {"action": "error", "status": 403, **conditions}
        url = f"{self.rig.url}/_rig/faults"
        rule_id = send_request("POST", url, json.dumps(rule).encode()).parse_json()["id"]
        try:
            yield
        finally:
            send_request("DELETE", f"{url}/{rule_id}")
