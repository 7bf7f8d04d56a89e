"""Programs with different versions of SQLite share a database without missing rows."""

import http.client
import json
import random
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.hrana import HranaError, make_execute_request
from support.processes import wait_until
from support.programs import Programs, create_sqlite_file

TABLE_SQL = "CREATE TABLE t(id INTEGER PRIMARY KEY, price REAL, note TEXT"
ROWS_SQL = """;
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    INSERT INTO t(id, price) SELECT i, iif(i % 2, i + 1.675, i + 1.0 / 3) FROM n;
    CREATE TABLE log(id);
    CREATE TRIGGER log_update AFTER UPDATE ON t BEGIN INSERT INTO log VALUES (new.id); END;"""
# Gives the effect of another SQLite version with any host.
CHANGE_ROUNDING_SQL = """PRAGMA writable_schema = ON;
    UPDATE sqlite_schema SET sql = replace(sql, 'round(price, 2)', 'round(price, 1)');"""
EXPRESSION_SCHEMA = f"{TABLE_SQL}); CREATE INDEX i ON t(round(price, 2) DESC, note)"

# Each value is a schema, and a condition that selects row 1 after CHANGE_ROUNDING_SQL.
CASES = {
    "expression": (EXPRESSION_SCHEMA, "round(price, 1) = 2.7"),
    "partial": (f"{TABLE_SQL}); CREATE INDEX i ON t(note) WHERE round(price, 2) = 2.7",
                "note IS NULL AND round(price, 1) = 2.7"),
    "virtual": (f"{TABLE_SQL}, g REAL AS (round(price, 2))); CREATE INDEX i ON t(g)", "g = 2.7"),
    "parenthesized_key": (f"{TABLE_SQL}, g AS (round(price, 2)), UNIQUE((g)))", "g = 2.7"),
    "column_named_desc": (
        f"{TABLE_SQL}, desc DEFAULT 'x'); CREATE INDEX i ON t(round(price, 2) || desc)",
        "round(price, 1) || desc = '2.7x'"),
    "shadowed_pragmas": (
        f"{EXPRESSION_SCHEMA}; CREATE TABLE pragma_index_info(name);"
        "CREATE VIEW pragma_index_list AS SELECT 1", "round(price, 1) = 2.7"),
    "without_rowid_utf16": (
        f"PRAGMA encoding = 'UTF-16be'; {TABLE_SQL}) WITHOUT ROWID;"
        "CREATE INDEX i ON t('é' || round(price, 2), price)", "'é' || round(price, 1) = 'é2.7'"),
}
for_each_case = pytest.mark.parametrize("schema, condition", CASES.values(), ids=CASES)
DUPLICATE_KEY_SQL = f"""{TABLE_SQL}); CREATE UNIQUE INDEX i ON t(round(price, 2));
    CREATE INDEX other ON t(-round(price, 2));
    INSERT INTO t(price) VALUES (1.11), (1.12); {CHANGE_ROUNDING_SQL}"""
FTS5_INSERT_SQL = "INSERT INTO notes(rowid, body) VALUES (1000, 'green')"
needs_old_host = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 43),
                                    reason="the host's SQLite agrees with the bundled one")


@pytest.fixture
def programs(build_directory: Path, cluster: Cluster) -> Programs:
    return Programs(build_directory, cluster.environment)


def store_unchecked_database(programs: Programs, directory: Path, script: str) -> None:
    """Stores `tenant` with no index version in its header, as earlier releases did."""
    path = create_sqlite_file(directory / "source.db", script)
    programs.run_python(f"sqlite3.connect('{path}').backup(connect('tenant'))")


def run_in_host(programs: Programs, *statements: str) -> list[str]:
    """Returns the rows or the error's cause for each statement, on one connection."""
    return programs.run_python(f"""
        connection = connect('tenant')
        for sql in {statements!r}:
            try:
                print(connection.execute(sql).fetchall())
            except sqlite3.Error as error:
                print(get_last_error() or error)""").stdout.splitlines()


