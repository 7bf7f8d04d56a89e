"""Jobs that nodes execute: /admin/jobs, `coldpage jobs` and --on-nodes."""

import json
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster, Node
from support.deployment import Deployment
from support.expensive_sql import COUNTER
from support.processes import wait_until
from support.programs import Programs
from support.tokens import sign_token

COUNTER_SQL = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)"
INCREMENT_SQL = "UPDATE counter SET value = value + 1"


@pytest.fixture
def commands(build_directory: Path, store_environment: dict[str, str]) -> Programs:
    return Programs(build_directory, store_environment)


def create_tenants(node: Node, tenant_count: int) -> list[str]:
    names = [f"t{index}" for index in range(tenant_count)]
    for name in names:
        node.create_database(name, COUNTER_SQL)
    return names


def read_counters(node: Node, names: list[str]) -> list[Any]:
    return [node.run_sql(name, "SELECT value FROM counter")[0][0] for name in names]


def call_jobs(node: Node, method: str, path: str, body: object = None, status: int = 200) -> Any:
    encoded_body = None if body is None else json.dumps(body).encode()
    response = node.send_request(method, f"/admin/jobs{path}", encoded_body)
    assert response.status == status, response.body
    return response.parse_json()


def wait_for_state(node: Node, job_id: str, state: str) -> Any:
    wait_until(lambda: call_jobs(node, "GET", f"/{job_id}")["state"] == state)
    return call_jobs(node, "GET", f"/{job_id}")


def test_commands_run_on_nodes(cluster: Cluster, commands: Programs, tmp_path: Path) -> None:
    node = cluster.start_nodes(2)[0]
    names = create_tenants(node, 6)
    earlier_time = node.call_admin("GET", f"{names[-1]}/versions")[-1]["time"]
    directory = tmp_path / "migrations"
    directory.mkdir()
    (directory / "1_increment.sql").write_text(INCREMENT_SQL)
    (directory / "2_rebuild.sql").write_text(
        "PRAGMA foreign_keys=OFF; CREATE TABLE copy AS SELECT value * 10 AS value FROM counter;"
        "DROP TABLE counter; ALTER TABLE copy RENAME TO counter; PRAGMA foreign_keys=ON;")
    migration = commands.run_command("sql", "--all", "--migrations", directory, "--on-nodes")
    assert "6 done, 0 skipped, 0 failed, of 6" in migration.stderr
    assert "6 skipped" in commands.run_command("sql", "--all", "--migrations", directory).stderr

    path = tmp_path / "results.db"
    commands.run_command("sql", "--all", "SELECT value FROM counter", "--on-nodes", "--into", path)
    with closing(sqlite3.connect(path)) as connection:
        assert sorted(connection.execute("SELECT * FROM results")) == [(name, 10) for name in names]

    restore = commands.run_command("restore", "--all", "--at", earlier_time, "--on-nodes")
    assert read_counters(node, names) == [0] * 6
    commands.run_command("restore", "--all", "--undo", restore.stdout.strip(), "--match", "t1")
    assert read_counters(node, names) == [0, 10, 0, 0, 0, 0]
    for job_id in [commands.run_command(kind, "--all", "--on-nodes", "--detach").stdout.strip()
                   for kind in ("verify", "gc")]:
        assert "0 failed, of 6" in commands.run_command("jobs", "wait", job_id).stderr
    assert [(job["kind"], job["state"]) for job in commands.query_json("jobs")] == [
        (kind, "done") for kind in ("sql", "restore", "verify", "gc")]


def test_job_stops_at_threshold_and_resumes(cluster: Cluster, commands: Programs) -> None:
    node = cluster.start_node()
    names = create_tenants(node, 4)
    for name in names:
        node.run_sql(name, "CREATE TRIGGER refuse BEFORE UPDATE ON counter "
                     "BEGIN SELECT RAISE(ABORT, 'private text'); END")
    job_id = call_jobs(node, "POST", "/sql",
                       {"sql": INCREMENT_SQL, "max_failures": 1, "concurrency": 1})["id"]
    job = wait_for_state(node, job_id, "failed")
    assert (job["total"], job["done"], job["failed"]) == (4, 0, 2)
    assert "private text" not in str(job)
    assert job["failures"][0]["database"] in commands.run_command("jobs", "show", job_id).stdout

    for name in names:
        node.run_sql(name, "DROP TRIGGER refuse")
    commands.run_command("jobs", "resume", job_id)
    assert wait_for_state(node, job_id, "done")["failures"] == []
    assert read_counters(node, names) == [1] * 4
    call_jobs(node, "POST", f"/{job_id}/pause", status=409)


