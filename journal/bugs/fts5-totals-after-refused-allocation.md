# A node saved zeroed FTS5 totals after a refused allocation

**Found by** a model testing applications on a node.

**Symptom.** An `INSERT` into an FTS5 table got `LIMIT_EXCEEDED`. The next write on that pooled connection saved a row count of 1 or 2.
Until a `rebuild`, ranks were wrong, `integrity_check` reported a malformed index, and a `DELETE` got `SQLITE_CORRUPT`.

**Cause.** `SQLITE_NOMEM` in the nested read of the totals rolls the transaction back. `fts5StorageLoadTotals` then marks the zeroed totals
as valid, and no second `xRollback` clears them.

**Fix.** After a refused allocation, an interruption or an I/O error, `SqlSession::FinishStatement` marks the virtual tables as invalid if a
module holds a prepared statement. The connection's next prepare, for any stream, first resets all schemas, which disconnects them.
The CLI closes its connection after any error.

**Failed attempt.** A change of the schema cookie that the connection sees. A temporary FTS5 table still saved zeroed totals, and
`PRAGMA schema_version` was too high for the rest of the stream.

**Cost.** A schema load after such a failure.

**Tests.** `test_refused_allocation_keeps_fts5_totals`, `test_held_stream_keeps_totals`.

## Open: a schema that the stream cannot reload

A model testing the fix found `schema_reset_changes_stream`. `PRAGMA case_sensitive_like` makes `like()` non-deterministic, so the reload of a schema with `LIKE` in an index
fails with `SQLITE_CORRUPT` on that stream. The fix stays, because the old bug stored corruption. No change was tried.
`test_refusal_causes_false_corruption[trigger]` is an expected failure.
