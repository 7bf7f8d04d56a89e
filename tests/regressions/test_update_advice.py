"""No message advises an UPDATE that can damage other STORED columns."""

from support.deployment import Deployment

SCHEMA = "CREATE TABLE t(net, total AS (round(net, 2)) STORED); INSERT INTO t VALUES (2.675);"
INDEX_SQL = "CREATE INDEX i ON t(total)"


def test_refused_index_refers_to_restricted_update(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    message = deployment.try_command("sql", "acme", INDEX_SQL).stderr
    assert "docs/sqlite.md#exported-files" in message
    assert "all rows" not in message


def test_export_advice_excludes_second_stored_column(deployment: Deployment) -> None:
    deployment.create_database("acme", SCHEMA + INDEX_SQL)
    path = deployment.work_directory / "exported.db"
    assert "second STORED column" in deployment.run_command("export", "acme", path).stderr
