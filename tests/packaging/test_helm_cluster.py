"""The Helm chart on a real control plane. `start_pod` replaces the kubelet."""

import json
import os
import re
from collections import Counter
from contextlib import closing
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from support.certificates import create_certificate
from support.container import Container, ContainerNode
from support.hrana import HranaClient, Json, expect_error, send_request
from support.kubernetes import ZONE_LABEL, ControlPlane, expand_variables, find_free_ports
from support.processes import STOP_TIMEOUT_SECONDS, wait_until
from support.tokens import ADMIN_TOKEN, TOKEN_ENVIRONMENT

# Spreading by machine alone would put most pods into zone-a.
MACHINE_ZONES = ["zone-a"] * 10 + ["zone-b", "zone-c"]
CUSTOM_VALUES = {
    "tlsSecret": "certificate", "zone": "zone-a", "nodeIdSuffix": "east", "minReplicas": 12,
    "image": {"repository": "coldpage", "tag": "1", "pullSecrets": ["registry"]},
    "cache": {"type": "persistent", "storageClassName": "fast"},
    "service": {"type": "LoadBalancer", "annotations": {"a": "true"}},
    "serviceAccountAnnotations": {"eks.amazonaws.com/role-arn": "arn:aws:iam::1:role/node"},
    "extraArgs": ["--restore-window", "30d"], "env": [{"name": "A", "value": "1"}],
    "envFrom": [{"secretRef": {"name": "store"}}], "podLabels": {"a": "1"},
    "volumes": [{"name": "keys", "configMap": {"name": "keys"}}],
    "volumeMounts": [{"name": "keys", "mountPath": "/keys"}], "podAnnotations": {"a": "b: c"},
    "nodeSelector": {"disk": "ssd"}, "tolerations": [{"operator": "Exists"}],
    "affinity": {"podAntiAffinity": {}}, "priorityClassName": "high"}


@pytest.fixture(scope="module")
def control_plane(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ControlPlane]:
    with closing(ControlPlane(tmp_path_factory.mktemp("kubernetes"))) as plane:
        plane.start_servers()
        capacity = {"cpu": "1000", "memory": "4Ti", "pods": "100", "ephemeral-storage": "4Ti"}
        plane.create_objects("Node", [
            {"metadata": {"name": f"machine-{index}", "labels": {
                ZONE_LABEL: zone, "kubernetes.io/hostname": f"machine-{index}"}},
             "status": {"capacity": capacity, "allocatable": capacity}}
            for index, zone in enumerate(MACHINE_ZONES)])
        plane.create_objects("PersistentVolume", [
            {"metadata": {"name": f"volume-{index}"}, "spec": {
                "capacity": {"storage": "64Gi"}, "accessModes": ["ReadWriteOnce"],
                "csi": {"driver": "volumes.test", "volumeHandle": str(index)}}}
            for index in range(16)])
        yield plane


@pytest.fixture
def namespace(control_plane: ControlPlane) -> str:
    return control_plane.create_namespace()


def validate_chart(control_plane: ControlPlane, namespace: str, values: Json,
                   replacement: tuple[str, str] = ("", ""), exit_code: int = 0) -> str:
    manifests = control_plane.run_helm("template", "coldpage", "--namespace", namespace,
                                       values=values).stdout
    completed = control_plane.run_program(
        "kubectl", "apply", "--dry-run=server", "--warnings-as-errors", "--filename=-",
        input_text=manifests.replace(*replacement), exit_code=exit_code)
    return completed.stdout + completed.stderr


@pytest.mark.parametrize("values", [{}, CUSTOM_VALUES, {"cache": {"type": "emptyDir"}}])
def test_api_server_accepts_chart(control_plane: ControlPlane, namespace: str,
                                  values: Json) -> None:
    assert validate_chart(control_plane, namespace, values).count("created (server dry run)") == 6


@pytest.mark.parametrize("replacement, expected_error", [
    (("minReadySeconds", "minReadySecond"), "unknown field"),
    (("port: 8080", "port: 70000"), "must be between 1 and 65535"),
    (("Escalation: false", "Escalation: true"), "would violate PodSecurity")])
