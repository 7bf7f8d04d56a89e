# A late compaction left readers no grace period

**Found by:** a model testing the core: `core/delayed_compaction_loses_grace_period`.

**Symptom:** a transaction got `SNAPSHOT_EXPIRED` 3 s after it began.

**Cause:** a delayed write postponed only the entries that started with it, not the older one that it shared.

**Fix:** an entry expires only after every write that can share it has had its grace period.
An undelete also dropped all entries (`core/undelete_loses_grace_period`), and now restores them.

**Cost:** none.

**Tests:** `test_NAME` in `tests/regressions/` for the first report, and
`DeletionTest.UndeleteRestoresGracePeriods`.