def test_pause_and_cancel_stop_a_job(cluster: Cluster, commands: Programs) -> None:
    node = cluster.start_node()
    names = create_tenants(node, 3)
    job_id = call_jobs(node, "POST", "/sql", {"sql": INCREMENT_SQL, "rate": 0.01})["id"]
    wait_until(lambda: sum(read_counters(node, names)) == 1)
    job = commands.query_json("jobs", "pause", job_id)
    assert (job["state"], job["done"]) == ("paused", 1)

    endless_sql = ("WITH RECURSIVE series(value) AS (SELECT 1 UNION ALL SELECT 1 FROM series) "
                   "UPDATE counter SET value = (SELECT count(*) FROM series)")
    endless_id = call_jobs(node, "POST", "/sql", {"sql": endless_sql})["id"]
    wait_until(lambda: call_jobs(node, "GET", f"/{endless_id}")["total"] == 3)
    assert commands.query_json("jobs", "cancel", endless_id)["state"] == "cancelled"
    call_jobs(node, "POST", f"/{endless_id}/resume", status=409)
    assert sum(read_counters(node, names)) == 1


def test_bad_jobs_are_refused(cluster: Cluster, commands: Programs, tmp_path: Path) -> None:
    assert "no node is running" in commands.run_command(
        "verify", "--all", "--on-nodes", exit_code=3).stderr
    node = cluster.start_node()
    create_tenants(node, 1)
    for path, body in [("/sql", {"sql": "SELECT 1"}), ("/sql", {"sql": 1}), ("/sql", []),
                       ("/sql", {"sql": INCREMENT_SQL, "rate": 0}), ("/gc", {"dry_run": True}),
                       ("/restore", {"at": "yesterday"}), ("/verify", {"match": []}),
                       ("/verify", {"shard_count": -1}), ("/verify", {"concurrency": 1.5})]:
        call_jobs(node, "POST", path, body, status=400)
    call_jobs(node, "GET", "/0123456789abcdef", status=404)
    assert call_jobs(node, "GET", "") == {"jobs": []}
    # Nested arrays in MessagePack and in CBOR, and nested strings in CBOR.
    for byte in (b"\x91", b"\x81", b"\x7f"):
        assert b"not the MessagePack" in node.send_request(
            "POST", "/internal/jobs/query/t0", byte * 1_000_000).body

    path = tmp_path / "attached.db"
    attach_id = call_jobs(node, "POST", "/sql",
                          {"sql": f"ATTACH '{path}' AS a; CREATE TABLE a.t(x)"})["id"]
    unmatched_id = call_jobs(node, "POST", "/verify", {"match": ["other*"]})["id"]
    assert "not allowed on a node" in str(wait_for_state(node, attach_id, "failed")["failures"])
    assert "no database name matches" in wait_for_state(node, unmatched_id, "failed")["error"]
    assert not path.exists()


def test_stored_errors_quote_no_row(cluster: Cluster) -> None:
    node = cluster.start_node()
    node.create_database("acme", """
        CREATE TABLE notes(body UNIQUE); INSERT INTO notes VALUES ('my-secret');
        CREATE VIRTUAL TABLE search USING fts5(text);
        CREATE TRIGGER refuse BEFORE DELETE ON notes
        BEGIN SELECT RAISE(ABORT, 'no such table: ' || OLD.body); END""")
    expected_texts = {
        "DELETE FROM notes": "is not stored",
        "UPDATE notes SET body = (SELECT count(*) FROM search(body))": "is not stored",
        "INSERT INTO notes SELECT * FROM notes": "UNIQUE constraint failed: notes.body",
        "ALTER TABLE notes ADD title NOT NULL": "Cannot add a NOT NULL column",
        "UPDATE notes SET": "incomplete input",
        "UPDAT notes": "syntax error"}
    job_ids = [call_jobs(node, "POST", "/sql", {"sql": sql})["id"] for sql in expected_texts]
    for job_id, expected_text in zip(job_ids, expected_texts.values()):
        error = wait_for_state(node, job_id, "failed")["failures"][0]["error"]
        assert expected_text in error and "secret" not in error


def test_job_sets_the_user_version(cluster: Cluster, commands: Programs) -> None:
    node = cluster.start_node()
    create_tenants(node, 1)
    commands.run_command("sql", "--all", "PRAGMA user_version = 4", "--on-nodes")
    assert node.run_sql("t0", "PRAGMA user_version") == [(4,)]


