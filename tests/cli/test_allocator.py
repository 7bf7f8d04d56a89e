"""The options that the coldpage program gives to jemalloc."""

import os
import subprocess
from pathlib import Path

import pytest

MAX_ARENA_COUNT = 4


@pytest.mark.parametrize("max_cpu_count", [1, 2, 8])
def test_arena_count_follows_cpu_affinity(build_directory: Path, max_cpu_count: int) -> None:
    cpus = sorted(os.sched_getaffinity(0))[:max_cpu_count]
    statistics = subprocess.run(
        ["taskset", "--cpu-list", ",".join(map(str, cpus)), build_directory / "bin" / "coldpage",
         "--version"], env={"MALLOC_CONF": "stats_print:true"}, capture_output=True, text=True,
        check=True).stderr
    if "jemalloc" not in statistics:
        pytest.skip("a sanitized build does not link jemalloc")
    assert f"opt.narenas: {min(len(cpus), MAX_ARENA_COUNT)}\n" in statistics
    assert "opt.tcache_max: 8192\n" in statistics
