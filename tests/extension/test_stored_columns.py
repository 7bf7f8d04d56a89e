"""Coldpage changes no STORED value, and saves no commit that leaves the index of one outdated."""

import random
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.node_limits import make_series

pytestmark = pytest.mark.skipif(
    sqlite3.sqlite_version_info >= (3, 44),
    reason="needs a Python whose SQLite rounds 2.675 to 2.68, as 3.40.1 does")

REMEDY = "assign one too"
TOTAL = "total AS (round(net, 2)) STORED"
SCHEMA = f"CREATE TABLE t(id INTEGER PRIMARY KEY, note, net, {TOTAL}); CREATE INDEX i ON t(total);"
STALE_SCRIPT = SCHEMA + "INSERT INTO t VALUES (1, 0, 2.675);"
STATE_SQL = "SELECT note, total FROM t NOT INDEXED; PRAGMA integrity_check"


def use_bundled_sqlite(deployment: Deployment) -> None:
    deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)


def run_in_host(deployment: Deployment, *scripts: str) -> list[str]:
    """Returns "ok" or the error of each script, on one connection."""
    return deployment.run_python(f"""
        connection = connect("acme")
        for script in {scripts!r}:
            try:
                connection.executescript(script)
                print("ok")
            except sqlite3.Error as error:
                print(error.sqlite_errorname, get_last_error())
                connection.rollback()""").stdout.splitlines()


@pytest.mark.parametrize("source", ["import", "host", "backup"])
@pytest.mark.parametrize("writer", ["node", "command", "host"])
def test_update_of_stale_row_needs_its_input(deployment: Deployment, source: str,
                                             writer: str) -> None:
    path = deployment.create_file("source.db", STALE_SCRIPT)
    if source == "import":
        warning = deployment.run_command("import", path, "acme").stderr
        assert 'STORED column "total" of table "t"' in warning and REMEDY in warning
    elif source == "host":
        assert run_in_host(deployment, STALE_SCRIPT) == ["ok"]
    else:
        deployment.run_python(f"sqlite3.connect('{path}').backup(connect('acme'))")
    use_bundled_sqlite(deployment)
    node = deployment.start_node() if writer == "node" else None

    def get_error(sql: str) -> str:
        if node:
            return str(node.send_sql("acme", sql).error or "")
        if writer == "command":
            return deployment.try_command("sql", "acme", sql).stderr
        return run_in_host(deployment, sql)[0].removeprefix("ok")

    assert not get_error("CREATE TABLE other(a)")
    error = get_error("UPDATE t SET note = 1")
    assert 'index "i"' in error and REMEDY in error
    assert deployment.run_sql("acme", STATE_SQL) == "0|2.68\nok"
    assert not get_error("UPDATE t SET note = 1, net = net")
    assert deployment.run_sql("acme", STATE_SQL) == "1|2.67\nok"


def test_older_host_updates_value_of_node(deployment: Deployment) -> None:
    deployment.create_database("acme", STALE_SCRIPT)
    results = run_in_host(deployment, "UPDATE t SET note = 1", "INSERT INTO t VALUES (2, 0, 1)")
    assert REMEDY in results[0] and results[1] == "ok"
    assert deployment.run_sql("acme", STATE_SQL) == "0|2.67\n0|1.0\nok"


@pytest.mark.parametrize("sql", [
    "SELECT * FROM pragma_optimize(-1)", "SELECT * FROM pragma_optimize(0x10000 | 2)",
    "PRAGMA optimize", "VACUUM", "REINDEX", "CREATE INDEX j ON t(total + 1)",
    "ALTER TABLE t RENAME net TO amount", "ALTER TABLE t ADD currency"])
def test_statement_keeps_stale_value(deployment: Deployment, sql: str) -> None:
    assert run_in_host(deployment, STALE_SCRIPT + "CREATE TABLE other(a UNIQUE)") == ["ok"]
    deployment.run_sql("acme", sql)
    assert deployment.run_sql("acme", STATE_SQL) == "0|2.68\nok"


