"""An import that finds a difference fails until an option accepts it."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif(sqlite3.sqlite_version_info >= (3, 54, 1),
                                reason="needs a Python with an older SQLite than the nodes")

LOWER_SCHEMA = "CREATE TABLE t(name TEXT); CREATE INDEX names ON t(lower(name));"
JSON_SQL = "SELECT json_object('tags', {}(SELECT json_group_array(name) FROM t){}) AS body"
SCRIPT_BY_OBJECT = {
    'index "names"': LOWER_SCHEMA + "INSERT INTO t VALUES ('É')",
    'index "sqlite_autoindex_t_1"': """CREATE TABLE t(name TEXT COLLATE NOCASE UNIQUE);
        INSERT INTO t VALUES ('É'), ('à')""",
    'index "t"': """CREATE TABLE t(name TEXT COLLATE NOCASE PRIMARY KEY) WITHOUT ROWID;
        INSERT INTO t VALUES ('É'), ('à')""",
    'index "keys"': """CREATE TABLE t(name TEXT, key AS (lower(name)));
        CREATE INDEX keys ON t(key); INSERT INTO t VALUES ('É')""",
    'view "lists"': f"CREATE TABLE t(name); CREATE VIEW lists AS {JSON_SQL.format('', '')}",
    'trigger "audit"': f"""CREATE TABLE t(name); CREATE TABLE log(body);
        CREATE TRIGGER audit AFTER INSERT ON t BEGIN INSERT INTO log {JSON_SQL.format('', '')}; END
        """,
    'child key "price"': """CREATE TABLE tiers(price UNIQUE);
        CREATE TABLE t(net, price AS (round(net, 2)) REFERENCES tiers(price))""",
    'child key "cost"': """CREATE TABLE tiers(price UNIQUE);
        CREATE TABLE t(net, cost AS (round(net, 2)), FOREIGN KEY (cost) REFERENCES tiers(price))""",
}


def run_application(path: Path, script: str) -> Path:
    """Runs `script` with a `lower` and a NOCASE that know Unicode."""
    with closing(sqlite3.connect(path)) as connection:
        connection.create_function("lower", 1, str.lower, deterministic=True)
        connection.create_collation("NOCASE", lambda left, right: (
            (left.lower() > right.lower()) - (left.lower() < right.lower())))
        connection.executescript(script)
    return path


@pytest.mark.parametrize("object_name", SCRIPT_BY_OBJECT)
def test_import_refuses_difference(deployment: Deployment, tmp_path: Path,
                                   object_name: str) -> None:
    path = run_application(tmp_path / "acme.db", SCRIPT_BY_OBJECT[object_name])
    error = deployment.run_command("import", path, "acme", exit_code=1).stderr
    assert object_name in error and "--accept-differences" in error
    assert deployment.rig.list_objects("-acme/") == {}
    assert object_name in deployment.run_command("import", path, "acme",
                                                 "--accept-differences").stderr
    run_application(path, "CREATE TABLE later(id)")
    deployment.run_command("import", path, "acme", "--update")
    assert deployment.run_sql("acme", "SELECT count(*) FROM later") == "0"


def test_update_refuses_first_differing_row(deployment: Deployment, tmp_path: Path) -> None:
    path = run_application(tmp_path / "acme.db", LOWER_SCHEMA + """INSERT INTO t VALUES ('E');
        CREATE TABLE padding AS SELECT randomblob(1000000)""")
    deployment.run_command("import", path, "acme")
    run_application(path, "INSERT INTO t VALUES ('É')")
    assert 'index "names"' in deployment.run_command("import", path, "acme", "--update",
                                                     exit_code=1).stderr
    assert deployment.run_sql("acme", "SELECT count(*) FROM t") == "1"
    deployment.run_command("import", path, "acme", "--update", "--keep-indexes")


def test_upload_and_c_api_refuse_difference(deployment: Deployment, tmp_path: Path) -> None:
    path = run_application(tmp_path / "acme.db", SCRIPT_BY_OBJECT['index "names"'])
    node = deployment.start_node()
    node.call_admin("PUT", "acme/file", path.read_bytes(), expected_status=400)
    reply = node.call_admin("PUT", "acme/file?accept_differences=true", path.read_bytes())
    assert 'index "names"' in reply["warnings"][0]
    assert deployment.run_python(f"""
        import ctypes
        library = ctypes.CDLL(sys.argv[1] + ".so")
        print([library.coldpage_import(None, b"{path}", b"copy", flags) == 0 for flags in (0, 4)])
        """).stdout.strip() == "[False, True]"


def test_refused_recovery_leaves_database_lost(deployment: Deployment) -> None:
    deployment.import_database("acme", "CREATE TABLE notes(body)")
    deployment.rig.delete_objects("-acme/manifest")
    path = deployment.create_file("copy.db", SCRIPT_BY_OBJECT['view "lists"'])
    deployment.run_command("import", path, "acme", "--force", exit_code=1)
    assert deployment.rig.list_objects("-acme/manifest") == {}


@pytest.mark.parametrize("method", ["PUT", "DELETE"], ids=["damaged", "deleted"])
def test_empty_file_recovers_no_database(deployment: Deployment, method: str) -> None:
    deployment.start_node().create_database("acme", "CREATE TABLE notes(body)")
    deployment.kill_nodes()
    manifest_path, = deployment.rig.list_objects("-acme/manifest")
    deployment.rig.send_request(method, manifest_path, b"damaged" if method == "PUT" else None)
    path = deployment.create_file("empty.db", "")
    assert "the file is empty" in deployment.run_command("import", path, "acme", "--force",
                                                         exit_code=1).stderr


def test_corrected_view_has_result_of_application(deployment: Deployment) -> None:
    path = deployment.import_database("acme", f"""CREATE TABLE t AS SELECT 'urgent' AS name;
        CREATE VIEW lists AS {JSON_SQL.format('json(', ')')}""")
    with closing(sqlite3.connect(path)) as connection:
        expected_body, = connection.execute(JSON_SQL.format("", "")).fetchone()
    assert deployment.run_sql("acme", "SELECT body FROM lists") == expected_body


def test_file_of_nodes_has_no_version_difference(deployment: Deployment, tmp_path: Path) -> None:
    deployment.create_database("acme", SCRIPT_BY_OBJECT['view "lists"'])
    deployment.run_command("export", "acme", tmp_path / "acme.db")
    assert deployment.run_command("import", tmp_path / "acme.db", "copy").returncode == 0


def test_query_of_application_nests_json(deployment: Deployment) -> None:
    path = deployment.import_database("acme", "CREATE TABLE t AS SELECT 'urgent' AS name")
    with closing(sqlite3.connect(path)) as connection:
        expected_body, = connection.execute(JSON_SQL.format("", "")).fetchone()
    assert deployment.run_sql("acme", JSON_SQL.format("", "")) == expected_body
