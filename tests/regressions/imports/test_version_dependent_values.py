"""Indexes and stored values that two SQLite versions compute differently."""

import os
import random
import re
import sqlite3
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text
from support.host_process import open_database, run_in_host_process, try_statements
from support.programs import Programs
from support.rig import BACKUP_URL, STORE_URL
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token

needs_old_sqlite = pytest.mark.skipif(
    sqlite3.sqlite_version_info >= (3, 44),
    reason="needs a Python whose SQLite rounds 2.675 to 2.68, as 3.40.1 does")

ITEMS_SCHEMA = """CREATE TABLE items(id INTEGER PRIMARY KEY, price REAL);
                  CREATE INDEX items_price ON items(round(price, 2));"""
INSERT_SQL = "INSERT INTO items VALUES (100, 2.675)"
LOOKUP_SQL = "SELECT id FROM items WHERE round(price, 2) = round(2.675, 2)"


@needs_old_sqlite
@pytest.mark.parametrize("trigger", ["fork", "failed_commit"])
@run_in_host_process
def test_index_version_kept_after_fork(deployment: Deployment, trigger: str) -> None:
    deployment.create_database(
        "acme", f"{ITEMS_SCHEMA} INSERT INTO items VALUES (1, 1.5), (2, 2.5), (3, 3.5)")
    connection = open_database("acme")
    connection.execute(LOOKUP_SQL).fetchall()
    if trigger == "fork":
        if (child_id := os.fork()) == 0:
            os._exit(bool(try_statements(connection, INSERT_SQL)))
        assert os.waitpid(child_id, 0)[1] == 0
    else:
        cursor = connection.execute("SELECT id FROM items NOT INDEXED")
        deployment.rig.add_fault("error", status=403, method="PUT", key="*/manifest", count=1)
        if try_statements(connection, INSERT_SQL):
            connection.execute(INSERT_SQL)
        cursor.close()
    connection.close()
    assert deployment.start_node().run_sql("acme", LOOKUP_SQL) == [(100,)]


@needs_old_sqlite
def test_index_entries_copied_unchecked(deployment: Deployment) -> None:
    source_path = deployment.create_file("source.db", ITEMS_SCHEMA + INSERT_SQL)
    deployment.create_database("acme", ITEMS_SCHEMA)
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.run_python(f"""
        connection = connect("acme")
        connection.execute("ATTACH '{source_path}' AS source")
        connection.execute("INSERT INTO main.items SELECT * FROM source.items")""")
    assert deployment.start_node().run_sql("acme", LOOKUP_SQL) == [(100,)]


