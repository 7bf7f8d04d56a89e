"""What every machine of a fleet has: a directory, a rig, and the records of each run."""

import http.client
import json
import os
import signal
import ssl
import subprocess
import tarfile
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable, Mapping, Sequence

from background_process import BackgroundProcess, wait_until
from cpu_sampler import sample_cpus
from fleet_config import Fleet, format_node_id

TOOLS_DIRECTORY = Path(__file__).resolve().parent.parent
START_TIMEOUT_S = 120
STOP_TIMEOUT_S = 30
REQUEST_TIMEOUT_S = 5


class Machine:
    """A shard or the coordinator. The other roles override the steps that they take part in."""

    def __init__(self, fleet: Fleet, host: str) -> None:
        self.fleet = fleet
        self.host = host
        self.role = fleet.get_role(host)
        self.directory = Path(fleet.state_directory).resolve() / host
        # Machines with loopback addresses share a host, so none of them listens on all addresses.
        self.listen_address = host if host.startswith("127.") else "0.0.0.0"
        self.rig = BackgroundProcess(self.directory / "rig")

    def get_tool_path(self, name: str) -> Path:
        return Path(self.fleet.tools_directory).resolve() / "bin" / name

    def get_run_directory(self, run_name: str) -> Path:
        directory = self.directory / "runs" / run_name
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def start_store(self) -> None:
        self.start_rig([f"--listen={self.listen_address}:{self.fleet.first_port}",
                        "--profile=instant", f"--data={self.directory / 'data'}",
                        f"--threads={max(len(os.sched_getaffinity(0)), 2)}"])

    def start_rig(self, arguments: list[str]) -> None:
        self.rig.start_process([self.get_tool_path("coldpage-store"), *arguments])
        log_path = self.rig.directory / "log"
        wait_until(log_path.read_text, START_TIMEOUT_S, f"a line in {log_path}")
        if "listening on" not in log_path.read_text():
            raise RuntimeError(f"the rig did not start: {log_path.read_text()}")

    def import_templates(self) -> None:
        pass

    def create_tenants(self, run_name: str) -> None:
        pass

    def start_nodes(self, run_name: str) -> None:
        pass

    def measure_run(self, run_name: str, start_time: int) -> None:
        self.sample_run(run_name, start_time, {})

    def sample_run(self, run_name: str, start_time: int, pids: Mapping[str, list[int]],
                   is_finished: Callable[[], bool] = lambda: True) -> None:
        """Returns once the timeline has ended and `is_finished` returns True."""
        directory = self.get_run_directory(run_name)
        (directory / "machine.json").write_text(json.dumps(
            {"start_time": start_time, "cpu_count": len(os.sched_getaffinity(0))}))
        rig_pid = self.rig.get_pid()
        if not rig_pid:
            raise RuntimeError(f"the rig has exited; see {self.rig.directory / 'log'}")
        end_time = start_time + self.fleet.compute_duration_s(self.fleet.runs[run_name])
        sample_cpus(directory / "cpu.jsonl", {**pids, "rig": [rig_pid]},
                    lambda: time.time() > end_time and is_finished())

    def finish_run(self, run_name: str, output_directory: Path) -> None:
        """Archives the run's directory, with the new lines of the rig's logs."""
        directory = self.get_run_directory(run_name)
        for path in (self.rig.directory / "log", self.rig.directory / "requests.tsv"):
            if path.exists():
                move_new_lines(path, directory / f"rig-{path.name}")
        output_directory.mkdir(parents=True, exist_ok=True)
        with tarfile.open(output_directory / f"{run_name}.{self.host}.tar.xz", "w:xz") as archive:
            archive.add(directory, ".")

    def stop_processes(self) -> None:
        stop_gracefully([self.rig])


