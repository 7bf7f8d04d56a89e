"""Follows the fleet's change feed during the faults, and checks that it names each last change."""

import json
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Sequence

from fault_test.local_clients import CliClient
from fault_test.observations import Violation
from fault_test.record import RequestError

POLL_INTERVAL_SECONDS = 2.0
MAX_LAG_SECONDS = 60.0
INSPECTION_CONCURRENCY = 8


class FeedFollower:
    """Runs `coldpage changes --all` from its last cursor, on a thread, until it is closed."""

    def __init__(self, cli: CliClient, requires_finalization: bool) -> None:
        self.cli = cli
        # In a store of format 3, the feed starts with the finalization.
        self.start_time = math.inf if requires_finalization else 0.0
        self.versions: dict[str, int] = {}
        self.last_entries: dict[str, tuple[int, str]] = {}  # Of the entries of a known kind.
        self.violations: list[Violation] = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.follow_feed)
        self.thread.start()

    def close(self) -> None:
        self.stop_event.set()
        self.thread.join()

    def follow_feed(self) -> None:
        options: list[str] = []
        while not self.stop_event.wait(POLL_INTERVAL_SECONDS):
            try:
                output = self.cli.run_command("changes", "--all", *options)
            except RequestError as error:
                if error.code in ("CURSOR_EXPIRED", "CRASH"):
                    self.violations.append(Violation("change_feed", "", str(error)))
                    return
                continue
            self.start_time = min(self.start_time, time.time())
            for page in map(json.loads, output.splitlines()):
                options = ["--cursor", page["cursor"]]
                for change in page["changes"]:
                    name, entry = change["database"], (change["version"], change["kind"])
                    self.versions[name] = max(self.versions.get(name, 0), change["version"])
                    if change["kind"] != "unknown":
                        self.last_entries[name] = max(self.last_entries.get(name, entry), entry)

    def wait_for_tenant(self, name: str, deadline: float) -> list[Violation]:
        try:
            last_version = json.loads(self.cli.run_command("versions", name, "--json"))[-1]
            if datetime.fromisoformat(last_version["time"]).timestamp() < self.start_time:
                return []
            expected_version = last_version["version"]
        except RequestError as error:
            if error.code != "NO_SUCH_DATABASE":
                return [Violation("change_feed", name, f"`versions` fails: {error}")]
            if self.start_time:
                return []
            expected_version = None
        while True:
            version, kind = self.versions.get(name, 0), self.last_entries.get(name, (0, ""))[1]
            if kind == "delete" if expected_version is None else version >= expected_version:
                return []
            if time.monotonic() > deadline:
                return [Violation("change_feed", name, f"the feed ends with {kind} {version}, "
                                  f"expected {expected_version or 'a delete'}")]
            time.sleep(POLL_INTERVAL_SECONDS / 4)

    def check_tenants(self, names: Sequence[str]) -> list[Violation]:
        """Requires that nothing writes to the tenants any more."""
        deadline = time.monotonic() + MAX_LAG_SECONDS
        with ThreadPoolExecutor(INSPECTION_CONCURRENCY) as executor:
            results = list(executor.map(lambda name: self.wait_for_tenant(name, deadline), names))
        return self.violations + [violation for result in results for violation in result]
