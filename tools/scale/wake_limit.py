"""The least latency of cold wakes on the `reference` profile, by a seeded simulation.

A wake is two dependent rounds. A round ends with the last of its requests, and a request with the
first of its copies. Each copy's body starts after an independent delay, and all bodies share the
link equally. CPU time, handshakes, forwarding, scans and failure detection cost nothing.
"""

import heapq
import math
import random
from typing import Sequence

DELAY_RANGE_MS = (40, 150)
CONNECTION_KB_PER_MS = 90
ROUND_SIZES_KB = (250, 150)
REQUEST_COUNT = 3  # Of each round.
COPY_COUNT = 3  # Of each request. The slower copies are cancelled without cost.


def simulate_wakes(start_times_ms: Sequence[float], shared_mb_per_s: float) -> list[float]:
    """Returns the latency of each wake in ms."""
    rng = random.Random(0)
    # Entries of (time or service at which the event occurs, wake index, round index).
    first_bytes: list[tuple[float, int, int]] = []
    transfer_ends: list[tuple[float, int, int]] = []
    pending_counts = [0] * len(start_times_ms)
    latencies = [0.0] * len(start_times_ms)

    def start_round(start_ms: float, wake_index: int, round_index: int) -> None:
        pending_counts[wake_index] = REQUEST_COUNT
        for _ in range(REQUEST_COUNT):
            delay_ms = min(rng.uniform(*DELAY_RANGE_MS) for _ in range(COPY_COUNT))
            heapq.heappush(first_bytes, (start_ms + delay_ms, wake_index, round_index))

    for index, start_ms in enumerate(start_times_ms):
        start_round(start_ms, index, 0)
    # `service_kb` is what a transfer would have received since time zero.
    time_ms = service_kb = 0.0
    while first_bytes or transfer_ends:
        rate = min(CONNECTION_KB_PER_MS, shared_mb_per_s / max(len(transfer_ends), 1))
        end_ms = time_ms + (transfer_ends[0][0] - service_kb) / rate if transfer_ends else math.inf
        next_ms = min(end_ms, first_bytes[0][0] if first_bytes else math.inf)
        service_kb += rate * (next_ms - time_ms)
        time_ms = next_ms
        if next_ms < end_ms:
            _, wake_index, round_index = heapq.heappop(first_bytes)
            heapq.heappush(transfer_ends, (service_kb + ROUND_SIZES_KB[round_index] / REQUEST_COUNT,
                                           wake_index, round_index))
            continue
        _, wake_index, round_index = heapq.heappop(transfer_ends)
        pending_counts[wake_index] -= 1
        latencies[wake_index] = time_ms - start_times_ms[wake_index]
        if pending_counts[wake_index] == 0 and round_index + 1 < len(ROUND_SIZES_KB):
            start_round(time_ms, wake_index, round_index + 1)
    return latencies