class GatewayMachine(Machine):
    """A machine whose processes reach the store through its own gateway, over TLS."""

    def __init__(self, fleet: Fleet, host: str) -> None:
        super().__init__(fleet, host)
        self.gateway_address = host if host.startswith("127.") else "127.0.0.1"
        self.gateway_url = f"https://{self.gateway_address}:{fleet.first_port}"
        self.certificate_path = self.directory / "certificate.pem"

    def get_gateway_arguments(self) -> list[str]:
        return ["--profile=instant"]

    def start_store(self) -> None:
        key_path = self.directory / "key.pem"
        self.directory.mkdir(parents=True, exist_ok=True)
        if not key_path.exists():
            subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                            "/CN=coldpage-store", "-addext",
                            f"subjectAltName=IP:{self.gateway_address}", "-keyout", key_path,
                            "-out", self.certificate_path], check=True, capture_output=True)
        shard_urls = self.fleet.get_rig_urls("shard")
        self.start_rig([f"--listen={self.gateway_address}:{self.fleet.first_port}",
                        f"--shards={','.join(shard_urls)}", f"--tls-cert={self.certificate_path}",
                        f"--tls-key={key_path}", *self.get_gateway_arguments()])
        wait_until(lambda: self.try_request(f"{self.gateway_url}/_rig/stats"), START_TIMEOUT_S,
                   f"the shards {shard_urls}")

    def build_environment(self, build_name: str) -> dict[str, str]:
        """Each build has its own store, so that it reads what it has imported itself."""
        return {**os.environ, "AWS_ENDPOINT_URL": self.gateway_url, "AWS_REGION": "us-east-1",
                "AWS_ACCESS_KEY_ID": "bench", "AWS_SECRET_ACCESS_KEY": "bench",
                "AWS_EC2_METADATA_DISABLED": "true", "AWS_CA_BUNDLE": str(self.certificate_path),
                "COLDPAGE_STORE": f"s3://bench/{build_name}"}

    def send_request(self, url: str, method: str = "GET",
                     timeout_s: float = REQUEST_TIMEOUT_S) -> str:
        is_tls = url.startswith("https:")
        request = urllib.request.Request(url, method=method, headers={
            "Authorization": f"Bearer {os.environ['COLDPAGE_TOKEN']}"})
        context = ssl.create_default_context(cafile=self.certificate_path) if is_tls else None
        with urllib.request.urlopen(request, timeout=timeout_s, context=context) as reply:
            return str(reply.read().decode())

    def try_request(self, url: str, method: str = "GET") -> str | None:
        try:
            return self.send_request(url, method)
        except (OSError, http.client.HTTPException):
            return None

    def wait_for_members(self, run_name: str, node_urls: Sequence[str]) -> None:
        """Waits until each of `node_urls` is healthy and knows exactly the run's nodes."""
        expected_ids = {format_node_id(run_name, host, port) for host in self.fleet.hosts["node"]
                        for port in self.fleet.get_node_ports()}

        def is_ready(url: str) -> bool:
            reply: Any = json.loads(self.try_request(f"{url}/admin/members") or "{}")
            return ({member["node_id"] for member in reply.get("members", [])} == expected_ids
                    and self.try_request(f"{url}/health") is not None)

        for url in node_urls:
            wait_until(lambda: is_ready(url), START_TIMEOUT_S,
                       f"{url} to list the {len(expected_ids)} nodes of {run_name}")


def move_new_lines(source: Path, destination: Path) -> None:
    """Appends the complete lines of `source` that no earlier call has copied."""
    offset_path = source.with_suffix(".offset")
    offset = int(offset_path.read_text()) if offset_path.exists() else 0
    with open(source, "rb") as lines, open(destination, "ab") as output:
        lines.seek(offset)
        for line in lines:
            if not line.endswith(b"\n"):
                break
            offset += output.write(line)
    offset_path.write_text(str(offset))


def stop_gracefully(processes: Sequence[BackgroundProcess]) -> None:
    """Kills a process that has not exited STOP_TIMEOUT_S after SIGTERM."""
    for process in processes:
        process.send_signal(signal.SIGCONT)
        process.send_signal(signal.SIGTERM)
    for process in processes:
        try:
            process.wait_for_exit(STOP_TIMEOUT_S)
        except TimeoutError as error:
            print(f"{error}, and sent SIGKILL")
            process.send_signal(signal.SIGKILL)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))
