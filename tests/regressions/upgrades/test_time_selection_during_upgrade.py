"""A time must always select the same version, also while a node of 0.3.0 writes."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import datetime, timezone

import pytest

from support.deployment import Deployment
from support.processes import repeat_for
from support.programs import Programs


@pytest.mark.slow
@pytest.mark.parametrize("reader_release", ["current", "previous"])
def test_export_selects_time_beside_previous_release(
        deployment: Deployment, previous_release: Programs, reader_release: str) -> None:
    owner = deployment.start_node(executable=previous_release.executable)
    reader = deployment.start_node(
        executable=previous_release.executable if reader_release == "previous" else None)
    name = owner.find_placed_name()
    owner.create_database(name, "CREATE TABLE items(value)")
    deployment.rig.set_profile("reference")

    def count_rows(selector: str) -> int:
        response = reader.send_request("GET", f"/admin/databases/{name}/file?version={selector}")
        assert response.status == 200
        with closing(sqlite3.connect(":memory:")) as connection:
            # Bytes 18 and 19 select WAL mode, which an in-memory database does not support.
            connection.deserialize(response.body[:18] + b"\1\1" + response.body[20:])
            return connection.execute("SELECT count(*) FROM items").fetchone()[0]

    def write_rows(_: int) -> None:
        for _ in repeat_for(6, 0.03):
            owner.send_sql(name, "INSERT INTO items VALUES (1)")

    row_counts = {}
    with ThreadPoolExecutor(8) as executor:
        writes = executor.map(write_rows, range(8))
        for _ in repeat_for(5, 0.05):
            selector = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"
            row_counts[selector] = count_rows(selector)
        list(writes)
    assert max(row_counts.values()) > 0
    assert {selector: count_rows(selector) for selector in row_counts} == row_counts
