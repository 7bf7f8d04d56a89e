"""Runs the JavaScript clients against a cluster. Needs `npm install` in this directory."""

import os
import subprocess
from pathlib import Path

import pytest

from support.cluster import Cluster

DIRECTORY = Path(__file__).resolve().parent


@pytest.mark.skipif(not (DIRECTORY / "node_modules").is_dir(),
                    reason="needs `npm install --prefix tests/clients`")
def test_libsql_client_and_drizzle(cluster: Cluster) -> None:
    cluster.environment |= {"COLDPAGE_TOKEN": "admin-credential", "COLDPAGE_JWT_KEY": "k" * 32}
    nodes = cluster.start_nodes(3)
    nodes[0].create_items_database("tenant")
    token = subprocess.check_output([cluster.executable, "token", "tenant"], text=True,
                                    env=cluster.environment).strip()
    environment = {**os.environ, "COLDPAGE_DATABASE_TOKEN": token,
                   "COLDPAGE_URLS": " ".join(f"{node.url}/db/tenant/" for node in nodes)}
    result = subprocess.run(["node", "--test", "libsql_client.test.js"], cwd=DIRECTORY,
                            env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
