"""Imports of a file whose full-text index can differ from its external content."""

from typing import Literal

from support.deployment import Deployment


def import_full_text(deployment: Deployment, script: str,
                     choice: Literal["rebuild", "keep"] | None, table_name: str = "f") -> None:
    """Imports the file of `script` as acme, with the option of `choice`.

    Asserts that an import without an option is refused unless `choice` is None, and that each
    option has its effect."""
    path = deployment.create_file("source.db", script)
    error = deployment.run_command("import", path, "acme", exit_code=int(bool(choice))).stderr
    assert "--keep-full-text TABLE" in error if choice else "full-text" not in error
    for option in ("rebuild", "keep"):
        name = "acme" if option == choice else option
        warnings = deployment.run_command(
            "import", f"--{option}-full-text", table_name, path, name).stderr
        assert ("full-text" in warnings) == (option == "rebuild")
        exported_path = deployment.work_directory / f"{option}.db"
        deployment.run_command("export", name, exported_path)
        is_unchanged = exported_path.read_bytes()[100:] == path.read_bytes()[100:]
        assert is_unchanged == (option == "keep") or (is_unchanged and not choice)