def test_api_server_refuses_invalid_manifest(control_plane: ControlPlane, namespace: str,
                                             replacement: tuple[str, str],
                                             expected_error: str) -> None:
    assert expected_error in validate_chart(control_plane, namespace, {}, replacement, exit_code=1)


def test_default_release_is_spread_protected_and_scaled(control_plane: ControlPlane,
                                                        namespace: str) -> None:
    control_plane.run_helm("install", "coldpage", "--namespace", namespace, values={})
    pods = control_plane.wait_for_scheduled_pods(namespace, 3)
    assert Counter(pod["metadata"]["labels"][ZONE_LABEL] for pod in pods) == Counter(
        ["zone-a", "zone-b", "zone-c"])

    for index, pod in enumerate(pods):
        status = {"phase": "Running", "podIP": f"192.0.2.{index + 1}",
                  "conditions": [{"type": "Ready", "status": "True"}]}
        control_plane.run_program(
            "kubectl", "patch", "pod", pod["metadata"]["name"], "--namespace", namespace,
            "--subresource=status", "--patch", json.dumps({"status": status}))
    wait_until(lambda: [len(item["endpoints"] or []) for item in
                        control_plane.list_objects(namespace, "endpointslices")] == [3, 3])
    wait_until(lambda: {"currentHealthy": 3, "disruptionsAllowed": 1}.items() <=
               control_plane.list_objects(namespace, "pdb")[0]["status"].items())

    control_plane.run_helm("upgrade", "coldpage", "--namespace", namespace,
                           values={"minReplicas": 4, "maxReplicas": 4})
    upgraded_pods = control_plane.wait_for_scheduled_pods(namespace, 4)
    assert [pod["metadata"]["uid"] for pod in upgraded_pods[:3]] == [
        pod["metadata"]["uid"] for pod in pods]


def resolve_variable(variable: Json, pod: Any, pod_ip: str,
                     secrets: dict[str, dict[str, str]]) -> str | None:
    if "value" in variable:
        return expand_variables(variable["value"], {})
    if reference := variable["valueFrom"].get("secretKeyRef"):
        secret = secrets[reference["name"]]
        return secret.get(reference["key"]) if reference["optional"] else secret[reference["key"]]
    path = variable["valueFrom"]["fieldRef"]["fieldPath"]
    if match := re.fullmatch(r"metadata\.labels\['(.*)'\]", path):
        return str(pod["metadata"]["labels"].get(match[1], ""))
    return str({"metadata.name": pod["metadata"]["name"], "status.podIP": pod_ip}[path])


def start_pod(container: Container, pod: Any, pod_ip: str,
              secrets: dict[str, dict[str, str]]) -> ContainerNode:
    """Starts the pod's container with its user, volumes, environment and arguments."""
    specification, = pod["spec"]["containers"]
    container.user_id = pod["spec"]["securityContext"]["runAsUser"]
    container.group_id = pod["spec"]["securityContext"]["fsGroup"]
    container.is_read_only = specification["securityContext"]["readOnlyRootFilesystem"]
    volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
    for mount in specification["volumeMounts"]:
        directory = container.mount_volume(mount["mountPath"])
        if source := volumes[mount["name"]].get("secret"):
            for name, content in secrets[source["secretName"]].items():
                (directory / name).write_text(content)
                os.chmod(directory / name, source["defaultMode"])
        else:
            (directory / "lost+found").mkdir(0o700)
    for source in specification["envFrom"]:
        container.environment |= secrets[source["secretRef"]["name"]]
    for variable in specification["env"]:
        if (value := resolve_variable(variable, pod, pod_ip, secrets)) is not None:
            container.environment[variable["name"]] = value
    return container.start_node(pod["metadata"]["name"], [
        expand_variables(argument, container.environment) for argument in specification["args"]])


def run_probe(pod: Any, kind: str, host: str, ca_file: str | None) -> int:
    """Returns the HTTP status of the probe."""
    specification, = pod["spec"]["containers"]
    request = specification[f"{kind}Probe"]["httpGet"]
    port, = (port["containerPort"] for port in specification["ports"]
             if port["name"] == request["port"])
    return send_request("GET", f"{request['scheme'].lower()}://{host}:{port}{request['path']}",
                        ca_file=ca_file).status


