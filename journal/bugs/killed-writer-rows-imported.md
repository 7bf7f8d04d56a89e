# An import stored the uncommitted pages of a killed writer

Found by a model that tested the operator's tools. Report: `killed_writer_rows_imported`.

**Symptom.** An application was killed in a rollback-journal transaction that had spilled pages, while an import waited for
its lock. About 1 of 300 such files was imported with half of that transaction, and later `--update` passes skipped it.

**Cause.** The copy without a lock read the journal's state first, which is not hot while the writer lives, and the exclusive lock
second. A writer that died in between passed both tests.

**Fix.** The lock is tested first. If it is free and the file has uncommitted pages, their writer is already dead, so its journal is hot.
A later writer changes the file, which the copy detects. There is no cost.

**Test.** `test_killed_writer_rows_imported`.
