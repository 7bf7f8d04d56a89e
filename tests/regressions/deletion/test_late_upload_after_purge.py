"""A store can apply an upload long after it has reported a failure."""

import time

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.slow

UPLOAD_DELAY_SECONDS = 15


def purge_before_late_upload(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE secrets(data)")
    deployment.rig.add_fault("late_write", method="PUT", key="*/objects/*", status=500, count=1,
                             delay_ms=UPLOAD_DELAY_SECONDS * 1000)
    deployment.run_sql("acme", "INSERT INTO secrets VALUES (randomblob(3000000))")
    deployment.run_command("delete", "acme", "--purge")
    time.sleep(UPLOAD_DELAY_SECONDS + 3)


def test_late_upload_survives_purge(deployment: Deployment) -> None:
    purge_before_late_upload(deployment)
    assert not deployment.rig.list_objects("acme/objects/")


def test_repeated_purge_erases_late_upload(deployment: Deployment) -> None:
    purge_before_late_upload(deployment)
    deployment.run_command("delete", "acme", "--purge")
    assert not deployment.rig.list_objects("acme/objects/")
