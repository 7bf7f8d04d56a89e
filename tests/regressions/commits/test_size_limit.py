"""The allowance above a size limit is only for commits that remove rows."""

import pytest

from support.deployment import Deployment

INSERT_NOTES = """
    WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {row_count})
    INSERT INTO notes SELECT replace(hex(randomblob(200)), 'A', ' ') FROM numbers"""


@pytest.mark.parametrize("module", ["fts4", "fts5"])
def test_delete_allowance_admits_no_insert(deployment: Deployment, module: str) -> None:
    path = deployment.import_database("acme", f"CREATE VIRTUAL TABLE notes USING {module}(body);"
                                      + INSERT_NOTES.format(row_count=2000) + "; VACUUM")
    max_bytes = path.stat().st_size
    deployment.run_command("configure", "acme", "--max-size", str(max_bytes))
    deployment.run_sql("acme", "DELETE FROM notes WHERE rowid % 10 = 0")
    assert int(deployment.run_sql("acme", "PRAGMA page_count")) * 4096 > max_bytes
    deployment.run_sql("acme", "DELETE FROM notes WHERE rowid < 100")
    insert = INSERT_NOTES.format(row_count=50)
    for script in (insert, f"BEGIN; DELETE FROM notes WHERE rowid = 101; {insert}; COMMIT"):
        assert "size limit" in deployment.run_command("sql", "acme", script, exit_code=1).stderr
    deployment.run_sql("acme", "INSERT INTO notes(notes) VALUES ('optimize')")
    deployment.run_sql("acme", insert)
    large_insert = INSERT_NOTES.format(row_count=270)
    assert "size limit" in deployment.run_command("sql", "acme", large_insert, exit_code=1).stderr


@pytest.mark.parametrize("module, table_name", [
    ("fts5", "docs_stat"), ("fts5", "docs_segments"), ("fts5", "docs_segdir"),
    ("fts4", "docs_data"), ("fts4", "docs_idx"), ("fts3", "docs_stat")])
def test_size_limit_counts_table_with_shadow_name(deployment: Deployment, module: str,
                                                  table_name: str) -> None:
    deployment.import_database("acme", f"""CREATE VIRTUAL TABLE docs USING {module}(body);
        CREATE TABLE {table_name}(value); CREATE TABLE notes AS SELECT 'first' AS body""")
    deployment.run_command("configure", "acme", "--max-size", "1MB")
    script = f"BEGIN; DELETE FROM notes; INSERT INTO {table_name} VALUES (zeroblob(1500000)); END"
    assert "size limit" in deployment.run_command("sql", "acme", script, exit_code=1).stderr


@pytest.mark.parametrize("module, table_name", [
    ("fts5(a, b, c)", "docs_log"), ("fts5(a, b, c, content='')", "DOCS_content"),
    ("rtree(a, b, c)", "docs_data")])
def test_trigger_allowance_omits_table_with_shadow_prefix(deployment: Deployment, module: str,
                                                          table_name: str) -> None:
    deployment.import_database("acme", f"""CREATE VIRTUAL TABLE docs USING {module};
        CREATE TABLE {table_name} AS SELECT zeroblob(3000000) AS value; DELETE FROM {table_name};
        CREATE TABLE notes AS SELECT zeroblob(100000) AS body;
        CREATE TRIGGER copy AFTER DELETE ON notes BEGIN INSERT INTO docs VALUES (1, 2, 3); END""")
    deployment.run_command("configure", "acme", "--max-size", "1MB")
    script = f"BEGIN; DELETE FROM notes; INSERT INTO {table_name} VALUES (zeroblob(1500000)); END"
    assert "size limit" in deployment.run_command("sql", "acme", script, exit_code=1).stderr
