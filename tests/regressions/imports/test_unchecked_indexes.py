"""Computed indexes and columns of another SQLite version, in copies, migrations and reads."""

import sqlite3

import pytest

from support.deployment import Deployment
from support.full_text import import_full_text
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


def test_virtual_column_breaks_full_text(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", """
        CREATE TABLE t(net REAL, total REAL AS (round(net, 2)) UNIQUE);
        INSERT INTO t VALUES (2.675), (7.5);
        CREATE VIRTUAL TABLE f USING fts5(total, content=t); INSERT INTO f(f) VALUES ('rebuild');
        CREATE VIRTUAL TABLE partial USING fts5(total, content=t);
        INSERT INTO partial(rowid, total) VALUES (2, 7.5)""")
    deployment.run_command("import", path, "acme", "--rebuild-full-text", "f",
                           "--keep-full-text", "partial")
    assert deployment.run_sql("acme", """SELECT count(*) FROM f('67'); SELECT count(*) FROM f('68');
        SELECT count(*) FROM partial('2')""") == "1\n0\n0"


@pytest.mark.parametrize("column_type", ["", "BLOB"])
def test_text_comparison_index_unchecked(deployment: Deployment, column_type: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, expected TEXT, actual {column_type});
        CREATE INDEX i ON t(id) WHERE expected <> coalesce(actual, '');
        INSERT INTO t VALUES (1, '0.3', 0.1 + 0.2)""")
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


def test_import_checks_rounding_in_nested_view(deployment: Deployment) -> None:
    import_full_text(deployment, """
        CREATE TABLE t(id INTEGER PRIMARY KEY, net); INSERT INTO t VALUES (1, 2.675);
        CREATE VIEW inner_view AS SELECT id, printf('%.2f', net) AS total FROM t;
        CREATE VIEW outer_view AS SELECT * FROM inner_view;
        CREATE VIRTUAL TABLE f USING fts5(total, content=outer_view, content_rowid=id);
        INSERT INTO f(f) VALUES ('rebuild')""", "rebuild")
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
