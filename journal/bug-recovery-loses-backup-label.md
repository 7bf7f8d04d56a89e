# A recovery erased versions that only the backup had

**Found by:** a model testing the storage fixes: `recovery_loses_backup_label`.

**Symptom:** after the documented recovery from lost objects, a label in the backup gave `CORRUPT_OBJECT`.

**Cause:** the fix in bug-backup-of-damaged-history.md let a forced run replace the backup's manifest, whose log
was the only copy of the versions that the source had moved to a lost leaf.

**Fix:** `src/db/backup_history.cc` stores that manifest as a manifest copy, attaches the labels to it, and lists
its other versions as restore points. Later runs keep both until the source expires or deletes them. Storing the
manifest under the lost leaf's name was rejected: a later label would read an earlier version's pages.

**Cost:** no format change, so only the newest 64 unlabelled versions of that log stay. The run repeats its
listings and checks once.

**Tests:** `test_recovery_loses_backup_label`, `test_recovery_loses_older_unlabelled_versions` (expected to fail).

A model testing this fix found `preserved_version_has_invalid_level`: it worked only for a database that had never been
compacted, because the preserved manifest kept its archive, which a leaf may not have. The test of that name shows it.
