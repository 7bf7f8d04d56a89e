"""The installed tree and the Debian package, used from outside the checkout."""

import configparser
import json
import re
import shlex
import string
import subprocess
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import HranaClient, HranaError, send_request
from support.processes import ServerProcess
from support.programs import Programs, create_sqlite_file

PACKAGING_DIRECTORY = Path(__file__).resolve().parents[2] / "packaging"


def capture_output(*arguments: str | Path) -> str:
    completed = subprocess.run(arguments, capture_output=True, text=True)
    assert completed.returncode == 0, completed.stdout + completed.stderr
    return completed.stdout


@pytest.fixture
def prefix(build_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """The result of `make install`, in a directory whose name has a space."""
    monkeypatch.chdir(tmp_path)
    directory = tmp_path / "installed tree"
    capture_output("cmake", "--install", build_directory, "--prefix", directory, "--strip")
    return directory


def start_service(prefix: Path, environment: dict[str, str], directory: Path) -> ServerProcess:
    """Runs the command line of the systemd unit."""
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((prefix / "lib/systemd/system/coldpage.service").read_text())
    command = string.Template(unit["Service"]["ExecStart"].replace("\\\n", " ")).substitute(
        environment, COLDPAGE_NODE_ID="host.example", COLDPAGE_LISTEN="127.0.0.1:0",
        CACHE_DIRECTORY=directory / "cache", COLDPAGE_OPTIONS="--cache-size 64MiB")
    return ServerProcess(shlex.split(command), {**environment, "PATH": str(prefix / "bin")},
                         directory / "service.log")


def check_main_job(prefix: Path, store_environment: dict[str, str], directory: Path) -> None:
    programs = Programs(prefix, store_environment)
    source_path = create_sqlite_file(directory / "source.db",
                                     "CREATE TABLE t(x); INSERT INTO t VALUES (1)")
    programs.run_command("import", source_path, "tenant")
    node = start_service(prefix, programs.environment, directory)
    try:
        HranaClient(node.url, "tenant").execute("INSERT INTO t VALUES (octet_length('ab'))")
    finally:
        node.kill()
    output = programs.run_shell(".open file:tenant?vfs=coldpage\nSELECT sum(x) FROM t;\n").stdout
    assert output == "3\n"


def test_installed_tree_does_main_job(prefix: Path, store_environment: dict[str, str],
                                      tmp_path: Path) -> None:
    check_main_job(prefix, store_environment, tmp_path)


def test_examples_build_with_find_package(prefix: Path, store_url: str, tmp_path: Path) -> None:
    capture_output("cmake", "-S", prefix / "share/doc/coldpage/examples/embedding",
                   "-B", "examples", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    capture_output("cmake", "--build", "examples")
    programs = Programs(prefix, {"COLDPAGE_STORE": store_url})
    outputs = [programs.run_process([tmp_path / "examples" / name, "tenant"]).stdout
               for name in ("notes_c", "notes_cpp")]
    assert outputs == ["1 notes\n", "2 notes\n"]


def test_debian_package_does_main_job(build_directory: Path, store_environment: dict[str, str],
                                      tmp_path: Path) -> None:
    capture_output("cpack", "--config", build_directory / "CPackConfig.cmake", "-B", tmp_path)
    package_path, = tmp_path.glob("coldpage_*.deb")
    dependencies = capture_output("dpkg-deb", "--field", package_path, "Depends")
    assert "libsqlite3-0" not in dependencies and "libcurl4" in dependencies
    capture_output("dpkg-deb", "--extract", package_path, tmp_path / "root")
    check_main_job(tmp_path / "root" / "usr", store_environment, tmp_path)


def test_dashboard_uses_only_exported_metrics(cluster: Cluster) -> None:
    node = cluster.start_node()
    node.create_database("tenant")
    # A counter with labels appears after its first event.
    with pytest.raises(HranaError):
        node.connect("tenant").execute("SELECT missing")
    send_request("GET", f"{node.url}/missing")
    exposition = send_request("GET", f"{node.url}/metrics").body.decode()

    dashboard = json.loads((PACKAGING_DIRECTORY / "grafana-dashboard.json").read_text())
    used_names = {name for panel in dashboard["panels"] for target in panel["targets"]
                  for name in re.findall(r"coldpage_\w+", target["expr"])}
    assert used_names and used_names <= set(re.findall(r"^coldpage_\w+", exposition, re.MULTILINE))
