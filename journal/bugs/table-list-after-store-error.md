# `PRAGMA table_list` reports no columns after a store error

Found by a model testing the extension. 68d8f78 has it too.

**Symptom.** The pragma fails during a store error. Its first repetition on a healthy store has `ncol` 0 for views (SQLite 3.40.1 and 3.53.4)
and virtual tables (3.40.1). The next one is correct.

**Cause.** SQLite counts those columns during the prepare, and ignores errors there. Python caches the statement, which failed before
it could expire itself.

If the store recovered between the prepare and the execution, that execution had the wrong counts too, with no error at all.

**Fix.** The lock of the pragma fails if a lock or read has failed since its prepare. Each such failure expires the connection's statements. Beside another active
statement, which that would abort, it changes the schema cookie instead. Always doing so would cause [`no such table`](no-such-table-after-refused-commit.md).

**Rejected by argument.** `sqlite3_interrupt` at the failed read would also stop the connection's other statements.

**Cost.** After that error, each cached statement is compiled again.

**Not covered (read in SQLite's source, not reproduced).** In a transaction that has already read, the pragma takes no lock. And SQLite does not announce a pragma without a
schema name to an attached file. There, an error that lasts only for the prepare is ignored, as on a local file.

**Tests.** `test_repeated_table_list_counts_columns`, `test_table_list_reports_error_of_its_prepare`, `test_table_list_beside_cursor_counts_columns`.

## Open: a failed page read

A model testing the fix found `table_list_cold`, with an FTS5 setting of 900 kB; ordinary ones were always cached. If a page read fails while the table connects,
`pragma_table_list`, or the pragma beside a cursor or on an attached database with `lease=on`, reports 0 columns for a view. The check runs only when a
`PRAGMA` statement takes a lock. `test_local_file_equivalence.py` shows the same result on a local file.

The VFS has already returned an error for that read, and SQLite discards it. In a transaction that has read, the statement takes no lock, so no later call is certain.
That leaves `sqlite3_interrupt` at the failed read, which also stops the connection's other statements, and replaces the store's error by `SQLITE_INTERRUPT`. It was not
tried. So this is a choice, and no proof that a fix is impossible. `test_table_list_reports_read_error` is an expected failure.

## Later reports

| Found by | Symptom | Fix | Test |
|---|---|---|---|
| A model testing that fix | Beside a cursor, the changed cookie gave the next `DELETE` `no such table` | The cookie changes only at the pragma's next successful lock | `test_statement_after_failed_table_list_beside_cursor` |
| A model testing applications on 0bb3bcc | The ignored error had rolled the transaction back, so only its second half was saved | The first fix, since the pragma then locks again and fails | `test_table_list_reports_rollback` |

**Remaining.** After a failure beside a cursor, a cached repetition in a transaction that has already read takes no lock, and counts 0 columns once.
`test_local_file_equivalence.py` shows the same result on a local file.
