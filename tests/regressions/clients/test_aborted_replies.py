"""No client takes an aborted streamed reply for a whole one."""

import http.client
import json
import signal
import subprocess
from contextlib import ExitStack, closing

import pytest

from support.certificates import create_certificate
from support.deployment import Deployment
from support.haproxy import run_haproxy
from support.sockets import open_socket

LARGE_REPLY_PATHS = ["/db/acme/dump", "/db/acme/changes?since=0", "/db/acme/pull-updates",
                     "/admin/databases/acme/file"]
# Each client prints "ready" after its first bytes, and continues after a line of input.
FETCH_CLIENT = """
const [url, method] = process.argv.slice(1);
const reader = (await fetch(url, { method })).body.getReader();
await reader.read();
console.log("ready");
for await (const _ of process.stdin) break;
try {
  while (!(await reader.read()).done);
  console.log("complete");
} catch {
  console.log("aborted");
}
"""
READLINE_CLIENT = """
import http.client, sys, urllib.request
response = urllib.request.urlopen(urllib.request.Request(sys.argv[1], method=sys.argv[2]))
response.read(1)
print("ready", flush=True)
input()
try:
    sum(1 for line in response)
    print("complete")
except (OSError, http.client.HTTPException):
    print("aborted")
"""
CLIENT_COMMANDS = {"fetch": ["node", "--input-type=module", "--eval", FETCH_CLIENT],
                   "readline": ["/usr/bin/python3", "-c", READLINE_CLIENT]}


def get_method(path: str) -> str:
    return "POST" if path.endswith("/pull-updates") else "GET"


def start_client(deployment: Deployment, client_name: str, url: str) -> subprocess.Popen[str]:
    client = deployment.start_process([*CLIENT_COMMANDS[client_name], url, get_method(url)],
                                      stderr=None)
    assert client.stdout and client.stdout.readline() == "ready\n"
    return client


def read_outcome(client: subprocess.Popen[str]) -> str:
    return client.communicate("\n", timeout=60)[0].strip()


@pytest.fixture
def large_database(deployment: Deployment) -> None:
    """Its replies exceed the buffers of a socket and a client."""
    deployment.import_database("acme", """
        CREATE TABLE notes(body);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 10000)
        INSERT INTO notes SELECT zeroblob(3000) FROM ids""")


@pytest.mark.usefixtures("large_database")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "drain"])
def test_reply_of_ended_node_is_aborted(deployment: Deployment, signal_number: int) -> None:
    node = deployment.start_node("--drain-timeout", "1s")
    clients = {(name, path): start_client(deployment, name, node.url + path)
               for name in CLIENT_COMMANDS for path in LARGE_REPLY_PATHS}
    node.process.send_signal(signal_number)
    node.process.wait(60)
    outcomes = {key: read_outcome(client) for key, client in clients.items()}
    assert outcomes == dict.fromkeys(clients, "aborted")


@pytest.mark.parametrize("client_name", CLIENT_COMMANDS)
def test_kill_between_two_lines_aborts_follower(deployment: Deployment, client_name: str) -> None:
    node = deployment.start_node()
    node.create_items_database("acme")
    client = start_client(deployment, client_name,
                          node.url + "/db/acme/changes?since=0&follow=true")
    node.kill()
    assert read_outcome(client) == "aborted"


@pytest.mark.usefixtures("large_database")
@pytest.mark.parametrize("client_name", CLIENT_COMMANDS)
@pytest.mark.parametrize("route", ["direct", "tls", "haproxy"])
def test_dump_with_query_timeout_is_aborted(deployment: Deployment, client_name: str,
                                            route: str) -> None:
    options = create_certificate(deployment.work_directory, "127.0.0.1") if route == "tls" else []
    node = deployment.start_node("--query-timeout", "2s", *options, waits_for_health=not options)
    if options:
        deployment.environment |= dict.fromkeys(["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"],
                                                str(options[-1]))
    with ExitStack() as stack:
        url = (stack.enter_context(run_haproxy([node], deployment.work_directory))
               if route == "haproxy" else node.url)
        client = start_client(deployment, client_name, url + "/db/acme/dump")
        with pytest.raises(subprocess.TimeoutExpired):
            client.wait(2.5)
        assert read_outcome(client) == "aborted"


@pytest.mark.usefixtures("large_database")
@pytest.mark.parametrize("client_name", CLIENT_COMMANDS)
def test_delayed_client_receives_whole_reply(deployment: Deployment, client_name: str) -> None:
    node = deployment.start_node()
    for path in LARGE_REPLY_PATHS:
        assert read_outcome(start_client(deployment, client_name, node.url + path)) == "complete"


@pytest.mark.parametrize("request_fields", [{}, {"Connection": "close"}], ids=["reused", "closed"])
def test_chunked_reply_never_announces_close(deployment: Deployment,
                                             request_fields: dict[str, str]) -> None:
    node = deployment.start_node()
    node.create_items_database("acme")
    generation = json.loads(node.send_request("GET", "/db/acme/info").body)["current_generation"]
    with closing(http.client.HTTPConnection(node.address)) as connection:
        connection.auto_open = 0
        for path in [*LARGE_REPLY_PATHS, f"/db/acme/export/{generation}", "/admin/databases",
                     "/admin/databases/acme/versions"]:
            if connection.sock is None or request_fields:
                connection.close()
                connection.sock = open_socket(node)
            connection.request(get_method(path), path, headers=request_fields)
            response = connection.getresponse()
            assert (response.status, response.chunked, response.will_close) == (200, True, False)
            assert response.read()
            if request_fields:
                assert connection.sock.recv(1) == b""
