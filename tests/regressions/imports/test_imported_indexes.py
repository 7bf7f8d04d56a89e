"""Computed and full-text indexes that another SQLite, or an application's function, wrote."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text
from support.programs import Programs

pytestmark = pytest.mark.skipif(
    sqlite3.sqlite_version_info >= (3, 44),
    reason="needs a Python whose SQLite rounds 2.675 to 2.68, as 3.40.1 does")

REAL_ROWS_SQL = "INSERT INTO f(body) VALUES (0.1 + 0.2), (5)"
FULL_TEXT_SCRIPTS = {
    "fts5": f"CREATE VIRTUAL TABLE f USING fts5(tag UNINDEXED, body); {REAL_ROWS_SQL}",
    "fts4": f"CREATE VIRTUAL TABLE f USING fts4(tag, body, notindexed=tag); {REAL_ROWS_SQL}",
    "view": """CREATE TABLE t(id INTEGER PRIMARY KEY, amount); INSERT INTO t VALUES (1, 0.1 + 0.2);
        CREATE VIEW v AS SELECT id, 'total ' || amount AS body FROM t;
        CREATE VIRTUAL TABLE f USING fts5(body, content=v, content_rowid=id);
        INSERT INTO f(f) VALUES ('rebuild')"""}


def import_with_replaced_functions(deployment: Deployment, script: str) -> str:
    """Returns the warnings of the import."""
    path = deployment.work_directory / "source.db"
    with closing(sqlite3.connect(path)) as source:
        for name, function in {"lower": str.lower, "upper": str.upper, "trim": str.strip}.items():
            source.create_function(name, 1, function, deterministic=True)
        source.executescript(script)
    return deployment.run_command("import", path, "acme").stderr


@pytest.mark.parametrize("definition", [
    "(name) WHERE round(price, 2) >= 2.68", "(name || ' ' || round(price, 2))",
    "(lower(name) || round(price, 2))", "(upper(name)) WHERE round(price, 2) >= 2.68",
    "(name) WHERE lower(id) = id AND round(price, 2) >= 2.68"])
def test_unrelated_lower_blocks_rebuild(deployment: Deployment, definition: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id TEXT DEFAULT (lower(hex(randomblob(16)))), name TEXT, price REAL);
        CREATE INDEX i ON t{definition};
        INSERT INTO t(name, price) VALUES ('Café', 2.675), ('Tea', 3)""")
    assert deployment.run_sql(
        "acme", "INSERT INTO t(name, price) VALUES ('Milk', 9); PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("definition", [
    "(label)", "(upper(name) || round(price, 2))", "(price) WHERE lower(name || price) > 'é'"])
def test_import_keeps_index_of_unicode_case(deployment: Deployment, definition: str) -> None:
    assert "function or collation of the application" in import_with_replaced_functions(
        deployment, f"""CREATE TABLE t(name, price, label AS (lower(name) || price));
        CREATE INDEX i ON t{definition}; INSERT INTO t VALUES ('Été', 2.675)""")


def test_import_keeps_stored_column_of_unicode_case(deployment: Deployment) -> None:
    import_with_replaced_functions(deployment, """
        CREATE TABLE t(name, price, label AS (lower(name) || price) STORED UNIQUE);
        INSERT INTO t VALUES ('Été', 1.5)""")
    assert deployment.run_sql("acme", "SELECT label FROM t") == "été1.5"


def test_import_keeps_index_of_other_replaced_function(deployment: Deployment) -> None:
    assert "rebuilt" not in import_with_replaced_functions(deployment, """
        CREATE TABLE t(name); CREATE INDEX i ON t(trim(name)); INSERT INTO t VALUES ('a\t')""")


@pytest.mark.parametrize("kind", FULL_TEXT_SCRIPTS)
def test_full_text_reals_in_own_content(deployment: Deployment, kind: str) -> None:
    if kind == "view":
        import_full_text(deployment, FULL_TEXT_SCRIPTS[kind], "rebuild")
    else:
        deployment.import_database("acme", FULL_TEXT_SCRIPTS[kind])
    node = deployment.start_node()
    node.run_sql("acme", "UPDATE f SET body = 'total 7' WHERE rowid = 1")
    assert node.run_sql("acme", "SELECT rowid FROM f WHERE f MATCH '3'") == []


