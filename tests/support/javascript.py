"""Runs the JavaScript clients of tests/clients against nodes with tokens and TLS."""

import os
import subprocess
from pathlib import Path

import pytest

from support.certificates import create_certificate
from support.cluster import Cluster
from support.hrana import HranaClient, send_request
from support.tokens import ADMIN_TOKEN, JWT_KEY, TOKEN_ENVIRONMENT, create_token

CLIENTS_DIRECTORY = Path(__file__).resolve().parent.parent / "clients"
MODULES_DIRECTORY = CLIENTS_DIRECTORY / "node_modules"

needs_npm_packages = pytest.mark.skipif(not MODULES_DIRECTORY.is_dir(),
                                        reason="needs scripts/install_npm_packages.sh")

BETTER_SQLITE3_DIRECTORY = (CLIENTS_DIRECTORY.parents[1]
                            / "examples/javascript/node_modules/better-sqlite3")
needs_better_sqlite3 = pytest.mark.skipif(not BETTER_SQLITE3_DIRECTORY.is_dir(),
                                          reason="needs the optional npm package better-sqlite3")


def find_vector_extension() -> Path:
    return next(MODULES_DIRECTORY.glob("sqlite-vec-*/vec0.so"))


class SecuredCluster:
    """Three nodes, and the database "tenant" of Node.create_items_database."""

    def __init__(self, cluster: Cluster, *options: str | Path) -> None:
        cluster.environment |= TOKEN_ENVIRONMENT
        tls_options = create_certificate(cluster.work_directory, "127.0.0.1")
        self.ca_file = str(tls_options[-1])
        self.nodes = cluster.start_nodes(3, *tls_options, *options)
        send_request("PUT", f"{self.nodes[0].url}/admin/databases/tenant", token=ADMIN_TOKEN,
                     ca_file=self.ca_file)
        self.token = create_token(cluster, "tenant")
        self.client = HranaClient(self.nodes[0].url, "tenant", self.token, self.ca_file)
        self.client.execute_script("CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT);"
                                   "INSERT INTO items VALUES (1, 'first')")

    def make_environment(self, scheme: str = "https") -> dict[str, str]:
        urls = [f"{node.url.replace('https', scheme)}/db/tenant/" for node in self.nodes]
        return {**os.environ, "NODE_EXTRA_CA_CERTS": self.ca_file, "COLDPAGE_JWT_KEY": JWT_KEY,
                "COLDPAGE_DATABASE_TOKEN": self.token, "COLDPAGE_URLS": " ".join(urls),
                "COLDPAGE_PROCESS_IDS": " ".join(str(node.process.pid) for node in self.nodes)}

    def run_test_file(self, file_name: str, scheme: str = "https") -> None:
        result = subprocess.run(["node", "--test", file_name], cwd=CLIENTS_DIRECTORY,
                                env=self.make_environment(scheme), capture_output=True, text=True,
                                check=False, timeout=120)
        assert result.returncode == 0, result.stdout + result.stderr
