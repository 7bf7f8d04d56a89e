"""ATTACH and VACUUM INTO create a database in the store only if their URI names the VFS."""

import pytest

from support.migrations import create_tenant
from support.programs import Programs


@pytest.mark.parametrize("name", ["tenant.db.2030-01-31", "backup.tmp", "backup",
                                  "file:backup?mode=rwc"])
def test_name_without_vfs_creates_no_database(programs: Programs, name: str) -> None:
    create_tenant(programs)
    for sql in (f"VACUUM INTO '{name}';", f"ATTACH '{name}' AS other; CREATE TABLE other.t(x);"):
        refusal = programs.run_shell(f".open file:tenant?vfs=coldpage\n{sql}\n", exit_code=1)
        assert "for a local file" in refusal.stderr
    assert programs.run_command("list").stdout.split() == ["tenant"]
