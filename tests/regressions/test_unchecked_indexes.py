"""Computed indexes and columns of another SQLite version, in copies, migrations and reads."""

import sqlite3

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.rig import BACKUP_URL

pytestmark = pytest.mark.skipif(
    sqlite3.sqlite_version_info >= (3, 44),
    reason="needs a Python whose SQLite rounds 2.675 to 2.68, as 3.40.1 does")

SCHEMA = "CREATE TABLE t(net REAL); CREATE UNIQUE INDEX i ON t(round(net, 2));"
SCRIPT = SCHEMA + "INSERT INTO t VALUES (2.675)"
QUERY = "SELECT net FROM main.t WHERE round(net, 2) = 2.67"


def create_stale_index(deployment: Deployment) -> None:
    deployment.run_python(f"connect('acme').executescript({SCRIPT!r})")


@pytest.mark.parametrize("key", ["round(net, 2) = paid", "substr(name, 2, size)"])
def test_exchanged_index_keys_unchecked(deployment: Deployment, key: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(net, paid, name TEXT, size TEXT); CREATE INDEX i ON t({key});
        INSERT INTO t VALUES (2.675, 2.68, 'urgent', 3000000000), (2.675, 2.67, '', 1)""")
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("storage", ["STORED", "VIRTUAL"])
def test_recomputed_column_breaks_full_text(deployment: Deployment, storage: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(net REAL, total REAL AS (round(net, 2)) {storage} UNIQUE);
        INSERT INTO t VALUES (2.675), (7.5);
        CREATE VIRTUAL TABLE f USING fts5(total, content=t); INSERT INTO f(f) VALUES ('rebuild');
        CREATE VIRTUAL TABLE partial USING fts5(total, content=t);
        INSERT INTO partial(rowid, total) VALUES (2, 7.5)""")
    assert deployment.run_sql("acme", """SELECT count(*) FROM f('67'); SELECT count(*) FROM f('68');
        SELECT count(*) FROM partial('2')""") == "1\n0\n0"


def test_recomputed_column_creates_no_orphan(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", """
        CREATE TABLE prices(net REAL, code TEXT AS (printf('%.2f', net)) STORED UNIQUE);
        CREATE TABLE orders(code TEXT REFERENCES prices(code) ON UPDATE CASCADE);
        INSERT INTO prices VALUES (2.675); INSERT INTO orders SELECT code FROM prices""")
    assert "foreign key" in deployment.run_command("import", path, "acme", exit_code=1).stderr
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    deployment.run_sql("acme", "CREATE TABLE other(a)")
    assert deployment.run_sql("acme", "SELECT count(*) FROM orders NATURAL JOIN prices") == "1"


@pytest.mark.parametrize("script", [
    "CREATE TABLE unrelated(a REFERENCES prices(net))",  # PRAGMA foreign_key_check fails.
    "CREATE TABLE other_orders(code REFERENCES prices(code)); "
    "INSERT INTO other_orders VALUES ('2.67')"], ids=["mismatched_key", "resolved_orphan"])
@pytest.mark.parametrize("has_earlier_index", [False, True])
def test_recomputed_column_detects_each_orphan(deployment: Deployment, script: str,
                                               has_earlier_index: bool) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE prices(net REAL, code TEXT AS (printf('%.2f', net)) STORED);
        {"CREATE INDEX earlier ON prices(net, code);" if has_earlier_index else ""}
        CREATE UNIQUE INDEX codes ON prices(code);
        CREATE TABLE orders(code TEXT REFERENCES prices(code)); {script};
        INSERT INTO prices VALUES (2.675); INSERT INTO orders SELECT code FROM prices""")
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    deployment.run_sql("acme", "CREATE TABLE other(a)")
    assert deployment.run_sql("acme", "SELECT code FROM prices NOT INDEXED") == "2.68"


STORED_TABLE = "(net, status, total AS (round(net, 2)) STORED)"


