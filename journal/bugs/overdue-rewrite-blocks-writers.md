# The wait for an overdue rewrite failed other writers

**Found by:** a model testing the fixes for processes and updates. Reports: `failed_flush_blocks_writers`,
`overdue_flush_runs_compaction`.

**Symptom:** Extension processes with a 5 s busy timeout got `SQLITE_BUSY` during a 13 s compaction, or while uploads
failed.

**Cause:** The fix of [starved rewrites](extension-compaction-starves.md) held the machine's writer lock with no
deadline, and again after every takeover.

**Fix:** The wait ends after the connection's busy timeout. The rewrite holds a second machine lock until it
ends, and no other commit waits meanwhile, so the waits of queued writers do not add up.

**Rejected alternatives:** A fixed deadline would starve compactions that a longer busy timeout permits. Running only a
flush does not suffice, because it would queue behind the background compaction.

A first version waited for a third of the timeout, which still failed a writer with a much shorter one. The holder now marks
its wait in the machine lock. That time counts against no waiter's timeout. A waiter that has waited for its own, or that
has read and cannot wait, asks the holder to stop.

**Cost:** A write can take twice its busy timeout.

**Discarded rewrites.** With uploads of 3 s, a flush took 6 s, although it needs one round of uploads. It waited for the process's
previous rewrite, which another process's commit had discarded, but which ran to its end. The extension now cancels the uploads of
such a rewrite within 0.2 s of seeing the takeover. Nodes and commands do not, because a cancelled upload could be stored after a
purge's last listing.

**Not fixed:** A rewrite that outlasts the wait is discarded by the next process's commit, and the log can grow to its
limit. A wait of up to 60 s kept the manifest at 163 kB instead of 733 kB, but stalled
all writers for 6 to 8 s. So the application's timeout decides.

No fix exists within the protocol. A rewrite needs one epoch from its first upload to its publication, because cleanup can
delete any unreferenced object of an earlier one. Another process's commit starts an epoch, and is promised the lock within
twice its busy timeout. A longer rewrite therefore needs either failed writes, or processes that share an epoch and its
`sealed_sequence`, which the cleanup of earlier releases does not expect.

**Tests:** `test_failed_flush_blocks_writers`, `test_overdue_flush_runs_compaction`,
`test_rewrite_fails_writer_with_short_timeout` and `test_rewrite_within_busy_timeout_finishes`.
`test_discarded_flush_delays_next_flush` and `test_slow_rewrite_starves` show the cancellation.
`test_rewrite_beyond_busy_timeout_starves` is expected to fail.
