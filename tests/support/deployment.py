"""Nodes, commands and clients on a coldpage-store of their own, so that a test can add faults."""

import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Mapping, Sequence

from support.cluster import KEPT_CACHE_ENVIRONMENT, Cluster, Node
from support.http_mock import HttpMock, RequestHandler
from support.javascript import MODULES_DIRECTORY
from support.processes import wait_until
from support.programs import Programs, create_sqlite_file
from support.rig import STORE_URL, Rig
from support.tcp_proxy import TcpProxy

CLOCK_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) {
    const long long nanoseconds =
        time->tv_sec * 1000000000LL + time->tv_nsec + (long long)(OFFSET_SECONDS * 1e9);
    *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
  }
  return result;
}
"""


class Deployment(Cluster, Programs):
    """Its processes inherit no variable but PATH, and keep their files in `work_directory`."""

    def __init__(self, build_directory: Path, work_directory: Path) -> None:
        Cluster.__init__(self, build_directory, {}, work_directory)
        Programs.__init__(self, build_directory, {})
        self.build_directory = build_directory
        self.bundled_sqlite_directory = build_directory / "lib" / "coldpage"
        self.environment = {
            "PATH": os.environ["PATH"], "HOME": str(work_directory), "TMPDIR": str(work_directory),
            "AWS_EC2_METADATA_DISABLED": "true", "COLDPAGE_STORE": STORE_URL,
            **KEPT_CACHE_ENVIRONMENT}
        self.exit_stack = ExitStack()
        self.start_rig("--profile", "instant")

    def close(self) -> None:
        """Stops every process and server, and deletes all files except the logs."""
        self.kill_nodes()
        self.exit_stack.close()
        for path in self.work_directory.iterdir():
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path, ignore_errors=True)
            elif path.suffix != ".log":
                path.unlink(missing_ok=True)

    def start_rig(self, *options: str, command_prefix: Sequence[str] = ()) -> None:
        self.rig = Rig(self.build_directory, self.work_directory, "--threads", "2", *options,
                       command_prefix=command_prefix)
        self.exit_stack.callback(self.rig.kill)
        self.environment |= self.rig.environment

    def restart_rig(self, *options: str, command_prefix: Sequence[str] = ()) -> None:
        """The objects remain. The port changes, so only later processes reach the store."""
        self.rig.kill()
        self.start_rig(*options, command_prefix=command_prefix)

    def start_node(self, *options: str | Path, waits_for_health: bool = True,
                   **keywords: Any) -> Node:
        node = super().start_node(*options, **keywords)
        if waits_for_health:
            wait_until(node.is_healthy)
        return node

    def start_process(self, arguments: Sequence[str | Path],
                      **options: Any) -> subprocess.Popen[str]:
        """By default, the three standard streams are pipes."""
        options = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE) | options
        process = self.exit_stack.enter_context(subprocess.Popen(
            arguments, env=self.environment, cwd=self.work_directory, text=True, **options))
        self.exit_stack.callback(process.kill)
        return process

    def start_command(self, *arguments: str | Path, **options: Any) -> subprocess.Popen[str]:
        return self.start_process([self.executable, *arguments], **options)

    def start_python(self, program: str) -> subprocess.Popen[str]:
        """As run_python, but returns once `program` has printed the line "ready"."""
        interpreter, *arguments = self.make_python_command(program)
        process = self.start_process([interpreter, "-u", *arguments], stderr=None)
        if not process.stdout or process.stdout.readline() != "ready\n":
            raise RuntimeError("the program did not print 'ready'")
        return process

    def start_mock(self, handler: RequestHandler, uses_tls: bool = False) -> HttpMock:
        return self.exit_stack.enter_context(
            HttpMock(handler, self.work_directory if uses_tls else None))

    def start_proxy(self, server_port: int = 0) -> TcpProxy:
        proxy = self.exit_stack.enter_context(TcpProxy())
        proxy.server_port = server_port
        return proxy

    def remove_access_key(self) -> None:
        """Requests are then unsigned, unless the test configures a mock as credential source."""
        del self.environment["AWS_ACCESS_KEY_ID"], self.environment["AWS_SECRET_ACCESS_KEY"]

    def make_clock_prefix(self, offset_seconds: float) -> list[str]:
        """Returns a command prefix that adds `offset_seconds` to CLOCK_REALTIME."""
        path = self.work_directory / f"clock{offset_seconds}.so"
        self.run_process(["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-xc",
                          "-", "-o", path], CLOCK_LIBRARY_SOURCE)
        return ["env", f"LD_PRELOAD={path}"]

    def create_file(self, relative_path: str, script: str) -> Path:
        """Runs `script` on a local file, with the SQLite of this process."""
        path = self.work_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        return create_sqlite_file(path, f"PRAGMA synchronous = OFF; {script}")

    def import_database(self, database_name: str, script: str) -> Path:
        path = self.create_file(f"{database_name}.db", script)
        self.run_command("import", path, database_name)
        return path

    def write_files(self, directory_name: str, text_by_path: Mapping[str, str]) -> Path:
        directory = self.work_directory / directory_name
        for path, text in text_by_path.items():
            (directory / path).parent.mkdir(parents=True, exist_ok=True)
            (directory / path).write_bytes(text.encode())
        return directory

    def link_npm_packages(self) -> None:
        if not (link := self.work_directory / "node_modules").exists():
            link.symlink_to(MODULES_DIRECTORY)

    def run_javascript(self, source: str, *arguments: str | Path) -> str:
        """Runs an ES module beside the packages of tests/clients, and returns its output."""
        self.link_npm_packages()
        path = self.write_files(".", {"client.mjs": source}) / "client.mjs"
        return self.run_process(["node", path, *arguments]).stdout.strip()
