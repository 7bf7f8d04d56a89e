"""Defects of SQLite and its shell that reach users of a node."""

from support.deployment import Deployment


def test_deleted_orphan_admits_no_new_orphan(deployment: Deployment) -> None:
    deployment.import_database("acme", """CREATE TABLE parents(id INTEGER PRIMARY KEY);
        CREATE TABLE children(parent_id REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO children VALUES (1)""")
    assert deployment.start_node().send_sql(
        "acme", "PRAGMA foreign_keys=ON", "BEGIN", "INSERT INTO children VALUES (2)",
        "DELETE FROM children WHERE parent_id = 1", "COMMIT").error


def test_upsert_with_deleting_trigger_keeps_row_order(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE t(code UNIQUE, body); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);
        CREATE TRIGGER removal BEFORE UPDATE ON t BEGIN DELETE FROM t WHERE code = old.code; END""")
    rows = deployment.start_node().run_sql(
        "acme", "BEGIN", "INSERT INTO t VALUES (2, 0), (4, 0) ON CONFLICT DO UPDATE SET body = 1",
        "SELECT rowid FROM t NOT INDEXED")
    assert rows == sorted(rows)


def test_shell_keeps_carriage_return_in_dumped_name(deployment: Deployment) -> None:
    deployment.import_database("acme", 'CREATE TABLE "a\r\nb"(x)')
    dump = deployment.start_node().send_request("GET", "/db/acme/dump").body.decode()
    output = deployment.run_process(["sqlite3"], dump + "SELECT hex(name) FROM sqlite_schema;")
    assert bytes.fromhex(output.stdout) == b"a\r\nb"
