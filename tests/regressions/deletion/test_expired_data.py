"""Data that has expired or was purged is neither readable nor stored."""

import os
import time

import pytest

from support.decoded_objects import find_value
from support.deployment import Deployment
from support.node_limits import make_series
from support.processes import wait_until
from support.rig import BACKUP_URL, STORE_URL

pytestmark = pytest.mark.slow

RETENTION_OPTIONS = ["--restore-window", "1s", "--reader-grace-period", "1s"]
IMMEDIATE_OPTIONS = ["--restore-window", "0s", "--reader-grace-period", "0s"]


def delete_expired_objects(deployment: Deployment) -> None:
    for _ in range(3):
        time.sleep(3)
        deployment.run_command("gc", "--all", *RETENTION_OPTIONS)


def test_version_expires_without_later_write(deployment: Deployment) -> None:
    node = deployment.start_node(*RETENTION_OPTIONS)
    node.create_database("acme", "CREATE TABLE notes(body); INSERT INTO notes VALUES ('deleted')")
    past_stream = node.open_stream("acme")
    past_stream.query_string = f"?version={node.call_admin('GET', 'acme')['version']}"
    node.run_sql("acme", "DELETE FROM notes")
    delete_expired_objects(deployment)
    assert past_stream.send_sql("SELECT body FROM notes").error


def test_expiry_needs_no_write_and_no_command(deployment: Deployment) -> None:
    node = deployment.start_node("--restore-window", "1s")
    node.create_database("acme", "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)")
    node.run_sql("acme", "INSERT INTO notes VALUES (1, 'deleted'), (2, 'kept')")
    version = node.call_admin("GET", "acme")["version"]
    node.run_sql("acme", "DELETE FROM notes WHERE id = 1")

    def read_past_version() -> bytes:
        return node.send_request("POST", f"/db/acme/v1/execute?version={version}",
                                 b'{"stmt": {"sql": "SELECT body FROM notes"}}').body

    wait_until(lambda: b"retains no version" in read_past_version())
    feed = node.send_request("GET", "/db/acme/changes?since=0").body
    assert b"kept" in feed and b"deleted" not in feed
    assert node.send_request("GET", f"/db/acme/changes?since={version}").status == 410


@pytest.mark.parametrize(("row_count", "uses_admin_api"),
                         [(3, False), (30000, False), (30000, True)])
def test_documented_commands_erase_row_of_idle_database(deployment: Deployment, row_count: int,
                                                        uses_admin_api: bool) -> None:
    """The text is compressible, and is in a table, an index and the join index."""
    imported, inserted, kept = (f"{name}-{os.urandom(8).hex()}@example.com"
                                for name in ("imported", "inserted", "kept"))
    deployment.import_database("acme", f"""
        CREATE TABLE people(id INTEGER PRIMARY KEY, email TEXT UNIQUE, note);
        CREATE TABLE orders(id INTEGER PRIMARY KEY, email TEXT REFERENCES people(email), note);
        CREATE INDEX orders_by_email ON orders(email);
        {make_series(row_count)} INSERT INTO people
        SELECT n, CASE n WHEN 1 THEN '{kept}' WHEN 2 THEN '{imported}' ELSE n || '@example.com' END,
               hex(randomblob(100)) FROM series;
        INSERT INTO orders SELECT * FROM people""")
    node = deployment.start_node(*RETENTION_OPTIONS)
    node.run_sql("acme", f"INSERT INTO people(email) VALUES ('{inserted}')")
    deployment.run_command("backup", BACKUP_URL)

    def find_rows(store_url: str) -> list[list[str]]:
        objects = deployment.rig.read_objects(store_url=store_url)
        return [find_value(objects, email.encode()) for email in (imported, inserted, kept)]

    assert all(find_rows(STORE_URL)) and all(find_rows(BACKUP_URL))
    for table in ("orders", "people"):
        node.run_sql("acme", f"DELETE FROM {table} WHERE email IN ('{imported}', '{inserted}')")
    if uses_admin_api:
        node.call_admin("POST", "acme/compact")
    else:
        deployment.run_command("compact", "acme")
    deployment.run_command("backup", BACKUP_URL)
    delete_expired_objects(deployment)
    new_backup_url = f"{BACKUP_URL}-new"
    for backup_url in (BACKUP_URL, new_backup_url):
        deployment.run_command("backup", backup_url)
    for store_url in (STORE_URL, BACKUP_URL, new_backup_url):
        *deleted_paths, kept_paths = find_rows(store_url)
        assert deleted_paths == [[], []] and kept_paths
        deployment.run_command("verify", "acme", "--store", store_url)


