# A backup trusted keys, times and single replies

**Found by:** models testing recovery, history and the operator's tools: `recovery/backup_keeps_damaged_copy`,
`history/backup_stores_damaged_reply`, `known/backup_accepts_swapped_leaf`, `known/forced_backup_keeps_owner`,
`recovery/backup_finalizes_live_destination`, `recovery/purged_data_stays_in_backup`,
`recovery/purged_hints_stay_in_backup`, `operator/forced_backup_keeps_purged_rows`.

**Symptom:** a backup exited with 0 while the destination was damaged, held purged rows, or had been finalized
beside an old node.

**Cause:** an equal manifest ended the run, a listed key counted as an intact object, a hint was compared by
two stores' times, and `format` was copied as a hint.

**Fix:** a run compares sizes, and a forced one checksums. `is_backup_unfinished` stays in the manifest until
the deletions have succeeded; listing every name that was ever deleted would have broken the two GETs of an
unchanged database. A new lineage replaces all hints. `format` is decoded and only raised. A used store is not
adopted.

**Cost:** one manifest field, and a second manifest write in a run that deletes. `--force` reads the whole
backup, so `--database` limits it.

An unforced run still missed damage in an unchanged database, or of the same size. The copied manifest now has a hash of its
objects' keys, sizes and ETags, and every run compares it with a listing. After a mismatch it reads every object. Comparing
the two stores' ETags would not do, since they depend on the store and its encryption. That costs one field, one LIST
for an unchanged database, and one read of a whole backup of an earlier release.

**Tests:** `test_NAME` in `tests/regressions/` for each report, `test_forced_backup_repairs_changed_bytes`,
`test_unforced_backup_keeps_damaged_copy`, `test_unforced_backup_repairs_same_size`,
`test_backup_fails_while_both_copies_are_damaged`.
