"""Writes must continue during a rolling upgrade from 0.3.0."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from support.deployment import Deployment
from support.processes import repeat_for
from support.programs import Programs

WRITE_SQL = "INSERT INTO items VALUES (1)"


@pytest.mark.slow
def test_streams_of_previous_release_starve_long_queue(deployment: Deployment,
                                                       previous_release: Programs) -> None:
    """Streams with a setting stay on the old node, while the upgraded one has a queue of writes."""
    old_node, placement_node = (deployment.start_node(executable=previous_release.executable)
                                for _ in range(2))
    name = placement_node.find_placed_name()
    placement_node.terminate()
    old_node.create_database(name, "CREATE TABLE items(value)")
    deployment.rig.set_profile("reference")
    streams = [old_node.open_stream(name) for _ in range(3)]
    for stream in streams:
        stream.run_sql("PRAGMA cache_size = 100")
    new_node = deployment.start_node(node_id=placement_node.node_id, address=placement_node.address)

    def run_transaction() -> str | None:
        stream = new_node.open_stream(name)
        error_code = stream.run_each("BEGIN IMMEDIATE", "SELECT count(*) FROM items", WRITE_SQL)
        time.sleep(0.2)
        return error_code or stream.run_each("COMMIT")

    writers = [partial(stream.run_each, WRITE_SQL) for stream in streams]
    writers += [run_transaction] * 24
    writers += [lambda: new_node.send_sql(name, WRITE_SQL).error_code] * 16
    with ThreadPoolExecutor(len(writers)) as executor:
        error_codes = sum(executor.map(
            lambda write, interval: [write() for _ in repeat_for(22, interval)],
            writers, [0.3] * 3 + [0.1] * (len(writers) - 3)), [])
    assert set(error_codes) == {None}
    assert new_node.run_sql(name, "SELECT count(*) FROM items") == [(len(error_codes),)]
