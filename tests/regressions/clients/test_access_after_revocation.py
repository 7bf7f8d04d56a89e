"""Open transactions, cursors and past versions end with their token or their database."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.expensive_sql import COUNTER
from support.hrana import Json
from support.processes import poll_until
from support.rig import BACKUP_URL
from support.sockets import WebSocketStream
from support.streams import Stream
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token, sign_token

SCHEMA = "CREATE TABLE notes AS SELECT 'private' AS body"
QUERY = "SELECT body FROM notes"
INSERT = "INSERT INTO notes VALUES ('new')"
FETCH_REQUEST = {"type": "fetch_cursor", "cursor_id": 1, "max_count": 100}


@pytest.fixture
def node(deployment: Deployment) -> Node:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.import_database("acme", SCHEMA)
    return deployment.start_node()


def open_past_stream(node: Node) -> Stream:
    version = node.send_request("GET", "/db/acme/changes?since=now").headers["Coldpage-Version"]
    return Stream(node.url, "acme", node.token, query_string=f"?version={version}")


@pytest.mark.slow
def test_revocation_ends_read_transaction(deployment: Deployment, node: Node) -> None:
    stream = node.open_stream("acme", sign_database_token("acme", "ro"))
    stream.run_sql("BEGIN", QUERY)
    with ThreadPoolExecutor(1) as executor:
        revocation = executor.submit(deployment.run_command, "revoke", "acme")
        while not revocation.done():
            stream.send_sql(QUERY)
            time.sleep(0.5)
    assert stream.send_sql(QUERY).error_code == "UNAUTHORIZED"


@pytest.mark.slow
def test_revoked_token_uses_no_request_rate(node: Node) -> None:
    old_token = sign_database_token("acme")
    node.call_admin("POST", "acme/settings?max_request_rate=2")
    node.call_admin("POST", "acme/revoke")
    node.run_sql("acme", QUERY)
    codes = {node.send_sql("acme", QUERY, token=old_token).error_code for _ in range(20)}
    assert codes == {"UNAUTHORIZED"}
    assert node.send_sql("acme", QUERY, token=sign_database_token("acme")).error_code is None


@pytest.mark.parametrize("event", [pytest.param("revocation", marks=pytest.mark.slow), "expiry",
                                   "deletion", pytest.param("reuse", marks=pytest.mark.slow)])
def test_cursor_checks_each_fetch(node: Node, event: str) -> None:
    expiry_time = int(time.time()) + (3 if event == "expiry" else 3600)
    token = sign_database_token("acme", exp=expiry_time)
    with closing(WebSocketStream(node, "acme", node.token if event in ("deletion", "reuse")
                                 else token)) as stream:
        def fetch_entries(count: int) -> Json:
            return stream.run_request({"type": "fetch_cursor", "cursor_id": 1, "max_count": count})

        stream.run_request({"type": "open_cursor", "cursor_id": 1,
                            "batch": {"steps": [{"stmt": {"sql": QUERY}}]}})
        assert fetch_entries(1)["type"] == "response_ok"
        if event == "revocation":
            node.call_admin("POST", "acme/revoke")
        elif event == "expiry":
            time.sleep(expiry_time - time.time() + 0.1)
        else:
            node.call_admin("DELETE", "acme?purge=true" if event == "reuse" else "acme")
        if event == "reuse":
            node.create_database("acme")
        assert fetch_entries(100)["type"] == "response_error"


def open_cursor(stream: WebSocketStream, sql: str) -> None:
    reply = stream.run_request({"type": "open_cursor", "cursor_id": 1,
                                "batch": {"steps": [{"stmt": {"sql": sql}}]}})
    assert reply["type"] == "response_ok"


@pytest.mark.parametrize("statements, expected_code", [
    ([QUERY], "UNAUTHORIZED"), ([INSERT], "COMMIT_OUTCOME_UNKNOWN"),
    (["BEGIN", INSERT, "COMMIT"], "COMMIT_OUTCOME_UNKNOWN")], ids=["read", "write", "commit"])
def test_refused_fetch_does_not_deny_commit(node: Node, statements: list[str],
                                            expected_code: str) -> None:
    with closing(WebSocketStream(node, "acme", sign_database_token("acme"))) as stream:
        for sql in statements[:-1]:
            stream.run_request({"type": "execute", "stmt": {"sql": sql}})
        open_cursor(stream, statements[-1])
        node.call_admin("DELETE", "acme")
        time.sleep(1.1)
        assert stream.run_request(FETCH_REQUEST)["error"]["code"] == expected_code


def test_prompt_fetch_of_write_needs_no_store(deployment: Deployment, node: Node) -> None:
    nodes = [node, deployment.start_node()]
    owner = deployment.find_placement_node("acme", node)
    nodes.remove(owner)
    owner.run_sql("acme", INSERT)
    with closing(WebSocketStream(nodes[0], "acme", node.token)) as stream, \
            deployment.rig.inject_fault("error", status=403, method="GET", key="*-acme/manifest"):
        open_cursor(stream, INSERT)
        assert stream.run_request(FETCH_REQUEST)["type"] == "response_ok"


@pytest.mark.parametrize("prefix", [[], ["BEGIN"]], ids=["autocommit", "transaction"])
def test_past_version_ends_with_its_database(node: Node, prefix: list[str]) -> None:
    stream = open_past_stream(node)
    assert stream.run_sql(*prefix, QUERY) == [("private",)]
    node.call_admin("DELETE", "acme")
    time.sleep(1.1)
    assert stream.send_sql(QUERY).error_code == "NO_SUCH_DATABASE"


def test_end_of_past_transaction_needs_no_store(deployment: Deployment, node: Node) -> None:
    nodes = [node, deployment.start_node()]
    nodes.remove(deployment.find_placement_node("acme", node))
    streams = {sql: open_past_stream(nodes[0]) for sql in ("ROLLBACK", "commit transaction;")}
    for stream in streams.values():
        stream.run_sql("BEGIN", QUERY)
    with deployment.rig.inject_fault("error", status=403, method="GET", key="*-acme/manifest"):
        time.sleep(1.1)
        for sql, stream in streams.items():
            assert stream.send_sql(sql).error is None


@pytest.mark.parametrize("status", [403, 503])
def test_past_transaction_continues_in_store_outage(deployment: Deployment, node: Node,
                                                    status: int) -> None:
    nodes = [node, deployment.start_node()]
    nodes.remove(deployment.find_placement_node("acme", node))
    stream = open_past_stream(nodes[0])
    stream.run_sql("BEGIN", QUERY)
    with deployment.rig.inject_fault("error", status=status, method="GET", key="*-acme/manifest"):
        time.sleep(1.1)
        for _ in range(3):
            assert stream.send_sql(QUERY).error is None
    node.call_admin("DELETE", "acme")
    assert poll_until(lambda: stream.send_sql(QUERY).error_code == "NO_SUCH_DATABASE", 20)


@pytest.mark.slow
def test_past_version_outlasts_cleanup(deployment: Deployment) -> None:
    node = deployment.start_node("--reader-grace-period", "2s")
    node.create_database("acme", f"CREATE TABLE notes AS {COUNTER} SELECT n AS id, "
                                 "0 AS view_count, hex(randomblob(450)) FROM counter LIMIT 20000")
    streams = []
    for _ in range(4):  # Some versions are in a base of the archive, and keep their objects.
        node.call_admin("POST", "acme/compact")
        for remainder in range(5):
            node.run_sql("acme", "UPDATE notes SET view_count = view_count + 1 "
                                 f"WHERE id % 20 = {remainder}")
        streams.append(open_past_stream(node))
        streams[-1].run_sql("SELECT 1 FROM notes LIMIT 1")
    time.sleep(5)
    node.call_admin("POST", "acme/gc")
    node.send_request("POST", "/admin/caches/drop")
    for index, stream in enumerate(streams):
        reply = stream.send_sql("SELECT sum(view_count) FROM notes")
        assert reply.error is None and reply.get_rows() == [(5000 * (index + 1),)]


@pytest.mark.slow
def test_token_of_fast_clock_ends_with_revocation(node: Node) -> None:
    token = sign_database_token("acme", iat=time.time() + 9)
    node.call_admin("POST", "acme/revoke")
    assert node.send_sql("acme", QUERY, token=token).error_code == "UNAUTHORIZED"


@pytest.mark.slow
def test_recovery_keeps_token_revoked(deployment: Deployment, node: Node) -> None:
    check_recovery_keeps_token_revoked(deployment, node, sign_database_token("acme"))


@pytest.mark.slow
def test_recovery_keeps_undated_token_revoked(deployment: Deployment, node: Node) -> None:
    token = sign_token({"db": "acme", "access": "ro", "exp": time.time() + 3600})
    check_recovery_keeps_token_revoked(deployment, node, token)


def check_recovery_keeps_token_revoked(deployment: Deployment, node: Node, token: str) -> None:
    deployment.run_command("backup", BACKUP_URL)
    node.call_admin("POST", "acme/revoke")
    node.kill()
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    reply = deployment.start_node().send_sql("acme", QUERY, token=token)
    assert reply.error_code == "UNAUTHORIZED"


@pytest.mark.parametrize("state", ["written", "written_and_stopped", "unused", "one_database"])
def test_backup_run_into_served_store_keeps_tokens(deployment: Deployment, node: Node,
                                                   state: str) -> None:
    """The old source's scheduled run has not been stopped, or an operator copies one database."""
    command = ["backup", BACKUP_URL, "--store", deployment.environment["COLDPAGE_STORE"]]
    node.kill()
    deployment.run_command(*command)
    deployment.run_sql("acme", "CREATE TABLE later(x)")
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    first_node = deployment.start_node()
    token = sign_database_token("acme", iat=int(time.time()))
    if state != "unused":
        first_node.run_sql("acme", "CREATE TABLE recovered(x)", token=token)
    if state in ("written_and_stopped", "one_database"):
        first_node.terminate()
    if state == "one_database":
        command += ["--force", "--database", "acme"]
    deployment.run_command(*command, exit_code=1 if state.startswith("written") else 0)
    time.sleep(1)  # A new recovery time would follow the token's "iat".
    deployment.start_node().run_sql("acme", QUERY, token=token)


