# The recovery of keys from a backup lost other databases

Found by a model testing encryption.

**Symptom.** After the guide's copy of a backup's `keys/`, intact databases that were newer than the backup were unreadable for good. A node that
kept running also lost each database that it created afterwards.

**Cause.** The backup had its own branch key under the source's object name.

**Fix.** Each branch key has an [immutable copy](../branch-key-copies.md), a backup gets its source's, and a process checks that its branch key is
stored before it wraps a ring with it. A store that is its own key store also restores `key-store-id`, which the recovery deleted, so that it
refuses another key store again.

**Limit.** If only 0.4.0 has ever opened the store, its branch key has no copy. The guide therefore overwrites nothing.

**Tests.** `tests/regressions/keys/test_key_loss.py`, with backups of both releases, and `VARIANT_RECOVERY` in `models/keys.pml`.
