# A forced backup refused objects that its destination never had

Found by a model that tested the fix of [a repeated DELETE](repeated-delete-damages-backup.md). No release had it.

**Symptom.** After a rollback or a failback across 40 takeovers, `backup --force` refused objects that were written
afterwards. The manual's steps to keep the destination erased the source's history, and the run still failed.

**Cause.** The new objects have epochs that the destination has sealed. Only the last 32 epoch starts are recorded, so
nothing proved that the destination had started those epochs differently.

**Fix.** If the two manifests record no common epoch start, an object that is newer than the replaced manifest's last
write counts as new.

**Cost.** In that case, a rollback that gives old objects new times is not protected against a repeated `DELETE`, as in
0.4.0. A time in each epoch start would be exact, but 0.4.0 has written none.

**Tests.** `test_forced_backup_copies_objects_of_repeated_epochs`, and `test_rollback_past_expiry_needs_new_destination`,
which also runs the manual's steps.
