# `coldpage-bench --wakes` ran without history

**Found by** a model measuring release 0.4.0, in [its final runs](../final-measurements.md).

**Symptom.** With `--wakes N`, nodes knew only the statements of the warm-up. The two application scenarios of
`scripts/run_benchmarks.py` therefore measured a fleet that had not learned their statements.

**Cause.** `--wakes` also filtered `history.jsonl` by the first N tenants of the trace. A history of other tenants was dropped whole.

**Fix.** `--wakes` shortens only the trace.

**Cost.** A short run of a workload with a long history now waits for all of it. `--history-speed` shortens that. The
applications' figures in `docs/benchmarks.md` were not measured again.

**Test.** `test_wake_limit_keeps_the_history_of_other_tenants` in `tests/bench/test_bench.py`. On 0.4.0, it replays the history of 2 of 6 tenants.
