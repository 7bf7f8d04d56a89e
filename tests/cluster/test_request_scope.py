"""Each way to start work on a database, against each rule of src/server/query/request_scope.h."""

import http.client
import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.expensive_sql import COUNTER
from support.hrana import make_execute_request
from support.node_limits import MIB, count_running_requests
from support.processes import poll_until, wait_until
from support.sockets import WebSocketStream, encode_request, start_request
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token, sign_token

ENDPOINT_SOURCE = Path(__file__).resolve().parents[2] / "src/server/hrana/database_endpoints.cc"
# A reply of these rows exceeds the buffers of both sockets.
SCHEMA = (f"CREATE TABLE notes AS {COUNTER} SELECT hex(randomblob(1500)) AS body "
          "FROM counter LIMIT 4000")
SHORT_QUERY = "SELECT count(*) FROM notes"
LARGE_QUERY = "SELECT body FROM notes LIMIT 3000"
ENDLESS_QUERY = f"{COUNTER} SELECT count(*) FROM counter"
ENDLESS_WRITE = f"UPDATE notes SET body = ({ENDLESS_QUERY})"
REPLICA_ERROR_CODES = {401: "UNAUTHORIZED", 403: "FORBIDDEN", 422: "REQUEST_QUARANTINED"}
ERROR_PATTERN = re.compile(rb'"code": ?"([A-Z_]+)"')

SQL_BODIES: dict[str, Callable[[str], object]] = {
    "/v2/pipeline": lambda sql: {"requests": [make_execute_request(sql)]},
    "/v3/pipeline": lambda sql: {"requests": [make_execute_request(sql)]},
    "/v3/cursor": lambda sql: {"batch": {"steps": [{"stmt": {"sql": sql}}]}},
    "/v1/execute": lambda sql: {"stmt": {"sql": sql}},
    "/v1/batch": lambda sql: {"batch": {"steps": [{"stmt": {"sql": sql}}]}},
}
STREAMED_PATHS = ["/dump", "/changes", "/pull-updates", "/export/"]
ENTRY_POINTS = [*SQL_BODIES, "websocket", *STREAMED_PATHS, "/sync/", "/info", "job"]


@dataclass
class Tenant:
    """The database "acme", and one entry point to it."""

    deployment: Deployment
    entry_point: str
    exit_stack: ExitStack
    node: Node = None  # type: ignore[assignment]
    generation: int = 0

    def start_node(self, *options: str) -> None:
        self.deployment.environment |= TOKEN_ENVIRONMENT
        self.node = self.deployment.start_node(*options)
        if self.entry_point == "/export/":  # A generation's file has the database's first version.
            self.deployment.import_database("acme", SCHEMA)
            self.generation = self.read_generation()
            return
        self.node.create_database("acme")
        self.generation = self.read_generation()
        self.node.run_sql("acme", SCHEMA)

    def read_generation(self) -> int:
        response = self.node.send_request("GET", "/db/acme/info")
        return int(response.parse_json()["current_generation"])

    def encode_http_request(self, sql: str, token: str) -> bytes:
        path = self.entry_point
        body = json.dumps(SQL_BODIES[path](sql)).encode() if path in SQL_BODIES else b""
        method = "POST" if body or path == "/pull-updates" else "GET"
        suffixes = {"/changes": "?since=0", "/export/": str(self.generation),
                    "/sync/": f"{self.generation}/1/1025"}
        return encode_request(method, f"/db/acme{path}{suffixes.get(path, '')}", body, token)

    def start_work(self, sql: str, token: str | None = None) -> "Work":
        """Only the entry points for SQL use `sql`."""
        token = token or sign_database_token("acme")
        if self.entry_point == "job":
            return self.start_job(sql)
        if self.entry_point == "websocket":
            stream = WebSocketStream(self.node, "acme", token)
            self.exit_stack.callback(stream.close)
            stream.send_request(make_execute_request(sql))
            return Work(lambda: find_error_code(stream.connection.recv().encode()), stream.close)
        connection = start_request(self.node, self.encode_http_request(sql, token))
        self.exit_stack.callback(connection.close)
        return Work(lambda: read_outcome(connection), connection.close, connection)

    def start_job(self, sql: str) -> "Work":
        body = json.dumps({"sql": f"DELETE FROM notes WHERE 0; {sql}"}).encode()  # It must write.
        path = "/admin/jobs/" + self.node.send_request("POST", "/admin/jobs/sql",
                                                       body).parse_json()["id"]

        def get_job() -> Any:
            return self.node.send_request("GET", path).parse_json()

        def wait_for_outcome() -> str:
            wait_until(lambda: get_job()["state"] != "running")
            codes = re.findall(r"LIMIT_EXCEEDED|REQUEST_QUARANTINED", json.dumps(get_job()))
            return codes[0] if codes else "ok"

        return Work(wait_for_outcome, lambda: self.node.send_request("POST", f"{path}/cancel"))

    def start_long_work(self, sql: str = ENDLESS_QUERY, token: str | None = None) -> "Work":
        """Returns once its SQL runs, or its streamed reply waits for the client."""
        work = self.start_work(sql, token)
        if self.entry_point in STREAMED_PATHS:
            assert work.connection and work.connection.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 200"
        wait_until(lambda: count_running_requests(self.node) == 1)
        return work

    def wait_until_stopped(self, work: "Work") -> None:
        """A streamed reply makes progress meanwhile, but needs a minute at this rate."""
        def is_stopped() -> bool:
            time.sleep(0.1)
            if self.entry_point in STREAMED_PATHS and work.connection:
                try:
                    work.connection.recv(16384)
                except ConnectionResetError:
                    return True
            return count_running_requests(self.node) == 0

        assert poll_until(is_stopped, 30)


