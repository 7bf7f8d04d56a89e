"""Requests and commands that begin on the previous release and overlap with this one."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.processes import wait_until
from support.programs import Programs
from support.streams import encode_pipeline


def test_late_update_after_import_record_deletion(deployment: Deployment) -> None:
    path = deployment.import_database("acme", "CREATE TABLE t AS SELECT 'open' AS state")
    deployment.create_file("acme.db", "UPDATE t SET state = 'paid'")
    with deployment.rig.inject_fault("error", method="PUT", key="*/manifest"):
        earlier_update = deployment.start_command("import", path, "acme", "--update")
        wait_until(lambda: deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"] > 0)
        earlier_update.send_signal(signal.SIGSTOP)
    deployment.rig.delete_objects("sections/checksums")
    deployment.create_file("acme.db", "UPDATE t SET state = 'open'")
    deployment.run_command("import", path, "acme", "--update")
    earlier_update.send_signal(signal.SIGCONT)
    earlier_update.wait()
    assert deployment.run_sql("acme", "SELECT state FROM t") == "open"


def test_old_release_ignores_earlier_settings(deployment: Deployment,
                                              previous_release: Programs) -> None:
    """Release 0.2.0 stored the fixture's settings in a manifest of format 2."""
    store_directory = deployment.work_directory / "embedded"
    shutil.copytree(Path(__file__).parents[2] / "fixtures" / "format-3", store_directory)
    deployment.environment["COLDPAGE_STORE"] = f"file://{store_directory}"
    expected_settings = deployment.run_command("configure", "tenant").stdout
    previous_release.run_sql("tenant", "SELECT count(*) FROM sqlite_schema")
    deployment.run_command("upgrade", "--finalize")
    refusal = previous_release.run_command("sql", "tenant", "CREATE TABLE t(x)", exit_code=1)
    assert "format version 4" in refusal.stderr
    assert deployment.run_command("configure", "tenant").stdout == expected_settings


def test_old_baton_after_foreign_keys_off_and_on(deployment: Deployment,
                                                 previous_release: Programs) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    old_node.create_database("acme", "CREATE TABLE t(a)")
    stream = old_node.open_stream("acme")
    stream.run_sql("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON")
    old_node.terminate()
    stream.node_url = deployment.start_node().url
    assert stream.run_sql("PRAGMA foreign_keys") == [(1,)]


@pytest.mark.parametrize("endpoint, expected_status", [("v3/pipeline", 400), ("v3/absent", 404)])
def test_refused_request_keeps_stream_on_old_node(deployment: Deployment,
                                                  previous_release: Programs, endpoint: str,
                                                  expected_status: int) -> None:
    old_node = deployment.start_node("--transaction-idle-timeout", "60s",
                                     executable=previous_release.executable)
    old_node.create_database("acme", "CREATE TABLE t(a)")
    stream = old_node.open_stream("acme")
    stream.run_sql("BEGIN IMMEDIATE")
    entry_node = deployment.start_node()
    body = encode_pipeline("INSERT INTO t VALUES (1)", {"type": "execute"}, baton=stream.baton)
    assert entry_node.send_request("POST", f"/db/acme/{endpoint}", body).status == expected_status
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"


def test_refusal_by_old_node_keeps_stream(deployment: Deployment,
                                          previous_release: Programs) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    old_node.create_database("acme")
    holder = deployment.start_node("--transaction-idle-timeout", "60s")
    name = holder.find_placed_name()
    holder.create_database(name)
    stream = holder.open_stream(name)
    stream.run_sql("BEGIN IMMEDIATE")
    assert old_node.send_sql(name, {"type": "execute"}, baton=stream.baton).status == 400
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["partition", "revocation", "pause"])
def test_unreachable_old_node_keeps_stream(deployment: Deployment, previous_release: Programs,
                                           fault: str) -> None:
    """A pause gets the old node's lease revoked. With `pause`, it lasts until after the errors."""
    options = ["--transaction-idle-timeout", "5s" if fault == "partition" else "12s"]
    proxy = deployment.start_proxy()
    old_node = deployment.start_node("--advertise", proxy.url, *options,
                                     executable=previous_release.executable)
    proxy.server_port = old_node.port
    old_node.create_database("acme")
    entry_node, _ = deployment.start_nodes(2, *options)
    name = old_node.find_placed_name()
    old_node.create_database(name, "CREATE TABLE t(a)")
    streams = [old_node.open_stream(name) for _ in range(8)]
    for stream in streams:
        stream.run_sql("PRAGMA recursive_triggers = ON", "BEGIN")  # The setting prevents a move.
    connections = [HTTPConnection("127.0.0.1", old_node.port, timeout=60) for _ in streams]
    for connection in connections:
        connection.request("GET", "/health")
        connection.getresponse().read()
    proxy.is_closing_connections = True
    if fault != "partition":
        old_node.pause()
        entry_node.run_sql(name, "INSERT INTO t VALUES (1)")
    if fault == "revocation":
        deployment.rig.add_fault("delay", user_agent=f"coldpage/{old_node.node_id}",
                                 key="*nodes/*", delay_ms=5000)
        old_node.resume()
    with ThreadPoolExecutor(len(streams)) as executor:
        refusals = [executor.submit(entry_node.send_sql, name, {"type": "execute"},
                                    baton=stream.baton) for stream in streams]
    for connection, stream in zip(connections, streams):
        body = encode_pipeline("INSERT INTO t VALUES (2)", "COMMIT", baton=stream.baton)
        connection.request("POST", f"/db/{name}/v3/pipeline", body, {"Connection": "close"})
    old_node.resume()
    assert {refusal.result().status for refusal in refusals} == {400}
    for connection in connections:
        connection.getresponse().read()
    assert entry_node.run_sql(name, "SELECT count(*) FROM t WHERE a = 2") == [(0,)]


