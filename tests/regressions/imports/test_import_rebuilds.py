"""Imports that change correct full-text indexes or STORED values. Needs Python's SQLite 3.40."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text


@pytest.mark.parametrize("gross", ["round(amount * 1.19, 2)", "amount * 2"],
                         ids=["trigger", "control"])
@pytest.mark.parametrize("column, text_format, expected_text",
                         [("amount", "%.2f", "12.50"), ("number", "%06d", "000042")])
def test_import_keeps_formatted_tokens(deployment: Deployment, gross: str, column: str,
                                       text_format: str, expected_text: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE invoices(title, number INTEGER, amount REAL, gross AS ({gross}));
        CREATE VIRTUAL TABLE f USING fts5(title, {column}, content=invoices);
        CREATE TRIGGER inserts AFTER INSERT ON invoices BEGIN
          INSERT INTO f(rowid, title, {column})
          VALUES (new.rowid, new.title, printf('{text_format}', new.{column})); END;
        CREATE TRIGGER deletes AFTER DELETE ON invoices BEGIN
          INSERT INTO f(f, rowid, title, {column})
          VALUES ('delete', old.rowid, old.title, printf('{text_format}', old.{column})); END;
        INSERT INTO invoices VALUES ('rent', 42, 12.5), ('fee', 43, 100)""")
    assert deployment.run_sql("acme", f"""SELECT title FROM f('"{expected_text}"')""") == "rent"
    assert deployment.run_sql(
        "acme", "DELETE FROM invoices WHERE rowid = 1; SELECT * FROM f('5 OR 42')") == ""


@pytest.mark.parametrize("amount", ["1 / 7.0", "0.5"], ids=["trigger", "control"])
def test_exported_import_works_in_original_sqlite(deployment: Deployment, amount: str) -> None:
    deployment.import_database("acme", f"""CREATE VIRTUAL TABLE f USING fts5(title, amount);
        INSERT INTO f VALUES ('rent', {amount}), ('fee', 3)""")
    path = deployment.work_directory / "export.db"
    warnings = deployment.run_command("export", "acme", path).stderr
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("REINDEX")  # The documented preparation of an export.
        if "rebuild" in warnings:
            connection.execute("INSERT INTO f(f) VALUES ('rebuild')")
        connection.execute("DELETE FROM f WHERE rowid = 1")
        assert connection.execute("SELECT rowid FROM f('14* OR 5')").fetchall() == []


@pytest.mark.parametrize("value", ["json_object('k', 1)", """'{"k":1}'"""],
                         ids=["trigger", "control"])
@pytest.mark.parametrize("columns", [
    "document AS (json_set('{}', '$.x', data) ->> '$.x.k') STORED UNIQUE",
    "document AS (json_object('x', data)) STORED, total AS (round(net, 2)) STORED UNIQUE",
    "document AS (jsonb_object('x', data)) STORED UNIQUE"], ids=["extracted", "sibling", "jsonb"])
def test_import_keeps_nested_json(deployment: Deployment, columns: str, value: str) -> None:
    script = f"CREATE TABLE t(net, data, {columns}); INSERT INTO t VALUES (2.675, {value})"
    query = "SELECT quote(document) FROM t NOT INDEXED"
    if "round" in columns:
        path = deployment.create_file("source.db", script)
        expected = deployment.run_process(["sqlite3", path, query]).stdout.strip()
    else:  # Only the bundled SQLite is involved.
        path = deployment.work_directory / "source.db"
        deployment.create_database("source", script)
        expected = deployment.run_sql("source", query)
        deployment.run_command("export", "source", path)
    deployment.run_command("import", path, "acme")
    assert deployment.run_sql("acme", query) == expected


@pytest.mark.parametrize("option", ["cont", "content"], ids=["trigger", "control"])
def test_import_keeps_partial_full_text_index(deployment: Deployment, option: str) -> None:
    import_full_text(deployment, f"""CREATE TABLE t(title, amount REAL);
        CREATE VIRTUAL TABLE f USING fts5(title, amount, {option}=t);
        INSERT INTO t VALUES ('public', 0.1 + 0.2), ('secret', 2);
        INSERT INTO f(rowid, title, amount) SELECT rowid, * FROM t WHERE rowid = 1""", "keep")
    assert deployment.run_sql("acme", "SELECT count(*) FROM f('secret')") == "0"


@pytest.mark.parametrize("script", [
    """CREATE TRIGGER copy AFTER INSERT ON t BEGIN
         INSERT INTO f(rowid, total) VALUES (new.rowid, printf('%.2f', new.total)); END;
       INSERT INTO t VALUES (12.5), (2.675)""",
    """INSERT INTO t VALUES (12.5);
       INSERT INTO f(rowid, total) SELECT rowid, printf('%.2f', total) FROM t"""],
    ids=["trigger", "application"])
