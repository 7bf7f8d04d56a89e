# A late compaction left readers no grace period

**Found by:** a model testing the core: `core/delayed_compaction_loses_grace_period`.

**Symptom:** a transaction got `SNAPSHOT_EXPIRED` 3 s after it began.

**Cause:** a delayed write postponed only the entries that started with it, not the older one that it shared.

**Fix:** an entry expires only after every write that can share it has had its grace period. A delete still
ends all grace periods, so an undelete does not bring them back; such a reader gets an error.

**Cost:** none.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
