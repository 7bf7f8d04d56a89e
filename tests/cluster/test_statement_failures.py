"""A statement reports its failure, and keeps none of its changes."""

import json

from support.cluster import Cluster
from support.hrana import HranaClient, HranaError, expect_error


def test_commit_inside_query_keeps_its_error(client: HranaClient) -> None:
    client.execute_script("CREATE VIRTUAL TABLE search USING fts4(body);"
                          "INSERT INTO search VALUES ('1'); INSERT INTO search VALUES ('not JSON')")
    with expect_error("SQLITE_ERROR"):
        client.execute("SELECT optimize(search), json(body) FROM search")


def test_temporary_table_stores_no_null_at_memory_limit(cluster: Cluster) -> None:
    client = cluster.start_node("--memory-limit", "256MiB").create_items_database("tenant")
    polygon = json.dumps([[0, 0], [0, 1], [1, 1]] * 20_000 + [[0, 0]])
    client.execute("CREATE TEMP TABLE areas(area)", keeps_open=True)
    refusal_count = 0
    blob_sizes = range(29 << 20, 32 << 20, 1 << 17)  # Most of the stream's 32 MiB.
    for blob_size in blob_sizes:
        try:
            client.execute("INSERT INTO areas SELECT min(randomblob(?), geopoly_area(?))",
                           [blob_size, polygon], keeps_open=True)
        except HranaError as error:
            assert error.code == "LIMIT_EXCEEDED"
            refusal_count += 1
    row_count = len(blob_sizes) - refusal_count
    assert refusal_count > 0 and row_count > 0
    assert client.execute("SELECT count(*), count(area) FROM areas") == [(row_count, row_count)]
