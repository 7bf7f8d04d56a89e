# A name that the backup lacked repeated its versions

Found by a model that tested the fix of [position-meant-two-states.md](position-meant-two-states.md) (`recovered_store_repeats_versions_of_new_name`). It is also in 0.4.0.

**Symptom.** After the recovery of a whole store, a database from after the last backup was created again. A row feed accepted its lost versions, so a copy kept lost rows and missed new ones.

**Cause.** Only the takeover of a backup's copy, and `import --force`, skipped version numbers.

**Fix.** A recovered store still has the object `backup-source-id`. There, the first manifest of each name starts as a recovery does. If that object cannot be read, the creation fails.
The first attempt skipped the numbers then, so one failed request gave a database of an ordinary store versions of 16 digits.

**Cost.** The first creation of each process makes one more store request. In a recovered store, every new database has versions of 16 digits.

**Tests.** `test_name_that_backup_lacks_skips_lost_versions`.
