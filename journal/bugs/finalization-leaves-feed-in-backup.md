# An interrupted finalization left a change feed in a backup

Found by a model that tested the operator's tools.

**Symptom.** `upgrade --finalize` was killed in a backup, as in an abandoned recovery, and backups continued. After a later recovery, `restore --all`
omitted a database that had changed, and exited with 0.

**Cause.** A finalization starts the feed's head, and then sets the store's flag. A backup run stopped the destination's feed only if that flag was set.
The recovery kept the old head, whose start time preceded commits that the backup had copied without a record.

**Fix.** A run also stops the feed if its head exists. A store that is no backup is not affected: its writers record changes by the format, not by the flag.

**Cost.** One request for each backup run.

**Test.** `test_backup_stops_feed_of_interrupted_finalization`.
