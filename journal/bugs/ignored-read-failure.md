# SQLite ignored a failed page read

Found by models testing reads, clients, history and the extension: `reads/rtree_read_error_loses_write`,
`clients/rtree_read_error_loses_write`, `reads/rtree_read_error_splits_transaction`,
`clients/integrity_check_store_error`, `history/integrity_check_reports_outage`,
`reads/integrity_check_reports_read_error`.

**Symptom.** After one failed read, an `INSERT` whose trigger fills an R-tree was acknowledged without its
row, and an R-tree query silently ended its transaction. `PRAGMA integrity_check` reported an outage as damage.

**Cause.** The VFS returned `SQLITE_IOERR_READ` and relied on SQLite to fail the statement. In
`sqlite3_blob_reopen` that error rolls the transaction back; the R-tree then opens the blob again and continues.
The integrity check turns the error into a row.

**Fix.** `DatabaseFile` keeps the first failed read or exception of a transaction. Until SQLite unlocks the
file, every read, write lock and commit fails with it. The hidden rollback only lowers the lock to `SHARED`, so
it does not clear the error. Nodes and the CLI check it after every step.

The same mistake was in three checks of a commit (migration count, FTS5 structures, computed indexes). They
treated `kCorrupt` as a malformed schema, and so a damaged store reply as an absent table. `ReadUnlessMalformed`
now separates the two.

**Cost.** In the extension, a connection with an open cursor keeps the error until that cursor closes.

**Tests.** The regression tests of those names, `ConnectionTest.FailedTransactionNeitherReadsNorCommits` and
`ErrorRecordingSourceTest.DamagedReplyIsNotAMalformedStructure`.

## In the extension

No code of ours runs after the application's step. A failed read during an integrity check therefore interrupts the
connection (`tests/extension/test_read_errors.py`).

`sqlite3_serialize` fills an unreadable page with zeros (`extension/serialize_returns_zero_pages`), and can fail only
in its `PRAGMA "main".page_count`. The lock of a statement with exactly that text now reads all pages first, which
costs memory for a second image. Inside a transaction or beside an open cursor, SQLite takes no lock, and the
VFS sees only the pragma's name. It reads the pages then if `sqlite3_serialize` is on the call stack
(`test_serialize_in_transaction_reports_failed_read`). That worked in Python with SQLite 3.40.1 and 3.54.1, and in
better-sqlite3. GCC did not inline the function with `-O3 -flto`. A host that does, or lacks unwind tables, still gets zeros there.
