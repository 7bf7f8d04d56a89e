# A node saved zeroed FTS5 totals after a refused allocation

**Found by** a model testing applications on a node.

**Symptom.** An `INSERT` into an FTS5 table got `LIMIT_EXCEEDED`. The next write on that pooled connection saved a row count of 1 or 2.
Until a `rebuild`, ranks were wrong, `integrity_check` reported a malformed index, and a `DELETE` got `SQLITE_CORRUPT`.

**Cause.** `SQLITE_NOMEM` in the nested read of the totals rolls the transaction back. `fts5StorageLoadTotals` then marks the zeroed totals
as valid, and no second `xRollback` clears them.

**Fix.** If a node fails a statement, and a module holds a prepared statement on its connection, `SqlSession::FinishStatement` changes the
schema cookie that the connection sees. So the stream's next transaction connects each virtual table again. The connection does not
return to the pool.

**Cost.** A schema load and a new connection after such a failure. `PRAGMA schema_version` is too high for the rest of that stream.

**Not covered (read in the code, not reproduced).** A statement that uses only a temporary virtual table does not compare that cookie.

**Test.** `test_refused_allocation_keeps_fts5_totals`.
