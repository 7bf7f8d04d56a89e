"""What the Helm chart derives from its values, and which values it refuses."""

import json
import subprocess
from pathlib import Path

import pytest
import yaml

from support.hrana import Json
from support.kubernetes import CHART_DIRECTORY, ZONE_LABEL, Clients


@pytest.fixture
def clients(tmp_path: Path) -> Clients:
    return Clients(tmp_path)


def test_chart_has_version_of_release(build_directory: Path) -> None:
    output = subprocess.check_output([build_directory / "bin/coldpage", "--version"], text=True)
    chart = yaml.safe_load((CHART_DIRECTORY / "Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == output.split()[1].partition("+")[0]


def test_schema_has_each_value() -> None:
    schema = json.loads((CHART_DIRECTORY / "values.schema.json").read_text())
    values = yaml.safe_load((CHART_DIRECTORY / "values.yaml").read_text())
    assert set(schema["properties"]) == {"global", *values}


def test_chart_passes_lint(clients: Clients) -> None:
    assert "0 chart(s) failed" in clients.run_helm("lint", "--strict", values={}).stdout


def test_limits_of_pod_follow_options_of_node(clients: Clients) -> None:
    pod = clients.render_stateful_set({
        "cpus": 2, "memoryLimit": "2Gi", "drainTimeSeconds": 5, "drainTimeoutSeconds": 100,
        "zone": "zone-b"})["spec"]["template"]["spec"]
    container, = pod["containers"]
    assert {"--threads=2", "--memory-limit=2GiB", "--drain-time=5s", "--drain-timeout=100s",
            "--zone=zone-b"} <= set(container["args"])
    assert container["resources"] == {"requests": {"cpu": 2, "memory": "2560Mi"},
                                      "limits": {"memory": "2560Mi"}}
    assert pod["terminationGracePeriodSeconds"] > 5 + 3 * 100
    assert pod["nodeSelector"] == {ZONE_LABEL: "zone-b"}


@pytest.mark.parametrize("cache_type", ["ephemeral", "persistent", "emptyDir"])
def test_only_persistent_cache_is_kept_on_exit(clients: Clients, cache_type: str) -> None:
    pod = clients.render_stateful_set({"cache": {"type": cache_type}})["spec"]["template"]["spec"]
    assert ("--keep-cache-on-exit" in pod["containers"][0]["args"]) == (cache_type == "persistent")


@pytest.mark.parametrize("values, expected_error", [
    ({"store": ""}, "store is required"),
    ({"store": "file:///data"}, "/store"),
    ({"authSecret": ""}, "authSecret is required"),
    ({"image": {}}, "image.repository is required"),
    ({"image": {"repository": "registry.test/coldpage:0.4.0"}}, "/image/repository"),
    ({"replicas": 5}, "'replicas' not allowed"),
    ({"minReplicas": 13}, "minReplicas 13 exceeds maxReplicas 12"),
    ({"cpus": "500m"}, "/cpus"),
    ({"memoryLimit": "8G"}, "/memoryLimit"),
    ({"memoryLimit": "255Mi"}, "memoryLimit 255Mi is below 256Mi"),
    ({"cache": {"size": "49Gi"}}, "cache.size 49Gi exceeds three quarters"),
    ({"drainTimeSeconds": 21}, "drainTimeSeconds 21 exceeds drainTimeoutSeconds 20"),
    ({"port": 70000}, "/port"),
    ({"port": 9090}, "port and metricsPort are both 9090"),
    ({"service": {"type": "LoadBalancer"}}, "would carry tokens without TLS"),
    ({"extraArgs": ["--memory-limit", "1GiB"]}, "extraArgs has --memory-limit"),
    ({"extraArgs": ["--drain-timeout=1m"]}, "extraArgs has --drain-timeout"),
    ({"env": [{"name": "COLDPAGE_TOKEN", "value": ""}]}, "env has COLDPAGE_TOKEN"),
])
def test_invalid_value_is_refused(clients: Clients, values: Json, expected_error: str) -> None:
    completed = clients.run_helm("template", "coldpage", values=values, exit_code=1)
    assert expected_error in completed.stderr


@pytest.mark.parametrize("release_name, expected_error", [
    ("a" * 44, "at most 52 characters"), ("1st", "must start with a letter"),
    ("a" * 43, "shorten nodeIdSuffix")])
def test_invalid_name_is_refused(clients: Clients, release_name: str, expected_error: str) -> None:
    completed = clients.run_helm("template", release_name, "--namespace", "n" * 63,
                                 values={"nodeIdSuffix": "s" * 10}, exit_code=1)
    assert expected_error in completed.stderr
