"""Crashes that count against no database and no request."""

import os
import resource
from contextlib import suppress

import pytest

from support.deployment import Deployment
from support.processes import poll_until, wait_until
from support.sockets import encode_request, start_request
from support.streams import CLOSE_REQUEST, encode_pipeline

# Aborts the thread that sends a store request for the manifest of `acme`.
TRANSFER_CRASH_SOURCE = """
#include <sys/socket.h>
#include <cstdlib>
#include <cstring>
extern "C" ssize_t send(int descriptor, const void* buffer, size_t size, int flags) {
  if (memmem(buffer, size, "-acme/manifest", 14)) abort();
  return sendto(descriptor, buffer, size, flags, nullptr, 0);
}"""
# Makes the SQL function raise a signal.
FUNCTION_SIGNAL_SOURCE = """
#include <csignal>
extern "C" double acosh(double) { return raise(%s); }"""
# Appends the process ID to the first file, and stops the process once the second file exists.
GATED_STOP_SOURCE = """
#include <unistd.h>
#include <csignal>
#include <fstream>
extern "C" double acosh(double) {
  std::ofstream("%s", std::ios::app) << getpid() << std::endl;
  while (access("%s", F_OK) != 0) usleep(10000);
  return raise(SIGSTOP);
}"""


def make_preload_prefix(deployment: Deployment, source: str) -> list[str]:
    library_path = deployment.work_directory / "crash.so"
    deployment.run_process(["c++", "-shared", "-fPIC", "-xc++", "-", "-o", library_path], source)
    return ["env", f"LD_PRELOAD={library_path}"]


@pytest.mark.slow
@pytest.mark.parametrize("is_admin_request", [False, True], ids=["shared_thread", "admin_request"])
def test_unattributed_crashes_quarantine_database(deployment: Deployment,
                                                  is_admin_request: bool) -> None:
    path = deployment.import_database(
        "acme", "CREATE TABLE t AS SELECT 2 AS x; CREATE INDEX i ON t(round(acosh(x), 2))")
    command_prefix = make_preload_prefix(
        deployment,
        FUNCTION_SIGNAL_SOURCE % "SIGABRT" if is_admin_request else TRANSFER_CRASH_SOURCE)
    for index in range(2):
        node = deployment.start_node("--no-index-preload", node_id="node",
                                     command_prefix=command_prefix)
        resource.prlimit(node.process.pid, resource.RLIMIT_CORE, (0, 0))
        with suppress(ConnectionError):
            if is_admin_request:
                node.call_admin("PUT", "acme/file?force=true", path.read_bytes())
            else:
                node.send_sql("acme", f"SELECT {index} FROM t")
        node.process.wait(60)
    node = deployment.start_node(node_id="node")
    assert node.send_sql("acme", "SELECT x FROM t").error_code == "REQUEST_QUARANTINED"


@pytest.mark.slow
@pytest.mark.parametrize("sql", ["SELECT acosh(2)", "INSERT INTO t VALUES (acosh(2))"],
                         ids=["read", "write"])
def test_slow_kill_ends_over_two_nodes(deployment: Deployment, sql: str) -> None:
    """A stopped process keeps its sockets open, like a killed one whose memory is being freed."""
    deployment.create_database("acme", "CREATE TABLE t(x)")
    command_prefix = make_preload_prefix(deployment, FUNCTION_SIGNAL_SOURCE % "SIGSTOP")
    nodes = [deployment.start_node(command_prefix=command_prefix) for _ in range(4)]
    placement_node = deployment.find_placement_node("acme", nodes[0])
    entry_node = next(node for node in nodes if node is not placement_node)

    def count_stopped_nodes() -> int:
        options = os.WSTOPPED | os.WNOHANG | os.WNOWAIT
        return sum(os.waitid(os.P_PID, node.process.pid, options) is not None for node in nodes)

    request = encode_request("POST", "/db/acme/v3/pipeline", encode_pipeline(sql, CLOSE_REQUEST))
    with start_request(entry_node, request):
        poll_until(lambda: count_stopped_nodes() > 2, 20)
    assert count_stopped_nodes() <= 2


@pytest.mark.slow
def test_slow_kill_with_restart_ends_two_nodes(deployment: Deployment) -> None:
    """The first node restarts at its address while the second one runs the request."""
    deployment.create_database("acme", "CREATE TABLE t(x)")
    entered_path = deployment.work_directory / "entered"
    released_path = deployment.work_directory / "released"
    command_prefix = make_preload_prefix(deployment,
                                         GATED_STOP_SOURCE % (entered_path, released_path))
    nodes = [deployment.start_node(command_prefix=command_prefix) for _ in range(5)]
    placement_node = deployment.find_placement_node("acme", nodes[0])
    entry_node = next(node for node in nodes if node is not placement_node)

    def count_executions() -> int:
        return len(entered_path.read_text().split()) if entered_path.exists() else 0

    sql = "INSERT INTO t VALUES (acosh(2))"
    request = encode_request("POST", "/db/acme/v3/pipeline", encode_pipeline(sql, CLOSE_REQUEST))
    with start_request(entry_node, request):
        wait_until(lambda: count_executions() > 0)
        process_id = int(entered_path.read_text().split()[0])
        first_node = next(node for node in nodes if node.process.pid == process_id)
        first_node.pause()
        poll_until(lambda: count_executions() > 1, 20)
        first_node.kill()
        deployment.start_node(node_id=first_node.node_id, address=first_node.address,
                              command_prefix=command_prefix)
        released_path.touch()
        poll_until(lambda: count_executions() > 2, 15)
    assert count_executions() <= 2