@pytest.mark.parametrize("reads_copy", [False, True])
def test_recovery_after_killed_drill_ends_earlier_tokens(deployment: Deployment, node: Node,
                                                         reads_copy: bool) -> None:
    command = ["backup", BACKUP_URL, "--store", deployment.environment["COLDPAGE_STORE"]]
    node.kill()
    deployment.run_command(*command)
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    drill_node = deployment.start_node()
    if reads_copy:
        drill_node.run_sql("acme", QUERY)
        drill_node.terminate()
    else:
        drill_node.kill()
    time.sleep(1)  # The token's "iat" follows the drill's recovery time.
    token = sign_database_token("acme", iat=int(time.time()))
    deployment.run_command(*command)
    time.sleep(1)
    assert deployment.start_node().send_sql("acme", QUERY, token=token).error_code == "UNAUTHORIZED"


def test_each_recovery_ends_only_earlier_tokens(deployment: Deployment, node: Node) -> None:
    """The second round is a recovery from a backup on which nodes have run in a drill."""
    source_environment = dict(deployment.environment)
    node.kill()
    token = sign_database_token("acme", iat=time.time() - 1)
    undated_token = sign_token({"db": "acme", "access": "ro", "exp": time.time() + 3600})
    for _ in range(2):
        deployment.environment = dict(source_environment)
        deployment.run_command("backup", BACKUP_URL, "--force")
        deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
        first_node = deployment.start_node()
        reply = first_node.send_sql("acme", QUERY, token=token)
        assert reply.error_code == "UNAUTHORIZED" and "recovered" in reply.error["message"]
        token = sign_database_token("acme", iat=int(time.time()))
        first_node.run_sql("acme", QUERY, token=token)
        time.sleep(1)  # A later node must not record its own start time.
        second_node = deployment.start_node()
        for valid_token in (token, undated_token):
            second_node.run_sql("acme", QUERY, token=valid_token)
        first_node.terminate()
        second_node.terminate()


def test_recovery_after_runs_of_one_database_ends_earlier_tokens(deployment: Deployment,
                                                                 node: Node) -> None:
    command = ["backup", BACKUP_URL, "--store", deployment.environment["COLDPAGE_STORE"],
               "--database", "acme"]
    node.kill()
    deployment.run_command(*command)
    deployment.environment["COLDPAGE_STORE"] = BACKUP_URL
    deployment.start_node().terminate()
    time.sleep(1)
    token = sign_database_token("acme", iat=int(time.time()))
    deployment.run_command(*command)
    time.sleep(1)
    assert deployment.start_node().send_sql("acme", QUERY, token=token).error_code == "UNAUTHORIZED"
