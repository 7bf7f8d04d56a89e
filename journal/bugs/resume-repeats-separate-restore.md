# A resumed restore rolled back a database that had been restored separately

**Found by:** a model that read the code.

**Symptom:** `restore --all` failed for a database. The operator restored or imported that one alone, and it got valid commits. `--resume` and
`jobs resume` then discarded them, and exited with 0.

**Cause:** only the run's own record in the manifest showed that a selected database was done.

**Fix:** a run skips a database whose `lineage_id` differs from that of its version at the run's start time. The warning names the command that
restores it nevertheless. An undo needs no clock while the lineage is that of the undone run.

**Rejected:** storing each name's lineage in the selection. That needs no clock, but nodes of 0.4.0 read a job's names. The comparison of times can
skip a database that was replaced within the clock error before the start, which loses nothing and prints the warning.

**A second test** by a model found that `import --update` and `undelete` were still rolled back: they keep the log, so its versions report the new
lineage. The run now also compares the import's commit number, and looks for the gap that a delete leaves in the version numbers since its start.
`epoch_starts` would show both, but records only 32 epochs. The fix had also failed a resumption whose start version had expired. That one now
restores its labelled target if `epoch_starts` proves that the lineage is older, and otherwise skips it with the warning. A first attempt compared
the target's lineage, and rolled back an undelete (`test_resume_keeps_undelete_after_its_history_expires`).

**Open:** a command whose clock is behind skips a database that was restored just before (`test_restore_with_slow_clock_follows_other_restore`).
A lineage for each name in the selection would fix that.

**Cost:** a listing of the versions since the run's start, and one read of the archive for a database whose version at the start has left the manifest.

**Tests:** `test_resume_keeps_database_that_was_replaced`, `test_resume_restores_label_after_start_version_expires`.
