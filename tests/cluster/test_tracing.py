"""The traces of --otlp-endpoint."""

import json
import threading
import time
from contextlib import closing

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import HttpResponse, make_execute_request
from support.http_mock import MockRequest, MockResponse
from support.otlp import Span, decode_spans
from support.processes import wait_until
from support.sockets import WebSocketStream
from support.streams import CLOSE_REQUEST, encode_pipeline, make_sequence_request
from support.tokens import ADMIN_TOKEN, TOKEN_ENVIRONMENT

TRACE_ID = "0123456789abcdef00000000000000ff"
PARENT_ID = "00f1e2d3c4b5a697"
TRACE_PARENT = f"00-{TRACE_ID}-{PARENT_ID}-01"


class Collector:
    def __init__(self, deployment: Deployment) -> None:
        self.requests: list[MockRequest] = []
        self.status = 200
        self.reply_body = b""
        self.may_reply = threading.Event()
        self.may_reply.set()
        self.url = deployment.start_mock(self.handle_request).url
        deployment.exit_stack.callback(self.may_reply.set)

    def handle_request(self, request: MockRequest) -> MockResponse:
        self.requests.append(request)
        self.may_reply.wait()
        return MockResponse(self.status, self.reply_body)

    def list_spans(self, name: str = "query") -> list[Span]:
        return [span for request in self.requests for span in decode_spans(request.body)
                if span.name == name]

    def wait_for_queries(self, span_count: int) -> list[Span]:
        wait_until(lambda: len(self.list_spans()) >= span_count)
        return self.list_spans()


@pytest.fixture
def collector(deployment: Deployment) -> Collector:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.create_database("tenant", "CREATE TABLE items AS SELECT 'first' AS name")
    return Collector(deployment)


def send_traced_sql(node: Node, sql: str, trace_parent: str = TRACE_PARENT,
                    database_name: str = "tenant") -> HttpResponse:
    return node.send_request("POST", f"/db/{database_name}/v3/pipeline",
                             encode_pipeline(sql, CLOSE_REQUEST),
                             headers={"traceparent": trace_parent})


def test_trace_continues_across_forwarding_with_each_round(deployment: Deployment,
                                                           collector: Collector) -> None:
    entry_node, owner = deployment.start_nodes(2, "--otlp-endpoint", collector.url,
                                               "--no-index-preload")
    name = owner.find_placed_name()
    deployment.create_database(name, "CREATE TABLE files AS SELECT randomblob(3e6) AS body")
    start_nanoseconds = time.time_ns()
    response = send_traced_sql(entry_node, "SELECT length(hex(body)) FROM files",
                               database_name=name)
    entry_span, owner_span = sorted(collector.wait_for_queries(2),
                                    key=lambda span: span.start_nanoseconds)
    assert entry_span.resource["service.instance.id"] == entry_node.node_id
    assert (entry_span.parent_span_id, owner_span.parent_span_id) == (PARENT_ID, entry_span.span_id)
    assert start_nanoseconds <= entry_span.start_nanoseconds < entry_span.end_nanoseconds
    assert owner_span.attributes["db.namespace"] == name and not owner_span.has_error
    rounds = collector.list_spans("fetch round")
    assert rounds and f"rounds;desc={len(rounds)}," in response.headers["Server-Timing"]
    for number, span in enumerate(rounds, 1):
        assert (span.parent_span_id, span.attributes["coldpage.round"]) == (owner_span.span_id,
                                                                            number)
        assert (owner_span.start_nanoseconds <= span.start_nanoseconds <= span.end_nanoseconds
                <= owner_span.end_nanoseconds)
    assert {span.trace_id for span in (entry_span, owner_span, *rounds)} == {TRACE_ID}


def test_node_without_collector_passes_trace_on(deployment: Deployment,
                                                collector: Collector) -> None:
    entry_node = deployment.start_node()
    name = deployment.start_node("--otlp-endpoint", f"{collector.url}/").find_placed_name()
    deployment.create_database(name)
    entry_node.send_request("POST", f"/db/{name}/v1/execute",
                            json.dumps({"stmt": {"sql": "SELECT 1"}}).encode(),
                            headers={"traceparent": TRACE_PARENT})
    [span] = collector.wait_for_queries(1)
    assert (span.trace_id, span.parent_span_id) == (TRACE_ID, PARENT_ID)


