"""A STORED column whose value depends on the JSON subtype of an inserted value."""

import sqlite3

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


DERIVED_COLUMNS = {
    "keyword": "derived AS (json_set('{}', '$.a', groups) ->> '$.a[0]') STORED",
    "operator_keyword": """derived AS (length(json_array(
        CASE WHEN NOT a LIKE 'x' THEN end ELSE NULL END, NULL, NOT a))) STORED""",
    "virtual_input": "key AS (json_object('a', groups)), derived AS (key ->> '$.a[0]') STORED",
    "mixed_inputs": 'derived AS (length(json_array(a, "groups", "end", "null", "not"))) STORED'}


def make_derived_value_script(case: str, other_column: str) -> str:
    return f"""
        CREATE TABLE t(a, groups, end, "null", "not", net, {DERIVED_COLUMNS[case]}, {other_column});
        INSERT INTO t VALUES ('[1]', json_array('x'), json_array('y'), 1, 2, 2.675);
        CREATE TABLE expected AS SELECT derived FROM t; CREATE INDEX i ON t(derived)"""


@pytest.mark.parametrize("case", DERIVED_COLUMNS)
@pytest.mark.parametrize("writer", ["import", "command"])
def test_derived_stored_value_is_kept(deployment: Deployment, writer: str, case: str) -> None:
    load_script = deployment.import_database if writer == "import" else deployment.create_database
    load_script("acme", make_derived_value_script(case, "total AS (net)"))
    assert deployment.run_sql("acme", "SELECT count(*) FROM t NATURAL JOIN expected") == "1"


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
@pytest.mark.parametrize("case", DERIVED_COLUMNS)
def test_recomputed_row_changes_derived_value(deployment: Deployment, case: str) -> None:
    deployment.import_database(
        "acme", make_derived_value_script(case, "total AS (round(net, 2)) STORED UNIQUE"))
    assert deployment.run_sql("acme", "SELECT count(*) FROM t NATURAL JOIN expected") == "1"


@pytest.mark.parametrize("columns", [
    "total AS (json_array(a, b, c, name, round(net, 2)))",
    "total AS (json_array(a, b, id, name, round(net, 2)) ->> 4)",
    "document AS (json_array(name, net)), total AS (round(document ->> 1, 2))"])
def test_stale_value_of_json_inputs_is_recomputed(deployment: Deployment, columns: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, a, b, c, name, net, {columns} STORED UNIQUE);
        INSERT INTO t VALUES (NULL, '[1]', '[2]', '[3]', 'text', 2.675)""")
    assert "2.67" in deployment.run_sql("acme", "SELECT total FROM t")


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
@pytest.mark.parametrize("extraction", [
    "document ->> 1", "json_extract([Document], '$[1]')", "trim(document) ->> 1"],
    ids=["operator", "function", "indirect"])
def test_unknown_subtype_hides_stale_value(deployment: Deployment, extraction: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, tags, net, document AS (json_array(tags, net)),
                       total AS (round({extraction}, 2)) STORED UNIQUE);
        INSERT INTO t VALUES (1, '[1]', 2.675)""")
    assert deployment.run_sql("acme", "UPDATE t SET id = 2; PRAGMA integrity_check") == "ok"


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
@pytest.mark.parametrize("other_net, total", [(7, 2.67), (2.67, 2.68)], ids=["saved", "undone"])
def test_first_write_keeps_json_and_schema(deployment: Deployment, other_net: float,
                                           total: float) -> None:
    script = "CREATE TABLE events(id);" + "".join(f"""
        CREATE TABLE {name}(net, tags, total AS (round(net, 2)) STORED UNIQUE,
            document TEXT CONSTRAINT c GENERATED ALWAYS AS (json_array(tags)) STORED NOT NULL,
            summary AS (json_array(tags, total)) STORED);
        INSERT INTO {name} VALUES (2.675, json_array(1)), (1.005, '[2]'), ({other_net}, NULL);
        CREATE VIRTUAL TABLE {name}_text USING fts5(total, document, content={name});
        INSERT INTO {name}_text({name}_text) VALUES ('rebuild');""" for name in "tu")
    path = deployment.create_file("source.db", script)
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    schema_query = "SELECT * FROM sqlite_schema; PRAGMA schema_version"
    schema = deployment.run_sql("acme", schema_query)
    node = deployment.start_node()
    node.run_sql("acme", "INSERT INTO events VALUES (1)")
    assert deployment.run_sql("acme", schema_query) == schema
    for name in "tu":
        assert node.run_sql("acme", f"SELECT document, summary ->> 1 FROM {name} LIMIT 1") == [
            ("[[1]]", total)]
        assert node.run_sql("acme", f"SELECT document FROM {name} LIMIT 1, 1") == [('["[2]"]',)]
        node.run_sql("acme",
                     f"INSERT INTO {name}_text({name}_text, rank) VALUES ('integrity-check', 1)")


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
def test_stale_json_column_quotes_its_input(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(tags, net, document AS (json_array(tags, round(net, 2))) STORED UNIQUE);
        INSERT INTO t VALUES (json_array(1), 2.675)""")
    assert deployment.run_sql("acme", "SELECT document FROM t") == "[[1],2.67]"


@pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44), reason="needs the rounding of 3.40.1")
def test_recomputed_row_quotes_json_of_unchanged_inputs(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(tags, net, total AS (round(net, 2)) STORED UNIQUE,
            is_large AS (total > 100) STORED, document AS (json_array(tags, is_large)) STORED);
        INSERT INTO t VALUES (json_array(1), 2.675)""")
    assert deployment.run_sql("acme", "SELECT document FROM t") == "[[1],0]"
