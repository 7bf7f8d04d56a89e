"""Cleanup must end, collect garbage, and keep the versions of open transactions."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Node
from support.deployment import Deployment
from support.host_process import open_database, run_in_host_process, try_statements
from support.node_limits import make_series
from support.processes import poll_until

pytestmark = pytest.mark.slow

CLEANUP_OPTIONS = ["--cleanup-interval", "1s", "--reader-grace-period", "1s"]
MAX_SIZE_RATIO = 1.3
MESSAGE_EXPRESSION = (
    "'Dear customer ' || n || ', thank you for your order. It has left our warehouse, and it "
    "should arrive within three working days. You can follow the parcel on the page of your "
    "account. If anything is missing or damaged, reply to this message, and our support team will "
    "contact you. Kind regards.'")


def make_attachments_script(row_count: int) -> str:
    return f"""CREATE TABLE attachments(id INTEGER PRIMARY KEY, content); {make_series(row_count)}
               INSERT INTO attachments SELECT n, randomblob(100000) FROM series;"""


def import_fresh_copy(node: Node) -> None:
    content = node.send_request("GET", "/admin/databases/acme/file").body
    node.call_admin("PUT", "fresh/file", content)


def test_idle_compaction_loop(deployment: Deployment) -> None:
    deployment.import_database("acme", make_attachments_script(300) + f"""
        CREATE TABLE messages(id INTEGER PRIMARY KEY, state TEXT, body TEXT); {make_series(200_000)}
        INSERT INTO messages SELECT n, 'open', {MESSAGE_EXPRESSION} FROM series""")
    node = deployment.start_node(*CLEANUP_OPTIONS)
    node.run_sql("acme", "UPDATE messages SET state = 'done' WHERE id % 1000 < 600")
    time.sleep(20)
    max_count = node.read_metric("coldpage_compactions_total") + 1
    assert not poll_until(lambda: node.read_metric("coldpage_compactions_total") > max_count, 30, 1)


def test_deleted_blobs_never_collected(deployment: Deployment) -> None:
    """The notes are compressible. The attachments are not, and have a tenth of the pages."""

    def sum_object_sizes(database_name: str) -> int:
        return sum(deployment.rig.list_objects(f"-{database_name}/objects/").values())

    generator = random.Random(1)
    notes = (json.dumps({
        "contact_id": generator.randrange(100_000),
        "created_at": 1_700_000_000 + generator.randrange(10_000_000),
        "status": generator.choice(["open", "waiting_for_customer", "closed"]),
        "channel": generator.choice(["email", "telephone", "meeting"]),
        "summary": f"Discussed the renewal of contract {generator.randrange(10_000)}",
        "flags": {"is_archived": False, "is_pinned": False, "is_shared_with_team": True},
    }) for _ in range(90_000))
    path = deployment.create_file("acme.db", "CREATE TABLE notes(body); INSERT INTO notes VALUES "
                                  + ",".join(f"('{note}')" for note in notes))
    deployment.create_file("acme.db", make_attachments_script(path.stat().st_size // 900_000))
    node = deployment.start_node(*CLEANUP_OPTIONS, "--restore-window", "2s")
    node.call_admin("PUT", "acme/file", path.read_bytes())
    node.run_sql("acme", "DELETE FROM attachments")
    import_fresh_copy(node)
    max_size = MAX_SIZE_RATIO * sum_object_sizes("fresh")
    assert poll_until(lambda: sum_object_sizes("acme") <= max_size, 40, 1)


def test_replaced_blobs_stay_stored(deployment: Deployment) -> None:
    """The attachments have a tenth of the pages of their group, and half of its stored bytes."""
    deployment.import_database("acme", make_attachments_script(33) + f"""
        CREATE TABLE messages(id INTEGER PRIMARY KEY, token TEXT, body TEXT); {make_series(85_000)}
        INSERT INTO messages SELECT n, hex(randomblob(8)), {MESSAGE_EXPRESSION} FROM series""")
    node = deployment.start_node(*CLEANUP_OPTIONS, "--restore-window", "1s")
    node.run_sql("acme", "UPDATE attachments SET content = randomblob(100000)")
    for operation in ("compact", "gc", "gc"):
        time.sleep(6)
        node.call_admin("POST", f"acme/{operation}")
    import_fresh_copy(node)
    max_size = MAX_SIZE_RATIO * node.call_admin("GET", "fresh")["stored_bytes"]
    assert node.call_admin("GET", "acme")["stored_bytes"] <= max_size


@run_in_host_process
def test_delayed_compaction_loses_grace_period(deployment: Deployment) -> None:
    node = deployment.start_node("--reader-grace-period", "10s")
    node.create_database("acme", f"""
        CREATE TABLE items(id INTEGER PRIMARY KEY, data);
        {make_series(1000)} INSERT INTO items SELECT n, randomblob(3000) FROM series""")
    node.call_admin("POST", "acme/compact")
    time.sleep(2)  # The next compaction shares the grace period of the first one.
    node.run_sql("acme", "UPDATE items SET data = zeroblob(3000) WHERE id % 4 = 0")
    with (ThreadPoolExecutor() as executor,
          deployment.rig.inject_fault("error", method="PUT", key="*-acme/manifest")):
        executor.submit(node.send_request, "POST", "/admin/databases/acme/compact")
        time.sleep(21)
        reader = open_database("acme", "&hydration=off")
        assert try_statements(reader, "BEGIN", "SELECT count(*) FROM sqlite_schema") == [(1,)]
    time.sleep(3)
    node.call_admin("POST", "acme/gc")
    assert try_statements(reader, "SELECT count(*) FROM items WHERE data > x''") == [(1000,)]
