# A backup followed a source that was rolled back

**Found by:** a model testing the operator's tools: `backup_accepts_rolled_back_source`.

**Symptom:** the source was restored from a disk snapshot, and then written. Once its version passed the copy's, an unforced backup
replaced the only copy of the lost commits.

**Cause:** an equal `origin_id` counted as proof of descent, and so did an equal end of the previous epoch.

**Fix:** every changed database gets both comparisons of [bug-restarted-manifest.md](bug-restarted-manifest.md): the `commit_id` that ended the
epoch before the copy's, and the number and time of the copied version in the source's history.

**Cost:** a read of an archive leaf and its index nodes, if the copied version has left the source's log. No evidence remains if that version has expired or
its database was deleted, and the rollback was within the copy's epoch or 32 takeovers ago.

**Test:** `test_backup_accepts_rolled_back_source`.
