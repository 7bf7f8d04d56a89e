"""Requests that outlast a refusal or a timeout, or that the quarantine does not count."""

import http.client
import json
import resource
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.hrana import make_execute_request
from support.node_limits import count_running_requests, make_series
from support.processes import measure_seconds, wait_until
from support.sockets import WebSocketStream, encode_request, start_request
from support.streams import encode_pipeline
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token

PIPELINE_PATH = "/db/acme/v3/pipeline"
SCHEMA_SQL = "CREATE TABLE entries(amount)"
INSERT_SQL = "INSERT INTO entries VALUES (1)"
# Aborts the thread that encodes a manifest of the database `acme`.
MANIFEST_CRASH_SOURCE = """
#include <dlfcn.h>
#include <cstring>
#include <string>
#include <typeinfo>
#define SYMBOL "_ZNK6google8protobuf11MessageLite14AppendToStringEPNSt7__cxx1112basic_string" \\
               "IcSt11char_traitsIcESaIcEEE"
struct Message { virtual ~Message() {} };
bool AppendMessage(Message* message, std::string* output) asm(SYMBOL);
bool AppendMessage(Message* message, std::string* output) {
  const bool is_encoded = decltype(&AppendMessage)(dlsym(RTLD_NEXT, SYMBOL))(message, output);
  if (strstr(typeid(*message).name(), "8ManifestE") && output->find("acme") != output->npos) {
    abort();
  }
  return is_encoded;
}"""


@pytest.mark.parametrize("byte_count", [300_000, 40_000_000])
def test_refused_body_with_trailing_baton_keeps_stream(deployment: Deployment,
                                                       byte_count: int) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    stream = node.open_stream("acme", sign_database_token("acme"))
    stream.run_sql("BEGIN", INSERT_SQL)
    body = json.dumps({"requests": [make_execute_request(INSERT_SQL + " " * byte_count)],
                       "baton": stream.baton}).encode()
    with suppress(ConnectionError):  # The node need not read a refused body.
        expired_token = sign_database_token("acme", exp=time.time() - 60)
        assert node.send_request("POST", PIPELINE_PATH, body, token=expired_token).status == 401
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"