@pytest.mark.parametrize("script", [
    "CREATE INDEX j ON u(total); UPDATE u SET note = 1",
    "DROP TABLE t; ALTER TABLE u RENAME TO t; CREATE INDEX i ON t(total); UPDATE t SET note = 1",
    "DROP INDEX i; CREATE INDEX i ON u(total); UPDATE u SET note = 1",
    "CREATE INDEX j ON u(total); INSERT INTO t SELECT * FROM u; UPDATE t SET note = 1",
    "CREATE INDEX j ON u(total); ALTER TABLE u RENAME TO v; UPDATE v SET note = 1",
    # The row leaves a partial index, and its deletion then skips the entry.
    """CREATE INDEX j ON u(net) WHERE total > 2.675; UPDATE u SET note = 1;
       DELETE FROM u WHERE id = 1"""],
    ids=["new_index", "table_swap", "moved_index", "copied_row", "renamed_table", "deleted_row"])
def test_transaction_indexes_and_updates_stale_row(deployment: Deployment, script: str) -> None:
    deployment.import_database("acme", f"""{SCHEMA}
        CREATE TABLE u(id INTEGER PRIMARY KEY, note, net, {TOTAL});
        INSERT INTO u VALUES (1, 0, 2.675)""")
    assert REMEDY in deployment.run_command("sql", "acme", f"BEGIN; {script}; COMMIT",
                                            exit_code=1).stderr
    assert deployment.run_sql("acme", "SELECT total FROM u; PRAGMA integrity_check") == "2.68\nok"


