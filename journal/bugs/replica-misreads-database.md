# A replica misread its database, or kept a write to itself

Found by models testing the clients and replaying users' reports. The defects are in the clients, but a node sees the schema that it serves. `replica_check.cc` has the refusals.

| Reports | Symptom | Fix |
|---|---|---|
| `replica_misses_computed_index_rows` | Both clients missed rows of an index on `price \|\| ' EUR'`, since their engines compute other keys | A computed index is refused. Plain JSON extraction and `STORED` columns are exempt |
| `turso_replica_reads_null_columns` | An index of a `WITHOUT ROWID` table returned NULL for its key | Refused. Such a table without an index was read correctly |
| `turso_replica_with_full_text_table`, `full_text_index_blocks_pull` | The client dropped every object after a virtual table | Refused, as are `STORED` columns, UTF-16 and `auto_vacuum`. `VIRTUAL` columns work with an option of the client, which names it |
| `turso_replica_misreads_schema` | Ids of `"INTEGER" PRIMARY KEY` were NULL. Older rows read NULL for an added `DEFAULT (CAST(2 AS TEXT))`, and '1.5' for `TEXT DEFAULT 1.50`. A `DESC` index of schema format 1 was searched backwards. `INTEGER(10) PRIMARY KEY`, and two constraints that differ in `COLLATE`, aborted Node.js | Refused. Such a default was first refused on every column, since the schema does not show whether a column was added |
| `turso_misreads_numeric_default` | Older rows read 5.0 for an added `DECIMAL DEFAULT 5.00`. The smallest integer and `DEFAULT "true"` differed too, and `TEXT DEFAULT (1.50 * 2)` was refused without need | `DECIMAL DEFAULT 0.00` is common, so a default is now refused only while a record lacks its column. The table is scanned in a pull of all pages, after a replacement, and when the schema has changed. That costs one more read of such tables, which was not timed. A replica that 0.4.0 served is not checked until one of those pulls |
| `turso_misreads_recreated_table` | A table or column that was dropped and added again between two pulls had an equal schema entry, so its scan was skipped. `ANY DEFAULT 1.0`, `INTEGER DEFAULT 1_0.0` and a `WITHOUT ROWID` key that repeats a column were misread too | The scan is skipped only if the schema cookie is unchanged, so any migration costs one scan of such tables (not timed). The three definitions are refused; `ANY` conservatively also in a `STRICT` table |
| `migration_swaps_unpushed_values` | A pull repeated unpushed values by position, after a migration had moved their columns | That pull is refused for a token that can write |
| `replica_misreads_other_encoding` | An open libSQL connection read UTF-16 as UTF-8 | The commit that changes the encoding is refused, and new replicas start after it |
| `replica_script_runs_locally`, `replica_vacuum_mixes_tables`, `analyze_stops_libsql_replica` | libSQL ran SQL that it cannot classify on its own file | The file has the write version 3, so SQLite refuses to write it. Frames and checkpoints still apply |
| `replica_write_saved_despite_error` | A saved write reported the `SNAPSHOT_EXPIRED` of its sync | Errors of `/sync` and `/export` have the code `REPLICA_SYNC_FAILED` |

libSQL's replica passes through every commit. A refusal of past schemas would end it for good, so a past version is served if the current one passes.

**Cost.** The classification of indexes is lexical, so it also refuses safe ones, such as `date(created_at)`, or `lower(a)` of a column without the type `TEXT`. A node cannot see
whether a replica has unpushed rows, so after a `DROP COLUMN` each one that can write needs one pull with a read-only token. Such a pull also reads the schema of the
replica's version. If that version has expired, the columns are not compared.

**Still failing.** `full_text_index_blocks_pull` expects a working replica, and gets the refusal. Hiding the table would mean rewriting the schema's b-tree, and the replica's
triggers would still name it. `analyze_stops_libsql_replica` does not expect the error that its `ANALYZE` now gets.

**Open.** `failed_sync_leaves_transaction_open`: if the sync after `BEGIN` fails, `transaction()` of the native package throws and sends no `ROLLBACK`. The node then
sees `BEGIN`, writes and `close`, as from a program that abandons its transaction, and it may never have seen the sync. The test of that name is an expected failure.

A sync that is refused before its handler, for its token or by a full queue of connections, kept the code `UNAUTHORIZED` or `OVERLOADED`. A model that tested this entry noted that the path identifies it. `ConvertErrorForLibsqlReplica` now replaces the code where the connection sends any error, and keeps the HTTP status. The test covers a refused token, and no full queue.

**Tests.** `tests/regressions/clients/test_replica_checks.py`.
