"""The store requests of a libSQL replica's sync, and the checks of one that a node forwards."""

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.http_mock import MockRequest, MockResponse, forward_request
from support.programs import Programs
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token

FRAME_BYTES = 24 + 4096
SCHEMA = "CREATE TABLE files(data); INSERT INTO files VALUES (0)"


def record_read_targets(deployment: Deployment) -> list[str]:
    """The result gets the targets of later processes' GET requests."""
    targets = []

    def record_request(request: MockRequest) -> MockResponse:
        if request.method == "GET":
            targets.append(request.target)
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(record_request).url
    return targets


def get_generation(node: Node, name: str) -> int:
    return node.send_request("GET", f"/db/{name}/info").parse_json()["current_generation"]


def read_frames(node: Node, name: str, first_generation: int, batch_size: int = 128) -> bytes:
    """Sends the requests of one sync, and returns its frames."""
    all_frames, generation, frames = b"", first_generation, b""
    while True:
        first_frame = len(frames) // FRAME_BYTES + 1
        reply = node.send_request(
            "GET", f"/db/{name}/sync/{generation}/{first_frame}/{first_frame + batch_size}")
        if reply.status == 200:
            frames += reply.body
            continue
        assert reply.status == 400
        all_frames, frames = all_frames + frames, b""
        if reply.parse_json()["generation"] == generation:
            return all_frames
        generation += 1


def test_sync_reads_each_archive_node_once(deployment: Deployment) -> None:
    writer = deployment.start_node()
    writer.create_database("acme", SCHEMA)
    generation = get_generation(writer, "acme")
    for _ in range(6):
        for _ in range(8):
            writer.run_sql("acme", "UPDATE files SET data = randomblob(8000)")
        writer.call_admin("POST", "acme/compact")
    writer.terminate()
    targets = record_read_targets(deployment)
    reader = deployment.start_node("--no-index-preload")
    frames = read_frames(reader, "acme", generation, batch_size=1024)
    targets.clear()
    assert read_frames(reader, "acme", generation, batch_size=4) == frames
    request_count = len(frames) // FRAME_BYTES // 4
    assert sum("-acme/objects/" in target for target in targets) < request_count / 2


def test_forwarded_sync_reads_no_manifest(deployment: Deployment) -> None:
    targets = record_read_targets(deployment)
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, SCHEMA)
    generation = get_generation(entry_node, name)
    owner.run_sql(name, "UPDATE files SET data = randomblob(400000)")
    frames = read_frames(entry_node, name, generation)
    targets.clear()
    assert read_frames(entry_node, name, generation, batch_size=1) == frames
    assert sum(target.endswith(f"-{name}/manifest") for target in targets) < 50
    assert read_frames(owner, name, generation) == frames
    owner.kill()
    assert read_frames(entry_node, name, generation) == frames


@pytest.mark.slow
def test_forwarded_sync_refuses_revoked_token(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    owner, entry_node = deployment.start_nodes(2)
    name = owner.find_placed_name()
    owner.create_database(name, SCHEMA)
    token = sign_database_token(name, "ro")
    target = f"/db/{name}/sync/{get_generation(entry_node, name)}/1/129"
    expected_reply = owner.send_request("GET", target, token=token)
    assert entry_node.send_request("GET", target, token=token).body == expected_reply.body
    owner.call_admin("POST", f"{name}/revoke")
    assert entry_node.send_request("GET", target, token=token).status == 401


def test_sync_beside_owner_of_release_0_4_0(deployment: Deployment,
                                            release_0_4_0: Programs) -> None:
    """That owner would not check the token of a forwarded request."""
    deployment.environment |= TOKEN_ENVIRONMENT
    owner = deployment.start_node(executable=release_0_4_0.executable)
    owner.create_database("acme", SCHEMA)
    owner.run_sql("acme", "UPDATE files SET data = 1")
    entry_node = deployment.start_node()
    token = sign_database_token("acme", "ro")
    generation = get_generation(entry_node, "acme")
    assert read_frames(entry_node, "acme", generation)
    owner.call_admin("POST", "acme/revoke")
    reply = entry_node.send_request("GET", f"/db/acme/sync/{generation}/1/129", token=token)
    assert reply.status == 401
