"""A script prepares each statement with the schema of the version that it has reached."""

import subprocess
from pathlib import Path

from support.cluster import Cluster
from support.programs import Programs


def test_statement_after_begin_immediate_sees_migration(cluster: Cluster,
                                                        build_directory: Path) -> None:
    programs = Programs(build_directory, cluster.environment)
    client = cluster.start_node().create_items_database("tenant")
    # The row exceeds the pipe's capacity, so the script pauses until it is read.
    sql = ("SELECT printf('%2000000d', id) FROM items; BEGIN IMMEDIATE; "
           "INSERT INTO items VALUES (2, 'second', 'ann'); COMMIT")
    with subprocess.Popen([programs.executable, "sql", "tenant", sql], env=programs.environment,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as script:
        assert script.stdout is not None and script.stdout.read(1)
        client.execute("ALTER TABLE items ADD author")
        error_text = script.communicate(timeout=60)[1]
    assert script.returncode == 0, error_text
