# The extension's writer queue was unfair, and doubled the busy timeout

**Found by:** models testing the extension and the known issues. Reports: `extension/writer_lock_not_fifo`,
`extension/writer_starves_after_timeout`, `known/busy_timeout_doubled`.

**Symptom:** New transactions overtook waiting ones. A statement that had timed out once never queued again. A blocked
write waited for two busy timeouts.

**Cause:** An attempt without a timeout ignored the queue. The file layer and SQLite's busy handler each waited for
the whole timeout, and the file layer did not learn when SQLite gave up, so it kept its count of attempts.

**Fix:** Every attempt lets earlier waiters go first. When the queue's wait has used the timeout, the file layer
exhausts SQLite's handler, which `SQLITE_FCNTL_BUSYHANDLER` provides, and resets its count.

**Failed or rejected attempts:** Waiting inside SQLite's handler would leave the lock unused for up to 100 ms at each
turn. Failing at once behind a waiter would let a paused waiter block all writers without a busy timeout.

**Cost:** While a waiter is paused, each write transaction of that database starts 100 ms later. A connection with its
own busy handler, or none, no longer overtakes the queue.

**Tests:** `test_writer_lock_not_fifo`, `test_writer_starves_after_timeout`, `test_busy_timeout_doubled` and
`test_paused_waiter_blocks_no_writer` in tests/regressions.
