"""The size limit, write block and token revocation of one database."""

from pathlib import Path

import pytest

from support.cluster import Cluster, Node
from support.hrana import HranaClient, expect_error
from support.programs import Programs
from support.tokens import TOKEN_ENVIRONMENT, create_token

LARGE_INSERT = "INSERT INTO items(name) VALUES (hex(randomblob(300000)))"


@pytest.fixture
def nodes(cluster: Cluster) -> list[Node]:
    cluster.environment |= TOKEN_ENVIRONMENT
    started_nodes = cluster.start_nodes(2)
    for name in ("tenant", "other"):
        started_nodes[0].create_items_database(name)
    return started_nodes


@pytest.fixture
def programs(build_directory: Path, cluster: Cluster, nodes: list[Node]) -> Programs:
    return Programs(build_directory, cluster.environment)


def test_size_limit_refuses_only_growth(nodes: list[Node], programs: Programs) -> None:
    programs.run_command("configure", "tenant", "--max-size", "1MiB")
    nodes[0].connect("tenant").execute(LARGE_INSERT)
    for node in nodes:
        with expect_error("LIMIT_EXCEEDED"):
            node.connect("tenant").execute(LARGE_INSERT)
    nodes[0].call_admin("POST", "tenant/settings?max_bytes=-1", expected_status=400)
    assert nodes[1].call_admin("POST", "tenant/settings?max_bytes=1")["max_bytes"] == 1
    client = nodes[0].connect("tenant")
    client.execute_script("DELETE FROM items WHERE id = 2; VACUUM")
    assert client.execute("SELECT id FROM items") == [(1,)]
    programs.run_command("configure", "tenant", "--max-size", "0")
    client.execute(LARGE_INSERT)


def test_script_stops_at_size_limit(nodes: list[Node], programs: Programs) -> None:
    programs.run_command("configure", "tenant", "--max-size", "1MiB")
    script = f"{LARGE_INSERT}; {LARGE_INSERT}; DELETE FROM items"
    assert "size limit" in programs.run_command("sql", "tenant", script, exit_code=1).stderr
    assert nodes[0].connect("tenant").execute("SELECT id FROM items") == [(1,), (2,)]


def test_write_block_allows_reads(nodes: list[Node], programs: Programs) -> None:
    nodes[0].call_admin("PUT", "tenant/snapshot?label=before")
    nodes[0].call_admin("POST", "tenant/settings?blocks_writes=true")
    nodes[0].call_admin("POST", "tenant/restore?version=before")
    assert "blocked" in programs.run_command("sql", "tenant", LARGE_INSERT, exit_code=1).stderr
    for node in nodes:
        assert node.call_admin("GET", "tenant/settings")["blocks_writes"]
        with expect_error("PERMISSION_DENIED"):
            node.connect("tenant").execute("DELETE FROM items")
        assert node.connect("tenant").execute("SELECT id FROM items") == [(1,)]
        node.connect("other").execute("DELETE FROM items")
    programs.run_command("configure", "tenant", "--writes", "allowed")
    nodes[0].connect("tenant").execute("DELETE FROM items")


def test_revocation_affects_earlier_tokens_of_one_database(cluster: Cluster, nodes: list[Node],
                                                           programs: Programs) -> None:
    other_token, token = create_token(cluster, "other"), create_token(cluster, "tenant")
    for revoke_tokens in (lambda: programs.run_command("revoke", "tenant"),
                          lambda: nodes[0].call_admin("POST", "tenant/revoke")):
        revoke_tokens()
        revoked_token, token = token, create_token(cluster, "tenant")
        for node in nodes:
            for sql in ("SELECT 1", "UPDATE items SET name = random()"):
                with expect_error("UNAUTHORIZED"):
                    HranaClient(node.url, "tenant", revoked_token).execute(sql)
                HranaClient(node.url, "tenant", token).execute(sql)
                HranaClient(node.url, "other", other_token).execute(sql)


def test_revoked_token_cannot_write_in_earlier_transaction(cluster: Cluster,
                                                           nodes: list[Node]) -> None:
    client = HranaClient(nodes[0].url, "tenant", create_token(cluster, "tenant"))
    for sql in ("BEGIN", "SELECT * FROM items"):
        client.execute(sql, keeps_open=True)
    nodes[0].call_admin("POST", "tenant/revoke")
    with expect_error("UNAUTHORIZED"):
        client.execute_script("DELETE FROM items; COMMIT")
    assert nodes[0].connect("tenant").execute("SELECT id FROM items") == [(1,)]
