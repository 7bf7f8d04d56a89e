# A limited token's failed statement committed its earlier rows

Found by a model that tested the fix of [the check for orphans](orphan-check-reveals-keys.md), which caused it. No release
had it.

**Symptom.** With a `data` or `tables` token and foreign keys off, an `INSERT` of three rows failed on the type of a
`STRICT` column, and its first two rows were committed. The table had a writing trigger, and a `FAIL` resolution that
did not apply.

**Cause.** That fix committed the check's transaction after a constraint error if the bytecode had any `FAIL` resolution.
It assumed that SQLite had undone an aborted statement, but inside `BEGIN`, SQLite opens no statement journal for a type
check.

**Fix.** That part is removed: `RunCheckedChange` rolls its transaction back after any error.

**Cost.** Outside a transaction, such a token's `OR FAIL` or `RAISE(FAIL)` keeps no row, which is a known issue.

**Tests.** `test_strict_type_error_commits_no_row`. The `fail` cases of `test_conflict_keeps_same_rows_as_sqlite` and
`test_raise_keeps_same_rows_as_sqlite` are expected to fail.
