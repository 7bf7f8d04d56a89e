# A local read with `lease=on` replaced a write transaction

Found by a model testing the extension: `local_reader_replaces_no_writer` and `workers_with_one_uri_replace_no_writer`. 68d8f78 has it too.

**Symptom.** A reader with `lease=on` made the `COMMIT` of another local process fail with `SQLITE_BUSY`, although both shared the writer
lock. Among four workers with one such URI, an autocommit write failed despite its busy timeout in 8 of 21 new databases.

**Cause.** The takeover that a read starts ignored `MachineLock`.

**Fix.** That takeover is skipped while the lock has a holder or a waiter, and a read after 2 s tries again. During its manifest write it
locks a separate byte, for which a new holder waits. It does not take the writer lock itself, since a reader would then give
`SQLITE_BUSY` to writers without a busy timeout.

**Cost.** A write waits for a running takeover, also one of its own process, for up to 1 s outside its busy timeout. That limit keeps a
paused reader from blocking writers, so a slower takeover can still replace a transaction.

**Tests.** `test_local_read_takeover.py`, in which the case `slow_takeover` is an expected failure.
