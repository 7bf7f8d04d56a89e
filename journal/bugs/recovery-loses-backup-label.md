# A recovery erased versions that only the backup had

**Found by:** a model testing the storage fixes: `recovery_loses_backup_label`.

**Symptom:** after the documented recovery from lost objects, a label in the backup gave `CORRUPT_OBJECT`.

**Cause:** the fix in backup-of-damaged-history.md let a forced run replace the backup's manifest, whose log
was the only copy of the versions that the source had moved to a lost leaf.

**Fix:** `src/db/transfer/backup_history.cc` stores that manifest as a manifest copy, attaches the labels to it, and lists
its other versions as restore points. Later runs keep both until the source expires or deletes them. Storing the
manifest under the lost leaf's name was rejected: a later label would read an earlier version's pages.

A manifest can list only 64 restore points, which at first lost the older versions. It now lists the newest one of each
preserved copy, and a reader finds the others in that copy. The newest expires last, so cleanup needs no new rule.

**Cost:** no format change, and one more GET to select such a version. The run repeats its
listings and checks once.

**Tests:** `test_recovery_loses_backup_label`, `test_recovery_loses_older_unlabelled_versions`,
`test_second_recovery_keeps_preserved_versions`.

A model testing this fix found `preserved_version_has_invalid_level`: it worked only for a database that had never been
compacted, because the preserved manifest kept its archive, which a leaf may not have. The test of that name shows it.

A model that read this fix saw that `versions` ignored the preserved copies. In fact it failed there with `CORRUPT_OBJECT`, at the lost leaf,
although `--at` read those versions. It now merges each copy's versions, for one GET a copy. In a manifest with such copies it skips
lost leaves, which `verify` still reports. `test_backup_lists_preserved_versions` shows it.

A model testing the operator's tools found `backup_drops_version_on_lost_base`. Only the run that first met a lost object preserved
a copy, but the source's later leaves replay on the lost one until a new chain starts. Each run now preserves the manifest that it replaces if
that one's versions have moved to a chain with a lost object. That costs a copy, and a second read of the chain, in each such run.
`test_backup_drops_version_on_lost_base` shows it.

A manifest lists at most 64 copies, so the versions of later runs on the same chain were still lost. A run that finds the list full now merges the copies of each chain: it
appends the logs of the later ones, and of the leaves between them, to the first. That costs a read of the copies and their leaves in one of 63 runs, and no change of the
format, readers or cleanup. Letting readers replay from the last preserved copy was rejected, because it expires before the versions that would need it.
The first implementation skipped a leaf that ended at the later copy's version, and so merged nothing after a compaction. A lost object still separates two copies, so the limit
remains for about 32 separate losses in both stores within one restore window. The case `[66]` of that test and `test_merged_copies_keep_every_version` show the fix.

A model testing the merge saw that 68d8f78, which reads only the listed version of each copy, then reads fewer unlabelled versions. This release reads all.
`test_old_release_reads_merged_copy` shows the same with a23bdae, and is expected to fail.
At the limit of separate losses a run now fails, instead of dropping the newest copy (`BackupHistoryTest`). A test with a recovery for each loss ran for 147 s,
and first reached the limit of imports in a reader grace period.

The recovery of a lost manifest also erased the copy's labels, with only a sentence of the manual against it. That now needs `--discard-labels`
(`test_recovery_discards_labels_only_on_request`).
