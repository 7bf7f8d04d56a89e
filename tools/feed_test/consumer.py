"""Keeps a copy of every tenant. It reads a row feed only when the fleet's feed names the tenant."""

import http.client
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Callable

from feed_test.tenant_copy import FeedError, TenantCopy
from support.hrana import HttpResponse, send_request

POLL_INTERVAL_SECONDS = 1.0
REQUEST_TIMEOUT_SECONDS = 5.0
TENANT_CONCURRENCY = 8
RETRYABLE_STATUSES = (409, 500, 503)


class Consumer:
    def __init__(self, get_urls: Callable[[], list[str]]) -> None:
        self.get_urls = get_urls
        self.copies: dict[str, TenantCopy] = {}
        self.due_names: set[str] = set()
        self.errors: list[str] = []
        self.reported_versions: Counter[str] = Counter()
        self.entry_counts: Counter[str] = Counter()
        self.lags: list[tuple[float, float]] = []  # The time of an entry, and its lag in seconds.
        self.lock = threading.Lock()  # Guards `due_names`.

    def fetch_path(self, path: str) -> HttpResponse | None:
        try:
            response = send_request("GET", random.choice(self.get_urls()) + path,
                                    timeout_seconds=REQUEST_TIMEOUT_SECONDS)
        except (OSError, http.client.HTTPException):
            return None
        return None if response.status in RETRYABLE_STATUSES else response

    def follow_fleet_feed(self, stop_event: threading.Event) -> None:
        query = ""
        while not stop_event.is_set():
            start_time = time.monotonic()
            if (response := self.fetch_path(f"/admin/changes{query}")) is None:
                time.sleep(POLL_INTERVAL_SECONDS / 10)
                continue
            if response.status != 200:
                self.errors.append(f"the fleet's feed fails: {response.body!r}")
                return
            page = response.parse_json()
            query = f"?cursor={page['cursor']}"
            for change in page["changes"]:
                self.entry_counts[change["kind"]] += 1
                change_time = datetime.fromisoformat(change["time"]).timestamp()
                # A repeated entry has no lag.
                if change["version"] > self.reported_versions[change["database"]]:
                    self.reported_versions[change["database"]] = change["version"]
                    self.lags.append((change_time, time.time() - change_time))
                with self.lock:
                    self.due_names.add(change["database"])
            if not page["has_more"]:
                stop_event.wait(start_time + POLL_INTERVAL_SECONDS - time.monotonic())

    def update_copies(self, stop_event: threading.Event) -> None:
        with ThreadPoolExecutor(TENANT_CONCURRENCY) as executor:
            while not stop_event.wait(POLL_INTERVAL_SECONDS / 10):
                with self.lock:
                    names, self.due_names = list(self.due_names), set()
                for name, is_done in zip(names, list(executor.map(self.update_copy, names))):
                    if not is_done:
                        with self.lock:
                            self.due_names.add(name)

    def update_copy(self, name: str) -> bool:
        """Returns False if it has to be repeated."""
        copy = self.copies.get(name) or TenantCopy()
        if (response := self.fetch_path(f"/db/{name}/changes?since={copy.version}")) is None:
            return False
        if response.status == 404:
            self.copies.pop(name, None)
        elif response.status != 200:
            self.errors.append(f"{name}: the row feed fails: {response.body!r}")
        else:
            try:
                copy.apply_lines(map(json.loads, response.body.splitlines()))
                copy.version = int(response.headers["Coldpage-Version"])
                self.copies[name] = copy
            except FeedError as error:
                self.errors.append(f"{name}: {error}")
                self.copies.pop(name, None)
                return False
        return True
