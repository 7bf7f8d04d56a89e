# A first open waited for a failing deletion log

**Found by** a model testing the fix of purge-scope.md. 68d8f78 did not have it.

**Symptom.** With `cache_dir`, the first open took 4.1 s while reads of the deletion log got 503.

**Cause.** The open waited for the purge of the disk cache, including its retries.

**Fix.** The purge runs in a task. The open waits for it only until a request is retried, since no read depends on it.

**Cost.** A process that then exits at once leaves the purge to the next one.

**Test.** `test_open_waits_for_deletion_log`.
