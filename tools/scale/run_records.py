"""Reads the archive that `fleet.py finish-run` has written for one machine."""

import bisect
import json
import re
import tarfile
import urllib.parse
from collections import Counter
from datetime import datetime
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

LATENESS_CAUSES = ("event loop", "worker queue", "shard", "TLS or reader")
DATABASE_KEY_PATTERN = re.compile(r"[^/]+/[^/]+/([0-9a-f]{4}-([^/]+)/.*)")


class StoreRequest(NamedTuple):
    """A line of a gateway's --request-log. The times after `arrival_ms` are relative to it."""
    arrival_ms: float  # Unix time.
    method: str
    database: str  # Empty for a key of the whole fleet.
    key: str
    byte_range: str
    byte_count: int
    connection_age_ms: float  # Zero unless it is the first request of its connection.
    delay_ms: float
    first_byte_ms: float
    end_ms: float  # Negative if the reply was cancelled.
    late_ms: float
    cause_times_ms: tuple[float, ...]  # In the order of LATENESS_CAUSES.
    count_age_ms: float

    def get_lateness_cause(self) -> str:
        return max(zip(self.cause_times_ms, LATENESS_CAUSES))[1]

    def get_offset(self) -> int:
        match = re.search(r"\d+", urllib.parse.unquote(self.byte_range))
        return int(match[0]) if match else 0


def parse_request(line: str) -> StoreRequest:
    arrival_ms, _, method, resource, byte_range, _, byte_count, *fields = line.split("\t")
    times = list(map(float, fields))
    connection_age_ms, delay_ms, first_byte_ms, end_ms, late_ms, *waits, count_age_ms = times
    match = DATABASE_KEY_PATTERN.fullmatch(resource)
    return StoreRequest(float(arrival_ms), method, match[2] if match else "",
                        match[1] if match else resource, byte_range, int(byte_count),
                        connection_age_ms, delay_ms, first_byte_ms, end_ms, late_ms, tuple(waits),
                        count_age_ms)


class MachineRecords:
    def __init__(self, path: Path) -> None:
        with tarfile.open(path) as archive:
            self.texts = {member.name.removeprefix("./"): file.read().decode(errors="replace")
                          for member in archive
                          if "/operations/" not in member.name
                          and (file := archive.extractfile(member))}
        self.description = json.loads(self.texts.get("machine.json", "{}"))
        self.cpu_samples = [json.loads(line) for line in self.get_lines("cpu.jsonl")]

    def get_lines(self, name: str) -> list[str]:
        return self.texts.get(name, "").splitlines()

    def parse_requests(self) -> list[StoreRequest]:
        return [parse_request(line) for line in self.get_lines("rig-requests.tsv")]

    def parse_node_logs(self) -> list[dict[str, Any]]:
        """A line that is not JSON, as after a crash, gets the level "unstructured"."""
        records = []
        for name in self.texts:
            for line in self.get_lines(name) if re.fullmatch(r"node-\d+/log", name) else []:
                try:
                    record = json.loads(line)
                    # The log truncates its time to a millisecond.
                    unix_time = datetime.fromisoformat(record["time"]).timestamp()
                    record["time_ms"] = 1000 * unix_time + 0.5
                except ValueError:
                    record = {"level": "unstructured", "message": line}
                records.append(record)
        return records

    def sum_cpu_samples(self, start_ms: float, end_ms: float) -> dict[str, float]:
        """Adds each counter between two Unix times. Samples count by their overlap."""
        totals: Counter[str] = Counter()
        first_index, last_index = (
            bisect.bisect(self.cpu_samples, time_ms / 1000, key=itemgetter("time"))
            for time_ms in (start_ms, end_ms))
        for sample in self.cpu_samples[first_index:last_index + 1]:
            sample_end_ms = 1000 * sample["time"]
            sample_start_ms = sample_end_ms - sample["elapsed"]
            overlap_ms = min(sample_end_ms, end_ms) - max(sample_start_ms, start_ms)
            if overlap_ms > 0:
                totals.update({name: value * overlap_ms / sample["elapsed"]
                               for name, value in sample.items() if name != "time"})
        return dict(totals)
