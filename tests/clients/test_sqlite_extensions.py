"""--load-extension, with sqlite-vec."""

import subprocess
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, expect_error, send_request
from support.javascript import SecuredCluster, find_vector_extension, needs_npm_packages
from support.tokens import ADMIN_TOKEN, create_token

pytestmark = needs_npm_packages

CREATE_SQL = """
    CREATE VIRTUAL TABLE vectors USING vec0(embedding float[2]);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 3000)
    INSERT INTO vectors(rowid, embedding) SELECT n, json_array(n, 0) FROM series;
    CREATE TABLE points(embedding);
    CREATE INDEX point_length ON points(vec_length(embedding));
    INSERT INTO points VALUES ('[1, 2, 3]')"""
SEARCH_SQL = "SELECT rowid FROM vectors WHERE embedding MATCH '[2000.1, 0]' AND k = 2"


@pytest.fixture
def extension_path() -> Path:
    return find_vector_extension()


def run_command(cluster: Cluster, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([cluster.executable, *arguments], env=cluster.environment,
                          capture_output=True, text=True, check=True)


def test_nodes_load_extension(cluster: Cluster, extension_path: Path) -> None:
    secured = SecuredCluster(cluster, "--load-extension", extension_path)
    secured.client.execute_script(CREATE_SQL)
    read_only_token = create_token(cluster, "tenant", "--read-only")
    for node in secured.nodes:
        send_request("POST", f"{node.url}/admin/caches/drop", token=ADMIN_TOKEN,
                     ca_file=secured.ca_file)
        client = HranaClient(node.url, "tenant", read_only_token, secured.ca_file)
        assert client.execute(SEARCH_SQL) == [(2000,), (2001,)]
        assert client.execute("SELECT rowid FROM points WHERE vec_length(embedding) = 3") == [(1,)]
        with expect_error("SQLITE_READONLY"):
            client.execute("DELETE FROM vectors")
    secured.client.execute_script("DELETE FROM vectors WHERE rowid = 2001;"
                                  "BEGIN; DELETE FROM vectors WHERE rowid = 2000; ROLLBACK; VACUUM")
    assert secured.client.execute(SEARCH_SQL) == [(2000,), (1999,)]
    with expect_error("SQLITE_AUTH"):
        secured.client.execute("SELECT load_extension(?)", [str(extension_path)])

    databases_url = f"{secured.nodes[0].url}/admin/databases"
    exported = send_request("GET", f"{databases_url}/tenant/file", None, ADMIN_TOKEN,
                            ca_file=secured.ca_file)
    imported = send_request("PUT", f"{databases_url}/copy/file", exported.body, ADMIN_TOKEN,
                            ca_file=secured.ca_file)
    assert imported.status == 200 and "warnings" not in imported.parse_json()


def test_commands_work_with_and_without_extension(cluster: Cluster, extension_path: Path,
                                                  tmp_path: Path) -> None:
    run_command(cluster, "create", "source")
    run_command(cluster, "sql", "--load-extension", extension_path.with_suffix(""), "source",
                CREATE_SQL)
    run_command(cluster, "compact", "source")
    run_command(cluster, "export", "source", tmp_path / "source.db")
    assert "no such module: vec0" in run_command(cluster, "import", tmp_path / "source.db",
                                                 "unchecked").stderr

    cluster.environment["COLDPAGE_SQLITE_EXTENSIONS"] = f"{extension_path}:sqlite3_vec_init"
    assert "warning" not in run_command(cluster, "import", tmp_path / "source.db", "checked").stderr
    for name in ("checked", "unchecked"):
        assert run_command(cluster, "sql", name, SEARCH_SQL).stdout.split()[-2:] == ["2000", "2001"]
        assert run_command(cluster, "sql", name, "PRAGMA integrity_check").stdout.endswith("ok\n")
        run_command(cluster, "explain", name, SEARCH_SQL)
        run_command(cluster, "compact", name)
        run_command(cluster, "verify", name)


@pytest.mark.parametrize("suffix, expected_message", [(".missing", "No such file"),
                                                      (":missing", "no entry point missing")])
def test_node_refuses_invalid_extension(cluster: Cluster, extension_path: Path, suffix: str,
                                        expected_message: str) -> None:
    with pytest.raises(RuntimeError, match=f"--load-extension .*{expected_message}"):
        cluster.start_node("--load-extension", f"{extension_path}{suffix}")
