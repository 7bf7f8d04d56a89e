"""Every interface that selects a past version gets the exact one, and names it."""

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import pytest

from support.cluster import Cluster, Node
from support.history import ROW_COUNT, create_history
from support.programs import Programs

COUNT_SQL = "SELECT count(*) FROM t"


@pytest.fixture
def node(cluster: Cluster) -> Node:
    return cluster.start_node()


@pytest.fixture
def last_insert(node: Node) -> Any:
    return create_history(node)


def test_admin_api(node: Node, last_insert: Any, tmp_path: Path) -> None:
    time = last_insert["time"]
    assert node.call_admin("GET", f"tenant/versions?from={time}&limit=1") == [last_insert]
    node.call_admin("GET", "tenant/versions?limit=none", expected_status=400)
    node.call_admin("GET", "missing/versions", expected_status=404)

    with urlopen(f"{node.url}/admin/databases/tenant/file?version={time}") as response:
        assert response.headers["Coldpage-Version"] == str(last_insert["version"])
        assert response.headers["Coldpage-Version-Time"] == time
        (tmp_path / "export.db").write_bytes(response.read())
    with closing(sqlite3.connect(tmp_path / "export.db")) as connection:
        assert connection.execute(COUNT_SQL).fetchone() == (ROW_COUNT,)

    for path in [f"copy/fork?source=tenant&version={time}", f"tenant/restore?version={time}"]:
        assert node.call_admin("POST", path)["source"] == last_insert


def test_commands(last_insert: Any, build_directory: Path,
                  store_environment: dict[str, str], tmp_path: Path) -> None:
    programs = Programs(build_directory, store_environment)
    version, time = last_insert["version"], last_insert["time"]
    message = f"selected version {version} of {time}\n"
    listing = ["versions", "tenant", "--limit", "1", "--from"]
    assert programs.query_json(*listing, time) == [last_insert]
    assert programs.query_json(*listing, "99999") == []

    query = programs.run_command("sql", "tenant", COUNT_SQL, "--at", time)
    assert (query.stdout, query.stderr) == (f"{ROW_COUNT}\n", message)
    for arguments in [["export", "tenant", str(tmp_path / "export.db"), "--at"],
                      ["fork", "tenant", "copy", "--at"], ["restore", "tenant"]]:
        assert programs.run_command(*arguments, time).stdout.startswith(message)
    for name in ["copy", "tenant"]:
        assert programs.run_sql(name, COUNT_SQL) == str(ROW_COUNT)
