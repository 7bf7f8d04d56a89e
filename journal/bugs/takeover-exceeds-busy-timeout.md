# A read's takeover delayed a write beyond its busy timeout

Found by a model that compared the manual with that of 68d8f78.

**Symptom.** A local write waited up to 1 s for [a read's takeover](local-read-replaces-writer.md), whatever its busy timeout, although the
promised limit is twice that timeout. A slower takeover still replaced the transaction, also with a busy timeout of 30 s.

**Cause.** b856b96 gave that wait a fixed duration in `MachineLock::Acquire`, after which the write continued.

**Fix.** The wait ends with the busy timeout. The write then gets `SQLITE_BUSY` before it has changed anything. A takeover also locks the byte of its
process ID, so a write of that process continues instead: its commit is queued after the takeover. A reader counts as paused after 4 s, which is below
the 5 s default timeout of Python and better-sqlite3.

**Cost.** A write without a busy timeout gets `SQLITE_BUSY` during another process's takeover. A paused reader blocks writers for 4 s instead of 1 s.

**Tests.** `test_read_takeover_obeys_busy_timeout`, `test_local_writer_waits_for_read_takeover[slow_takeover]`,
`test_own_read_takeover_needs_no_busy_timeout`.

**Remaining.** A takeover of over 4 s can still replace a transaction, whose `COMMIT` then gets `SQLITE_BUSY`. Without that limit, a paused reader would block
all writers. `test_stalled_read_takeover_replaces_no_writer` is an expected failure.

**Custom busy handlers.** A model testing this fix found that a transaction that had read got `SQLITE_BUSY` at once with such a handler: its busy timeout is 0, and
SQLite calls no handler there. The wait now calls it (`test_read_takeover_calls_busy_handler`).
