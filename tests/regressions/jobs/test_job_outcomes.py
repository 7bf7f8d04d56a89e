"""A job reports the outcome that it had, also under faults of the store and of nodes."""

import json
import threading
from typing import Any

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.encryption import MASTER_KEY
from support.hrana import HttpResponse
from support.http_mock import MockRequest, MockResponse, forward_request
from support.processes import wait_until
from support.programs import Programs
from support.rig import BACKUP_URL

NOTES_SQL = "CREATE TABLE notes(body); INSERT INTO notes VALUES ('old')"


def post_job(node: Node, path: str, **body: object) -> HttpResponse:
    return node.send_request("POST", f"/admin/jobs/{path}", json.dumps(body).encode())


def get_job(node: Node, job_id: str) -> Any:
    return node.send_request("GET", f"/admin/jobs/{job_id}").parse_json()


def start_failing_store_proxy(deployment: Deployment, key_fragments: list[str]) -> None:
    """Applies each write whose key has one of `key_fragments`, and replies with a final error."""
    def handle_request(request: MockRequest) -> MockResponse:
        response = forward_request(request, deployment.rig.url)
        if request.method == "PUT" and any(text in request.target for text in key_fragments):
            return MockResponse(403, b"<Error><Code>AccessDenied</Code></Error>")
        return response

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(handle_request).url


def test_refused_job_is_not_stored(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SQL)
    start_failing_store_proxy(deployment, ["jobs/active"])
    node = deployment.start_node()
    assert post_job(node, "sql", sql="DELETE FROM notes").status != 200
    assert deployment.query_json("jobs") == []


def test_failed_record_write_has_unknown_outcome(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SQL)
    key_fragments = ["jobs/records/"]
    start_failing_store_proxy(deployment, key_fragments)
    node = deployment.start_node()
    error = post_job(node, "sql", sql="DELETE FROM notes").parse_json()
    key_fragments.clear()
    (job,) = deployment.query_json("jobs")
    assert error["code"] == "COMMIT_OUTCOME_UNKNOWN" and job["id"] in str(error)
    # No write has followed that of the record, as after a crash.
    wait_until(lambda: node.run_sql("acme", "SELECT * FROM notes") == [])


def test_refused_resume_leaves_job_stopped(deployment: Deployment) -> None:
    deployment.create_database("acme", NOTES_SQL)
    key_fragments: list[str] = []
    start_failing_store_proxy(deployment, key_fragments)
    node = deployment.start_node()
    job_id = post_job(node, "sql", sql="DELETE FROM missing").parse_json()["id"]
    wait_until(lambda: get_job(node, job_id)["state"] == "failed")
    key_fragments.append("jobs/active")
    assert post_job(node, f"{job_id}/resume").status != 200
    assert get_job(node, job_id)["state"] == "failed"
    assert post_job(node, f"{job_id}/cancel").status == 200


@pytest.mark.slow
@pytest.mark.parametrize("command", ["cancel", "pause"])
def test_stopped_job_lists_unresolved_commit(deployment: Deployment, command: str) -> None:
    nodes = deployment.start_nodes(2)
    names = [node.find_placed_name() for node in nodes]
    for node, name in zip(nodes, names):
        node.create_database(name, NOTES_SQL)
    probe_id = post_job(nodes[0], "verify", rate=0.001).parse_json()["id"]
    wait_until(lambda: get_job(nodes[0], probe_id)["coordinator"])
    coordinator_index = int(get_job(nodes[0], probe_id)["coordinator"] == nodes[1].node_id)
    coordinator, worker = nodes[coordinator_index], nodes[1 - coordinator_index]
    name = names[1 - coordinator_index]
    with deployment.rig.inject_fault("error", status=503, method="PUT", key=f"*-{name}/manifest"):
        job_id = post_job(coordinator, "sql", sql="DELETE FROM notes",
                          match=[name]).parse_json()["id"]
        wait_until(lambda: deployment.rig.call_api("GET", "faults")["faults"][0]["hit_count"])
        post_job(coordinator, f"{job_id}/{command}")
        if command == "pause":
            wait_until(lambda: get_job(coordinator, job_id)["state"] == "pausing")
            worker.kill()
            coordinator.terminate()
        job = deployment.query_json("jobs", command, job_id)
    assert [(failure["database"], failure["error"].partition(":")[0])
            for failure in job["failures"]] == [(name, "COMMIT_OUTCOME_UNKNOWN")]
    if command == "pause":
        deployment.start_node(node_id=worker.node_id)
        deployment.run_command("jobs", "resume", job_id)
        deployment.run_command("jobs", "wait", job_id)


