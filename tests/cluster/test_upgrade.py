"""Versions, store formats, and nodes beside those of earlier releases."""

import re
import shutil
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Iterator

import pytest

from support.cluster import Cluster, Node
from support.hrana import send_request
from support.processes import wait_until
from support.programs import Programs

FIXTURE_DIRECTORY = Path(__file__).parent.parent / "fixtures" / "format-1"


@pytest.fixture
def store_url(tmp_path: Path) -> str:
    return f"file://{tmp_path}/store"


@pytest.fixture
def store_environment(store_url: str) -> dict[str, str]:
    return {"COLDPAGE_STORE": store_url}


@pytest.fixture
def old_manifest(tmp_path: Path) -> Path:
    """Fills the store with the database `tenant` of an earlier release."""
    shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "store")
    return next((tmp_path / "store").glob("*/manifest"))


def get_health(node: Node) -> Any:
    return send_request("GET", f"{node.url}/health").parse_json()


def get_member_builds(node: Node) -> dict[str, tuple[str, int]]:
    members = send_request("GET", f"{node.url}/admin/members").parse_json()["members"]
    return {member["node_id"]: (member["version"], member["max_format"]) for member in members}


@contextmanager
def run_old_member(node: Node, max_format: int) -> Iterator[None]:
    """Runs the mock member `old`, which answers probes as a build of `max_format` does."""
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:  # noqa: N802
            self.send_response(200 if self.path.startswith("/internal/") else 421)
            if max_format == 2:
                self.send_header("Coldpage-Uptime", "1000")
            self.send_header("Content-Length", "0")
            self.send_header("Connection", "close")
            self.end_headers()

    class Server(ThreadingHTTPServer):
        def service_actions(self) -> None:
            """The mock holds no lease, so it stays a member only by repeated announcements."""
            send_request("POST", f"{node.url}/internal/join", headers={
                "Coldpage-Node-Id": "old",
                "Coldpage-Node-Url": f"http://127.0.0.1:{self.server_port}"})

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_every_interface_reports_the_build(cluster: Cluster, programs: Programs) -> None:
    version = programs.run_command("--version").stdout.split()[1]
    assert re.fullmatch(r"\d+\.\d+\.\d+\+[gs][0-9a-f]{10,}(\.s[0-9a-f]{10})?", version)
    for node in cluster.start_nodes(2):
        assert get_health(node) == {"version": version, "max_format": 3, "store_format": 3}
        assert node.read_metric(f'coldpage_build_info{{max_format="3",version="{version}"}}') == 1
        assert node.read_metric("coldpage_store_format") == 3
        wait_until(lambda: get_member_builds(node)
                   == {"node-0": (version, 3), "node-1": (version, 3)})
    assert programs.run_command("upgrade").stdout.splitlines() == [
        "store format 3", f"node-0: version {version}, reads up to format 3",
        f"node-1: version {version}, reads up to format 3"]


@pytest.mark.usefixtures("old_manifest")
def test_previous_release_is_member_until_finalization(cluster: Cluster,
                                                       programs: Programs) -> None:
    node = cluster.start_node()
    node.create_items_database("signup")
    with run_old_member(node, 2):
        wait_until(lambda: get_member_builds(node).get("old") == ("0.1.0", 2))
        assert get_health(node)["store_format"] == 2
        assert "not finalized" in programs.run_command("upgrade").stdout
        assert "store format 3" in programs.run_command("upgrade", "--finalize").stdout
        wait_until(lambda: node.get_member_ids() == {node.node_id})
        assert get_health(node)["store_format"] == 3
