# The idle databases of a recovered store counted as a backup's

**Found by:** models that tested the operator's tools and the erasure of rows.

**Symptom:** `key rotate` refused each database that had had no write since the recovery, and its past versions never expired.

**Cause:** both looked only at the manifest's owner. The barrier of `--at` also asked whether the store has a lease.

**Fix:** all three call `IsUnservedBackupCopy`. A node needs no request for that.

**Cost:** a command lists the leases before it reads a copy that has versions beyond the window. A recovered store without any running
node still counts as a backup.

**Regression,** found by a model: the lease of a node that was killed on a backup counted for ever, so the backup's past versions expired. A lease
now counts only for the longest lease duration, an hour, plus the clock tolerance. Within that time, `key rotate` is still accepted there.

**Tests:** `test_backup_keeps_versions_after_killed_node`,
`test_recovered_store_rotates_idle_database`, `test_recovered_store_expires_versions_of_idle_database`.