@needs_old_sqlite
def test_query_rewrites_stored_column(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    deployment.run_python("""connect("acme").executescript('''
        CREATE TABLE invoices(price REAL, total REAL AS (round(price, 2)) STORED);
        CREATE INDEX invoices_by_total ON invoices(total);
        INSERT INTO invoices VALUES (2.675)''')""")
    deployment.run_command("backup", BACKUP_URL)
    sql = "SELECT count(*) FROM invoices WHERE total > 1"
    deployment.try_command("sql", "acme", sql, "--store", BACKUP_URL)
    deployment.start_node().send_sql("acme", sql, token=sign_database_token("acme", "ro"))
    for store_url in (STORE_URL, BACKUP_URL):
        assert deployment.run_python(f"""
            connection = connect("acme", "&mode=ro&store={store_url}")
            print(connection.execute("SELECT total FROM invoices NOT INDEXED").fetchone()[0])
            """).stdout == "2.68\n"
    deployment.try_command("sql", "acme", "CREATE TABLE notes(body)")
    deployment.run_command("backup", BACKUP_URL)


def test_rollback_misses_indexed_rows(deployment: Deployment, previous_release: Programs) -> None:
    """SQLite 3.53.4 and 3.54.1 compute different times for hour 24."""
    previous_release.create_database("acme", """
        CREATE TABLE shops(id INTEGER PRIMARY KEY, closes_at TEXT);
        CREATE INDEX shops_closing_time ON shops(time(closes_at));
        INSERT INTO shops VALUES (1, '18:00'), (2, '24:00')""")
    for executable in (previous_release.executable, None, previous_release.executable):
        node = deployment.start_node("--drain-time", "0s", node_id="a", executable=executable)
        rows = node.run_sql("acme", "SELECT id FROM shops WHERE time(closes_at) = time('24:00')")
        assert rows == [(2,)]
        node.terminate()


def test_manual_query_lists_nested_json(deployment: Deployment) -> None:
    deployment.create_database("acme", """CREATE TABLE t(a);
        CREATE VIEW plain AS SELECT (SELECT '[[1]]' -> 0) AS tags;
        CREATE VIEW v1 AS SELECT json_object('tags', (SELECT json_array(1)));
        CREATE VIEW v2 AS SELECT json_array((VALUES (json_array(1))));
        CREATE VIEW v3 AS SELECT (SELECT json_array(1)) AS j WHERE json_array(j) = '[[1]]';
        CREATE VIEW v4 AS SELECT JSON_OBJECT ('tags', tags) FROM plain;
        CREATE TRIGGER g AFTER DELETE ON t BEGIN
          INSERT INTO t VALUES (json_quote((SELECT json('[1]')))); END""")
    manual = (Path(__file__).parents[3] / "docs" / "reference" / "sqlite.md").read_text()
    [sql] = re.findall('coldpage sql --all "(.*json.*)"', manual)
    assert deployment.run_command("sql", "--all", sql).stdout.split() == [
        *(f"acme|view|v{number}" for number in range(1, 5)), "acme|trigger|g"]


@needs_old_sqlite
def test_export_breaks_original_sqlite(deployment: Deployment, tmp_path: Path) -> None:
    generator = random.Random(1)
    words = [f"word{number}" for number in range(200)]

    def make_body() -> str:
        return " ".join(generator.choices(words, k=60))

    def make_updates(count: int) -> list[str]:
        return [f"UPDATE notes SET body = '{make_body()}' WHERE id = {generator.randint(1, 30)};"
                for _ in range(count)]

    inserts = "".join(f"INSERT INTO notes(body) VALUES ('{make_body()}');" for _ in range(3000))
    deployment.import_database("acme", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
        CREATE VIRTUAL TABLE search USING fts5(body, content=notes, content_rowid=id);
        CREATE TRIGGER insert_note AFTER INSERT ON notes BEGIN
          INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
        CREATE TRIGGER update_note AFTER UPDATE ON notes BEGIN
          INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body);
          INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
        {ITEMS_SCHEMA} BEGIN; {inserts} COMMIT""")
    deployment.start_node().connect("acme").execute_script("".join(make_updates(100)) + INSERT_SQL)
    deployment.run_command("export", "--all", tmp_path / "exported")
    application = sqlite3.connect(tmp_path / "exported" / "acme.db", isolation_level=None)
    assert try_statements(application, "PRAGMA synchronous = OFF", *make_updates(300)) == []
    for word in words:
        expected_rows = application.execute(
            f"SELECT id FROM notes WHERE ' ' || body || ' ' LIKE '% {word} %'").fetchall()
        assert try_statements(application, f"SELECT rowid FROM search('{word}')") == expected_rows
    check_sql = "INSERT INTO search(search, rank) VALUES ('integrity-check', 1)"
    assert try_statements(application, check_sql) == []


@needs_old_sqlite
def test_fts_real_numbers_unchecked(deployment: Deployment) -> None:
    """SQLite 3.40.1 indexes 0.1 + 0.2 as "0.3", and 3.54.1 as "0.30000000000000004"."""
    import_full_text(deployment, """
        CREATE TABLE invoices(id INTEGER PRIMARY KEY, amount REAL);
        CREATE VIRTUAL TABLE search USING fts5(amount, content=invoices, content_rowid=id);
        CREATE TRIGGER index_invoice AFTER UPDATE ON invoices BEGIN
          INSERT INTO search(search, rowid, amount) VALUES ('delete', old.id, old.amount);
          INSERT INTO search(rowid, amount) VALUES (new.id, new.amount);
        END;
        INSERT INTO invoices VALUES (1, 0.1 + 0.2);
        INSERT INTO search(search) VALUES ('rebuild')""", "rebuild", "search")
    node = deployment.start_node()
    error = node.send_sql("acme", "UPDATE invoices SET amount = 7.5").error
    assert node.run_sql("acme", "SELECT rowid FROM search('3')") == ([(1,)] if error else [])
