"""Indexes on a built-in function that the application has replaced."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment

needs_old_sqlite = pytest.mark.skipif(
    sqlite3.sqlite_version_info >= (3, 44),
    reason="needs a Python whose SQLite rounds 2.675 to 2.68, as 3.40.1 does")

HOST_PROLOGUE = """
def register_functions(connection):
    connection.create_function("round", 1, round, deterministic=True)
    connection.create_function("lower", 1, str.lower, deterministic=True)
    return connection
"""


@pytest.mark.parametrize("definition", [
    "(trim(name) || round(price, 2))", "(length(name), round(price, 2))", "(trimmed)",
    "(price) WHERE name LIKE 'é%'", "(price) WHERE lower(document ->> 'city') = 'évry'"])
def test_import_keeps_index_of_text_function(deployment: Deployment, definition: str) -> None:
    path = deployment.work_directory / "source.db"
    with closing(sqlite3.connect(path)) as source:
        source.create_function("trim", 1, str.strip, deterministic=True)
        source.create_function("lower", 1, str.lower, deterministic=True)
        source.create_function("length", 1, lambda text: len(text.encode()), deterministic=True)
        source.create_function("like", 2, lambda pattern, text: text.lower()[0] == pattern[0],
                               deterministic=True)
        source.executescript(f"""CREATE TABLE t(name, price, document, trimmed AS (trim(name)));
            CREATE INDEX i ON t{definition};
            INSERT INTO t VALUES ('Été\t', 2.675, json_object('city', 'Évry'))""")
    warnings = deployment.run_command("import", path, "acme").stderr
    assert "function or collation of the application" in warnings and "rebuilt" not in warnings


@needs_old_sqlite
@pytest.mark.parametrize("definition", [
    "(name) WHERE lower(name) = 'café' AND round(price, 2) >= 2.68",
    "(name) WHERE upper(name || total) LIKE '%.3'", "(length(total))",
    "(lower(name) || strftime('%F', 0, 'unixepoch'))",
    "(iif(round(price, 2) >= 2.68, 'élevé', 'bas'))"])
def test_import_rebuilds_version_difference(deployment: Deployment, definition: str) -> None:
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(name TEXT, price, total); CREATE INDEX i ON t{definition};
        INSERT INTO t VALUES ('Café', 2.675, 0.1 + 0.2)""")
    assert "rebuilt index" in deployment.run_command("import", path, "acme").stderr
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("has_bundled_sqlite", [False, True])
@pytest.mark.parametrize("writer", ["import", "command"])
def test_host_checks_index_with_its_function(deployment: Deployment, has_bundled_sqlite: bool,
                                             writer: str) -> None:
    """Python rounds 2.5 to 2, and SQLite to 3."""
    if has_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    script = "CREATE TABLE t(a); CREATE INDEX i ON t(round(a)); INSERT INTO t VALUES (2.5)"
    if writer == "import":
        path = deployment.work_directory / "source.db"
        deployment.run_python(HOST_PROLOGUE + f"register_functions(sqlite3.connect('{path}'))"
                                              f".executescript({script!r})")
        deployment.run_command("import", path, "acme")
    else:
        deployment.create_database("acme", script)
    output = deployment.run_python(HOST_PROLOGUE + """
connection = register_functions(connect("acme"))
for _ in range(2):
    try:
        print(connection.execute("SELECT a FROM t WHERE round(a) = 2").fetchall())
    except sqlite3.Error:
        print("REINDEX" in get_last_error())
        connection.execute("REINDEX i")""").stdout
    assert output == "True\n[(2.5,)]\n"


@pytest.mark.parametrize("script", [
    "CREATE INDEX i ON t(round(a)); INSERT INTO t VALUES (2.5)",
    "INSERT INTO t VALUES (2.5); CREATE INDEX i ON t(round(a))"])
def test_command_checks_index_of_host_with_same_sqlite(deployment: Deployment, script: str) -> None:
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database("acme", "CREATE TABLE t(a)")
    deployment.run_python(
        f"{HOST_PROLOGUE}register_functions(connect('acme')).executescript({script!r})")
    assert deployment.run_sql("acme", "SELECT a FROM t WHERE round(a) = 3") == "2.5"


