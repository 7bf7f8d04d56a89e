"""Each forced import and fork recovers a lost name, and leaves an unused one its tokens."""

from pathlib import Path

import pytest

from support.cluster import Node
from support.deployment import Deployment

METHODS = ["update", "directory_update", "fork", "http_import", "http_fork", "c_import", "c_fork"]
QUERY = "SELECT x FROM t"


def make_script(value: str) -> str:
    return f"CREATE TABLE t AS SELECT '{value}' AS x, randomblob(500000) AS padding"


@pytest.fixture(autouse=True)
def set_tokens(deployment: Deployment) -> None:
    deployment.environment |= {"COLDPAGE_TOKEN": "t" * 40, "COLDPAGE_JWT_KEY": "k" * 40}


def create_source(deployment: Deployment) -> Path:
    path = deployment.create_file("files/acme.db", make_script("new"))
    deployment.run_command("import", path, "source")
    return path


def replace_database(deployment: Deployment, node: Node, method: str, path: Path) -> None:
    if method == "update":
        deployment.run_command("import", path, "acme", "--force", "--update")
    elif method == "directory_update":
        deployment.run_command("import", path.parent, "--force", "--update")
    elif method == "fork":
        deployment.run_command("fork", "source", "acme", "--force")
    elif method == "http_import":
        node.call_admin("PUT", "acme/file?force=true", path.read_bytes())
    elif method == "http_fork":
        node.call_admin("POST", "acme/fork?source=source&force=true")
    else:
        call = f'import(None, b"{path}"' if method == "c_import" else 'fork(None, b"source"'
        deployment.run_python(f"""
            import ctypes
            assert ctypes.CDLL(sys.argv[1] + ".so").coldpage_{call}, b"acme", 1) == 0
            """)


def list_versions(node: Node) -> list[int]:
    return [entry["version"] for entry in node.call_admin("GET", "acme/versions")]


@pytest.mark.parametrize("loss", ["missing", "missing_beside_owner", "damaged"])
@pytest.mark.parametrize("method", METHODS)
def test_forced_replacement_recovers_lost_name(deployment: Deployment, method: str,
                                               loss: str) -> None:
    path = create_source(deployment)
    deployment.import_database("acme", make_script("old"))
    node = deployment.start_node()
    token = deployment.run_command("token", "acme").stdout.strip()
    node.run_sql("acme", "UPDATE t SET x = 'lost'", token=token)
    lost_version = max(list_versions(node))
    if loss != "missing_beside_owner":
        assert node.terminate() == 0
    [manifest_path] = deployment.rig.list_objects("-acme/manifest")
    deployment.rig.send_request("PUT" if loss == "damaged" else "DELETE", manifest_path, b"")
    if loss != "missing_beside_owner":
        node = deployment.start_node()
    if (method, loss) == ("http_fork", "damaged"):
        # The request is routed to the owner, which only the manifest names.
        node.call_admin("POST", "acme/fork?source=source&force=true", expected_status=500)
        method = "fork"
    replace_database(deployment, node, method, path)
    assert node.run_sql("acme", QUERY) == [("new",)]
    assert node.send_sql("acme", QUERY, token=token).error_code == "UNAUTHORIZED"
    assert min(list_versions(node)) > lost_version


@pytest.mark.parametrize("method", METHODS)
def test_forced_replacement_keeps_tokens_of_unused_name(deployment: Deployment,
                                                        method: str) -> None:
    path = create_source(deployment)
    node = deployment.start_node()
    token = deployment.run_command("token", "acme").stdout.strip()
    replace_database(deployment, node, method, path)
    assert node.run_sql("acme", QUERY, token=token) == [("new",)]
    assert max(list_versions(node)) < 10


def test_empty_upload_is_refused_only_for_lost_name(deployment: Deployment) -> None:
    deployment.import_database("acme", make_script("old"))
    deployment.rig.delete_objects("-acme/manifest")
    node = deployment.start_node()
    node.call_admin("PUT", "unused/file?force=true", b"")
    node.call_admin("PUT", "acme/file?force=true", b"", expected_status=400)
    assert not deployment.rig.list_objects("-acme/manifest")


@pytest.mark.parametrize("has_read_manifest", [True, False], ids=["owner", "new_node"])
def test_forced_upload_recovers_name_without_objects(deployment: Deployment,
                                                     has_read_manifest: bool) -> None:
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE t(x)")
    token = deployment.run_command("token", "acme").stdout.strip()
    node.call_admin("POST", "acme/revoke")
    if not has_read_manifest:
        assert node.terminate() == 0
    deployment.rig.delete_objects("-acme/")
    if not has_read_manifest:
        node = deployment.start_node()
    replace_database(deployment, node, "http_import", create_source(deployment))
    assert node.send_sql("acme", QUERY, token=token).error_code == "UNAUTHORIZED"
