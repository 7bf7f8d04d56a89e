# A limited token's failed statement committed its earlier rows

Found by a model that tested the fix of [the check for orphans](orphan-check-reveals-keys.md), which caused it. No release
had it.

**Symptom.** With a `data` or `tables` token and foreign keys off, an `INSERT` of three rows failed on the type of a
`STRICT` column, and its first two rows were committed. The table had a writing trigger, and a `FAIL` resolution that
did not apply.

**Cause.** That fix committed the check's transaction after a constraint error if the bytecode had any `FAIL` resolution.
It assumed that SQLite had undone an aborted statement, but inside `BEGIN`, SQLite opens no statement journal for a type
check.

**Fix.** At first, `RunCheckedChange` rolled its transaction back after any error, so `OR FAIL` kept no row. Now
`HasKeptChanges` requires a constraint error, and then either a nonzero `sqlite3_changes`, which only `FAIL` leaves, or a
`Halt` instruction with `FAIL` and that same extended code. No instruction has the code of a type error. If one with
`ABORT` has the same code, SQLite has opened a statement journal, so the commit saves no row of an aborted statement.
A model then found that a virtual table in a trigger fails in `VUpdate`, whose resolution is in P5. That instruction with
`FAIL` now counts too. It always marks its statement as one that can abort, so a statement with a trigger has the journal.

**Cost.** A failed statement without changes of its own is compiled again. If it has both resolutions for one code, an abort
can commit a version without changed rows, and its error then has `saved`.

**Tests.** `test_strict_type_error_commits_no_row`, `test_failed_statements_keep_same_rows_as_unlimited_token` (162
statements), `test_conflict_in_virtual_table_keeps_same_rows_as_unlimited_token`,
`test_conflict_keeps_same_rows_as_sqlite` and `test_raise_keeps_same_rows_as_sqlite`.
