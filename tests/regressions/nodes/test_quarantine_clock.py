"""The record of a quarantined request ages by the store's clock."""

from support.deployment import Deployment
from support.rig import STORE_URL

RECORD_KEY = "quarantine/0123456789abcdef"


def test_fast_clock_keeps_quarantine_record(deployment: Deployment) -> None:
    deployment.rig.send_request("PUT", f"{STORE_URL.removeprefix('s3://')}/{RECORD_KEY}", b"")
    deployment.start_node(command_prefix=deployment.make_clock_prefix(2 * 3600))
    assert len(deployment.rig.list_objects(RECORD_KEY)) == 1