@pytest.mark.slow
def test_stopped_job_reports_lost_coordinator(deployment: Deployment) -> None:
    node = deployment.start_node()
    for index in range(4):
        node.create_database(f"t{index}", NOTES_SQL)
    job_id = post_job(node, "sql", sql="DELETE FROM notes", rate=0.5).parse_json()["id"]
    wait_until(lambda: get_job(node, job_id)["done"] > 0)
    node.kill()
    pause = deployment.start_command("jobs", "pause", job_id)
    node = deployment.start_node(node_id=node.node_id)
    assert "a coordinator was lost" in pause.communicate()[0]
    post_job(node, f"{job_id}/resume")
    deployment.run_command("jobs", "wait", job_id)
    assert get_job(node, job_id)["error"] is None


def drain_coordinator_during_write(deployment: Deployment) -> str:
    """Returns the id of a running job without a coordinator, whose one write is unresolved."""
    key_fragments: list[str] = []
    write_event = threading.Event()

    def refuse_write(request: MockRequest) -> MockResponse:
        if request.method == "PUT" and any(text in request.target for text in key_fragments):
            write_event.set()
            return MockResponse(503, b"")
        return forward_request(request, deployment.rig.url)

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(refuse_write).url
    node = deployment.start_node("--drain-time", "0s", "--drain-timeout", "1s")
    node.create_database("acme", NOTES_SQL)
    key_fragments.append("-acme/manifest")
    job_id = str(post_job(node, "sql", sql="DELETE FROM notes").parse_json()["id"])
    assert write_event.wait(60)
    node.terminate()
    key_fragments.clear()
    job = deployment.query_json("jobs", "show", job_id)
    assert (job["state"], job["coordinator"]) == ("running", None)
    return job_id


@pytest.mark.slow
def test_previous_release_continues_drained_job(deployment: Deployment,
                                                release_0_4_0: Programs) -> None:
    job_id = drain_coordinator_during_write(deployment)
    node = deployment.start_node(executable=release_0_4_0.executable)
    deployment.run_command("jobs", "wait", job_id)
    assert node.run_sql("acme", "SELECT * FROM notes") == []


@pytest.mark.slow
def test_pause_after_drain_lists_unresolved_commit(deployment: Deployment) -> None:
    job_id = drain_coordinator_during_write(deployment)
    (failure,) = deployment.query_json("jobs", "pause", job_id)["failures"]
    assert failure["error"].startswith("COMMIT_OUTCOME_UNKNOWN")


def test_lost_database_fails_on_nodes(deployment: Deployment) -> None:
    for name in ("acme", "globex"):
        deployment.import_database(name, NOTES_SQL)
    deployment.rig.delete_objects("globex/manifest")
    deployment.start_node()
    path = deployment.work_directory / "results.db"
    for arguments in (["verify", "--all", "--on-nodes"], ["usage", "--all"],
                      ["sql", "--all", "DELETE FROM notes", "--on-nodes"],
                      ["sql", "--all", "SELECT 1", "--into", str(path), "--on-nodes"]):
        errors = deployment.run_command(*arguments, exit_code=1).stderr
        assert "coldpage: globex: CORRUPT" in errors and "1 done" in errors


@pytest.mark.parametrize("command", ["verify", "sql", "export"])
def test_deleted_database_is_skipped(deployment: Deployment, command: str) -> None:
    for name in ("acme", "globex"):
        deployment.import_database(name, NOTES_SQL)
    direct_programs = Programs(deployment.build_directory, deployment.environment)
    live_responses: list[MockResponse] = []
    lock = threading.Lock()
    is_deleted = threading.Event()

    def delete_after_listing(request: MockRequest) -> MockResponse:
        if not request.target.endswith("-globex/manifest") or is_deleted.is_set():
            return forward_request(request, deployment.rig.url)
        with lock:  # The listing can hedge its read.
            if not is_deleted.is_set():
                live_responses.append(forward_request(request, deployment.rig.url))
                direct_programs.run_command("delete", "globex", "--force")
                is_deleted.set()
        return live_responses[0]

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(delete_after_listing).url
    arguments = {"verify": [], "sql": ["SELECT 1"], "export": [deployment.work_directory / "out"]}
    assert "1 skipped" in deployment.run_command(command, "--all", *arguments[command]).stderr


