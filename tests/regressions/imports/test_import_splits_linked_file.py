"""`import DIRECTORY` must not turn two names of one file into two databases."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("path, targets_by_link", [
    ("tenants/acme.db", {"current.db": "acme.db"}),
    ("volume/data.db", {"acme.db": "../volume/data.db", "current.db": "acme.db"}),
    ("tenants/acme/data.db", {"current": "acme"}),
    ("tenants/acme/data.db", {"current.db": "acme/data.db"})],
    ids=["file", "two_links", "directory", "file_in_directory"])
def test_import_splits_linked_file(deployment: Deployment, path: str,
                                   targets_by_link: dict[str, str]) -> None:
    directory = deployment.create_file("tenants/other.db", "CREATE TABLE t(x)").parent
    deployment.create_file(path, "CREATE TABLE t(x)")
    for link, target in targets_by_link.items():
        (directory / link).symlink_to(target)
    for shard in ("1/1", "1/2", "2/2"):
        error = deployment.run_command("import", directory, "--subdirectories", "--shard", shard,
                                       exit_code=1).stderr
        assert "are one file" in error and '"acme' in error and '"current' in error
    assert not deployment.rig.list_objects("/manifest")
    (directory / link).unlink()
    deployment.run_command("import", directory, "--subdirectories")
    assert sorted(deployment.run_command("list").stdout.split()) == ["acme", "other"]


def test_import_follows_only_name_of_file(deployment: Deployment) -> None:
    """The targets are not imported under their own names. A dangling link fails alone."""
    directory = deployment.create_file("tenants/.hidden.db", "CREATE TABLE t(x)").parent
    deployment.create_file("tenants/volume/data.db", "CREATE TABLE t(x)")
    for link, target in {"a.db": ".hidden.db", "b.db": "volume/data.db", "c.db": "absent"}.items():
        (directory / link).symlink_to(target)
    assert deployment.try_command("import", directory).returncode != 0
    assert sorted(deployment.run_command("list").stdout.split()) == ["a", "b"]


@pytest.mark.parametrize("link, target, content, expected_names", [
    ("latest.log", "app.log", "text\n" * 200, ["other"]),
    ("acme.db", "Acme Corp.db", None, ["acme", "other"]),
    ("Acme Corp.db", "acme.db", None, ["acme", "other"]),
    ("acme.db", "data", "", ["acme", "other"])],
    ids=["text_file", "invalid_target_name", "invalid_link_name", "omitted_target"])
def test_link_without_second_database_is_accepted(
        deployment: Deployment, link: str, target: str, content: str | None,
        expected_names: list[str]) -> None:
    directory = deployment.create_file("tenants/other.db", "CREATE TABLE t(x)").parent
    path = deployment.create_file(f"tenants/{target}", "CREATE TABLE t(x)")
    if content is not None:
        path.write_text(content)
    (directory / link).symlink_to(target)
    deployment.try_command("import", directory)
    assert sorted(deployment.run_command("list").stdout.split()) == expected_names


@pytest.mark.parametrize("link, exit_code", [
    ("link", 1), ("link.db", 1), ("broken/data.db", 1), (".link", 0), ("absent-wal", 0),
    ("other/link", 0)])
def test_link_cycle_fails_only_itself(deployment: Deployment, link: str, exit_code: int) -> None:
    directory = deployment.create_file("tenants/acme.db", "CREATE TABLE t(x)").parent
    deployment.create_file("tenants/other/data.db", "CREATE TABLE t(x)")
    path = directory / link
    path.parent.mkdir(exist_ok=True)
    path.symlink_to(path.name)
    deployment.run_command("import", directory, "--subdirectories", exit_code=exit_code)
    assert sorted(deployment.run_command("list").stdout.split()) == ["acme", "other"]
