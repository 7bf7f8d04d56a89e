# The wait for an overdue rewrite failed other writers

**Found by:** a model testing the fixes for processes and updates. Reports: `failed_flush_blocks_writers`,
`overdue_flush_runs_compaction`.

**Symptom:** Extension processes with a 5 s busy timeout got `SQLITE_BUSY` during a 13 s compaction, or while uploads
failed.

**Cause:** The fix of [starved rewrites](bug-extension-compaction-starves.md) held the machine's writer lock with no
deadline, and again after every takeover.

**Fix:** The wait ends after a third of the connection's busy timeout. The rewrite holds a second machine lock until it
ends, and no other commit waits meanwhile, so the waits of queued writers do not add up.

**Rejected alternatives:** A fixed deadline would starve compactions that a longer busy timeout permits. Running only a
flush does not suffice, because it would queue behind the background compaction.

**Cost:** A compaction that outlasts the wait is still discarded by the next process's commit. It needs a longer busy
timeout or a pause in the writes; until then the log can grow to its limit. A writer with a much shorter timeout than
the others can still get `SQLITE_BUSY`.

**Tests:** `test_failed_flush_blocks_writers` and `test_overdue_flush_runs_compaction` in tests/regressions.