def test_slow_upload_keeps_writer_lock(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN", INSERT_SQL)
    body = encode_pipeline(INSERT_SQL + " " * 300_000, baton=stream.baton)
    request = encode_request("POST", PIPELINE_PATH, body)
    with start_request(node, request[:4096]) as connection, ThreadPoolExecutor() as executor:
        write = executor.submit(node.send_sql, "acme", INSERT_SQL)
        with suppress(ConnectionError):
            while not write.done():
                connection.sendall(b" ")
                time.sleep(0.1)
    assert write.result().error_code is None


def test_reader_of_unresolved_commit_ignores_timeout(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA_SQL)
    node = deployment.start_node("--query-timeout", "2s")
    node.send_sql("acme", INSERT_SQL)
    with ThreadPoolExecutor() as executor, deployment.rig.inject_fault(
            "error", 8, method="PUT", key="*/manifest"):
        executor.submit(node.send_sql, "acme", INSERT_SQL)
        time.sleep(1)
        assert measure_seconds(node.send_sql, "acme", "BEGIN IMMEDIATE",
                               "SELECT count(*) FROM entries") < 5


def test_manifest_read_after_missing_object_ignores_timeout(deployment: Deployment) -> None:
    deployment.import_database("acme", f"""{SCHEMA_SQL}; {make_series(20_000)}
        INSERT INTO entries SELECT randomblob(400) FROM series""")
    node = deployment.start_node("--query-timeout", "2s", "--no-hydration")
    stream = node.open_stream("acme")
    stream.send_sql("BEGIN", "SELECT 1 FROM entries LIMIT 1")
    deployment.rig.delete_objects("/objects/")
    with deployment.rig.inject_fault("error", 8, method="GET", key="*/manifest"):
        assert measure_seconds(stream.send_sql, "SELECT max(amount) FROM entries") < 5


def test_manifest_read_during_takeover_ignores_timeout(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA_SQL)
    node = deployment.start_node("--query-timeout", "2s")
    deployment.start_python(f"""
connection = connect("acme", "&lease=on")
connection.executescript("{INSERT_SQL}; BEGIN IMMEDIATE")
print("ready")
input()""")
    with ThreadPoolExecutor() as executor:
        duration = executor.submit(measure_seconds, node.send_sql, "acme", INSERT_SQL)
        time.sleep(0.5)
        with deployment.rig.inject_fault("error", 8, method="GET", key="*/manifest"):
            assert duration.result() < 5


def start_endless_query(node: Node, database_name: str, variant: int) -> socket.socket:
    resource.prlimit(node.process.pid, resource.RLIMIT_CORE, (0, 0))
    body = encode_pipeline(f"{make_series(10**12 + variant)} SELECT count(*) FROM series")
    client = start_request(node, encode_request("POST", f"/db/{database_name}/v3/pipeline", body))
    wait_until(lambda: count_running_requests(node) > 0)
    return client


def test_crashes_in_other_threads_quarantine_database(deployment: Deployment) -> None:
    """The thread that publishes the manifests of `acme` crashes, while `other` runs a query."""
    for name in ("acme", "other"):
        deployment.create_database(name, SCHEMA_SQL)
    library_path = deployment.work_directory / "crash.so"
    deployment.run_process(["c++", "-shared", "-fPIC", "-xc++", "-", "-o", library_path],
                           MANIFEST_CRASH_SOURCE)
    command_prefix = ["env", f"LD_PRELOAD={library_path}"]
    for index in range(2):
        node = deployment.start_node(node_id="node", command_prefix=command_prefix)
        with start_endless_query(node, "other", 0):
            with suppress(ConnectionError):
                node.send_sql("acme", f"INSERT INTO entries VALUES ({index})")
            wait_until(lambda: not node.is_running())
    node = deployment.start_node(node_id="node", command_prefix=command_prefix)
    assert node.send_sql("acme", "SELECT 1").error_code == "REQUEST_QUARANTINED"
    for key in (None, "key"):  # The record of a final error would need a manifest write.
        reply = node.send_sql("acme", "INSERT INTO entries VALUES (2)", idempotency_key=key)
        assert reply.error_code == "REQUEST_QUARANTINED"
    with start_endless_query(node, "other", 0):
        assert node.run_sql("other", "SELECT 1") == [(1,)]


def test_external_signals_quarantine_no_database(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA_SQL)
    for index in range(3):
        node = deployment.start_node(node_id="node")
        with start_endless_query(node, "acme", index):
            node.process.send_signal(signal.SIGABRT)
            wait_until(lambda: not node.is_running())
    assert deployment.start_node(node_id="node").run_sql("acme", "SELECT 1") == [(1,)]


@pytest.mark.parametrize("template", ['{"b\\u0061ton": "%s", "requests": 1}',
                                      '{"requests": {"baton": null}, "baton": "%s"}'],
                         ids=["escape", "nested"])
def test_escaped_baton_survives_refusal(deployment: Deployment, template: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN", INSERT_SQL)
    body = template % str(stream.baton).replace(":", "\\u003a")
    assert node.send_request("POST", PIPELINE_PATH, body.encode()).status == 400
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"


def test_slow_reply_expires_transaction(deployment: Deployment) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "3s")
    node.create_database("acme", SCHEMA_SQL)
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN", INSERT_SQL)
    body = encode_pipeline("SELECT hex(zeroblob(5000000))", baton=stream.baton)
    with start_request(node, encode_request("POST", PIPELINE_PATH, body)) as client:
        response = http.client.HTTPResponse(client)
        response.begin()
        chunks = []
        while chunk := response.read(200_000):
            chunks.append(chunk)
            time.sleep(0.1)
    stream.baton = json.loads(b"".join(chunks))["baton"]
    assert stream.send_sql("COMMIT").error is None


def test_preemption_fails_waiting_write(deployment: Deployment) -> None:
    """The holder is inside one function, which only the statement watch can stop."""
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    slow_sql = "SELECT printf('%.*c', 3000000, 'a') LIKE printf('%%%.*cb', 40000, 'a')"
    with ThreadPoolExecutor(40) as executor:
        holder = executor.submit(node.send_sql, "acme", "BEGIN IMMEDIATE", slow_sql, "COMMIT")
        wait_until(lambda: count_running_requests(node) > 0)
        time.sleep(0.5)
        change = executor.submit(node.call_admin, "POST", "acme/settings?max_bytes=0")
        time.sleep(3)
        replies = [executor.submit(node.send_sql, "acme", INSERT_SQL) for _ in range(30)]
        change.result()
        assert holder.result().error_code == "CANCELLED"
        # A write can hold the lock at the moment of a check.
        error_codes = [reply.result().error_code for reply in replies if reply.result().error]
        assert error_codes in ([], ["CANCELLED"])


def test_queued_commit_waits_twice(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    deployment.rig.add_fault("error", method="PUT", key="*-acme/manifest", status=500)
    with ThreadPoolExecutor() as executor:
        executor.submit(node.send_sql, "acme", INSERT_SQL)
        time.sleep(1)
        assert measure_seconds(node.send_sql, "acme", INSERT_SQL) < 35  # The timeout is 20 s.


def test_cursor_fetches_expire_transaction(deployment: Deployment) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "3s")
    node.create_database("acme", SCHEMA_SQL)
    with closing(WebSocketStream(node, "acme")) as stream:
        steps = [{"stmt": {"sql": sql}}
                 for sql in ("BEGIN", INSERT_SQL, f"{make_series(100)} SELECT * FROM series")]
        stream.run_request({"type": "open_cursor", "cursor_id": 1, "batch": {"steps": steps}})
        for _ in range(45):
            stream.run_request({"type": "fetch_cursor", "cursor_id": 1, "max_count": 1})
            time.sleep(0.1)
        stream.run_request({"type": "close_cursor", "cursor_id": 1})
        assert "error" not in stream.run_request(make_execute_request("COMMIT"))


@pytest.mark.parametrize("sql", ["BEGIN", "BEGIN IMMEDIATE", "BEGIN; SELECT * FROM entries"])
def test_expired_stream_continues(deployment: Deployment, sql: str) -> None:
    """The holder's lease is revoked during a pause, and its reads of the store are then slow."""
    proxy = deployment.start_proxy()
    options = ["--transaction-idle-timeout", "60s"]
    holder = deployment.start_node("--advertise", proxy.url, *options)
    proxy.server_port = holder.port
    entry_node, _ = deployment.start_nodes(2, *options)
    name = holder.find_placed_name()
    holder.create_database(name, SCHEMA_SQL)
    stream = holder.open_stream(name)
    stream.run_sql(*sql.split("; "))
    holder.pause()
    proxy.is_closing_connections = True
    deployment.rig.add_fault("delay", user_agent=f"coldpage/{holder.node_id}", method="GET",
                             key="*nodes/*", delay_ms=2000)
    path = f"/db/{name}/v3/pipeline"
    body = encode_pipeline(INSERT_SQL, baton=stream.baton)
    assert entry_node.send_request("POST", path, body).status == 400
    body = encode_pipeline("INSERT INTO entries VALUES (2)", "COMMIT", baton=stream.baton)
    with start_request(holder, encode_request("POST", path, body)) as client:
        holder.resume()
        assert client.recv(12) == b"HTTP/1.1 400"
    assert entry_node.run_sql(name, "SELECT * FROM entries") == []


def test_statements_wait_for_no_lease_poll(deployment: Deployment) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "60s")
    node.create_database("acme", SCHEMA_SQL)
    stream = node.open_stream("acme")
    stream.run_sql("BEGIN", INSERT_SQL)
    deployment.rig.add_fault("delay", method="GET", key="*nodes/*", delay_ms=1500)
    time.sleep(1)
    assert measure_seconds(stream.run_each, *[INSERT_SQL] * 10) < 5
    deployment.rig.clear_faults()
    stream.run_sql("COMMIT")
    assert node.run_sql("acme", "SELECT count(*) FROM entries") == [(11,)]


