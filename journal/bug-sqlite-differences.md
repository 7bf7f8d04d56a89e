# Small differences from a local SQLite connection

A model collected these from the journal and the manual. Unless a row names a seed of the session test, its test
is in `tests/cluster/test_sqlite_differences.py`. The open ones are expected failures.

## Fixed

| Symptom | Cause and fix | Cost |
|---|---|---|
| New streams planned with the statistics from before an `ANALYZE`. | A connection that was in use returned to the pool. One that is older than its node's last `ANALYZE` of the database is now closed. | A new connection |
| Seed 1150306 differed. | The reference omitted the keys of a table that was created after its check had been extended to all tables. | None |

## Open

| Symptom | Why it stays |
|---|---|
| After `ANALYZE` in another process, pooled connections keep their statistics (`test_new_stream_uses_statistics_of_other_process`). | Only plans differ, as for any open SQLite connection. Detecting it needs a read of `sqlite_stat1` after every foreign commit, which was not built. |
| Deleting an old orphan offsets a new one. | SQLite keeps one count, and both changes can be in one statement, so nothing outside it shows a violation. Only two scans of every child key in each write transaction would find it. That was not built: a cold write would fetch most of its database. |
| `rows_read` omits key lookups. | SQLite has no counter for them. [usage.md](usage.md) has the rejected options. |
| After a restore or a forced import, `PRAGMA schema_version` of a held stream is above the stored value. | That offset is what makes SQLite reload its schema, and the pragma reads the same bytes. A VFS can answer a pragma only with a constant text. |
| Seed 90313: a write succeeds where SQLite returns `SQLITE_BUSY`. | A pooled connection has already connected the virtual table, so its `describe` takes no snapshot. The transaction has read nothing, so it stays serializable. |
| Seeds 710111 and 932050: a refusal names another of two missing objects. | In the second, the statement fails on the schema from before a concurrent commit. The first was not traced. |
| Seed 1040691: `describe` after `BEGIN` has the current column types. | The reference has outdated ones. |
| Seed 1041942 stops the test. | The reference's SQLite cannot reload its own temporary trigger. |

`UPDATE ... FROM ... LIMIT` on a virtual table stays as it is: `updateVirtualTable` of SQLite discards the limit,
and copying that would change rows that the statement excludes.

Seed 200059 no longer differs, also on 68d8f78. The differences in FTS5's `_data` bytes did not occur in 509
sessions from seed 3000, with 251,569 statements, and remain unexplained.
