# The header named a SQLite version that had not computed every index entry

Found by a model testing the extension. Reports: `extension/index_version_kept_after_fork`,
`extension/index_entries_copied_unchecked`.

**Symptom.** Nodes skipped their check, and missed a row of an index on `round(price, 2)`.

**Cause.** A commit keeps another version's mark if its connection never opened a computed index. A fork
and a failed commit forgot that it had, while SQLite kept the root page. And `INSERT ... SELECT *` copies
entries from an attached file, which then got the host's mark.

**Fix.** That knowledge now lasts as long as the connection. A transaction that also used another database
stores no version. In a host, that includes `temp`, which can hold a copy.

**Rejected.** Never keeping the mark is simpler. But each write of a host to any table would then make a
node scan the index again, and take the database over to record the result.

**Cost.** One more check after such a transaction.

**Tests.** `test_index_version_kept_after_fork`, `test_index_entries_copied_unchecked`.

A model testing the extension found that `BEGIN IMMEDIATE` locks every database, also the empty `temp` that `ALTER TABLE` or
`PRAGMA quick_check` opens. So each commit cleared the version and the page cache: the next insert scanned its table, and a stepwise
backup never ended. Two fixes exempted databases without an index or table, by [statements that were unsafe](query-in-page-change.md).

**Fix.** A VFS cannot tell whether a locked database was read, so such a commit now checks its result. For each computed index that the connection has opened
or that is [partial](empty-partial-index-copied.md),
it lists the pages of the index and its table that the old and new version do not share. In both versions, it subtracts the key hashes of those rows from
those of the entries. If the two differences are equal, and no such row has a stale `STORED` value, the version stays.

**Rejected by argument.** Recognizing `INSERT ... SELECT` in a journal write misses a statement that changes only dirty pages. A full scan in the commit only moves the delay.

**Cost.** The commit reads the interior pages and first leaf of those trees, and calls a host's replaced functions for the rows in changed pages. One `BEGIN IMMEDIATE` insert into
a million rows of 170 bytes, as the median CPU time of nine in one run:

| Second database | Before | After |
|---|---|---|
| None | 0.9 ms | 1.1 ms |
| An empty `temp` | 0.8 ms | 9.6 ms |
| A temporary table | 954 ms | 9.5 ms |

**Tests.** `test_copied_index_entries.py`, `test_unindexed_database_keeps_index_version`, `test_locked_database_clears_index_version`,
`test_entries_of_dropped_temporary_table_are_checked`. In 1,079 random transactions on 3.40.1 and 3.54.1, the version was cleared 12 times, and never kept
for a mismatched index.

**Remaining.** Such a transaction still clears the version if it creates a computed index or alters its table, or overwrites a key's input only in an
overflow page, whose leaf is unknown. `test_unchecked_change_clears_index_version` is an expected failure.

## A new index on an old `STORED` column

Found by a model testing the extension. Report: `index_on_old_stored_column`.

**Symptom.** After `CREATE INDEX` on a column that 3.40.1 had computed, an `UPDATE` of another column left a stale entry. Lookups
missed the row, and `DELETE` got `SQLITE_CORRUPT`.

**Cause.** A new index counted as computed by its writer, although it copies `STORED` values that nothing had checked.

**Failed attempt.** In 3e95736, such a commit stored no version, so the next write recomputed the column. A model that tested it found that
this changed values without a message, also values of the same version (`same_version_stored_column_stale`), missed an index that was
dropped and created under one name (`redefined_index_unchecked`), and failed a later migration of the same run
(`migration_fails_after_stored_index`). It was undone.

**Fix.** The commit compares a new index, identified by its name and SQL, with its table and the expressions of its `STORED` columns. It is refused if
they differ, and the error names the `UPDATE` that recomputes them. A difference that a replaced function explains is accepted, as before.

**Cost.** Two scans of the table and one of the index in that commit, also after a rename. Such a migration fails on the tenants with other values,
until it has that `UPDATE`.

**Remaining.** The transaction that creates the index has its pages in SQLite's cache, so it can update a row and then miss it. It cannot commit.
`test_transaction_reads_new_index_on_old_stored_column` is an expected failure.

**Tests.** `test_index_on_old_stored_column`, `test_migration_recomputes_stored_column_before_index`.
