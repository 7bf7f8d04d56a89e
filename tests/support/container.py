"""Runs the container image's contents in mount and process namespaces, without an engine."""

import json
import os
import random
import shutil
import signal
import socket
import socketserver
import struct
import subprocess
import threading
from contextlib import suppress
from pathlib import Path
from typing import Mapping, Sequence

import pytest

from support.cluster import Node
from support.processes import STOP_TIMEOUT_SECONDS
from support.programs import COMMAND_TIMEOUT_SECONDS, Completed

BUILD_SCRIPT = Path(__file__).resolve().parents[2] / "scripts" / "build_image.sh"
UNSHARE_COMMAND = ["unshare", "--mount", "--pid", "--fork", "--kill-child"]

# Arguments: ROOT USER MODE [SOURCE TARGET]... -- COMMAND...
START_SCRIPT = """
set -e
root=$1 user=$2 mode=$3
shift 3
mount --bind "$root" "$root"
mount -t proc proc "$root/proc"
while [ "$1" != -- ]; do
  if [ -d "$1" ]; then mkdir -p "$root$2"; elif [ ! -e "$root$2" ]; then touch "$root$2"; fi
  mount --bind "$1" "$root$2"
  shift 2
done
shift
mount -o "remount,bind,$mode" "$root"
exec /usr/sbin/chroot --userspec="$user" --groups= "$root" "$@"
"""


def build_image(build_directory: Path, layout_directory: Path) -> str:
    """Returns the image's tag."""
    if shutil.which("umoci") is None:
        pytest.skip("needs umoci")
    subprocess.run([BUILD_SCRIPT, build_directory, layout_directory], check=True)
    return subprocess.check_output(["umoci", "list", "--layout", layout_directory],
                                   text=True).strip()


class DnsHandler(socketserver.BaseRequestHandler):
    """Resolves every name to 127.0.0.1, and to no IPv6 address."""

    def handle(self) -> None:
        query, connection = self.request
        question = query[12:query.index(0, 12) + 5]
        is_ipv4_query = question.endswith(struct.pack("!HH", 1, 1))
        header = query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4_query, 0, 0)
        answer = struct.pack("!HHHIH", 0xc00c, 1, 1, 60, 4) + socket.inet_aton("127.0.0.1")
        connection.sendto(header + question + answer * is_ipv4_query, self.client_address)


class ContainerNode(Node):
    def signal_container(self, signal_number: int) -> None:
        """Signals the container's first process, which is the child of `unshare`."""
        child_id = subprocess.check_output(["pgrep", "--parent", str(self.process.pid)])
        os.kill(int(child_id), signal_number)

    def send_sigterm(self) -> None:
        self.signal_container(signal.SIGTERM)

    def kill(self) -> None:
        # The change of user has cleared the signal that `unshare --kill-child` requests.
        with suppress(subprocess.CalledProcessError, ProcessLookupError):
            if self.process.poll() is None:
                self.signal_container(signal.SIGKILL)
        super().kill()

    def terminate(self) -> int:
        self.send_sigterm()
        return self.process.wait(STOP_TIMEOUT_SECONDS)


class Container:
    """An unpacked image with a DNS server. `mounts` maps the container's paths to the host's."""

    def __init__(self, image: str, directory: Path) -> None:
        if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
            pytest.skip("needs the privilege to create a mount namespace")
        subprocess.run(["umoci", "unpack", "--image", image, directory], check=True)
        process = json.loads((directory / "config.json").read_text())["process"]
        self.directory = directory
        self.root_directory = directory / "rootfs"
        self.entrypoint: list[str] = process["args"]
        self.environment = dict(variable.split("=", 1) for variable in process["env"])
        self.user_id: int = process["user"]["uid"]
        self.group_id: int = process["user"]["gid"]
        self.is_read_only = False
        self.node: ContainerNode | None = None

        # resolv.conf cannot name a port, so concurrent servers need different addresses.
        dns_address = ".".join(map(str, [127, *random.SystemRandom().sample(range(1, 255), 3)]))
        self.dns_server = socketserver.UDPServer((dns_address, 53), DnsHandler)
        threading.Thread(target=self.dns_server.serve_forever, args=[0.02]).start()
        self.mounts = {path: Path(path) for path in ("/dev/null", "/dev/urandom")}
        self.mount_file("/etc/resolv.conf", f"nameserver {dns_address}\n".encode())

    def mount_file(self, path: str, content: bytes) -> None:
        self.mounts[path] = self.directory / f"file-{len(self.mounts)}"
        self.mounts[path].write_bytes(content)
        self.mounts[path].chmod(0o644)

    def mount_volume(self, path: str) -> Path:
        """Mounts a new directory that root owns, and that the container's group can write."""
        directory = self.mounts[path] = self.directory / f"volume-{len(self.mounts)}"
        directory.mkdir()
        os.chown(directory, 0, self.group_id)
        directory.chmod(0o2770)
        return directory

    def make_command(self, arguments: Sequence[str]) -> list[str | Path]:
        return [*UNSHARE_COMMAND, "sh", "-c", START_SCRIPT, "sh", self.root_directory,
                f"{self.user_id}:{self.group_id}", "ro" if self.is_read_only else "rw",
                *(path for target, source in self.mounts.items() for path in (source, target)),
                "--", *self.entrypoint, *arguments]

    def run_command(self, *arguments: str, exit_code: int = 0,
                    environment: Mapping[str, str] | None = None) -> Completed:
        completed = subprocess.run(
            self.make_command(arguments), env={**self.environment, **(environment or {})},
            text=True, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)
        assert completed.returncode == exit_code, completed.stderr
        return completed

    def start_node(self, node_id: str, arguments: Sequence[str]) -> ContainerNode:
        self.node = ContainerNode(node_id, self.make_command(arguments), self.environment,
                                  self.directory / "node.log")
        return self.node

    def close(self) -> None:
        if self.node is not None:
            self.node.kill()
        self.dns_server.shutdown()
        self.dns_server.server_close()
        shutil.rmtree(self.root_directory)
