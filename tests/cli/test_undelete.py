"""An undeleted database wakes as fast as before its delete."""

from pathlib import Path

from support.programs import Programs, create_sqlite_file

# The account ids have enough entropy for join index sections outside the boot segment.
SCRIPT = """
CREATE TABLE accounts(id INTEGER PRIMARY KEY, profile);
CREATE TABLE events(id INTEGER PRIMARY KEY, account_id REFERENCES accounts, body);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 80000)
INSERT INTO events SELECT i, random(), randomblob(100) FROM n;
INSERT INTO accounts SELECT account_id, randomblob(100) FROM events ORDER BY 1;
"""


def test_undelete_rebuilds_the_hints(build_directory: Path, tmp_path: Path) -> None:
    def list_hints() -> set[str]:
        paths = [*tmp_path.glob("store/*/boot"), *tmp_path.glob("store/*/sections/*")]
        return {path.name for path in paths} - {"checksums"}  # Only `import --update` reads it.

    programs = Programs(build_directory, {"COLDPAGE_STORE": f"file://{tmp_path}/store"})
    path = create_sqlite_file(tmp_path / "tenant.db", SCRIPT)
    programs.run_command("import", path, "tenant")
    expected_hints = list_hints()
    assert any("account" in name for name in expected_hints)
    programs.run_command("delete", "tenant")
    programs.run_command("gc", "tenant")
    assert not list_hints()

    programs.run_command("undelete", "tenant")
    assert list_hints() == expected_hints
    programs.run_command("export", "tenant", tmp_path / "export.db")
    assert (tmp_path / "export.db").read_bytes() == path.read_bytes()
    programs.run_command("import", path, "tenant", "--update")
