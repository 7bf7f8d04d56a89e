"""Divides a wake's latency into phases and activities, and explains a slow one."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, Iterable, Sequence

from run_records import StoreRequest

PHASES = ("send lag", "client and forwarding", "before round 1", "round 1", "planning", "round 2",
          "later rounds", "after the last round")
# The phases of the time before a round, and of the round.
ROUND_PHASES = (PHASES[2:4], PHASES[4:6], (PHASES[6], PHASES[6]))
COMPUTING = "computing"
SENDING = "sending"
STORE_DELAY = "store's delay"
DISPATCH = "until the store has the request"
RIG_LATENESS = "rig's lateness"
RECEIPT = "until the node has the reply"
NODE_WAIT = "other waits on the node"
FORWARDING = "client and forwarding"
SEND_LAG = "send lag"
UNMATCHED = "rounds without a request log"
ACTIVITIES = (COMPUTING, SENDING, STORE_DELAY, DISPATCH, RIG_LATENESS, RECEIPT, NODE_WAIT,
              FORWARDING, SEND_LAG, UNMATCHED)
CLOCK_TOLERANCE_MS = 1.5  # Between the logs of a node and of its gateway.
MAX_LOG_DELAY_MS = 500
ANSWERED_VERDICTS = ("correct", "unchecked")
MORE_BYTES_RATIO = 2


def compute_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(len(ordered) * percent / 100), 1) - 1] if ordered else math.nan


@dataclass
class Wake:
    """A tenant's first request. The fields from `host` on stay empty without a node's record."""
    sample: dict[str, Any]  # Of coldpage-bench.
    application: str
    is_on_failed_node: bool
    host: str = ""
    server_start_ms: float = 0  # Unix time on the clock of `host`.
    phase_times_ms: dict[str, float] = field(default_factory=dict)
    activity_times_ms: dict[str, float] = field(default_factory=dict)
    lateness_cause: str = ""  # Of the latest reply that a round waited for.
    has_waited_for_only_copy: bool = False  # Whether its longest such reply had no duplicate.
    cpu_wait_ms: float = 0  # The run-queue wait and steal of its machine while it ran.
    # Of each fetch, from its submission to the arrival of its first copy. Empty for 0.4.0.
    connection_waits_ms: list[float] = field(default_factory=list)
    # Of each fetch, from the arrival of its first copy to the first byte of any copy.
    first_byte_times_ms: list[float] = field(default_factory=list)
    copy_counts: list[int] = field(default_factory=list)

    def get_latency_ms(self) -> float:
        is_answered = self.sample["verdict"] in ANSWERED_VERDICTS
        return float(self.sample["latency_ms"]) if is_answered else math.inf

    def add_server_record(self, host: str, record: dict[str, Any],
                          requests: Sequence[StoreRequest]) -> None:
        """`requests` are those of the tenant on `host`."""
        self.host = host
        duration_ms = record["duration_ms"]
        self.server_start_ms = record["time_ms"] - duration_ms
        # The node reads the record's time after the duration, and can lose the CPU in between.
        for fetch_round in record["rounds"][:1]:
            starts_ms = [request.arrival_ms - fetch_round["start_ms"] for request in requests]
            self.server_start_ms = min(
                start_ms for start_ms in [self.server_start_ms, *starts_ms]
                if start_ms > self.server_start_ms - MAX_LOG_DELAY_MS)
        fetches = self.group_copies(requests, duration_ms, record.get("fetches"))
        phases = self.phase_times_ms = dict.fromkeys(PHASES, 0.0)
        activities = self.activity_times_ms = dict.fromkeys(ACTIVITIES, 0.0)
        phases["send lag"] = activities[SEND_LAG] = self.sample["send_lag_ms"]
        phases["client and forwarding"] = activities[FORWARDING] = (
            self.sample["latency_ms"] - self.sample["send_lag_ms"] - duration_ms)
        time_ms = 0.0
        replies = []
        # Where rounds overlap, the time counts for the earlier one.
        for index, fetch_round in enumerate(record["rounds"]):
            start_ms = max(fetch_round["start_ms"], time_ms)
            end_ms = max(fetch_round["end_ms"], start_ms)
            gap_phase, round_phase = ROUND_PHASES[min(index, len(ROUND_PHASES) - 1)]
            phases[gap_phase] += start_ms - time_ms
            phases[round_phase] += end_ms - start_ms
            if reply := self.divide_round(start_ms, end_ms, fetches):
                replies.append(reply)
            time_ms = end_ms
        phases["after the last round"] = duration_ms - time_ms
        local_time_ms = self.sample["latency_ms"] - sum(activities.values())
        activities[COMPUTING] = min(local_time_ms, record["cpu_ms"])
        activities[NODE_WAIT] = local_time_ms - activities[COMPUTING]
        if replies:
            self.lateness_cause = max(replies, key=lambda reply: reply.late_ms).get_lateness_cause()
            self.has_waited_for_only_copy = [
                max(replies, key=lambda reply: reply.delay_ms)] in fetches

    def group_copies(self, requests: Sequence[StoreRequest], duration_ms: float,
                     logged_fetches: list[dict[str, Any]] | None) -> list[list[StoreRequest]]:
        """Returns the copies of each GET during the wake, with times since `server_start_ms`."""
        copies = defaultdict(list)
        for request in sorted(requests):
            arrival_ms = request.arrival_ms - self.server_start_ms
            if request.method == "GET" and -CLOCK_TOLERANCE_MS <= arrival_ms <= duration_ms:
                copies[request.key, request.byte_range].append(
                    request._replace(arrival_ms=arrival_ms))
        start_times_ms = {(fetch["key"], fetch["offset"]): fetch["start_ms"]
                          for fetch in reversed(logged_fetches or [])}
        for group in copies.values():
            self.copy_counts.append(len(group))
            if first_byte_times := [copy.arrival_ms + copy.first_byte_ms - group[0].arrival_ms
                                    for copy in group if copy.first_byte_ms >= 0]:
                self.first_byte_times_ms.append(min(first_byte_times))
            start_ms = start_times_ms.get((group[0].key, group[0].get_offset()))
            if start_ms is not None:
                self.connection_waits_ms.append(max(group[0].arrival_ms - start_ms, 0))
        return list(copies.values())

    def divide_round(self, start_ms: float, end_ms: float,
                     fetches: list[list[StoreRequest]]) -> StoreRequest | None:
        """Follows and returns the reply that ended the round: its last fetch's fastest copy.

        That fetch can be older than the round, if the query used a download of the whole database.
        """
        replies = []
        for copies in fetches:
            if ends := [(copy.arrival_ms + copy.end_ms, copy) for copy in copies
                        if copy.end_ms >= 0]:
                replies.append(min(ends))
        replies = [entry for entry in replies
                   if start_ms - CLOCK_TOLERANCE_MS <= entry[0] <= end_ms + CLOCK_TOLERANCE_MS]
        if not replies:
            self.activity_times_ms[UNMATCHED] += end_ms - start_ms
            return None
        reply_end_ms, reply = max(replies)
        time_ms = start_ms
        for activity, activity_end_ms in (
                (DISPATCH, reply.arrival_ms), (STORE_DELAY, reply.arrival_ms + reply.delay_ms),
                (SENDING, reply_end_ms - reply.late_ms), (RIG_LATENESS, reply_end_ms),
                (RECEIPT, end_ms)):
            activity_ms = max(min(activity_end_ms, end_ms) - time_ms, 0)
            self.activity_times_ms[activity] += activity_ms
            time_ms += activity_ms
        return reply


def compute_mean_activities(wakes: Sequence[Wake]) -> dict[str, float]:
    recorded = [wake for wake in wakes if wake.host]
    return {activity: sum(wake.activity_times_ms[activity] for wake in recorded)
            / max(len(recorded), 1) for activity in ACTIVITIES}


class TailClassifier:
    """Names the activity in which a wake has lost the most time against the typical ones."""

    def __init__(self, typical_wakes: Sequence[Wake]) -> None:
        self.activity_times_ms = compute_mean_activities(typical_wakes)
        self.round_count, self.byte_count = (
            compute_percentile((wake.sample[name] for wake in typical_wakes), 50)
            for name in ("round_count", "store_bytes"))

    def classify_wake(self, wake: Wake) -> str:
        if wake.get_latency_ms() == math.inf:
            return f"fault: {wake.sample['verdict']}"
        if not wake.host:
            return "unknown: no record of a node"
        excess_ms, activity = max((wake.activity_times_ms[activity] - typical_ms, activity)
                                  for activity, typical_ms in self.activity_times_ms.items())
        if activity == FORWARDING and wake.is_on_failed_node:
            return "fault: its node had failed"
        if activity == COMPUTING:
            return "more work: CPU time"
        if activity == STORE_DELAY and wake.sample["round_count"] > self.round_count:
            return "more work: rounds"
        if activity == STORE_DELAY and wake.has_waited_for_only_copy:
            return "waiting: store's delay, without a duplicate"
        if activity == SENDING:
            has_more_bytes = wake.sample["store_bytes"] > MORE_BYTES_RATIO * self.byte_count
            return "more work: bytes" if has_more_bytes else "waiting: shared link"
        needs_cpu = activity in (DISPATCH, RECEIPT, NODE_WAIT)
        if activity == RIG_LATENESS:
            needs_cpu = wake.lateness_cause != "shard"
            activity += f" ({wake.lateness_cause})"
        is_starved = needs_cpu and wake.cpu_wait_ms >= excess_ms
        return f"{'slower machine' if is_starved else 'waiting'}: {activity}"
