"""A Hrana client that returns errors as values, for tests that inspect or tolerate them."""

import json
from dataclasses import dataclass

from support.hrana import (REQUEST_TIMEOUT_SECONDS, HranaError, Json, Row, decode_rows,
                           make_execute_request, send_request)

CLOSE_REQUEST = {"type": "close"}


def make_sequence_request(sql: str) -> Json:
    return {"type": "sequence", "sql": sql}


def make_store_request(sql: str, sql_id: int = 1) -> Json:
    return {"type": "store_sql", "sql_id": sql_id, "sql": sql}


def encode_pipeline(*requests: str | Json, baton: str | None = None) -> bytes:
    """A string in `requests` is the SQL of an `execute` request."""
    return json.dumps({"baton": baton, "requests": [
        make_execute_request(request) if isinstance(request, str) else request
        for request in requests]}).encode()


@dataclass
class Reply:
    """The reply to one pipeline."""

    status: int
    body: Json

    @property
    def error(self) -> Json | None:
        """The HTTP error, or else the error of the first request that failed."""
        if self.status != 200:
            return self.body
        return next((result["error"] for result in self.body["results"] if "error" in result), None)

    @property
    def error_code(self) -> str | None:
        return self.error["code"] if self.error else None

    def get_rows(self) -> list[Row]:
        """Returns the rows of the last `execute` request. Raises HranaError after any error."""
        if self.error:
            raise HranaError(self.error, self.status)
        responses = (result["response"] for result in reversed(self.body["results"]))
        return next((decode_rows(response["result"]) for response in responses
                     if response["type"] == "execute"), [])


@dataclass
class Stream:
    """One stream. Like the native `libsql` package, it keeps its baton after an HTTP error."""

    node_url: str
    database_name: str
    token: str | None = None
    baton: str | None = None
    query_string: str = ""

    def send_sql(self, *requests: str | Json, idempotency_key: str | None = None,
                 protocol_version: int = 3,
                 timeout_seconds: float = REQUEST_TIMEOUT_SECONDS) -> Reply:
        response = send_request(
            "POST", f"{self.node_url}/db/{self.database_name}/v{protocol_version}/pipeline"
            + self.query_string,
            encode_pipeline(*requests, baton=self.baton), self.token,
            {"Idempotency-Key": idempotency_key} if idempotency_key else None,
            timeout_seconds=timeout_seconds)
        reply = Reply(response.status, response.parse_json())
        self.baton = reply.body.get("baton", self.baton)
        return reply

    def run_sql(self, *requests: str | Json) -> list[Row]:
        return self.send_sql(*requests).get_rows()

    def run_each(self, *statements: str) -> str | None:
        """Sends one pipeline for each statement until one fails, and returns its error code."""
        return next(filter(None, (self.send_sql(sql).error_code for sql in statements)), None)
