"""A transaction whose next request is being received is not idle."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Iterator

import pytest

from support.cluster import Cluster
from support.hrana import make_execute_request

CHUNK_COUNT = 40
UPLOAD_SECONDS = 4


@pytest.mark.parametrize("node_index", [0, 1])
def test_transaction_survives_upload(cluster: Cluster, node_index: int) -> None:
    node = cluster.start_nodes(2)[node_index]
    client = node.create_items_database("tenant")
    client.execute("BEGIN IMMEDIATE", keeps_open=True)
    body = json.dumps({"baton": client.baton, "requests": [
        make_execute_request("INSERT INTO items VALUES (2, ?)", [bytes(1_000_000)]),
        make_execute_request("COMMIT"), {"type": "close"}]}).encode()

    def generate_chunks() -> Iterator[bytes]:
        chunk_size = len(body) // CHUNK_COUNT + 1
        for offset in range(0, len(body), chunk_size):
            yield body[offset:offset + chunk_size]
            time.sleep(UPLOAD_SECONDS / CHUNK_COUNT)

    connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=60)
    with closing(connection), ThreadPoolExecutor() as executor:
        executor.submit(node.connect(client.database_name).execute,
                        "INSERT INTO items VALUES (3, 'waiting')")
        connection.request("POST", f"/db/{client.database_name}/v3/pipeline", generate_chunks(),
                           {"Content-Length": str(len(body))})
        response = connection.getresponse()
        assert response.status == 200, response.read()
