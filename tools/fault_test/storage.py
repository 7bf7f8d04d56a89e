"""Checks that cleanup shrinks every tenant to about the size of a fresh import."""

import contextlib
import tempfile
import time
import urllib.parse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator
from xml.etree import ElementTree

from fault_test.audit import COMMAND_CONCURRENCY
from fault_test.local_clients import CliClient
from fault_test.node_client import call_admin_api
from fault_test.observations import Violation
from fault_test.record import RequestError
from fault_test.schema import Tenants
from fault_test.testbed import BUCKET, RETENTION_ARGUMENTS, STORE_PREFIX, Testbed
from support.hrana import send_request

MAX_STORAGE_RATIO = 1.3
MAX_TOMBSTONE_BYTES = 4096
CLEANUP_TIMEOUT_SECONDS = 60.0
POLL_INTERVAL_SECONDS = 2.0


def list_objects(rig_url: str) -> Iterator[tuple[str, str, int]]:
    """Yields the database name, key and size of each object, from the store's own listing."""
    parameters = {"list-type": "2", "prefix": f"{STORE_PREFIX}/"}
    while True:
        response = send_request("GET", f"{rig_url}/{BUCKET}?{urllib.parse.urlencode(parameters)}")
        listing = ElementTree.fromstring(response.body)
        for entry in listing.iterfind("{*}Contents"):
            key = entry.findtext("{*}Key", "")
            yield key.split("/")[1].partition("-")[2], key, int(entry.findtext("{*}Size", ""))
        parameters["continuation-token"] = listing.findtext("{*}NextContinuationToken", "")
        if not parameters["continuation-token"]:
            return


def list_stored_bytes(rig_url: str) -> Counter[str]:
    stored_bytes: Counter[str] = Counter()
    for name, _, size in list_objects(rig_url):
        stored_bytes[name] += size
    return stored_bytes


def remove_labels_and_forks(testbed: Testbed, tenants: Tenants) -> None:
    url = testbed.get_urls()[0]

    def remove_retained_data(name: str) -> None:
        if "-fork-" in name:
            with contextlib.suppress(RequestError):  # Most are deleted already.
                call_admin_api(url, "DELETE", name)
        elif name in tenants.get_all():
            for version in call_admin_api(url, "GET", f"{name}/versions"):
                if version["label"]:
                    call_admin_api(url, "DELETE", f"{name}/snapshot?label={version['label']}")

    with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
        list(executor.map(remove_retained_data, list_stored_bytes(testbed.rig.url)))


def import_fresh_copies(cli: CliClient, tenants: Tenants) -> None:
    def import_fresh_copy(tenant: str) -> None:
        with tempfile.TemporaryDirectory() as directory:
            cli.run_command("export", tenant, Path(directory) / "copy.db")
            cli.run_command("import", Path(directory) / "copy.db", f"{tenant}-fresh")

    with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
        list(executor.map(import_fresh_copy, tenants.get_all()))


def check_storage(testbed: Testbed, cli: CliClient, tenants: Tenants) -> list[Violation]:
    """Requires that the load has stopped. Prints the measured ratios."""
    remove_labels_and_forks(testbed, tenants)
    import_fresh_copies(cli, tenants)
    # The CLI and the extension retain their versions for the default 7 days, so their tenants
    # need `gc` with the short retention. All others depend on the nodes alone.
    contested_tenants = [*tenants.get_shared(), *tenants.get_replaced()]
    start_time = time.monotonic()
    while True:
        sizes = list_stored_bytes(testbed.rig.url)
        ratios = {name: sizes[name] / sizes[f"{name}-fresh"] for name in tenants.get_all()}
        deleted_sizes = {name: size for name, size in sizes.items() if "-fork-" in name}
        violations = [
            *(Violation("storage", name, f"stores {ratio:.2f} times a fresh import")
              for name, ratio in ratios.items() if ratio > MAX_STORAGE_RATIO),
            *(Violation("storage", name, f"is deleted and stores {size} bytes")
              for name, size in deleted_sizes.items() if size > MAX_TOMBSTONE_BYTES)]
        elapsed_seconds = time.monotonic() - start_time
        if not violations or elapsed_seconds > CLEANUP_TIMEOUT_SECONDS:
            break
        with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
            list(executor.map(lambda name: cli.run_command("gc", name, *RETENTION_ARGUMENTS),
                              [item.tenant for item in violations
                               if item.tenant in contested_tenants]))
        time.sleep(POLL_INTERVAL_SECONDS)
    print(f"Stored bytes over a fresh import, after {elapsed_seconds:.0f} s: mean "
          f"{sum(ratios.values()) / len(ratios):.2f}, max {max(ratios.values()):.2f}; "
          f"{len(deleted_sizes)} deleted tenants keep at most "
          f"{max(deleted_sizes.values(), default=0)} bytes")
    return violations