def test_spans_have_no_values_or_tokens(deployment: Deployment, collector: Collector) -> None:
    deployment.environment["OTEL_EXPORTER_OTLP_HEADERS"] = "Authorization=Basic%20a2V5=, x-team=db"
    node = deployment.start_node("--otlp-endpoint", f"{collector.url}/v1/traces")
    node.send_sql("tenant", make_execute_request(
        "SELECT name, 'secret', \"secret\", ? /* secret */ FROM items", ["secret"]))
    with closing(WebSocketStream(node, "tenant", node.token)) as stream:
        reply = stream.run_request(make_execute_request("SELECT json_extract('{}', 'secret')"))
        assert "secret" in reply["error"]["message"]
    node.send_sql("tenant", f"SELECT 1 AS [{'é' * 2000}], '{'secret' * 2000}'")
    node.send_sql("missing", "SELECT 1")
    spans = collector.wait_for_queries(4)
    assert spans[0].attributes["db.query.text"] == "SELECT name, ?, ?, ? FROM items"
    assert [span.attributes.get("error.type") for span in spans] == [None, "SQLITE_ERROR", None,
                                                                     "404"]
    assert [span.has_error for span in spans] == [False, True, False, True]
    for request in collector.requests:
        assert (request.target, request.headers["content-type"]) == ("/v1/traces",
                                                                     "application/x-protobuf")
        assert request.headers["authorization"] == "Basic a2V5="
        assert request.headers["x-team"] == "db"
        assert b"secret" not in request.body and ADMIN_TOKEN.encode() not in request.body


def test_malformed_values_reach_no_output(deployment: Deployment, collector: Collector) -> None:
    entry_node, owner = deployment.start_nodes(2, "--otlp-endpoint", collector.url,
                                               "--slow-query-time", "0ms")
    name = owner.find_placed_name()
    deployment.create_database(name, "CREATE TABLE notes(body)")
    valid_sql = "SELECT body FROM notes WHERE body = ?"
    entry_node.run_sql(name, valid_sql.replace("?", "'secret'"))
    assert [span.attributes["db.query.text"] for span in collector.wait_for_queries(2)] == [
        valid_sql] * 2
    values = ["'it's secret'", "'O'secret and D'Arcy'", "'it\\'s secret'", "secret", "‘secret’"]
    for value in values:
        sql = f"INSERT INTO notes VALUES ({value})"
        skipped_step = {"stmt": {"sql": sql}, "condition": {"type": "or", "conds": []}}
        entry_node.send_sql(name, sql)
        entry_node.send_sql(name, make_sequence_request(f"SELECT 1; {sql}; {sql}"))
        entry_node.send_sql(name, {"type": "batch", "batch": {"steps": [skipped_step]}})
    collector.wait_for_queries(2 + 6 * len(values))
    top = json.dumps(owner.send_request("GET", "/admin/top?limit=100").parse_json())
    assert "INSERT INTO notes VALUES ..." in top and valid_sql in top
    assert "secret" not in top + owner.read_log() + entry_node.read_log()
    assert not any(b"secret" in request.body for request in collector.requests)


@pytest.mark.parametrize("rate, root_count", [("0", 0), ("100", 4)])
def test_sampling_follows_parent_and_exit_sends_queue(deployment: Deployment, collector: Collector,
                                                      rate: str, root_count: int) -> None:
    node = deployment.start_node("--otlp-endpoint", collector.url, "--otlp-trace-rate", rate,
                                 "--drain-time", "0s")
    for trace_parent in (TRACE_PARENT, f"00-{TRACE_ID}-{PARENT_ID}-00", f"01{TRACE_PARENT[2:]}-x",
                         "", TRACE_PARENT.upper(), f"{TRACE_PARENT}-x",
                         f"00-{'0' * 32}-{PARENT_ID}-01"):
        assert send_traced_sql(node, "SELECT 1", trace_parent).status == 200
    assert node.terminate() == 0
    spans = collector.list_spans()
    assert [span.parent_span_id for span in spans] == [PARENT_ID] * 2 + [""] * root_count
    assert len({span.trace_id for span in spans}) == 1 + root_count