@for_each_case
def test_import_rebuilds_index(programs: Programs, tmp_path: Path, schema: str,
                               condition: str) -> None:
    path = create_sqlite_file(tmp_path / "source.db", schema + ROWS_SQL + CHANGE_ROUNDING_SQL)
    source_bytes = path.read_bytes()
    assert "rebuilt index" in programs.run_command("import", path, "tenant").stderr
    assert path.read_bytes() == source_bytes
    assert programs.run_sql("tenant", f"""SELECT id FROM t WHERE {condition};
        SELECT count(*) FROM log; UPDATE t SET note = 'x'; PRAGMA integrity_check""") == "1\n0\nok"


@for_each_case
def test_import_keeps_matching_file(programs: Programs, tmp_path: Path, schema: str,
                                    condition: str) -> None:
    path = create_sqlite_file(tmp_path / "source.db",
                              schema + ROWS_SQL + "UPDATE t SET price = id / 4.0")
    assert programs.run_command("import", path, "tenant").stderr == ""
    programs.run_command("export", "tenant", tmp_path / "exported.db")
    assert (tmp_path / "exported.db").read_bytes() == path.read_bytes()
    assert run_in_host(programs, "PRAGMA integrity_check", "DELETE FROM t WHERE id > 9",
                       "INSERT INTO t(id, price) VALUES (0, -1)") == ["[('ok',)]", "[]", "[]"]
    assert programs.run_sql(
        "tenant", f"SELECT count(*) FROM t WHERE {condition}; PRAGMA integrity_check") == "0\nok"


@needs_old_host
@pytest.mark.parametrize("key", ["round(price, 2)", "price || ','", "printf('%.2f', price)",
                                 "json_array(price)", "strftime('%F', id, 'unixepoch')"])
def test_upload_of_older_file(cluster: Cluster, tmp_path: Path, key: str) -> None:
    path = create_sqlite_file(tmp_path / "source.db",
                              f"{TABLE_SQL}); CREATE INDEX i ON t({key}) {ROWS_SQL}")
    node = cluster.start_node()
    assert "rebuilt index" in json.dumps(node.call_admin("PUT", "tenant/file", path.read_bytes()))
    assert node.connect("tenant").execute("PRAGMA integrity_check") == [("ok",)]


def test_import_rebuilds_index_whose_check_does_not_compile(programs: Programs,
                                                            tmp_path: Path) -> None:
    # The check selects one column more than the 2,000 keys, which exceeds SQLite's limit.
    schema = EXPRESSION_SCHEMA.replace(", note)", ", note" * 1999 + ")")
    path = create_sqlite_file(tmp_path / "source.db",
                              f"{schema}; INSERT INTO t(price) VALUES (1.11);{CHANGE_ROUNDING_SQL}")
    assert "rebuilt index" in programs.run_command("import", path, "tenant").stderr
    assert programs.run_sql("tenant", "SELECT id FROM t WHERE round(price, 1) = 1.1") == "1"


def test_import_skips_index_with_application_function(programs: Programs, tmp_path: Path) -> None:
    path = tmp_path / "source.db"
    with closing(sqlite3.connect(path)) as source:
        source.create_function("slug", 1, str, deterministic=True)
        source.executescript(f"""{TABLE_SQL}, g AS (slug(price)) UNIQUE);
            CREATE INDEX i ON t(slug(price)) {ROWS_SQL}""")
    warnings = programs.run_command("import", path, "tenant").stderr
    assert "slug" in warnings and "rebuilt index" not in warnings


def test_import_refuses_duplicate_keys(programs: Programs, tmp_path: Path) -> None:
    path = create_sqlite_file(tmp_path / "source.db", DUPLICATE_KEY_SQL)
    error = programs.run_command("import", path, "tenant", exit_code=1).stderr
    assert 'cannot rebuild index "i"' in error and "UNIQUE constraint failed" in error
    assert "tenant" not in programs.run_command("list").stdout


@for_each_case
def test_node_repairs_stored_database_once(cluster: Cluster, programs: Programs, tmp_path: Path,
                                           schema: str, condition: str) -> None:
    store_unchecked_database(programs, tmp_path, schema + ROWS_SQL + CHANGE_ROUNDING_SQL)
    client = cluster.start_node().connect("tenant")
    version_sql = "SELECT coldpage_version(), count(*) FROM log"
    first_version = client.execute(version_sql)
    assert client.execute(f"SELECT id, total_changes() FROM t WHERE {condition}") == [(1, 0)]
    repaired_version = client.execute(version_sql)
    assert repaired_version != first_version and repaired_version[0][1] == 0
    assert client.execute("PRAGMA integrity_check") == [("ok",)]
    assert client.execute(version_sql) == repaired_version


