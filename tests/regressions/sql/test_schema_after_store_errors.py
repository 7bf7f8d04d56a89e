"""A refused commit or a store error must not change what later statements see of the schema."""

import pytest

from support.deployment import Deployment

SCHEMA = """
    CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
    CREATE TABLE tags(note_id REFERENCES notes ON DELETE CASCADE);
    CREATE VIRTUAL TABLE search USING fts5(body);
    CREATE VIEW bodies AS SELECT body FROM notes;
    CREATE VIEW matches AS SELECT * FROM search;
    CREATE TRIGGER delete_note AFTER DELETE ON notes BEGIN
      DELETE FROM search WHERE rowid = old.id; END;
    INSERT INTO notes VALUES (1, 0)"""

PRELUDE = """
        connection = connect("acme")
        def try_sql(sql):
            try:
                return connection.execute(sql).fetchall()
            except sqlite3.Error as error:
                return str(error)"""


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "rolled_back"])
def test_retry_after_refused_commit_finds_table(deployment: Deployment, is_replaced: bool) -> None:
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python(PRELUDE + f"""
        connection.executescript(
            "PRAGMA foreign_keys=ON; BEGIN IMMEDIATE; INSERT INTO tags VALUES (1)")
        print("ready")
        input()
        if {is_replaced}:
            assert try_sql("COMMIT") != []
        connection.rollback()
        print(try_sql("DELETE FROM notes WHERE id = 1"))""")
    deployment.run_command("sql", "acme", "UPDATE notes SET body = 1")
    assert process.communicate("\n")[0] == "[]\n"


@pytest.mark.parametrize("schema_sql", [
    "ALTER TABLE tags ADD COLUMN added",
    "PRAGMA writable_schema=ON; UPDATE sqlite_schema SET sql = 'CREATE TABLE tags(note_id, added)' "
    "WHERE name = 'tags'; PRAGMA writable_schema=RESET",
], ids=["alter_table", "writable_schema"])
def test_refused_commit_discards_its_schema(deployment: Deployment, schema_sql: str) -> None:
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python(PRELUDE + f"""
        connection.executescript("BEGIN IMMEDIATE; {schema_sql}; SELECT added FROM tags")
        print("ready")
        input()
        assert try_sql("COMMIT") != []
        connection.rollback()
        print(try_sql("SELECT added FROM tags"))""")
    deployment.run_command("sql", "acme", "UPDATE notes SET body = 1")
    assert process.communicate("\n")[0] == "no such column: added\n"


def test_delete_after_failed_backup_finds_table(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python(PRELUDE + """
        connection.executescript("PRAGMA foreign_keys=ON; SELECT * FROM tags")
        print("ready")
        input()
        try:
            print(connection.backup(sqlite3.connect(":memory:")))
        except sqlite3.Error:
            print("error")
        input()
        print(try_sql("DELETE FROM notes WHERE id = 1"))""")
    with deployment.rig.inject_fault("error", method="GET", status=403):
        print(file=process.stdin, flush=True)
        assert process.stdout and process.stdout.readline() == "error\n"
    assert process.communicate("\n")[0] == "[]\n"


@pytest.mark.parametrize("has_store_error", [True, False], ids=["store_error", "healthy_store"])
def test_repeated_table_list_counts_columns(deployment: Deployment, has_store_error: bool) -> None:
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python(PRELUDE + """
        try_sql("SELECT * FROM tags")
        print("ready")
        input()
        print(try_sql("PRAGMA table_list"))
        input()
        print([row[1] for row in try_sql("PRAGMA table_list") if row[3] == 0])""")
    if has_store_error:
        deployment.rig.add_fault("error", method="GET", status=403)
    print(file=process.stdin, flush=True)
    assert process.stdout and process.stdout.readline()
    deployment.rig.clear_faults()
    assert process.communicate("\n")[0] == "[]\n"


def test_table_list_reports_error_of_its_prepare(deployment: Deployment) -> None:
    """The store recovers in the trace callback, which is between the prepare and the lock."""
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python(PRELUDE + """
        try_sql("SELECT * FROM tags")
        print("ready")
        input()
        connection.set_trace_callback(lambda sql: "table_list" in sql and input("prepared\\n"))
        print(try_sql("PRAGMA table_list"))
        connection.set_trace_callback(None)
        print([row[1] for row in connection.execute("PRAGMA table_list") if row[3] == 0])""")
    with deployment.rig.inject_fault("error", method="GET", status=403):
        print(file=process.stdin, flush=True)
        assert process.stdout and process.stdout.readline() == "prepared\n"
    assert process.communicate("\n")[0] == "disk I/O error\n[]\n"


def test_table_list_beside_cursor_counts_columns(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python(PRELUDE + """
        connection.execute("CREATE TEMP TABLE numbers AS VALUES (1), (2), (3)")
        cursor = connection.execute("SELECT * FROM numbers")
        print("ready")
        input()
        print(try_sql("PRAGMA table_list"))
        input()
        print([row[1] for row in connection.execute("PRAGMA table_list") if row[3] == 0])""")
    with deployment.rig.inject_fault("error", method="GET", status=403):
        print(file=process.stdin, flush=True)
        assert process.stdout and process.stdout.readline()
    assert process.communicate("\n")[0] == "[]\n"


def test_statement_after_failed_table_list_beside_cursor(deployment: Deployment) -> None:
    deployment.import_database("acme", SCHEMA)
    process = deployment.start_python(PRELUDE + """
        connection.executescript("PRAGMA foreign_keys=ON; SELECT * FROM tags")
        cursor = connection.execute("VALUES (1), (2), (3)")
        print("ready")
        input()
        print(try_sql("PRAGMA table_list"))
        input()
        cursor.close()
        print(try_sql("DELETE FROM notes WHERE id = 2"))""")
    with deployment.rig.inject_fault("error", method="GET", status=403):
        print(file=process.stdin, flush=True)
        assert process.stdout and process.stdout.readline()
    assert process.communicate("\n")[0] == "[]\n"
