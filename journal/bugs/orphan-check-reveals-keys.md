# The check for orphans revealed keys, and discarded the rows of `OR FAIL`

Found by a model that tested the fix of [a limited token's orphans](limited-token-commits-orphans.md). No release had it.

**Symptom.** With foreign keys off, a `tables` token learned from `SQLITE_CONSTRAINT` which keys an unlisted parent or
child table has. Outside a transaction, `INSERT OR FAIL` kept none of its earlier rows.

**Cause.** The check reads all tables without the token's limits. The transaction that it puts around a statement was
rolled back after any error.

**Fix.** `SqlSession::CheckTableLimits` also lists the tables that the statement would use with foreign keys on, and the
token must be able to read those.

**Failed attempt.** The transaction was committed after a constraint error if the statement had any `FAIL` resolution.
That [committed parts of aborted statements](failed-statement-commits-partial-rows.md), whose entry has the later fix.

**Cost.** Such a token must list the related tables. At first it [needed more](tables-token-needs-unused-tables.md).

**Tests.** `tests/regressions/clients/test_limited_token_orphans.py`.
