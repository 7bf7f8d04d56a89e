"""A stream on a draining node that the entry node has not discovered."""

from support.cluster import Cluster
from support.hrana import send_request
from support.processes import wait_until


def test_transaction_continues(cluster: Cluster, delayed_store_environment: dict[str, str]) -> None:
    cluster.environment |= delayed_store_environment
    node = cluster.start_node("--transaction-idle-timeout", "1h", "--drain-timeout", "1h")
    client = node.create_items_database("tenant")
    for sql in ("BEGIN IMMEDIATE", "DELETE FROM items"):
        client.execute(sql, keeps_open=True)
    node.process.terminate()
    wait_until(lambda: send_request("GET", f"{node.url}/health").status == 503)
    store_url = cluster.environment["COLDPAGE_STORE"].replace(
        "s3:/", cluster.environment["AWS_ENDPOINT_URL"])
    for key in (f"heartbeats/{node.node_id}", "members-3"):
        send_request("DELETE", f"{store_url}/{key}")
    client.node_url = cluster.start_node().url
    client.execute("COMMIT")
    assert client.execute("SELECT * FROM items") == []
