"""Samples the CPU time, run-queue wait and steal of one machine and its processes, from /proc."""

import contextlib
import json
import os
import time
from collections import defaultdict
from pathlib import Path
from typing import Callable, Mapping

SAMPLE_INTERVAL_S = 0.1
# The columns of a CPU in /proc/stat.
CPU_STATES = ("computing",) * 3 + ("idle", "iowait", "network", "network", "steal")


class ProcessClock:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        # /proc has the run-queue wait only for each thread. Its descriptor stays open, for speed.
        self.descriptors: dict[str, int] = {}
        self.wait_ns_by_thread: dict[str, int] = {}
        self.wait_ns = 0
        self.cpu_ms = 0.0

    def read_times(self) -> tuple[float, float]:
        """Returns the CPU time and run-queue wait in ms. Both keep their values after an exit."""
        with contextlib.suppress(OSError):
            # This is the result of clock_getcpuclockid(3), which Python lacks.
            self.cpu_ms = 1000 * time.clock_gettime((~self.pid << 3) | 2)
            thread_ids = os.listdir(f"/proc/{self.pid}/task")
            for thread_id in self.descriptors.keys() - thread_ids:
                os.close(self.descriptors.pop(thread_id))
                self.wait_ns_by_thread.pop(thread_id, None)
            for thread_id in thread_ids:
                try:
                    self.add_thread_wait(thread_id)
                except OSError:  # The thread has exited.
                    continue
        return self.cpu_ms, self.wait_ns / 1e6

    def add_thread_wait(self, thread_id: str) -> None:
        if thread_id not in self.descriptors:
            self.descriptors[thread_id] = os.open(f"/proc/{self.pid}/task/{thread_id}/schedstat",
                                                  os.O_RDONLY)
        wait_ns = int(os.pread(self.descriptors[thread_id], 128, 0).split()[1])
        self.wait_ns += wait_ns - self.wait_ns_by_thread.get(thread_id, 0)
        self.wait_ns_by_thread[thread_id] = wait_ns


def read_machine_times(cpus: set[int]) -> dict[str, float]:
    """Returns the ms that `cpus` have spent in each state."""
    times: dict[str, float] = defaultdict(float)
    names = {f"cpu{cpu}" for cpu in cpus}
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in names:
            for state, tick_count in zip(CPU_STATES, ticks):
                times[state] += 1000 * int(tick_count) / os.sysconf("SC_CLK_TCK")
    return times


def sample_cpus(path: Path, pids: Mapping[str, list[int]], is_finished: Callable[[], bool]) -> None:
    """Writes a JSON line for each interval: its end, and the ms that each counter gained in it.

    `pids` has the processes of each kind, which are added. The kind "sampler" is this process.
    """
    cpus = os.sched_getaffinity(0)
    clocks = [(kind, ProcessClock(pid)) for kind, kind_pids in pids.items() for pid in kind_pids]
    previous_times: dict[str, float] = {}
    with open(path, "w") as output:
        while not is_finished():
            unix_time = time.time()
            times = read_machine_times(cpus)
            times |= {"elapsed": 1000 * time.monotonic(), "sampler_cpu": 1000 * time.process_time()}
            for kind, clock in clocks:
                cpu_ms, wait_ms = clock.read_times()
                times[f"{kind}_cpu"] += cpu_ms
                times[f"{kind}_wait"] += wait_ms
            if previous_times:
                print(json.dumps({"time": round(unix_time, 3)} | {
                    name: round(value - previous_times[name], 1) for name, value in times.items()}),
                    file=output)
            previous_times = times
            time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)
