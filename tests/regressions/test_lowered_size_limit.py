"""Writes to a database that is far above its size limit."""

import pytest

from support.deployment import Deployment


def test_delete_trigger_can_fill_free_pages(deployment: Deployment) -> None:
    deployment.import_database("acme", """
        CREATE TABLE notes(body); CREATE TABLE audit(time, body);
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 2000)
        INSERT INTO notes SELECT randomblob(500) FROM s;
        DELETE FROM notes WHERE rowid > 1700;
        CREATE TRIGGER copy_note AFTER DELETE ON notes
        BEGIN INSERT INTO audit VALUES (datetime(), old.body); END""")
    deployment.run_command("configure", "acme", "--max-size", "100000")
    deployment.run_sql("acme", "DELETE FROM notes WHERE rowid % 20 = 0")
    # The delete needs more than the free pages.
    for sql in ("INSERT INTO notes VALUES (zeroblob(9000))", "DELETE FROM notes WHERE rowid % 2"):
        assert "size limit" in deployment.run_command("sql", "acme", sql, exit_code=1).stderr


def test_any_delete_bypasses_size_limit(deployment: Deployment) -> None:
    node = deployment.start_node()
    node.create_database("acme", """
        CREATE TABLE files(body); CREATE TABLE jobs(id); INSERT INTO jobs VALUES (1);
        INSERT INTO files VALUES (zeroblob(20000000)); DELETE FROM files""")
    deployment.run_command("configure", "acme", "--max-size", "1MiB")
    insert_sql = "INSERT INTO files VALUES (zeroblob(15000000))"
    assert node.send_sql("acme", insert_sql).error_code == "LIMIT_EXCEEDED"
    reply = node.send_sql("acme", "BEGIN", "DELETE FROM jobs", insert_sql, "COMMIT")
    assert reply.error_code == "LIMIT_EXCEEDED"


@pytest.mark.parametrize("trigger_sql", [
    "", "CREATE TRIGGER ignore_job AFTER DELETE ON jobs BEGIN SELECT 1; END"],
    ids=["no_trigger", "trigger"])
def test_repeated_deletes_fill_free_pages(deployment: Deployment, trigger_sql: str) -> None:
    node = deployment.start_node()
    node.create_database("acme", f"""
        CREATE TABLE files(body); CREATE TABLE jobs(body);
        WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 20)
        INSERT INTO jobs SELECT zeroblob(10000) FROM s;
        INSERT INTO files VALUES (zeroblob(5000000)); DELETE FROM files; {trigger_sql}""")
    deployment.run_command("configure", "acme", "--max-size", "1MiB")
    for rowid in range(1, 21):
        node.send_sql("acme", "BEGIN", f"DELETE FROM jobs WHERE rowid = {rowid}",
                      "INSERT INTO files VALUES (zeroblob(150000))", "COMMIT")
    assert node.run_sql("acme", "SELECT sum(length(body)) BETWEEN 1 AND 1 << 20 FROM files") == [
        (1,)]
