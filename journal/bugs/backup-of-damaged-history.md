# Damaged history stopped all backups of a database

**Found by:** a model testing recovery: `recovery/recovered_database_not_backed_up`.

**Symptom:** after a forced import over lost objects, every backup failed and kept the old rows.

**Cause:** the import retains the damaged versions, and the backup read their manifest copies only in the
source.

**Fix:** the backup reads a copy from the destination if the source lacks it. If both do, a forced run, and
every later one, copies all other versions and exits with 1. Dropping the history at the import was rejected:
the backup would then drop its intact copy.

`gc` failed too, because an unreadable copy hides references. A copy references no object of a later epoch than its own, so
cleanup now warns, and deletes only dead objects of later epochs. A failed request still ends the run.
The report's count of versions also read a lost leaf, which failed the command that expires it: a model testing the
operator's tools found `lost_history_cannot_be_expired`.

**Cost:** older garbage stays until the damaged versions expire. The manual names the command that expires them.

**Tests:** `test_NAME` in `tests/regressions/` for each report,
`test_backup_continues_after_both_stores_lost_history`, `test_lost_history_fails_cleanup`,
`test_cleanup_keeps_objects_of_lost_leaf`.