@pytest.mark.slow
@pytest.mark.parametrize("fault, request_count", [("kill", 1), ("pause", 1), ("pause", 2)])
def test_error_waits_for_idle_timeout_of_old_node(
        deployment: Deployment, previous_release: Programs, fault: str, request_count: int) -> None:
    """The last of `request_count` errors must not wait for the default idle timeout of 10 s."""
    old_node = deployment.start_node(executable=previous_release.executable)
    entry_node, _ = deployment.start_nodes(2)
    name = old_node.find_placed_name()
    old_node.create_database(name, "CREATE TABLE t(a)")
    stream = old_node.open_stream(name)
    stream.run_sql("BEGIN", "INSERT INTO t VALUES (1)")
    getattr(old_node, fault)()
    entry_node.run_sql(name, "INSERT INTO t VALUES (2)")
    for _ in range(request_count):
        start_time = time.monotonic()
        reply = entry_node.send_sql(name, "ROLLBACK", baton=stream.baton)
        assert reply.error_code == "STREAM_EXPIRED"
    assert time.monotonic() - start_time < 10


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["refused_connection", "earlier_error"])
def test_old_node_without_lease_keeps_stream(deployment: Deployment, previous_release: Programs,
                                             variant: str) -> None:
    """The old node serves its client, but no peer reaches it and it cannot replace its lease."""
    options = ["--transaction-idle-timeout", "8s"]
    proxy = deployment.start_proxy()
    old_node = deployment.start_node("--advertise", proxy.url, *options,
                                     executable=previous_release.executable)
    proxy.server_port = old_node.port
    old_node.create_database("acme")
    entry_node, _ = deployment.start_nodes(2, *options)
    name = old_node.find_placed_name()
    old_node.create_database(name, "CREATE TABLE t(a)")
    earlier_stream, stream = old_node.open_stream(name), old_node.open_stream(name)
    earlier_stream.run_sql("BEGIN TRANSACTION READONLY", "SELECT * FROM t")
    # The setting prevents a move to another node.
    stream.run_sql("PRAGMA recursive_triggers = ON", "BEGIN")

    def send_malformed_request(baton: str | None) -> None:
        assert entry_node.send_sql(name, {"type": "execute"}, baton=baton).status == 400

    def revoke_lease() -> None:
        entry_node.run_sql(name, "INSERT INTO t VALUES (1)")
        if variant == "earlier_error":
            send_malformed_request(earlier_stream.baton)

    proxy.is_closing_connections = True
    if variant == "refused_connection":
        proxy.refuse_connections()
    with deployment.rig.inject_fault("error", user_agent=f"coldpage/{old_node.node_id}",
                                     key="*nodes/*"), ThreadPoolExecutor(1) as executor:
        revocation = executor.submit(revoke_lease)
        wait_until(lambda: stream.run_sql("SELECT 1") and revocation.done(), 60)
        revocation.result()
        send_malformed_request(stream.baton)
    wait_until(old_node.is_healthy)
    reply = stream.send_sql("INSERT INTO t VALUES (2)", "COMMIT")
    assert (reply.error_code, entry_node.run_sql(name, "SELECT * FROM t")) == (
        "STREAM_EXPIRED", [(1,)])
