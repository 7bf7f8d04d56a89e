"""A request that a node may resend cannot commit, whatever its text was classified as."""

import http.server
import json
import threading

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, expect_error, send_request


@pytest.mark.parametrize("sql", [
    "UPDATE items SET name = name || '+'",
    "WITH source AS (SELECT 1)\n\ufeffUPDATE items SET name = name || '+'",
    "BEGIN IMMEDIATE; UPDATE items SET name = name || '+'; COMMIT"])
def test_resendable_request_cannot_commit(node: Node, client: HranaClient, sql: str) -> None:
    def forward_script(headers: dict[str, str]) -> int:
        body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
        return send_request("POST", f"{node.url}/db/{client.database_name}/v3/pipeline",
                            json.dumps(body).encode(),
                            headers={"Coldpage-Target-Node": node.node_id, **headers}).status

    assert forward_script({}) == 428
    assert client.execute("SELECT name FROM items") == [("first",)]
    assert forward_script({"Coldpage-Can-Commit": "true"}) == 200
    assert client.execute("SELECT name FROM items") == [("first+",)]


def test_misclassified_write_is_forwarded_once_more_as_write(cluster: Cluster) -> None:
    can_commit_flags = []

    class MockPeer(http.server.BaseHTTPRequestHandler):
        """Treats every request as a write, and loses the reply to one that can commit."""

        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            can_commit = "Coldpage-Can-Commit" in self.headers
            if self.path.startswith("/db/"):
                can_commit_flags.append(can_commit)
            if not can_commit:
                self.send_error(428)
            self.close_connection = True

    node = cluster.start_node()
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), MockPeer) as peer:
        threading.Thread(target=peer.serve_forever, daemon=True).start()
        send_request("POST", f"{node.url}/internal/join", headers={
            "Coldpage-Node-Id": "mock", "Coldpage-Max-Format": "4",
            "Coldpage-Node-Url": f"http://127.0.0.1:{peer.server_port}"})
        database_name = next(
            name for name in (f"tenant-{index}" for index in range(100))
            if node.call_admin("GET", f"{name}/placement")["node_id"] == "mock")
        with expect_error("COMMIT_OUTCOME_UNKNOWN"):
            node.connect(database_name).execute("SELECT 1")
        peer.shutdown()
    assert can_commit_flags == [False, True]
