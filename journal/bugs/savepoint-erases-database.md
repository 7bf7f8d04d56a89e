# A rolled-back savepoint committed an empty database

Found by models testing limits and reviewing the causes: `limits/savepoint_rollback_erases_database`,
`review/savepoint_rollback_after_empty_read`.

**Symptom.** `SAVEPOINT m; PRAGMA user_version = 2; ROLLBACK TO m; RELEASE m` erased a cold tenant. So did the
loser of two migrations of a new database.

**Cause.** SQLite's `btreeBeginTrans` decides that the file is "initially empty" before it locks it, from the
page count of the connection's previous transaction. A rollback to the outermost savepoint then writes a new
page 1. Local files have the bug too.

**Fix.** If the file has pages and SQLite may still have a count of zero, the write lock fails once with
`SQLITE_SCHEMA`. `sqlite3_step` repeats the statement, now with the right count. This applies only outside
autocommit mode, where such a savepoint can exist. The opposite case, an old count with an empty file, no longer
occurs, and a commit that lowers the schema cookie is refused (both in repeated-schema-cookie.md).

**Rejected.** A read at open misses the second report. Comparing with the previous lock misses page sizes other
than 4,096: SQLite then unlocks and locks again inside one `btreeBeginTrans`. So the count is known only after a
read of the whole page 1.

**Cost.** At most one repeated prepare, and one more wait for the writer lock, in a connection's life.

**Tests.** The regression tests of those names, and `ConnectionStateTest.RollbackToFirstSavepoint*`.