@dataclass
class Work:
    wait_for_outcome: Callable[[], str]  # Returns "ok", or the code of the first error.
    cancel: Callable[[], object]
    connection: socket.socket | None = None


def find_error_code(reply: bytes) -> str:
    match = ERROR_PATTERN.search(reply)
    return match[1].decode() if match else "ok"


def read_outcome(connection: socket.socket) -> str:
    with closing(http.client.HTTPResponse(connection)) as response:
        response.begin()
        code = find_error_code(response.read())
        # libSQL's replicas get one code for all errors.
        return REPLICA_ERROR_CODES[response.status] if code == "REPLICA_SYNC_FAILED" else code


def check_foreign_token(tenant: Tenant) -> None:
    tenant.start_node()
    assert tenant.start_work(SHORT_QUERY).wait_for_outcome() == "ok"
    work = tenant.start_work(SHORT_QUERY, sign_database_token("other"))
    assert work.wait_for_outcome() == "FORBIDDEN"


def check_table_limits(tenant: Tenant) -> None:
    tenant.start_node()
    token = sign_token({"db": "acme", "access": "tables", "tables": {"other": "ro"},
                        "iat": time.time(), "exp": time.time() + 3600})
    work = tenant.start_work(LARGE_QUERY, token)
    if tenant.entry_point == "/changes":  # It has only the token's tables.
        assert work.connection
        with closing(http.client.HTTPResponse(work.connection)) as response:
            response.begin()
            assert response.status == 200 and b"notes" not in response.read()
    else:
        assert work.wait_for_outcome() in ("SQLITE_AUTH", "FORBIDDEN")


def check_revocation(tenant: Tenant) -> None:
    """Another process revokes, so the node has to read the manifest."""
    tenant.start_node()
    token = sign_database_token("acme")
    is_long = tenant.entry_point not in ("/sync/", "/info")
    work = tenant.start_long_work(token=token) if is_long else None
    with ThreadPoolExecutor(1) as executor:
        revocation = executor.submit(tenant.deployment.run_command, "revoke", "acme")
        if work:
            tenant.wait_until_stopped(work)
        revocation.result()
    if tenant.entry_point != "websocket":  # Its hello is refused.
        assert tenant.start_work(SHORT_QUERY, token).wait_for_outcome() == "UNAUTHORIZED"


def check_token_expiry(tenant: Tenant) -> None:
    tenant.start_node()
    token = sign_database_token("acme", exp=time.time() + 4)
    tenant.wait_until_stopped(tenant.start_long_work(token=token))


def check_deletion(tenant: Tenant) -> None:
    """The admin's token is not revoked."""
    tenant.start_node()
    work = tenant.start_long_work(token=tenant.node.token)
    tenant.node.call_admin("DELETE", "acme")
    tenant.wait_until_stopped(work)


def check_quarantine(tenant: Tenant) -> None:
    tenant.start_node()
    for record_id in (1, 2):  # Peers report two crashes.
        tenant.node.send_request("POST", "/internal/database-crashes",
                                 f"+acme/{record_id:016x}".encode())
    assert tenant.start_work(SHORT_QUERY).wait_for_outcome() == "REQUEST_QUARANTINED"


