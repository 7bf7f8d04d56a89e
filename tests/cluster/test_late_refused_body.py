"""An HTTP error closes its stream, also if the body does not arrive together with the head."""

import http.client
import time
from contextlib import closing, suppress

import pytest

from support.deployment import Deployment
from support.streams import encode_pipeline


@pytest.mark.parametrize("token, byte_count, delay_seconds, status",
                         [("invalid", 300_000, 0.02, 401), ("secret" * 6, 40_000_000, 0.3, 413)])
def test_late_body_keeps_stream(deployment: Deployment, token: str, byte_count: int,
                                delay_seconds: float, status: int) -> None:
    deployment.environment["COLDPAGE_TOKEN"] = "secret" * 6
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE items(value)")
    stream = node.open_stream("acme")
    body_sql = f"INSERT INTO items VALUES ('{'x' * byte_count}')"
    stream.run_sql("BEGIN", "INSERT INTO items VALUES (1)")
    body = encode_pipeline(body_sql, baton=stream.baton)
    with closing(http.client.HTTPConnection(node.address)) as connection:
        connection.request("POST", "/db/acme/v3/pipeline", headers={
            "Authorization": f"Bearer {token}", "Content-Length": str(len(body))})
        time.sleep(delay_seconds)
        with suppress(OSError):
            connection.send(body)
        assert connection.getresponse().status == status
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"
