"""Runs the tutorial of the installed tree: each `sh` block, in one shell.

A `text` block that directly follows an `sh` block is the expected standard output of that block.
"""

import os
import re
import signal
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

TUTORIAL_PORTS = ("8081", "8082", "8083")
TIMEOUT_SECONDS = 120
STEP_PATTERN = re.compile(r"^```sh\n(.*?)^```\n(?:\n```text\n(.*?)^```\n)?",
                          re.MULTILINE | re.DOTALL)


def find_free_ports(port_count: int) -> list[str]:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                     for _ in range(port_count)]
        return [str(listener.getsockname()[1]) for listener in listeners]


def run_script(script: str, environment: dict[str, str], work_directory: Path) -> None:
    """Stops at the first failed command, and kills the processes that `script` leaves running."""
    log_path = work_directory / "script.log"
    with log_path.open("w") as log_file:
        process = subprocess.Popen(["bash", "-euxo", "pipefail", "-c", script], env=environment,
                                   cwd=work_directory, stderr=log_file, start_new_session=True)
    try:
        assert process.wait(TIMEOUT_SECONDS) == 0, log_path.read_text()[-4000:]
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


def test_tutorial_prints_documented_output(build_directory: Path, tmp_path: Path) -> None:
    prefix = tmp_path / "prefix"
    subprocess.run(["cmake", "--install", build_directory, "--prefix", prefix], check=True)
    tutorial = (prefix / "share/doc/coldpage/docs/tutorial.md").read_text()
    ports = dict(zip(TUTORIAL_PORTS, find_free_ports(len(TUTORIAL_PORTS))))
    steps = STEP_PATTERN.findall(re.sub("|".join(ports), lambda match: ports[match[0]], tutorial))
    expected_outputs = {index: output for index, (_, output) in enumerate(steps) if output}
    assert len(expected_outputs) == tutorial.count("```text") > 0

    script = "".join(f"{{\n{commands}}} > step-{index}.txt\n"
                     for index, (commands, _) in enumerate(steps))
    run_script(script, {"PATH": f"{prefix}/bin:/usr/bin:/bin"}, tmp_path)
    assert {index: (tmp_path / f"step-{index}.txt").read_text()
            for index in expected_outputs} == expected_outputs
