"""The extension changes a database that a node has open."""

from pathlib import Path

from support.cluster import Cluster
from support.programs import Programs, create_sqlite_file


def test_backup_changes_text_encoding(build_directory: Path, cluster: Cluster,
                                      tmp_path: Path) -> None:
    node = cluster.start_node()
    client = node.create_items_database("tenant")
    source = create_sqlite_file(tmp_path / "source.db", "PRAGMA encoding='UTF-16le';"
                                "CREATE TABLE items(name); INSERT INTO items VALUES ('copied')")
    Programs(build_directory, cluster.environment).run_python(
        f"sqlite3.connect('{source}').backup(connect('tenant'))")
    assert client.execute("SELECT name FROM items") == [("copied",)]
