"""An import must not add rows to a full-text index that the application keeps partial."""

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text


@pytest.mark.parametrize("detail", ["full", "column", "none"])
def test_partial_full_text_index_rebuilt(deployment: Deployment, detail: str) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body, amount, is_private);
        INSERT INTO notes VALUES (1, 'public offer', 1.0 / 3, 0), (2, 'private offer', 5, 1);
        CREATE VIRTUAL TABLE search USING fts5(body, amount, content=notes, detail={detail});
        INSERT INTO search(rowid, body, amount)
          SELECT id, body, amount FROM notes WHERE NOT is_private""", "keep", "search")
    assert deployment.run_sql("acme", "SELECT group_concat(rowid) FROM search('offer')") == "1"


@pytest.mark.parametrize("language_id", [0, 1])
def test_partial_index_of_language_rebuilt(deployment: Deployment, language_id: int) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body, amount, language DEFAULT {language_id});
        INSERT INTO notes(body, amount) VALUES ('public offer', 1.0 / 3), ('private offer', 5);
        CREATE VIRTUAL TABLE search USING fts4(body, amount, content=notes, languageid=language);
        INSERT INTO search(docid, body, amount, language) SELECT * FROM notes WHERE id = 1""",
                     "keep", "search")
    assert deployment.run_sql("acme", f"""
        SELECT group_concat(docid) FROM search
        WHERE search MATCH 'offer' AND language = {language_id}""") == "1"
