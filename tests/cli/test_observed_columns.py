"""Commands that build a join index add the columns that the fleet's plans have used."""

from pathlib import Path

import pytest

from support.programs import Programs, create_sqlite_file

# Nothing in the schema or the values shows that `label` is a filter.
SCHEMA_SQL = """
CREATE TABLE parcels(id INTEGER PRIMARY KEY, label TEXT, content BLOB);
WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 3000)
INSERT INTO parcels SELECT n, 'label ' || (n % 500), randomblob(6000) FROM series;
"""
QUERY_SQL = "SELECT content FROM parcels WHERE label = 'label 7' LIMIT 1"


@pytest.mark.parametrize("command", ["import", "compact"])
def test_command_adds_a_section_for_an_observed_filter(programs: Programs, tmp_path: Path,
                                                       command: str) -> None:
    source_path = create_sqlite_file(tmp_path / "source.db", SCHEMA_SQL)
    programs.run_command("import", source_path, "tenant")
    first_byte_count = programs.query_json("explain", "tenant", QUERY_SQL)["byte_count"]
    arguments = ["--force", str(source_path)] if command == "import" else []
    programs.run_command(command, *arguments, "tenant")
    byte_count = programs.query_json("explain", "tenant", QUERY_SQL)["byte_count"]
    assert byte_count < first_byte_count / 10
