"""An import names the damage that its file already has, and stores the file unchanged."""

from pathlib import Path

import pytest

from support.programs import Programs, create_sqlite_file


@pytest.mark.parametrize("damage", ["table_leaf", "fts5_index"])
def test_import_reports_damage(programs: Programs, tmp_path: Path, damage: str) -> None:
    path = create_sqlite_file(tmp_path / "source.db", f"""
        CREATE TABLE t(a); INSERT INTO t VALUES (1);
        CREATE VIRTUAL TABLE notes USING fts5(body); INSERT INTO notes VALUES ('red');
        UPDATE notes_content SET c0 = 'blue' WHERE {damage == "fts5_index"}""")
    content = bytearray(path.read_bytes())
    if damage == "table_leaf":
        content[4096] = 0xff
        path.write_bytes(content)
    assert "the file is damaged" in programs.run_command("import", path, "tenant").stderr
    programs.run_command("export", "tenant", tmp_path / "exported.db")
    assert (tmp_path / "exported.db").read_bytes() == content
