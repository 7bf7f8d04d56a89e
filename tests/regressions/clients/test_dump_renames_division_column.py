"""The dump's escape of a division operator on its own line changes a view's column name."""

import json
import sqlite3
from contextlib import closing

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("expression", ["4\n/\n2", "4 /\n2"], ids=["own_line", "control"])
def test_dump_renames_division_column(deployment: Deployment, expression: str) -> None:
    deployment.import_database("acme", f"CREATE VIEW v AS SELECT {expression}")
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(dump)
        assert connection.execute("SELECT * FROM v").description[0][0] == expression


@pytest.mark.parametrize("expression", [
    "4\n/\n2", "max(a, '\r\n') IS NOT DISTINCT FROM \"a\" /* comment */", "(SELECT a\n/\n2) -- c\n",
    "1 +\ngo\n"], ids=["division", "string", "subquery", "last_line"])
def test_dumped_view_keeps_names_after_added_column(deployment: Deployment,
                                                    expression: str) -> None:
    queries = [query.format(expression) for query in (
        "SELECT DISTINCT {0}, *, {0} AS named, {0}, 1 + {0} FROM t ORDER BY a, {0}",
        "SELECT * FROM (SELECT ALL t.*, {0} FROM t)",
        "WITH c AS (SELECT {0} FROM t UNION SELECT {0} FROM t) SELECT * FROM c, t",
        "SELECT (SELECT {0} WHERE 1), coalesce(NULL, {0}), {0} FROM t GROUP BY a, {0}")]
    path = deployment.import_database("acme", "CREATE TABLE t AS SELECT 6 AS a, 1 AS go;" + "".join(
        f"CREATE VIEW v{index} AS {query};" for index, query in enumerate(queries)))
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    deployment.run_process(["sqlite3", "-bail"], dump)
    with closing(sqlite3.connect(path)) as source, closing(sqlite3.connect(":memory:")) as copy:
        source.execute("ALTER TABLE t ADD COLUMN b")
        copy.executescript(dump + "ALTER TABLE t ADD COLUMN b")
        for index in range(len(queries)):
            expected, actual = (item.execute(f"SELECT * FROM v{index}") for item in (source, copy))
            assert (actual.description, list(actual)) == (expected.description, list(expected))


@pytest.mark.parametrize("query, column_name", [
    ("SELECT [4\n/\n2] AS n FROM (SELECT 4\n/\n2)", "n"),
    ("SELECT 'x\r\ny' WINDOW w AS ()", "'x\r\ny'")], ids=["subquery", "window"])
def test_dump_omits_column_alias(deployment: Deployment, query: str, column_name: str) -> None:
    deployment.import_database("acme", f"CREATE VIEW v AS {query}")
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    deployment.run_process(["sqlite3", "-bail"], dump + "SELECT * FROM v;")
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(dump)
        assert connection.execute("SELECT * FROM v").description[0][0] == column_name


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le", "UTF-16be"])
@pytest.mark.parametrize("other_sql", [
    "", "CREATE VIRTUAL TABLE f USING fts4(a DEFAULT 'x\r\ny')",
    "CREATE TRIGGER ignore_row INSTEAD OF INSERT ON v BEGIN SELECT 1; END"],
    ids=["only_view", "module_argument", "trigger"])
def test_shell_loads_exact_view_definition(deployment: Deployment, encoding: str,
                                           other_sql: str) -> None:
    source_path = deployment.import_database("acme", f"""PRAGMA encoding = '{encoding}';
        CREATE VIEW v AS SELECT 'é\r\n', 4\n/\n2; {other_sql}""")
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    copy_path = deployment.work_directory / "copy.db"
    deployment.run_process(["sqlite3", "-bail", copy_path], dump)
    query = "SELECT * FROM sqlite_schema WHERE rootpage = 0 ORDER BY name"
    with closing(sqlite3.connect(source_path)) as source:
        expected_rows = source.execute(query).fetchall()
    with closing(sqlite3.connect(copy_path)) as copy:
        assert copy.execute(query).fetchall() == expected_rows
        assert copy.execute("SELECT * FROM v").fetchall() == [("é\r\n", 2)]


def test_node_names_remedy_for_refused_dump(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE VIEW v AS SELECT 'x\r\ny'")
    deployment.run_command("create", "copy")
    node = deployment.start_node()
    dump = node.send_request("GET", "/db/acme/dump").body.decode()
    body = json.dumps({"requests": [{"type": "sequence", "sql": dump}, {"type": "close"}]})
    reply = node.send_request("POST", "/db/copy/v2/pipeline", body.encode())
    assert b"with the sqlite3 shell, and import that file" in reply.body
    assert deployment.run_sql("copy", "SELECT count(*) FROM sqlite_schema") == "0"
