# A write with an idempotency key crashed nodes despite a quarantine

**Found by:** a model testing the finality of keyed errors.

**Symptom:** a database whose manifest writes crashed nodes was quarantined, but a write with a key crashed the next node too.

**Cause:** `REQUEST_QUARANTINED` was a final error, so the node took the database over and wrote its manifest. Version 0.3.0 did that
only for a key that had committed.

**Fix:** that error is not final, and a node writes no manifest for a key of a quarantined database. A resent copy still does, since
it must report the outcome of the earlier ones, and the number of copies is limited.

**Test:** `test_quarantined_database_gets_no_manifest_write`, `test_crashes_in_other_threads_quarantine_database`.