@pytest.mark.parametrize("script", [
    "CREATE INDEX j ON t(total)",
    "BEGIN; CREATE INDEX j ON t(total); UPDATE t SET status = 1; COMMIT",
    f"""BEGIN; CREATE TABLE copy{STORED_TABLE}; INSERT INTO copy SELECT * FROM t; DROP TABLE t;
        ALTER TABLE copy RENAME TO t; CREATE INDEX j ON t(total); COMMIT""",
    "BEGIN; DROP INDEX i; CREATE INDEX i ON t(total); COMMIT"],
    ids=["separate", "transaction", "copied_table", "redefined"])
def test_index_on_old_stored_column(deployment: Deployment, script: str) -> None:
    deployment.import_database("acme", f"""CREATE TABLE t{STORED_TABLE};
        CREATE TABLE u{STORED_TABLE}; CREATE INDEX i ON u(total);
        INSERT INTO t VALUES (2.675, 0)""")
    result = deployment.try_command("sql", "acme", script)
    assert 'STORED columns ("total")' in result.stderr and result.returncode == 1
    assert deployment.run_sql("acme", "CREATE TABLE other(a); SELECT total FROM t") == "2.68"
    deployment.run_sql("acme", f"UPDATE t SET status = status; {script}; UPDATE t SET status = 2")
    assert deployment.run_sql("acme", """VACUUM; SELECT status FROM t WHERE total = 2.67;
        PRAGMA integrity_check""") == "2\nok"


def test_migration_recomputes_stored_column_before_index(deployment: Deployment) -> None:
    deployment.import_database(
        "acme", f"CREATE TABLE t{STORED_TABLE}; INSERT INTO t VALUES (2.675, 0)")
    directory = deployment.write_files("migrations", {
        "1_index.sql": "UPDATE t SET status = status; CREATE INDEX i ON t(total)",
        "2_status.sql": "UPDATE t SET status = 1",
        "3_status.sql": "UPDATE t SET status = 2 WHERE total = 2.67"})
    deployment.run_command("sql", "acme", "--migrations", directory)
    assert deployment.run_sql("acme", "SELECT status FROM t") == "2"


def test_transaction_reads_new_index_on_old_stored_column(deployment: Deployment) -> None:
    deployment.import_database(
        "acme", f"CREATE TABLE t{STORED_TABLE}; INSERT INTO t VALUES (2.675, 0)")
    assert deployment.run_sql("acme", """BEGIN; CREATE INDEX i ON t(total); UPDATE t SET status = 1;
        SELECT status FROM t WHERE total = 2.67; ROLLBACK""") == "1"


@pytest.mark.parametrize("expression", ["lower(email)", "date(time)"])
@pytest.mark.parametrize("writer", ["import", "command", "host"])
def test_index_recomputes_no_other_column(deployment: Deployment, writer: str,
                                          expression: str) -> None:
    script = f"""
        CREATE TABLE t(email TEXT, time, net, key AS ({expression}) STORED,
                       total AS (round(net, 2)) STORED);
        INSERT INTO t VALUES ('Ann', '2024-01-01', 2.675);"""
    index_sql = "CREATE INDEX i ON t(key);"
    if writer == "host":
        deployment.create_database("acme", script)
        deployment.run_python(f"connect('acme').executescript('{index_sql} CREATE TABLE u(a)')")
    else:
        deployment.import_database("acme", script + (index_sql if writer == "import" else ""))
        if writer == "command":
            deployment.run_sql("acme", index_sql)
    deployment.run_sql("acme", "CREATE TABLE other(a)")
    total = deployment.run_sql("acme", "SELECT total FROM t INDEXED BY i WHERE key > ''")
    assert total == ("2.67" if writer == "host" else "2.68")


