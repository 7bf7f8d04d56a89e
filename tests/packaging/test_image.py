"""The contents of the container image, run as the image's user."""

from pathlib import Path
from typing import Callable

import pytest

from support.certificates import create_certificate
from support.container import Container, build_image
from support.hrana import HranaClient
from support.processes import STOP_TIMEOUT_SECONDS, wait_until
from support.programs import create_sqlite_file
from support.rig import STORE_URL, Rig
from support.tokens import TOKEN_ENVIRONMENT

BUNDLE_PATH = "/etc/ssl/certs/ca-certificates.crt"


@pytest.fixture
def container(create_container: Callable[[], Container]) -> Container:
    return create_container()


@pytest.mark.parametrize("is_read_only", [False, True])
def test_container_imports_serves_and_drains(container: Container, is_read_only: bool,
                                             rig_environment: dict[str, str],
                                             tmp_path: Path) -> None:
    assert (container.user_id, container.group_id) == (65532, 65532)
    container.is_read_only = is_read_only
    if is_read_only:
        container.mount_volume("/tmp")
        container.mount_volume("/var/cache/coldpage")
    container.environment |= {
        **rig_environment, **TOKEN_ENVIRONMENT, "COLDPAGE_STORE": f"s3://tests/{tmp_path.name}",
        "AWS_ENDPOINT_URL": rig_environment["AWS_ENDPOINT_URL"].replace("127.0.0.1", "store.test")}
    source_path = create_sqlite_file(tmp_path / "source.db",
                                     "CREATE TABLE t(x); INSERT INTO t VALUES (1)")
    container.mount_file("/source.db", source_path.read_bytes())
    container.run_command("import", "/source.db", "tenant")
    container.run_command("export", "tenant", "/tmp/copy.db")
    refusal = container.run_command("export", "tenant", "/usr/bin/copy.db", exit_code=1).stderr
    assert ("Read-only file system" if is_read_only else "Permission denied") in refusal

    node = container.start_node("a", ["serve", "--listen=127.0.0.1:0", "--node-id=a",
                                      "--cache-dir=/var/cache/coldpage", "--drain-time=0s"])
    token = container.run_command("token", "tenant").stdout.strip()
    client = HranaClient(node.url, "tenant", token)
    assert client.execute("SELECT x FROM t") == [(1,)]
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    client.execute("INSERT INTO t VALUES (2)", keeps_open=True)
    node.send_sigterm()
    wait_until(lambda: not node.is_healthy())
    client.execute("COMMIT")
    assert node.process.wait(STOP_TIMEOUT_SECONDS) == 0
    assert "purges will wait" not in node.read_log()
    assert container.run_command("sql", "tenant", "SELECT sum(x) FROM t").stdout == "3\n"


def test_store_has_no_default(container: Container) -> None:
    assert "COLDPAGE_STORE" in container.run_command("create", "tenant", exit_code=1).stderr


def test_image_trusts_only_public_authorities(container: Container) -> None:
    public_paths = sorted(Path("/usr/share/ca-certificates/mozilla").glob("*.crt"))
    bundle_path = container.root_directory / BUNDLE_PATH.lstrip("/")
    assert len(public_paths) > 100
    assert bundle_path.read_bytes() == b"".join(path.read_bytes() for path in public_paths)
    assert len(list(bundle_path.parent.glob("*.[0-9]"))) == len(public_paths)


def test_image_has_licenses_and_package_records(container: Container) -> None:
    root = container.root_directory
    assert (root / "usr/share/doc/coldpage/LICENSE").is_file()
    for package in ("libc6", "libssl3", "libcurl4", "zlib1g"):
        assert (root / f"usr/share/doc/{package}/copyright").is_file()
        assert "Version: " in (root / f"var/lib/dpkg/status.d/{package}").read_text()


def test_bundle_of_image_verifies_store(container: Container, build_directory: Path,
                                        tmp_path: Path) -> None:
    options = create_certificate(tmp_path, "127.0.0.1", "store.test")[:4]
    rig = Rig(build_directory, tmp_path, "--profile", "instant", *map(str, options))
    try:
        container.environment |= {**rig.environment, "COLDPAGE_STORE": STORE_URL,
                                  "AWS_ENDPOINT_URL": f"https://store.test:{rig.port}"}
        assert "certificate" in container.run_command("create", "tenant", exit_code=1).stderr
        container.mount_file(BUNDLE_PATH, (tmp_path / "certificate.pem").read_bytes())
        container.run_command("create", "tenant")
    finally:
        rig.kill()


def test_image_is_reproducible(image: str, build_directory: Path, tmp_path: Path) -> None:
    build_image(build_directory, tmp_path / "layout")
    first_index_path = Path(image.rpartition(":")[0]) / "index.json"
    assert (tmp_path / "layout" / "index.json").read_text() == first_index_path.read_text()
