"""An export through a node waits as a file under --cache-dir, where it can be damaged."""

import http.client
import urllib.parse

import pytest

from support.cluster import Cluster
from support.hrana import send_request


def test_damaged_export_file_fails_the_transfer(cluster: Cluster) -> None:
    node = cluster.start_node()
    node.create_database("tenant")
    # Larger than the socket buffers, so that the node cannot send its end before the client reads.
    node.connect("tenant").execute_script(
        "CREATE TABLE t(body); WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n "
        "LIMIT 64) INSERT INTO t SELECT zeroblob(1000000) FROM n")
    path = "/admin/databases/tenant/file"
    file_size = len(send_request("GET", node.url + path).body)

    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.url).netloc, timeout=60)
    connection.request("GET", path)
    response = connection.getresponse()
    assert response.status == 200
    [file_path] = [entry for entry in (cluster.work_directory / node.node_id).glob("*/**/*")
                   if entry.is_file() and entry.stat().st_size == file_size][-1:]
    with file_path.open("r+b") as file:
        file.seek(file_size - 100)
        file.write(b"damage")
    with pytest.raises((http.client.IncompleteRead, ConnectionError)):
        response.read()
