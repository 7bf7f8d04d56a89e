"""The CPU time of a cold UPDATE with a large bound value."""

import os
import time

import pytest

from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process

BYTE_COUNT = 30_000_000


@pytest.mark.slow
@pytest.mark.parametrize("is_bound", [True, False], ids=["trigger", "control"])
@run_in_host_process
def test_update_has_bounded_cpu_time(deployment: Deployment, is_bound: bool) -> None:
    deployment.import_database("acme", f"""
        CREATE TABLE files(id INTEGER PRIMARY KEY, body);
        INSERT INTO files VALUES (1, randomblob({BYTE_COUNT}))""")
    connection = open_database("acme", "&hydration=off")
    body = os.urandom(BYTE_COUNT - 5)
    connection.create_function("get_body", 0, lambda: body)
    connection.execute("BEGIN")
    start_time = time.thread_time()
    connection.execute(f"UPDATE files SET body = {'?' if is_bound else 'get_body()'} WHERE id = 1",
                       [body] if is_bound else [])
    cpu_seconds = time.thread_time() - start_time
    assert cpu_seconds < 3, f"{cpu_seconds=}"
