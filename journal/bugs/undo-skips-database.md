# An undo skipped databases silently

**Found by:** a model testing jobs and past versions.

**Symptom:** `restore --all --undo` succeeded without restoring a database that had been deleted and undeleted, or that had 8 later runs.
`--resume` restored the second kind again. `--undo ID --resume ID` reported every database as done, and changed none.

**Cause:** a missing restore record counted as proof that the run had not restored the database.

**Fix:** an undelete brings the records back. A full list of later runs is an error, and so is an undo that resumes the undone run.
The error of a failed run now names `--resume`, since a plain repetition discards the commits since the first.

**Cost:** a database with 8 later runs fails an undo even if that run did not restore it.

**Tests:** `test_undo_reaches_an_undeleted_database`, `test_forgotten_run_is_an_error`, `test_restore_refuses_bad_arguments`.
