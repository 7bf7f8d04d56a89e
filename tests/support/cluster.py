"""Node processes that share one store."""

import http.client
import os
from pathlib import Path
from typing import Any, Mapping, Sequence

from support.hrana import HranaClient, HttpResponse, Json, Row, send_request
from support.processes import ServerProcess
from support.streams import CLOSE_REQUEST, Reply, Stream

# A restart on a stale cache is the harder case. Earlier releases ignore the variable.
KEPT_CACHE_ENVIRONMENT = {"COLDPAGE_KEEP_CACHE_ON_EXIT": "1"}


class Node(ServerProcess):
    def __init__(self, node_id: str, arguments: Sequence[str | Path],
                 environment: Mapping[str, str], log_path: Path) -> None:
        super().__init__(arguments, environment, log_path)
        self.node_id = node_id
        self.token = environment.get("COLDPAGE_TOKEN")
        self.store_endpoint_url = environment.get("AWS_ENDPOINT_URL")

    def connect(self, database_name: str) -> HranaClient:
        return HranaClient(self.url, database_name, self.token)

    def open_stream(self, database_name: str, token: str | None = None,
                    baton: str | None = None) -> Stream:
        return Stream(self.url, database_name, token or self.token, baton)

    def send_sql(self, database_name: str, *requests: str | Json, token: str | None = None,
                 baton: str | None = None, **options: Any) -> Reply:
        """Sends one pipeline that closes its stream. `options` are those of Stream.send_sql."""
        stream = self.open_stream(database_name, token, baton)
        return stream.send_sql(*requests, CLOSE_REQUEST, **options)

    def run_sql(self, database_name: str, *requests: str | Json, **options: Any) -> list[Row]:
        """As send_sql, but returns the rows of the last statement, or raises HranaError."""
        return self.send_sql(database_name, *requests, **options).get_rows()

    def send_request(self, method: str, path: str, body: bytes | None = None,
                     **options: Any) -> HttpResponse:
        options.setdefault("token", self.token)
        return send_request(method, self.url + path, body, **options)

    def is_healthy(self) -> bool:
        try:
            return self.send_request("GET", "/health").status == 200
        except (OSError, http.client.HTTPException):
            return False

    def cancel_queries(self, sql_fragment: str = "") -> int:
        """Cancels the running queries that contain `sql_fragment`, and returns their count."""
        queries = self.send_request("GET", "/admin/queries").parse_json()["queries"]
        query_ids = [query["id"] for query in queries if sql_fragment in str(query)]
        for query_id in query_ids:
            self.send_request("DELETE", f"/admin/queries/{query_id}")
        return len(query_ids)

    def find_placed_name(self) -> str:
        """Returns a database name whose placement node is this one."""
        return next(name for name in (f"tenant{index}" for index in range(1000))
                    if self.call_admin("GET", f"{name}/placement")["node_id"] == self.node_id)

    def call_admin(self, method: str, path: str, body: bytes | None = None,
                   expected_status: int = 200) -> Any:
        """Sends a request to /admin/databases/`path`, and returns its JSON reply."""
        response = send_request(method, f"{self.url}/admin/databases/{path}", body, self.token)
        assert response.status == expected_status, response.body
        return response.parse_json()

    def create_database(self, database_name: str, script: str = "") -> None:
        self.call_admin("PUT", database_name)
        if script:
            self.connect(database_name).execute_script(script)

    def create_items_database(self, database_name: str) -> HranaClient:
        """Creates a database with the table items(id, name) and the row (1, 'first')."""
        self.create_database(database_name)
        client = self.connect(database_name)
        client.execute_script("CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT);"
                              "INSERT INTO items VALUES (1, 'first')")
        return client

    def read_metric(self, name: str, ca_file: str | None = None) -> float:
        response = send_request("GET", f"{self.url}/metrics", token=self.token, ca_file=ca_file)
        samples = (line.rpartition(" ") for line in response.body.decode().splitlines())
        return next((float(value) for key, _, value in samples if key == name), 0.0)

    def get_member_ids(self) -> set[str]:
        response = send_request("GET", f"{self.url}/admin/members", token=self.token)
        return {member["node_id"] for member in response.parse_json()["members"]}


class Cluster:
    """Starts nodes on demand. `store_environment` holds COLDPAGE_STORE and its AWS variables."""

    def __init__(self, build_directory: Path, store_environment: Mapping[str, str],
                 work_directory: Path) -> None:
        self.executable = build_directory / "bin" / "coldpage"
        inherited = {name: value for name, value in os.environ.items()
                     if not name.startswith("COLDPAGE_")}
        self.environment = {**inherited, **KEPT_CACHE_ENVIRONMENT, **store_environment}
        self.work_directory = work_directory
        self.nodes: list[Node] = []

    def start_node(self, *options: str | Path, node_id: str | None = None,
                   command_prefix: Sequence[str] = (), address: str = "127.0.0.1:0",
                   executable: Path | None = None) -> Node:
        node_id = node_id or f"node-{len(self.nodes)}"
        arguments: list[str | Path] = [
            *command_prefix, executable or self.executable, "serve", "--listen", address,
            "--node-id", node_id, "--cache-dir", self.work_directory / node_id, *options]
        log_path = self.work_directory / f"{node_id}.log"
        self.nodes.append(Node(node_id, arguments, self.environment, log_path))
        return self.nodes[-1]

    def start_nodes(self, node_count: int, *options: str | Path) -> list[Node]:
        """A node announces itself before it is ready, so all nodes know each other on return."""
        return [self.start_node(*options) for _ in range(node_count)]

    def find_placement_node(self, database_name: str, entry_node: Node) -> Node:
        response = send_request(
            "GET", f"{entry_node.url}/admin/databases/{database_name}/placement",
            token=entry_node.token)
        node_id = response.parse_json()["node_id"]
        return next(node for node in reversed(self.nodes) if node.node_id == node_id)

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.kill()
