"""Release 0.3.0 does not decode a baton that carries a journal mode."""

from support.deployment import Deployment
from support.programs import Programs


def test_previous_release_forwards_baton(deployment: Deployment,
                                         previous_release: Programs) -> None:
    old_node = deployment.start_node(executable=previous_release.executable)
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE t(a)")
    stream = node.open_stream("acme")
    assert stream.run_sql("PRAGMA journal_mode = WAL") == [("wal",)]
    stream.node_url = old_node.url
    assert stream.run_sql("INSERT INTO t VALUES (1)", "PRAGMA journal_mode") == [("wal",)]
    assert node.run_sql("acme", "SELECT * FROM t") == [(1,)]
