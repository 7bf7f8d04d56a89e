"""A recording Hrana client that balances its requests over the healthy nodes."""

import http.client
import json
import os
import random
import select
import threading
import time
import urllib.parse
from typing import Any, Sequence

from fault_test.record import UNKNOWN_OUTCOME_CODE, Operation, RequestError, Row
from fault_test.schema import Statement
from support.hrana import Json, decode_rows, make_statement, send_request

REQUEST_TIMEOUT_SECONDS = 40.0
HEALTH_TIMEOUT_SECONDS = 1.0
HEALTH_INTERVAL_SECONDS = 0.2
TOKEN = os.environ.get("COLDPAGE_TOKEN")


def make_connection(url: str, timeout_seconds: float) -> http.client.HTTPConnection:
    parts = urllib.parse.urlsplit(url)
    if parts.scheme == "https":
        return http.client.HTTPSConnection(parts.netloc, timeout=timeout_seconds)
    return http.client.HTTPConnection(parts.netloc, timeout=timeout_seconds)


def close_if_disconnected(connection: http.client.HTTPConnection) -> None:
    """An idle connection is readable only if the peer closed it."""
    if connection.sock is not None:
        poller = select.poll()
        poller.register(connection.sock, select.POLLIN)
        if poller.poll(0):
            connection.close()


class LoadBalancer:
    """Polls /health of each node on daemon threads."""

    def __init__(self, urls: Sequence[str]) -> None:
        self.is_healthy = dict.fromkeys(urls, True)
        for url in urls:
            threading.Thread(target=self.poll_health, args=[url], daemon=True).start()

    def poll_health(self, url: str) -> None:
        connection = make_connection(url, HEALTH_TIMEOUT_SECONDS)
        while True:
            try:
                connection.request("GET", "/health")
                response = connection.getresponse()
                response.read()
                self.is_healthy[url] = response.status == 200
            except (OSError, http.client.HTTPException):
                connection.close()
                self.is_healthy[url] = False
            time.sleep(HEALTH_INTERVAL_SECONDS)

    def choose_url(self, excluded_url: str = "", ignores_health: bool = False) -> str:
        urls = [url for url in self.is_healthy if url != excluded_url]
        return random.choice([url for url in urls if ignores_health or self.is_healthy[url]]
                             or urls)


def make_steps(statements: Sequence[Json]) -> list[Json]:
    """Returns the steps of a batch that stops at the first error."""
    return [{"stmt": statement, "condition": {"type": "ok", "step": index - 1} if index else None}
            for index, statement in enumerate(statements)]


def make_request(statements: Sequence[Statement]) -> Json:
    """Returns one `execute`, or a `batch` that stops at the first error."""
    encoded = [make_statement(item.get_sql(), item.arguments) for item in statements]
    if len(encoded) == 1:
        return {"type": "execute", "stmt": encoded[0]}
    return {"type": "batch", "batch": {"steps": make_steps(encoded)}}


def decode_values(result: Json) -> Row:
    return [value for row in decode_rows(result) for value in row]


def convert_error(error: Json) -> RequestError:
    """Every error code but one promises that nothing was saved."""
    return RequestError(error["code"], error["message"], error["code"] == UNKNOWN_OUTCOME_CODE,
                        error.get("saved"))


def convert_transport_error(error: Exception) -> RequestError:
    is_sent = not isinstance(error, ConnectionRefusedError)
    return RequestError("NO_REPLY" if is_sent else "CONNECTION_REFUSED", repr(error), is_sent)


def call_admin_api(url: str, method: str, path: str, body: bytes | None = None) -> Any:
    """Returns the JSON reply of /admin/databases/`path`, or raises RequestError."""
    try:
        response = send_request(method, f"{url}/admin/databases/{path}", body, TOKEN)
    except (OSError, http.client.HTTPException) as error:
        raise convert_transport_error(error) from error
    if response.status != 200:
        raise convert_error(response.parse_json())
    return response.parse_json()


class NodeClient:
    """Sends each request of a transaction to a newly chosen node. For one thread."""

    def __init__(self, balancer: LoadBalancer, excluded_url: str = "",
                 ignores_health: bool = False) -> None:
        self.balancer = balancer
        self.excluded_url = excluded_url
        self.ignores_health = ignores_health
        self.connections: dict[str, http.client.HTTPConnection] = {}
        self.baton: str | None = None
        self.headers = {"Authorization": f"Bearer {TOKEN}"} if TOKEN else {}

    def choose_url(self) -> str:
        return self.balancer.choose_url(self.excluded_url, self.ignores_health)

    def send_body(self, url: str, path: str, fields: Json) -> bytes:
        """Sends `fields` with the baton. Returns a 200 reply's body, or raises RequestError."""
        if url not in self.connections:
            self.connections[url] = make_connection(url, REQUEST_TIMEOUT_SECONDS)
        connection = self.connections[url]
        close_if_disconnected(connection)
        body = json.dumps({"baton": self.baton, **fields}).encode()
        self.baton = None
        try:
            connection.request("POST", path, body, self.headers)
            response = connection.getresponse()
            reply_body = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise convert_transport_error(error) from error
        if response.status != 200:
            raise convert_error(json.loads(reply_body))
        return reply_body

    def send_pipeline(self, operation: Operation, requests: list[Json], names: list[str]) -> Json:
        url = self.choose_url()
        operation.requests.append((url, time.time(), names))
        reply = json.loads(self.send_body(url, f"/db/{operation.tenant}/v3/pipeline",
                                          {"requests": requests}))
        self.baton = reply["baton"]
        return dict(reply["results"][0])

    def execute(self, operation: Operation, statements: Sequence[Statement], is_last: bool) -> None:
        names = [statement.name for statement in statements]
        requests = [make_request(statements), *([{"type": "close"}] if is_last else [])]
        result = self.send_pipeline(operation, requests, names)
        if result["type"] == "error":
            raise convert_error(result["error"])
        reply = result["response"]["result"]
        steps = ([(reply, None)] if len(statements) == 1
                 else list(zip(reply["step_results"], reply["step_errors"], strict=True)))
        for name, (step_result, step_error) in zip(names, steps, strict=True):
            if step_error is not None:
                raise convert_error(step_error)
            operation.replies.append((name, time.time(), decode_values(step_result)))

    def abort(self, operation: Operation) -> None:
        """Closes the stream, which rolls back its transaction."""
        if self.baton is not None:
            try:
                self.send_pipeline(operation, [{"type": "close"}], [])
            except RequestError:
                pass  # The node rolls back after its idle timeout.