@pytest.mark.slow
def test_lease_poll_keeps_transactions_queued(deployment: Deployment) -> None:
    """The first transaction's COMMIT waits for a poll that outlasts its lease in the queue."""
    node = deployment.start_node("--transaction-idle-timeout", "60s",
                                 "--transaction-lease-time", "3s")
    node.create_database("acme", SCHEMA_SQL)
    first_stream, second_stream = node.open_stream("acme"), node.open_stream("acme")
    deployment.rig.add_fault("delay", method="GET", key="*nodes/*", delay_ms=2800)
    time.sleep(1)
    read_statements = ["BEGIN", "SELECT count(*) FROM entries"]
    first_stream.run_sql(*read_statements)
    with ThreadPoolExecutor() as executor:
        rows = executor.submit(second_stream.run_sql, *read_statements)
        time.sleep(0.5)
        first_stream.run_sql(INSERT_SQL, "COMMIT")
        assert rows.result() == [(1,)]
    second_stream.run_sql(INSERT_SQL, "COMMIT")


def test_commit_without_idle_time_waits_for_no_lease_poll(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", SCHEMA_SQL)
    deployment.rig.add_fault("delay", method="GET", key="*nodes/*", delay_ms=1500)
    time.sleep(1)
    stream = node.open_stream("acme")
    assert min(measure_seconds(stream.run_each, "BEGIN", INSERT_SQL, "COMMIT")
               for _ in range(3)) < 1.5
    assert node.run_sql("acme", "SELECT count(*) FROM entries") == [(3,)]


@pytest.mark.slow
def test_stream_continues_after_earlier_revocation(deployment: Deployment) -> None:
    """The entry node knows of the revocation before the request arrives; the holder does not."""
    proxy = deployment.start_proxy()
    holder = deployment.start_node("--advertise", proxy.url)
    proxy.server_port = holder.port
    entry_node, _ = deployment.start_nodes(2)
    name = holder.find_placed_name()
    holder.create_database(name, SCHEMA_SQL)
    first_stream, stream = holder.open_stream(name), holder.open_stream(name)
    first_stream.run_sql("BEGIN")
    deployment.rig.add_fault("delay", user_agent=f"coldpage/{holder.node_id}", key="*nodes/*",
                             delay_ms=5000)
    proxy.is_closing_connections = True
    assert entry_node.send_sql(name, "SELECT 1", baton=first_stream.baton).status == 400
    stream.run_sql("BEGIN")
    assert entry_node.send_sql(name, {"type": "execute"}, baton=stream.baton).status == 400
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"


def test_slow_websocket_reply_expires_transaction(deployment: Deployment) -> None:
    node = deployment.start_node("--transaction-idle-timeout", "3s")
    node.create_database("acme", SCHEMA_SQL)
    with closing(WebSocketStream(node, "acme")) as stream:
        stream.run_request(make_execute_request("BEGIN IMMEDIATE"))
        connection = stream.connection.sock
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 100_000)
        stream.send_request(make_execute_request("SELECT hex(zeroblob(5000000))"))
        for _ in range(50):
            stream.connection.frame_buffer.recv_buffer.append(
                connection.makefile("rb", 0).read(150_000))
            time.sleep(0.1)
        stream.connection.recv()
        assert "error" not in stream.run_request(make_execute_request("COMMIT"))
