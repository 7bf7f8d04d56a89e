# A query committed an index repair that changed values or broke other readers

Found by models that tested known limitations and upgrades. Reports: `known/query_rewrites_stored_column`,
`recovery/rollback_misses_indexed_rows`.

**Symptom.** A read-only query changed a `STORED` value from 2.68 to 2.67, also in a backup, which later
backups then refused. After a query and a rollback, a23bdae missed a row of an index on `time('24:00')`.

**Cause.** Every request that could use a mismatched index first committed its repair. A stored value that
differed from its expression counted as a mismatch, although its index agrees with it until an `UPDATE`.

**Fix.** The check reports the two conditions separately, and only a request with a write recomputes
columns. A read commits a rebuild only on a node of a finalized store. Otherwise a second SQLite
connection rebuilds the index into a write buffer, which only the request's connection reads, and which
is never published. A transaction that has read it cannot write.

**Rejected.** Refusing such reads would break queries that worked before the upgrade.

**Cost.** Until the first write, each connection repeats the check and the rebuild, within its temporary
space. A deferred transaction that reads, and sends the first write in a later request, gets
`SQLITE_BUSY` once.

**Remaining.** A write must store keys that its own SQLite finds, and a23bdae checks no index. So a
database that the new release has written needs `REINDEX` after a rollback
(`test_rollback_after_write_misses_indexed_rows`, expected to fail). The test also failed with the programs linked
to 3.54.0. Of 700,000 conversions of numbers, 3.53.4 and 3.54.1 differed in none, and `datetime` only for hour 24.
No setting selects that. An own `time` with the old result would make 68d8f78 miss the row instead: the two
releases search for different keys, and an index has one.

**Tests.** `test_query_rewrites_stored_column`, `test_rollback_misses_indexed_rows`,
`test_command_reads_mismatched_index_without_commit`,
`test_deferred_transaction_recomputes_stored_column_before_write`.
