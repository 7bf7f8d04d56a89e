"""The UPDATE that recomputes a stale STORED column assigns the inputs of other STORED columns."""

import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment

pytestmark = [
    pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 44),
                       reason="needs the rounding of 3.40.1"),
    pytest.mark.parametrize("net", [2.675, 2.671], ids=["stale", "control"])]


def test_recomputation_unquotes_text(deployment: Deployment, net: float) -> None:
    """Only `tags` had the JSON subtype, so `zip` must remain a string in `address`."""
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, tags, zip TEXT, net, total AS (round(net, 2)) STORED UNIQUE,
                       labels AS (json_array(coalesce(tags, zip))) STORED,
                       address AS (json_object('zip', zip)) STORED);
        INSERT INTO t VALUES (1, json_array('x'), '94107', {net})""")
    assert deployment.run_sql("acme", "SELECT address FROM t") == '{"zip":"94107"}'


@pytest.mark.parametrize("constraint, index_key", [
    ("CHECK (email REGEXP '@')", "id"), ("CHECK (round(net, 2) != 2.67 OR net < 2.672)", "id"),
    ("", "normalize(email)"), ("", "email COLLATE reversed"), ("", "lower(email)"),
    ("", "round(net, 2)")],
    ids=["check_function", "check_rounding", "function", "collation", "replaced", "computed"])
def test_recomputation_refuses_import(deployment: Deployment, net: float, constraint: str,
                                      index_key: str) -> None:
    path = deployment.work_directory / "source.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.create_function("regexp", 2, lambda pattern, text: pattern in text)
        for name in "normalize", "lower":
            connection.create_function(name, 1, str.lower, deterministic=True)
        connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
        connection.executescript(f"""
            CREATE TABLE t(id, net, email TEXT {constraint}, total AS (round(net, 2)) STORED UNIQUE,
                           document AS (json_object('email', email, 'net', net)) STORED);
            CREATE INDEX i ON t({index_key});
            INSERT INTO t VALUES (1, {net}, char(196) || '@example.com')""")
    deployment.run_command("import", path, "acme")
    assert deployment.run_sql("acme", "SELECT id FROM t WHERE total = 2.67") == "1"


def test_recomputation_blocks_unrelated_write(deployment: Deployment, net: float) -> None:
    """The CLI lacks the collation of an index on `email`, whose value does not change."""
    deployment.run_python(f"""
        connection = connect("acme")
        connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
        connection.executescript('''CREATE TABLE events(id);
            CREATE TABLE t(id, net, email TEXT, total AS (round(net, 2)) STORED UNIQUE,
                           document AS (json_object('email', email)) STORED);
            CREATE INDEX i ON t(email COLLATE reversed);
            INSERT INTO t VALUES (1, {net}, 'a@example.com')''')""")
    assert deployment.run_sql("acme", "INSERT INTO events VALUES (1); SELECT * FROM events") == "1"


def test_recomputation_corrupts_application_index(deployment: Deployment, net: float) -> None:
    """The host's lower() converts non-ASCII letters. Import must keep that index's entries."""
    path = deployment.work_directory / "source.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.create_function("lower", 1, str.lower, deterministic=True)
        connection.executescript(f"""
            CREATE TABLE t(id, net, name TEXT, total AS (round(net, 2)) STORED UNIQUE,
                           document AS (json_object('name', name)) STORED);
            CREATE INDEX i ON t(lower(name)); INSERT INTO t VALUES (1, {net}, char(196))""")
    deployment.run_command("import", path, "acme")
    assert deployment.run_python("""
        connection = connect("acme")
        connection.create_function("lower", 1, str.lower, deterministic=True)
        print(connection.execute("SELECT id FROM t WHERE lower(name) = char(228)").fetchall(),
              connection.execute("SELECT id FROM t ORDER BY lower(name)").fetchall())
        """).stdout == "[(1,)] [(1,)]\n"


@pytest.mark.parametrize("index_key", ["json_array(tags)", "wrapped"])
@pytest.mark.parametrize("is_first", [False, True], ids=["last", "first"])
def test_recomputation_corrupts_json_index(deployment: Deployment, net: float, index_key: str,
                                           is_first: bool) -> None:
    """The UPDATE must not compute index keys from an input that has the JSON subtype."""
    indexes = ["CREATE INDEX totals ON t(total);", f"CREATE INDEX i ON t({index_key});"]
    deployment.import_database("acme", f"""
        CREATE TABLE t(id, tags, net, total AS (round(net, 2)) STORED,
                       document AS (json_object('tags', tags)) STORED,
                       wrapped AS (json_array(tags)));
        INSERT INTO t VALUES (1, json_array(5), {net});
        {"".join(reversed(indexes) if is_first else indexes)}""")
    assert deployment.run_sql("acme", f"""
        SELECT count(*) FROM t WHERE {index_key} = '["[5]"]'; PRAGMA integrity_check""") == "1\nok"