@pytest.mark.parametrize("uses_tls", [False, True])
def test_pods_form_fleet_and_drain(
        control_plane: ControlPlane, namespace: str, create_container: Callable[[], Container],
        rig_environment: dict[str, str], tmp_path: Path, uses_tls: bool) -> None:
    # The pods share the machine's network, so each needs its own ports, and so its own release.
    releases = ["coldpage-a", "coldpage-b"]
    ports = find_free_ports(4)
    create_certificate(tmp_path, "127.0.0.1",
                       *(f"*.{release}-nodes.{namespace}.svc" for release in releases))
    ca_file = str(tmp_path / "certificate.pem")
    secrets = {"tokens": TOKEN_ENVIRONMENT, "store": rig_environment, "certificate": {
        "tls.crt": Path(ca_file).read_text(), "ca.crt": Path(ca_file).read_text(),
        "tls.key": (tmp_path / "key.pem").read_text()}}
    for index, release in enumerate(releases):
        control_plane.run_helm("install", release, "--namespace", namespace, values={
            "store": f"s3://tests/{namespace}/$(POD_NAME)", "minReplicas": 1, "cpus": 1,
            "port": ports[index], "metricsPort": ports[2 + index], "drainTimeSeconds": 1,
            "envFrom": [{"secretRef": {"name": "store"}}],
            "tlsSecret": "certificate" if uses_tls else ""})
    pods = control_plane.wait_for_scheduled_pods(namespace, 2)
    # Before Kubernetes 1.35, a pod has no zone.
    del pods[1]["metadata"]["labels"][ZONE_LABEL]
    containers = [create_container() for _ in pods]
    nodes = [start_pod(container, pod, f"127.0.0.{2 + index}", secrets)
             for index, (container, pod) in enumerate(zip(containers, pods))]
    assert {run_probe(pod, kind, "127.0.0.1", ca_file)
            for pod in pods for kind in ("startup", "liveness", "readiness")} == {200}

    scheme = "https" if uses_tls else "http"
    expected_hosts = [f"{release}-0.{release}-nodes.{namespace}.svc" if uses_tls
                      else f"127.0.0.{2 + index}" for index, release in enumerate(releases)]
    listing = json.loads(containers[0].run_command("nodes", "--json").stdout)
    assert [(node["node_id"], node["state"], node["url"], node["zone"]) for node in listing] == [
        (f"{pod['metadata']['name']}.{namespace}", "serving", f"{scheme}://{host}:{port}",
         pod["metadata"]["labels"].get(ZONE_LABEL))
        for pod, host, port in zip(pods, expected_hosts, ports)]

    containers[0].run_command("create", "tenant")
    token = containers[0].run_command("token", "tenant").stdout.strip()
    urls = [f"{scheme}://127.0.0.1:{node.port}" for node in nodes]
    with expect_error("UNAUTHORIZED"):
        HranaClient(urls[0], "tenant", None, ca_file).execute("SELECT 1")
    client = HranaClient(urls[0], "tenant", token, ca_file)
    client.execute("CREATE TABLE t(x)")
    # A Service can send each request of a transaction to another pod.
    for client.node_url, sql in zip(urls, ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)"]):
        client.execute(sql, keeps_open=True)
    owner_id = send_request("GET", f"{urls[0]}/admin/databases/tenant/placement",
                            token=ADMIN_TOKEN, ca_file=ca_file).parse_json()["node_id"]
    owner_index = [node["node_id"] for node in listing].index(owner_id)

    nodes[owner_index].send_sigterm()
    wait_until(lambda: run_probe(pods[owner_index], "readiness", "127.0.0.1", ca_file) == 503)
    assert run_probe(pods[owner_index], "liveness", "127.0.0.1", ca_file) == 200
    client.node_url = urls[1 - owner_index]
    client.execute("COMMIT")
    assert nodes[owner_index].process.wait(STOP_TIMEOUT_SECONDS) == 0
    assert client.execute("INSERT INTO t SELECT x + 1 FROM t RETURNING x") == [(2,)]
    # The node has erased its cache, so a purge does not wait for it.
    containers[1 - owner_index].run_command("delete", "tenant", "--purge")
