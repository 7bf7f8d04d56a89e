# Damaged history stopped all backups of a database

**Found by:** a model testing recovery: `recovery/recovered_database_not_backed_up`.

**Symptom:** after a forced import over lost objects, every backup failed and kept the old rows.

**Cause:** the import retains the damaged versions, and the backup read their manifest copies only in the
source.

**Fix:** the backup reads a copy from the destination if the source lacks it. If both do, a forced run, and
every later one, copies all other versions and exits with 1. Dropping the history at the import was rejected:
the backup would then drop its intact copy.

**Cost:** `gc` still fails for that database until the damaged versions expire, because an unreadable copy
hides references. The manual names the command that expires them.

**Tests:** `test_NAME` in `tests/regressions/` for each report,
`test_backup_continues_after_both_stores_lost_history`.
