# A local read with `lease=on` replaced a write transaction

Found by a model testing the extension: `local_reader_replaces_no_writer` and `workers_with_one_uri_replace_no_writer`. 68d8f78 has it too.

**Symptom.** A reader with `lease=on` made the `COMMIT` of another local process fail with `SQLITE_BUSY`, although both shared the writer
lock. Among four workers with one such URI, an autocommit write failed despite its busy timeout in 8 of 21 new databases.

**Cause.** The takeover that a read starts ignored `MachineLock`.

**Fix.** That takeover is skipped while the lock has a holder or a waiter, and a read after 2 s tries again. During its manifest write it
locks separate bytes, for which a new holder [waits within its busy timeout](takeover-exceeds-busy-timeout.md). It does not take the
writer lock itself, for which a deferred transaction that has read cannot wait.

**Cost.** A write waits for a running takeover, also one of its own process.

**Tests.** `test_local_read_takeover.py`.
