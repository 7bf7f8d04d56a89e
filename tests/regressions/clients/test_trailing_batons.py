"""An HTTP error closes its stream, wherever the baton is in the body."""

import http.client
import json
import time
from contextlib import closing
from typing import Iterator

import pytest

from support.deployment import Deployment
from support.hrana import make_execute_request
from support.tokens import TOKEN_ENVIRONMENT, sign_database_token

INSERT_SQL = "INSERT INTO entries VALUES (1)"


@pytest.mark.parametrize("token_database, token_seconds, byte_count, status", [
    pytest.param("acme", -60, 10_000, 401, id="expired"),
    pytest.param("acme", 2, 10_000, 401, id="expiring"),
    pytest.param("acme", 600, 34_000_000, 413, id="oversized"),
    pytest.param("other", 600, 0, 403, id="other_database")])
def test_refused_chunked_body_keeps_stream(deployment: Deployment, token_database: str,
                                           token_seconds: int, byte_count: int,
                                           status: int) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    node = deployment.start_node()
    node.create_database("acme", "CREATE TABLE entries(amount)")
    stream = node.open_stream("acme", sign_database_token("acme"))
    stream.run_sql("BEGIN", INSERT_SQL)
    body = json.dumps({"requests": [make_execute_request(INSERT_SQL + " " * byte_count)],
                       "baton": stream.baton}).encode()
    token = sign_database_token(token_database, exp=int(time.time()) + token_seconds)

    def generate_chunks() -> Iterator[bytes]:
        for offset in range(0, len(body), 4000):
            yield body[offset:offset + 4000]
            if token_seconds == 2:
                time.sleep(2.1 if offset == 0 else 0.1)

    with closing(http.client.HTTPConnection(node.address, timeout=60)) as connection:
        connection.request("POST", "/db/acme/v3/pipeline", generate_chunks(),
                           {"Authorization": f"Bearer {token}"})
        assert connection.getresponse().status == status
    assert stream.send_sql("COMMIT").error_code == "STREAM_EXPIRED"
