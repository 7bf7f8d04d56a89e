"""The versions and store formats that nodes report, and requests of release 0.1.0."""

import re
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster, Node
from support.hrana import send_request
from support.processes import wait_until
from support.programs import Programs
from support.streams import encode_pipeline


@pytest.fixture
def store_url(tmp_path: Path) -> str:
    return f"file://{tmp_path}/store"


@pytest.fixture
def store_environment(store_url: str) -> dict[str, str]:
    return {"COLDPAGE_STORE": store_url}


def get_health(node: Node) -> Any:
    return send_request("GET", f"{node.url}/health").parse_json()


def get_member_builds(node: Node) -> dict[str, tuple[str, int]]:
    members = send_request("GET", f"{node.url}/admin/members").parse_json()["members"]
    return {member["node_id"]: (member["version"], member["max_format"]) for member in members}


def test_every_interface_reports_the_build(cluster: Cluster, programs: Programs) -> None:
    version = programs.run_command("--version").stdout.split()[1]
    assert re.fullmatch(r"\d+\.\d+\.\d+\+[gs][0-9a-f]{10,}(\.s[0-9a-f]{10})?", version)
    for node in cluster.start_nodes(2):
        assert get_health(node) == {"version": version, "max_format": 4, "store_format": 4}
        assert node.read_metric(f'coldpage_build_info{{max_format="4",version="{version}"}}') == 1
        assert node.read_metric("coldpage_store_format") == 4
        wait_until(lambda: get_member_builds(node)
                   == {"node-0": (version, 4), "node-1": (version, 4)})
    assert programs.run_command("upgrade").stdout.splitlines() == [
        "store format 4", f"node-0: version {version}, reads up to format 4",
        f"node-1: version {version}, reads up to format 4"]


def test_forwarded_write_without_request_id_is_refused(cluster: Cluster) -> None:
    """Release 0.1.0 forwards a write in this form, and drops its Idempotency-Key."""
    node = cluster.start_node()
    node.create_database("acme", "CREATE TABLE payments(amount)")
    body = encode_pipeline("INSERT INTO payments VALUES (5)")
    response = send_request(
        "POST", f"{node.url}/db/acme/v3/pipeline", body,
        headers={"Coldpage-Target-Node": node.node_id, "Expect": "100-continue"})
    assert response.status == 400
    assert b"stop that node" in response.body
    assert node.run_sql("acme", "SELECT count(*) FROM payments") == [(0,)]