def test_repeated_prefix_is_listed_once(deployment: Deployment) -> None:
    deployment.import_database("acme", NOTES_SQL)

    def repeat_page(request: MockRequest) -> MockResponse:
        """The second page starts with the last prefix of the first."""
        is_second_page = "continuation-token=second&" in request.target
        request.target = request.target.replace("continuation-token=second&", "")
        response = forward_request(request, deployment.rig.url)
        if b"-acme/</Prefix></CommonPrefixes>" in response.body and not is_second_page:
            del response.headers["content-length"]
            response.body = response.body.replace(
                b"<IsTruncated>false", b"<NextContinuationToken>second</NextContinuationToken>"
                b"<IsTruncated>true")
        return response

    deployment.environment["AWS_ENDPOINT_URL"] = deployment.start_mock(repeat_page).url
    assert deployment.run_command("list").stdout.split() == ["acme"]


def test_rotation_fails_for_lost_database(deployment: Deployment) -> None:
    deployment.environment["COLDPAGE_MASTER_KEY"] = MASTER_KEY
    for name in ("acme", "globex"):
        deployment.import_database(name, NOTES_SQL)
    deployment.rig.delete_objects("globex/manifest")
    errors = deployment.run_command("key", "rotate", "--all", exit_code=1).stderr
    assert "coldpage: globex: CORRUPT" in errors and "1 done" in errors


def test_column_limit_fails_one_database(deployment: Deployment) -> None:
    names = ["acme", "globex", "initech"]
    for name in names:
        deployment.import_database(name, NOTES_SQL)
    first_name = deployment.run_command("sql", "--all", "SELECT 1", "--jobs", "1").stdout
    columns = ", ".join(f"1 AS column{index}" for index in range(2000))
    deployment.run_sql(first_name.partition("|")[0],
                       f"DROP TABLE notes; CREATE TABLE notes AS SELECT {columns}")
    errors = deployment.run_command("sql", "--all", "SELECT * FROM notes", "--jobs", "1", "--into",
                                    deployment.work_directory / "results.db", exit_code=1).stderr
    assert "more than 2000 columns" in errors and "2 done" in errors


@pytest.mark.slow
@pytest.mark.parametrize("expression", [
    "(WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT 1 FROM series) "
    "SELECT count(*) FROM series)",
    "printf('%.*c', 3000000, 'a') LIKE '%' || printf('%.*c', 40000, 'a') || 'b'"],
    ids=["many_instructions", "long_function"])
def test_cancelled_job_lists_partly_migrated_database(deployment: Deployment,
                                                      expression: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", NOTES_SQL)
    job_id = post_job(node, "sql", migrations=[
        {"id": "1", "sql": "UPDATE notes SET body = 'new'"},
        {"id": "2", "sql": f"UPDATE notes SET body = {expression}"}]).parse_json()["id"]
    wait_until(lambda: get_job(node, job_id)["total"] == 1)
    job = deployment.query_json("jobs", "cancel", job_id)
    assert node.run_sql("acme", "SELECT body FROM notes") == [("new",)]
    assert (job["state"], job["failed"]) == ("cancelled", 1)


@pytest.mark.parametrize("node_ids", ["ab", "ba"])
def test_job_reaches_owner_that_is_not_placement_node(deployment: Deployment,
                                                      node_ids: str) -> None:
    """For one of the `node_ids`, the later node is the coordinator, and knows no owner."""
    owner = deployment.start_node("--no-index-preload", node_id=node_ids[0])
    for index in range(8):
        owner.create_database(f"tenant{index}", NOTES_SQL)
    node = deployment.start_node("--no-index-preload", node_id=node_ids[1])
    job_id = post_job(node, "sql", sql="DELETE FROM notes").parse_json()["id"]
    wait_until(lambda: get_job(node, job_id)["state"] == "done")
    assert node.read_metric("coldpage_cold_loads_total") <= 16


def test_placeholder_is_no_copy(deployment: Deployment) -> None:
    deployment.import_database("acme", NOTES_SQL)
    with deployment.rig.inject_fault("error", status=403, method="PUT", key="*-acme/objects/*"):
        deployment.run_command("backup", BACKUP_URL, exit_code=1)
    deployment.rig.delete_objects("acme/manifest")
    assert "no manifest" in deployment.run_command("backup", BACKUP_URL, exit_code=1).stderr
