"""Server processes that a test starts and stops."""

import os
import re
import select
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator, Mapping, Sequence

START_TIMEOUT_SECONDS = 60.0
STOP_TIMEOUT_SECONDS = 60.0


def poll_until(is_satisfied: Callable[[], bool], timeout_seconds: float,
               interval_seconds: float = 0.02) -> bool:
    """Returns whether `is_satisfied` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not is_satisfied():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def wait_until(is_satisfied: Callable[[], bool], timeout_seconds: float = 60.0) -> None:
    """Polls `is_satisfied` until it returns True, or raises TimeoutError."""
    if not poll_until(is_satisfied, timeout_seconds):
        raise TimeoutError(f"condition is still false after {timeout_seconds} s")


def repeat_for(duration_seconds: float, interval_seconds: float = 0.0) -> Iterator[None]:
    """Yields until `duration_seconds` have elapsed, and sleeps after each iteration."""
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        yield
        time.sleep(interval_seconds)


def measure_seconds(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


class ServerProcess:
    """A process that prints `listening on URL` when it is ready. Its stderr goes to `log_path`."""

    def __init__(self, arguments: Sequence[str | Path], environment: Mapping[str, str],
                 log_path: Path) -> None:
        self.log_path = log_path
        with log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                arguments, env=environment, stdout=subprocess.PIPE, stderr=log_file, text=True)
        assert self.process.stdout is not None
        poller = select.poll()
        poller.register(self.process.stdout, select.POLLIN)
        is_readable = poller.poll(1000 * START_TIMEOUT_SECONDS)
        first_line = self.process.stdout.readline() if is_readable else ""
        match = re.search(r"listening on (\S+)", first_line)
        if match is None:
            self.kill()
            raise RuntimeError(f"{arguments[0]} did not start: {self.read_log()}")
        self.url = match.group(1)
        self.address = self.url.partition("://")[2]
        self.port = int(self.address.rpartition(":")[2])

    def is_running(self) -> bool:
        return self.process.poll() is None

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def pause(self) -> None:
        """Returns once all threads have stopped. Until then, they can still answer a request."""
        self.process.send_signal(signal.SIGSTOP)
        if self.is_running():
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def terminate(self) -> int:
        """Sends SIGTERM and returns the exit code."""
        self.process.terminate()
        return self.process.wait(STOP_TIMEOUT_SECONDS)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        assert self.process.stdout is not None
        self.process.stdout.close()
