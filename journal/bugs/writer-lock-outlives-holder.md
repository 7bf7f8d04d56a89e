# A forked child kept its killed parent's writer lock

**Found by:** a model testing the extension. Report: `extension/writer_lock_outlives_holder`.

**Symptom:** Every local writer got `SQLITE_BUSY` until the child ended.

**Cause:** The lock belongs to an open file description, which a child shares.

**Fix:** A fork handler closes the lock descriptors in the child.

**Cost:** One mutex for each write transaction.

**Tests:** `test_writer_lock_outlives_holder` in tests/regressions.