@pytest.mark.parametrize("module", ["fts4", "fts5"])
def test_complete_full_text_not_rebuilt(deployment: Deployment, module: str) -> None:
    """The two versions round the 15th digit of a few square roots differently."""
    import_full_text(deployment, f"""
        CREATE TABLE t(amount); CREATE VIRTUAL TABLE tokens USING {module}(amount, content=t);
        INSERT INTO t VALUES (0.1 + 0.2);
        WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 20000)
        INSERT INTO t SELECT sqrt(i) FROM s;
        INSERT INTO tokens(tokens) VALUES ('rebuild')""", "rebuild", "tokens")
    assert deployment.run_sql("acme", """UPDATE tokens SET amount = 7 WHERE rowid = 1;
        SELECT rowid FROM tokens WHERE tokens MATCH '3' AND rowid = 1""") == ""


@pytest.mark.parametrize("module", ["fts4", "fts5"])
@pytest.mark.parametrize("selection", ["amount FROM t LIMIT 1", "printf('%.2f', amount) FROM t"])
def test_import_keeps_custom_full_text_index(deployment: Deployment, module: str,
                                             selection: str) -> None:
    import_full_text(deployment, f"""
        CREATE TABLE t(amount); CREATE VIRTUAL TABLE f USING {module}(amount, content=t);
        INSERT INTO t VALUES (0.1 + 0.2), (5.5);
        INSERT INTO f(rowid, amount) SELECT rowid, {selection}""", "keep")
    assert deployment.run_sql("acme", "SELECT rowid FROM f WHERE f MATCH '\"5.5\"'") == ""


@pytest.mark.parametrize("expression", [
    pytest.param("metadata ->> 'tags'", id="failing_row"),
    pytest.param("(WITH RECURSIVE s(i) AS (SELECT id UNION ALL SELECT i FROM s) "
                 "SELECT count(*) FROM s)", id="slow_view")])
def test_full_text_check_refuses_import(deployment: Deployment, expression: str) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, amount, metadata);
        INSERT INTO notes VALUES (1, 0.1 + 0.2, json_object('tags', 'b')), (2, 5, '');
        CREATE VIEW v AS SELECT id, amount, {expression} AS tags FROM notes;
        CREATE VIRTUAL TABLE f USING fts5(amount, tags, content=v, content_rowid=id);
        INSERT INTO f(rowid, amount, tags) VALUES (1, 0.1 + 0.2, 'b')""")
    error = deployment.run_command("import", path, "acme", exit_code=1).stderr
    assert 'cannot check full-text table "f"' in error and "--keep-full-text" in error
    deployment.run_command("import", path, "acme", "--keep-full-text", "f")
    assert deployment.run_sql("acme", "SELECT rowid FROM f('b')") == "1"


@pytest.mark.parametrize("content, delete_sql", [
    (", content=''", "INSERT INTO f(f, rowid, body) VALUES ('delete', 1, 0.1 + 0.2)"),
    ("", "UPDATE f SET body = 7 WHERE rowid = 1")], ids=["contentless", "older_host"])
def test_full_text_reals_of_two_versions_equal_local_file(deployment: Deployment, content: str,
                                                          delete_sql: str) -> None:
    """The bundled SQLite deletes other tokens than 3.40.1 has indexed, also without Coldpage."""
    script = f"CREATE VIRTUAL TABLE f USING fts5(body{content}); {REAL_ROWS_SQL}"
    if content:
        path = deployment.import_database("acme", script)
    else:
        path = deployment.create_file("local.db", script)
        deployment.run_python(f"connect('acme').executescript({script!r})")
    query = "SELECT rowid FROM f('3')"
    stale_match = deployment.run_sql("acme", f"{delete_sql}; {query}")
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    local_match = deployment.run_python(f"""
        local = sqlite3.connect("{path}")
        local.execute({delete_sql!r})
        print(*local.execute({query!r}).fetchone())""").stdout.strip()
    assert stale_match == local_match == "1"


def test_import_reports_damaged_ordinary_index(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", """
        CREATE TABLE t(a, b); CREATE INDEX i ON t(a); INSERT INTO t VALUES (1, 2);
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t(b)' WHERE name = 'i'""")
    assert "the file is damaged" in deployment.run_command("import", path, "acme").stderr


def test_rollback_after_write_misses_indexed_rows(deployment: Deployment,
                                                  previous_release: Programs) -> None:
    """SQLite 3.53.4 and 3.54.1 compute different times for hour 24."""
    previous_release.create_database(
        "acme", "CREATE TABLE shops(closes_at); CREATE INDEX i ON shops(time(closes_at))")
    deployment.run_sql("acme", "INSERT INTO shops VALUES ('24:00')")
    assert previous_release.run_sql(
        "acme", "SELECT count(*) FROM shops WHERE time(closes_at) = time('24:00')") == "1"