def test_json_subtype_of_same_version(deployment: Deployment) -> None:
    """An inserted value has a JSON subtype, which the saved row lacks."""
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE t(note, tags, summary AS (json_object('tags', tags)) STORED UNIQUE)""")
    insert_sql, update_sql = "INSERT INTO t VALUES (0, json('[1]'))", "UPDATE t SET note = 1"
    assert REMEDY in str(node.send_sql("acme", "BEGIN", insert_sql, update_sql, "COMMIT").error)
    assert REMEDY in str(node.send_sql("acme", insert_sql, update_sql).error)
    assert node.run_sql("acme", "SELECT note, summary FROM t") == [(0, '{"tags":[1]}')]
    assert node.run_sql("acme", "PRAGMA integrity_check") == [("ok",)]


@pytest.mark.parametrize("writer", ["node", "command"])
def test_missing_entry_error_names_remedy(deployment: Deployment, writer: str) -> None:
    """The DELETE looks up its row in the index that the UPDATE has left outdated."""
    deployment.import_database("acme", STALE_SCRIPT)
    statements = ["BEGIN", "UPDATE t SET note = 1", "DELETE FROM t WHERE id = 1", "COMMIT"]
    error = (deployment.start_node().send_sql("acme", *statements).error if writer == "node"
             else deployment.try_command("sql", "acme", "; ".join(statements)).stderr)
    assert REMEDY in str(error)
    assert deployment.run_sql("acme", STATE_SQL) == "0|2.68\nok"


def test_child_keeps_stored_parent(deployment: Deployment) -> None:
    """SQLite 3.54.1 computes the old key of the second row for the first."""
    deployment.import_database("acme", f"""
        CREATE TABLE t(id INTEGER PRIMARY KEY, note, net, {TOTAL} UNIQUE);
        CREATE TABLE orders(total REFERENCES t(total) ON UPDATE CASCADE);
        INSERT INTO t VALUES (1, 0, 1.015), (2, 0, 1.005); INSERT INTO orders VALUES (1.01)""")
    assert REMEDY in str(deployment.start_node().send_sql("acme", "UPDATE t SET note = 1").error)
    assert deployment.run_sql("acme", "SELECT id FROM orders JOIN t USING (total)") == "2"


def connect_application(path: Path) -> closing[sqlite3.Connection]:
    connection = sqlite3.connect(path)
    for name in "normalize", "lower":
        connection.create_function(name, 1, str.lower, deterministic=True)
    connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
    return closing(connection)


@pytest.mark.parametrize("definition", [
    "); CREATE INDEX j ON t(lower(name), total)", "); CREATE INDEX j ON t(normalize(name), total)",
    ", UNIQUE (name COLLATE reversed, total)) WITHOUT ROWID"],
    ids=["replaced", "function", "collation"])
def test_index_of_application_stays_consistent(deployment: Deployment, definition: str) -> None:
    path = deployment.work_directory / "source.db"
    with connect_application(path) as connection:
        connection.executescript(f"""CREATE TABLE t(id PRIMARY KEY, note, net, name TEXT,
            {TOTAL}{definition}; INSERT INTO t VALUES (1, 0, 2.675, char(196))""")
    deployment.run_command("import", path, "acme")
    deployment.run_sql("acme", "CREATE TABLE other(a)")
    deployment.run_command("sql", "acme", "UPDATE t SET note = 1", exit_code=1)
    deployment.run_command("export", "acme", path, "--force")
    with connect_application(path) as connection:
        assert connection.execute("SELECT total FROM t NOT INDEXED").fetchall() == [(2.68,)]
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


@pytest.mark.parametrize("definition", [
    "(normalize(total || ''))", "(total) WHERE normalize(name) = 'a'",
    "(name) WHERE normalize(total || '') = '2.68'", "(total) WHERE name COLLATE reversed > 'z'"],
    ids=["key", "condition", "stored_condition", "collation"])
def test_node_keeps_input_of_uncomputable_index(deployment: Deployment, definition: str) -> None:
    """Only the first row is stale. An UPDATE that assigns no input needs no function."""
    path = deployment.work_directory / "source.db"
    with connect_application(path) as connection:
        connection.executescript(f"""PRAGMA page_size = 512;
            CREATE TABLE t(id INTEGER PRIMARY KEY, body, note, net, name TEXT, {TOTAL});
            CREATE INDEX j ON t{definition}; CREATE TABLE other AS SELECT zeroblob(5000000) AS a;
            INSERT INTO t VALUES (1, 0, 5, 2.675, 'a'), (2, zeroblob(20000), 5, 1.5, 'a')""")
    deployment.run_command("import", path, "acme")
    node = deployment.start_node()
    assert REMEDY in str(node.send_sql("acme", "UPDATE t SET note = 6").error)
    node.run_sql("acme", "UPDATE t SET note = 6 WHERE id = 2")
    deployment.run_sql("acme", """BEGIN; UPDATE t SET note = 7 WHERE id = 2;
        SELECT length(hex(a)) FROM other; COMMIT; DROP TABLE other""")
    deployment.run_command("export", "acme", path, "--force")
    with connect_application(path) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_scan_accepts_difference_of_kept_index(deployment: Deployment) -> None:
    """Python rounds 2.5 to 2, and SQLite to 3. The large read makes each commit scan table t."""
    path = deployment.work_directory / "source.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.create_function("round", 1, round, deterministic=True)
        connection.executescript(f"""PRAGMA page_size = 512;
            CREATE TABLE t(id INTEGER PRIMARY KEY, body, note, net, {TOTAL});
            CREATE INDEX j ON t(total, round(net));
            CREATE TABLE other AS SELECT zeroblob(5000000) AS a;
            INSERT INTO t VALUES (1, zeroblob(20000), 5, 2.675), (2, zeroblob(20000), 5, 2.5)""")
    deployment.run_command("import", path, "acme", "--keep-indexes")
    script = "BEGIN; UPDATE t SET note = 6 WHERE id = {}; SELECT length(hex(a)) FROM other; COMMIT"
    deployment.run_sql("acme", script.format(2))
    assert REMEDY in deployment.run_command("sql", "acme", script.format(1), exit_code=1).stderr
    assert deployment.run_sql("acme", "SELECT note FROM t NOT INDEXED") == "5\n6"


@pytest.mark.parametrize("table_option", ["", "WITHOUT ROWID"])
@pytest.mark.parametrize("read_size", [1, 5_000_000], ids=["recent_leaf", "unknown_leaf"])
def test_update_in_overflow_page_is_refused(deployment: Deployment, table_option: str,
                                            read_size: int) -> None:
    """The row keeps its size, so SQLite writes only its last overflow page.

    A large read before the commit makes the connection forget the row's leaf."""
    deployment.import_database("acme", f"""PRAGMA page_size = 512;
        CREATE TABLE t(id INTEGER PRIMARY KEY, body, note, net, {TOTAL}) {table_option};
        CREATE INDEX i ON t(total); INSERT INTO t VALUES (1, zeroblob(20000), 5, 2.675);
        CREATE TABLE other AS SELECT zeroblob({read_size}) AS a""")
    script = "BEGIN; UPDATE t SET note = 6; SELECT length(hex(a)) FROM other; COMMIT"
    assert REMEDY in deployment.run_command("sql", "acme", script, exit_code=1).stderr
    assert deployment.run_sql("acme", STATE_SQL) == "5|2.68\nok"


@pytest.mark.parametrize("pragma_sql", [
    "PRAGMA secure_delete = ON", "PRAGMA secure_delete = OFF", "PRAGMA auto_vacuum = FULL"])
def test_ordinary_commit_scans_no_table(deployment: Deployment, pragma_sql: str) -> None:
    """The check calls the host's function for each row that it reads through index j."""
    setup_sql = f"""{pragma_sql};
        CREATE TABLE t(id INTEGER PRIMARY KEY, body, note, net, {TOTAL} UNIQUE);
        CREATE INDEX j ON t(abs(total)); CREATE TABLE other(body, note);
        INSERT INTO other VALUES (zeroblob(20000), 5); {make_series(2000)} INSERT INTO t
        SELECT row_number() OVER () AS id, zeroblob(iif(row_number() OVER () % 50, 200, 20000)), 5,
               row_number() OVER () FROM series"""
    statements = [
        "UPDATE t SET note = 6 WHERE id = 100", "UPDATE t SET note = 7 WHERE id = 100",
        "UPDATE t SET net = 100.5 WHERE id = 100", "UPDATE t SET net = 100.25 WHERE id = 100",
        "UPDATE other SET note = 6", "DELETE FROM t WHERE id IN (150, 200)",
        "INSERT INTO t VALUES (3000, zeroblob(30000), 5, 3000)",
        "UPDATE t SET body = zeroblob(9000) WHERE id = 250", "ALTER TABLE t ADD currency",
        "ALTER TABLE t RENAME TO renamed", "DROP TABLE other"]
    call_counts = deployment.run_python(f"""
        connection, arguments = connect("acme"), []
        connection.create_function("abs", 1, lambda value: arguments.append(value) or value,
                                   deterministic=True)
        connection.executescript({setup_sql!r})
        for sql in {statements!r}:
            arguments.clear()
            connection.execute(sql)
            print(len(arguments))""").stdout.split()
    assert 0 < max(map(int, call_counts)) < 400, call_counts


EXPRESSIONS = [
    "round(net, 2)", "printf('%.2f', net)", "net || ' EUR'", "json_object('tags', tags)",
    "length(json_array(tags, net))", "json_set('{}', '$.a', tags) ->> '$.a[0]'",
    "iif(round(net, 2) > 2.675, body, 'low')"]
INDEXES = ["(a)", "(b, a DESC)", "(length(a), id)", "(label)", "(id) WHERE a = b OR b > '2.675'",
           "(net) WHERE length(a) % 2", "(b COLLATE NOCASE, note)"]
MAX_ID = 60


def make_insert(generator: random.Random, row_id: int) -> str:
    body_size = generator.choice([5, 5, 5, 5, 300, 300, 3000, 20000])
    net = generator.choice(["2.675", "1.005", "0.1 + 0.2", "2.5", "2.5", "7.25", "7.25", "1.5"])
    tags = generator.choice(["json_array('x')", "'[1]'", "'text'", "'text'"])
    return (f"REPLACE INTO t(id, body, note, net, tags) VALUES "
            f"({row_id}, printf('%.*c', {body_size}, 'x'), 5, {net}, {tags})")


def make_random_file_script(generator: random.Random) -> str:
    columns = ["body", "note", "net", "tags", "label AS (a || '')"] + [
        f"{name} {generator.choice(['', 'TEXT'])} AS ({generator.choice(EXPRESSIONS)}) STORED"
        for name in "ab"]
    generator.shuffle(columns)
    return ";".join([
        f"PRAGMA page_size = {generator.choice([512, 1024, 4096])}",
        f"PRAGMA auto_vacuum = {generator.choice(['NONE', 'NONE', 'FULL', 'INCREMENTAL'])}",
        "BEGIN", "CREATE TABLE other(id INTEGER PRIMARY KEY, body, note)",
        f"CREATE TABLE t(id INTEGER PRIMARY KEY, {', '.join(columns)})"
        + generator.choice(["", "", " WITHOUT ROWID"]),
        *(f"CREATE INDEX i{number} ON t{definition}" for number, definition
          in enumerate(generator.sample(INDEXES, generator.randint(1, 3)))),
        *(make_insert(generator, row_id) for row_id in range(MAX_ID)), "COMMIT"])


def make_random_transaction(generator: random.Random) -> str:
    def make_statement() -> str:
        row_id, note = generator.randrange(MAX_ID), generator.randrange(2, 100)
        return generator.choice([
            *[f"UPDATE t SET note = {note} WHERE id = {row_id}"] * 4,
            f"UPDATE t SET note = {note}, net = net, tags = tags WHERE id = {row_id}",
            f"UPDATE t SET note = zeroblob({note * 100}) WHERE id = {row_id}",
            f"DELETE FROM t WHERE id BETWEEN {row_id} AND {row_id + 1}",
            make_insert(generator, row_id), f"UPDATE other SET note = {note}",
            f"REPLACE INTO other VALUES ({row_id % 3}, zeroblob({note * 100}), 5)"])

    statements = [make_statement() for _ in range(generator.choice([1, 1, 2, 4]))]
    return f"BEGIN; {'; '.join(statements)}; COMMIT"


# Each transaction also runs on a local copy, which is restored after a refusal.
COMPARISON_PROGRAM = """
    def is_intact(connection):
        # PRAGMA integrity_check ignores a surplus entry of a partial index.
        count_sql = "SELECT sum(ncell) FROM dbstat WHERE name GLOB 'i?' GROUP BY name"
        rebuilt = sqlite3.connect(":memory:")
        rebuilt.deserialize(connection.serialize())
        rebuilt.execute("REINDEX")
        return (connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)] and
                connection.execute(count_sql).fetchall() == rebuilt.execute(count_sql).fetchall())

    def read_rows(connection):
        return connection.execute("SELECT * FROM t ORDER BY +id").fetchall()

    def try_script(connection, script):
        try:
            connection.executescript(script)
        except sqlite3.DatabaseError:
            connection.rollback()
            return False
        return True

    connection, local = connect("acme"), sqlite3.connect(":memory:", isolation_level=None)
    assert read_rows(connection) == read_rows(sqlite3.connect(path))
    connection.execute(f"PRAGMA secure_delete = {seed % 2}")
    for script in scripts:
        local.deserialize(connection.serialize())
        old_rows = read_rows(local)
        is_valid = try_script(local, script) and is_intact(local)
        assert try_script(connection, script) == is_valid, script
        assert read_rows(connection) == (read_rows(local) if is_valid else old_rows), script
        assert is_intact(connection), script
        print(is_valid)"""


@pytest.mark.parametrize("seed", range(16))
def test_random_writes_are_refused_only_if_they_corrupt(deployment: Deployment, seed: int) -> None:
    generator = random.Random(seed)
    path = deployment.import_database("acme", make_random_file_script(generator))
    scripts = [make_random_transaction(generator) for _ in range(40)]
    use_bundled_sqlite(deployment)
    results = deployment.run_python(
        f"    path, seed, scripts = '{path}', {seed}, {scripts!r}" + COMPARISON_PROGRAM).stdout
    assert results.count("True") >= 10
    assert deployment.run_sql("acme", "PRAGMA integrity_check") == "ok"