@pytest.mark.parametrize("definition", ["(label)", "(net) WHERE t.'label' = '2.67'"])
def test_index_recomputes_indirect_stored_column(deployment: Deployment, definition: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, net, label AS ([Total] || ''), total AS (round(net, 2)) STORED);
        CREATE INDEX i ON t{definition}; INSERT INTO t VALUES (1, 2.675)""")
    assert deployment.run_sql("acme", "UPDATE t SET id = 2; PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("columns, value", [
    ("key TEXT AS (json_object('tags', data)) STORED", "json_array('a')"),
    ("tags AS (json_array(data)) STORED, key AS (json_array(tags, data)) STORED", "'a'"),
    ("key REAL AS (data ->> 'ns') STORED", "json_object('ns', 1700000000123456789)")],
    ids=["inserted_json", "generated_json", "large_integer"])
@pytest.mark.parametrize("writer", ["import", "command"])
def test_stored_value_of_same_version_is_kept(deployment: Deployment, writer: str, columns: str,
                                              value: str) -> None:
    script = f"""CREATE TABLE t(data TEXT, {columns}); INSERT INTO t VALUES ({value});
        CREATE TABLE expected AS SELECT key FROM t; CREATE INDEX i ON t(key)"""
    if writer == "import":
        deployment.import_database("acme", script)
    else:
        deployment.create_database("acme", script)
    deployment.run_python("connect('acme').execute('INSERT INTO t VALUES (1)')")
    assert deployment.run_sql("acme", """CREATE TABLE other(a);
        SELECT count(*) FROM t NATURAL JOIN expected""") == "1"


def test_stored_json_of_other_version_is_recomputed(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(id, net, key AS (json_array(round(net, 2))) STORED UNIQUE);
        INSERT INTO t VALUES (1, 2.675)""")
    assert deployment.run_sql("acme", "SELECT key FROM t") == "[2.67]"


@pytest.mark.parametrize("definition", [
    ", UNIQUE (document))",
    ") WITHOUT ROWID; CREATE INDEX j ON t(document, total); CREATE INDEX k ON t(document)",
    ", size AS (length(document))); CREATE INDEX j ON t(size + 1)",
    "); CREATE INDEX j ON t(net) WHERE length(document) > 14"],
    ids=["constraint", "covering", "expression", "partial"])
@pytest.mark.parametrize("writer", ["import", "host"])
def test_import_corrupts_stored_json_index(deployment: Deployment, writer: str,
                                           definition: str) -> None:
    script = f"""
        CREATE TABLE t(status, id TEXT PRIMARY KEY, net, tags, total AS (round(net, 2)) STORED,
                       document AS (json_object('tags', tags)) STORED{definition};
        CREATE INDEX i ON t(total); INSERT INTO t VALUES (0, 'a', 2.675, json_array('x'))"""
    if writer == "import":
        deployment.import_database("acme", script)
    else:
        deployment.run_python(f"connect('acme').executescript({script!r})")
    assert deployment.run_sql("acme", """CREATE TABLE other(a); SELECT total FROM t;
        PRAGMA integrity_check""") == "2.67\nok"


def test_recomputation_skips_index_of_unchanged_column(deployment: Deployment) -> None:
    path = deployment.work_directory / "source.db"
    deployment.run_python(f"""
        source = sqlite3.connect("{path}")
        source.create_collation("custom", lambda left, right: 0)
        source.executescript('''
            CREATE TABLE t(id, name TEXT, net, key AS (lower(name)) STORED,
                           total AS (round(net, 2)) STORED UNIQUE);
            CREATE INDEX i ON t(key COLLATE custom); INSERT INTO t VALUES (1, 'Ann', 2.675)''')""")
    deployment.run_command("import", path, "acme")
    assert deployment.run_sql("acme", "SELECT total FROM t") == "2.67"


