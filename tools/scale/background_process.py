"""A process that outlives the command that starts it."""

import json
import os
import subprocess
import time
from pathlib import Path
from typing import Callable, Mapping, Sequence

POLL_INTERVAL_S = 0.05


def wait_until(condition: Callable[[], object], timeout_s: float, description: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s:g} s for {description}")
        time.sleep(POLL_INTERVAL_S)


class BackgroundProcess:
    """Its process id, arguments and log are files in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def read_arguments(self) -> list[str]:
        return list(json.loads((self.directory / "arguments.json").read_text()))

    def get_pid(self) -> int | None:
        """Returns None unless the recorded process still runs the recorded arguments."""
        try:
            pid = int((self.directory / "pid").read_text())
            command_line = Path(f"/proc/{pid}/cmdline").read_text()
        except OSError:
            return None
        return pid if command_line.split("\0")[:-1] == self.read_arguments() else None

    def start_process(self, arguments: Sequence[str | Path], cpus: Sequence[int] = (),
                      environment: Mapping[str, str] | None = None) -> None:
        """Does nothing if the process is running. Empty `cpus` are those of the caller."""
        if self.get_pid():
            return
        self.directory.mkdir(parents=True, exist_ok=True)
        (self.directory / "arguments.json").write_text(json.dumps(list(map(str, arguments))))
        with open(self.directory / "log", "ab") as log:
            process = subprocess.Popen(
                arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment,
                start_new_session=True,
                preexec_fn=(lambda: os.sched_setaffinity(0, cpus)) if cpus else None)
        (self.directory / "pid").write_text(str(process.pid))

    def send_signal(self, signal_number: int) -> None:
        if pid := self.get_pid():
            os.kill(pid, signal_number)

    def wait_for_exit(self, timeout_s: float) -> None:
        wait_until(lambda: not self.get_pid(), timeout_s, f"the exit of {self.directory}")