@pytest.mark.parametrize("has_bundled_sqlite", [False, True])
@pytest.mark.parametrize("instruction_count, call_count", [(10, 100), (1000, 0)])
def test_progress_handler_counts_function_list(deployment: Deployment, has_bundled_sqlite: bool,
                                               instruction_count: int, call_count: int) -> None:
    """The handler allows 1,000 instructions, and the INSERT needs about 20."""
    if has_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database("acme", "CREATE TABLE t(a); CREATE INDEX i ON t(round(a))")
    assert deployment.run_python(HOST_PROLOGUE + f"""
connection = register_functions(connect("acme"))
calls = []
connection.set_progress_handler(lambda: calls.append(1) or len(calls) > {call_count},
                                {instruction_count})
try:
    print(connection.execute("INSERT INTO t VALUES (2.5)").rowcount)
except sqlite3.Error as error:
    print(error)""").stdout == "1\n"
    assert deployment.run_sql("acme", "SELECT a FROM t WHERE round(a) = 3") == "2.5"


AUTHORIZER_PROLOGUE = HOST_PROLOGUE + """
def refuse_pragmas(connection, result=sqlite3.SQLITE_DENY):
    connection.set_authorizer(
        lambda action, *_: result if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK)
    return connection
"""


@pytest.mark.parametrize("has_bundled_sqlite", [False, True])
@pytest.mark.parametrize("result", ["SQLITE_DENY", "SQLITE_IGNORE"])
def test_authorizer_hides_replaced_function(deployment: Deployment, has_bundled_sqlite: bool,
                                            result: str) -> None:
    """Python rounds 2.5 to 2, and SQLite to 3. Each must find the row by its own result."""
    if has_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database("acme", "CREATE TABLE t(a); CREATE INDEX i ON t(round(a))")
    prologue = AUTHORIZER_PROLOGUE + f"""
connection = refuse_pragmas(register_functions(connect("acme")), sqlite3.{result})
"""
    deployment.run_python(prologue + 'connection.execute("INSERT INTO t VALUES (2.5)")')
    assert deployment.run_sql("acme", "SELECT a FROM t WHERE round(a) = 3") == "2.5"
    assert deployment.run_python(prologue + """
print(*connection.execute("SELECT a FROM t WHERE round(a) = 2"))""").stdout == "(2.5,)\n"


def test_authorizer_host_reads_foreign_entries_as_local_file(deployment: Deployment) -> None:
    """The entries are of the built-in function, which this host has replaced."""
    script = "CREATE TABLE t(a); CREATE INDEX i ON t(round(a)); INSERT INTO t VALUES (2.5)"
    deployment.create_database("acme", script)
    path = deployment.create_file("local.db", script)
    assert deployment.run_python(AUTHORIZER_PROLOGUE + f"""
for connection in connect("acme"), sqlite3.connect("{path}"):
    refuse_pragmas(register_functions(connection))
    print(connection.execute("SELECT a FROM t WHERE round(a) = 2").fetchall())
""").stdout == "[]\n[]\n"