@pytest.mark.parametrize("options", [[], ["--on-nodes"]], ids=["command", "nodes"])
def test_summary_follows_the_compactions(deployment: Deployment, options: list[str]) -> None:
    deployment.create_database("acme")
    if options:
        deployment.start_node()
    deployment.rig.set_profile("reference")
    command = deployment.start_command(
        "sql", "--all", *options,
        f"CREATE TABLE t AS {COUNTER} SELECT randomblob(500) FROM counter LIMIT 3000")
    assert command.stderr and any("sql: 1 done" in line for line in command.stderr)
    command.kill()
    deployment.kill_nodes()
    assert [entry["role"] for entry in deployment.query_json("inspect", "acme")["roles"]] == [
        "table"]


def test_each_request_needs_its_scope_and_is_audited(cluster: Cluster) -> None:
    cluster.environment["COLDPAGE_TOKEN"] = key = "a" * 32
    log_path = cluster.work_directory / "audit.log"
    node = cluster.start_node("--audit-log", log_path)
    create_tenants(node, 2)
    job_path = "/admin/jobs/" + call_jobs(node, "POST", "/verify", {"rate": 0.001})["id"]
    requests: list[tuple[str, str, object, str | None]] = [
        ("GET", "/admin/jobs", None, "read"), ("GET", job_path, None, "read"),
        ("POST", "/admin/jobs/sql", {"sql": "UPDATE counter SET value = 'literal'"}, "write"),
        ("POST", "/admin/jobs/restore", {"undo": "1" * 16}, "write"),
        *(("POST", f"/admin/jobs/{kind}", {}, "operate") for kind in ("verify", "gc")),
        *(("POST", f"{job_path}/{name}", {}, "operate") for name in ("pause", "resume", "cancel")),
        ("POST", "/internal/jobs/query/t0", {}, None)]
    for method, path, body, expected_scope in requests:
        for scope in ("read", "export", "create", "write", "delete", "operate"):
            token = sign_token({"access": "admin", "scope": scope, "sub": scope, "exp": 2 ** 32},
                               key)
            response = node.send_request(
                method, path, None if body is None else json.dumps(body).encode(), token=token)
            assert response.status == (200 if scope == expected_scope else 403), (path, scope)
    records = [json.loads(line) for line in log_path.read_text().splitlines()]
    assert all(len(record["job_id"]) == 16 for record in records
               if record.get("target") == "/admin/jobs/sql" and record["status"] == 200)
    assert [(record["target"], record["subject"]) for record in records
            if record["message"] == "admin action" and record.get("subject")] == [
        (path, scope) for method, path, _, scope in requests if method == "POST" and scope]
    assert "literal" not in log_path.read_text()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_lost_coordinator_repeats_no_write(cluster: Cluster, fault: str) -> None:
    nodes = cluster.start_nodes(4)
    names = create_tenants(nodes[0], 60)
    earlier_time = nodes[0].call_admin("GET", f"{names[-1]}/versions")[-1]["time"]

    def start_job_and_stop_coordinator(kind: str, body: dict[str, Any]) -> tuple[str, Node]:
        job_id = call_jobs(nodes[0], "POST", f"/{kind}", {**body, "rate": 4})["id"]
        wait_until(lambda: call_jobs(nodes[0], "GET", f"/{job_id}")["done"] > 0)
        job = call_jobs(nodes[0], "GET", f"/{job_id}")
        coordinator = next(node for node in nodes if node.node_id == job["coordinator"])
        # Some finished databases are not yet in the job's stored progress.
        expected_value = int(kind == "sql")
        wait_until(lambda: read_counters(nodes[0], names).count(expected_value) > job["done"] + 2)
        getattr(coordinator, fault)()
        nodes.remove(coordinator)
        return job_id, coordinator

    job_id, first_node = start_job_and_stop_coordinator("sql", {"sql": INCREMENT_SQL})
    job = wait_for_state(nodes[0], job_id, "done")
    assert job["done"] + job["skipped"] == len(names)
    assert read_counters(nodes[0], names) == [1] * len(names)

    job_id, second_node = start_job_and_stop_coordinator("restore", {"at": earlier_time})
    changed_names = [name for name in names if nodes[0].run_sql(
        name, "UPDATE counter SET value = 7 WHERE value = 0 RETURNING 1")]
    assert wait_for_state(nodes[0], job_id, "done")["done"] == len(names)
    if fault == "pause":
        for node in (first_node, second_node):
            node.resume()
            wait_until(node.is_healthy)
            assert node.terminate() == 0
    assert read_counters(nodes[0], names) == [7 * (name in changed_names) for name in names]
