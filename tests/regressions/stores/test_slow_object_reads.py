"""A read finishes if only the replies for its objects are later than the first stall timeout."""

from contextlib import suppress

import pytest

from support.deployment import Deployment


@pytest.mark.slow
@pytest.mark.parametrize("delay_ms", [500, 1500])
def test_read_outlasts_late_objects(deployment: Deployment, delay_ms: int) -> None:
    deployment.import_database("tenant", "CREATE TABLE files AS SELECT randomblob(2000000) data")
    node = deployment.start_node()
    deployment.rig.add_fault("delay", method="GET", key="*tenant/objects/*", delay_ms=delay_ms)
    rows = None
    with suppress(TimeoutError):
        rows = node.run_sql("tenant", "SELECT length(hex(data)) FROM files", timeout_seconds=15)
    assert rows == [(4000000,)]
