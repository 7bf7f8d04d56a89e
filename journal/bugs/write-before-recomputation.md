# A write committed before stale `STORED` columns were recomputed

Found by a model testing the operator's tools. Report: `ops/migration_skips_recomputation`.

**Symptom.** After a host with SQLite 3.40.1 had written an indexed `round(net, 2)` column, `sql --migrations` copied the old
values, missed rows in the index, deleted rows that it had to keep, and left a wrong full-text index. It exited with 0.

**Cause.** Since 34efffd, only a request whose announced SQL has a write recomputes the columns, and the commit assumed that this
had happened. A directory's first attempt announces no SQL. The model that fixed it found two more paths: a host commits a stale
value while a node's request runs, and the store refuses the repair's commit of a database without an index version.

**Fix.** `IndexGuard::CheckStoredColumns` refuses the commit, whatever was announced. If the stale column is already known, it refuses
the first write, so the migration's second attempt recomputes it. A deferred transaction now repeats a repair after a temporary failure.

**Rejected.** Announcing a write for each directory would change databases that have no pending migration.

**Cost.** No further scan in a commit. Such a migration takes a second attempt, with its backoff and check. In the other two cases the
write gets an error, and must be repeated.

**Remaining.** If the rows or a limit prevent the recomputation, a database without an index version still accepts writes, so that its
other tables stay writable. Beside a mismatched index of the application, the request that has run the recomputation is exempt too.

**Tests.** `test_migration_skips_recomputation.py`, `test_write_before_recomputation.py`.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
