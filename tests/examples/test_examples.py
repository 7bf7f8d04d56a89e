"""Runs the scripts in examples/. tests/packaging builds the C and C++ examples."""

import sys
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import Programs

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


def require_npm_package(name: str) -> None:
    if not (EXAMPLES / "javascript" / "node_modules" / name).is_dir():
        pytest.skip(f"{name} is not installed: run scripts/install_npm_packages.sh")


def test_python(programs: Programs) -> None:
    script = EXAMPLES / "python" / "notes.py"
    arguments = [sys.executable, str(script), str(programs.extension), "tenant"]
    assert [programs.run_process(arguments).stdout for _ in range(2)] == ["1 notes\n", "2 notes\n"]


def test_better_sqlite3(programs: Programs) -> None:
    require_npm_package("better-sqlite3")
    script = EXAMPLES / "javascript" / "better_sqlite3.js"
    assert programs.run_process(["node", script, programs.extension, "t"]).stdout == "1 notes\n"
    assert programs.run_sql("t", "SELECT body FROM notes") == "from better-sqlite3"


@pytest.mark.parametrize("script_name", ["libsql_client.js", "drizzle.js"])
def test_node_client(build_directory: Path, cluster: Cluster, script_name: str) -> None:
    require_npm_package("@libsql/client")
    programs = Programs(build_directory, cluster.environment)
    programs.run_command("create", "tenant")
    script = EXAMPLES / "javascript" / script_name
    outputs = [programs.run_process(["node", script, f"{node.url}/db/tenant/"]).stdout
               for node in cluster.start_nodes(2)]
    assert outputs == ["1 notes\n", "2 notes\n"]
