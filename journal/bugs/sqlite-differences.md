# Small differences from a local SQLite connection

A model collected these from the journal and the manual. Unless a row names a seed of the session test, its test
is in `tests/cluster/test_sqlite_differences.py`. The open ones are expected failures.

## Fixed

| Symptom | Cause and fix | Cost |
|---|---|---|
| New streams planned with the statistics from before an `ANALYZE`. | A connection that was in use returned to the pool. One that is older than its node's last `ANALYZE` of the database is now closed. | A new connection |
| Seed 1150306 differed. | The reference omitted the keys of a table that was created after its check had been extended to all tables. | None |
| Pooled connections kept their statistics after another process's `ANALYZE` (`test_new_stream_uses_statistics_of_other_process`, `test_new_stream_uses_statistics_of_active_host`). | It need not change the schema. If the database has `sqlite_stat1`, a stream without state gets a new connection when the pages have changed, unless the node reads under its lease in the same epoch. | A new connection after such a change |
| Seed 932050 differed. | The reference ran a contending statement after the other commit, although SQLite rejects it before it requests the lock. | None |
| Seed 1041942 stopped the test. | The reference's own refresh raised an error for a temporary schema that SQLite cannot reload. The statements' outcomes are now compared. | None |
| Seed 710111: a refusal named a trigger instead of a view. | A node rolls a refused `DROP TABLE` back, which discards a temporary view's cached columns. The reference had refused it without running it. SQLite 3.40.1 names the trigger too after such a rollback, and the reference now discards its schemas there. | None |
| After a forced import, `PRAGMA schema_version` of a held stream was above the stored value. | An import keeps its file's cookie, so that its export is byte-identical, and only an offset makes SQLite reload its schema. A held stream cannot both report the change and agree with a new stream, so it now expires when its database is replaced. | It loses its settings and temporary tables, also after a restore. |

`PRAGMA defer_foreign_keys` was suspected to stay on a pooled connection. It does not: a connection that has prepared it is
never pooled (`test_new_stream_defers_no_foreign_keys`).

## Open

| Symptom | Why it stays |
|---|---|
| Deleting an old orphan offsets a new one. | SQLite keeps one count. A trial build ran `OrphanCheck` on all keys in each explicit transaction that changes a row. It refused the commit, but a one-row insert beside 1,000,000 cached child rows took 175 ms instead of 10 ms (medians of 7, one run), and a cold one would fetch every child key. It cannot cover a statement outside a transaction, which commits inside `sqlite3_step`. It was discarded: any fix also refuses a commit that SQLite accepts, and a stream must answer as SQLite does. A local file does the same (`test_deleted_orphan_offsets_new_orphan_as_in_local_file`). `test_deleted_orphan_admits_no_new_orphan` is an expected failure. |
| `rows_read` omits key lookups. | The bundled SQLite has no `sqlite3_stmt_scanstatus`, and its counters cannot tell: all nine were equal for `SELECT 1 FROM t a, t b WHERE a.id = 1 AND b.id = 2` and `SELECT 1, 1, 1, 1 FROM t WHERE id = 1`. [usage.md](../usage.md) has the rejected options. |
| Seeds 90313 and 5000196: a write succeeds where SQLite returns `SQLITE_BUSY`. | A `describe` of a virtual table [takes no snapshot](describe-takes-snapshot.md). The transaction has read nothing, so it stays serializable. |
| Seeds 1401 and 1040691: after `BEGIN` and another stream's DDL, a write under `query_only` gets `no such table` instead of `SQLITE_READONLY`, and a `describe` has the new column types. | A stream [keeps no outdated schema](schema-before-first-read.md). |

`UPDATE ... FROM ... LIMIT` on a virtual table stays as it is: `updateVirtualTable` of SQLite discards the limit,
and copying that would change rows that the statement excludes.

Seed 200059 no longer differs, also on 68d8f78. The differences in FTS5's `_data` bytes did not occur in 509
sessions from seed 3000, with 251,569 statements, and remain unexplained.

Two runs of e46ca7a, from seeds 0 and 2000, had 1,021,192 statements and four differences. One is seed 1401. In seeds 584, 1279 and 2226, a write runs after a
`describe` of a virtual table, where SQLite returns `SQLITE_BUSY`. 0bb3bcc passed seed 584 in one run, and failed 1279. Both are expected failures.
