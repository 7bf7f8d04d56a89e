"""A small client for a node's HTTP API and for Hrana over HTTP."""

import base64
import contextlib
import http.client
import json
import ssl
import urllib.parse
from dataclasses import dataclass
from typing import Any, Iterator, Mapping, Sequence

Json = dict[str, Any]
SqlValue = int | float | str | bytes | None
Row = tuple[SqlValue, ...]

REQUEST_TIMEOUT_SECONDS = 60.0


@dataclass
class HttpResponse:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


def send_request(method: str, url: str, body: bytes | None = None, token: str | None = None,
                 headers: Mapping[str, str] | None = None, ca_file: str | None = None,
                 timeout_seconds: float = REQUEST_TIMEOUT_SECONDS) -> HttpResponse:
    """Sends one request on a new connection."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_seconds)
    if parts.scheme == "https":
        connection = http.client.HTTPSConnection(
            parts.netloc, timeout=timeout_seconds,
            context=ssl.create_default_context(cafile=ca_file))
    all_headers = dict(headers or {})
    if token is not None:
        all_headers["Authorization"] = f"Bearer {token}"
    try:
        target = f"{parts.path}?{parts.query}" if parts.query else parts.path
        connection.request(method, target, body, all_headers)
        response = connection.getresponse()
        while response.status == http.HTTPStatus.PROCESSING:  # A heartbeat, which only peers get.
            vars(response)["headers"] = None  # Otherwise begin() does not read another head.
            response.begin()
        return HttpResponse(response.status, response.headers, response.read())
    finally:
        connection.close()


class HranaError(Exception):
    """An error of one statement (`status` is 200) or of a whole HTTP request."""

    def __init__(self, error: Json, status: int = 200) -> None:
        super().__init__(f"{error['code']}: {error['message']}")
        self.code: str = error["code"]
        self.status = status


@contextlib.contextmanager
def expect_error(code: str) -> Iterator[None]:
    """Asserts that the block raises HranaError with `code`."""
    try:
        yield
    except HranaError as error:
        assert error.code == code, str(error)
    else:
        raise AssertionError(f"expected error {code}")


def encode_value(value: SqlValue) -> Json:
    if value is None:
        return {"type": "null"}
    if isinstance(value, int):
        return {"type": "integer", "value": str(value)}
    if isinstance(value, bytes):
        return {"type": "blob", "base64": base64.b64encode(value).decode()}
    return {"type": "float" if isinstance(value, float) else "text", "value": value}


def decode_value(value: Json) -> SqlValue:
    if value["type"] == "null":
        return None
    if value["type"] == "blob":
        return base64.b64decode(value["base64"] + "==")
    if value["type"] == "text":
        return str(value["value"])
    return int(value["value"]) if value["type"] == "integer" else float(value["value"])


def decode_rows(result: Json) -> list[Row]:
    return [tuple(decode_value(value) for value in row) for row in result["rows"]]


def make_statement(sql: str, arguments: Sequence[SqlValue] = ()) -> Json:
    return {"sql": sql, "args": [encode_value(argument) for argument in arguments]}


def make_execute_request(sql: str, arguments: Sequence[SqlValue] = ()) -> Json:
    return {"type": "execute", "stmt": make_statement(sql, arguments)}


class HranaClient:
    """One Hrana stream at a time. `node_url` may be changed between requests."""

    def __init__(self, node_url: str, database_name: str, token: str | None = None,
                 ca_file: str | None = None) -> None:
        self.node_url = node_url
        self.database_name = database_name
        self.token = token
        self.ca_file = ca_file
        self.protocol_version = 3
        self.baton: str | None = None
        self.last_headers = http.client.HTTPMessage()

    def send_pipeline(self, requests: Sequence[Json], keeps_open: bool = False) -> list[Json]:
        """Returns one Hrana result for each request. Raises HranaError for an HTTP error."""
        closing_requests = [] if keeps_open else [{"type": "close"}]
        body = {"baton": self.baton, "requests": [*requests, *closing_requests]}
        self.baton = None
        url = f"{self.node_url}/db/{self.database_name}/v{self.protocol_version}/pipeline"
        response = send_request("POST", url, json.dumps(body).encode(), self.token,
                                ca_file=self.ca_file)
        self.last_headers = response.headers
        reply = response.parse_json()
        if response.status != 200:
            raise HranaError(reply, response.status)
        self.baton = reply["baton"]
        return list(reply["results"][:len(requests)])

    def send(self, request: Json, keeps_open: bool = False) -> Json:
        """Returns the response to `request`, or raises HranaError."""
        result = self.send_pipeline([request], keeps_open)[0]
        if result["type"] == "error":
            raise HranaError(result["error"])
        return dict(result["response"])

    def execute(self, sql: str, arguments: Sequence[SqlValue] = (),
                keeps_open: bool = False) -> list[Row]:
        """Runs one statement. With `keeps_open`, the next call continues the stream."""
        return decode_rows(self.send(make_execute_request(sql, arguments), keeps_open)["result"])

    def execute_script(self, sql: str) -> None:
        self.send({"type": "sequence", "sql": sql})
