# A resumed restore rolled back a database that had been restored separately

**Found by:** a model that read the code.

**Symptom:** `restore --all` failed for a database. The operator restored or imported that one alone, and it got valid commits. `--resume` and
`jobs resume` then discarded them, and exited with 0.

**Cause:** only the run's own record in the manifest showed that a selected database was done.

**Fix:** a run skips a database whose `lineage_id` differs from that of its version at the run's start time. The warning names the command that
restores it nevertheless. An undo needs no clock while the lineage is that of the undone run.

**Rejected:** storing each name's lineage in the selection. That needs no clock, but nodes of 0.4.0 read a job's names. The comparison of times can
skip a database that was replaced within the clock error before the start, which loses nothing and prints the warning.

**Cost:** one read of the archive for a database whose version at the start has left the manifest.

**Test:** `test_resume_keeps_database_that_was_replaced`.
