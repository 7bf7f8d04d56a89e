"""A STORED column whose value depends on the JSON subtype of an inserted value."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("writer", ["node", "import"])
def test_update_corrupts_index_of_stored_json(deployment: Deployment, writer: str) -> None:
    node = deployment.start_node()
    create_database = deployment.import_database if writer == "import" else node.create_database
    create_database("acme", """
        CREATE TABLE notes(title, tags TEXT, summary TEXT AS (json_object('tags', tags)) STORED);
        CREATE INDEX notes_summary ON notes(summary);
        INSERT INTO notes(tags) VALUES (json('[1]'))""")
    node.run_sql("acme", "UPDATE notes SET title = 'new'")
    assert node.run_sql("acme", "PRAGMA integrity_check") == [("ok",)]


def test_chained_json_column_refuses_index(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE notes(body TEXT, tags TEXT AS (json_extract(body, '$.tags')) STORED,
                           type TEXT AS (json_type(json_quote(tags))) STORED);
        INSERT INTO notes(body) VALUES ('{"tags":[1]}')""")
    node.run_sql("acme", "CREATE INDEX notes_type ON notes(type)")