def test_repair_precedes_interactive_transaction(cluster: Cluster, programs: Programs,
                                                 tmp_path: Path) -> None:
    store_unchecked_database(programs, tmp_path, EXPRESSION_SCHEMA + ROWS_SQL + CHANGE_ROUNDING_SQL)
    client = cluster.start_node().connect("tenant")
    client.send_pipeline([make_execute_request("BEGIN"), make_execute_request("SELECT * FROM log")],
                         keeps_open=True)
    assert client.execute("SELECT id FROM t WHERE round(price, 1) = ?", [2.7]) == [(1,)]


@pytest.mark.parametrize("pragma_sql", ["", "PRAGMA auto_vacuum = FULL;"])
def test_command_reads_mismatched_index_without_commit(programs: Programs, tmp_path: Path,
                                                       pragma_sql: str) -> None:
    store_unchecked_database(programs, tmp_path, f"""{pragma_sql} {EXPRESSION_SCHEMA} {ROWS_SQL}
        UPDATE t SET note = hex(randomblob(1000)); {CHANGE_ROUNDING_SQL}""")
    version = programs.run_sql("tenant", "SELECT coldpage_version()")
    sql = "SELECT id FROM t INDEXED BY i WHERE round(price, 1) = 2.7; PRAGMA integrity_check"
    assert programs.run_sql("tenant", f"BEGIN; {sql}; COMMIT") == "1\nok"
    assert programs.run_sql("tenant", "SELECT coldpage_version()") == version
    assert programs.run_sql("tenant", f"{sql}; PRAGMA user_version = 3; {sql}") == "1\nok\n1\nok"


@pytest.mark.parametrize("transfer", ["import", "backup", "host"])
def test_index_on_replaced_function_stays_usable(cluster: Cluster, programs: Programs,
                                                 tmp_path: Path, transfer: str) -> None:
    registration = "connection.create_function('lower', 1, str.lower, deterministic=True)"
    lookup_sql = "SELECT id FROM t WHERE lower(note ->> 'name') = lower('Émile')"
    path = tmp_path / "source.db"
    programs.run_python(f"""
        connection = connect("tenant") if {transfer == "host"} else sqlite3.connect("{path}")
        {registration}
        connection.executescript('''{TABLE_SQL}); CREATE INDEX i ON t(lower(note ->> 'name'));
            INSERT INTO t(note) VALUES (json_object('name', 'Émile'))''')
        if {transfer == "backup"}:
            connection.backup(connect("tenant"))""")
    if transfer == "import":
        assert 'index "i" has other' in programs.run_command("import", path, "tenant").stderr
    client = cluster.start_node().connect("tenant")
    with pytest.raises(HranaError, match="function or collation of the application"):
        client.execute(lookup_sql)
    assert programs.run_python(f"""
        connection = connect("tenant")
        {registration}
        print(connection.execute("{lookup_sql}").fetchall())""").stdout == "[(1,)]\n"
    client.execute("REINDEX i")
    assert client.execute(lookup_sql) == [(1,)]


@pytest.mark.parametrize("key", ["slug(id)", "note COLLATE folded", "note = 'a' COLLATE folded"])
def test_computable_keys_of_application_index_are_checked(programs: Programs, tmp_path: Path,
                                                          key: str) -> None:
    path = tmp_path / "source.db"
    with closing(sqlite3.connect(path)) as source:
        source.create_function("slug", 1, str, deterministic=True)
        source.create_collation("folded", lambda left, right: 0)
        source.executescript(f"""{TABLE_SQL}); CREATE INDEX i ON t(round(price, 2), {key});
            INSERT INTO t VALUES (1, 1.11, 'A'); {CHANGE_ROUNDING_SQL}""")
    assert 'index "i" has other entries' in programs.run_command("import", path, "tenant").stderr
    programs.run_command("sql", "tenant",
                         "SELECT id FROM t INDEXED BY i WHERE round(price, 1) = 1.1", exit_code=1)