def test_authorizer_without_replaced_function_shares_index(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE t(a); CREATE INDEX i ON t(round(a))")
    for value in (1.25, 2.25):
        deployment.run_python(AUTHORIZER_PROLOGUE + f"""
refuse_pragmas(connect("acme")).execute("INSERT INTO t VALUES ({value})")""")
        deployment.run_sql("acme", f"INSERT INTO t VALUES ({value + 10})")
    assert deployment.run_sql("acme", "SELECT count(*) FROM t WHERE round(a) > 0") == "4"
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


def test_authorizer_reader_does_not_scan_after_each_commit(deployment: Deployment) -> None:
    """A check of the index takes more CPU time than a scan of its table."""
    deployment.create_database("acme", """
        CREATE TABLE t(a); CREATE INDEX i ON t(round(a));
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200000)
        INSERT INTO t SELECT i FROM n""")
    output = deployment.run_python(AUTHORIZER_PROLOGUE + """
import time
writer, reader = connect("acme"), refuse_pragmas(connect("acme"))
def measure_sql(connection, sql):
    start_time = time.thread_time()
    connection.execute(sql).fetchall()
    print(time.thread_time() - start_time)
measure_sql(reader, "SELECT sum(round(a)) FROM t NOT INDEXED")
for _ in range(5):
    writer.executescript("INSERT INTO t VALUES (0)")
    measure_sql(reader, "SELECT a FROM t WHERE round(a) = 1")""").stdout
    scan_seconds, *lookup_seconds = map(float, output.split())
    assert min(lookup_seconds) < scan_seconds / 3


@needs_old_sqlite
def test_authorizer_keeps_rebuild_of_index_without_function(deployment: Deployment) -> None:
    """The host formats the sum with 15 digits, and nodes with 17."""
    deployment.create_database("acme", "CREATE TABLE t(a); CREATE INDEX i ON t(a || '')")
    deployment.run_python(AUTHORIZER_PROLOGUE + """
refuse_pragmas(connect("acme")).execute("INSERT INTO t VALUES (0.1 + 0.2)")""")
    deployment.run_sql("acme", "INSERT INTO t VALUES (1)")
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


def test_host_does_not_check_its_own_index(deployment: Deployment) -> None:
    assert deployment.run_python(HOST_PROLOGUE + """
register_functions(connect("acme")).executescript(
    "CREATE TABLE t(a); CREATE INDEX i ON t(lower(a)); INSERT INTO t VALUES ('É'), ('B')")
connection = connect("acme")
connection.create_function("lower", 1, print, deterministic=True)
print(connection.execute("SELECT rowid FROM t WHERE lower(a) = 'é'").fetchall())
""").stdout == "[(1,)]\n"


@pytest.mark.parametrize("definition, value", [
    ("(lower(json_extract(x, '$.prénom')))", r"""'{"pr\u00e9nom":"Ann"}'"""),
    ("(x) WHERE lower(x ->> 'prénom') = 'ann'", r"""'{"pr\u00e9nom":"Ann"}'"""),
    ("(lower(x ->> '2024'))", """'{"2024":"Ann"}'"""),
    ("(lower(x ->> 'a.b'))", """'{"a":{"b":"Ann"}}'"""),
    ("(iif(round(x, 2) = 2.68, upper('payé'), 'open'))", "2.675"),
    ("(CASE round(x, 2) WHEN 2.68 THEN trim('payé') ELSE 'open' END)", "2.675"),
    ("(replace(x, '', 'a'))", "5"),
    ("(substr(x || ' €', 1, 10))", "0.1 + 0.2")])
def test_index_of_builtin_functions_is_writable(deployment: Deployment, definition: str,
                                                value: str) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE t(x); CREATE INDEX i ON t{definition}; INSERT INTO t VALUES ({value})""")
    deployment.run_sql("acme", f"INSERT INTO t VALUES ({value})")
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"


@pytest.mark.parametrize("column_type", ["TEXT", ""])
@pytest.mark.parametrize("writer", ["node", "host"])
def test_replaced_stored_column_blocks_no_other_table(deployment: Deployment, writer: str,
                                                      column_type: str) -> None:
    script = f"""CREATE TABLE t(name {column_type}, key AS (lower(name)) STORED UNIQUE);
        INSERT INTO t VALUES ('É')"""
    prefix = f"{HOST_PROLOGUE}connection = register_functions(connect('acme'))\n"
    deployment.run_python(f"{prefix}connection.executescript({script!r})")
    if writer == "node":
        deployment.start_node().run_sql("acme", "CREATE TABLE other(a)")
    else:
        deployment.run_python("connect('acme').execute('CREATE TABLE other(a)')")
    assert deployment.run_python(prefix + """print(connection.execute(
        "SELECT count(*) FROM t WHERE key = 'é'").fetchall())""").stdout == "[(1,)]\n"


ROUND_SCRIPT = """CREATE TABLE t(a); CREATE INDEX i ON t(round(a)); INSERT INTO t VALUES (2.5);
    CREATE TABLE other(a)"""


@pytest.mark.parametrize("has_bundled_sqlite", [False, True])
@pytest.mark.parametrize("writer", ["host", "import"])
def test_node_keeps_index_of_replaced_round(deployment: Deployment, writer: str,
                                            has_bundled_sqlite: bool) -> None:
    """Python rounds 2.5 to 2, and SQLite to 3."""
    if has_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    path = deployment.work_directory / "source.db"
    opener = "connect('acme')" if writer == "host" else f"sqlite3.connect('{path}')"
    deployment.run_python(
        f"{HOST_PROLOGUE}register_functions({opener}).executescript({ROUND_SCRIPT!r})")
    if writer == "import":
        assert "REINDEX" in deployment.run_command("import", path, "acme", "--keep-indexes").stderr
    node = deployment.start_node()
    query = "SELECT count(*) FROM t WHERE round(a) = round(2.5)"
    for row_count in 1, 2:
        assert node.run_sql("acme", query) == [(row_count,)]
        node.run_sql("acme", f"CREATE TABLE added_{row_count}(a)")
        assert "REINDEX" in str(node.send_sql("acme", "INSERT INTO t VALUES (1)").error)
        client = node.connect("acme")
        client.send({"type": "sequence", "sql": "BEGIN; SELECT * FROM other"}, keeps_open=True)
        client.execute_script("INSERT INTO other VALUES (1); COMMIT")
        assert deployment.run_sql("acme", query) == str(row_count)
        assert deployment.run_python(HOST_PROLOGUE + f"""
connection = register_functions(connect("acme"))
print(connection.execute("{query}").fetchone()[0])
connection.execute("INSERT INTO t VALUES (2.5)")""").stdout == f"{row_count}\n"
    node.run_sql("acme", "REINDEX i")
    assert node.run_sql("acme", "INSERT INTO t VALUES (2.5)", query) == [(4,)]


@pytest.mark.parametrize("has_first_option", [True, False], ids=["import", "unchanged_file"])
def test_update_remembers_keep_indexes(deployment: Deployment, has_first_option: bool) -> None:
    path = deployment.work_directory / "source.db"

    def write_file(script: str) -> None:
        deployment.run_python(HOST_PROLOGUE + f"""
register_functions(sqlite3.connect('{path}')).executescript({script!r})""")

    def count_rows_in_host() -> int:
        return int(deployment.run_python(HOST_PROLOGUE + """
print(register_functions(connect("acme")).execute(
    "SELECT count(*) FROM t WHERE round(a) = 2").fetchone()[0])""").stdout)

    write_file(ROUND_SCRIPT)
    if has_first_option:
        deployment.run_command("import", path, "acme", "--keep-indexes")
    else:
        assert "rebuilt" in deployment.run_command("import", path, "acme").stderr
        deployment.run_command("import", path, "acme", "--update", "--keep-indexes")
    assert count_rows_in_host() == 1
    for row_count in 2, 3:
        write_file("INSERT INTO t VALUES (2.5)")
        assert "rebuilt" not in deployment.run_command("import", path, "acme", "--update").stderr
        assert count_rows_in_host() == row_count
    assert "rebuilt" in deployment.run_command("import", path, "acme", "--force").stderr


def test_update_of_replaced_stored_column_is_refused(deployment: Deployment) -> None:
    script = """CREATE TABLE t(name TEXT, price, label AS (lower(name) || price) STORED UNIQUE, a);
        INSERT INTO t VALUES ('Été', 1.5, 1)"""
    deployment.run_python(
        f"{HOST_PROLOGUE}register_functions(connect('acme')).executescript({script!r})")
    assert "STORED" in deployment.try_command("sql", "acme", "UPDATE t SET a = 2").stderr
    assert deployment.run_sql("acme", "SELECT a FROM t WHERE label = 'été1.5'") == "1"


TEXT_INDEX_SCRIPT = """CREATE TABLE t(name TEXT); CREATE INDEX i ON t(lower(name));
    INSERT INTO t VALUES ('É')"""
TEXT_INDEX_QUERY = "SELECT count(*) FROM t WHERE lower(name) = lower('É')"


def test_text_index_runs_no_pragma_in_host(deployment: Deployment) -> None:
    """The host's authorizer and progress handler would apply to that pragma."""
    assert deployment.run_python(HOST_PROLOGUE + f"""
register_functions(connect("acme")).executescript({TEXT_INDEX_SCRIPT!r})
connection = register_functions(connect("acme"))
actions = []
connection.set_authorizer(lambda action, *_: actions.append(action) or sqlite3.SQLITE_OK)
connection.execute("INSERT INTO t VALUES ('a')")
print(connection.execute("{TEXT_INDEX_QUERY}").fetchall(), sqlite3.SQLITE_PRAGMA in actions)
""").stdout == "[(1,)] False\n"


def test_write_beside_replaced_text_function_scans_no_table(deployment: Deployment) -> None:
    path = deployment.work_directory / "source.db"
    script = """CREATE TABLE t(name TEXT, key TEXT AS (lower(name)) STORED UNIQUE);
        CREATE TABLE other(a); INSERT INTO t VALUES ('É')"""
    deployment.run_python(
        f"{HOST_PROLOGUE}register_functions(sqlite3.connect('{path}')).executescript({script!r})")
    deployment.run_command("import", path, "acme")
    assert deployment.run_python("""
arguments = []
connection = connect("acme")
connection.create_function("lower", 1, arguments.append, deterministic=True)
connection.execute("INSERT INTO other VALUES (1)")
print(arguments)""").stdout == "[]\n"


@pytest.mark.parametrize("has_bundled_sqlite", [False, True])
def test_opcode_limit_fails_saved_commit(deployment: Deployment, has_bundled_sqlite: bool) -> None:
    if has_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database("acme", "CREATE TABLE t(a); CREATE INDEX i ON t(round(a))")
    deployment.run_python(HOST_PROLOGUE + """
connection = register_functions(connect("acme"))
connection.setlimit(sqlite3.SQLITE_LIMIT_VDBE_OP, 1000)
connection.execute("INSERT INTO t VALUES (2.5)")
assert connection.getlimit(sqlite3.SQLITE_LIMIT_VDBE_OP) == 1000""")
    assert deployment.run_sql("acme", "SELECT a FROM t WHERE round(a) = 3") == "2.5"


def test_attached_lookups_repeat_function_list(deployment: Deployment) -> None:
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database(
        "acme", "CREATE TABLE t AS SELECT 2.5 AS a; CREATE INDEX i ON t(round(a))")
    assert deployment.run_python(HOST_PROLOGUE + """
connection = sqlite3.connect(":memory:", uri=True, isolation_level=None)
connection.execute("ATTACH 'file:acme?vfs=coldpage' AS acme")
names = []
connection.set_authorizer(lambda action, name, *_: names.append(name) or sqlite3.SQLITE_OK)
query = "SELECT a FROM t WHERE round(a) = 2;"
connection.executescript(f"BEGIN; {query * 100} COMMIT")
try:
    register_functions(connection).execute(query)
except sqlite3.Error as error:
    print(error.sqlite_errorname, names.count("function_list") < 10)
""").stdout == "SQLITE_IOERR_READ True\n"


def test_attached_autocommit_lookups_repeat_function_list(deployment: Deployment) -> None:
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database(
        "acme", "CREATE TABLE t AS SELECT 2.5 AS a; CREATE INDEX i ON t(round(a))")
    assert int(deployment.run_python("""
        connection = sqlite3.connect(":memory:", uri=True, isolation_level=None)
        connection.execute("ATTACH 'file:acme?vfs=coldpage' AS acme")
        names = []
        connection.set_authorizer(lambda action, name, *_: names.append(name) or sqlite3.SQLITE_OK)
        connection.executescript("SELECT a FROM t WHERE round(a) = 2;" * 20)
        print(names.count("function_list"))""").stdout) < 10


@pytest.mark.parametrize("begin_sql", ["", "BEGIN"], ids=["autocommit", "transaction"])
@pytest.mark.parametrize("is_attached", [False, True], ids=["main", "attached"])
def test_function_replaced_after_index_read(deployment: Deployment, is_attached: bool,
                                            begin_sql: str) -> None:
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    deployment.create_database(
        "acme", "CREATE TABLE t AS SELECT 7.0 AS a; CREATE INDEX i ON t(round(a))")
    deployment.run_python(f"""
        if {is_attached}:
            connection = sqlite3.connect(":memory:", uri=True, isolation_level=None)
            connection.execute("ATTACH 'file:acme?vfs=coldpage' AS acme")
        else:
            connection = connect("acme")
        connection.executescript("{begin_sql}; SELECT a FROM t WHERE round(a) = 7")
        connection.create_function("round", 1, round, deterministic=True)
        connection.execute("INSERT INTO t VALUES (2.5)")
        connection.commit()""")
    assert deployment.run_sql("acme", """SELECT count(*) FROM t WHERE round(a) = 3;
        PRAGMA integrity_check""") == "1\nok"