def test_import_keeps_formatted_rounded_column(deployment: Deployment, script: str) -> None:
    import_full_text(deployment, f"""CREATE TABLE t(net, total AS (round(net, 2)));
        CREATE VIRTUAL TABLE f USING fts5(total, content=t); {script}""", "keep")
    assert deployment.run_sql("acme", """SELECT rowid FROM f('"12.50"')""") == "1"


@pytest.mark.parametrize("condition, value", [
    ("", "round({0}.net, 2)"), ("WHEN round({0}.net) > 0", "{0}.total"), ("", "{0}.total")],
    ids=["repeated_expression", "condition", "control"])
def test_import_skips_rounded_full_text(deployment: Deployment, condition: str, value: str) -> None:
    """round(2.675, 2) is 2.68 in SQLite 3.40, and 2.67 in the bundled version."""
    import_full_text(deployment, f"""
        CREATE TABLE t(title, net REAL, total AS (round(net, 2)));
        CREATE VIRTUAL TABLE f USING fts5(title, total, content=t);
        CREATE TRIGGER inserts AFTER INSERT ON t {condition.format('new')} BEGIN
          INSERT INTO f(rowid, title, total) VALUES (new.rowid, new.title, {value.format('new')});
        END;
        CREATE TRIGGER deletes AFTER DELETE ON t {condition.format('old')} BEGIN
          INSERT INTO f(f, rowid, title, total)
          VALUES ('delete', old.rowid, old.title, {value.format('old')}); END;
        INSERT INTO t VALUES ('fee', 1.5), ('rent', 2.675)""", "rebuild")
    current_match = deployment.run_sql("acme", """SELECT title FROM f('"2.67"')""")
    deployment.run_sql("acme", "DELETE FROM t WHERE rowid = 2; INSERT INTO t VALUES ('other', 9)")
    stale_match = deployment.run_sql("acme", "SELECT title FROM f('68')")
    assert (current_match, stale_match) == ("rent", "")


@pytest.mark.parametrize("query", [
    "SELECT new.rowid, new.number, new.total WHERE round(new.net) > 0",
    "SELECT new.rowid, printf('%d', new.number), new.total"], ids=["condition", "other_column"])
def test_trigger_call_hides_rounded_full_text(deployment: Deployment, query: str) -> None:
    import_full_text(deployment, f"""CREATE TABLE t(number, net, total AS (round(net, 2)));
        CREATE VIRTUAL TABLE f USING fts5(number, total, content=t);
        CREATE TRIGGER copy AFTER INSERT ON t BEGIN
          INSERT INTO f(rowid, number, total) {query}; END;
        INSERT INTO t VALUES (1, 2.675)""", "rebuild")
    assert deployment.run_sql("acme", """SELECT rowid FROM f('"2.67"')""") == "1"


@pytest.mark.parametrize("content", ["t", "v"], ids=["column", "view"])
def test_import_rebuilds_custom_index_of_rounded_content(deployment: Deployment,
                                                         content: str) -> None:
    import_full_text(deployment, f"""CREATE TABLE t(net, total AS (round(net, 1)));
        CREATE VIEW v AS SELECT rowid, round(net, 1) AS total FROM t;
        CREATE VIRTUAL TABLE f USING fts5(total, content={content});
        INSERT INTO t VALUES (12.34); INSERT INTO f(rowid, total) SELECT rowid, net FROM t""",
                     "keep")
    assert deployment.run_sql("acme", """SELECT rowid FROM f('"12.34"')""") == "1"


@pytest.mark.parametrize("view", [
    "v(id, net, amount) AS SELECT * FROM t",
    "v AS WITH w(id, net, amount) AS (SELECT * FROM t) SELECT * FROM w"],
    ids=["column_list", "common_table"])
def test_import_skips_renamed_rounded_column(deployment: Deployment, view: str) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, net REAL, total AS (round(net, 2)));
        CREATE VIEW {view}; CREATE VIRTUAL TABLE f USING fts5(amount, content=v, content_rowid=id);
        INSERT INTO t(net) VALUES (2.675); INSERT INTO f(f) VALUES ('rebuild')""", "rebuild")
    assert deployment.run_sql("acme", "SELECT count(*) FROM f('67')") == "1"


@pytest.mark.parametrize("module", ["fts4", "fts5"])
@pytest.mark.parametrize("net", [2.675, 2.671], ids=["trigger", "control"])
def test_import_trusts_colliding_checksum(deployment: Deployment, module: str, net: float) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, net REAL, total AS (round(net, 2)));
        CREATE VIRTUAL TABLE f USING {module}(total, content=t);
        INSERT INTO t VALUES (2, {net}), (4, {net}); INSERT INTO f(f) VALUES ('rebuild')""",
                     "rebuild" if net == 2.675 else None)
    assert deployment.run_sql("acme", "SELECT count(*) FROM f WHERE f MATCH '67'") == "2"
