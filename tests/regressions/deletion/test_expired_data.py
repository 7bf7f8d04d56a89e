"""Data that has expired or was purged is neither readable nor stored."""

import os
import time

import pytest

from support.deployment import Deployment
from support.node_limits import make_series

pytestmark = pytest.mark.slow

RETENTION_OPTIONS = ["--restore-window", "1s", "--reader-grace-period", "1s"]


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