def test_trace_rate_is_limited(deployment: Deployment, collector: Collector) -> None:
    node = deployment.start_node("--otlp-endpoint", collector.url, "--otlp-trace-rate", "5",
                                 "--drain-time", "0s")
    start_time = time.monotonic()
    for _ in range(100):
        node.run_sql("tenant", "SELECT 1")
    max_trace_count = 1 + 5 * (1 + time.monotonic() - start_time)
    assert node.terminate() == 0
    assert 5 <= len(collector.list_spans()) <= max_trace_count


def test_stalled_collector_loses_only_spans(deployment: Deployment, collector: Collector) -> None:
    collector.may_reply.clear()
    node = deployment.start_node("--otlp-endpoint", collector.url, "--drain-time", "0s",
                                 "--otlp-trace-rate", "1000000")
    request = make_execute_request(f"SELECT 1 AS {'a' * 1000}")
    with closing(WebSocketStream(node, "tenant", node.token)) as stream:
        while node.read_metric("coldpage_dropped_spans_total") == 0:
            for _ in range(500):
                assert stream.run_request(request)["type"] == "response_ok"
    assert node.read_metric("coldpage_exported_spans_total") == 0
    assert node.terminate() == 0
    assert all(len(export.body) < 2.1 * 2**20 for export in collector.requests)


def test_export_resumes_after_errors(deployment: Deployment, collector: Collector) -> None:
    collector.status = 503
    node = deployment.start_node("--otlp-endpoint", collector.url)
    node.run_sql("tenant", "SELECT 1")
    wait_until(lambda: "the collector replied with HTTP 503" in node.read_log())
    collector.status = 200
    node.run_sql("tenant", "SELECT 1")
    wait_until(lambda: node.read_metric("coldpage_exported_spans_total") > 0)


@pytest.mark.parametrize(("reply_body", "dropped_count"), [
    (b"\x0a\x09\x08\x01\x12\x05quota", 1),  # partial_success rejects one span.
    (b"\x0a\x09\x08\x7f\x12\x05quota", 1),  # It rejects more than it has received.
    (b"\x0a\x07\x12\x05quota", 0),  # It is only a warning.
    (b"{}", 0)], ids=["rejected", "excessive", "warning", "json"])
def test_rejected_span_counts_as_dropped(deployment: Deployment, collector: Collector,
                                         reply_body: bytes, dropped_count: int) -> None:
    collector.reply_body = reply_body
    node = deployment.start_node("--otlp-endpoint", collector.url)
    node.send_request("POST", "/db/tenant/v3/pipeline", b"malformed")  # It has no fetch round.

    def read_counts() -> list[float]:
        return [node.read_metric(f"coldpage_{kind}_spans_total")
                for kind in ("dropped", "exported")]

    wait_until(lambda: sum(read_counts()) > 0)
    assert read_counts() == [dropped_count, 1 - dropped_count]
    if dropped_count:
        wait_until(lambda: "quota" in node.read_log())


def test_export_headers_can_have_white_space(deployment: Deployment, collector: Collector) -> None:
    deployment.environment["OTEL_EXPORTER_OTLP_HEADERS"] = " x-team = db ,\tx-key\t=a%20b, "
    deployment.start_node("--otlp-endpoint", collector.url).run_sql("tenant", "SELECT 1")
    collector.wait_for_queries(1)
    headers = collector.requests[0].headers
    assert (headers["x-team"], headers["x-key"]) == ("db", "a b")


def test_malformed_options_are_refused(deployment: Deployment, collector: Collector) -> None:
    for url in ("127.0.0.1:4317", "http://", collector.url.replace("//", "//user:secret@")):
        with pytest.raises(RuntimeError, match="--otlp-endpoint") as error:
            deployment.start_node("--otlp-endpoint", url)
        assert "secret" not in str(error.value)
    for headers in ("name", "name=a%0D%0Ab:c"):
        deployment.environment["OTEL_EXPORTER_OTLP_HEADERS"] = headers
        with pytest.raises(RuntimeError, match="OTEL_EXPORTER_OTLP_HEADERS"):
            deployment.start_node("--otlp-endpoint", collector.url, node_id=f"node-{len(headers)}")
