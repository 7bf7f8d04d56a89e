# The check for orphans revealed keys, and discarded the rows of `OR FAIL`

Found by a model that tested the fix of [a limited token's orphans](limited-token-commits-orphans.md). No release had it.

**Symptom.** With foreign keys off, a `tables` token learned from `SQLITE_CONSTRAINT` which keys an unlisted parent or
child table has. Outside a transaction, `INSERT OR FAIL` kept none of its earlier rows.

**Cause.** The check reads all tables without the token's limits. The transaction that it puts around a statement was
rolled back after any error.

**Fix.** `SqlSession::CheckTableLimits` also lists the tables that the statement would use with foreign keys on, and the
token must be able to read those. The transaction is checked and committed after a constraint error that kept changes.

**Cost.** Such a token must list the related tables, and each such write is compiled again. If only triggers have made
changes, SQLite does not tell whether it kept them. A statement that has any `FAIL` resolution is then committed, so its
error can have `saved` although another constraint has undone it.

**Tests.** `tests/regressions/clients/test_limited_token_orphans.py`.
