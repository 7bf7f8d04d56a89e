# An R-tree lost acknowledged writes after an error during its connect

**Found by** a model testing applications on the extension. 68d8f78 has it too.

**Symptom.** An R-tree has an auxiliary column, as every geopoly table does, and its database has `sqlite_stat1`. A manifest read fails while
a connection first uses the table. That connection's later writes to it succeed and save nothing, and a lookup by id finds no row.
With 15% of manifest reads failing, 7 of 72 acknowledged inserts were lost. The fixing model reproduced it with `sqlite3_interrupt`
at that lock, and with a failed page read beside an open cursor.

**Cause.** After `rtreeQueryStat1` fails, `rtreeSqlInit` skips eight prepares, and overwrites the error with the result of a ninth.
The table stays connected with null statements, whose `sqlite3_reset` returns `SQLITE_OK`. The
[error of a failed read](ignored-read-failure.md) ends with its transaction, but this state does not.

**Fix.** If a lock or read of that query fails, or the extension's lock ends with a pending interrupt, the VFS changes the schema cookie
that the connection sees. The next transaction connects the table again. An open cursor delays that transaction, so a failed read also
interrupts the connection, which fails the ninth prepare. Nodes also reconnect after a
[refused allocation](fts5-totals-after-refused-allocation.md).

**Rejected by argument.** A new cookie after every failed lock or read would change `PRAGMA schema_version` on connections without
such a table. `SQLITE_NOMEM`, the one code that SQLite 3.53 keeps there, would report an outage as "out of memory".

**Cost.** Each transaction of the extension searches the statement list once more. After such an error, the connection reloads its schema,
and its `PRAGMA schema_version` is too high. After the failed read, its open cursors get `SQLITE_INTERRUPT`.

**Denied or interrupted queries.** The application's authorizer or progress handler can fail that query, and so can an interrupt outside the lock.
This entry argued that the VFS sees none of them, and that the later write looks like an `INSERT OR IGNORE`. A model that tested the argument found
the state in the connection's statement list: the table has its `UPDATE` of the auxiliary columns without the eight statements before it.

Each write lock and each commit now searches that list, and fails with `SQLITE_IOERR_WRITE`. The commit is needed because a table can connect after
`BEGIN IMMEDIATE`. The VFS cannot tell which table a write is for, so a connection that only reads the R-tree cannot write other tables either, until it
allows the query and reconnects. Connecting the table again would not help under an authorizer.

**Two gaps of that search.** A model found that it accepted the last statement of another R-tree as the eighth (`second_rtree_hides_unprepared_rtree`).
It now compares the whole text, with the schema and the table. The fixing model found that a commit after `BEGIN EXCLUSIVE` takes no lock, and so was
not checked. The commit itself now searches too, with or without changes. Only a database whose schema has an R-tree is searched.

With 10,000 prepared statements, an autocommit `INSERT` with `lease=on` took this thread CPU time, in three alternating runs of 200 writes on a busy machine:

| Schema | 0.4.0 | Searching always | Now |
|---|---|---|---|
| No R-tree | 1.8 to 2.7 ms | 6.3 to 8.4 ms | 2.5 to 3.3 ms |
| An R-tree | 0.8 to 1.5 ms | 7.5 to 9.0 ms | 6.1 to 7.7 ms |

Without those statements, it took 0.2 to 0.3 ms in every case.

**Not covered.** The search ends for a connection once the VFS has invalidated its tables as above. A cached statement can then hold the unused table
indefinitely, and a short outage would block that connection's writes for good.

**Tests.** `test_rtree_saves_rows_after_failed_lock`, `test_rtree_saves_rows_after_failed_read`, `test_rtree_write_after_denied_statistics_is_refused`,
`test_first_rtree_is_checked_in_its_transaction`.