def check_memory(tenant: Tenant) -> None:
    """A reply that waits for its client is in the budget."""
    tenant.start_node()
    metric_name = "coldpage_request_memory_bytes"
    idle_bytes = tenant.node.read_metric(metric_name)
    work = tenant.start_work(LARGE_QUERY)
    if work.connection:
        work.connection.recv(1)
    assert poll_until(lambda: tenant.node.read_metric(metric_name) >= idle_bytes + 3 * MIB, 5)


def check_cancellation(tenant: Tenant) -> None:
    tenant.start_node()
    tenant.start_long_work().cancel()
    assert poll_until(lambda: count_running_requests(tenant.node) == 0, 30)


def check_deadline(tenant: Tenant) -> None:
    tenant.start_node("--query-timeout", "3s")
    work = tenant.start_long_work()
    tenant.wait_until_stopped(work)
    if tenant.entry_point not in STREAMED_PATHS:
        assert work.wait_for_outcome() == "LIMIT_EXCEEDED"


def check_preemption(tenant: Tenant) -> None:
    tenant.start_node()
    tenant.start_long_work(ENDLESS_WRITE)
    tenant.node.call_admin("POST", "acme/settings?blocks_writes=true")


def check_drain(tenant: Tenant) -> None:
    tenant.start_node("--drain-timeout", "1s")
    tenant.start_long_work()
    assert tenant.node.terminate() == 0


def check_audit(tenant: Tenant) -> None:
    path = tenant.deployment.work_directory / "audit.jsonl"
    tenant.start_node("--audit-log", str(path))
    token = sign_token({"db": "acme", "access": "rw", "sub": "ann", "iat": time.time(),
                        "exp": time.time() + 3600})
    earlier_bytes = path.stat().st_size
    assert tenant.start_work("DROP TABLE notes", token).wait_for_outcome() == "ok"
    expected = b"/admin/jobs/sql" if tenant.entry_point == "job" else b'"ann"'
    wait_until(lambda: expected in path.read_bytes()[earlier_bytes:], 10)


SQL_ENTRY_POINTS = [*SQL_BODIES, "websocket"]
NO_TOKEN = {"job": "only an admin starts it"}
NO_ROWS = {"/info": "it returns only a number, and hides errors"}
BRIEF = NO_ROWS | {"/sync/": "it reads at most 1,024 pages, and then has a buffered reply"}
# Each rule, and the entry points that docs/reference/limits.md exempts from it.
EXEMPTIONS: dict[Callable[[Tenant], None], dict[str, str]] = {
    check_foreign_token: NO_TOKEN | {"websocket": "its hello is refused"},
    check_table_limits: NO_TOKEN | NO_ROWS,
    check_revocation: NO_TOKEN,
    check_token_expiry: NO_TOKEN | BRIEF | dict.fromkeys(SQL_ENTRY_POINTS, "only at its start"),
    check_deletion: BRIEF | dict.fromkeys([*SQL_ENTRY_POINTS, "job"], "an admin's read finishes"),
    check_quarantine: NO_ROWS,
    check_memory: NO_ROWS | {"job": "it discards its rows", "/dump": "it buffers one chunk"},
    check_cancellation: BRIEF,
    check_deadline: BRIEF,
    check_preemption: BRIEF | dict.fromkeys(STREAMED_PATHS, "it takes no writer lock"),
    check_drain: BRIEF,
    check_audit: NO_ROWS,
}
SLOW_CHECKS = (check_revocation, check_token_expiry, check_deletion, check_deadline,
               check_preemption, check_drain)


def test_each_endpoint_is_an_entry_point() -> None:
    paths = re.findall(r'\{"(/[^"]+)", EndpointKind::', ENDPOINT_SOURCE.read_text())
    assert sorted(paths) == sorted(name for name in ENTRY_POINTS if name.startswith("/"))


def test_unlisted_endpoint_is_closed(node: Node) -> None:
    assert node.send_request("GET", "/db/acme/v4/pipeline").status == 404


@pytest.mark.parametrize("check_rule, entry_point", [
    pytest.param(check_rule, entry_point, id=f"{check_rule.__name__}-{entry_point.strip('/')}",
                 marks=[pytest.mark.slow] if check_rule in SLOW_CHECKS else [])
    for check_rule, exemptions in EXEMPTIONS.items()
    for entry_point in ENTRY_POINTS if entry_point not in exemptions])
def test_rule_holds(deployment: Deployment, check_rule: Callable[[Tenant], None],
                    entry_point: str) -> None:
    with ExitStack() as exit_stack:
        check_rule(Tenant(deployment, entry_point, exit_stack))
