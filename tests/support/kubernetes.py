"""Helm, and a Kubernetes control plane on loopback. It has no kubelet, so it starts no pod."""

import json
import os
import random
import re
import shutil
import socket
import subprocess
import uuid
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
import yaml

from support.hrana import Json
from support.processes import wait_until
from support.programs import COMMAND_TIMEOUT_SECONDS, Completed

CHART_DIRECTORY = Path(__file__).resolve().parents[2] / "packaging" / "helm"
REQUIRED_VALUES = {"store": "s3://bucket/prefix", "authSecret": "tokens",
                   "image": {"repository": "registry.test:5000/coldpage"}}
PORT_RANGE = range(25000, 26000)  # test_fleet_measurement.py has fixed ports from 23000.
ZONE_LABEL = "topology.kubernetes.io/zone"


def find_free_ports(port_count: int) -> list[int]:
    """Returns ports below the ephemeral range, so no connection takes one before it is bound."""
    ports: list[int] = []
    while len(ports) < port_count:
        port = random.SystemRandom().choice(PORT_RANGE)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports += {port} - set(ports)
    return ports


def require_programs(*names: str) -> None:
    if missing_names := [name for name in names if shutil.which(name) is None]:
        pytest.skip(f"needs {', '.join(missing_names)}, from conda-forge")


class Clients:
    """Runs helm and kubectl with their settings in `directory`, so they know no other cluster."""

    def __init__(self, directory: Path) -> None:
        require_programs("helm")
        self.directory = directory
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(directory),
                            "KUBECONFIG": str(directory / "kubeconfig")}

    def run_program(self, *arguments: str | Path, input_text: str = "",
                    exit_code: int | None = 0) -> Completed:
        completed = subprocess.run(arguments, env=self.environment, input=input_text, text=True,
                                   capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)
        assert exit_code in (None, completed.returncode), completed.stdout + completed.stderr
        return completed

    def run_helm(self, *arguments: str, values: Json, exit_code: int = 0) -> Completed:
        """Applies the command to the chart, with REQUIRED_VALUES and `values`."""
        return self.run_program("helm", *arguments, CHART_DIRECTORY, "--values=-",
                                input_text=json.dumps({**REQUIRED_VALUES, **values}),
                                exit_code=exit_code)

    def render_stateful_set(self, values: Json) -> Any:
        manifests = self.run_helm("template", "coldpage", values=values).stdout
        return next(manifest for manifest in yaml.safe_load_all(manifests)
                    if manifest["kind"] == "StatefulSet")


class ControlPlane(Clients):
    def __init__(self, directory: Path) -> None:
        require_programs("etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler",
                         "kubectl")
        super().__init__(directory)
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_process(self, name: str, *options: str) -> None:
        with (self.directory / f"{name}.log").open("wb") as log_file:
            self.processes.append(subprocess.Popen(
                [name, *options], env=self.environment, cwd=self.directory, stdout=log_file,
                stderr=log_file))

    def start_servers(self) -> None:
        etcd_port, peer_port, api_port = find_free_ports(3)
        etcd_url = f"http://127.0.0.1:{etcd_port}"
        self.start_process("etcd", "--data-dir=etcd", f"--listen-client-urls={etcd_url}",
                           f"--advertise-client-urls={etcd_url}",
                           f"--listen-peer-urls=http://127.0.0.1:{peer_port}")
        self.write_credentials(api_port)
        # Without a kubelet, nothing would remove a new machine's not-ready taint.
        self.start_process(
            "kube-apiserver", f"--etcd-servers={etcd_url}", "--bind-address=127.0.0.1",
            f"--secure-port={api_port}", "--advertise-address=127.0.0.1", "--cert-dir=.",
            "--endpoint-reconciler-type=none", "--token-auth-file=tokens.csv",
            "--authorization-mode=RBAC", "--service-account-key-file=accounts.key",
            "--service-account-signing-key-file=accounts.key",
            "--service-account-issuer=https://localhost",
            "--disable-admission-plugins=TaintNodesByCondition",
            "--feature-gates=PodTopologyLabelsAdmission=true")
        wait_until(self.is_ready)
        options = ["--kubeconfig=kubeconfig", "--secure-port=0", "--leader-elect=false"]
        self.start_process("kube-scheduler", *options)
        self.start_process(
            "kube-controller-manager", *options, "--horizontal-pod-autoscaler-sync-period=1s",
            "--flex-volume-plugin-dir=plugins", "--pvclaimbinder-sync-period=1s",
            "--controllers=statefulset,horizontalpodautoscaling,disruption,endpointslice,"
            "ephemeral-volume,persistentvolume-binder")

    def write_credentials(self, api_port: int) -> None:
        token = uuid.uuid4().hex
        (self.directory / "tokens.csv").write_text(f"{token},admin,1,system:masters\n")
        self.run_program("openssl", "genrsa", "-out", self.directory / "accounts.key", "2048")
        (self.directory / "kubeconfig").touch(0o600)
        (self.directory / "kubeconfig").write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {
                "server": f"https://127.0.0.1:{api_port}",
                "certificate-authority": str(self.directory / "apiserver.crt")}}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}))

    def is_ready(self) -> bool:
        assert all(process.poll() is None for process in self.processes), self.directory
        return self.run_program("kubectl", "get", "--raw=/readyz", exit_code=None).returncode == 0

    def create_objects(self, kind: str, objects: list[Json]) -> None:
        manifests = [{"apiVersion": "v1", "kind": kind, **fields} for fields in objects]
        self.run_program("kubectl", "create", "--filename=-",
                         input_text=yaml.safe_dump_all(manifests))

    def create_namespace(self) -> str:
        """Returns a new namespace that refuses pods outside the `restricted` security standard."""
        name = f"test-{uuid.uuid4().hex[:8]}"
        self.create_objects("Namespace", [{"metadata": {"name": name, "labels": {
            f"pod-security.kubernetes.io/{mode}": "restricted" for mode in ("enforce", "warn")}}}])
        return name

    def list_objects(self, namespace: str, kind: str) -> list[Any]:
        output = self.run_program("kubectl", "get", kind, "--namespace", namespace, "--output=json")
        return list(json.loads(output.stdout)["items"])

    def wait_for_scheduled_pods(self, namespace: str, pod_count: int) -> list[Any]:
        wait_until(lambda: sum("nodeName" in pod["spec"]
                               for pod in self.list_objects(namespace, "pods")) == pod_count)
        return self.list_objects(namespace, "pods")

    def close(self) -> None:
        for process in reversed(self.processes):
            process.kill()
            process.wait()
        shutil.rmtree(self.directory / "etcd", ignore_errors=True)


def expand_variables(text: str, variables: dict[str, str]) -> str:
    """Replaces $(NAME) and $$, as a kubelet does. An unknown name raises KeyError."""
    return re.sub(r"\$\$|\$\((\w+)\)", lambda match: variables[match[1]] if match[1] else "$", text)
