"""Fixtures that all Python suites share.

COLDPAGE_BUILD_DIRECTORY selects the binaries (default: build/). COLDPAGE_TEST_STORE selects a store
URL, below which each test uses a unique prefix; without it the tests start their own stores.
PREVIOUS_BUILD_DIRECTORY selects the binaries of release 0.3.0, and RELEASE_0_4_0_BUILD_DIRECTORY
those of 0.4.0 (default: the output of scripts/build_previous_release.sh).
"""

import os
import shutil
import uuid
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import Cluster, Node
from support.cold_scans import ScannedCluster
from support.deployment import Deployment
from support.hrana import HranaClient
from support.programs import Programs
from support.rig import Rig

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
LOAD_TEST_CPU_COUNT = 4


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line(
        "markers", "after_cold_scans: nodes and programs use a coldpage-store with delays, and "
        "each node runs a cold scan when it starts")
    config.addinivalue_line(
        "markers", "slow: waits for a long time, or needs a released build; not in `make test`")
    config.addinivalue_line(
        "markers", "load: needs much CPU time, memory or disk space, or measures a latency; not in "
        "`make test`")


def pytest_itemcollected(item: pytest.Item) -> None:
    if {"previous_release", "release_0_4_0"} & set(getattr(item, "fixturenames", ())):
        item.add_marker("slow")


@pytest.fixture(autouse=True)
def load_test_affinity(request: pytest.FixtureRequest) -> Iterator[None]:
    """Confines a test with the marker `load` to CPUs that no other worker has, if there are any."""
    cpu_ids = sorted(os.sched_getaffinity(0))
    if request.node.get_closest_marker("load"):
        worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
        first_index = worker_index * LOAD_TEST_CPU_COUNT % len(cpu_ids)
        os.sched_setaffinity(0, (cpu_ids * 2)[first_index:first_index + LOAD_TEST_CPU_COUNT])
    yield
    os.sched_setaffinity(0, cpu_ids)


def needs_cold_scans(request: pytest.FixtureRequest) -> bool:
    return request.node.get_closest_marker("after_cold_scans") is not None


def make_unique_url(base_url: str) -> str:
    return f"{base_url.rstrip('/')}/{uuid.uuid4().hex}"


@pytest.fixture(scope="session")
def build_directory() -> Path:
    return REPOSITORY_DIRECTORY / os.environ.get("COLDPAGE_BUILD_DIRECTORY", "build")


@pytest.fixture
def store_url(tmp_path: Path) -> str:
    """An empty store that needs no further environment: by default, the embedded store."""
    return make_unique_url(os.environ.get("COLDPAGE_TEST_STORE", f"file://{tmp_path}/store"))


@contextmanager
def run_rig(build_directory: Path, directory: Path, profile: str) -> Iterator[dict[str, str]]:
    """Runs coldpage-store, and returns the AWS variables that reach it."""
    rig = Rig(build_directory, directory, "--profile", profile)
    try:
        yield rig.environment
    finally:
        rig.kill()


@pytest.fixture(scope="session")
def rig_environment(build_directory: Path,
                    tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    """A coldpage-store with no delays."""
    with run_rig(build_directory, tmp_path_factory.mktemp("rig"), "instant") as environment:
        yield environment


@pytest.fixture(scope="module")
def delayed_rig_environment(build_directory: Path,
                            tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    """A coldpage-store with delays, shared by the tests of one file."""
    directory = tmp_path_factory.mktemp("rig")
    with run_rig(build_directory, directory, "reference") as environment:
        yield environment
    shutil.rmtree(directory / "data")


@pytest.fixture
def delayed_store_environment(build_directory: Path,
                              tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    """An empty store for tests that count rounds.

    Without a delay, a reply can arrive before the next request of its round has started, and that
    request then counts as another round.
    """
    with run_rig(build_directory, tmp_path_factory.mktemp("rig"), "reference") as environment:
        yield {**environment, "COLDPAGE_STORE": "s3://tests/delayed"}


def make_store_environment(request: pytest.FixtureRequest) -> dict[str, str]:
    if base_url := os.environ.get("COLDPAGE_TEST_STORE"):
        return {"COLDPAGE_STORE": make_unique_url(base_url)}
    rig_name = "delayed_rig_environment" if needs_cold_scans(request) else "rig_environment"
    return {**request.getfixturevalue(rig_name), "COLDPAGE_STORE": make_unique_url("s3://tests")}


def get_cluster_type(request: pytest.FixtureRequest) -> type[Cluster]:
    return ScannedCluster if needs_cold_scans(request) else Cluster


@pytest.fixture
def store_environment(request: pytest.FixtureRequest) -> dict[str, str]:
    """The environment variables of an empty store: by default, a prefix in coldpage-store."""
    return make_store_environment(request)


@pytest.fixture
def cluster(request: pytest.FixtureRequest, build_directory: Path,
            store_environment: dict[str, str], tmp_path: Path) -> Iterator[Cluster]:
    """A cluster with no nodes yet, on `store_environment`."""
    created_cluster = get_cluster_type(request)(build_directory, store_environment, tmp_path)
    yield created_cluster
    created_cluster.kill_nodes()


@pytest.fixture(scope="module")
def module_cluster(request: pytest.FixtureRequest, build_directory: Path,
                   tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """As `cluster`, shared by the tests of one file."""
    created_cluster = get_cluster_type(request)(build_directory, make_store_environment(request),
                                                tmp_path_factory.mktemp("cluster"))
    yield created_cluster
    created_cluster.kill_nodes()


@pytest.fixture
def programs(request: pytest.FixtureRequest, build_directory: Path, store_url: str) -> Programs:
    """The CLI and the extension: by default, on `store_url`."""
    if needs_cold_scans(request):
        return Programs(build_directory, request.getfixturevalue("store_environment"))
    return Programs(build_directory, {"COLDPAGE_STORE": store_url})


@pytest.fixture(scope="module")
def node(module_cluster: Cluster) -> Node:
    """One node with default settings, shared by the tests of one file."""
    return module_cluster.start_node()


@pytest.fixture
def client(node: Node) -> HranaClient:
    """A client of a new database on `node`. See Node.create_items_database."""
    return node.create_items_database(f"db-{uuid.uuid4().hex}")


@pytest.fixture
def deployment(build_directory: Path, tmp_path: Path) -> Iterator[Deployment]:
    """A coldpage-store of this test alone. Afterwards, only the logs remain in `tmp_path`."""
    with closing(Deployment(build_directory, tmp_path)) as created_deployment:
        yield created_deployment


def get_released_programs(deployment: Deployment, build_directory: str) -> Programs:
    released_programs = Programs(REPOSITORY_DIRECTORY / build_directory, {})
    released_programs.environment = deployment.environment
    if not released_programs.executable.exists():
        pytest.skip("needs scripts/build_previous_release.sh")
    return released_programs


@pytest.fixture
def previous_release(deployment: Deployment) -> Programs:
    """The programs of release 0.3.0, on the store of `deployment`."""
    return get_released_programs(
        deployment, os.environ.get("PREVIOUS_BUILD_DIRECTORY", "build-previous/build"))


@pytest.fixture
def release_0_4_0(deployment: Deployment) -> Programs:
    """The programs of release 0.4.0, on the store of `deployment`."""
    return get_released_programs(
        deployment, os.environ.get("RELEASE_0_4_0_BUILD_DIRECTORY", "build-0.4.0/build"))