@needs_old_host
@pytest.mark.parametrize("column_type, key", [
    ("INTEGER DEFAULT 0xFFFFFFFF", "color"), ("TEXT DEFAULT false", "color"),
    ("TEXT DEFAULT 03000000000", "color"), ("TEXT", "substr(name, 2, 3000000000)")])
def test_import_checks_defaults_and_long_integers(programs: Programs, tmp_path: Path,
                                                  column_type: str, key: str) -> None:
    path = create_sqlite_file(tmp_path / "source.db", f"""
        CREATE TABLE tags(name TEXT); INSERT INTO tags VALUES ('urgent');
        ALTER TABLE tags ADD color {column_type}; CREATE INDEX i ON tags({key})""")
    programs.run_command("import", path, "tenant")
    assert programs.run_sql("tenant", f"""SELECT count(*) FROM tags INDEXED BY i
        WHERE {key} = (SELECT {key} FROM tags NOT INDEXED)""") == "1"


def test_repair_continues_after_disconnect(cluster: Cluster, programs: Programs,
                                           tmp_path: Path) -> None:
    slow_schema = EXPRESSION_SCHEMA.replace(", note)", ", length(hex(zeroblob(200000 + id))))")
    store_unchecked_database(programs, tmp_path, slow_schema + ROWS_SQL + CHANGE_ROUNDING_SQL)
    node = cluster.start_node()
    body = json.dumps({"requests": [make_execute_request("PRAGMA integrity_check")]})
    with closing(http.client.HTTPConnection(node.url.removeprefix("http://"))) as connection:
        connection.request("POST", "/db/tenant/v3/pipeline", body)
        wait_until(lambda: node.read_metric("coldpage_cold_loads_total") > 0)
    wait_until(lambda: node.read_metric("coldpage_saved_commits_total") == 1)


def test_past_version_is_refused_and_current_one_repaired(programs: Programs,
                                                          tmp_path: Path) -> None:
    store_unchecked_database(programs, tmp_path, EXPRESSION_SCHEMA + ROWS_SQL + CHANGE_ROUNDING_SQL)
    programs.run_command("snapshot", "tenant", "before")
    sql = "SELECT id FROM t {} WHERE round(price, 1) = 2.7"
    assert programs.run_sql("tenant", sql.format("")) == "1"
    arguments = ("sql", "tenant", "--at", "before")
    assert 'index "i"' in programs.run_command(*arguments, sql.format(""), exit_code=1).stderr
    assert programs.run_command(*arguments, sql.format("NOT INDEXED")).stdout == "1\n"


def test_node_refuses_only_index_with_duplicate_keys(cluster: Cluster, programs: Programs,
                                                     tmp_path: Path) -> None:
    store_unchecked_database(programs, tmp_path, DUPLICATE_KEY_SQL)
    client = cluster.start_node().connect("tenant")
    for sql in ["SELECT id FROM t WHERE round(price, 1) = 1.1", "INSERT INTO t(price) VALUES (1)"]:
        with pytest.raises(HranaError, match="UNIQUE constraint failed"):
            client.execute(sql)
    assert client.execute("SELECT id FROM t WHERE -round(price, 1) = -1.1") == [(1,), (2,)]
    client.execute("DROP INDEX i")
    assert client.execute("PRAGMA integrity_check") == [("ok",)]


def test_host_refuses_mismatched_index_until_reindex(programs: Programs, tmp_path: Path) -> None:
    store_unchecked_database(programs, tmp_path, DUPLICATE_KEY_SQL)
    lookup_sql = "SELECT id FROM t WHERE round(price, 1) = 1.1"
    results = run_in_host(programs, lookup_sql, "INSERT INTO t(price) VALUES (5)", "REINDEX i",
                          lookup_sql, "REINDEX other",
                          "SELECT id FROM t WHERE -round(price, 1) < 0")
    assert all('index "i" has other entries' in results[index] for index in (0, 1, 3))
    assert results[4:] == ["[]", "[(1,), (2,)]"]


