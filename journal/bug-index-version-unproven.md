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

## A new index on an old `STORED` column

Found by a model testing the extension. Report: `index_on_old_stored_column`.

**Symptom.** After `CREATE INDEX` on a column that 3.40.1 had computed, an `UPDATE` of another column left a stale entry. Lookups
missed the row, and `DELETE` got `SQLITE_CORRUPT`.

**Cause.** A new index counted as computed by its writer, although it copies `STORED` values that nothing had checked.

**Fix.** A commit that adds such an index to a table with rows stores no version. The next write recomputes the column.

**Cost.** One more check after that commit, and after a `VACUUM` that moves such an index.

**Remaining.** The transaction that creates the index has its pages in SQLite's cache, so it can update a row and then miss it.
`test_transaction_reads_new_index_on_old_stored_column` is an expected failure.

**Test.** `test_index_on_old_stored_column`.