@pytest.mark.parametrize("column_type", ["", "BLOB"])
def test_text_comparison_index_unchecked(deployment: Deployment, column_type: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, expected TEXT, actual {column_type});
        CREATE INDEX i ON t(id) WHERE expected <> coalesce(actual, '');
        INSERT INTO t VALUES (1, '0.3', 0.1 + 0.2)""")
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


def test_stale_column_outside_partial_index(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(net, stock, total AS (round(net, 2)) STORED);
        CREATE INDEX i ON t(net) WHERE total < 2.68; INSERT INTO t VALUES (2.675, 1)""")
    assert deployment.run_sql("acme", "UPDATE t SET stock = 2; PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("writer", ["command", "node", "import"])
@pytest.mark.parametrize("content", ["t", "outer_view"])
@pytest.mark.parametrize("module", ["fts4", "fts5"])
def test_first_write_recomputes_full_text_content(deployment: Deployment, module: str,
                                                  content: str, writer: str) -> None:
    script = f"""
        CREATE TABLE t(net, label AS (iif(round(net, 2) = 2.68, 'high', 'low')) STORED UNIQUE);
        CREATE VIEW inner_view AS SELECT rowid AS rowid, net, label FROM t;
        CREATE VIEW outer_view AS SELECT * FROM inner_view; INSERT INTO t VALUES (2.675);
        CREATE VIRTUAL TABLE f USING {module}(label, content={content});
        CREATE VIRTUAL TABLE g USING {module}(label, content={content});
        INSERT INTO f(f) VALUES ('rebuild'); INSERT INTO g(g) VALUES ('rebuild')"""
    if writer == "import":
        deployment.import_database("acme", script)
    else:
        deployment.run_python(f"connect('acme').executescript({script!r})")
        program = deployment.start_node() if writer == "node" else deployment
        program.run_sql("acme", "CREATE TABLE other(a)")
    assert deployment.run_sql("acme", """SELECT count(*) FROM f WHERE f MATCH 'high';
        SELECT label FROM f WHERE f MATCH 'low'; SELECT label FROM g WHERE g MATCH 'low';
        PRAGMA integrity_check""") == "0\nlow\nlow\nok"


@pytest.mark.parametrize("module", ["fts4", "fts5"])
def test_partial_full_text_index_keeps_stored_column(deployment: Deployment, module: str) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(net, total AS (round(net, 2)) STORED UNIQUE);
        CREATE VIRTUAL TABLE f USING {module}(total, content=t);
        INSERT INTO t VALUES (2.675), (7.5); INSERT INTO f(rowid, total) VALUES (1, 2.68)""")
    assert "ordinary column" in deployment.run_command("import", path, "acme", exit_code=1).stderr
    deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    deployment.run_sql("acme", "CREATE TABLE other(a)")
    assert deployment.run_sql("acme", "SELECT total FROM f WHERE f MATCH '68 OR 7'") == "2.68"


@pytest.mark.parametrize("column, exit_code", [("total", 1), ("name", 0)])
def test_unknown_tokenizer_keeps_stored_column(deployment: Deployment, column: str,
                                               exit_code: int) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, name, net, total AS (round(net, 2)) STORED UNIQUE);
        CREATE VIRTUAL TABLE f USING fts4({column}, content=t, tokenize=porter);
        INSERT INTO t VALUES (1, 'a', 2.675); INSERT INTO f(f) VALUES ('rebuild');
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'porter', 'x')""")
    result = deployment.run_command("import", path, "acme", exit_code=exit_code)
    assert ("ordinary column" in result.stderr) == bool(exit_code)


@pytest.mark.parametrize("column, exit_code", [("total", 1), ("label", 1), ("key", 0)])
def test_contentless_index_keeps_stored_column(deployment: Deployment, column: str,
                                               exit_code: int) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(name, net, key AS (lower(name)) STORED, label AS (total || ' EUR'),
                       total AS (round(net, 2)) STORED UNIQUE);
        CREATE VIRTUAL TABLE f USING fts5(body, content='');
        CREATE TRIGGER copy AFTER INSERT ON t
            BEGIN INSERT INTO f(rowid, body) VALUES (new.rowid, new.{column}); END;
        INSERT INTO t VALUES ('Ann', 2.675)""")
    result = deployment.run_command("import", path, "acme", exit_code=exit_code)
    assert ("is contentless" in result.stderr) == bool(exit_code)


def test_failing_content_view_allows_recomputation(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(id INTEGER PRIMARY KEY, tags, net, total AS (round(net, 2)) STORED UNIQUE);
        CREATE VIEW v AS SELECT id, tags ->> 'a' AS tag FROM t; INSERT INTO t VALUES (1, '', 2.675);
        CREATE VIRTUAL TABLE f USING fts5(tag, content=v, content_rowid=id)""")
    assert deployment.run_sql("acme", "SELECT total FROM t") == "2.67"


