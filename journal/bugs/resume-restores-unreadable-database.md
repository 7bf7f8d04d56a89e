# A resumed restore rolled back a database that its run could not read

**Found by:** a model that tested the fix of [restore runs](restore-run-without-record.md). 0.4.0 has it too.

**Symptom:** a `restore --all` without the master key, or with damaged replies for a manifest, advised `--resume`. That exited with 0, and
discarded the later commits of a database that had not changed when the run started.

**Cause:** the selection included each name whose manifest was unreadable, so that its restore would report the error. An entry in the
change feed also counted as proof, although the database can have been restored already.

**Fix:** a restore to a time selects only a database whose manifest shows a change. The command reports a lost or damaged one as a failure
outside the run. Any other read error fails the selection before a run is stored. An undo still selects such names, since it changes only
a database that records the undone run.

**Rejected:** comparing each database's first change with the run's start time, which silently skips a database after a clock error.

**Cost:** a job has no list of failures that `resume` does not retry, so a lost or damaged candidate fails the selection of `--on-nodes`.
One candidate with a store error stops the whole selection.

**Tests:** `test_resume_keeps_database_that_was_damaged`, `test_job_selects_no_damaged_database`,
`test_command_without_master_key_stores_no_run`.

## An unreadable history

A model that tested the fix found the same loss after a failed read of the history, as in 0.4.0. The selection took that error as proof of
a change, although the database was already restored to the time. Now only a target that is not retained selects a database without a plan,
and every other error counts as one of the manifest (`test_unreadable_history_selects_no_database`). So a damaged history also fails the
selection of `--on-nodes`.
