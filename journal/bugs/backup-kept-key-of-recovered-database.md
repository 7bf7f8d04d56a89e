# A backup kept a destroyed database's first key

Found by a model that tested the fix of [paused backups](paused-backup-used-destroyed-key.md). Release 0.4.0 has it too.

**Symptom.** A database was recovered after the loss of its ring, and later destroyed. A destination without a run between the two kept the
first key, so its old object versions stayed readable.

**Cause.** The backup marked its own keys only if it had one of the destroyed keys.

**Fix.** It marks them for every destroyed id that it has not recorded. An outdated run can then mark a later key of the source, so a run reads
the source's ring again before it removes a key. A [later fix](refused-backup-marked-key.md) removes such keys without marking them.

**Test.** `test_destruction_reaches_key_from_before_a_recovery`. The second read has no test.
