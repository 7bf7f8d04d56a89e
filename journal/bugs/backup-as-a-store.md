# A backup did not behave as a complete store

**Found by:** a model testing the operator's tools: `operator/backup_omits_recoverable_delete`,
`operator/interrupted_backup_fails_recovery`, `operator/backup_time_selects_two_versions`,
`operator/backup_run_fails_export`.

**Symptom:** a deleted database behind an unfinished import was omitted; `gc --all` failed after an
interrupted run; one time selected two versions; a run failed an export.

**Cause:** the backup did not follow the rules of other writers: a manifest precedes uploads, readers get a
grace period, and only the store that takes commits settles a time.

**Fix:** an unfinished import with deleted databases is copied as a tombstone. A first copy starts with a
`CREATING` manifest. The objects of a replaced, retained version stay until the next run. No barrier replaces
a copied manifest unless the store has a lease holder.

**Cost:** one more write for each new database. In a backup, a time after the last copied write is refused,
and the error names the version number.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