def test_compaction_erases_expired_row(deployment: Deployment) -> None:
    value = os.urandom(300)  # Random bytes are stored uncompressed.
    deployment.import_database("acme", f"""
        CREATE TABLE files(id INTEGER PRIMARY KEY, content);
        {make_series(20000)} INSERT INTO files
        SELECT n, iif(n = 100, x'{value.hex()}', randomblob(300)) FROM series""")
    node = deployment.start_node(*RETENTION_OPTIONS)
    node.run_sql("acme", "DELETE FROM files WHERE id = 100")
    time.sleep(2)
    node.run_sql("acme", "INSERT INTO files(content) VALUES (1)")
    deployment.run_command("compact", "acme", *RETENTION_OPTIONS)
    delete_expired_objects(deployment)
    assert not [path for path, content in deployment.rig.read_objects().items()
                if value[100:132] in content]


def test_window_of_gc_takes_no_backup_copy_over(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE notes(body)")
    deployment.run_command("gc", "acme", *IMMEDIATE_OPTIONS)
    deployment.run_sql("acme", "INSERT INTO notes VALUES (1)")
    deployment.run_command("backup", BACKUP_URL)
    time.sleep(3)
    deployment.run_command("gc", "--all", "--store", BACKUP_URL, *IMMEDIATE_OPTIONS)
    deployment.run_sql("acme", "INSERT INTO notes VALUES (2)")
    deployment.run_command("backup", BACKUP_URL)


def test_gc_adopts_short_window_of_nodes(deployment: Deployment) -> None:
    node = deployment.start_node("--restore-window", "1s")
    node.create_database("acme", "CREATE TABLE notes(body); INSERT INTO notes VALUES ('deleted')")
    version = node.call_admin("GET", "acme")["version"]
    node.terminate()
    deployment.run_sql("acme", "DELETE FROM notes")
    time.sleep(5)
    deployment.run_command("gc", "acme")
    result = deployment.try_command("sql", "acme", "SELECT body FROM notes", "--at", str(version))
    assert "deleted" not in result.stdout


def test_backup_during_cleanup_keeps_no_erased_hint(deployment: Deployment) -> None:
    value = os.urandom(10).hex()
    deployment.import_database("acme", f"""
        CREATE TABLE kept(body); CREATE VIRTUAL TABLE search USING fts5(email);
        {make_series(100000)} INSERT INTO search
        SELECT iif(n = 77, 'zq{value}', hex(randomblob(8))) FROM series""")
    deployment.run_command("backup", BACKUP_URL)
    deployment.run_sql("acme", "DROP TABLE search; VACUUM")
    deployment.run_command("compact", "acme")
    time.sleep(3)
    with (deployment.rig.inject_fault("error", method="POST", status=403),
          deployment.rig.inject_fault("error", method="DELETE", status=403)):
        deployment.run_command("gc", "acme", *IMMEDIATE_OPTIONS, exit_code=6)
    deployment.run_command("backup", BACKUP_URL)
    assert find_value(deployment.rig.read_objects("/sections/"), value.encode())
    deployment.run_command("gc", "acme", *IMMEDIATE_OPTIONS)
    deployment.run_command("backup", BACKUP_URL)
    for store_url in (STORE_URL, BACKUP_URL):
        assert not find_value(deployment.rig.read_objects(store_url=store_url), value.encode())
        deployment.run_command("verify", "acme", "--store", store_url)


def test_purge_erases_cache_of_extension(deployment: Deployment) -> None:
    value = os.urandom(300)
    deployment.import_database("acme", f"""CREATE TABLE files AS {make_series(20000)}
        SELECT iif(n = 10000, x'{value.hex()}', randomblob(300)) AS content FROM series""")
    cache_directory = deployment.work_directory / "cache"
    deployment.run_python(f"""
        import time
        connection = connect("acme", "&cache_dir={cache_directory}")
        connection.execute("SELECT max(content) FROM files").fetchall()
        time.sleep(2)  # The disk cache is written in the background.
        connection.close()""")
    purge = deployment.try_command("delete", "acme", "--purge")
    assert purge.returncode != 0 or not [path for path in cache_directory.rglob("*")
                                         if path.is_file() and value[100:132] in path.read_bytes()]


def test_later_label_keeps_no_erased_row(deployment: Deployment) -> None:
    value = os.urandom(12).hex()
    deployment.create_database("acme", f"""CREATE TABLE contacts(email);
        INSERT INTO contacts VALUES ('kept'), ('{value}')""")
    deployment.run_sql("acme", "DELETE FROM contacts WHERE email != 'kept'; VACUUM")
    deployment.run_command("snapshot", "acme", "after-erasure")
    deployment.run_sql("acme", "INSERT INTO contacts VALUES ('new')")
    deployment.run_command("compact", "acme")
    delete_expired_objects(deployment)
    assert not find_value(deployment.rig.read_objects("-acme/"), value.encode())