@needs_old_host
def test_node_finds_row_of_older_host(cluster: Cluster, programs: Programs) -> None:
    node = cluster.start_node()
    node.create_database("tenant")
    client = node.connect("tenant")
    client.execute_script(EXPRESSION_SCHEMA)
    lookup_sql = "SELECT id FROM t WHERE round(price, 2) = round(2.675, 2)"
    assert run_in_host(programs, "INSERT INTO t(price) VALUES (2.675)", lookup_sql)[1] == "[(1,)]"
    assert client.execute(lookup_sql) == [(1,)]
    for result in run_in_host(programs, lookup_sql, "UPDATE t SET note = 'x'"):
        assert "has other entries" in result
    assert client.execute("PRAGMA integrity_check") == [("ok",)]


@pytest.mark.parametrize("is_imported", [False, True])
def test_cold_query_does_not_scan(cluster: Cluster, programs: Programs, tmp_path: Path,
                                  is_imported: bool) -> None:
    script = (EXPRESSION_SCHEMA.replace(", note)", ")") + ROWS_SQL
              + "UPDATE t SET price = id, note = hex(randomblob(1000))")

    def get_received_bytes(sql: str) -> float:
        node = cluster.start_node("--no-learning", "--no-hydration")
        assert node.connect("tenant").execute(sql) == [(7,)]
        received_bytes = node.read_metric("coldpage_store_received_bytes_total")
        node.terminate()
        return received_bytes

    lookup_sql = "SELECT id FROM t WHERE round(price, 2) = 7"
    if is_imported:
        programs.run_command("import", create_sqlite_file(tmp_path / "source.db", script), "tenant")
    else:
        store_unchecked_database(programs, tmp_path, script)
        assert get_received_bytes("SELECT id FROM t WHERE id = 7") < 500_000
        assert get_received_bytes(lookup_sql) > 2_000_000
    assert get_received_bytes(lookup_sql) < 500_000


def make_replacements(generator: random.Random) -> list[str]:
    return [f"REPLACE INTO notes(rowid, body) VALUES ({generator.randrange(100)}, "
            f"'{generator.choice(['red', 'blue'])} {generator.getrandbits(48)}')"
            for _ in range(23)]


def make_unflagged_replacement_sql(options: str = "") -> str:
    """Gives the index entries of a merge by SQLite 3.44 with any version, by a repeated rowid."""
    return f"""CREATE VIRTUAL TABLE notes USING fts5(body, content = ''{options});
        CREATE TABLE other(a); INSERT INTO notes(notes, rank) VALUES ('pgsz', 64);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200)
        INSERT INTO notes(rowid, body) SELECT i, 'read red' FROM n;
        INSERT INTO notes(rowid, body) VALUES (150, 'red');"""


def assert_host_refuses_fts5_write(programs: Programs) -> None:
    results = run_in_host(programs, "INSERT INTO other VALUES (2)", "VACUUM", FTS5_INSERT_SQL,
                          "SELECT count(*) FROM notes('green')")
    assert 'can corrupt FTS5 table "notes"' in results.pop(2)
    assert results == ["[]", "[]", "[(0,)]"]


@needs_old_host
@pytest.mark.parametrize("detail", ["full", "column", "'none'"])
def test_optimize_ends_fts5_refusal(programs: Programs, detail: str) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", make_unflagged_replacement_sql(f", detail = {detail}"))
    assert_host_refuses_fts5_write(programs)
    programs.run_sql("tenant", "INSERT INTO notes(notes) VALUES ('optimize')")
    assert run_in_host(programs, FTS5_INSERT_SQL) == ["[]"]


@needs_old_host
@pytest.mark.parametrize("method", ["backup", "overwrite", "vacuum_into", "export"])
def test_copy_keeps_fts5_refusal(programs: Programs, tmp_path: Path, method: str) -> None:
    programs.run_command("create", "source")
    programs.run_sql("source", make_unflagged_replacement_sql())
    if method == "overwrite":
        run_in_host(programs, "CREATE TABLE other(a)")
    if method == "export":
        path = tmp_path / "exported.db"
        # An export optimizes the table, unless the database is an unchanged import.
        programs.run_python(f"connect('source').backup(sqlite3.connect('{tmp_path}/source.db'))")
        programs.run_command("import", tmp_path / "source.db", "imported")
        programs.run_command("export", "imported", path)
        with closing(sqlite3.connect(path)) as connection:
            connection.executescript("INSERT INTO other VALUES (1); VACUUM")
        programs.run_command("import", path, "tenant")
    elif method == "vacuum_into":
        programs.run_python(
            "connect('source').execute('VACUUM INTO ?', ['file:tenant?vfs=coldpage'])")
    else:
        programs.run_python("connect('source').backup(connect('tenant'))")
    assert_host_refuses_fts5_write(programs)