def test_import_checks_rounding_in_nested_view(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(id INTEGER PRIMARY KEY, net); INSERT INTO t VALUES (1, 2.675);
        CREATE VIEW inner_view AS SELECT id, printf('%.2f', net) AS total FROM t;
        CREATE VIEW outer_view AS SELECT * FROM inner_view;
        CREATE VIRTUAL TABLE f USING fts5(total, content=outer_view, content_rowid=id);
        INSERT INTO f(f) VALUES ('rebuild')""")
    assert deployment.run_sql("acme", "SELECT total FROM f('67')") == "2.67"


@pytest.mark.parametrize("method", ["backup", "insert"])
def test_copied_index_stays_cached(deployment: Deployment, method: str) -> None:
    path = deployment.create_file("source.db", SCRIPT)
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    assert "has other entries" in deployment.run_python(f"""
        connection = connect("acme")
        if {method == "backup"}:
            sqlite3.connect("{path}").backup(connection)
        else:
            connection.executescript(
                "{SCHEMA} ATTACH '{path}' AS source; INSERT INTO main.t SELECT * FROM source.t")
        try:
            connection.execute("{QUERY}")
        except sqlite3.Error:
            print(get_last_error())""").stdout


def test_transaction_reads_copied_index(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", SCRIPT)
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    assert deployment.run_python(f"""
        connection = connect("acme")
        try:
            connection.executescript("ATTACH '{path}' AS source; BEGIN; {SCHEMA}"
                                     "INSERT INTO main.t SELECT * FROM source.t")
            print(connection.execute("{QUERY}").fetchall())
        except sqlite3.Error:
            print("refused")""").stdout in ("[(2.675,)]\n", "refused\n")


@run_in_host_process
def test_cursor_keeps_unchecked_index(deployment: Deployment) -> None:
    deployment.create_database("acme", SCRIPT + ", (2.68)")
    connection = open_database("acme")
    cursor = connection.execute("SELECT name FROM sqlite_schema")
    assert try_statements(connection, "REINDEX i") == "SQLITE_CONSTRAINT_UNIQUE"
    result = try_statements(connection, "SELECT count(*) FROM t WHERE round(net, 2) > 2.67")
    assert result == "SQLITE_IOERR_READ"
    cursor.close()


@pytest.mark.parametrize("options", [[], ["--baseline", "1_tags"]], ids=["apply", "baseline"])
def test_stale_index_blocks_migrations(deployment: Deployment, options: list[str]) -> None:
    create_stale_index(deployment)
    directory = deployment.write_files("migrations", {"1_tags.sql": "CREATE TABLE tags(name)"})
    deployment.run_command("sql", "--all", "--migrations", directory, *options)
    assert deployment.run_sql("acme", "SELECT id FROM _coldpage_migrations") == "1_tags"


def test_read_still_needs_index_commit(deployment: Deployment) -> None:
    create_stale_index(deployment)
    deployment.run_command("configure", "acme", "--writes", "blocked")
    assert deployment.start_node().send_sql("acme", QUERY).get_rows() == [(2.675,)]


@pytest.mark.parametrize("script", [
    f"CREATE TEMP TABLE r AS {QUERY}",
    f"""CREATE TEMP TABLE r(net); INSERT OR IGNORE INTO r {QUERY}; CREATE INDEX nets ON r(net);
        WITH s(a) AS (SELECT 1) UPDATE temp.r SET net = 1; DELETE FROM "R"; DROP TABLE r"""],
    ids=["create", "write"])
def test_temporary_table_commits_no_rebuild(deployment: Deployment, script: str) -> None:
    create_stale_index(deployment)
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_command("sql", "acme", script, "--store", BACKUP_URL)
    deployment.run_command("backup", BACKUP_URL)


@pytest.mark.parametrize("script", [
    "CREATE TEMP TABLE t(net); INSERT INTO main.t VALUES (1)",
    "CREATE TEMP TABLE t(net); DROP TABLE t; INSERT INTO t VALUES (1)",
    "BEGIN; CREATE TEMP TABLE t(net); ROLLBACK; INSERT INTO t VALUES (1)",
    """CREATE TEMP TABLE r(a);
       CREATE TRIGGER copy AFTER INSERT ON r BEGIN INSERT INTO t VALUES (1); END;
       INSERT INTO r VALUES (1)"""], ids=["qualified", "dropped", "rolled_back", "trigger"])
def test_write_beside_temporary_table_rebuilds_index(deployment: Deployment, script: str) -> None:
    create_stale_index(deployment)
    deployment.run_sql("acme", script)
    assert deployment.run_sql("acme", "SELECT count(*) FROM t; PRAGMA integrity_check") == "2\nok"


def test_compressed_fts4_is_no_damage(deployment: Deployment) -> None:
    path = deployment.work_directory / "source.db"
    deployment.run_python(f"""
        source = sqlite3.connect("{path}")
        source.create_function("pack", 1, str)
        source.executescript("CREATE VIRTUAL TABLE f USING fts4(a, compress=pack, uncompress=pack);"
                             "INSERT INTO f VALUES ('red')")""")
    assert "damaged" not in deployment.run_command("import", path, "acme").stderr


@pytest.mark.parametrize("expression", [
    "jsonb_set(metadata, '$.tags', tags)", "jsonb_object('tags', tags)", "jsonb(json_array(tags))",
    "json(jsonb_array(tags))", "json_array_insert('[]', '$[0]', tags)",
    "length(json_array(metadata, tags, [end]))", "json_set(metadata, '$.a', tags) ->> '$.a[0]'",
    "CASE WHEN text THEN CAST(length(json_array(tags, metadata, size, rank)) AS text) END",
    "jsonb_array(metadata, tags, [end], text, size)"])
@pytest.mark.parametrize("writer", ["import", "command"])
def test_stored_value_of_json_subtype_is_kept(deployment: Deployment, writer: str,
                                              expression: str) -> None:
    script = f"""
        CREATE TABLE t(metadata, tags, end, text, size, rank, key AS ({expression}) STORED);
        INSERT INTO t VALUES ('{{}}', json_array('a', 'b'), json_array('c'), 1, 2, 3);
        CREATE TABLE expected AS SELECT key FROM t; CREATE INDEX i ON t(key)"""
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    if writer == "import":
        path = deployment.work_directory / "acme.db"
        deployment.run_python(f"sqlite3.connect('{path}').executescript({script!r})")
        deployment.run_command("import", path, "acme")
    else:
        deployment.create_database("acme", script)
    # A transaction that creates a computed index and reads a temporary table clears the version.
    deployment.run_python("""connect("acme").executescript(
        "CREATE TEMP TABLE staged AS SELECT 1 AS a; BEGIN; CREATE TABLE events AS "
        "SELECT * FROM staged; CREATE INDEX j ON events(round(a)); COMMIT")""")
    assert deployment.run_sql("acme", """DELETE FROM events;
        SELECT count(*) FROM t NATURAL JOIN expected""") == "1"


@pytest.mark.parametrize("setup_sql", [
    "PRAGMA quick_check", "ALTER TABLE events RENAME id TO event_id", "CREATE TEMP TABLE staged(a)",
    "ATTACH ':memory:' AS scratch"], ids=["quick_check", "rename", "temporary_table", "memory"])
@run_in_host_process
def test_unindexed_database_keeps_index_version(deployment: Deployment, setup_sql: str) -> None:
    """A commit that clears the version also discards the page cache, which restarts a backup."""
    connection = open_database("acme")
    connection.executescript(f"{SCRIPT}; CREATE TABLE events(id); {setup_sql}")
    remaining_counts = []

    def insert_row(status: int, remaining_count: int, page_count: int) -> None:
        assert remaining_count not in remaining_counts
        remaining_counts.append(remaining_count)
        connection.executescript("BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL); COMMIT")

    connection.backup(sqlite3.connect(":memory:"), pages=1, progress=insert_row)


@pytest.mark.parametrize("begins_early", [False, True])
def test_entries_of_dropped_temporary_table_are_checked(deployment: Deployment,
                                                        begins_early: bool) -> None:
    path = deployment.create_file("source.db", f"PRAGMA journal_mode=WAL; {SCRIPT}")
    deployment.create_database("acme", f"{SCHEMA} CREATE TABLE events(id)")
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    begin_sql = "BEGIN IMMEDIATE; INSERT INTO events VALUES (1);"
    copy_sql = SCHEMA.replace("TABLE", "TEMP TABLE") + "INSERT INTO temp.t SELECT * FROM source.t;"
    script = f"""PRAGMA quick_check; {begin_sql} COMMIT; ATTACH '{path}' AS source;
        {begin_sql + copy_sql if begins_early else copy_sql + 'DETACH source;' + begin_sql}
        INSERT INTO main.t SELECT * FROM temp.t; DROP TABLE temp.t; COMMIT"""
    deployment.run_python(f"connect('acme').executescript({script!r})")
    assert deployment.run_sql("acme", QUERY) == "2.675"


@pytest.mark.parametrize("has_bundled_sqlite", [False, True])
def test_schema_change_of_attached_file_crashes_host(deployment: Deployment,
                                                     has_bundled_sqlite: bool) -> None:
    if has_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    path = deployment.create_file("local.db", "PRAGMA journal_mode=WAL; CREATE TABLE settings(a)")
    deployment.run_python(f"""
        connection, other = connect("acme"), sqlite3.connect("{path}", isolation_level=None)
        connection.executescript('''{SCHEMA} ATTACH '{path}' AS local;
            CREATE TEMP TABLE audit(id INTEGER, note TEXT) STRICT;
            CREATE TEMP TRIGGER log_insert AFTER INSERT ON main.t
            BEGIN INSERT INTO audit VALUES (new.rowid, 'inserted'); END''')
        for index in range(20):
            other.execute(f"CREATE TABLE added_{{index}}(a, b, c)")
            for sql in "BEGIN IMMEDIATE", "INSERT INTO t VALUES (NULL)", "COMMIT":
                connection.execute(sql)""")
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == "20"


@pytest.mark.parametrize("schema_name", ["source", "temp"])
def test_copied_stored_value_is_checked(deployment: Deployment, schema_name: str) -> None:
    table_sql = "TABLE t(id INTEGER PRIMARY KEY, net REAL, total REAL AS (round(net, 2)) STORED);"
    path = deployment.create_file(
        "source.db", f"PRAGMA journal_mode=WAL; CREATE {table_sql} INSERT INTO t VALUES (1, 2.675)")
    deployment.create_database(
        "acme", f"CREATE {table_sql} CREATE INDEX i ON t(total); CREATE TABLE events(id)")
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    copy_sql = f"CREATE TEMP {table_sql} INSERT INTO temp.t SELECT * FROM source.t; DETACH source;"
    script = f"""ATTACH '{path}' AS source; {copy_sql if schema_name == "temp" else ""}
        BEGIN IMMEDIATE; INSERT INTO events VALUES (1); CREATE INDEX {schema_name}.i ON t(total);
        INSERT INTO main.t SELECT * FROM {schema_name}.t; COMMIT"""
    deployment.run_python(f"connect('acme').executescript({script!r})")
    assert deployment.run_sql("acme", """ALTER TABLE t ADD note; UPDATE t SET note = 2;
        SELECT count(*) FROM t WHERE total = 2.67; PRAGMA integrity_check""") == "1\nok"


@pytest.mark.parametrize("setup_sql, first_sql", [
    ("ATTACH 'file:other?vfs=coldpage&mode=ro' AS other", ""),
    ("ATTACH '{directory}/local.db' AS local; PRAGMA local.journal_mode=WAL", ""),
    ("CREATE TEMP TABLE staged(a UNIQUE)", ""),
    ("PRAGMA quick_check", "CREATE TABLE events(id);")],
    ids=["coldpage", "file", "index", "schema_change"])
def test_locked_database_clears_index_version(deployment: Deployment, setup_sql: str,
                                              first_sql: str) -> None:
    """A check of the index calls the host's function for each row."""
    deployment.create_database("other", "CREATE TABLE settings(a)")
    script = f"{SCRIPT}; {setup_sql.format(directory=deployment.work_directory)}"
    assert deployment.run_python(f"""
        connection, arguments = connect("acme"), []
        connection.create_function(
            "round", 2, lambda value, _: arguments.append(value) or value, deterministic=True)
        connection.executescript({script!r})
        connection.executescript("BEGIN IMMEDIATE; {first_sql} INSERT INTO t VALUES (1); COMMIT")
        arguments.clear()
        connection.execute("INSERT INTO t VALUES (2)")
        print(2.675 in arguments)""").stdout == "False\n"


FAILING_ALLOCATOR_SOURCE = r"""
#include <assert.h>
#include <sqlite3.h>

static sqlite3_mem_methods default_methods;
static int remaining_count = -1;

static void* AllocateMemory(int size) {
  return remaining_count >= 0 && remaining_count-- == 0 ? 0 : default_methods.xMalloc(size);
}

static int IgnoreTrace(unsigned event, void* context, void* statement, void* sql) { return 0; }

int main(int argument_count, char** arguments) {
  sqlite3_config(SQLITE_CONFIG_GETMALLOC, &default_methods);
  sqlite3_mem_methods methods = default_methods;
  methods.xMalloc = AllocateMemory;
  sqlite3_config(SQLITE_CONFIG_MALLOC, &methods);
  sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0);
  sqlite3* connection;
  sqlite3_open(":memory:", &connection);
  sqlite3_enable_load_extension(connection, 1);
  assert(sqlite3_load_extension(connection, arguments[1], 0, 0) == SQLITE_OK);
  sqlite3_open_v2("acme", &connection, SQLITE_OPEN_READWRITE, "coldpage");
  if (argument_count > 2) sqlite3_trace_v2(connection, SQLITE_TRACE_STMT, IgnoreTrace, 0);
  for (int index = 0, is_complete = 0; !is_complete; ++index) {
    assert(sqlite3_exec(connection, "PRAGMA quick_check; BEGIN IMMEDIATE", 0, 0, 0) == SQLITE_OK);
    remaining_count = index;
    const int code = sqlite3_exec(connection, "INSERT INTO t VALUES (NULL)", 0, 0, 0);
    is_complete = remaining_count >= 0;
    remaining_count = -1;
    assert(!is_complete || code == SQLITE_OK);
    sqlite3_exec(connection, is_complete ? "COMMIT" : "ROLLBACK", 0, 0, 0);
  }
}
"""


@pytest.mark.parametrize("host", ["system", "bundled", "traced"])
def test_failed_allocation_in_page_change_crashes_host(deployment: Deployment, host: str) -> None:
    path = deployment.work_directory / "host"
    deployment.run_process(["cc", "-xc", "-", "-o", path, "-lsqlite3"], FAILING_ALLOCATOR_SOURCE)
    if host == "bundled":
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.run_python(f"connect('acme').executescript({SCHEMA!r})")
    # With these settings, glibc overwrites freed memory.
    deployment.environment["GLIBC_TUNABLES"] = "glibc.malloc.tcache_count=0:glibc.malloc.perturb=85"
    deployment.run_process([path, deployment.extension, *([host] if host == "traced" else [])])
    assert deployment.run_sql("acme", "SELECT count(*) FROM t; PRAGMA integrity_check") == "1\nok"


@pytest.mark.slow
def test_failed_allocation_fails_saved_commit(deployment: Deployment) -> None:
    source = "#include <stdio.h>" + FAILING_ALLOCATOR_SOURCE.split("  for (")[0] + """
      int commit_count = 0;
      for (int index = 0, is_complete = 0; !is_complete; ++index) {
        const char* sql = "PRAGMA temp.user_version; BEGIN IMMEDIATE; INSERT INTO t VALUES (NULL)";
        assert(sqlite3_exec(connection, sql, 0, 0, 0) == SQLITE_OK);
        remaining_count = index;
        commit_count += sqlite3_exec(connection, "COMMIT", 0, 0, 0) == SQLITE_OK;
        is_complete = remaining_count >= 0;
        remaining_count = -1;
        sqlite3_exec(connection, "ROLLBACK", 0, 0, 0);
      }
      printf("%d", commit_count);
    }"""
    path = deployment.work_directory / "host"
    deployment.run_process(["cc", "-xc", "-", "-o", path, "-lsqlite3"], source)
    deployment.run_python(f"connect('acme').executescript({SCHEMA!r})")
    commit_count = deployment.run_process([path, deployment.extension]).stdout
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == commit_count
