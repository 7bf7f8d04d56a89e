"""Wrong arguments, an unreachable store and interrupts give a clear error and lose nothing."""

import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from support.hrana import send_request
from support.processes import ServerProcess, wait_until
from support.programs import Programs, create_sqlite_file

SERVE_ARGUMENTS = ["serve", "--listen", "127.0.0.1:0", "--node-id", "a"]


@pytest.mark.parametrize("arguments, exit_code, expected_text", [
    (["export", "tenant", "file", "--at", ""], 2, "--at"),
    (["delete", "tenant", "--store", ""], 2, "--store"),
    ([*SERVE_ARGUMENTS, "--cache-dir", ""], 1, "--cache-dir"),
    ([*SERVE_ARGUMENTS, "--cache-dir", "", "--cache-size", "-1"], 2, "negative")])
def test_empty_or_negative_value_is_refused(programs: Programs, arguments: list[str],
                                            exit_code: int, expected_text: str) -> None:
    assert expected_text in programs.run_command(*arguments, exit_code=exit_code).stderr


def test_store_that_never_replied_is_not_retried_for_long(build_directory: Path) -> None:
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))  # Without listen, it refuses connections.
        port = unused_socket.getsockname()[1]
        programs = Programs(build_directory, {
            "COLDPAGE_STORE": "s3://tests", "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
            "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"})
        message = programs.run_command("list", exit_code=4).stderr
    assert f"port {port}" in message
    attempt_count = int(re.findall(r"after (\d+) attempts", message)[0])
    assert attempt_count < 25  # The full timeout has room for about 45.


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_export_leaves_only_the_old_file(build_directory: Path, tmp_path: Path,
                                                     signal_number: int) -> None:
    rig = ServerProcess([build_directory / "bin" / "coldpage-store", "--listen", "127.0.0.1:0",
                         "--data", tmp_path / "data", "--profile", "instant"], {},
                        tmp_path / "rig.log")
    programs = Programs(build_directory, {
        "COLDPAGE_STORE": "s3://tests", "AWS_ENDPOINT_URL": rig.url,
        "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"})
    (tmp_path / "output").mkdir()
    path = create_sqlite_file(tmp_path / "output" / "tenant.db",
                              "CREATE TABLE t AS SELECT randomblob(5000000)")
    content = path.read_bytes()
    try:
        programs.run_command("import", path, "tenant")
        fault = b'{"action": "error", "method": "GET", "key": "*/objects/*"}'
        assert send_request("POST", f"{rig.url}/_rig/faults", fault).status == 200
        # A shell's background job inherits an ignored SIGINT.
        with subprocess.Popen(["env", "--default-signal=INT", programs.executable, "export",
                               "tenant", path, "--force"], env=programs.environment) as export:
            wait_until(lambda: b'"hit_count":0' not in
                       send_request("GET", f"{rig.url}/_rig/faults").body)
            export.send_signal(signal_number)
            assert export.wait() != 0
    finally:
        rig.kill()
    assert list(path.parent.iterdir()) == [path]
    assert path.read_bytes() == content


@pytest.mark.parametrize("suffix", [" ", "\r", "\t", "  # production", " ; note", '"', "\u00a0",
                                    "# note", " --cache-size 1GiB", " \\", "/${STAGE}", "\u2003",
                                    "\u201d"])
def test_stray_text_after_store_url_is_refused(programs: Programs, suffix: str) -> None:
    programs.environment["COLDPAGE_STORE"] += suffix
    assert "the store URL" in programs.run_command("list", exit_code=1).stderr


def test_empty_store_variable_is_refused(programs: Programs) -> None:
    programs.environment["COLDPAGE_STORE"] = ""
    assert "is empty" in programs.run_command("list", exit_code=1).stderr


@pytest.mark.parametrize("suffix", [" ", "\r", "\n", " # production", "\t# production"])
def test_stray_text_after_jwt_key_is_refused(programs: Programs, tmp_path: Path,
                                             suffix: str) -> None:
    programs.environment |= {"COLDPAGE_TOKEN": "admin", "COLDPAGE_JWT_KEY": "k" * 32 + suffix}
    for arguments in (["token", "tenant"], [*SERVE_ARGUMENTS, "--cache-dir", str(tmp_path)]):
        assert "COLDPAGE_JWT_KEY has" in programs.run_command(*arguments, exit_code=1).stderr


def test_unix_time_is_not_taken_for_a_nearby_version(programs: Programs) -> None:
    programs.run_command("create", "recent")
    error = programs.run_command("sql", "recent", "SELECT 1", "--at", "1800000000", exit_code=3)
    assert "RFC 3339" in error.stderr and "nearest" not in error.stderr