@needs_old_host
def test_fts5_write_after_node(cluster: Cluster, programs: Programs) -> None:
    client = cluster.start_node().create_items_database("tenant")
    client.execute_script("""CREATE VIRTUAL TABLE notes USING fts5(body); CREATE TABLE other(a);
        INSERT INTO notes VALUES (replace(hex(zeroblob(20000)), '0', 'red '));
        INSERT INTO notes(rowid, body) VALUES (0, 'blue');
        INSERT INTO notes(notes) VALUES ('optimize')""")
    assert run_in_host(programs, "DELETE FROM notes WHERE rowid = 1") == ["[]"]
    # These reuse rowid 1. FTS5 merges the 16 small segments, but not the large optimized one.
    client.execute_script("INSERT INTO notes VALUES ('red');" * 17)
    assert_host_refuses_fts5_write(programs)
    assert programs.run_sql("tenant", "PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("detail", ["full", "column", "none"])
@pytest.mark.parametrize("command_sql", ["SELECT 1", "CREATE TABLE other(a); VACUUM",
                                         "INSERT INTO notes VALUES ('red')"])
def test_host_writes_fts5_table_of_its_own_file(programs: Programs, tmp_path: Path, detail: str,
                                                command_sql: str) -> None:
    generator = random.Random(2)
    statements = [sql.replace("red", "red " * 100)
                  for _ in range(30) for sql in make_replacements(generator)]
    path = create_sqlite_file(tmp_path / "source.db", ";".join([
        "PRAGMA synchronous = OFF",
        f"CREATE VIRTUAL TABLE notes USING fts5(body, prefix = 2, detail = {detail})",
        "INSERT INTO notes(notes, rank) VALUES ('pgsz', 64)", *statements]))
    programs.run_command("import", path, "tenant")
    programs.run_sql("tenant", command_sql)
    assert set(run_in_host(programs, *make_replacements(generator))) == {"[]"}
    assert programs.run_sql("tenant", "PRAGMA integrity_check") == "ok"


def test_export_names_version_dependent_indexes(programs: Programs, tmp_path: Path) -> None:
    path = create_sqlite_file(tmp_path / "source.db",
                              make_unflagged_replacement_sql() + EXPRESSION_SCHEMA)
    programs.run_command("import", path, "tenant")
    programs.create_database("plain", "CREATE VIRTUAL TABLE notes USING fts5(body)")
    warnings = programs.run_command("export", "--all", tmp_path / "exported").stderr
    assert 'index "i"' in warnings and 'FTS5 table "notes"' in warnings and "plain" not in warnings


@needs_old_host
@pytest.mark.parametrize("module", ["fts4", "fts5"])
@pytest.mark.parametrize("max_id, option", [(2, "--rebuild-full-text"), (1, "--keep-full-text")])
def test_import_needs_choice_for_full_text_index(programs: Programs, tmp_path: Path, module: str,
                                                 max_id: int, option: str) -> None:
    path = create_sqlite_file(tmp_path / "source.db", f"""{TABLE_SQL});
        CREATE VIRTUAL TABLE search USING {module}(price, note, content='t');
        INSERT INTO t VALUES (1, 0.1 + 0.2, 'red'), (2, 5, 'red');
        INSERT INTO search(rowid, price, note) SELECT * FROM t WHERE id <= {max_id}""")
    assert option in programs.run_command("import", path, "tenant", exit_code=1).stderr
    programs.run_command("import", path, "tenant", option, "search")
    count_sql = "SELECT count(*) FROM search WHERE search MATCH 'red'"
    assert programs.run_sql("tenant", count_sql) == str(max_id)
